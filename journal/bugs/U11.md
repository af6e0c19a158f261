# U11: a bank's repeat of the operator's refused payment gets another answer

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** With an attachment it was called a conflict. Without one the other bank was blamed, and `lookup` exited with 4 (W71).

**Cause.** The look-up hides that entry's reason and attachment, as another sender's.

**Fix.** From level 5, a look-up shows the debited bank that entry with its true reason and its attachment. Feeds and receipts are unchanged.

**Test.** `a_banks_repeat_of_the_operators_refused_payment_gets_its_outcome`

**Cost.** That bank can read the attachment of what the operator tried to send from its account.

**Later.** This fix had bugs of its own, and [was replaced](../shared-ids.md).
