# E70: a first start fails if the deny list takes five seconds to read

**Status:** fixed

**How it showed.** The list became readable after 7 s, and the replica had exited. A machine that stalls for as long could do the same.

**Cause.** [E66](E66.md) used one timeout, whether or not the replica has a copy of the list to go on with.

**Fix.** With no copy, a start waits for a minute.

**Test.** `a_first_start_waits_for_a_deny_list_that_is_slow_to_read`

**Cost.** A first start beside a list that really hangs takes that long to say so.

**Review.** A real replica let no bank in while it waited, obeyed `SIGTERM`, and gave up after 60 s. When the list came after 20 s, it started and refused the denied bank.
