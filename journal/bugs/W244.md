# W244: an import exits with 0 if a restore falls on its last write

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** An import waited out a restore while it logged the end of its turn. It reported every line as accepted, although all had been undone.

**Cause.** U34's first fix made its last check before that write.

**Fix.** See [U34](U34.md): nothing is sent to the restored ledger.

**Test.** `an_import_sends_nothing_to_a_ledger_that_has_been_restored_since_it_began`, and `a_client_that_is_bound_to_an_incarnation_outlasts_a_restart_but_not_a_restore`. Neither stops the import at that very write.
