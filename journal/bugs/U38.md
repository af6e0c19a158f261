# U38: a payee's bank learned that another bank's account was frozen, and its balance

**Status:** fixed

**Found by** an independent test of 0.6.0's controls, by a model.

**How it showed.** The operator recovered money from a frozen account with `return --up-to all --despite-freeze`. The payee's feed had both terms. So it knew that the account was frozen, and that the amount was all that it had. Receipts had them too.

**Cause.** Redaction listed what to hide, in two places. The terms were added to the transfer later, and nobody added them to either list.

**Fix.** `crates/state/src/redaction.rs` builds a bank's view by copying listed fields into a blank transfer, so a new field is hidden until it is listed. Feeds, statements, look-ups, searches and leaves all use it, at every level.
A leaf is signed, so it changes only from level 7, whose first position the manifest records. An earlier leaf with terms is withheld from the payee.

**Test.** `no_answer_tells_a_payee_that_an_account_was_frozen_and_emptied`, and both models.

**Cost.** A receipt no longer proves a transfer's terms, even to its sender. Putting them in the commitment would have changed every verifier. A payee has no receipt for a sweep from level 6, and can tell from that that it had terms.
The debited bank sees the operator's terms in a look-up, but not in its feed, since a page of the tail is redacted without knowing who owns an account. A refused sweep still shows the amount 0.

**A wrong guess.** The manifest's new field first came last. The field before it is optional, and is recognised by there being any bytes left, so a ledger that was raised from level 5 could not read its own checkpoint.
