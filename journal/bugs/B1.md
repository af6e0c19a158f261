# B1: a superseded cluster acknowledges payments each time it is restarted

**Status:** fixed

**How it showed.** All six old replicas saw the restore and exited with 1. Each restart acknowledged dozens of payments, and
thousands while the store was down.

**Cause.** A replica kept the fact only in memory.

**Fix.** It stops acknowledging at once, flushes a file named `superseded-N` to its directory, and exits only then. A start
on such a directory is refused with exit code 2, which the systemd unit does not retry. A file was chosen over a field of the
superblock because it works at every level, and survives the loss of the superblock. For a cluster that has never seen the
restore, see [B30](B30.md).

**Test.** `a_superseded_replica_never_starts_again_even_while_the_store_is_down`

**Cost.** Format: one new file name, which the previous release ignores. A replica whose disk takes no writes stays up,
refusing everything, until it can write the file.

**Review.** Both scripts pass. On real processes, `start` and `recover` refused a superseded disk, and the runbook for undoing the restore lost nothing.
