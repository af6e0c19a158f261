# U19: an import calls the limit of undated IDs final

**Status:** fixed

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** An import with no name met the limit, exited with 7, and advised new IDs. After the user took that advice and the limit was raised, the first file paid the line again.

**Cause.** That outcome was counted among the refusals, although it uses no ID.

**Fix.** It now comes before all other advice, and the import exits with 5, as unfinished.

**Test.** `an_import_that_meets_the_limit_of_undated_ids_is_unfinished`

**Cost.** None.
