# S682: a message that was never sent got another hold's `ACSC`

**Status:** fixed

**Found by** an independent test of 0.6.0's clients and connectors, by a model.

**How it showed.** A pacs.008 went to `bad/`, because a loaded hold had its UETR. When that hold was posted, the payer's bank got `ACSC` for the message, and the payee's bank got no pacs.008.

**Cause.** With no record of a hold, the gateway took whatever message `sent/` had under its UETR. That fallback was meant for directories from before `sent/` existed, but `sent/` also has messages that met a conflict.

**Fix.** The fallback is deleted. An old directory's messages are recorded as holds when they are moved.

**Test.** `test_a_message_does_not_get_the_result_of_another_hold_with_its_uetr`

**Cost.** None.
