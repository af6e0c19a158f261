# E117: payments wait for the archive if they need a replica whose last hash nobody has kept

**Status:** open, proved impossible

**How it showed.** Seed 723000020001414, with three replicas. One disk was rolled back to history that the other two had pruned, and the only store hung. No view formed.
The checker is right: no payment should wait for the archive. The seed still fails.

**Cause.** A replica counts only once a peer has compared its commit point (rule 17). In pruned history that takes the archive, or a hash that was kept in a note ([A32](A32.md)).
In that run all three acted as the previous release, which keeps no notes. So it needs no disk fault, and six replicas have it too: one is away while the previous release prunes
past it, all are upgraded, and it is then needed as the fourth while the archive is down. Lost notes have the same effect, and so has a disk that is rolled back beyond the kept hashes.

**Fix.** None. The attempt was to count a voter that cannot be checked, if it is the only one. The three replicas then started. But so did two disks of a copy beside
one real disk, with a log that lacked a committed payment, so it was undone. If the copy was made in the epoch in which the third log ends, only the missing hash tells the two cases apart.

Keeping more hashes would narrow it, but cannot bring back those that the previous release pruned. In the seed the old log happens to end just where an epoch does,
and that hash is known. Comparing it would pass the seed and leave the bug, so that was not done.

**Why no fix is possible.** Three replicas have pruned block N, and the fourth's log ends there. In one history the fourth was merely away. In the other its disk is a copy's, which was cloned with its memory and committed another block N in the same view.
The three have the same bytes in both, and their later hashes cannot be inverted. The fourth must count in the first history. In the second it must never acknowledge, and its log must not be overwritten, since the three may be the copy.
A first hash for each view and a last for each epoch would not tell them apart, since both logs share those. Only a hash of every pruned block would, which is the index that pruning exists to delete, and which earlier releases have deleted already.
The fourth's status names the cause, and says to bring the archive back. Both expected failures check that.

**Test.** Still failing: `known_bug_e117_three_replicas_start_beside_a_very_old_disk_while_the_archive_is_down` and
`known_bug_e117_four_serve_without_the_archive_if_the_kept_hashes_are_lost`. Both show that nothing is lost, and that the wait ends with the outage.
`four_serve_without_the_archive_although_one_was_away_during_the_pruning` differs from the second only in the release.
`rule_17_two_pruned_disks_of_a_copy_do_not_count_a_real_third_that_they_cannot_check` fails with the attempt.

**Cost.** None.
