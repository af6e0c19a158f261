# A171: one bank no longer fills the pipeline between distant sites

**Status:** fixed

**How it showed.** In the review of [A53](A53.md)'s fix. The peak that `make flow-control` measures is one bank's best rate. It fell from 750,000 to 440,000 a second in seed 25,
from 360,000 to 260,000 in seed 16, and from 180,000 to 120,000 in seed 18. Several banks together still got 750,000 in seed 25.
No run reports this, because the loads and limits are derived from that peak. So the fall also makes those runs easier.

**Cause.** A batch keeps its place in the replication window while its commit is recorded, although it then keeps no link or disk busy.
In seeds 16 and 18 the window's minimum is what binds, so a round trip more in its spans changes nothing.

**Fix.** Distant backups now record a commit unasked, so a batch leaves the window a round trip sooner, and the window
[follows each delivery](../one-window.md). Seed 18's peak was 120,000. It was 130,000 with the new window alone, and is 170,000 with both.
At 9bdf71a7, seeds 16, 18 and 25 had 330,000, 160,000 and 560,000. So seed 25 is still a quarter short of its old peak, for a reason that was not looked into.

**Earlier attempts.** Extending the window by the transfers between `Node::held_commit` and the commit point restored the rates, to 780,000, 360,000 and 170,000.
But against the higher peaks more runs showed [A170](A170.md), 6 of the 45 made. That broke `twice_the_peak_throughput_is_shared_fairly_and_small_banks_are_not_refused`,
which kept 89%. `a_bank_without_a_backlog_enters_a_window_that_small_requests_have_filled` failed too.

Three more variants were each tried on 4 to 12 runs. All restored seed 18's peak, and each added a kind of miss that its seed does not report today:

| Variant | Missed |
|---|---|
| Extend the window only while no small request is in flight | Seed 18 kept 73% of that peak under overload |
| The same, and let a record wait for a queued append, as in A170 | Seed 18 kept 78% under overload, and its flood kept 63% |
| Always extend the window, and let a record wait | In seed 19's overload, the small banks' p99 was 273 ms against a limit of 252 |

A larger window is a longer queue in front of slow disks.

**Test.** `one_bank_keeps_the_pipeline_full_between_distant_sites`

**Cost.** None.
