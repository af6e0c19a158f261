# W210: no bank can pay under an ID that the operator used before the raise

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** The operator paid one leg of a UETR at level 4. After the raise, the next bank's leg got a conflict.

**Cause.** The operator's old key names no account, so [K26](K26.md)'s fix takes the ID at every bank.

**Fix.** Not built. Only the entry has the account, and it may be pruned, so applying would wait for the archive. [The design](../one-id-one-payment.md#what-the-operator-sent-before-the-raise) has the options.

**Test.** `known_bug_w210_a_bank_passes_on_what_the_operator_paid_before_the_raise` is expected to fail.

**Cost.** None.
