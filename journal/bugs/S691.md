# S691: the undo of a restore is not refused if its ledger was opened with every store given up

**Status:** open

**Found by** the model that fixed [U24](U24.md), while it listed the ways in which an opening can leave no note.

**How it shows.** A restored cluster's stores all go silent. The operator gives them up with the token of `mendlog open`, and the banks pay. The cluster is then destroyed, and the stores return.
A restore from the earlier incarnation goes ahead without `--bring-back`, and brings back payments that the banks were told had failed.

**Cause.** The note of an opening is written only to a store that was not given up, and a plan takes the lack of a note as proof.

**Why it is open.** The stores hold the same bytes as if the ledger had never been opened. [The design](../undoing-an-opened-restore.md) has the two ways to refuse, and what each costs.
A third was not tried: the replicas could write the note once a store returns, which would help only if the cluster outlives the outage, and then the log gets there too.
At level 7, every transfer waits after an undo until its bank has cancelled its failures.

**Test.** `known_bug_s691_an_undo_is_refused_although_the_ledger_was_opened_without_its_stores`
