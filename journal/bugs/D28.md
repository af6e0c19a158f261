# D28: the metrics do not name every bank in a flood of idle connections

**Status:** fixed

**How it showed.** The row `idle_connections` of `make attacks` failed in two runs on an idle machine, at ae30531e and 11c88426. The metrics showed no refusal for one of eight hostile banks.
The honest bank came to no harm: its p99 was 20 and 9 ms, and no call failed. Eight runs on a busy machine passed.

**Cause.** At first there were two guesses. That bank may not have finished the 65 handshakes that would bring it to its limit, or the test may have failed to fetch the metrics, which it does not report.

Three more runs of a debug build on 16 cores passed, but support the first guess. The queue evicted 124,000 to 185,000 connections in each, and only 222 to 421 of each bank's
handshakes finished. The metrics took 5 ms to fetch. A handshake takes one step for each batch of accepted connections, so a faster flood may let fewer finish.
Until a connection has authenticated, nothing can say which bank it is from.

**Fix.** [D27](D27.md) was fixed as the likely cause, but the row failed again. On an idle machine the flood never lets the listener run dry, so handshakes got one turn of the thread for every 256 connections.
A crowded queue now gives them one for every eight. Honest banks behind the flood's address gain as much.

**Test.** `a_large_queue_finishes_a_fair_share_of_a_flood`. The row is also `the_metrics_name_every_bank_that_floods_with_idle_connections`, which CI does not run.
It passed once after the fix, but it often passed before, so that alone shows little.

**Cost.** A crowded queue accepts more slowly, so a caller from another address waits longer in the kernel's backlog. That was not measured by itself.
