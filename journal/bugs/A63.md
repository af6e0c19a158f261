# A63: a disk with no superblock cannot be salvaged once a recovery has been abandoned on it

**Status:** fixed

**How it showed.** Found by the random operator's steps, once they could interrupt a recovery. `restore --salvage` refused such disks as being of another
incarnation, whatever flags it was given, so the payments that only they held could not be kept. The same went for a recovery that never reached the archive.

**Cause.** Their generation was taken from the name of the file that the plan had left, and had to be the archive's newest.

**Fix.** A later generation is accepted too. Such disks never count towards a proof, and their blocks are joined by hash.

**Test.** `a_disk_with_no_superblock_can_be_salvaged_after_a_recovery_was_abandoned_on_it`, `a_disk_with_no_superblock_can_be_salvaged_after_a_recovery_that_never_reached_the_archive`,
`no_interrupted_or_abandoned_step_loses_an_entry_without_a_warning`

**Cost.** None.

**Review.** The fix was read, and the random steps of an operator were run on fresh seeds. They showed only [A67](A67.md).
