# W113: after a restore is undone, a gateway delivers a credit under a name that the bank has undone

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A restore gave up a payment, and the bank undid its credit. The operator undid the restore, and the credit came under its old name, so the bank ignored it.

**Cause.** A name belonged to an entry's position and time, which came back with the entry.

**Fix.** A gateway notes the names whose entries the ledger no longer has, and retires them once the bank has moved its cursor back past them. See [the design](../gateways-tell-the-truth.md#names-after-a-restore).

**Test.** `test_an_entry_that_the_bank_has_undone_comes_back_under_a_new_name`

**Cost.** After a restore, a gateway reads all of `told/`, and the feed once for each name that was given up.
