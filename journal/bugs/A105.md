# A105: keeping a lone tail commits a payment that only a copy took

**Status:** fixed

**How it showed.** In the review of [A103](A103.md). A copy at the same addresses logged a payment and never committed it. The real cluster was idle, and changed views while two
replicas were down. Its disk and three real ones, of which one or two had the later view, then started and committed the copy's payment. `recover` kept it too.

**Cause.** A103's fix kept any log that follows the best, whichever view wrote it.

**Fix.** Such a tail is kept only if the view that wrote the best log's last block wrote it too. A copy begins with a view of its own, so its payments never qualify. A real
payment that this leaves out is the first of its view, and so was on four superblocks before it was acknowledged ([A53](A53.md)). If that last block cannot be read, the tail is kept.

**Test.** `rule_17_a_copys_tail_is_not_kept_although_few_have_the_later_view`, `a_recovery_does_not_keep_a_copys_tail_although_few_have_the_later_view`

**Cost.** A candidate that tries a tail reads one more block. Beside an earlier release, which records nothing, a view's first payment is again open to A103.

**Review.** It held, and its test fails without it. It had made the test of a dropped raise pass without its rule ([A109](A109.md)).
It also held for every four or more replicas that start, with each as the candidate, and for a recovery from each such set.
