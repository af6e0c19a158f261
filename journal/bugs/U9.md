# U9: a gateway runs on after a restore gave up payments that it reported as settled

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** The payer's gateway was killed part-way through a page, and a restore gave up posts whose `ACSC` it had delivered. It did not stop.

**Cause.** Only the cursor detects a restore, and it was stored after the page's files.

**Fix.** `cursor` also holds the end of the page that was last begun, stored before anything is done. That is checked at each start, and whenever the incarnation changes. Both gateways share the code, so it covers a payee that is waiting for its page's answers too. See [the design](../gateways-tell-the-truth.md).

**Test.** `test_a_restore_of_half_a_page_stops_the_gateway`

**Cost.** A second flush for each page. A gateway also stops if the entries that were given up are only those of its page that it had not reached.
