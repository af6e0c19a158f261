# W41: A paid pacs.008 gets no answer if the operator sent it first

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** The operator sent a bank's waiting pacs.008 for it, and it settled. The gateway then deleted the message, with no pacs.002 and nothing in `bad/`.

**Cause.** From level 5, a repeat gets the operator's accepted entry. The gateway left success to the feed, which answers only the bank's own entries.

**Fix.** After an accepted repeat, the gateway reads that entry. If its bank did not send it, the message goes to `bad/` with the position. Returns take the same path.
Answering the operator's entries from the feed was not chosen: it would give the bank a pacs.002 for a message that it never handed in.

**Test.** `test_a_message_that_the_operator_sent_first_is_set_aside`

**Cost.** One read for each accepted repeat, and none for a new payment. The bank must look up the result of such a message itself.
