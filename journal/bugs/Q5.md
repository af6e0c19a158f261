# Q5: messages vanish in a restore

**Status:** fixed

**Found by** an independent test of the clients, the commands and the gateways, by a model.

**How it showed.** 33 pacs.008 had left `in/`, and got neither an answer nor a place in `bad/`. The gateway ran on.

**Cause.** A message was deleted once its hold was accepted, but only the feed's cursor, which was behind, could detect a restore.

**Fix.** A message stays in `in/`, and a refusal goes unreported, until the stored cursor covers its entry in the incarnation in which it was sent. So a restore either stops the gateway, or leaves the message to be sent again. See [the design](../gateways-tell-the-truth.md).

**Test.** `test_no_message_vanishes_in_a_restore`

**Cost.** Each of the 32 senders waits for the feed, so nothing more is sent while the feed is behind.
