# V7: markers of inherited epochs are false losses, which change as the log grows

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After a recovery and a later restore to a position, the plan listed intact blocks as unreadable. `archive verify` failed again in each new epoch, and the next plan offered the undone logs as branches.

**Cause.** A recovered cluster writes markers for the epochs that it inherits, but their log objects stay under the parent's prefix, so the checker took each marker for all that was left of a log. It then let the newest marker's range reach back to the kept head, which hid the others. They came out one by one as that head grew, with hashes that no plan had recorded.

**Fix.** A marker is passed over if an earlier incarnation in the same store has the same marker or its last block, since that one's comparison lists the log. Every other marker is a loss of its own, whatever the kept head. Merging them into one loss was rejected: it would hide a marker that conflicts with the kept log behind one that is merely beyond it. Looking in other stores was rejected too, as a check of one store would then list more than the plan did.

**Test.** `markers_of_inherited_epochs_are_no_loss_of_their_own`, `markers_without_a_log_are_the_same_losses_however_far_the_kept_log_grows`.

**Cost.** A store that has markers and no log gives one line for each epoch.
