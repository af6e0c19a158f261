# S108: `limits set` and `access deny` confirm a bank that does not exist

**Status:** fixed

**Found by** an independent test on real processes, by a model.

**How it showed.** `mendlog access deny bank-71` succeeded, and bank 17 went on paying.

**Cause.** Only the commands under `mendlog bank` checked the number.

**Fix.** These two make the same check, with the same `--in-advance`. Undoing a limit or a denial needs none.

**Test.** `a_control_for_a_bank_or_currency_with_no_account_needs_in_advance`
