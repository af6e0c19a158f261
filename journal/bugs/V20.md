# V20: a kept refusal is not shared with its bank if the restore also cuts off the debit account

**Status:** fixed

**Found by** an independent test of the operator's tools, and as U20 by one of the clients, by a model.

**How it showed.** A restore cut off an account's opening, and the operator's refused payment from it. Once the account was open again, its bank's retry was paid.

**Cause.** That of [U18](U18.md): the restored ledger had no such account, and so no bank to share the ID with.

**Fix.** That of U18. The rest of U20 is [V15](V15.md).

**Test.** `the_operators_refusal_for_an_account_that_was_not_open_is_the_banks_too`

**Cost.** That of U18.
