# K26: a bank and the operator each pay one ID

**Status:** open

**Found by** an independent test of the known limits on real processes, by a model.

**How it showed.** The operator ran a bank's `pay --id` again, and the money moved twice.

**Cause.** Each sender had its own IDs.

**Fix.** From level 5 the operator's transfer also takes its ID among those of the debit account's bank. [The design](../one-id-one-payment.md) has the options.

At first the operator was told of a conflict in about one race of ten, although the payment was made once. Within a batch the bank's entry won
even if it was the later one. Letting the look-up return that later owner did not help, since every client ignores one. Contested IDs are now claimed in log order.

**Test.** `a_bank_and_the_operator_make_one_payment_under_one_id`, and a conformance case.

**Cost, and what is left.** A second key and a look-up on the apply thread for each of the operator's transfers over TLS, which has not been timed. The rule covers all of a bank's accounts, and not only the one. It does not cover what the operator sent below level 5, whose keys name no account: `known_bug_k26_a_bank_does_not_pay_again_what_the_operator_paid_below_level_5`. Only that part is open.
