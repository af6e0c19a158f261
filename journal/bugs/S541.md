# S541: after an undo is itself undone, the recipe misses a payment that the bank had left out

**Status:** fixed

**Found by** an independent test of the runbooks on real processes, by a model.

**How it showed.** An undo brought back a payment, so the bank left out the one that had replaced it. The operator then undid the undo, with `--bring-back` again, and the replacement stood again.
The bank did not notice, and paid under a third ID.

**Cause.** The recipe had the bank look up only refusals, voids and expiries.

**Fix.** It also looks up each payment that it left out after an earlier restore.

**Test.** None in the repository. The tester's control made that look-up, and paid once.
