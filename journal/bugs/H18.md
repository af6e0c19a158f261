# H18: a second recovery, from copies made before the first, gives no warning

**Status:** open, untouched

**How it showed.** A recovered cluster took 20 payments and uploaded nothing. Earlier copies of its disks were put back and recovered. The plan did not mention the first recovery, and the ledger opened without the 20.
The steps are under fault 6 of [the third review](../results/2027-01-08-third-review-of-the-planner.md).

**Cause.** In `cautions::find`, `is_its_disk` takes an unchanged disk as proof that the first plan never ran, but a copy is unchanged too.

**Proposed fix, not tried.** Drop that exception, at the price of a warning whenever an abandoned plan is replaced.

**Test.** `known_bug_h18_a_recovery_from_copies_made_before_another_warns_of_that_one`
