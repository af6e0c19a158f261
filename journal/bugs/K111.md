# K111: below level 5, a consent to a loss covers later losses

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it shows.** The operator accepts a loss at level 4. Every store then loses another block of those epochs. The replicas give it up, and go on paying.

**Cause.** Below level 5, consent is a count of epochs that holds for ever.

**Fix.** From level 5, [notes name the lost blocks](../loss-notes.md). Earlier releases wrote none, so demanding them at level 4 would have stopped a ledger with an earlier consent at the upgrade.
Instead [no replica serves below level 5](../no-service-below-level-5.md).

**Test.** `no_replica_starts_on_a_disk_below_level_5_or_writes_to_it` and `a_start_below_level_5_writes_nothing_and_says_what_to_run`. They replace `known_bug_k111_a_second_loss_needs_a_consent_of_its_own_at_level_4` (deleted in 5f67beb5)
