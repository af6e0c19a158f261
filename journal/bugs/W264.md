# W264: the simulator excuses a restored cluster's halt too readily

**Status:** fixed

**Found by** an independent reading of changed tests, by a model.

**How it showed.** By reading. Beside a store with stale listings, a halt was excused by any log object that the plan had neither kept nor listed.

**Cause.** `has_missed_a_tip` also counted the objects in another ledger's bucket, and those that an earlier plan had given up. Neither is a reason to halt.

**Fix.** It skips such a bucket, and counts what every plan of the run has listed.

**Test.** `a_stale_listing_excuses_a_halt_only_beside_own_blocks_that_no_plan_has_seen`

**Cost.** None. Only the simulator changed.
