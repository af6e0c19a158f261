# K111: below level 5, a consent to a loss covers later losses

**Status:** open

**Found by** a review of the known limits, by a model.

**How it shows.** The operator accepts a loss at level 4. Every store then loses another block of those epochs. The replicas give it up, and go on paying.

**Cause.** Below level 5, consent is a count of epochs that holds for ever.

**Fix.** From level 5, [notes name the lost blocks](../loss-notes.md). Earlier releases wrote none, so demanding them at level 4 would stop a ledger with an earlier consent at the upgrade.

**Test.** `known_bug_k111_a_second_loss_needs_a_consent_of_its_own_at_level_4`
