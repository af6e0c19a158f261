# E9: one bad archived index block hides intact entries

**Status:** open, partly fixed

**How it showed.** After one flipped bit in the only store, feeds stopped and a late retry got `UNAVAILABLE` for good, with a clean status.

**Cause.** A pass gave the table up, and nothing recomputed it.

**Fix.** The status warns. One backup replays the epoch in a subdirectory of `--data`, and uploads its epoch table, its segment indexes and
its merged index run. `mendlog archive repair` does the same on any machine. What is left is that the replay is a second state machine, so a
backup refuses unless it has its own memory again and 1 GiB to spare. The sizing for 40 million accounts does not leave that much. Next: have
the backup close its own state machine for the duration, while the others can spare it.

**Test.** `a_lost_archived_index_is_recomputed_without_the_operator`,
`an_index_run_that_has_left_the_window_and_is_lost_from_the_archive_is_recomputed`,
`the_operator_can_recompute_an_archived_table_that_is_lost`, `known_bug_e9_a_lost_archived_index_is_recomputed_without_spare_memory`

**Cost.** While it replays, a backup uses that memory, and up to half of its disk's free space. It gossips a read-back of zero epochs, which
earlier releases ignore. The replay has not been run at full size.

**Review.** The reviewer added the replay by a backup, and the merged run. A second review ran it in a real process, and under restarts with every
segment index lost. The uploaded bytes were the lost ones. It found [B50](B50.md) and [B51](B51.md).
