# E31: `bench` cannot finish its closing look-ups, and calls correct refusals a bug

**Status:** fixed

**How it showed.** After a run that outlasted the ID window, it exited with 5. It called a stale cursor after a restore, and
`TOO_OLD` for a delayed payment, a bug in mendlog.

**Cause.** It searched the whole run in the archive for 500 IDs at once, and counted every refusal as wrong.

**Fix.** It reads a transfer that has left the window from the log, at its position. `TOO_OLD` is wrong only for a date that is
still in the window. If anything is unexpected and the incarnation has changed, it says so and exits with 5.

**Test.** `the_benchmark_does_not_call_the_effects_of_a_restore_a_bug`,
`too_old_is_a_wrong_answer_only_for_a_date_in_the_id_window`,
`the_benchmark_checks_transfers_that_have_left_the_window_by_their_positions`.

**Cost.** A run starts up to 0.4 s later.

**Review.** `TOO_OLD` was compared with the window at the end of the run, which in a long run excuses nearly any refusal. The window is now read just
after the refusal.
The test of the look-ups passed with the old search put back. It now also requires that entries were read from the log, and fails with that search.
