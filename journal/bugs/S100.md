# S100: the operator's check misses a bank's payment that is named by its date

**Status:** fixed

**Found by** an independent test of [first outcomes](../first-outcomes.md) on real processes, by a model, before any release had them.

**How it showed.** `CheckTransfers` listed nothing, which means that the transfer has not run. A write of it was still refused as a duplicate.

**Cause.** The other sender's IDs were skipped if the date was trusted, since the ledger refuses those by itself.

**Fix.** They are always looked up.

**Test.** `the_operators_check_finds_a_banks_payment_that_is_named_by_its_date`

**Cost.** One more look-up in the index for each such transfer that is checked.
