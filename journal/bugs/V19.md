# V19: a default restore makes one store the only copy of history

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With TLS and one store, every disk had all history. After a restore by the runbook the new disks lacked the archived epochs, and one lost object then lost entries for good. Repeating the restore with `--history all` exited with 0, and copied nothing.

**Cause.** The replicas had stopped pruning with one store, but the restore still set the prune floor whatever the number of stores.

**Fix.** The default copies all history unless two stores with different IDs have marked the archived epochs, and neither is recorded as incomplete. `restore` takes the replicas' `--prune-with-one-store`, so that a cluster whose history never fitted its disks is restored as before from its `--config`. `--history all` fails on a directory that is already restored without it. Going by whether the old disks had pruned was rejected, since there may be none.

**Test.** `a_restore_leaves_history_to_the_archive_only_if_that_has_two_copies_or_on_request`.

**Cost.** With one store, each machine downloads the whole history before it can start. `--history recent` avoids that.
