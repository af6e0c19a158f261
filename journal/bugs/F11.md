# F11: a store that is emptied slowly counts as verified without its old history

**Status:** fixed

**How it showed.** In [ten minutes at 150,000 a second](../results/2027-01-03-promises-final-check.md#the-peak-a-store-was-not-filled-again), one of two stores was emptied while epochs were being archived.
All six replicas logged that it would be filled again. Nearly ten minutes later, `archive verify` still found 99 of its 151 epochs without their tables, and only the scrub was mending it.
The other store was sound, and nothing was lost. That breaks P93 and P120.

History that was already pruned thus had one copy, while the status called the store current. An operator who trusted it could drop the other store by editing the settings.

**Cause.** An epoch marker stands for all the history before it. If the store's identity is deleted first, the replicas write a new one, list the old markers, which are still there, and believe them.
They add a marker for the next epoch, under the new ID. The deletion then takes the old markers and their history, and leaves the new one. The test shows this. The run's logs fit it, but do not list the store's objects.
[B16](B16.md) closed only the case in which the ID changes during a pass.

Only the scrub then mended the store, at 4 MB a second for each replica. The same went for any store that lost many objects and kept its identity and newest marker.

**First fix.** A replica that saw a store's ID change read the whole store back, and pruned nothing meanwhile. The doubt was only in memory, and a store that kept its identity raised none.

**Fix.** Each replica keeps listing old epochs. A store that lacks any is mended at the rate of uploads, and is `incomplete` until a sweep finds it whole. From level 4 the log records that, and the set of stores.
`mendlog archive drop` first has the other store read back. [Judging the archive's stores](../stores-in-the-log.md) has the options and the costs.

**Test.** `a_store_that_is_emptied_slowly_is_filled_again`, `a_store_that_is_emptied_across_a_restart_is_filled_again`, `a_bucket_that_has_lost_its_tables_is_filled_as_fast_as_an_emptied_one`, and `crates/sim/tests/cluster/stores.rs`.
