# A53: a copy at the same addresses drops a payment that no disk yet shows to be committed

**Status:** fixed

**How it showed.** In the review of [A30](A30.md). A copy with the same addresses and CA rehearsed failovers, and took no payment. The real cluster acknowledged
its first payment since the copy was made, and lost power before any superblock recorded that commit. One of the copy's disks joined the cold start,
and the payment was dropped, although five disks held it.

**Cause.** The copy's log had the later view, and nothing on the real disks said that the payment was committed.

**Fix.** A batch takes effect only once four superblocks record its commit ([the design](../../docs/design/protocol.md#recording-a-commit)).
So whenever a payment is acknowledged, the disks contradict every copy that lacks it. A first fix waited only after a pause, and left copies from the last second.
[A161](A161.md) and [A162](A162.md) were ways round the wait. What an earlier release acknowledges is [A163](A163.md).

Nothing cheaper will do, because no rule for choosing a log can close this. Let A, B, C and D acknowledge X, and let A, C, F and the copy's B start, with Y committed in a later view. The disks
are the same if only A and C ever held X, a view of B, D, E and F committed Y, and F's disk is old. The guarantees require X in the first case, and that those four
serve Y in the second. So the disks must differ before X is acknowledged, and since a copy can be made at any moment, that holds for every commit.

**Test.** `rule_17_a_copy_made_just_before_the_power_cut_drops_no_payment`, and those in `first_commits.rs`. Random runs cut the power at such a first acknowledgment.

**Cost.** Speed: one more round trip and one more superblock flush for every batch, and distant backups no longer answer writes themselves. In the simulator, between sites that are
10 ms apart, a payment takes 25 to 30 ms through the primary and 35 to 40 ms through another site, in place of 13 to 17.
Real processes still carry 150,000 transfers a second. [Measured on an idle machine](../results/2027-01-02-cost-of-the-round.md), 2245b39e against 5e0173bb, **this is the cost of the whole round's fixes,**
not of this one alone. In medians of three runs, the p50 and a typical second's p99 of mixed sizes in three sites went from 16 and 24 ms to 47 and 61 ms, and the worst p99 from 26 to 63 ms, which misses the goal of 40.
Those of single transfers in one site went from 5.7 and 13 ms to 12 and 21 ms (11 and 17 in the run that the host disturbed least). Full batches went from 1.11 to 1.05 million a second, which is within the noise.
Up to about a tenth more bytes are written. An earlier benchmark had a p50 of 30 ms in three sites, so this fix's share there is probably about 17 ms.
`make flow-control` misses its limits on slow disks ([A170](A170.md)), and one bank's best rate between sites has fallen ([A171](A171.md)).
Availability: a cold start of four that include a copy's disk waits for that replica to be stopped, as it did from 100 ms after the commit.
Protocol: two kinds of message, one of which goes with all gossip.
A cold start can bring back an entry that was never acknowledged. If three disks hold it and it is damaged on all three, no view forms until `recover` is run:
`rule_17_a_dropped_tail_that_is_damaged_on_its_three_holders_needs_a_recovery`

**Review.** The record let a read go back in time ([A106](A106.md)), and was missing from a running replica's report ([A107](A107.md)).
With the first fix, real processes kept serving through upgrades and rollbacks beside 2245b39e and a407ea2a, with two down and after a cold start.
A second review hung disks between their acks and their records, slowed them, filled them, and timed fail-overs, all in the simulator. It found [A164](A164.md) and [A165](A165.md).
