# B98: a salvage says that nothing is lost, and leaves history on the old disks alone

**Status:** fixed

**How it showed.** Found in review. The disks had been copied without their tables, as the runbook allows. The store had lost some old log objects and their index. The plan said that
nothing was lost, and the check of the history finished, after which the disks may be erased. Those entries had not been uploaded.

**Cause.** The plan found the blocks on the disks by their parent hashes. The upload knew blocks only from their index, and skipped a segment or an epoch that had none.

**Fix.** The upload follows the parent hashes too.

**Test.** `a_salvage_puts_back_history_that_has_lost_its_index_too`

**Cost.** The log of a segment or an epoch with no index is read before the plan is published, and again afterwards.

**Review.** Read, and its test run. Nothing was found.
