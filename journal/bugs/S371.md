# S371: `init`'s files founded a second ledger after the loss of every machine and store

**Status:** fixed

**How it showed.** For seven days after `init`, machines that came back with empty disks, state volumes, stores and anchors founded a new ledger under the same CA. Deleting a namespace that also holds the stores does that.
A bank's retry of a paid transfer would then be refused for good, or paid again.

**Cause.** The permission to found was in the machines' settings, which outlive the machines. The two histories do look the same to a machine, but not to the operator's directory.

**Fix.** [`mendlog found`](../init.md#the-operators-word) gives the permission, to one machine for each seat, ever. `--found-before` is gone.

**Test.** `repeating_every_step_after_the_loss_of_every_machine_and_store_founds_no_second_ledger`
