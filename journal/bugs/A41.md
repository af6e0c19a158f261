# A41: retries keep a slow state machine overloaded for ever

**Status:** fixed

**How it showed.** In seed 69098638001568, a lone replica answered one write in a minute. Every batch was applied after its calls had
timed out, and their retries filled the next.

**Cause.** The slow start that ends such an overload began only if the primary saw an overdue batch while it was sealing. It does not
seal while the log is a whole window of blocks ahead of the state machine, and one job then applied the whole backlog.

**Fix.** A batch that turns out to have been overdue when it is applied begins a slow start too. The seed passes, and is the same up to that moment.

**Test.** `an_overdue_batch_that_fills_the_log_starts_the_window_small_too`

**Cost.** None.

**Review.** Read only. The change can only shrink the window, which grows back as after any other slow start.
A second review ran repeated stalls of the state machine on slow disks, with one and three replicas and three windows. Service resumed each time.
