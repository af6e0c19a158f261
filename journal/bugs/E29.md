# E29: in Rust, one caller's malformed return fails other callers' payments

**Status:** fixed

**How it showed.** 99 of 100 sound payments got `Invalid`, because a return in their request had an original amount of 0.

**Cause.** The client lacked that rule of the server's, and gave a shared request's error to every caller.

**Fix.** It has the rule. If a shared request is still invalid, each caller's transfers are sent again alone, as in Java. Python
shares no requests.

**Test.** `an_invalid_payment_does_not_fail_those_that_share_its_request`, `a_malformed_payment_is_never_sent`

The fault is within the client. No replica is in trouble, so there is no status whose advice could be checked.

**Cost.** None.

**Review.** Read for a payment that runs twice: the parts keep their transfer IDs, so none can. A shared case now covers all three clients.
