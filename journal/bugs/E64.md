# E64: a lost index that cannot be recomputed stops the archive's scrub, and hides lost entries

**Status:** fixed

**How it showed.** The test of [B51](B51.md) failed once another change had shifted its timing. An archived index and some of its epoch's entries were
damaged. After five minutes, writes still went on, and the status said that no entry was lost.

**Cause.** A replica gossips a block while it looks for it, which makes its peers look too. For a table that stays lost, they kept each other looking for
ever, and those checks go ahead of the scrub. The replay did meet the lost entries, but only reported its own failure.

**Fix.** A table is not checked again while its epoch waits to be recomputed. A log block that a replay cannot find is checked like one that a read cannot.

**Test.** `an_index_that_cannot_be_recomputed_does_not_keep_the_scrub_from_finding_lost_entries`

**Cost.** None.

**Review.** It held in the simulator with a restart of every replica after the first read, and with that read repeated until the loss was found.
