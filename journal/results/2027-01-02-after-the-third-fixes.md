# Tests after the third fixes

[The promises](2027-01-02-promises-third-check.md), [the long runs](2027-01-02-long-runs.md) and [the cost](2027-01-02-cost-of-the-round.md) have pages of their own.

## CI

| Commit | Run | Result |
|---|---|---|
| 8f46f221 | On submission | **Failed** 13 process tests, by [F25](../bugs/F25.md) |
| 8f46f221 | The process tests alone, to find out why | **Failed** 12, in 225 s |
| f8d7bbf0 | A fresh clone, on two cores | Passed, in 1,849 s |
| c55db1b6 | Beside other work | Passed, in 734 s |
| e09ce4ed | A fresh clone, beside other work | Passed, in 685 s |
| 64d06ca5 | Beside other work | Passed, in 745 s |

The host took 45% of the processor during the second run. It has taken almost none when we have looked since, so F25's fix has not been seen to pass under the same theft.

## Flow control

`make flow-control` **fails** at 64d06ca5, with 11 misses in 200 runs. Nine of them pass without [A53](../bugs/A53.md)'s fix. Shares stayed fair, and every backlog drained in time.
See [A170](../bugs/A170.md) and [A171](../bugs/A171.md). The limits are unchanged.

## Not run

`make planted-bugs`, `make soak` and the enumeration of three faults. Two planted bugs that were tried by hand had gone stale, and are mended, so others may have too.
