# K36: `archive verify` fails after `--branch`

**Status:** fixed

**Found by** the project's own list of limitations, and shown on real processes by an independent test of the known bugs, by a model.

**How it showed.** A copy's log and checkpoint were in the real store, and a restore gave them up. The check then reported damage, and listed the real payments as not in the ledger.

**Cause.** It began at the newest checkpoint under the parent's keys, whichever log that was of.

**Fix.** A checkpoint is passed over if the hashes lead back from the incarnation's origin to another block at its place.

**Test.** `verify_passes_over_the_checkpoint_of_a_branch_that_was_given_up`.

**Cost.** Until a restored cluster has archived an epoch, the log after the inherited checkpoint is read once more.
