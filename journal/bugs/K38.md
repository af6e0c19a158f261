# K38: `DATA_LOSS` shows while the only copy's replica waits for its superblock

**Status:** fixed

**Found by** a review of [the suspicions about disks](../suspicions/disks.md), by a model.

**How it showed.** Five replicas had a damaged copy of an entry. The sixth had an intact one, and could not read its superblock. Writes got `DATA_LOSS` for ten seconds.

**Cause.** A replica sent nothing until it had read or given up its superblock, so it counted as stopped.

**Fix.** It answers gossip with `Opening`. Its peers then say `UNAVAILABLE`, which is true whether it has the entry or not, until it has had time to give the block.
Putting off the loss itself was rejected, since writes would go on past an entry that may be lost. A replica that is down still counts as out of reach.

**Test.** `an_entry_is_not_called_lost_while_its_holder_waits_for_its_superblock`

The random runs demanded `DATA_LOSS` three seconds after a restart, and two seeds failed. They now accept that one reason for `UNAVAILABLE` for up to ten more seconds, and then demand it. A first version allowed this only after the scenario's own restart, and missed one by an earlier fault.

**Cost.** A real loss reads as `UNAVAILABLE` for as long as some replica cannot read its disk. The status names both.
