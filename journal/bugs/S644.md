# S644: a resumed `archive verify` skipped the second store

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The check was interrupted in the first store, and run again with the `--from` that its message described. It exited with 0, although the second store had lost the start of the log.

**Cause.** The stores are checked in turn, and `--from` applies to all of them, and to the replay. The advice also forgot any damage that had already been printed.

**Fix.** The message gives the position itself. That moves only during the last pass, and never past a fault.

**Tests.** `a_check_resumes_only_after_history_that_every_pass_has_found_intact`.

**Cost.** A check of two stores that is interrupted in the first begins again. A check of one store at a time can always be resumed.
