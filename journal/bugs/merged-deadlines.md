# Merged Rust payments can get the shortest of their deadlines

**Status:** fixed

**Found by** an independent test's reading of the code, by a model.

**How it showed.** After a stream failed, a caller with a long deadline was told that its outcome was unknown when another caller's second was up.

**Cause.** The request was sent again as one unary call, which ended at its earliest deadline.

**Fix.** The call lasts until the latest, and each caller leaves at its own.

**Test.** `a_short_deadline_does_not_end_the_wait_of_those_that_share_its_request`

**Cost.** None.
