# S695: a recovery that loses nothing closes the ledger if an earlier restore gave up entries

**Status:** open

**Found by** an independent test of 0.6.0, by a model. It is what is left of [S646](S646.md).

**How it shows.** A restore gives up some archived entries, which stay in the store. Every later `recover` lists them, so it is not proven even with every disk.
It leaves the ledger closed, raises it to the newest level, and makes the banks' old transfers wait for their marks.

**Cause.** `Report::may_lose_entries` counts every listed loss. The plan knows which of them are already on record, but the stored report does not.

**Why it is open.** That function also decides what `--yes` may confirm and which banks need not reconcile, and the simulator's own rule is the same. A record can excuse more than its plan listed, so leaving those losses out needs its own argument and seeds.
The present rule errs on the safe side.

**Test.** `known_bug_s695_entries_that_an_earlier_restore_gave_up_do_not_close_a_recovered_ledger`. Its first pass is the control, in which the restore gives up nothing.
