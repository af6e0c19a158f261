# S143: `verify` calls a torn superblock damaged if it is longer than a sector

**Status:** fixed

**Found by** seeds 1492492220000035 and 1492492220000067 on 90efc7df. Seed 4171888806000044 had the same symptom on an earlier commit.

**How it showed.** After a power cut in a write of the superblock, and no damage, `verify` reported a damaged copy. Nothing was lost, and the next start rewrote the slot.

**Cause.** A long superblock takes two sectors for each copy. A tear between them leaves eight intact sectors, of which two make no copy. Only many standbys had made it that long, until level 6 added the table of machines.

**Fix.** `verify` passes a slot in which every sector is intact and in its place. The replica still rewrites it.

**Test.** `a_long_version_that_is_torn_between_sectors_is_told_from_damage`
