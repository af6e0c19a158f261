# K27: an earlier release's `import`, or a false `--never-imported`, pays an altered line again

**Status:** fixed

**Found by** the work on [G11](G11.md), by a model.

**How it showed.** A file was imported, a spreadsheet dropped a reference's zeros, and the level 3 release's command paid the line again.

**Cause.** The search for altered lines is in the command, and the flag skipped part of it.

**Fix.** Replicas refuse a write that has a version 8 ID, lacks `long_references`, and comes over gRPC with no `user-agent`. Every command before 0.4.0 sends such writes, and no later client or stock library does.
The earlier guard, which stopped only the level 3 command at its look-up of a marker, is gone, and so is `--never-imported`. See [the design](../import-after-edits.md).

**Test.** `a_command_from_before_0_4_0_pays_no_altered_line` sends such a write with `curl`. No test runs an old command.

**Cost.** An old command can import nothing. A proxy that adds a `user-agent` hides it. A hand-written gRPC client with version 8 IDs must set one or the other, as the error says.
