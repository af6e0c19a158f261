# A62: a salvage of replaced disks says that nothing is lost, if its store missed the restore

**Status:** fixed

**How it showed.** Found in review of [B63](B63.md), on real processes. Disks that had recorded a restore were salvaged with a store that had not heard of it. The plan said
that no acknowledged entry was lost, and `--yes` carried it out, although the restored cluster had taken payments.

**Cause.** The disks' record was a warning only if no store at all was given.

**Fix.** It is a warning unless a store that was given lists that incarnation, or has its plan.

**Test.** `a_salvage_with_a_store_that_missed_the_restore_warns_that_its_disks_were_replaced`

**Cost.** None.

**Review.** The fix was read, and the random steps of an operator were run on fresh seeds. They showed only [A67](A67.md).
