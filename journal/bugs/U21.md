# U21: the console shows a paid payment only as "too old", and hangs on a note

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** A late retry was shown as the ID's fate. A note's ID left the page looking for good.

**Cause.** The page took any entry as final, and read only entries' `transfer`.

**Fix.** It says when a refusal may hide a forgotten payment, and shows notes.

**Test.** The auditor's test in `crates/server/tests/console/console.test.cjs`.

**Cost.** None.

# U21 (0.6.0): a replacement that is made after a restore is paid beside the post of its hold

**Status:** fixed

**Found by** an independent review of the design, by a model, which showed it on real processes.

**How it showed.** A restore lost a void. The payer's replacement had a new date, and so passed the fence. The payee then posted the hold.

**Cause.** The fence judged each request by its own age, and both of these were new.

**Fix.** From level 7, a post of a hold from before the restore [waits for the marks](../restore-order.md) of the payer's bank and the operator.

**Test.** `a_post_waits_only_if_its_hold_is_old_and_still_open` and `banks_and_an_operator_that_follow_the_pages_pay_each_invoice_once`

**Cost.** See [the design](../restore-order.md#cost).
