# A196: `recover` leaves a store unread, and does not say so

**Status:** fixed

**How it showed.** In the review of [A192](A192.md). A plan with a proof read no store if its disks had no note of one, and missed any that was added after they last ran.
Any plan missed the second store if `--archive` named only the first. With old disks, that gave up archived payments with no warning.

**Cause.** The warning was only for a plan with no proof that had read no store at all.

**Fix.** Every plan warns, unless `--archive` names all the stores that its directories have noted. It is not a refusal, since a ledger need not have an archive, and leaving a store out is how a bad one is passed over.

**Test.** `a_plan_with_a_proof_says_if_some_store_may_not_have_been_read` (deleted in 7bb174e1)

**Cost.** None.

**Review.** Read, and its test was run. Nothing was found.
