# W266: a recovery asks which log to keep, although one includes the other

**Status:** fixed

**Found by** a run of fresh seeds, by a model.

**How it showed.** In disaster seed 1000000005000895 of three replicas, two disks had begun a view at position 76, and the third had an earlier view's log to 78. The plan, from saved surveys, asked the operator to name one. Naming the furthest gave up nothing.

**Cause.** The simulator's check was wrong, and the first guess, that saved surveys had to do with it, was too. The seed was traced on 0.5.0. Rolling back the new primary's files had also
put back its note of cold starts, so it denied the start of view 9, in which the other two had seen it. `vsr::choose` then gives `Conflict`, and a cold start on those disks would have waited for the operator as well.
The simulator accepts such a note as a cause for that wait, but its check of a plan's question did not.

**Fix.** That check now accepts the same cause. With only that change, the seed passes on 0.5.0. Other changes have since given the seed another history, so a scripted test replaces it. The product is unchanged.

**Test.** `a_recovery_asks_about_a_dropped_tail_only_beside_a_disk_that_has_forgotten_a_cold_start`
