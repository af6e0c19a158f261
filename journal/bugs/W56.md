# W56: a store answers for its copy, under another URL

**Status:** fixed

**Found by** an independent test of the checks of stores and of plans, by a model.

**How it showed.** Store B began as a copy of A, and two replicas reached A by another path. Old disks started while B, which alone had 20 payments, was unmounted. The cluster served with no waiver.

**Cause.** An answer with the right ID counted for a record unless it came under another recorded name.

**Fix.** One replica must have as many answers with that ID as there are records that they could stand for.

**Test.** `every_named_or_recorded_store_must_answer_some_replica_or_be_lost`

**Cost.** None.
