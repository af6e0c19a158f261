# W25: a wait for a log ends if its notes cannot be read for over ten seconds

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** Six replicas without TLS waited for the only one that had ten payments. The other five restarted, and reads of their `wait-*` files failed for 16 s. They then served without those payments.

**Cause.** After ten seconds an unreadable note is taken for damaged, and `is_safe_to_start` objects only if the superblock's state is lost.

**Fix.** A replica gives up an unreadable `wait` note only beside a peer that has caught up, or beside enough peers that one of them took part in any wait: three of six. That peer tells it of the wait. Asking for one peer was rejected, since that one may have been down throughout. Asking for all six was rejected, since four must be able to serve.

**Test.** `rule_8_a_wait_does_not_end_because_its_notes_cannot_be_read_for_long`, which was an expected failure, and `rule_8_a_replica_gives_up_its_note_of_a_wait_once_its_peers_would_know`.

**Cost.** If both copies stay unreadable on four disks, the operator must delete them. A note that reads without an error, but is damaged in both copies on every disk, still counts as absent.
