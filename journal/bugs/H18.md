# H18: a second recovery, from copies made before the first, gives no warning

**Status:** fixed

**How it showed.** A recovered cluster took 20 payments and uploaded nothing. Earlier copies of its disks were put back and recovered. The plan did not mention the first recovery, and the ledger opened without the 20.
The steps are under fault 6 of [the third review](../results/2027-01-08-third-review-of-the-planner.md).

**Cause.** In `cautions::find`, `is_its_disk` takes an unchanged disk as proof that the first plan never ran, but a copy is unchanged too.

**Fix.** Every stored plan is a cluster that may have run, and only a disk that has its file stands for its replica. See [the census](../census.md).

**Test.** `a_recovery_from_copies_made_before_another_lists_that_one`
