# K31: a restore undoes a denial in silence

**Status:** fixed

**Found by** the project's own list of limitations, and shown on real processes by an independent test of the known bugs, by a model.

**How it showed.** A stolen key was used, and denied. A restore to before the theft gave up the denial too. The plan did not name it, `open` did not ask, and the key paid again.

**Cause.** A plan listed given-up entries only by position and hash.

**Fix.** It reads them, and names each denial, freeze, closing, suspension, two-person rule and close of a cycle. It logs that there were some, and a replica then opens the ledger only with `--confirm`. [Nothing is carried over](../only-a-plan-gives-up.md). Below level 4 the plan names them, but there is no entry to make `open` ask.

**Test.** `a_plan_names_the_restrictions_that_it_undoes_and_opening_asks_about_them`.

**Cost.** A plan reads all the log that it gives up.
