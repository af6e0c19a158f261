# A65: two restores of the same log from different stores share an incarnation

**Status:** fixed

**How it showed.** Found in review of [A64](A64.md), on real processes. Two sites each restored from their own store, and the stores had the same log, as they
usually do. When both stores answered again, both clusters went on taking payments.

**Cause.** The incarnation number depended only on the log and the cluster. So the two got one number, and neither looked like a rival to the other.

**Fix.** The number also depends on the name and ID of the first store that has the parent. A rehearsal's does not.

**Test.** `two_restores_of_one_log_from_different_stores_notice_each_other`

**Cost.** Until a plan is published, it must be confirmed with the stores given as they were for the plan. The test of the golden archives asks for the
old numbering, so that it can still compare every byte.

**Review.** Six machines restored one by one, with the stores in another order, under another name, or one left out, and formed one cluster. Before the plan is
published, another order or name is refused. A byte copy of a store under the same name would still give the same number.
