# S220: the operator's repeat of a payment that its bank made is told that it never ran

**Status:** open

**Found by** an independent test of level 6 on real processes, by a model.

**How it showed.** A bank's payment, named by its date, left the ID window. The operator sent it with a date a day ahead, which was too old. It then sent the first transfer unchanged, and got `NEVER_RAN`, which lets it pay under a new ID. The bank's own repeat found the payment.
If the second use is a payment or a note, the answer is a conflict. `CheckTransfers` and the commands give that conflict whoever made the second payment.

**Likely cause.** For a logged request, `first_outcomes` searches only the caller's own IDs, and reaches the bank's through the operator's repeat key. `SharedIds::claim` leaves that key out when the operator's own later entry owns the bank's key.

**Possible fix.** Search the other sender's IDs for a logged request, as `check_unsent` does. It has not been tried.

**Test.** `known_bug_s220_the_operators_repeat_finds_the_banks_payment_behind_a_second_use`. It covers `NEVER_RAN`, and not the conflicts.
