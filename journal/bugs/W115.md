# W115: a plan does not name a later incarnation's watermark if that log is the shorter

**Status:** fixed

**Found by** an independent test of the fixes to stores and watermarks, by a model.

**How it showed.** After a restore to a position, 20 payments and a rollback of the volumes, the plan had no warning. It said only that a block of each intact disk could not be read.

**Cause.** Watermarks were compared by length.

**Fix.** They are compared by hash, as in [V22](V22.md). The list now puts that block on "a later cluster's disk on the machine of" the replica. The item stays, because a resumed plan notices a new watermark by it.

**Test.** `a_plan_hears_of_the_watermark_of_a_later_incarnation_with_a_shorter_log`.

**Cost.** None beyond V22's.
