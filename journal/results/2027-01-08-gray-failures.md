# Partial failures, and failovers

**Four goals were missed:** a crowded primary (three runs of three), a cut link (one), a failover during a catch-up (one), and the audit's `failover` with 40 million accounts (three).
No answer was wrong, no transfer failed, and no replica died.

## The cases

102bbb9d, a release build, on a 32-core virtual machine whose kernel has BBR. Four cases ran side by side, on eight cores each, three times. The host took 1% or less.
The script was the review's own `gray.py`, with default settings; [testing/gray/](../../testing/gray/README.md) has the same cases. The load is 60,000 transfers a second, with sites 10 ms apart.
Before each fault the p99 was 32 to 39 ms. Times are in ms, and are of the fault's median second unless they say *worst*.

| Case | Goal | Three runs | |
|---|---|---|---|
| `site_down_narrow_pause mtu=1500 x=65 fault=30` | At most 2 view changes, nothing fails, normal within 15 s | 1 view change each. Normal 2, **15** and 2 s after the pause ended | Met, one run only just |
| `site_down_loss mtu=1500` | No view change, all the load, p99 200 | None, all; 54, 54, 52 | Met |
| `loss_everywhere mtu=1500` | The same | None, all; 45, 47, 45 (worst 56, 109, 328) | Met |
| `site_down_narrow mtu=1500` | 65% of the load | 100, 99, 99% | Met |
| `loss_one_link x=1 mtu=1500` | Twice the control's p99 | 1.1, 1.1, 1.2 times | Met |
| `narrow_one_link x=40` | The same | 1.0, 1.0, 1.0 times | Met |
| `far_primary` | A better primary within 3 s | 1.4, 1.5, 1.5 s | Met |
| `primary_crowded` | The same | **Never replaced.** p50 72, 75, 72 | **Missed** |
| `cut_one_link` | Worst second 300 | 251, 291, **541** | **Missed** |
| `site_down_scrub` | Worst second 150 | 49, 45, 44 while scrubbing | Met, but see below |
| `failover-in-catch-up`, of our own lab | Longest pause 500 | 349, **537**, 235 | **Missed** |
| `site-down-slow-disk`, likewise | p50 140 | 116, 116, 115 | Met |

- *Normal* means that no later second has a p50 over twice the control's, so one slow second can set it. Counted from the start of the pause, the second run took 17 s.
- In `site_down_scrub`, the second in which the site was lost had a p99 of 266, 241 and 242 ms. That is before the scrub, but the script's own "worst" includes it, and by that figure the goal is missed.
- The loss cases were not run without BBR.
- At d0c2bc51, alone on the machine, `failover-in-catch-up` paused for 252, 204 and 202 ms. Whether the later code or the neighbouring cases made it slower is not known.

## What may explain the misses

The logs were not kept, so these are guesses.

- **A crowded primary** is replaced when its distance is over 1.5 times a backup's plus a heartbeat, which is 40 ms here. On a quiet host the crowd probably leaves it just under that.
  On a busy one, 976e67a4 had a p50 of 106 to 139 ms, and was replaced in 2.0 s. That commit was not run on the quiet host, so a regression is not ruled out.
- **In the third run with a cut link,** the lead went to the cut-off site, back to the first, and only then to the third site. The other two runs went straight there.

## The audit's `failover`, with 40 million accounts

d0c2bc51, alone on the same kind of machine, with the workload otherwise unchanged. Every verdict held, and the rate was met.

| Longest pause, ms (goal 100) | Worst ten seconds' p99 | Cores taken by the host |
|---|---|---|
| **120** | 260 | 1.72 |
| **150** | 203 | 0.16 |
| **343** | 348 | 0.19 |

Which of the five faults caused these was not recorded. The workload was not run with its usual million accounts, so the ledger's size may not be the cause.

## An hour with no fault

Six replicas in three sites, at normal priority, on eight cores that they shared with builds and tests. **Neither run had a view change.**

| Build | Transfers a second | Load average: median, most | Times that a 5 ms sleep overran by 50 ms; the longest | Result |
|---|---|---|---|---|
| 976e67a4 | 1,000 | 106, 398 | 301; 181 ms | The lab's 8 GB filled after 53 minutes, so the last seven were not free of faults, and balances went unchecked |
| d0c2bc51, a test build | 300 | 194, 504 | 171; 117 ms | The whole hour. Nothing failed or was wrong. p50 35 ms, p99 754 ms, longest pause 844 ms |

The likely reason is that all six stalled together. A replica that has stalled gives its primary the whole timeout, and a pre-vote needs four that agree.
So this says little about separate machines, where a primary that alone stalls for 50 ms is replaced by design.

In the first run, eight periods of ten seconds had a p99 of 3 to 11 s before the disks filled. The replicas logged only four slow writes, of about 0.6 s, so that wait was probably in the starved load generator.

## Quick runs at 976e67a4

One run of each of the first ten cases, on a busy machine, met its goal as read above. Runs of d0c2bc51 there were mostly too starved to judge, but found
[a regression](../left-behind.md#a-lag-must-last) in `narrow_one_link`, which was mended before the runs above.
