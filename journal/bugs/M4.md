# M4: `archive drop` reports success before its proof

**Status:** fixed

**Found by** an independent test of the backup and disaster tools, by a model.

**How it showed.** The lead passed to a replica with another URL for the store. The command said that the ledger was whole without it, with no epoch proved.

**Cause.** The primary renamed the record, and the command took "no record with this name" for success.

**Fix.** The command follows the record by its ID too, and fails if the incarnation changes. Within an incarnation the ledger removes only a record that is dropped.

**Test.** `a_renamed_record_is_not_taken_for_a_dropped_one`.

**Cost.** None.
