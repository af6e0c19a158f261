# K27: an earlier release's `import`, or a false `--never-imported`, pays an altered line again

**Status:** open

**Found by** the work on [G11](G11.md), by a model.

**How it showed.** A file was imported, a spreadsheet dropped a reference's zeros, and the level 3 release's command paid the line again.

**Cause.** The search for altered lines is in the command, and the flag skipped part of it.

**Fix.** In part. Replicas stop the level 3 command when it looks up the marker of a name that has run. The flag counts only if the statements cannot be read in time. A command from before level 3 makes no call that gives it away, so that case is open, and so is a false word about statements that are too long. See [the design](../import-after-edits.md).

**Test.** `the_level_3_command_cannot_run_a_name_again`, `never_imported_is_not_believed_if_the_statements_can_be_read`. `known_bug_k27_a_command_from_before_level_3_pays_no_altered_line` is expected to fail.

**Cost.** The level 3 command cannot finish its own interrupted run. A plain look-up of one's own single version 8 ID makes two more reads. `--never-imported` can take a deadline longer.
