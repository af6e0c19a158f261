# C20: three clocks that were wrong for four seconds stopped the ledger's time for weeks

**Status:** fixed

**How it showed.** Three clocks stepped 40 days forward and back. No hold expired afterwards, a new payment was too old to return, and the status was
clean.

**Cause.** Any jump of the lower bound was believed, and the log's time never goes back.

**Fix.** A replica does not vouch for a forward step of over 60 s against its own monotonic clock until two peers confirm it, or it is restarted. A
lower bound that is far above the upper one is doubt. The status warns of such a step, and of a log that is ahead of the clocks. What no replica can
see remains: four clocks that are already wrong when their replicas start look exactly like a long outage. That is beyond the guarantee, and is now
reported once the clocks are corrected.

**Test.** `clocks_that_step_forward_together_do_not_move_the_logs_time`, `three_clocks_that_are_wrong_from_the_start_put_the_time_in_doubt`,
`the_status_says_that_the_logs_time_is_ahead_of_the_clocks`

**Cost.** Availability: if five or six clocks rightly step forward by over a minute, or their virtual machines are paused together for that long, holds are
refused and expire late until two replicas are restarted. If the step is over an hour, so are dated payments. `GetStatus` has a new field, `warnings`.

**Review.** Right clocks on machines that slept were doubted for good ([D14](D14.md)), and the warning about the log's time blocked
restarts ([D12](D12.md)). Both are fixed.
