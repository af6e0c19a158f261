# N7: the list of a payment's returns lacks their attachments

**Status:** fixed

**Found by** an independent test of the scheme's rules, by a model.

**How it showed.** `lookup --returns` showed no attachment on a return that had one.

**Cause.** The function that finds an answer's attachments had a default arm, and lists of returns fell into it.

**Fix.** It names every kind of answer, so a new kind does not compile until it is handled.

**Test.** `the_list_of_a_payments_returns_has_their_attachments`
