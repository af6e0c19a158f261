# S481: a refused `mendlog found` left its permission, and a later restart founded a second ledger

**Status:** fixed

**Found by** an independent test of the manual on real processes, by a model.

**How it showed.** Every machine was lost, and the operator's directory came from a backup without `founders/`. `found` was refused, since the stores held a ledger. Later the description got other, empty stores, and the restart founded a ledger under the same CA.

**Fix.** A machine that refuses deletes its permission. A permission also names its stores, since a `found` that was only left waiting had the same fault.

**Test.** `a_permission_that_was_refused_or_was_for_other_stores_founds_nothing`
