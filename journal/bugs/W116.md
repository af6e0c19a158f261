# W116: the payee's gateway never repeats a post that a restore gave up

**Status:** fixed

**Found by** an independent test of the fixes, and as U28 by one of the clients, by a model.

**How it showed.** A restore kept a hold and gave up its post. The hold stayed open until it expired, so a settled payment was never paid again.

**Cause.** The hold was before the gateway's cursor, so it never saw it again.

**Fix.** In a new incarnation the gateway first answers the open holds that its feed has passed. It records each rejection, since one that was given up must not become a payment.

**Test.** `test_a_hold_whose_answer_was_given_up_gets_the_same_answer`

**Cost.** One flushed file for each rejected payment, and one look for that file for each hold.
