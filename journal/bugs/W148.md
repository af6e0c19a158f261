# W148: a recent use of a shared ID needs the archive if the ID has an old use too

**Status:** fixed

**Found by** an independent test of the fixes, by a model. Its report was lost, and this was found again by reading the code. The numbers W143 to W149 were reassigned, and may not be the report's.

**How it showed.** The operator repeated one leg of a UETR, which was then pruned. With the archive down, its repeat of a new leg had an unknown outcome.

**Cause.** A look-up names only the ID, so it must give every leg. Even a repeat key's bank is read from its entry.

**Fix.** A repeat now searches its debited bank's IDs first, and stops at a payment. A look-up names the bank, as [U8](U8.md) requires. It was first left open: leaving out the legs that cannot be read would bring back [W143](W143.md), a wrong answer. A debit account in the request would do, and needs a new field in three clients.

**Test.** `the_operator_finds_a_recent_leg_while_the_archive_is_down`.

**Cost.** None.
