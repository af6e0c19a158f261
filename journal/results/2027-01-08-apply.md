# Full batches, posts and expiries

bd276b04 against 27fcc5e8. **Posts are 5.4 times as fast, which meets the goal of 5. Full batches are 2.4 times as fast, which misses 2.5.**
Twenty million holds expired in 29.6 s against a goal of 30, in one run.

The commits ran alternately, three times each, on an idle 32-core virtual machine (AMD EPYC) with the data on its disk. Each ledger was new, with no archive and no feeds.
The old commit was given the benchmark's two files. The new one has many changes besides [those to applying](../apply-pipeline.md).

```sh
cargo build --release --locked --workspace --bin mendlog --example many_holds
testing/scale/apply.py batches --seconds 6
testing/scale/apply.py posts
testing/scale/apply.py expiry --due-in 28 --seconds 34
```

| One replica, millions a second | bd276b04 | 27fcc5e8 | Ratio of medians |
|---|---|---|---|
| Transfers in requests of 8,000, with TLS and a million accounts | 1.96, 1.99, 1.98 | 4.86, 4.73, 4.64 | 2.39 |
| Opening 4 million accounts | 2.28, 2.42, 2.40 | 2.98, 3.24, 3.61 | 1.35 |
| Opening 20 million holds | 1.09, 1.09, 1.11 | 2.07, 2.07, 2.12 | 1.89 |
| Posting 4 million of them, in a scattered order | 0.36, 0.35, 0.38 | 1.97, 1.85, 2.11 | 5.44 |

The operator sent everything. `mendlog bench` checked its answers, and `many_holds` checked only that each item was accepted.

**Expiries** ran once, on the new commit only, with three replicas 20 ms apart that shared the disk, beside 150,000 payments a second.
The payments' p99 was 39 to 44 ms before and after, and 58 to 78 ms in each second meanwhile. The margin of 0.4 s is too small to say that the goal is always met.
Six replicas and longer distances were not measured.
