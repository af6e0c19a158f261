# S840: a narrow path within a site limits the whole cluster

**Status:** fixed

**Found by** [run C on separate machines](../results/2027-01-10-separate-machines-after-the-slack-work.md). The fix was tried only in the simulator.

**How it showed.** With a site down, the cluster committed 700,000 of a million entries a second, and shed 9.2 million. The path between the distant site's two replicas carried 32 MB a second of the 45 that were needed. The primary's own path to the second was idle.

**Cause.** A large batch for another site was always relayed. The primary chose which backup relayed, but never whether one should.

**Fix.** Each backup already times a round trip to each peer in every gossip period, and reports its neighbours to the primary. It now leaves a neighbour out for a minute if, for five periods in a row,
the queue to that neighbour was 12.5 ms longer than that to the primary, and the latter was under 12.5 ms. Once both leave each other out, the primary treats them as two sites.
One report used to be enough for that, but a busy replica would then double the line's traffic. If the line to the primary has a queue for five periods, relaying resumes for at least ten seconds. No message's format changes.

**An option that was not built** was for the primary to notice a backup that trails its neighbour. While the two take turns as the relay, each lacks the other's batches, so neither need trail.

**Numbers.** These are single simulated runs of 30,000 transfers a second, with a site down and every batch relayed. Each cell has the share that was served from 4 to 8 s, and the age of the oldest request at the end.

| Line; path, in Mbit/s | Never avoiding the path | With the fix | Without its check of the line |
|---|---|---|---|
| 1,000; 7 | 0.84; 2.8 s | 1.02; 32 ms | The same |
| 1,000; 4 | 1.04; 517 ms, after a view change | 1.02; 28 ms | The same |
| 26; 4 | 0.23; 6.5 s, and three view changes | 1.02; 41 ms | The same |
| 18; 7 | 0.86; 3.0 s | 0.84; 2.0 s | 0.97; 1.1 s |
| 14; 7 | 0.87; 3.0 s | 0.86; 3.7 s | 0.78; 5.0 s |
| 14; 9 | 1.03; 45 ms | 1.05; 45 ms | 0.79; 3.6 s |

**A wrong guess.** The first test kept the default size for relaying, and paused a backup for 100 ms to start it. On a wide line the cluster then recovered without the fix, at worst by a view change, so that showed little.

**What remains.** That first set-up also showed that a narrow line and a narrow path together can still collapse. At 26 and 4 the backlog reached 6.1 s either way, with three view changes with the fix and none without.
At 14 and 4, 11 and 7, and 8 and 6, nothing was served from 4 to 8 s, with the fix or without. That was not traced.

**Tests.** `a_narrow_path_within_a_site_does_not_limit_the_cluster` fails if no path is avoided. `a_narrow_path_is_still_used_if_the_line_has_no_room_for_two_copies` fails without the check of the line.

**Cost.** The line carries two copies while a path is avoided, even if commits do not need that site. A path that stays narrow is tried again each minute, which slows payments for over half a second. A line with no room is overfilled for about as long in every ten seconds.
