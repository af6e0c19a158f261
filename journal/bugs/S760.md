# S760: feeds that catch up fill a replica's link, and every payment waits for seconds

**Status:** fixed

**How it showed.** On separate machines the p99 went to 2 s while feeds were behind. On one machine, with `--link-mb 30 --feeds-away 8` at 200,000 entries a second, the worst second had 2,867 ms.

**Cause.** Pages of old entries were sent as fast as TCP allowed, on 75 connections, into the one queue that batches and acks also use.

**Fix.** A replica measures that queue, and paces such pages to keep it short. The worst second then had 260 to 358 ms. [The journal](../commits-first-on-the-link.md) has the design.

**Test.** `feeds_take_most_of_what_commits_leave_and_keep_the_queue_short`, and `crates/sim/tests/cluster/link_delay.rs` for the measurement.

**Cost.** Up to 50 probes a second to each peer while feeds are behind. A catch-up begins at 16 MB a second, and takes about 0.2 s to reach 150.
