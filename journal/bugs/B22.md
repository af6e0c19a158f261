# B22: a restart forgets that an archived entry is lost

**Status:** fixed

**How it showed.** Writes got `DATA_LOSS`. After a restart of all six they were accepted, with nothing put back or accepted.

**Cause.** The loss was kept only in a pass, in memory.

**Fix.** The lost block's index is kept in the superblock, until a pass finds the block or the operator accepts the loss.

**Test.** `a_power_cut_does_not_make_the_cluster_forget_a_lost_archived_entry`

**Cost.** Eight bytes of the superblock that were zero. An earlier release ignores them, and clears them when it writes.

**Review.** The first reproduction passes. Beside the last release, the halt outlasts a cold start, and that release starts on the new bytes.
A loss that is remembered after it was mended could stop a healthy cluster: [B45](B45.md).
