# M7: after any `accept-loss`, a drop proves nothing about those epochs

**Status:** fixed

**Found by** an independent test of the backup and disaster tools, by a model.

**How it showed.** A loss in epoch 2 had once been accepted. Later a store that was down was dropped as "whole without it", although only it held epochs 0 and 1.

**Cause.** Consent was a count of epochs that held for ever.

**Fix.** A proof that finds blocks missing goes on only if every recorded store answers with its own ID, or if the operator accepts the loss during this drop. A warning says which epoch, and what to do. No checkpoint keeps that consent, so forgetting it asks again, and no new level is needed.

**Test.** `only_a_loss_that_is_accepted_during_a_drop_excuses_its_proof`, and `at_level_4_an_earlier_consent_does_not_excuse_a_drops_proof` (deleted in 5f67beb5), which has the order in which it showed: consent, loss, drop.

**Cost.** Dropping a dead store after a real loss needs `accept-loss` again. Outside a drop, [loss notes](../loss-notes.md) limit what a consent covers.
