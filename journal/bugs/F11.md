# F11: a store that is emptied slowly counts as verified without its old history

**Status:** open, partly fixed

**How it showed.** In [ten minutes at 150,000 a second](../results/2027-01-03-promises-final-check.md#the-peak-a-store-was-not-filled-again), one of two stores was emptied while epochs were being archived.
All six replicas logged that it would be filled again. Nearly ten minutes later, `archive verify` still found 99 of its 151 epochs without their tables, and only the scrub was mending it.
The other store was sound, and nothing was lost. That breaks P93 and P120.

**Can what remains lose data?** Not alone: no replica deletes an epoch because of it, since each reads the epoch from every store just before. But history that was already pruned has only one copy until the scrub is done, and the status does not say so.
**That history is lost if the other store fails meanwhile, or if an operator trusts the status and drops it.** `mendlog archive verify` does find the damage.

**Cause.** An epoch marker stands for all the history before it. If the store's identity is deleted first, the replicas write a new one, list the old markers, which are still there, and believe them.
They add a marker for the next epoch, under the new ID. The deletion then takes the old markers and their history, and leaves the new one. The test shows this. The run's logs fit it, but do not list the store's objects.
[B16](B16.md) closed only the case in which the ID changes during a pass.

Only the scrub then mends the store, at 4 MB a second for each replica, even after it has found that nearly everything is missing. The same goes for any store that loses many objects and keeps its identity and newest marker.

**Fix.** A replica that sees a store's ID change while it has markers counts no epoch there as verified until it has itself read the store back from epoch 0, which uploads whatever is missing.
It also watches the newest of those markers, and does the same again if that one vanishes. The tests of the simulator pass; the run that first showed the bug was not repeated.

**What remains.** Only the scrub, whose pace is unchanged, mends a store, and the status still calls it verified, if:

- it loses objects and keeps its identity and newest marker;
- every replica restarts during the deletion, since the doubt is kept only in memory. One that restarts trusts the markers, even while its peers refill the store;
- the deletion takes objects after the last read-back has passed them, as it may if it takes the markers long before the history.

Next, record the doubt in the store, and let the scrub drop its limit for as long as it finds objects missing.

**Test.** `a_store_that_is_emptied_slowly_is_filled_again`. For what remains: `known_bug_f11_a_store_that_is_emptied_across_a_restart_is_filled_again` and
`known_bug_f11_a_bucket_that_has_lost_its_tables_is_filled_as_fast_as_an_emptied_one`

**Cost.** If a store that has markers gets a new ID, even because only its identity was lost, every replica downloads its history, and prunes nothing until it has.
Its probes list the markers from the watched one on, until that vanishes or the replica restarts. No format or message changes.

**Review.** A reviewer who did not write the fix read it, and [ran real processes](../results/2027-01-03-promises-final-check.md#after-two-later-fixes) with a slow deletion, a damaged identity, swapped stores and an accepted loss. The slowly emptied store was whole again in 11 s.
Nothing unsafe was found: a lower count of verified epochs only holds back pruning and deletion. By reading alone, first contact, a restart and a flapping listing start no doubt unless the ID has changed, but one damaged identity object does.
A replica reads nothing back during a state transfer or while it is not trusted to write, so one that must prune a full disk before it can rejoin stays in doubt until it is restarted. A long history was not tried.
