# S641: a plan did not list a lost settlement

**Status:** fixed

**Found by** an independent test of 0.6.0, by a model.

**How it showed.** A restore cut off the record that a bank had settled. The debt came back with no warning, and the bank's next payment was finally refused by its cap.

**Cause.** The plan listed controls that restrict, and took a settlement for one that only lifts a restriction. But to lose it imposes one.

**Fix.** The plan names each lost settlement, and `open` asks about it as about a freeze.

**Tests.** `a_plan_names_a_settlement_that_it_undoes_and_opening_asks_about_it`.
