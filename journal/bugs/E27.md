# E27: a stalled name server outlasts Python's deadline

**Status:** fixed

**How it showed.** With TLS and a deadline of 2 s, a call took 10 s and failed, although five replicas were healthy.

**Cause.** A socket's timeout does not cover resolving the name.

**Fix.** The check of certificates runs on a daemon thread, and the call waits for it only until the attempt's timeout.

**Test.** `test_a_call_fails_over_while_a_name_is_still_being_resolved`

The fault is within the client. No replica is in trouble, so there is no status whose advice could be checked.

**Cost.** None.

**Review.** The change and its test were read for siblings and races, and the client's tests were run. Nothing was found.
