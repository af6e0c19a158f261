# Q4: a pacs.004 names a UETR that the payer never used

**Status:** fixed

**Found by** an independent test of the clients, the commands and the gateways, by a model.

**How it showed.** After `mendlog return --position` with a post's position, `OrgnlUETR` was the post's ID.

**Cause.** `Messages.writeReturn` quoted the ID in the return, and not the UETR that its caller had found.

**Fix.** It is given the UETR. That is now recorded for every outgoing payment, and not only for those with a pacs.008.

**Test.** `test_a_return_is_reported_in_its_own_currency_under_its_payments_uetr`

**Cost.** A file for each payment that the bank makes without its gateway.
