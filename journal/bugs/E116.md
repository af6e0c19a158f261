# E116: reads stop on a full disk that has lost the only checkpoint

**Status:** open, partly fixed

**How it showed.** Seed 723000030001176, with one replica. A block of the account table was unreadable, the disk had no room, and the replica restarted. No read was answered.
Seeds 724000030000488 and 725000030000436, with one replica, have the same signature. Their traces were not read.
Seeds 1000000004003791 and 1000000004005677 showed it too. Seed 1000000000700076 was reported to, but passed at each of ten commits that were tried.

**Cause.** With no intact checkpoint in reach, the state is rebuilt from the log. That writes indexes as it goes, and stops while too many are unwritten.

**Fix.** Since [E119](E119.md), a replay on a full disk keeps the indexes of another 32 MiB of log in memory.

**What is left.** A longer log still stops, since nothing else would bound that memory. That is nearly every real ledger. Random runs have shorter logs, so they no longer show the bug.

**Test.** `a_short_log_is_replayed_on_a_full_disk_that_has_lost_the_only_checkpoint`.
What is left: `known_bug_e116_reads_go_on_when_a_full_disk_has_the_only_checkpoint_and_loses_it`

**Cost.** As for E119.
