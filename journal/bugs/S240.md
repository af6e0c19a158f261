# S240: a recovery overwrites a stale block that it gives up, and keeps no copy

**Status:** fixed

**Found by** the simulator, when shorter entries changed what seed 21001829 of its disasters does.

**How it showed.** A disk's files were rolled back under a newer superblock. So a block that view 1 had never committed lay below the disk's commit point, in the place of view 2's block.
The plan listed it as given up. Mending the disk's history then overwrote it, and the recovery file had no copy. No acknowledged entry was lost.

**Cause.** Only blocks beyond the commit point were set aside.

**Fix.** A holder also sets aside the blocks below its commit point that the report lists.

**Test.** `a_disaster_may_leave_only_the_archive_to_show_an_earlier_incarnations_last_block`, which is that seed. No scripted test has this history, and the seed may no longer reach the case that it is named for.
