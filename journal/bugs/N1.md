# N1: a proposal pays a forgotten ID again

**Status:** fixed

**Found by** an independent test of the scheme's rules, by a model.

**How it showed.** `pay --id X --propose` and `approval grant` moved 5,000 a second time, after the ID window.

**Cause.** The command returned through `propose` before it reached the search of the archive.

**Fix.** One function of the Rust client, `judge`, says what history holds for a sender and ID. Sending, proposing and granting all call it. An identical repeat says "already paid".

**Test.** `a_forgotten_id_is_neither_paid_again_by_a_proposal_nor_hidden_by_another_sender`.

**Cost, and what is left.** A grant may have to search the archive. The libraries' plain `propose` and `approve` search no more than `submit` does: from level 5 the ledger keeps the ID ([K24](K24.md)).
