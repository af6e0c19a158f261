# The audit's `target` and `target-failover`

Commit 9bdf71a7, built with `cargo build --release --locked`, on a 32-core virtual machine (AMD EPYC) that ran nothing else. All the replicas shared one disk.
The workloads were unchanged, and each ran on a new ledger with a fresh seed: `audit --bin target/release/mendlog --skip scrub load WORKLOAD.json`.
Every answer was checked, and the audit reported no broken promise. No older commit was run beside it.

| Run | `target`: rate at the peak | Worst p99 (goal 100 ms) | `target-failover`: worst p99 (600 ms) | Longest pause (300 ms) | Core-seconds that the host withheld |
|---|---|---|---|---|---|
| 1 | 1,001,345 | **109** | Not run | | 1 |
| 2 | 998,064 | **111** | 332 | 123 | 2 |
| 3 | 1,000,260 | **188** | **9,560** | **768** | 268 |

`target` carries its rate, and misses its p99. In the first two runs the step to a million was not the worst second: each second at the peak had a p50 of 59 to 79 ms and a p99 of 82 to 121.
Even at 400,000 a second the p50 is 54 ms. By the code, a hold or a post through the primary's site waits one round trip for the clocks, and another for its commit.

In the third run `target-failover` fell behind as soon as the load reached 600,000, before any fault. It had only the two view changes that its faults called for.
The host probably caused that, but it also shows how little processor time six replicas have to spare at that rate.

A quick profile with sites 70 ms apart, a million accounts and 24 shared cores carried a million a second at a p50 of about 170 ms and a worst p99 of 223.
