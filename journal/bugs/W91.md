# W91: a corrected deny list keeps the cluster down

**Status:** fixed

**Found by** an independent test of the fix of [K46](K46.md), by a model.

**How it shows.** Three replicas' serial numbers get into `--deny-list`, and the replicas are restarted. Emptying the file does not bring the cluster back, nor does another restart.

**Cause.** The `.denials-N` file did not say where an entry came from. A replica took every entry that could be logged for one of the log's, and kept it until it had caught up, which needed the peers that it denied.
But [T7](T7.md) keeps just these serial numbers out of the log.

**Fix.** The file marks the log's entries with `logged`. Those last until the replica has caught up, and the others until it has read `--deny-list`. An entry of both sources is written twice, so it outlasts either.

**Test.** `a_list_that_denied_the_replicas_can_be_corrected_across_a_restart` and `a_remembered_entry_lasts_until_its_own_source_has_been_read`.

**Cost.** The format of `.denials-N` changes. No release has written that file.
