# F12: one bank's flood of holds raises an honest bank's p99 above 50 ms

**Status:** open, untouched

**How it showed.** The check `hostile` broke P132 on an idle machine at 11c88426, with a p99 of 79 ms and no failed call. On a busy machine it gave 39 to 105 ms at 6af1c424,
and 34 to 47 ms at 8f46f221. The row `hold_flood` of `make attacks`, whose honest bank uses the Rust client, passes with 36 ms.

**Cause.** Probably [A53](A53.md)'s wait, which lengthens every call. The check's honest bank has one connection, on which its calls then queue. Single calls had a p99 of 31 to 39 ms.

Later runs of that row alone, on 16 cores of a busy machine, gave 49, 302, 454 and 574 ms at fe3e0de7, and 372 ms at 9588f56d. In the three that were traced, the long waits began when the two million holds
fell due, and lasted to the end. Each honest call then takes over the 20 ms between calls, so they queue. Look at how expiries share the window next.

**Fix.** None was tried, for lack of time. [A170](A170.md) describes the attempts to shorten that wait.

**Test.** `known_bug_f12_a_flood_of_holds_does_not_delay_a_bank_that_has_one_connection` depends on the machine's speed, so CI does not run it. The bug comes and goes: this test was run once, on an idle machine, and did not show it.

**Cost.** None.
