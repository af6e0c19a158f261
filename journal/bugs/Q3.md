# Q3: a return in yen is reported in euros

**Status:** fixed

**Found by** an independent test of the clients, the commands and the gateways, by a model.

**How it showed.** Returns between the banks' JPY accounts reached the payer's bank as euros received, even one that it had paid out.

**Cause.** Whatever did not debit the gateway's account was taken to credit it.

**Fix.** Both gateways compare both accounts. Two more of the kind were fixed: a pacs.004 in euros could return a payment in yen, and nothing compared the setting `currency` with the account's.

**Test.** `test_a_return_is_reported_in_its_own_currency_under_its_payments_uetr`, `test_a_gateway_does_not_start_in_a_currency_that_it_would_misreport`

**Cost.** The payer's gateway needs one answer from the ledger before it is ready.
