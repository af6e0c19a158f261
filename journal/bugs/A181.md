# A181: a cold start of four waits if one of them has an idle copy's disk

**Status:** fixed by a change of the promise; the start still waits

**Since [one rule chooses the log](../log-choice.md).** The wait is now what the contract asks for. Dropping it was measured, and lets more wrong starts through beyond the bounds.
The expected failures are gone. `rule_17_one_holder_keeps_a_recorded_payment_until_a_fourth_real_disk_starts` and
`rule_17_four_that_include_a_copy_wait_for_a_fourth_real_disk_and_keep_a_recorded_payment` have the same disks.
The rest of this page is from before that.

**How it showed.** Two tests failed with [A53](A53.md)'s fix, and were then run only with its wait switched off. The power fails just after a payment. Three real disks start,
with one from a copy that has changed views and taken no payment. They used to serve. Now they wait, and the status names the replica to stop. The payment is kept.

**Cause.** The real disks now record the payment's commit before it is acknowledged, and the copy's later view contradicts that. The same start always waited once a superblock had the commit, about 100 ms later.

**Fix.** None. Let A and C have committed X, let B have a later view without X, and let F have neither. If X was written in a later view than the end of B's log, no fix is possible.
Either B is a copy's, or A and C are, and X was paid only in the copy. The disks are the same. To serve with X would bring in a copy's payment in the second case,
and to serve without it would lose a payment in the first.

That does not cover the two tests, in which one view wrote both X and the block before it. A copy begins with a view of its own, so such an X is the real cluster's,
and rule 8 already keeps it if its commit is unrecorded. One attempt let `Candidate::choose_base` compare the commit points with that tail, instead of with B's log.
The first test then served, but the second did not, since a candidate that has itself committed X cannot check the tail. `Fetch::extends` also skips its check of the view
if the block before the tail cannot be read, which might then let in a copy's payment, although a test of that did not. The attempt was undone: it weakens a rule against wrong payments, to end a stall that loses nothing.
A fix must read that block in both cases, and wait if it cannot.

**Test.** `known_bug_a181_four_that_include_a_copy_with_nothing_of_its_own_serve_a_recorded_payment` (deleted in 82006f45) and `known_bug_a181_one_holder_serves_a_recorded_payment_beside_a_copy` (deleted in 82006f45).
`rule_17_one_holder_keeps_a_recorded_payment_until_a_fourth_real_disk_starts` shows that nothing is lost.

**Cost.** None.

**Review.** The first argument that no fix is possible was too wide. The review narrowed it, and made the attempt above.
