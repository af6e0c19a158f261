# Z2: `member replace` beside two failed disks stops the cluster

**Status:** fixed

**Found by** an independent stress test on real processes, by a model.

**How it showed.** Two voters' disks refused writes. The replacement of a third, sound voter was accepted, and left three that could ack.

**Cause.** The primary counted every peer whose gossip said "backup". A replica with a dead disk still applies the log from memory, and says that.

**Fix.** A voter counts only if it has acked the commit point that the primary had when it was first asked. Until a peer timeout has passed, a voter that lacks it gets the answer "try again".
The command logs an address first, so that an idle cluster has a write to judge by.

Comparing with the latest commit point was rejected by reading, since under load two of six always lack it. A new alarm in the gossip would have come only after its own delay, and gossip's bytes are frozen.

**Test.** `no_sound_voter_is_replaced_while_two_others_acknowledge_nothing`

**Cost.** Under load, a replacement may be asked for twice.
