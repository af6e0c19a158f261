# K26: a bank and the operator each pay one ID

**Status:** fixed

**Found by** an independent test of the known limits on real processes, by a model.

**How it showed.** The operator ran a bank's `pay --id` again, and the money moved twice.

**Cause.** Each sender had its own IDs.

**Fix.** From level 5 the operator's transfer also takes its ID among those of the debit account's bank. [The design](../one-id-one-payment.md) has the options.

At first the operator was told of a conflict in about one race of ten, although the payment was made once. Within a batch the bank's entry won
even if it was the later one. Letting the look-up return that later owner did not help, since every client ignores one. Contested IDs are now claimed in log order.

Two more cases paid twice. The operator's keys from below level 5 were not shared, so now no bank may use those IDs. And the operator's own `id-with-date` let the ledger forget
the key of a bank that had made no such choice, so now both must have it.

**Test.** `a_bank_and_the_operator_make_one_payment_under_one_id`, `the_operators_id_from_before_the_raise_stays_taken_when_its_date_comes_near`, `the_operators_choice_of_id_with_date_lets_no_bank_pay_twice`, and a conformance case.

**Cost.** A second key and a look-up on the apply thread for each of the operator's transfers over TLS. On an upgraded ledger, a second look-up for each bank's transfer for one window, and for each random ID for good.
None of that has been timed. The rule covers all of a bank's accounts, and not only the one.

**Without TLS.** The operator's transfer takes no bank's key, so a ledger that was given TLS later paid a bank's repeat again. From level 6 [that bank gets `ID_UNVERIFIABLE`](../old-ids.md): `a_bank_does_not_pay_again_what_was_paid_without_tls`.
