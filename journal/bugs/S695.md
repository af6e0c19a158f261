# S695: a recovery that loses nothing closes the ledger if an earlier restore gave up entries

**Status:** fixed

**Found by** an independent test of 0.6.0, by a model. It is what is left of [S646](S646.md).

**How it shows.** A restore gives up some archived entries, which stay in the store. Every later `recover` lists them, so it is not proven even with every disk.
It leaves the ledger closed, raises it to the newest level, and makes the banks' old transfers wait for their marks.

**Cause.** `Report::may_lose_entries` counts every listed loss. The plan knows which of them are already on record, but the stored report does not.

**Fix.** A recovery is proven if a cold start could have chosen the same log, and a cold start passes over recorded losses. So that test now leaves out a loss that the kept log's record excuses, if an earlier plan also listed that very block.
A record alone can excuse more than its plan listed, so it is not enough. `may_lose_entries` is unchanged, so such a plan still lists those entries and needs its token.

**Test.** `entries_that_an_earlier_restore_gave_up_do_not_close_a_recovered_ledger`. Its first pass is the control, in which the restore gives up nothing.
The simulator keeps its own list of what earlier plans gave up, and still requires a closed ledger for any other loss.

**Cost.** Entries that were given up by `mendlog open --confirm` are on no plan's list, so they close the ledger once more, at the next recovery.
