# B60: restores that run at once and are cut short make a cluster that never forms a view

**Status:** fixed

**How it showed.** Found in review of [B12](B12.md). Six machines each recorded their directory, and lost power before its superblock. Run again,
each saw five other records and made a disk that counts as empty. All six reported success, and no view could form.

**Cause.** A disk that had been recorded could later count as empty, while its record still counted against the others.

**Fix.** The lowest-numbered majority of the recorded disks are never made empty. If the cluster could have run without one, the restore
refuses it, and names `--never-started`.

**Test.** `restores_that_ran_at_once_and_were_cut_short_still_make_a_cluster` (deleted in d2a37ed7)

**Cost.** Such a restore needs that flag to go on.

**Review.** Six real restores were run at once and killed at random, three times over, in twelve rounds. Four runs then asked for `--never-started`, and every round
formed a cluster with every payment.
