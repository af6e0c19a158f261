# A104: with three replicas, an old disk beside an empty one can start a view a second time

**Status:** open, untouched

**How it showed.** In the review of [E47](E47.md). Two of three replicas formed a view. Its primary's disk was rolled back, the other lost its superblock, and all three started.
The primary used the same view number again. The simulator stops there, so no loss has been shown, but the ranking of logs assumes one log for each view.

**Cause.** No superblock remembers the view. These are [A31](A31.md)'s faults, but here the empty replica's overflow area still has blocks of that view.

**Fix.** None yet. A new view could be made to exceed the view of every log that an empty replica reports. With a wiped disk nothing shows it, as in A31.

**Test.** `known_bug_a104_an_old_disk_beside_an_empty_one_does_not_start_a_view_again`

**Cost.** None.
