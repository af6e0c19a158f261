# U15: after a restore, a gateway gives a new credit the name of one that was given up

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** A restore gave up a return, and the payer's bank undid its credit. Sent again, the return landed at its old position and was delivered under its old name, so the bank never credited it.

**Cause.** A credit was identified by its position, which a restore uses again. So were a pacs.002, the `MsgId` of each message that a gateway writes, and a file in `bad/`.

**Fix.** All four use the entry's position and time. Another entry at a used position gets the next free name, such as `UETR.POSITION.2.pacs.004.xml`. See [the design](../gateways-tell-the-truth.md#names-after-a-restore).

**Test.** `test_an_entry_at_a_position_that_was_given_up_gets_a_new_name`, with a return and a refusal. It also checks that entries which stand keep their names.

**Cost.** One read of the feed for each refused message, since a receipt has no time. Accepted payments cost nothing more.

---

# U15 of 0.6.0: the Go example forgot an unknown outcome

**Status:** fixed

**Found by** an independent test of 0.6.0's clients and commands, by a model.

**How it showed.** The payment ran, its answer was lost, and the line stayed down. The example ended with `ErrUnavailable`, which means that nothing was sent.

**Cause.** After an `UnknownError` it made a new call, whose errors speak only for that call.

**Fix.** It calls `Resolve` until it has an answer.

**Tests.** `TestTheExampleKeepsAnUnknownOutcomeUntilItHasAnAnswer`.
