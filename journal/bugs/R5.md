# R5: `scrub` passes a replica that lacks committed payments

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A replica with a full disk lacked 30,000 payments, and `scrub` exited with 0.

**Cause.** Missing blocks counted only in a replica that was recovering. A full one stays a backup.

**Fix.** The command notes the highest commit position before it begins, and passes only the replicas that then say that they hold it.
The first fix passed a full replica that was asked alone (W22, found by an independent test of the fix), so what its peers have told it counts too.
One that is cut off, and is the only one asked, still cannot know what it lacks.

**Test.** `a_scrub_does_not_pass_a_backup_that_has_had_no_room_for_a_payment`

**Cost.** A scrub that fails for this reason takes 5 s longer.
