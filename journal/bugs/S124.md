# S124: a copy of directories that were restored with all history serves too

**Status:** fixed

**Found by** an independent test of the runbooks, by a model.

**How it showed.** One run with `--history all` filled every directory. Copies of them started on new stores. The originals then started on the old stores, under the same incarnation.

**Cause.** Such directories were bound to no machine, and [the first start was in none of the plan's anchors](S120.md).

**Fix.** If the sources show that the ledger's members are known by their machines, such a plan fills only a directory that it can bind. That is not so for a ledger from before level 6, or with no archive, whose directories must be moved and not copied.

**Test.** `a_restore_that_needs_no_store_fills_only_a_directory_that_it_can_bind_to_a_machine`
