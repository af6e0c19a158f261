# E57: a panic leaves a replica running without one thread, if nobody reads its log

**Status:** fixed

**How it showed.** With standard error full, a process whose thread had panicked ran on.

**Cause.** The panic was printed before the abort, and the printing blocked.

**Fix.** The hook first sets an alarm, which ends the process after a second.

**Test.** `a_panic_ends_the_process_although_nobody_reads_standard_error`

**Cost.** A backtrace that takes over a second to print is cut short.

**Review.** Run with the signal ignored, with it blocked, and as process 1. The last two found [E108](E108.md).
