# E18: a wrong disk is blamed on the archive, and the advice is to restore

**Status:** fixed

**How it showed.** A replica on a rehearsal's disk exited at once, saying that the store held another ledger, and suggested
`mendlog restore`.

**Cause.** The check of the stores assumed that the disk was right, and was quicker than the check against the peers.

**Fix.** It now waits for the peers. While they are of another ledger, the replica stops with the advice for a wrong disk. If
nobody answers in five seconds, the error names both causes, and does not mention a restore.

**Test.** `a_disk_from_a_rehearsal_is_not_blamed_on_the_archive`

**Cost.** A replica with a wrong store runs a little longer before it exits. It writes nothing to that store.

**Review.** The change was read, and its script passes. Nothing was found.
