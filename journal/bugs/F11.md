# F11: a store that is emptied slowly counts as verified without its old history

**Status:** open, untouched

**How it showed.** In [ten minutes at 150,000 a second](../../results/2027-01-03-promises-final-check.md#the-peak-a-store-was-not-filled-again), one of two stores was emptied while epochs were being archived.
All six replicas logged that it would be filled again. Nearly ten minutes later, `archive verify` still found 99 of its 151 epochs without their tables, and only the scrub was mending it.
The other store was sound, and nothing was lost. That breaks P93 and P120.

**Can it lose data?** Not alone: no replica deletes an epoch because of it, since each reads the epoch from every store just before. But history that was already pruned has only one copy until the scrub is done, and the status does not say so.
**That history is lost if the other store fails meanwhile, or if an operator trusts the status and drops it.** `mendlog archive verify` does find the damage.

**Cause.** An epoch marker stands for all the history before it. If the store's identity is deleted first, the replicas write a new one, list the old markers, which are still there, and believe them.
They add a marker for the next epoch, under the new ID. The deletion then takes the old markers and their history, and leaves the new one. The test shows this. The run's logs fit it, but do not list the store's objects.
[B16](B16.md) closed only the case in which the ID changes during a pass.

Only the scrub then mends the store, at 4 MB a second for each replica, even after it has found that nearly everything is missing. The same goes for any store that loses many objects and keeps its identity and newest marker.

**Fix.** None was tried: it was found after the last change to the code. A replica that sees a store's ID change, or its markers vanish, could upload from epoch 0 by listings, whatever markers are there,
and not count the store as verified until then. And the scrub could drop its limit for as long as it finds objects missing.

**Test.** `known_bug_f11_a_store_that_is_emptied_slowly_is_filled_again`. With no time between the two deletions, the same steps pass: `a_store_that_is_emptied_at_once_is_filled_again`.
For the pace: `known_bug_f11_a_bucket_that_has_lost_its_tables_is_filled_as_fast_as_an_emptied_one`

**Cost.** None.
