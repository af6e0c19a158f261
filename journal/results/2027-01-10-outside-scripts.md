# The outside scripts and the audit

A model that wrote none of the code ran the 284 outside regression cases on 7d87d4e2, and again on 5bbc2a28 with their controls and the audit. **No later commit was run,** so the fixes of S523, S540 and S541 were not.
The machine had a load of 100 to 900 on 32 cores, so nothing here is a timing. A case that could not be set up has not passed.

## What failed on 5bbc2a28

| Case | What happened | Reading |
|---|---|---|
| E3 | Six disks filled while the store was away. It returned and took the whole log, but no epoch was marked, and writes were still refused 60 s later | **S501, an open stall.** See below |
| A30, ported | Without TLS or a store, a copy at the same addresses paid 1,000,000. One of its disks lost its lineage notes, and brought that payment into the real ledger | A limit that the guarantees publish. 24aac7d3 does the same. With TLS, every replica of the copy stops |
| A15 | A replica with damaged superblocks was not healthy within 15 s, at a load of 942 | **Undiagnosed.** It passed on 7d87d4e2. A copy that timed that step took 0.2 to 0.5 s, three times on each build. Starvation is likely, but not shown |
| K6 | The recovered ledger read 10 after 30 payments, and took no new payment | Probably the script's one unchecked `open` timed out, and a closed ledger answers reads. Leaving out `open` gave the same output, and `open` then named the 20 payments. Insisting on `open` passed |
| E19 | With two wrong clocks among four replicas, a hold is refused and an overdue one stays open | A known limitation. 24aac7d3 prints the same, including that the hold is still open 5 s after a fifth replica starts |
| D4 | It extrapolates the memory of IDs | It has failed since before 24aac7d3, since it never reaches the bound that its fix added |

| Did not run | Why |
|---|---|
| K27 | It needs a command from before 0.4.0, and none was built |
| One of E2's three | It must prune a million entries in a minute, and never did in four tries. Nor did it with 24aac7d3, side by side |
| K106's control | It needs `waive-store`. The ports of M6 and M13 take the same steps |
| The controls of K18 and Q5 | One cluster did not serve in time, and one payment got no result in time, at loads of about 500. They were not run again, and are undiagnosed |

### S501: full disks that stay full

The script has a reserve of 4 MiB, where the default is 512 MiB, and 400,000 accounts. Nothing was seen to be lost. The last five rows are from a copy that waits for 100 s. Three more of its runs could not be set up.

| Build | Free on each disk, KiB | After the store returned |
|---|---|---|
| 7d87d4e2 | 392 on all | Passed |
| 5bbc2a28 | 1,044, 20, 196, 20, 196, 196 | Stalled for all of 60 s |
| 5bbc2a28 | 1,020, 4, 84, 240, 0, 180 | Stalled for all of 100 s |
| 5bbc2a28 | 1,348, 0, 0, 4, 324, 324 | Stalled for all of 100 s |
| 5bbc2a28 | 360 on all | Resumed after 2 s |
| 24aac7d3 | 180, 120, 128, 1,588, 908, 24 | Stalled for all of 100 s |
| 24aac7d3 | 180, 300, 1,768, 288, 792, 0 | Resumed after 3 s |

The cause was not found. A guess is that no replica has room for what it must write before an epoch is marked. Neither the default reserve nor making room was tried.

## Counts on 5bbc2a28

| Cases | Passed unchanged | Passed in a copy | Failed | Not run | Retired |
|---|--:|--:|--:|--:|--:|
| Y and Z: copies, answers, serving and adoption | 15 | 7 | 0 | 0 | 0 |
| Issues 51 and 52 | 39 | 9 | 2 | 0 | 0 |
| A, B and H | 52 | 10 | 1 | 0 | 0 |
| Issues 53 and 54 | 36 | 5 | 0 | 1 | 7 |
| C, D, E, G and J | 89 | 7 | 3 | 1 | 0 |
| **All 284** | **231** | **38** | **6** | **2** | **7** |
| The controls of Y and Z | 9 | 6 | 0 | 0 | 0 |
| The controls of 51 to 54 | 74 | 15 | 0 | 3 | 7 |

Eleven of the passes are second tries, after set-ups that broke at loads of 400 to 950: M11, K18, K35, K36, A4 twice, A5, A7, B2, B4 and B6. Ten more cases were stopped part of the way, to give the audit the cores, and were begun again.
No case that failed was run again for the count. [A second model read every copy](2027-01-10-third-review-of-changed-tests.md#the-ported-outside-scripts), and found four looser. Two of those were ported again as it asked, and two retired.

The audit passed unchanged, in one run each: all eleven of `scenario all` (seed 441603048), `faults` (562426245) and `payments` (491642445). In `payments` the generator itself ran up to 22 s late, and 2,351 of 5,000 transfers a second were answered.

## The runs on 7d87d4e2

| Run | Passed | Failed | Not run |
|---|--:|--:|--:|
| Y and Z, unchanged | 15 | 0 | 7 |
| Their controls, unchanged | 10 | 0 | 5 |
| Issues 51 to 54, A, B and H, unchanged | 111 | 0 | 51 |
| C, D, E, G and J, unchanged | 86 | 3 | 11 |
| Nine batches of copies, and of set-ups that had timed out | 70 | 2 | 18 |

The three failures were D4, E19, and E8, which looked for `waive-store`. The two were A30, and a first port of N15 that sent this release's `pay --id` to 24aac7d3, which the changelog does not support.
L1 and N3 timed out twice in their set-ups while 24aac7d3 passed later, which looked like a regression. Side by side, both builds passed in 31 to 36 s.

These runs found [S500](../bugs/S500.md). M11 met its message once more after the fix, at a load of 589.

## What the copies change

| Cases | Change |
|---|---|
| Z1 to Z4 | Only the file of the machine's ID leaves the lying file system, which has no birth times. The founding file and the watermarks stay on it |
| Y1, Y9, Z9 | Every replica must refuse the file system; the status must name hard links, though no account can be opened; each line of the manual that makes a UETR is run |
| M6, M7, M13, K5, K7, E8 | `anchor drop` takes the place of `waive-store`, or lets a new store be recorded. M6 and M13 gain a second store |
| K3, M3, H2 (two) | A plan moves the cluster; the incarnation is read from the confirmation; the restore uses the store's own URL |
| A4, A7, A30, B4, K11, K36 | The copy of the cluster has no TLS, and is made before a store is recorded, since no other copy will run |
| B2, B12, B20, C12, C13, E7 | The operator reconciles after `open`, or the request names the incarnation |
| N1, C9, D6 | Random IDs are named by their date; `receipt keys` has `--partial` |
| K25, N15, N17, G9 | 24aac7d3 serves the old level. One of N15's two sends a payment of level 6 to a ledger at level 5 instead |

The five cases of N2, K28 and K40 are retired, because they need a release or a level that can no longer run with this one. So no outside script sends a field of level 6 to a replica of 24aac7d3.
