# K33: one running clone makes a read between distant sites stale

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it showed.** In the simulator, with the clone in a twin of the cluster: three backups and one copy of a fourth record a payment, and one of them answers it. The primary hears from the other copy, which lacks it. A read at the primary then misses the payment.

**Cause.** To keep reads going on full disks, the primary passes over a batch if three replicas have not acked or counted it. Three meet a majority in one replica, which may be the clone.

**Fix.** A majority must have recorded no more. The primary asks those that have acked the batch with `CheckRecord`. A peer on the previous release is taken on trust, as before.

| Option | Why not |
|---|---|
| Wait for a fourth replica that has not acked | Reads stop on two full disks with a site down. An earlier review took this for the only cure. But the backup that acked knows whether it has recorded, and nobody asked it |
| Backups commit only what the primary has recorded | Half a round trip more for each payment through another site |
| Bind a seat to one boot ID | A clone with its memory has the same one |
| Ask with `ReadRecords` | A restarted replica answers with all that it holds, so reads on full disks would stop after a restart |

**Test.** `rule_12_a_read_waits_for_what_a_backup_has_committed_with_a_clone`

**Cost.** Two messages in wire version 13. Between distant sites, a read that needs the primary's index beside such a batch can take one more round. Payments pay nothing.
