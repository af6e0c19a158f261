# U11: a bank's repeat of the operator's refused payment gets another answer

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** With an attachment it was called a conflict. Without one the other bank was blamed, and `lookup` exited with 4 (W71).

**Cause.** The look-up hides that entry's reason and attachment, as another sender's.

**Fix.** From level 5, a look-up shows the debited bank that entry with its true reason and its attachment. Feeds and receipts are unchanged.

**Test.** `a_banks_repeat_of_the_operators_refused_payment_gets_its_outcome`

**Cost.** That bank can read the attachment of what the operator tried to send from its account.

**Later.** This fix had bugs of its own, and [was replaced](../shared-ids.md).

---

# U11 of 0.6.0: `approve` said that a paid transfer had never run

**Status:** fixed

**Found by** an independent test of 0.6.0's clients and commands, by a model.

**How it showed.** A paid transfer was proposed and approved again after the ID window. All four libraries gave `TOO_OLD`, whose advice is to pay under a new ID.

**Cause.** The replica's answer had the first outcome, but each library read repeats only for `CreateTransfers`.

**Fix.** That switch is deleted, and repeats are read in every answer. An approval's `TOO_OLD` without a repeat, or any repeat whose search has not finished, is an unknown outcome. A `DUPLICATE_ID` with no repeat is unknown only in a request of transfers: an approval does not say whether its items are accounts, and a conflict frees nobody.

**Tests.** `an_approval_of_a_paid_transfer_gets_its_first_outcome`, the shared case of the two-person rule, and `clients/conformance/finality.py`.

**Cost.** A second approval of a proposal gives its transfers' first outcomes, where it gave `DUPLICATE_ID`. The shared case expected that, and now expects the first outcomes.
