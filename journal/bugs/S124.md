# S124: a copy of directories that were restored with all history serves too

**Status:** fixed

**Found by** an independent test of the runbooks, by a model.

**How it showed.** One run with `--history all` filled every directory. Copies of them started on new stores. The originals then started on the old stores, under the same incarnation.

**Cause.** Such directories were bound to no machine, and [the first start was in none of the plan's anchors](S120.md).

**Fix.** If the sources show that the ledger's members are known by their machines, such a plan fills only a directory that it can bind.

That left ledgers from before level 6, and plans with no archive, since nothing in their sources shows that the replicas will have founding files. So any plan whose first start needs no anchor now marks a directory that it cannot bind, with an empty table of machines.
A replica with a founding file stops on that mark, and `recover` on its own machine binds the directory. Two copies then take two plans with no store in common, which is in [the fault model](../fault-model.md). So are replicas with no founding file and no store in common.

The first version marked every such directory. That stopped the documented recovery of a cluster with no archive whose disks are all mounted on one machine, as two outside scripts showed, and a restore with no archive onto the same machines, as four tests that had not been run showed.
Such a directory now keeps the machine that the old table gives it: `disks_that_are_recovered_together_with_no_archive_keep_their_machines`.

Naming the machines in a new flag would have saved the second plan, but needs a command that prints a machine's ID, and only clusters that run with `--allow-no-archive` would use either.

**Test.** `a_restore_that_needs_no_store_fills_only_a_directory_that_it_can_bind_to_a_machine`, `directories_that_were_restored_with_no_archive_run_only_where_a_recovery_binds_them`, `all_history_of_a_ledger_from_below_level_6_starts_only_on_the_machine_that_restored_it`
