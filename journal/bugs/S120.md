# S120: one token of a restore with all history makes two ledgers

**Status:** fixed

**Found by** an independent test of the runbooks, by a model.

**How it showed.** A cluster was restored with `--history all`, started on new stores, and paid. The same command then filled six more directories with no warning, and those started on the old stores, under the same incarnation.

**Cause.** [The fence](../plan-fence.md) replaced the `filled` objects, on the ground that every start is recorded in the anchors. A cluster whose log records no store need not use the plan's anchors at all.

**Fix.** Each directory of such a plan first takes its seat, by an object that is only ever created. Making the first start wait for the old stores would also have closed it, but `--history all` exists so that they can be left.

A plan from a store that has lost its identity also records no store. Its test filled one disk at a time, so the last two counted as empty. It now fills all six in one run, with the same checks.

**Test.** `a_restore_that_can_start_on_other_stores_fills_each_seat_once`, `a_restore_with_all_history_is_resumed_after_a_crash_at_any_write`
