# Controls, positions, cycles and returns

## The problem

The ledger moved money safely, but could not run a scheme. Nothing capped what a bank owed the others, and a bank could learn
its day's totals only by reading its whole feed. Adding these had to keep four properties: an account is one cache line, its
attributes are written once, a transfer takes under 150 bytes of disk (about 10 were spare), and applying an entry never needs
the archive.

## Where a return finds its original

A return needs the original's amount and accounts, and replicas prune the log at different times. The figures in this table are
estimates from the formats. Only the last option was built.

| Option | For | Against |
|---|---|---|
| Read the original while applying | Nothing to store | It may be pruned, so every later entry could wait for the archive |
| Keep every epoch of the ID window on disk | Simple | Hundreds of gigabytes, and returns only for a day |
| A fingerprint beside each key in the ID index | The return names only an ID | 8 of the 10 spare bytes and a hash, on every payment. Returns only for a day |
| The replica reads the original, and adds its facts to the request | The simplest API | The write waits for the archive, and a retry could have other bytes |
| **The return restates the original, with a seal** | Payments cost nothing more. Any period works | Two calls, and a secret in the state |

The seal is a keyed hash that `GetReturnable` gives to either party. It covers the log's incarnation at the payment's position, so a
payment that a restore gave up cannot be returned. The key has to be the same on every replica and unknown to banks. An entry to set
it would have moved every new ledger's positions by one, so it was at first derived from the operator's first client ID. That was only as secret
as that ID, and we guessed wrongly that a forged return could only mislabel a payment of the forger's own money. It also counted toward
the total of any payment that it named, so the real payee could no longer return that payment. The primary now logs 32 random bytes inside the first
entry of the operator's first request, which moves no position. Mixing in the serial number of the operator's certificate was the other option, but
some CAs number their certificates in sequence.

The totals returned are in memory for 30 days, with a limit for each bank. Keys in the ID index would have been cheaper at scale, but
they leave with the ID window. A scheme with tens of millions of returns a month should revisit this.

## Where closed cycles go

A cycle every 10 s for 900 banks is 7.8 million rows a day, so they cannot stay in memory or in snapshots. Logging the totals as entries
would have needed a second step after the cut-off. They go in the last leaves of the table of the segment that closed the cycle, and so
are repaired, archived and pruned by code that was already there. A segment's row says which cycles it has, so finding one is a binary
search.

## Smaller choices

- **Amended accounts.** The record had 8 spare bytes: four for the slot of its bank's position, and four for flags. It holds the
  overdraft limit in force. A side map has the opening limit for account tables, and is what snapshots list.
- **Releasing holds** marks the bank's expiry queues as overdue, so the bounded batches, the fairness and fail-over all come from
  expiry. A bank cannot resume until they are empty. Otherwise old and new holds would have to be told apart within a queue.
- **Outcomes** had four bits. A refused entry has no statement links, so its outcome now takes a byte of their space. No record grew.
- **The certificate** is logged beside a control and not inside it, so a retry after a renewal still has the same contents.
- **Sums have 128 bits.** Refusing a payment because a total would overflow would have changed outcomes for banks with no cap.

## What was wrong at first

- A payee's feed has refused payments too, so it would have shown that a competitor was frozen or at its cap. Other senders' entries
  now show one outcome for all of those.
- The simulator found that a refused account went into a bank's feed if a later entry of the same request opened that ID. That could
  not happen while only the operator opened accounts.

## Measurements

The machine was shared, at a load average of 50 to 100 on 32 cores. Six replicas took an offered 150,000 single transfers a second from
900 clients, on a million accounts in a RAM disk (`benchmarks/settlement.py`).

| Caps on 900 banks, and cycles | Processor time for an entry on all six: without, with | Median of the pairs | Mean ± standard error |
|---|---|---|---|
| 50 pairs of 1 s turns | 35.6 µs, 35.4 µs | +0.9% | +5 ± 6% |
| 150 pairs of 0.5 s turns | 35.5 µs, 35.4 µs | −0.8% | −12 ± 7% |

Each capped turn closed a cycle, which is 10 to 20 times the rate that was asked for. The medians show no cost, but the means are too noisy to
prove one under 5%. A first attempt, with whole runs of 20 s, gave anything from 24 to 39 µs, and an apparent 39% more. It should be repeated on a quiet machine.

Positions are kept whether or not a cap is set. In the ledger alone, one run each before and after gave 83 and 105 ns for a transfer
between uniform accounts, and 72 and 79 ns between skewed ones. Opening and posting a hold took 347 and 634 ns in one of its two
tests of holds, and 642 and 649 ns in the other. A replica spends about 6,000 ns on an entry in all.

Under that load, `mendlog cycle show` took a median of 13 ms and at worst 22 ms, including starting the process. A command that reads
only memory took 12 and 28 ms. At a load average of 89 they took 25 and 85 ms, and 19 and 50 ms. A pruned cycle was not timed.
