# U18: the operator's transfer from an unopened account does not share its ID

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** The operator's payment was refused, and made again under a new ID once the account was open. The bank's repeat of the first was paid too.

**Cause.** The account had no bank whose key could be taken.

**Fix.** The operator takes the ID on that account, and a bank's transfers from such an account look for it. [The design](../shared-ids.md) has the options.

**Test.** `the_operators_refusal_for_an_account_that_was_not_open_is_the_banks_too`

**Cost.** A second look-up on the apply thread for that account's payments, for good. Once there is such an account, every bank's payment is checked against their set.
