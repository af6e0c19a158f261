# E116: reads stop on a full disk that has lost the only checkpoint

**Status:** open, untouched

**How it showed.** Seed 723000030001176, with one replica. A block of the account table was unreadable, the disk had no room, and the replica restarted. No read was answered.
Seeds 724000030000488 and 725000030000436, with one replica, have the same signature. Their traces were not read.

**Cause.** With no intact checkpoint in reach, the state is rebuilt from the log. That writes indexes as it goes, and stops while too many are unwritten.

**Fix.** None was tried. The replay could keep its indexes in memory while the disk is full, but nothing would then bound that memory.

**Test.** `known_bug_e116_reads_go_on_when_a_full_disk_has_the_only_checkpoint_and_loses_it`

**Cost.** None.
