# K64: IDs that are kept for good can keep a small disk full

**Status:** fixed

**Found by** the black-box check `room`, [at level 4](../results/2027-01-08-promises-at-level-4.md). A million undated IDs filled its disks of 80 MiB in two runs of three, and the check was changed to date its transfers.

**How it shows.** Every write is refused for full disks, also one whose ID would not be kept, although the archive answers and all that can be pruned is gone.

**Cause.** An undated ID takes about 23 bytes of each disk for good, and twice that during a merge. Its limit is a count for each bank, which knows nothing of the disks' size.

**Fix.** From level 6 [the primary rejects undated IDs](../id-budget.md#the-machine) while its disk still has room to merge them.

**Test.** `ids_that_are_kept_for_good_leave_room_for_other_payments`. Its control is `ids_that_are_forgotten_leave_room_on_a_small_disk`.
