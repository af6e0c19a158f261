# W245: an import's pending request runs before the lines that a restore undid

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A restore undid a file's first line, a top-up. The pending request then ran, and its 2,000 salaries were refused for good.

**Cause.** As for [W243](W243.md).

**Fix.** See [U34](U34.md): nothing is sent to the restored ledger.

**Test.** `an_import_sends_nothing_to_a_ledger_that_has_been_restored_since_it_began`, and `a_client_that_is_bound_to_an_incarnation_outlasts_a_restart_but_not_a_restore`
