# R4: no proof of a key is saved after a recovery has finished a replacement

**Status:** fixed

**Found by** an independent test of members, by a model.

**How it showed.** `recover` finishes an interrupted replacement of two members. The next `member replace` seats its successor, but exits with 5 each time, and saves no proof of its key.

**Cause.** The finished roster is only in the superblocks, so the keys of the two members cannot be logged. `save_proof` counts only founders and logged keys, which are then three, although the banks' new list has all six.

**Fix.** Asked for a replacement that a recovery has finished, the primary logs the roster again, so the ledger takes those keys. `member replace` first proves the key of any serving successor that has none.
Counting every member that had a seat when the incarnation began was the other way, but no status says who they were.

**Cost.** One more entry, and a proof for each such member.

**Test.** `a_member_can_be_replaced_after_a_recovery_has_finished_a_replacement`. The change must reach the primary before it misses two frozen members, so the test gives it a long `--timeout`.
