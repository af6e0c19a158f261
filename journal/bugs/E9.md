# E9: one bad archived index block hides intact entries

**Status:** fixed

**How it showed.** After one flipped bit in the only store, feeds stopped and a late retry got `UNAVAILABLE` for good, with a clean status.

**Cause.** A pass gave the table up, and nothing recomputed it.

**Fix.** The status warns. One backup replays the epoch in a subdirectory of `--data`, and uploads its epoch table, its segment indexes and
its merged index run. `mendlog archive repair` does the same on any machine. The replay is a second state machine, and the documented sizing has
no memory for two. So a backup that lacks it closes its own for the duration, and then loads it from its checkpoint as after a restart. It votes and
acknowledges throughout. It begins only while a majority serves without it, and cancels the replay once that has been untrue for 4 s.

**Test.** `a_lost_archived_index_is_recomputed_without_the_operator`,
`an_index_run_that_has_left_the_window_and_is_lost_from_the_archive_is_recomputed`,
`the_operator_can_recompute_an_archived_table_that_is_lost`, `a_lost_archived_index_is_recomputed_without_spare_memory`,
`a_backup_that_replays_in_place_of_its_state_machine_still_acknowledges`,
`a_replay_gives_the_memory_back_when_the_cluster_can_no_longer_spare_the_backup`

**Cost.** While it replays, a backup uses 1 GiB more, and up to half of its disk's free space. If it has closed its state machine it answers no reads, is not
ready, and `status --wait` fails. A cluster of one or two never spares a replica, so without spare memory it needs `mendlog archive repair`, as its status says.
The backup gossips a read-back of zero epochs, which earlier releases ignore. The replay has not been run at full size.

**Review.** The reviewer added the replay by a backup, and the merged run. A second review ran it in a real process, and under restarts with every
segment index lost. The uploaded bytes were the lost ones. It found [B50](B50.md) and [B51](B51.md).
The author tried closing the state machine: in 40 seeds of three to six replicas with crashes and partitions during held replays, the index
was always recomputed. A real backup with 1.5 million accounts went from 194 to 41 MiB within six seconds of closing it.
A third review held a replay through two state transfers, a raise of the level, and a view that the backup owned, and had two backups replay at once while two other
replicas crashed. Writes and reads went on, and the index came back.
