# B40: old disks take payments until the store first answers

**Status:** fixed

**Closed by [the cold start's wait](../cold-start.md).** A cold start now serves nothing until every store has answered or been waived, and no restart ends the halt. Tests: `a_cluster_on_old_disks_serves_nothing_however_slow_its_store_is`, `old_or_replaced_disks_serve_nothing_while_their_store_gives_no_answer`.
The rest of this page describes the earlier, partial fix.

**How it showed.** After the fix of [B4](B4.md), a cluster that starts on old copies of all its disks stops once it has read its store. A
payment or a read that arrives before that is served, from a ledger that lacks acknowledged entries.

**Cause.** Nothing but the store shows that the disks are old, and no payment may wait for the archive. The check began only once the view had formed,
so even a directory left a window.

**Fix.** The first look of [B30](B30.md) also asks whether a block follows the end of the replica's own log, which takes two round trips. If the cluster then
starts from that log, every replica that has heard of the block refuses payments and reads, until the audits have decided.

Six processes were started five times for each row, with a client paying at each. These are the runs in which a payment was acknowledged, and the most
in one run. They used debug builds on a very busy machine, where a start took from 0.3 s to over 1 s. A quicker start leaves the store less time.

| Store, and the delay of each call | Replaced (B30), before | After | Old disks, before | After |
|---|---|---|---|---|
| A directory | 0 | 0 | 4, up to 22 | 0 |
| S3 test server, none | 0 | 0 | 4, up to 122 | 0 |
| 10 ms | 1, up to 6 | 0 | 5, up to 260 | 0 |
| 30 ms | 1, up to 33 | 0 | 5, up to 157 | 1, with 11 |
| 100 ms | 5, up to 100 | 0 | 5, up to 351 | 0 |

The one run that took payments did so for 36 ms. That run was not traced, but [B72](B72.md) has the same effect, and was common on a busier machine.

What is left is a store that is down, or slower than the start. No fix is possible. Take two runs from the same disks, with such a store. In one the disks are
current, and in the other the cluster went on after they were copied. Until the store answers, no replica can tell them apart. The first must
acknowledge a payment without waiting for the store, so the second does too.

**Test.** `a_cluster_on_old_disks_serves_nothing_if_two_round_trips_fit_in_its_start` (deleted in c1457914), `one_replica_that_reaches_the_store_keeps_the_others_from_serving`,
`a_replica_that_starts_late_does_not_take_the_clusters_own_entries_for_a_later_log`,
`known_bug_b40_a_cluster_on_old_disks_takes_no_payment_before_its_store_answers` (deleted in c1457914)

**Cost.** As for B30. A replica whose wrong store continues the log makes a cold start refuse payments until its peers have audited theirs.

**Review.** The proof holds, but the window was wider than it allows, even beside a directory: [B71](B71.md) and [B72](B72.md).
