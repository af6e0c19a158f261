# E3: disks that filled during an outage of the archive stayed full after it ended

**Status:** fixed

**How it showed.** A compaction took the disks below half the reserve. When the archive returned, no epoch was marked as archived and nothing was
pruned. In another run one replica stayed full while five pruned.

**Cause.** Pruning needs an applied `Archived` entry. Below half the reserve the primary did not log it, and a backup did not accept it.

**Fix.** While full disks halt writes, that entry is logged and accepted down to a thirty-second of the reserve. The primary also tells the backups
how many epochs the log marks as archived, so one that was left behind can prune. It still deletes only what it has itself seen verified in every
store.

**Test.** `disks_that_went_below_half_the_reserve_make_room_when_the_archive_returns`,
`a_full_backup_that_the_others_left_behind_makes_room_when_the_archive_returns`

**Cost.** Protocol: a new message, `Archived`, from wire version 11, which the primary sends with its gossip.

**Review.** Its script passes. By reading, a false `Archived` message can delete nothing that the replica has not verified and rechecked itself.
