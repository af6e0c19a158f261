# A108: a dropped tail on a silent replica holds up a view beside an empty disk

**Status:** fixed

**How it showed.** In the review of [A103](A103.md). Of three replicas, one was empty, and one had a tail that a later view had dropped and did not answer requests for it. No view formed.

**Cause.** The failed fetch of the tail counted as a silent peer, and a bare majority is trusted only if there is none (rule 3).

**Fix.** Silence about a tail is not counted, since the view does not need the tail.

**Test.** `rule_17_a_tail_whose_holder_does_not_answer_holds_nothing_up_beside_an_empty_disk`, `rule_17_a_tail_whose_holder_does_not_answer_holds_nothing_up`

**Cost.** None.

**Review.** Its test fails without it.
With three and five replicas, a silent holder beside an empty disk and an old one lost no payment. Beside a copy's disk, no view formed.
