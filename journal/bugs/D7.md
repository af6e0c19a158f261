# D7: a flood of holds raises an honest bank's p99

**Status:** open, partly fixed

**How it showed.** The row `hold_flood` of `make attacks` gave an honest bank a p99 of 200 ms, against the 50 that we
promise. The wait grew in the last ten seconds.

**Cause.** Found by reading and by counting work. The row differs from those that pass in
one way: after its first 2 million holds, the bank goes on at up to a million a second. Those holds are refused, but
each is still logged, indexed and flushed by six replicas, which comes to as much as 20 GB in the run. When the flushes
fall behind, applying stops for every bank, and nothing slowed the flood first.

**Fix.** When the primary is about to stop applying, each bank may use only a share of what is left of its open
segment. And a bank's refused transfers have a rate of their own, 150,000 a second. Both are shown in the simulator.
**The row has since failed once and passed once,** with a p99 of 167 ms and of 29 ms, where the previous release had 96 ms: see
[the runs](../../results/2027-01-02-after-the-first-fixes.md#attacks). In the failed run even the row with no attack was twice as slow, so the machine
may be to blame. It then [passed three times](../../results/2027-01-02-after-the-second-fixes.md#attacks) on a busy machine, with 34 to 42 ms. The bug stays open until several runs on an idle machine settle that.

**Test.** `a_flood_that_outruns_the_flushes_does_not_stop_another_banks_payments`,
`a_bank_at_its_limit_of_holds_cannot_keep_the_replicas_busy_refusing_more`. The bug itself shows only in
`known_bug_d7_a_flood_of_holds_does_not_delay_an_honest_bank`, which needs an idle machine, so CI does not run it.

**Cost.** A busy bank waits up to a quarter of a segment sooner when the disk cannot keep up. A bank with over 150,000
refusals a second gets `RESOURCE_EXHAUSTED`.

**Review.** The first fix held back requests of 1,000 or more. Requests of 999 went round it ([D13](D13.md)), and it cost throughput
([D16](D16.md)). Both are fixed.
