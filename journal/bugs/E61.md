# E61: `mendlog scrub` passes a replica whose rebuild is stuck

**Status:** fixed

**How it showed.** A replica was rebuilding, and its peers had both lost an entry. Its scrub exited with 0.

**Cause.** A scrub waits for a rebuild only while that can go on. Otherwise it checks what has been fetched, and the command took that for the whole.

**Fix.** The command fails if a replica that it asked has yet to fetch part of the ledger.

**Test.** `a_scrub_does_not_pass_a_replica_whose_rebuild_cannot_go_on`

**Cost.** None.

**Review.** A real replica on a blank disk failed its scrub while on standby. Once it had joined three peers that could form no view, it passed: [E67](E67.md).
