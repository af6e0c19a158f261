# U11: a bank's repeat of the operator's refused payment gets another answer

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** With an attachment it was called a conflict. Without one the other bank was blamed, and `lookup` exited with 4 (W71).

**Cause.** The look-up hides that entry's reason and attachment, as another sender's.

**Fix.** None has been tried. The debited bank could be shown it as its own.

**Test.** `known_bug_u11_a_banks_repeat_of_the_operators_refused_payment_gets_its_outcome`
