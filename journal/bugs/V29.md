# V29: one lost index makes a restore give up an intact checkpoint

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Both stores lost an index and some log of the last archived epoch, and the loss was accepted. The status and `archive verify` called the newest checkpoint and log intact. Every disk was then lost, and a restore kept 108,818 of 190,689 entries. With emptied stores it kept none. 0.4.0 does it too.

**Cause.** A checkpoint was usable only with the indexes of every epoch that its own manifest does not count as archived. That always includes the epoch which it ends. The plan fell back on an earlier checkpoint, and stopped at the hole in the log.

**Fix.** A plan that would stop at a hole first looks for a later checkpoint that lacks only such indexes. It takes one if the kept log marks those epochs as archived. The disks then count them as pruned, as the lost disks did, and the command says so. A plan that can replay from an earlier checkpoint still does, since that makes the indexes again.

Copying what is left of those epochs under `--history all` was tried. The replicas then set out to recompute the index, met the hole, and took no writes. So those epochs are left to the archive whatever history is asked for. An earlier epoch has the same fault, which is [W250](W250.md).

**Test.** `a_checkpoint_is_restored_although_its_own_epoch_has_lost_an_index_and_some_log`

**Cost.** A restore reads the last epoch's indexes once more. In one of five runs with two lost objects, the plan could not compare the logs on either side of the hole, and asked for `--branch`. That run was not finished. An independent test was asked for `--branch` in 10 of 13 runs, and each kept every entry. It also found that a rehearsal from such a checkpoint lacks the intact old epochs too.

**What it left.** If the lost index was the epoch's own table, a restore to a position kept no refusals, because their replay opened the checkpoint with no floor. That was W300, a further way into [K30](K30.md). The replay now has a floor, which `refusals_are_kept_although_the_checkpoints_own_epoch_has_lost_its_index` tests.
