# S614: an approval pays an ID that was named by its date and forgotten

**Status:** fixed

**Found by** an independent test on real processes, by a model.

**How it showed.** At level 6 a bank's payment left the window. The same ID was proposed with no date, or a later one, and its approval paid it again. The API promises `FAILED_PRECONDITION`.

**Cause.** The replica searched the archive only below level 6, in the belief that the ledger refuses every forgotten ID from then on. It does not refuse one that was named by its date.

**Fix.** The search is made at every level, and trusts no date. A transfer that the ledger refuses by itself still gets its first outcome.

**Test.** `an_approval_pays_no_id_that_was_named_by_its_date_and_then_forgotten`.

**Cost, and what is left.** Approving a random ID searches all the history in which its bank or the operator named payments by date. Version 7 IDs need no search. An ID that was used under another date cannot be approved, although a write may reuse it.
