# W83: a store that takes its backup's place unseen does not halt a running cluster

**Status:** fixed

**Found by** an independent test of the fixes for stores, by a model.

**How it showed.** A backup stood in for a store that had 20 more payments. The real one was mounted while the cluster was idle, or after the replicas had restarted in turn. The status said `forked`, and payments went on. Two epochs later even a cold start served.

**Cause.** A check held for a URL and an ID, and a backup in the store's place has both. No process had seen the store lose anything. A cold start listed only from the last epoch marker.

**Fix.** A check now has [a mark](../checked-stores.md#the-mark) in the very store that was compared. A store without it is compared again, and halts the cluster. A store that has a record of a fork is listed from its beginning.

**Test.** `a_store_that_takes_its_backups_place_unseen_halts_a_running_cluster`, `a_record_of_a_fork_makes_a_cold_start_look_behind_the_archived_epochs`. The first test of the record, `a_fork_that_a_running_cluster_has_seen_halts_a_cold_start_epochs_later` (deleted in 6a218109), passed without its fix: a cluster archives no epoch beside a forked store, so its start listed far enough back anyway.

**Cost.** One read a minute for each replica and store, and one before a process's first upload. Eight bytes for each store in a `Clearance`. A cold start beside a forked store lists all its log.
