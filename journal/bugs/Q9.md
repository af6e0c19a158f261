# Q9: a pacs.008 for XDR 1000 moves 100

**Status:** fixed

**Found by** an independent test of the clients, the commands and the gateways, by a model.

**How it showed.** In a currency for which ISO 4217 gives no minor unit, a tenth of the amount moved.

**Cause.** Java gives such a currency -1 decimals.

**Fix.** The gateway does not start in such a currency. Taking 0 decimals would have been a guess at what the ledger's units mean.

**Test.** `test_a_gateway_does_not_start_in_a_currency_that_it_would_misreport`

**Cost.** The gateways cannot serve XDR, XTS or the metals.
