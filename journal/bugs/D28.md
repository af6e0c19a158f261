# D28: the metrics do not name every bank in a flood of idle connections

**Status:** open, tried and failed

**How it showed.** The row `idle_connections` of `make attacks` failed in two runs on an idle machine, at ae30531e and 11c88426. The metrics showed no refusal for one of eight hostile banks.
The honest bank came to no harm: its p99 was 20 and 9 ms, and no call failed. Eight runs on a busy machine passed.

**Cause.** Not known. That bank may not have finished the 65 handshakes that would bring it to its limit, or the test may have failed to fetch the metrics, which it does not report.

Three more runs of a debug build on 16 cores passed, but support the first guess. The queue evicted 124,000 to 185,000 connections in each, and only 222 to 421 of each bank's
handshakes finished. The metrics took 5 ms to fetch. A handshake takes one step for each batch of accepted connections, so a faster flood may let fewer finish.
Until a connection has authenticated, nothing can say which bank it is from.

**Fix.** [D27](D27.md) was fixed as the likely cause, but the row failed again.

**Test.** `known_bug_d28_the_metrics_name_every_bank_that_floods_with_idle_connections` needs an idle machine, so CI does not run it. The bug comes and goes: this test was run once, on an idle machine, and did not show it.

**Cost.** None.
