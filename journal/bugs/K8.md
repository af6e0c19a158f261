# K8: a store without its incarnations' keys hides payments

**Status:** fixed

**Found by** a review of cold starts, by a model, and shown on real processes by an independent test.

**How it showed.** A store lost its objects under `incarnations/`, and kept the log of a recovered cluster. Disks from before the recovery served beside it.

**Cause.** Incarnations were found only by those objects.

**Fix.** They are found by their blocks too.

**Test.** `old_disks_halt_for_an_incarnation_that_is_known_only_by_its_blocks`.

**Cost.** One more listing for each incarnation.
