# A147: one change of addresses holds up a cold start beside a rebuilt replica

**Status:** fixed

**How it showed.** In seed 714000020000026, with three replicas at a746ab25. One replica was rebuilt at the new addresses. The primary then restarted at them with
an uncommitted entry, and the third lost its disk. No view formed, and the status took the primary's disk for a copy's.

**Cause.** In a working view a replica repeats its environment only every ten periods of gossip. The rebuilt replica had caught up without
hearing it, and so denied the primary's old addresses.

**Fix.** A replica answers at once when a peer shows that it does not know it, and again with each gossip until it does. A replica that
restarted within that round trip was still doubted: that was [A149](A149.md).

**Test.** `rule_17_a_replica_rebuilt_at_new_addresses_knows_the_old_ones_as_soon_as_it_counts`

**Cost.** A few small messages when a replica is rebuilt at other addresses.

**Review.** Its test fails without it.
In 40 random runs with three, five and six replicas, a copy from other addresses never won beside a replica that had just been rebuilt.
