# B32: a restore accepts a recovered cluster's cursors among entries that the recovery gave up

**Status:** fixed

**How it showed.** Found in review of [B11](B11.md). A recovery without the archive gave up six archived payments, and a bank read a
new payment in their place. The disks were lost before the new log was uploaded. The restore kept the six, and accepted the bank's cursor.

**Cause.** The plan followed the log into the earlier incarnation, but its `Restored` entry named the recovered one as its parent.

**Fix.** The entry names the incarnation whose log was really kept. The recovered cluster's cursors are then refused as unknown.

**Test.** `a_cursor_of_a_recovered_cluster_is_refused_among_entries_that_its_recovery_gave_up`

**Cost.** None.

**Review.** Read, and its test rerun. Nothing was found.
