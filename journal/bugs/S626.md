# S626: the manual's sample rejected the true receipt of a sweep

**Status:** fixed

**Found by** an independent test of 0.6.0's clients, by a model.

**How it showed.** The sample in `docs/receipts.md` raised an error for an accepted sweep.

**Cause.** It compared whole messages. A sweep's entry has the amount that it moved, and a repeat's entry has its first date.

**Fix.** It compares the ID, the kind, the accounts, the reference and the amount, or a sweep's `up_to`.

**Tests.** `test_the_manuals_sample_accepts_a_payments_receipt_and_no_other`
