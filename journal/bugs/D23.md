# D23: five more attacks raise an honest bank's p99 above 50 ms

**Status:** fixed

**How it showed.** In [one run of nine rows](../results/2027-01-02-after-the-first-fixes.md#attacks) of `make attacks`, an honest bank's p99 was 61 to 167 ms under
`stalled_connections`, `unread_errors_of_health_checks`, `unread_errors_of_unknown_methods`, `expiry_flood` and `duplicate_flood`. No honest call failed.

**Cause.** A connection that had used its time slice returned `Pending` once, but HTTP/2 reads again after each call that it accepts, and each read began
a new slice. So one poll took all that the socket held, and a client thread served only the attackers for up to 170 ms.
Some other failures came in the same second as a stall of the disk, which other work shared, and some are not explained. See [the runs](../results/2027-01-02-after-the-second-fixes.md#attacks).

**Fix.** Reading now waits until the connection's task has really yielded. On a busy machine, that took the p99 under
`unread_errors_of_unknown_methods` from between 31 and 96 ms to 23. On an idle machine all five rows pass.
But `silent_sockets` then missed the limit, with 50.6 ms, because of its first second. Linux doubles a process's table of descriptors when it is full, and each doubling
held up the replica for about 30 ms. A replica now grows the table once, when it starts. In two alternating pairs of runs, that took the first second's p99 from 27 and 38 ms to 11 and 10.
With a faster attacker, it went from 83 and 90 ms, which failed the row, to 17 and 8.

**Test.** `a_connection_that_has_used_its_time_slice_reads_no_more_until_its_task_has_yielded`.
`silent_sockets_do_not_make_the_table_of_descriptors_grow`, and the row `silent_sockets` of `make attacks`.

**Cost.** One empty task for every 200 µs that a bank's connection reads without a break, and 256 KiB of the kernel's memory.

**Review.** By reading, every wait has a waker, on HTTP/1 too. A bank's 200 HTTP/1 calls of up to 900 kB on one connection were all answered.

A second review started replicas with limits of 256 to 20,000 open files, and with standard error closed. Each served, with a table that covers its limit.
