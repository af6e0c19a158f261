# D23: five more attacks raise an honest bank's p99 above 50 ms

**Status:** open, partly fixed

**How it showed.** In [one run of nine rows](../../results/2027-01-02-after-the-first-fixes.md#attacks) of `make attacks`, an honest bank's p99 was 61 to 167 ms under
`stalled_connections`, `unread_errors_of_health_checks`, `unread_errors_of_unknown_methods`, `expiry_flood` and `duplicate_flood`. No honest call failed.

**Cause.** A connection that had used its time slice returned `Pending` once, but HTTP/2 reads again after each call that it accepts, and each read began
a new slice. So one poll took all that the socket held, and a client thread served only the attackers for up to 170 ms.
Some other failures came in the same second as a stall of the disk, which other work shared, and some are not explained. See [the runs](../../results/2027-01-02-after-the-second-fixes.md#attacks).

**Fix.** Reading now waits until the connection's task has really yielded. On a busy machine, that took the p99 under
`unread_errors_of_unknown_methods` from between 31 and 96 ms to 23. On an idle machine all five rows pass.
But `silent_sockets` then missed the limit, with 50.6 ms, because of its first second. That has not been examined, and keeps the bug open.

**Test.** `a_connection_that_has_used_its_time_slice_reads_no_more_until_its_task_has_yielded`.
`known_bug_d23_silent_sockets_do_not_delay_an_honest_bank` needs an idle machine, and may not fail every time, so CI does not run it.

**Cost.** One empty task for every 200 µs that a bank's connection reads without a break.

**Review.** By reading, every wait has a waker, on HTTP/1 too. A bank's 200 HTTP/1 calls of up to 900 kB on one connection were all answered.
