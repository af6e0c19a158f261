# Z11: a cap in a misspelt currency was confirmed

**Status:** fixed.

The ledger takes a cap for any bank and currency, so `--currency GPB` was confirmed and left sterling uncapped. A mistyped bank in `suspend`, `release` or `sign-off` did the same.

The `bank` commands now refuse a bank or currency with no account, unless given `--in-advance`. A rule in the ledger was rejected: setting the cap before the first account is the
only order that never leaves a bank uncapped, and programs that use the API may rely on it.

Test: `a_control_for_a_bank_or_currency_with_no_account_needs_in_advance`.
