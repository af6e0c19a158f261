# S390: slow disks that are not reported keep the lead moving

**Status:** fixed

**Found by** seed 3902114947000362 of six replicas on f7f6749e. Seeds 4135750587000179 and 2761814054000142 of six, 60022002000007 of five, and 1896877227000279 and 1638540469000171 of three, on ab0a1ee8, failed in the same way.

**How it showed.** Four disks took 333 ms for a flush, and two replicas were cut off from two others. Views took 4 to 14 s to form, and each primary handed over after a second, before it had answered a payment.

**Cause.** The detailed traces of the first two seeds have no `DiskPace` message: every replica offered level 5, which the simulator takes for the previous release. So only the blind back-off ran, and it had three holes.
The guard against a hand-over beside a slow disk needs those reports. The tenure never doubled, because the time between views counted as part of the last one. And a candidate's longest step, 2.1 s, is shorter than a promise that waits behind another.

**Fix.** See [the journal](../slow-disks.md#without-reports).

**Test.** `the_lead_stops_moving_between_partly_cut_off_replicas_whose_slow_disks_are_not_reported`
