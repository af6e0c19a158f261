# S401: small banks wait too long in an overload on slow disks

**Status:** fixed

**Found by** `make flow-control`, on 860aa09a. In about 50 minutes on a loaded machine it ended 153 of its 200 runs, the smallest first. 149 passed, three missed a bound, and one (seed 30, `Drain`) was killed for memory while another run shared the machine.
That was no leak: a run keeps six disks and the checkers' history, up to 9 GB. Each now has its own process, and they start only within a budget.

**Causes.** A trace of each batch's size and latency showed two. Both let the primary queue more at the disks than they need to stay busy.

1. Large requests waited only once the primary's disk had a round trip's worth to write, "since a commit waits that long for the backups anyway". That is false: the backups' disks have the same backlog, half a round trip later, so the two waits add up.
   With sites 30 ms apart, three requests of 10,000 were sealed at one instant, which is 50 ms of writing.
2. The window allows 30 ms for writing and applying. Where applying is quick and the sites are near, nearly all of that was a queue. It made appends long, and a batch waits for the one before its own too.

**Fix.** Large requests now wait when the primary's disk has 10 ms and three flushes to write, if the uncommitted transfers show that the backups are behind too. So a primary whose disk alone has stalled holds back no more than before.
The allowance is at most 18 ms, two round trips and four times the time of applying. That changes nothing between sites that are 6 ms or more apart.

| The small banks' p99, in simulated ms | Allowed | Before | With the first change | With both |
|---|--:|--:|--:|--:|
| Seed 39, `Flood` | 140.5 | 149.9 | 118.0 | 118.0 |
| Seed 30, `Overload` | 96.5 | 108.2 | 104.5, with the first idea below | 85.7 |
| Seed 32, `Overload` | 66.8 | 61.2, and 67.2 on 860aa09a | Not run | About 53 |

**My own regression.** The disks' threshold is a share of the window, and the shorter allowance raised that share. In seed 0, 27,000 transfers were then sealed at one instant, and the p99 was 50.0 ms where 49.9 is allowed.
The share now follows the whole allowance, as before. With allowances of 18, 17 and 15 ms that seed has 45.5, 38.2 and 36.2 ms, where 18 and 15 gave 50.0 and 56.9.

The largest scenarios had never been run to their end, and have [misses of their own](S724.md).

**What did not work.**

- Holding back the small requests of banks with a backlog too gained 4 ms in seed 30, and was dropped.
- Two earlier forms of the fix left seed 3 with 0.85 and 0.89 of its peak throughput, where 0.9 is asked. The final form does not affect that scenario, which keeps 0.93.
  I count about 8% of noise in that figure, since the peak is 18 large writes that each take a random time. So **that check can flip with any change of timing,** and I do not know that the earlier forms cost anything. The second had 72.3 ms in seed 30.
- A limit on an append's duration was not built. It would need a disk's fixed cost for each write, and a wrong estimate would cap the throughput.

**Tests.** `a_small_bank_is_served_promptly_beside_a_flood_between_distant_sites` and `small_banks_are_served_promptly_in_an_overload_with_small_requests` are seeds 39 and 30, which failed without the fix.
`large_requests_wait_for_busy_disks_but_not_for_the_primarys_alone` has the rule.
