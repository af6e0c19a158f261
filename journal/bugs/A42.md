# A42: an end mark overwrites an entry that has been put back

**Status:** fixed

**How it showed.** In seed 426523650001456, the only copy of an uncommitted entry was put back on a running replica, just beyond its
head. The replica then copied the block before it, and wrote its end marks over the entry. No view could form.

**Cause.** Marks spare only the debris that startup has seen, and that place had been blank then.

**Fix.** No marks are written where the rest of the view's starting log belongs. The replica acknowledges nothing until it has that log.
The seed passes with this rule applied to that one write.

Seed 2816849370002111 looked similar, but its stall was right. An old superblock on a disk that had been wiped recorded blocks that may
have been acknowledged, and that no disk held. The simulator now puts such blocks back before it requires service, as it does damaged ones.

**Test.** `an_end_mark_is_not_written_over_an_entry_that_is_put_back_beyond_a_rebuilding_replicas_head`

**Cost.** While a replica copies a view's starting log, its superblocks go to the spare file too.

**Review.** Read only. A superblock without marks, and the next, go to the spare file, as after debris. The simulator puts back only
blocks that no disk holds, and only if the sound disks are too few to rule them out.
A second review cut the power at twenty points of a wiped replica's rebuild. Nothing was found.
