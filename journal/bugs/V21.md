# V21: a plan that keeps over 8 MiB of refusals cannot be stored

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The confirmed restore said that an object was damaged, each time, after it had closed the salvaged disks.

**Cause.** The plan is one object, and a store's answer is limited to 8 MiB. Each request of refusals also had a batch of its own, so many small requests could take far more than the 16 MiB that were counted.

**Fix.** A plan is read in ranges of 4 MiB, and its requests share batches. See [the design](../kept-refusals.md).

**Test.** `a_plan_whose_refusals_exceed_one_answer_of_a_store_is_carried_out`

**Cost.** One more read for each 4 MiB of a plan. Its format is unchanged.
