# When every state machine is too slow

**The problem.** The replication window never falls below 16,000 transfers, which assumes that a machine applies that many well within
a call's 4 s. On a machine that is starved of processors it may not. Answers then come after their deadlines, the clients send the same
requests again, and the cluster spends its time on work that nobody is waiting for. Three things made this worse:

- A primary whose state machine was stuck resigned as soon as one backup said that it was fit. That backup was applying the same
  batches, and had only not reported its own lag yet.
- A primary sealed nothing while its own batches were overdue, but a new primary did not count the batches that it inherited. So
  each view change added a window to the backlog.
- Once the backlog was applied, the window reopened at 16,000, and the next batch was overdue again.

This page was written afterwards, from 63d55f1 and 8dde03d. The runs that led to those commits were not recorded.

## What changed

| Commit | Rule | Planted bugs, each named `flow-…` |
|---|---|---|
| 63d55f1 | A primary resigns for a stuck state machine only after some backup has been fit for two gossip periods | `a-primary-resigns-when-all-are-slow` |
| 63d55f1 | A new primary seals nothing while inherited batches are overdue. It does not call that overload, because the backlog may be the replay after a restart | `a-new-primary-adds-to-the-backlog`, `an-inherited-backlog-is-overload` |
| 8dde03d | After an overdue batch the window's minimum falls to one transfer, and grows by each batch that is applied within 500 ms, as in TCP's slow start | `no-slow-start`, `a-slow-start-never-ends` |
| 8dde03d | A replica whose state machine was overdue in the last 16 s begins its view with a slow start | `a-view-change-ends-the-slow-start` |

The last rule had no test until its bug was planted. A smaller fixed minimum would be simpler, but the minimum is what lets an idle
cluster take a burst at once. It was not measured.

## What each commit is worth

The simulator's processors are infinitely fast, so for this comparison it was patched to charge a time for each applied transfer,
varying by 20% from job to job. Twelve banks offer 20,000 transfers a second in requests of 100, to six replicas with the default
settings. The state machines are slow for 120 s. Each cell has three seeds, with the commits' rules switched on or off in the same build.

Transfers answered in the last 90 s, as a share of what a state machine can apply:

| A state machine can apply | Neither commit | 63d55f1 | Both |
|---|---|---|---|
| 10,000 a second | 0.43, 0.42, 0.43 | 0.49, 0.46, 0.46 | 0.82, 0.80, 0.83 |
| 2,500 | 0.74, 0.60, 0.55 | 0.75, 0.64, 0.55 | 1.00, 0.86, 0.95 |
| 500 | 0.71, 0.57, 0.40 | 0.76, 0.51, 0.70 | 0.85, 1.38, 0.92 |

A share can exceed 1, because a retry is answered from a batch that was applied before the measurement began.

Resignations in the 120 s:

| A state machine can apply | Neither commit | 63d55f1 | Both |
|---|---|---|---|
| 10,000 a second | 81, 81, 82 | 81, 79, 81 | 70, 82, 81 |
| 2,500 | 25, 24, 24 | 23, 23, 23 | 43, 24, 31 |
| 500 | 9, 8, 8 | 9, 9, 8 | 23, 28, 25 |

Ten seconds after the state machines became fast again, the offered rate was being answered in every run with both commits.
In one of nine runs with neither, and one of nine with 63d55f1 alone, nothing was.

## What is left

**The slow start gives nearly all of the gain, and the cluster still changes its primary.** I expected 63d55f1 to stop the
resignations, and in this model it does not reduce them. A likely reason is that the wait is a fixed 200 ms, while replicas that differ
by 20% finish a batch of over a second further apart than that. A wait that grows with the lag was not tried. No answer was wrong.
