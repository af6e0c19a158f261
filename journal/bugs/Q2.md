# Q2: the payee's bank is told to credit EUR 999.99 for one cent

**Status:** fixed

**Found by** an independent test of the clients, the commands and the gateways, by a model.

**How it showed.** The operator posted a hold of one cent whose pacs.008 claimed more, and the gateway delivered it. Messages with two amounts, or a false agent, were settled too.

**Cause.** Only the answer to a hold checked its message, and only its UETR and last amount.

**Fix.** Every message is validated against a schema of the library's model. `describing` compares it with its entry wherever it is sent, answered, confirmed or delivered. An entry whose message is false goes to `bad/`, with the true amount. See [the design](../gateways-tell-the-truth.md).

**Test.** `test_a_message_that_misdescribes_its_entry_is_not_delivered`

**Cost.** A gateway makes three schemas when it starts. It refuses messages with missing or misplaced elements, and the payee needs each payer's BIC in its settings.
