# B2: `recover` revives a superseded cluster beside the restored one

**Status:** fixed

**How it showed.** After a restore, `recover` on the old disks succeeded, and both clusters acknowledged payments at the same
positions.

**Cause.** A replica looked only for its own incarnation's `superseded` object, and a recovery makes a new incarnation.

**Fix.** `recover` refuses a directory with B1's mark, and one whose incarnation the archive calls superseded.
For disks that never saw the restore, each probe also checks the
replica's lineage: the incarnation of the last `Restored` entry in its log.
A recovery that may have given up entries logs such an entry too, which is skipped: see [B31](B31.md). The
lineage is trusted only once the whole log has been applied. Until then the replica writes no origin to a store that shows a
restore.

**Test.** `a_superseded_disk_cannot_be_recovered_but_can_be_salvaged`,
`disks_that_missed_a_restore_are_not_revived_by_recovering_them`,
`a_restored_cluster_that_is_recovered_is_not_taken_for_the_one_it_replaced`,
`a_recovery_that_gives_up_entries_does_not_hide_that_its_disks_were_replaced`

**Cost.** Availability: the first start after a recovery takes no write until each store has answered or is failing, for two
seconds at most.

**Review.** Tried for a false stop with two restores, each followed by four recoveries, with and without a proof, and by rebuilt disks. None came.
