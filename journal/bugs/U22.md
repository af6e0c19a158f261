# U22: kept refusals block or misreport what a bank sends again

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** Of two identical lines, the first was refused and the second paid. After a restore the user took out the refused one, and the other was reported as refused. An unchanged refused chain was called a conflict. The same test found [W114](W114.md).

**Cause.** The paid line took the refused one's derived ID, and nothing was left to show that there had been two. The plan unlinked chains.

**Fix.** An import counts every group of identical lines, and a plan keeps that count with a refused line of the group. The shortened file then stops, and the whole one finishes. A plan keeps chains linked. See [the design](../kept-refusals.md).

**Test.** `an_import_with_refused_lines_is_finished_after_a_restore`, `refused_chains_are_logged_again_with_their_links_and_outcomes`

**Cost.** One more entry for each group of identical lines in a file of up to 2,000 lines.

# U22 (0.6.0): the operator sends again a transfer that was refused for its bank

**Status:** fixed

**Found by** an independent review of the design, by a model, which showed it on real processes.

**How it showed.** A bank was refused, and paid under a new ID. The operator's copy had no answer, so the recipe had it sent again, and it was paid.

**Cause.** Two senders share the ID, and only one of them knew of the refusal.

**Fix.** From level 7, an old transfer [waits](../restore-order.md) until both have cancelled their failures, whoever sends it, and even as an approval.

**Test.** `an_old_transfer_waits_for_its_bank_and_the_operator_whoever_sends_it` and `banks_and_an_operator_that_follow_the_pages_pay_each_invoice_once`

**Cost.** See [the design](../restore-order.md#cost).
