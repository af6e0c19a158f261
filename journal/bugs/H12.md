# H12: a restore from pruned disks keeps nothing without their store

**Status:** open, untouched

**How it showed.** In `simulate --disasters --clusters 1 --seed 161 --replicas 5`, four intact disks had pruned positions 1 to 19, and their store was left out. The plan kept no entry,
although each disk had a checkpoint with every balance. It listed all the rest as given up, and needed its token.

**Cause.** With a store, a restore starts only from a checkpoint in the stores, since the other machines cannot read the disks. With none, it needs the indexes of all history, which those disks have pruned.

**Options, none built.** Upload a disk's checkpoint with the plan. The new cluster would lack history, so it would need `archive accept-loss` too.
A restore must still be able to end before an entry that is lost everywhere, so the operator would have to choose between the two.

**Test.** `known_bug_h12_a_restore_from_pruned_disks_keeps_their_balances`
