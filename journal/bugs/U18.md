# U18: the operator's transfer from an unopened account does not share its ID

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** The operator's payment was refused, and made again under a new ID once the account was open. The bank's repeat of the first was paid too.

**Cause.** The account had no bank whose key could be taken.

**Fix.** The operator takes the ID on that account, and a bank's transfers from such an account look for it. [The design](../shared-ids.md) has the options.

**Test.** `the_operators_refusal_for_an_account_that_was_not_open_is_the_banks_too`

**Cost.** A second look-up on the apply thread for that account's payments, for good. Once there is such an account, every bank's payment is checked against their set.

# U18 (0.6.0): a retry that came before the load was refused for good, and the invoice was paid twice

**Status:** fixed

An independent test of 0.6.0 found it. A bank retried a payment that the old system had made, at a new cluster that had not begun to load. It got `ACCOUNT_NOT_FOUND`, which is final. The line could then be loaded only without its ID, and the bank paid again under a new one.

`begin_loading` assumed that a ledger with no account had given no answer that a load could contradict. But the primary held transfers back only after `BeginLoading`.

`Ledger::can_load` now says whether a load is under way or could begin, and the primary logs no ordinary transfer while it holds. They get `UNAVAILABLE`, and so does a hold of over 30 days, which used to be called invalid.
The primary seals nothing behind a new ledger's first accounts until it has applied them, so a payment that follows their answer is never turned away.

**Cost.** A payment to a ledger with no account fails at its deadline, and not at once.

Test: `a_payment_that_comes_before_the_load_is_not_refused_for_good`. The simulator checks the rule in every run.
