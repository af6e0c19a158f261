# E108: a panic still left the first process of a container running, if nobody read its log

**Status:** fixed

**How it showed.** In the review of [E57](E57.md). Its test's child ran on as process 1 of a namespace, and also if it was started with `SIGALRM` blocked.

**Cause.** The kernel gives process 1 no signal that it has no handler for, and a blocked signal is inherited.

**Fix.** The alarm is unblocked, and has a handler, which exits if the signal does not end the process.

**Test.** `a_panic_ends_a_process_that_was_started_with_the_alarm_blocked`. Process 1 was tried by hand, since a namespace needs privileges.

**Cost.** None.

**Review.** Its test fails with the earlier `end_process_soon`. No test in CI covers process 1.
