# A176: the simulator took a disk for sound while faults were waiting for its superblock

**Status:** fixed

**How it showed.** Seed 723000000006317, with six replicas, failed with "replica 4 gave up a sound disk". The disk was not sound, and the replica was right. Two misdirected writes
had destroyed one pair of superblock slots, and the log's only file was gone. Rule 14 counts such a disk as empty, since it may have acknowledged any amount.

**Cause.** A mistake in the simulator. It arms those writes only on a disk that it counts as possibly empty, and it had done so. A rollback then replaced the disk's condition with
the image's, but left the writes armed. So the checker expected a sound disk, and the nemesis went on to empty two other disks, which is one more than six replicas can serve with.

**Fix.** A disk that counts as possibly empty goes on doing so after a rollback, if misdirected writes are still armed for its superblock. The check itself is unchanged, and the disk gets only the allowance
that the same fault gets without a rollback. The seed passes, but its faults differ from the rollback on, as the third empty disk is now refused. With the original faults, the cluster refuses writes and says why.

**Test.** `a_disk_may_start_empty_after_misdirected_writes_that_were_armed_before_its_rollback`, `a_rollback_makes_a_disk_answer_for_its_image_unless_a_fault_awaits_its_superblock`

**Cost.** None. Only the simulator changed.

**Review.** The test was wrong: 2245b39e also counts a disk with a destroyed pair and no log as empty. The fix had allowed for any fault that was armed for the superblock,
but lost writes make a disk old and not empty, so it now allows only for misdirected ones. CI runs the seed.
