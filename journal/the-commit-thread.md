# Taking work off the commit's thread

**The problem.** Every stage of a commit passes through the driver's thread. It was 60 to 78% busy on the primary at 150,000 single
transfers a second, and 80% busy at 500,000 entries a second of the audit's `target`.

A quick profile of `peak`, with call stacks, over all six replicas. The data was in memory and the machine was busy, so only the shares mean much.

| On the driver's thread | Share |
|---|--:|
| The peers' sockets, with encoding and decoding | 23% |
| `Replica::poll`: requests, the log and the protocol | 18% |
| `Replica::poll`: all that no payment needs | 6% |
| Taking in calls, messages and results | 13% |
| Waking pools and client threads, and the table of open calls | 12% |
| Submitting writes, and checking files' names | 9% |
| Sleeping and waking | 8% |
| Small jobs, run inline | 6% |

## The peer links

A message that crosses threads costs a wake-up, which is more than a small message costs to read. So the live links' tasks move to two threads of their own only above
24 MB/s in a direction, and their sockets register again wherever they are polled. Acks and heartbeats never move.

One build (00e6d326 with switches) ran each row in turn, three times, on an idle 32-core machine with a real disk. The loads were shortened to a million accounts and 6 s.
Cells have all three runs. The p99 is that of the median second.

| `target`, 982,000 to 995,000 entries a second | p50, ms | p99, ms | µs an entry |
|---|---|---|---|
| The links stay on the driver's thread | 61.4, 71.7, 62.0 | 84, 101, 88 | 15.6, 15.8, 15.6 |
| **They move** | 62.5, 61.4, 60.9 | 82, 79, 84 | 16.6, 16.8, 16.5 |

| `peak` | p50, ms | p99, ms | µs a transfer |
|---|---|---|---|
| The reference server | 2.0, 1.9, 1.9 | 3.4, 3.1, 3.0 | 25, 25, 24 |
| **The defaults** | 10.4, 10.4, 10.1 | 16.4, 16.9, 16.6 | 83, 82, 80 |
| The links never move | 10.4, 9.9, 10.0 | 16.9, 15.5, 15.9 | 81, 79, 80 |
| The links always have their own threads | 10.1, 10.4, 11.7 | 16.6, 16.9, 20.0 | 90, 91, 91 |
| Client threads poll every 250 µs, not 700 | 9.9, 10.4, 11.1 | 16.4, 16.9, 17.9 | 92, 91, 91 |
| No jobs inline | 10.1, 10.5, 10.1 | 16.6, 17.4, 16.4 | 85, 84, 83 |
| Four client threads | 10.1, 11.0, 10.2 | 16.0, 17.4, 16.9 | 92, 93, 92 |
| `--linger 500us` | 10.2, 11.1, 9.9 | 17.2, 18.9, 15.5 | 83, 83, 82 |

**I expected less work on that thread to shorten the wait at the peak, and it did not.**

## Smaller changes, not timed apart

- A call's waiter stays on its client thread. Only a token, the credentials and the call cross to the driver. A read is cancelled when its future is dropped, with no scan.
- Replies wake a paused client thread with one system call, not two.
- A stream's replies wait in a small queue, and are encoded at the start of the same buffer.

Owners are still all polled in every turn. A second profile put the needless part under 4% of the thread, which is not worth a second kind of poll.

## Where the ten milliseconds go

A trace of every input and effect, at 100,000 a second on a busy machine, where the median wait was 13.5 ms. There were 265 batches a second.

| Stage | ms |
|---|---|
| Waiting for the seal, which waits for the primary's disk | About 2 |
| From `Prepare` to the commit: three writes of 0.75 ms, each often behind another, and four hops | 4 to 6.5 |
| From the commit to the answer | 1.4 to 2 |

The primary took 9,400 forwards and 8,000 other messages a second. An input that arrived during a turn met one of 0.7 ms on average.

## Sleeping, and changing cores

These are quick profiles on 24 cores of a busy machine: `peak` at 120,000 a second, with the data in memory. All six replicas switched variants together, several times a second.
The wait is the median from a call's decoding to its reply. Each figure is one run, against the unchanged variant of the same run.

| Variant | Change in the wait |
|---|---|
| Take the protocol's inputs first, and poll before taking the rest | +4%, 0% |
| Submit the write before the other effects | +10%, −3% |
| No jobs inline | −2%, −6% |
| A higher priority for the driver than for the other threads | −2%, −1% |
| Poll for 50 µs before sleeping | −16%, −12% |
| Poll for 200 µs before sleeping | −26%, −29% |
| **Never sleep under load** | −41%, −29%, −43%, −43%, −35%, −36% |
| **Tie the driver to a fixed core** | −24%, −29%, −29%, −28% |
| Tie it to whichever core it is on, while it is busy and seldom waits | −8%, −25% |
| The same for the client threads too | −15%, −36% |

So on that machine the cost was in sleeping and moving, and not in the order of the work. Whole runs, one of each, showed a price:

| | The clients' p50, ms | p99, ms | µs a transfer |
|---|---|---|---|
| Unchanged; never sleeping | 9.0; 5.8 | 21; 36 | 110; 135 |
| Unchanged; the driver tied while busy; client threads too | 8.2; 7.0; 7.4 | 18; 31; 29 | 110; 112; 108 |

**Neither is in the product.** Both had a longer tail, which is what the goal is about, and neither was timed on an idle machine. That is the next thing to do.
[The patch](the-commit-thread.affinity.patch) ties busy threads. It is a simpler form of [home cores](home-cores.md), and its unit tests have not been run.

Huge pages for the whole heap took 8% off the p50 in two pairs, did nothing for the p99, and added 55 MiB. They stay off.
