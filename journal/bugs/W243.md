# W243: an import's pending request pays again in a restored ledger

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** An import was paused with a request unanswered, and the ledger was restored. The file was run again, altered or by the operator, and finished. The first command then resumed, and its request paid 2,000 lines a second time.

**Cause.** The restore dropped the run's turn and claim. U34's first fix looked for a restore only after a request had run.

**Fix.** See [U34](U34.md): nothing is sent to the restored ledger.

**Test.** `an_import_sends_nothing_to_a_ledger_that_has_been_restored_since_it_began`, and `a_client_that_is_bound_to_an_incarnation_outlasts_a_restart_but_not_a_restore`
