# The last changed tests, the reviews' scripts and the audit

A model that had written none of this did both checks.

## The changed tests

These are the changes from 6ae67f49 to 81893abb, and the listed earlier ones that [the seventh review](2027-01-08-seventh-review-of-the-planner.md) does not name. The tests were read, and not run.
**No check for a loss or a wrong answer was loosened, and no golden line changed.** The first three below demand less than they did, each with a reason.

| Change | Verdict |
|---|---|
| d94a479a: more disasters until one has lost an entry | Accepted. Seeds 0 to 99 keep every check, and a loss is still demanded. But one in 400 now suffices, so a fall in that rate would go unseen. `simulate --disasters` had no such recovery in seeds 0 to 99 and three in 100 to 199, and all 200 passed |
| `check_superblock` allows an append beside a superblock | It follows the design, but trusts the writer's own flag. By reading, that flag always forces the spares. A new test looks for them on the disk. The check now covers a failed write too |
| `window.rs` lost two assertions | They pinned a bound that 4240f251 added and 102bbb9d replaced. The older ones are kept. No unit test pins the new bound's factor of two: any from 1.5 up would pass |
| A170's expected failure | Seeds 6 and 48 must now pass, which is stricter. The new one stops at seed 7's panic, so **it never runs seed 0**. Both [passed in an earlier build](../side-records.md#the-rest-of-flow-control), so it records a regression. No limit changed |
| Nine planted bugs name another test | The old tests stay, but do not catch those bugs. Rule 12's is [known to be too weak](../planted-bugs-in-one-build.md). A catch still counts only if its control passes |
| `Setup::draw` overlaps superblocks sooner in half of the seeds | As strict. The other half keep the shipped threshold |
| Hold-ups in `relays.rs`, end marks, limits at two levels, the frozen peer, one more mark in `seeds.rs`, golden ledgers of level 4 | Stricter. Every old case keeps its numbers |
| Refilling an emptied store may take 230 round trips, down from 300 | Stricter |
| Refused starts time out, and the black-box roster starts again at a restore | As strict |

## The runs

The binary was a debug build of 41a47173, whose product code is that of 81893abb. The audit's data was in memory. The machine's load was 90 to 270 on 32 cores, so **the times say nothing about speed.**
Each command ran once, in this order.

| Run | Result |
|---|---|
| The reviews' scripts for G and H | 40 of 46 passed, and none failed. **Six stopped in their set-up:** one of G2, four of G5, and G6. They start replicas with TLS and no archive, which is now refused |
| G2, G5 and G6, unchanged, with `MENDLOG_ALLOW_NO_ARCHIVE=true` | All seven passed, including those six |
| The audit's `scenario all`, seed 506347971 | All 11 passed |
| `payments`, seed 896904093 | Passed, with 248,559 entries. Its one late post was refused |
| `faults`, seed 335368052 | Passed, with 347,732 entries. It has no holds |
| `outage`, seed 994034960 | Passed, with 7,853,658 entries. All 235 late posts were refused. It made 112,092 of the 150,000 a second offered, with a p99 of 16 s, but the generator itself was up to 12 s late |

No note said "NOT refused". Eight of the scripts for H4 and H5 passed because the command refused. Seven showed a fitting reason. `restore-yes-gives-up-payments-with-no-warning` prints none, and would pass on any error.
