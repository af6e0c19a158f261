# S608: a test of a restore under load set no marks

**Status:** fixed

**Found by** CI, in the third run that had the test. `with_three_sound_disks_as_well_as_s3_nothing_is_lost` failed when a payer was told to wait for its bank's mark.

**Cause.** The ledger was right, and the test still played 0.6.0's procedure. By reading, it usually passed because its payers share a thread with the blocking commands. They make nothing new between the kill and the opening, so their requests were mostly repeats of kept ones, which do not wait.
A request that no disk had, or an unproven tail, makes a payer wait for marks that never came.

**Fix.** The test marks the senders straight after the opening, as the runbook says for senders with no failures. Its load, faults and final check are the same.
That change dropped the test's assertion that `open` says "Opened", which a review noticed, and it is back. `a_restore_onto_a_backup_that_is_epochs_behind_needs_the_original_no_more` pays after a salvage, so it now marks its senders too.
