# Firm payments

## How soon the payer knows

Commit 9c5d5960, on an otherwise idle 32-core virtual machine (AMD EPYC), whose processors waited for the host for at most 1.2 s in a run.

```sh
cargo build --release --locked --workspace --bin mendlog --example firm_payments
testing/scale/firm.py --attachment 0      # and 1200, alternately
```

Six replicas with TLS and no archive were in three sites, with a round trip of 10 ms. A Python proxy made the delay, and its timers can only add to it. Thirty banks sent uneven shares of 20,000 payments a second for 20 s, and
rejected one in fifty. A time runs from when the payment was due until the payer's feed had the post or the void. Every result and balance was checked, and no payment timed out. The limit on attachments' bytes was raised.

| Attachment | A second | p50, ms | p99 | p99.9 | Slowest | Worst second's p99 |
|---|---|---|---|---|---|---|
| 0 | 20,049 | 57.3 | 72.5 | 79.8 | 95.3 | 80.1 |
| 1,200 | 19,986 | 65.5 | 83.7 | 90.6 | 110.8 | 91.3 |
| 0 | 19,991 | 57.6 | 72.8 | 78.5 | 96.2 | 76.3 |
| 1,200 | 20,009 | 67.0 | 84.9 | 91.2 | 103.2 | 88.9 |
| 0 | 20,003 | 56.5 | 71.5 | 78.2 | 97.6 | 79.5 |
| 1,200 | 19,965 | 65.4 | 82.8 | 89.2 | 105.6 | 87.6 |

The goal of 150 ms is met. The banks are Rust clients with no distance to their replicas, and parse no XML. The example gateways were not timed.

## What other payments pay

**The `peak` and `target` loads were not run on this change by itself.** These are quick profiles of `Ledger::apply` on one reserved core of a busy machine, for 26cd87b8 and its parent, alternately.
They use 5,000 accounts, so that no cache miss hides a difference. A figure is the first percentile of 3,000 batches, in nanoseconds for each entry.

| | Parent, five runs | With the new rules | Medians |
|---|---|---|---|
| Immediate transfer | 73.5, 72.9, 75.4, 73.8, 74.9 | 72.6, 72.9, 75.0, 75.9, 76.1 | +1.2, within the range |
| Ordinary hold | 161.8, 153.3, 156.6, 152.8, 155.3 | 154.9, 151.1, 156.3, 159.2, 157.0 | +1.0, within the range |
| Its post | 166.5, 165.8, 171.0, 166.9, 171.7 | 167.5, 169.0, 172.6, 175.4, 175.7 | +5.7, just beyond |

An earlier try with the `costs` example and 2 million accounts ran beside a compiler, and was cut off after two rounds. The new code was slower in most of its rows, but the parent alone ranged from 96 to 178 ns a transfer, so it shows little.

A hold's record is still 64 bytes, which the compiler checks.
