# W266: a recovery asks which log to keep, although one includes the other

**Status:** open

**Found by** a run of fresh seeds, by a model.

**How it showed.** In disaster seed 1000000005000895 of three replicas, two disks had begun a view at position 76, and the third had an earlier view's log to 78. The plan, from saved surveys, asked the operator to name one. Naming the furthest gave up nothing.

**Cause.** Not fully traced. Saved surveys are no witnesses, so the plan keeps the longer tail, and one of its checks then doubts that tail. The new primary's files had just been rolled back.

**Fix.** None was tried. The question loses nothing, and a wrong change to those checks could.

**Test.** `known_bug_w266_a_recovery_from_saved_surveys_asks_nothing_about_one_log`
