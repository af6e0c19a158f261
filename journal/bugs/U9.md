# U9: a gateway runs on after a restore gave up payments that it reported as settled

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** The payer's gateway was killed part-way through a page, and a restore gave up posts whose `ACSC` it had delivered. It did not stop.

**Cause.** Only the cursor detects a restore, and it was stored after the page's files.

**Fix.** `cursor` also holds the end of the page that was last begun, stored before anything is done. That is checked at each start, and whenever the incarnation changes. Both gateways share the code, so it covers a payee that is waiting for its page's answers too. See [the design](../gateways-tell-the-truth.md).

**Test.** `test_a_restore_of_half_a_page_stops_the_gateway`

**Cost.** A second flush for each page. A gateway also stops if the entries that were given up are only those of its page that it had not reached.

# U9 (0.6.0): the operator's look-up adds another bank's entry to its own

**Status:** fixed

**Found by** an independent test on real processes, by a model. It is [S414](S414.md).

**How it showed.** The operator repeated its own payment once the date was too old. Its look-up with no sender then also gave a bank's refused transfer with that ID.

**Cause.** The repeat left a repeat key, and an ID with one was searched among all senders.

**Fix.** That of [U8](U8.md).

**Test.** `the_operators_look_up_follows_no_repeat_to_a_banks_entry`.

**Cost, and what is left.** None beyond that of U8.
