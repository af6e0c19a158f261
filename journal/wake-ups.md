# Wake-ups, and the processor time of a transfer

**The problem.** At the peak, a transfer cost 82 to 88 µs of processor on the six replicas together. A reference
server that only replicates and flushes costs 21 µs, and the target is 2.5 times that. On a quiet 32-core machine:

| Thread | Share of a core |
|---|---|
| Two client threads | 43% each |
| The driver and the live links | 71% on the primary, 44% on a backup |
| Apply; resolve | 20%; 16% |
| The log's writes; the record's | 9%; 8% |

The profile is flat. Its top line on every socket thread is the scheduler (`finish_task_switch`, 10% of all samples),
and the next are cache misses: a client thread's connections, and apply's tables, are cold each time that it wakes.

**How this was measured.** Unless it says otherwise, a figure below is from the same machine at a load average of 30
to 80. There the load generator runs late and sends requests together, and threads wait for a core and so find more
to do when they get one. Both hide the cost of waking. Counts of wake-ups can be trusted, and processor times hardly.

## Small batches on the driver's thread

Resolving and applying a batch took four wake-ups on each replica, two of them on the path of every payment.

A job may now carry a second, non-blocking way to do its work (`Job::try_inline`). A batch of up to 8 blocks has one.
Resolving gives up if a leaf of the index is not in the cache. Applying gives up if a query or a snapshot holds the
ledger's lock, if the search must be made again, if the batch ends a chapter, or if it opens accounts. The job then goes
to its pool as before. The simulator takes either way at random, and fails if an attempt calls the disk.

The driver does not try while its thread uses over 70% of a core. It also backs off after failures: with 1% of IDs
being duplicates from anywhere in history, most batches need a read, and a failed attempt is work done twice.

Running everything on the driver was not an option, since that thread is the primary's bottleneck at four times the peak.

## Fewer wake-ups for calls

- A busy client thread looks at its sockets at most every 250 µs, unless it has replies to send.
- Calls do not wake the driver if its timer is due within 500 µs, as it is on a frontend that has just forwarded.
- Calls and replies cross in buffers that are used again, and a ticket is an index into a table rather than a key to hash.
- The driver yields to its links only if it is not about to sleep, which saves a system call in each turn.

One replica with a sixth of the peak's load (25,000 requests a second on 150 connections), each pair side by side. Here the
generator had a raised priority and was on time at the median. Cells give the share of a core, and wake-ups a second.

| Pair | Client threads | Driver | Apply and resolve | All threads | p50, ms |
|---|---|---|---|---|---|
| Before | 65%; 8,553 | 25%; 7,321 | 5.5%; 1,423 | 102%; 19,778 | 2.8 |
| After all of the above | 59%; 5,524 | 19%; 4,174 | 0.4%; 43 | 87%; 12,055 | 2.6 |
| No gap | 54%; 7,004 | 18%; 3,926 | | 80%; 13,145 | 4.0 |
| A gap of 250 µs | 49%; 5,372 | 17%; 3,500 | | 75%; 11,064 | 3.8 |
| Two client threads, twice | 48%, 54% | 16%, 18% | | 72%, 82% | 4.2, 3.7 |
| One | 37%, 46% | 13%, 16% | | 58%, 69% | 6.7, 7.5 |

A gap of 500 µs was no cheaper than one of 250 in three pairs. An earlier try at such a gap [showed nothing](threads.md), and
neither did the first runs here, in which the generator was late.

**One client thread is cheaper still, by 15 to 20%, but two remain the default.** Waits were longer with one in every run, though
on a busy machine, and at the peak it would have little to spare when a site is lost. `--client-threads 1` is there for whoever prefers the saving.

**With TLS** six replicas at 60,000 a second from 300 banks used 7% and 11% more processor than without, in two pairs side by side.

## What is left

Six replicas under a shortened `peak` took 46 µs for a transfer, or 39 with one client thread. Before these changes and io_uring they took 54,
and the reference server took 28. But the generator was late by a different amount in each of those runs, so **they do not show that the target is met.**

Client threads are still over half of the total. About half of their time is in the kernel, for one read and one write for each request. The
rest is spread thinly over HTTP/2, the runtime and our code, with no function above 1%. Not tried: answering small reads on the driver's
thread (about 2% of the total), and fewer rounds of heartbeats for reads.

## Tuning for one machine

| | | Why |
|---|---|---|
| Home cores | Removed | They helped six replicas that shared a machine, and were never measured on separate ones |
| The client's gap between writes | Removed | It protected one load machine that carried 900 banks on one interface. The check that a payment is not sent too late for its deadline stays |
| 16 KiB segments between replicas | Removed | The stall was seen on clients' new connections, which keep the limit |
| Growing the descriptor table at the start | Removed | No measurement ever showed a gain |
| Trimming the heap | Kept, and [removed later](allocator.md) | The memory limit in `docs/capacity.md` depends on it |
| The threads that fault in memory | **Kept** | The restart time in `docs/capacity.md` depends on them |

**Trimming.** One replica with 100,000 accounts took full batches for a minute, with and without, side by side:

| | Entries | Peak, MiB | The documented limit |
|---|---|---|---|
| With | 91 million | 605 | 698 |
| Without | 109 million | **934** | 731 |

That is the allocator's doing and not the machine's. Trimming may cost throughput, as the entries suggest, but only near the limit.

**Faulting in.** Restoring 20 million accounts in memory (`ledger/examples/costs.rs`):

| Seconds | With | Without |
|---|---|---|
| On a machine that had not just used that memory | 1.6 | 4.3, 6.9 |
| Straight after another run | 1.5, 1.2 | 1.5 |

A restart with 40 million accounts takes 14.5 s against a target of 20, and these figures would add 5 to 11 s. The cause is a
host that takes back its guest's free memory, which is common among virtual machines. Elsewhere the two threads do little.
