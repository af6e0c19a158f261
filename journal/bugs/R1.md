# R1: `member replace` reports a replacement that never happened

**Status:** fixed

**Found by** an independent test of members, by a model.

**How it showed.** With OLD and NEW swapped, or when another command had taken the same standby, it said "now votes in place of" and exited with 0. The leaver still had its seat, or had never had one.

**Cause.** A step counted as done once the successor had any seat.

**Fix.** It is done when the leaver has retired, and the successor has the leaver's seat. No status says which seat a member had that left earlier and was no founder.
The command then says only what it sees: that the one votes, and that the other had already left.

**Test.** `a_seated_successor_is_neither_added_again_nor_said_to_replace_a_standby`

**Cost.** None.
