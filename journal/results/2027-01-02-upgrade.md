# Upgrading under load

Six replicas on one machine went from the first stable release (c1951b7) to a build with receipts, back, and forward again, and the level
was raised. The script was `testing/black-box/upgrade.sh`.

## At the peak

The new build was 664c3fa, and each run was made once, at 150,000 transfers a second. All the checker's verdicts held in both.

| Faults | Longest pause in writes, by `bench` | By the checker | Longest wait of `bench` |
|---|---|---|---|
| None | 39 ms | At most 100 ms | 120 ms |
| Replicas killed and disks damaged | 50 ms | At most 100 ms | 109 ms |

## Earlier, on an overloaded machine

The new build was receipts as first written, shortly before 9548805. The machine had 32 cores and a load average of 140 to 250 from other work. So these runs show correctness, and their times are far worse than a
quiet machine's. Half of each rate came from the checker, and half from 900 clients of `mendlog bench`.

| Run | Transfers a second | Faults | Checker | Longest pause in writes | Waits of `bench`: p99, longest |
|---|---|---|---|---|---|
| 1 | 10,000 | None | Not reached | 199 ms, by `bench` | 7.1 s, and 49 timed out at 10 s |
| 2 | 10,000 | None | All held | 173 ms | 3.8 s, 6.5 s |
| 3 | 10,000 | Three kills of the primary, and three damaged disks | All held | 147 ms | 74 ms, 397 ms |
| 4 | 20,000, with an archive and pruning | Two of each | All held | 226 ms (312 ms in holds) | 3.7 s, 7.6 s |
| 5 | 20,000, with an archive and pruning | Three of each | All held | 174 ms | 1.6 s, 3.5 s |

Run 1 failed, because `bench` found 14 balances that it did not expect. We traced the first to a return of one of its payments by the checker, which
now leaves other programs' accounts alone. In run 4 a bug in the script cut the first round of restarts short. The script now fails if that happens.

A pause is a time in which no client is answered. Single clients waited much longer in four of the five runs, and we have not found out why. With `bench` alone,
at 5,000 a second and a similar load average, one round of restarts gave a longest wait of 134 to 244 ms in three runs, against 573 ms in a run with no restart. The suspect is
the reconnecting of all the clients, from one address, to replicas that were starved of processor time.

In every run that got that far, the old binary refused to start after the raise, and left the directory unchanged.
