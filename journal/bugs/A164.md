# A164: below level 3, reads stop if a backup dies beside two full disks

**Status:** fixed. Every peer now offers level 3, so a full disk vouches at any level. Its disk then requires level 3. The rest of this page is from when it was open.

**How it showed.** In the review of [A53](A53.md). Two disks were full and had fallen behind. A third backup died after its ack of a payment and before its record, and no read was
answered until there was room. Under load some payment is nearly always in that state. Before A53's fix, this took the death of the primary ([E5](E5.md)).

**Cause.** A read waits for what four have acked ([A106](A106.md)), and only three can record it. The primary resigns, and below level 3 a full disk cannot vouch for the next view.

**Fix.** None. Without that wait reads go on, but a backup that has recorded the payment and is taken back to the previous release shows it, and a later read misses it. That was run.
Committing on three records would bring back A53. Waiting only once the primary has heard of a restart was considered, since the previous release shows nothing until the primary has answered its `Recovery`.
It is not safe: a third replica can fetch the restarted one's checkpoint and show the payment, unknown to the primary ([A175](A175.md)), and the previous release cannot be made to hold that back. At level 3, reads go on after 0.8 s.

**Test.** `known_bug_a164_reads_go_on_at_level_2_if_a_backup_dies_beside_two_full_disks` (deleted in 4ade8d25)

**Cost.** None.
