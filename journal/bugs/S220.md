# S220: the operator's repeat of a payment that its bank made is told that it never ran

**Status:** fixed

**Found by** an independent test of level 6 on real processes, by a model.

**How it showed.** A bank's payment, named by its date, left the ID window. The operator sent it with a date a day ahead, which was too old. It then sent the first transfer unchanged, and got `NEVER_RAN`, which lets it pay under a new ID. The bank's own repeat found the payment.
If the second use is a payment or a note, the answer is a conflict. `CheckTransfers` and the commands give that conflict whoever made the second payment.

**Cause.** For a logged request, `first_outcomes` searched only the caller's own IDs, and reached the bank's through the operator's repeat key. That key was left out when the operator's own later entry had the bank's key.
A check stopped at any payment from the same account.

**Fix.** Both search [the owner's IDs](../one-owner.md), and go on to the transfer's own date if that has left the window.

**Tests.** `the_operators_repeat_finds_the_banks_payment_behind_a_second_use`, and `no_sender_pays_twice_or_is_told_that_it_may` for the conflicts.
