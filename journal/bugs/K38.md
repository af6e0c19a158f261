# K38: `DATA_LOSS` shows while the only copy's replica waits for its superblock

**Status:** open

**Found by** a review of [the suspicions about disks](../suspicions/disks.md), by a model.

**How it showed.** Five replicas had a damaged copy of an entry. The sixth had an intact one, and could not read its superblock. Writes got `DATA_LOSS` for ten seconds.

**Cause.** A replica sends nothing until it has read or given up its superblock, so it counts as stopped.

**Fix.** Not built. That replica does not know its own ledger yet: see [the design](../one-id-one-payment.md#what-stays-open). Saying `UNAVAILABLE` whenever a replica is silent would hide a real loss for as long as one is down. Nothing is lost, and clients retry after both.

**Test.** `known_bug_k38_an_entry_is_not_called_lost_while_its_holder_waits_for_its_superblock` is expected to fail.

**Cost.** None.
