# C19: a hold expires early after the primary is suspended

**Status:** fixed

**How it showed.** With one site down, the primary was suspended for 20 s with both its clocks stopped. A hold of 15 s that reached it on waking
expired within 2 s.

**Cause.** The primary stamps a hold with upper readings of its peers' clocks that were taken before the pause. Nothing local shows the pause.

**Fix.** A request with a hold waits on the primary until three clocks have been read after it arrived, and is stamped no earlier than they allow.
Having backups withhold their acks would not do, since the next view keeps the primary's batch.

**Test.** `a_hold_that_reaches_a_suspended_primary_as_it_wakes_lasts_its_timeout`

**Cost.** Speed: each request with a hold waits for one more round trip to the two nearest peers, which across sites is the distance to the next site,
and for up to one `--linger` under load. [Measured](../results/2027-01-02-cost-of-the-first-fixes.md) with the other fixes, p50 went from 17 to 29 ms across three sites, which
misses the goal of 40 ms for the worst p99, and from 5.7 to 6.7 ms at one site. Beside peers of the previous release it waits for their gossip, up to 200 ms. Protocol: a new message,
`Clock`, from wire version 11.

**Review.** It held. With two wrong clocks, and a stopped replica, a cut link or every `Clock` message lost, no hold was refused or
waited over 170 ms. A request is kept in the gate for at most one call timeout.
