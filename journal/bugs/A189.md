# A189: after `recover`, a refused raise still stops the replicas that went back a release

**Status:** fixed

**How it showed.** In the review of [A109](A109.md), in two ways. If the disk with the raise had lost its superblock, the plan kept the raise, with a proof.
If it had not, the plan dropped the raise, but the replicas that had gone back refused to start on their disks.

**Cause.** The raise was known only by the level that its superblock required. And every disk was given the highest level that any required.

**Fix.** A survey marks the blocks that raise the level, and a lone tail ends before the first. A disk whose raise is dropped passes on only the level in force.

**Test.** `a_recovery_does_not_bring_back_a_refused_raise_from_a_disk_with_no_superblock`, `replicas_that_went_back_start_after_a_recovery_that_drops_a_refused_raise` (deleted in 5f67beb5)

**Cost.** Surveys that an earlier build saved may have to be made again. Without a proof a raise is still kept, since it may have been acknowledged.

**Review.** A raise whose block was damaged still kept the older release off the other disks: [A193](A193.md).
