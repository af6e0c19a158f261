# N3: another bank's penny hides an old payment

**Status:** fixed

**Found by** an independent test of the state machine, by a model.

**How it showed.** `lookup` showed only a third bank's payment of 1 under the ID of an old payment of 100,000.

**Cause.** The search stopped at any accepted entry with the ID, whoever had sent it.

**Fix.** It stops only at a payment of the named sender, or of the caller if none is named.

**Test.** `a_forgotten_id_is_neither_paid_again_by_a_proposal_nor_hidden_by_another_sender`.

**Cost, and what is left.** A look-up of another sender's old payment without `--sender` now searches to the start of the window, or fails with advice.
