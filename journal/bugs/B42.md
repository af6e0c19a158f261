# B42: a restore begins from a copy's checkpoint

**Status:** fixed

**How it showed.** The fork was noticed after the end of an epoch. A restore began from the copy's checkpoint, saw one log, and ignored
`--branch`. A restore of the restored ledger, before its first epoch had ended, did the same.

**Cause.** The record of a fork gives a point that both logs reach, and was taken for a point before the fork. A new incarnation did not
look at its parent's record.

**Fix.** A restore goes back to a checkpoint at whose end the stores hold only one block. It reads the ancestors' records too, until the
incarnation has an epoch marker of its own.

**Test.** `neither_a_first_nor_a_second_restore_begins_from_a_checkpoint_of_the_copy`

**Cost.** Until that first marker, `archive verify` still fails, and a restore needs `--branch` again.
