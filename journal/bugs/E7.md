# E7: a restored cluster refuses writes for good after one bad archived block

**Status:** fixed

**How it showed.** A block of the newest archived epoch was damaged. The restored cluster got `DATA_LOSS`, and refused `accept-loss` too.

**Cause.** That epoch was above the new disks' floor, so the block was a local loss, which halted controls as well.

**Fix.** If the lost entry is in an archived epoch, controls are still logged, and the status offers `accept-loss`. The floor then rises
past the epoch.

**Test.** `the_loss_of_an_archived_entry_that_has_not_been_pruned_can_be_accepted`

**Cost.** Accepting such a loss prunes that epoch and those before it, whatever `--keep` says.

**Review.** The fix was read, and its scripts were run again. Nothing was found.
