# B63: a salvage of replaced disks says that nothing is lost

**Status:** fixed

**How it showed.** Found in review of [B31](B31.md). Disks that had recorded a restore were given to `restore --salvage`, with no archive. The plan had no
warning, although it lacked whatever the restored cluster had acknowledged, and would make a second cluster beside that one.

**Cause.** A salvage may read such disks, to undo a restore. Only the archive was asked whether there is a later incarnation.

**Fix.** Without an archive, a `superseded-N` file on a salvaged disk is a warning, so `--yes` refuses the plan.

**Test.** `a_salvage_without_the_archive_warns_that_its_disks_were_replaced`

**Cost.** None.

**Review.** On real processes, `--yes` was refused with all the disks, with some that had missed the restore, and with a target. It was not refused if a store that had
missed the restore was given: [A62](A62.md).
