# V24: a restore undoes a bank's sign-off in silence

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A restore gave up a bank's sign-off and its firm-only setting. Neither the plan nor `mendlog open` said so, and the bank then took a payment that it had been refusing.

**Cause.** [K31](K31.md)'s list of restrictions ended in a default arm. That also hid the withdrawal of a proposal, which could then be approved.

**Fix.** Both are named, and the match lists every control, so that a new one must be judged.

**Test.** `a_plan_names_the_restrictions_that_it_undoes_and_opening_asks_about_them`. It does not cover the withdrawal.
