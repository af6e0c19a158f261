# W192: another bank's paid leg lets the operator's command pay a forgotten leg again

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** With `id-with-date`, the operator paid one leg of a UETR, and got a conflict for the next, which that bank then paid. After the window its `pay --id` paid the first leg again.

**Cause.** The operator's look-up gave only the remembered leg, and any paid entry ended the commands' search. That could already happen if the operator repeated a leg that the bank had paid. The fix of [W143](W143.md) added this order.
The table of histories had shown the hidden leg, and it was wrongly put down to [W149](W149.md) as only a look-up's fault.

**Fix.** The replica gives the operator's own forgotten uses beside a remembered leg. `pay --id` and `import` search the debited bank's history unless the paid entry has the same debit account.

**Test.** `a_paid_leg_does_not_let_a_command_pay_a_forgotten_leg_again`

**Cost.** Such a look-up reads the archive, if the operator's ID can have been forgotten: see [W148](W148.md).
