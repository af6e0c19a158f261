# D7: a flood of holds raises an honest bank's p99

**Status:** fixed

**How it showed.** The row `hold_flood` of `make attacks` gave an honest bank a p99 of 200 ms, against the 50 that we
promise. The wait grew in the last ten seconds.

**Cause.** Found by reading and by counting work. The row differs from those that pass in
one way: after its first 2 million holds, the bank goes on at up to a million a second. Those holds are refused, but
each is still logged, indexed and flushed by six replicas, which comes to as much as 20 GB in the run. When the flushes
fall behind, applying stops for every bank, and nothing slowed the flood first.

**Fix.** When the primary is about to stop applying, each bank may use only a share of what is left of its open
segment. And a bank's refused transfers have a rate of their own, 150,000 a second. Both are shown in the simulator.
On an idle machine [the row now passes](../results/2027-01-02-after-the-second-fixes.md#attacks), with a p99 of 28 ms. It passed four other runs too.
It [failed one](../results/2027-01-02-after-the-first-fixes.md#attacks), with 167 ms, in which even the row with no attack was slow.

**Test.** `a_flood_that_outruns_the_flushes_does_not_stop_another_banks_payments`,
`a_bank_at_its_limit_of_holds_cannot_keep_the_replicas_busy_refusing_more`. The bug itself shows in
the row `hold_flood`, which needs an idle machine, so CI does not run it.

**Cost.** A busy bank waits up to a quarter of a segment sooner when the disk cannot keep up. A bank with over 150,000
refusals a second gets `RESOURCE_EXHAUSTED`.

**Review.** The first fix held back requests of 1,000 or more. Requests of 999 went round it ([D13](D13.md)), and it cost throughput
([D16](D16.md)). Both are fixed.
