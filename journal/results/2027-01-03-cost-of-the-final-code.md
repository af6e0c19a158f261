# What the final code costs

2245b39e against 2f3fc728, alternately, three times each, with no warm-up, on an idle 32-core virtual machine (AMD EPYC) with one disk. Nothing was tuned.
The loads were the audit's `mixed`, `bulk` and `peak`, in that order and **all in full**. `peak` has 40 million accounts, 20 s at 60,000 a second and 60 s at 150,000.

Every run of `mixed` and `bulk` held all the audit's checks. **The checks that follow `peak`'s load were cut short,** for lack of time: the audit was stopped 255 s after `mixed` began.
By then the last two runs of 2245b39e had held durable, ordered, once and rules. The other four had reached no verdict, so **2f3fc728's answers under `peak` were timed here, but not checked.**
`peak` and `mixed` kept up with the 150,000 a second offered, and no run reported an error.

| Load | Figure | 2245b39e | 2f3fc728 |
|---|---|---|---|
| `peak` | p50, ms | 6.4, 5.1, 5.1 | **10.2, 9.9, 11.3** |
| | p99 in a typical second, ms | 13.3, 11.0, 10.8 | **16.3, 15.9, 18.9** |
| | Worst p99, ms (goal 10) | 60.4, 14.6, 14.9: missed | 20.7, 18.7, **532**: missed |
| | Longest pause, ms | 82, 26, 34 | 14, 14, **362** |
| | p99 of reads, ms | 14.3, 11.1, 11.4 | 11.1, 10.8, 87.0 |
| | Processor time for a transfer, µs | 88, 82, 82 | 84, 82, 86 |
| | Bytes written for a transfer, by replica 0 | 260, 271, 272 | 294, 297, 284 |
| | Most memory in a replica, MiB | 4,034, 4,021, 4,020 | 4,027, 4,023, 4,058 |
| | Opening the accounts, s | 26, 24, 23 | 32, 28, 36 |
| | Cores taken by the host | 0.5, 0.0, 0.0 | 0.1, 0.1, 0.3 |
| `mixed`, three sites 10 ms apart | p50, ms | 16.4, 16.3, 16.3 | **46.1, 45.1, 45.6** |
| | p99 in a typical second, ms | 24.6, 24.1, 24.1 | **59.9, 59.4, 60.4** |
| | Worst p99, ms (goal 40) | 28.4, 26.4, 26.6: met | **62.0, 60.9, 61.4: missed** |
| | p99 of reads, ms | 37.4, 35.8, 36.9 | 33.3, 32.3, 32.8 |
| | Processor time for a transfer, µs | 57, 56, 55 | 57, 55, 54 |
| | Bytes written for a transfer, by replica 0 | 220, 221, 223 | 249, 251, 255 |
| | Cores taken by the host | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |
| `bulk` | Million transfers a second | 1.15, 1.33, 1.08 | 1.09, 1.07, 0.95 |
| | p50, ms | 80, 82, 83 | 91, 94, 99 |
| | Worst p99, ms | 393, 389, 426 | 508, 430, 504 |
| | Longest pause, ms | 81, 67, 70 | 117, 90, 191 |
| | Cores taken by the host | 0.1, 0.1, 0.0 | 0.0, 0.1, 0.1 |

- **Across three sites a payment takes nearly three times as long,** 29 ms more, and the goal that 2245b39e met is missed.
- **At one site it takes twice as long,** 5 ms more. Processor time and memory are the same, and about a tenth more bytes are written.
- **One run of 2f3fc728's `peak` paused for 362 ms,** and clients sent 21,569 requests again. The cause was not found. Its worst ten seconds were its first,
  just after the accounts were opened, as in the worst run of 2245b39e. Those are also the two runs from which the host took the most.
- `bulk` was slower in all three pairs, by 6 to 19%, and its p50 is 12 ms longer. But its rate follows the shared disk, and the two ranges overlap.
- `mixed` and `bulk` are within the noise of [5e0173bb's runs](2027-01-02-cost-of-the-round.md), so the fixes since then show no further cost on these loads. That page's `peak` was a shorter one.

Later fixes, to founding ([E118](../bugs/E118.md)) and to the archive ([F11](../bugs/F11.md)), were not timed.
The fixes were not timed one by one. These loads do not measure slow disks ([A170](../bugs/A170.md)) or one bank's best rate between sites ([A171](../bugs/A171.md)).
