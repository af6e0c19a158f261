# M9: `archive repair` exits with 0 and leaves a run missing

**Status:** fixed

**Found by** an independent test of the backup and disaster tools, by a model.

**How it showed.** One of two stores lacked an index run. The command uploaded nothing, and `archive verify` still failed.

**Cause.** It asked whether the stores had the run between them.

**Fix.** It asks each store.

**Test.** `a_repair_uploads_a_run_that_only_one_store_lacks`.

**Cost.** One more download of the run from each store.
