# A60: a recovery inherits the views of an abandoned plan, and the next one refuses sound disks

**Status:** fixed

**How it showed.** In a random disaster, two plans were interrupted, and the third was of an earlier generation than the second. Later one disk lost its
superblock, and `recover` called all the sound disks left out, and advised moving them aside.

**Cause.** A plan kept the higher of its own first view and the view that the disk had promised. The cluster so ran in the views of a generation that it was not
of, and a disk with no superblock shows its generation only by its blocks' views.

**Fix.** A promise is kept only if it is of the plan's own generation.

**Test.** `a_plan_does_not_inherit_the_views_of_an_abandoned_one_of_a_later_generation`

**Cost.** None.

**Review.** The fix was read, and the random steps of an operator were run on fresh seeds. They showed only [A67](A67.md).
