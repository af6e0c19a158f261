# A104: with three replicas, an old disk beside an empty one can start a view a second time

**Status:** fixed

**How it showed.** In the review of [E47](E47.md). Two of three replicas formed a view. Its primary's disk was rolled back, the other lost its superblock, and all three started.
The primary used the same view number again. The simulator stops there, so no loss has been shown, but the ranking of logs assumes one log for each view.

**Cause.** No disk remembers the view. These are [A31](A31.md)'s faults. The empty replica's overflow area is no help, since its blocks were ordered in an earlier view.

**Fix.** A candidate whose choice rests on a bare majority and empty replicas campaigns again, 10,000 to 20,000 views later, once in the life of its process. Only the
owner of a view can use it twice, and only after a restart. The distance is random, so that it is unlikely to repeat a skip that was forgotten too.

**Test.** `an_old_disk_beside_an_empty_one_does_not_start_a_view_again`

**Cost.** Only with three or five replicas: one more round of promises in a cold start beside an empty disk.

**Review.** Read, and run in random simulations of three and five replicas. A lone replica and six never skip. Nothing found.
