# A106: a read misses a payment that a restarted backup has already shown

**Status:** fixed

**How it showed.** In the review of [A53](A53.md), with no bad disk and no copy. A backup recorded a commit point and restarted while the primary still waited for four records. A read
there showed the payment, and a later read at the primary did not.

**Cause.** A replica applies up to its superblock's commit point when it starts. The primary's read index was its own commit point, which was held back.

**Fix.** A read waits until the primary has committed what four had acked when the read arrived, as it already does for acks that distant backups count.
Since [A161](A161.md), the backup does not show such a payment either, unless it has gone back to an earlier release. So the wait is still needed.

**Test.** `rule_12_a_read_misses_nothing_that_a_backup_has_shown_from_its_record`, `rule_12_a_read_misses_nothing_that_a_backup_has_shown_after_going_back_a_release` (deleted in 5f67beb5),
`reads_go_on_if_a_commit_cannot_be_recorded_because_the_other_disks_are_full`

**Cost.** A read that arrives while a commit is being recorded waits for that. If one of the four stops just then and the other two disks are full, it waits for a view change, as in [E5](E5.md).
Below level 3 that is [A164](A164.md).

**Review.** Reads kept their order in 120 random runs that withheld records, restarted replicas and took some back a release.
