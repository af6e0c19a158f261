# S102: a paid leg is said never to have run

**Status:** fixed

**Found by** an independent test of [first outcomes](../first-outcomes.md) on real processes, by a model, before any release had them.

**How it showed.** The operator paid one leg of an ID and repeated a bank's other leg. After the ID window it sent its own leg twice, and the second answer was `NEVER_RAN`, which says to pay under a new ID.

**Cause.** The search stopped at the first use that was not too old, which was the other leg. The simulator's checker has the rule, but its clients did not make this history.

**Fix.** For the operator, only a use with the same debit account ends the search. And no search ends early if its answer would be `NEVER_RAN`.

**Test.** `the_other_leg_of_a_payment_does_not_hide_the_operators_own`

**Cost.** The operator's repeat of an old ID with another debit account searches the archive to the end.
