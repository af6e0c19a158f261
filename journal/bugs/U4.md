# U4: an unchanged chain is called a conflict

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** After the window, a chain got `TOO_OLD` for one member and `DUPLICATE_ID` for another whose ID was still in use.

**Cause.** The clients took any chain that was not wholly accepted for a different one.

**Fix.** All three report such a member as too old.

**Test.** The conformance case "a chain that is sent again after the window is too old as a whole".

**Cost, and what is left.** None.

# U4 (0.6.0): a transfer is paid after a check called its refusal final

**Status:** fixed

**Found by** an independent test on real processes, by a model.

**How it showed.** A payment that was named by its date was refused, and left the ID window. `mendlog pay` with that ID and no date said that the refusal was final. The bank paid under a new ID, a queued copy of the undated transfer was accepted, and the invoice was paid twice.

**Cause.** A check withheld its answer if the ledger would refuse the transfer only for now, but not if the ledger would not refuse it at all. And one protected member vouched for its whole chain.

**Fix.** Such a check is in doubt: `UNKNOWN`, with the earlier entry's position and outcome. Each member of a chain is judged alone. Spent names now count as protection, so a duplicate that has been logged stays final. See [one verdict](../one-verdict.md).

**Test.** `a_check_leaves_in_doubt_a_refusal_that_the_ledger_has_forgotten`, `a_check_is_final_for_ever_once_a_duplicate_has_been_logged` and `no_answer_can_be_disproved`.

**Cost, and what is left.** The sender must ask again with the first date. A check of a used ID makes two more probes of the index.
