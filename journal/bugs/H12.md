# H12: a restore from pruned disks keeps nothing without their store

**Status:** fixed

**How it showed.** In `simulate --disasters --clusters 1 --seed 161 --replicas 5`, four intact disks had pruned positions 1 to 19, and their store was left out. The plan kept no entry,
although each disk had a checkpoint with every balance. It listed all the rest as given up, and needed its token.

**Cause.** With a store, a restore starts only from a checkpoint in the stores, since the other machines cannot read the disks. With none, it needs the indexes of all history, which those disks have pruned.

**Fix.** With no store, a restore leaves out the archived epochs that the disks have pruned, and the new disks begin with that floor, as after a recovery in place. The plan warns of the lost history.
With a store that has no checkpoint yet, the plan still keeps too little, and lists the rest. Leave that store out.

**Test.** `a_restore_from_pruned_disks_keeps_their_balances`
