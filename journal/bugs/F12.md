# F12: one bank's flood of holds raises an honest bank's p99 above 50 ms

**Status:** fixed

**How it showed.** The check `hostile` broke P132 on an idle machine at 11c88426, with a p99 of 79 ms and no failed call. On a busy machine it gave 39 to 105 ms at 6af1c424,
and 34 to 47 ms at 8f46f221. The row `hold_flood` of `make attacks`, whose honest bank uses the Rust client, passes with 36 ms.

**Cause.** Probably [A53](A53.md)'s wait, which lengthens every call. The check's honest bank has one connection, on which its calls then queue. Single calls had a p99 of 31 to 39 ms.

Later runs of that row alone, on 16 cores of a busy machine, gave 49, 302, 454 and 574 ms at fe3e0de7, and 372 ms at 9588f56d. In the three that were traced, the long waits began when the two million holds
fell due, and lasted to the end. Each honest call then takes over the 20 ms between calls, so they queue.
Expiries were allowed to make a commit twice as slow plus 10 ms, which in one site is over 20 ms.

**Fix.** While most of a backlog is one bank's, expiries may slow a commit by only a quarter. On an idle machine the row had a p99 of 236 ms and 1,073 MiB before, and 41 and 33 ms with that change alone.
At 0f14b97f it had 30, 33 and 36 ms, and 849 to 917 MiB. A run on a very busy machine with a shared disk still had 304 ms. Two banks that flood together get the longer allowance.

**Test.** `one_banks_backlog_lengthens_commits_by_less_than_many_banks_do`. The row is also `a_flood_of_holds_does_not_delay_a_bank_that_has_one_connection`, which depends on the machine's speed, so CI does not run it.

**Cost.** One bank's backlog expires more slowly.
