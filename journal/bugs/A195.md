# A195: `recover` gives up payments that the archive has only in a checkpoint

**Status:** fixed

**How it showed.** In the review of [A191](A191.md). The stores had lost their last log objects, but had a checkpoint from after them.
An old disk passed the check against the archive, and so did a copy's longer log.

**Cause.** Only log objects were compared with the kept log.

**Fix.** The newest checkpoint with an intact marker must be in the kept log too, if it is beyond the last intact block.

**Test.** `a_recovery_is_refused_if_only_an_archived_checkpoint_has_more_than_the_disks`, `a_recovery_is_refused_if_only_an_archived_checkpoint_is_on_another_branch`

**Cost.** None.

**Review.** Sound clusters were recovered after pruning, earlier recoveries and restores, and in random disasters. None was refused.
