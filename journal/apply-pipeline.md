# Making the applying thread faster

**The problem.** One thread applies every entry. On a mix of holds and posts, about 23 to a request from 900 banks, it took 1,110 ns an entry, so it alone ruled out a million a second.
In full batches it was busy 79% of the time at 2.2 million a second.

[On an idle machine](results/2027-01-08-apply.md), full batches ended at 2.4 times their old rate, and posts at 5.4 times. The figures here are **quick profiles**: single runs, without link-time optimization, on 10 to 16 cores of a machine whose other cores were compiling. The same binary varied by a third.
Several changes were only measured together, and then the profile's share for a function is all that separates them.

## The limit

A random cache line takes about 16 ns here when prefetched, and 200 to 400 ns when not. An immediate transfer needs three such lines on this thread: two accounts and the memtable.
It also reads or writes about four lines in sequence. A post adds two buckets of the index, the hold, its place and its chunk. So about 60 and 140 ns are the floors, and we are at three times them or more.

## Each change

| Change | Gain |
|---|---|
| Resolving finds the accounts' slots; prefetching runs in four overlapped steps; [holds know their place in the queue](expiry-queues.md); flat maps for each bank's counters; a flat memtable | Together, the mix went from 1,110 to 820 ns |
| Of that, the memtable: four bytes an entry, sized from the last segment's, and reused | Claiming went from 86 to 46 ns in the mix, and from 63 to 30 in full batches |
| Of that, the maps for each bank | Their B-trees had been a fifth of the ledger's own time, with banks drawn evenly. Not measured apart |
| BLAKE3 of sixteen IDs at once | Making all the keys now takes 13 ns an ID. In the state machine's own benchmark, the library's compression had been 4% of all processor time |
| Transfers of 80 bytes instead of 160 between the stages; closing a hold by its slot | The mix went from 820 to 750 ns, on a busier machine, with checkpoints' record of changes added meanwhile. Full batches reached 3.07 million a second, at 215 ns |
| Receipts on four threads | Not measured apart. One thread takes 0.35 to 0.43 µs an entry, so it would have stopped full batches below 3 million a second |
| **A second apply job queued behind the first** | **3.07 to 4.86 million a second.** The thread went from 64% to 93% busy. Prefetching for writes and a smaller `Change` came with it, and took 215 ns to 186 |
| A radix sort for the bank index and for checkpoints' changes | Both now take 57 ns an entry. The bank index alone had taken about 45 |

## What was not built

| Option | Why not |
|---|---|
| Claim IDs on a thread of their own | It would save 30 of 186 ns. A claim depends on the client table, on open holds, on the limit on undated IDs and on where a segment ends, so it needs a second ordered stage, with one more wake-up after each commit. It is the next step if full batches must go faster |
| Build outcome records after the serial stage | A record and its recipients are 20 bytes, made from values in registers. Handing those values over would write more than that. The checkpoints' record of changes might serve for both |
| Split one batch's look-up among threads | A look-up no longer grows with the ledger's age. Resolving used about one core of its eight at the highest rate |
| Give resolving a lock on the accounts' records, so that its slots are certain | The applying thread reads that line anyway, so checking a hint is free, and a stale hint needs no rule |

## Wrong guesses

- **That the serial stage's speed was all that mattered.** At 215 ns it was idle a third of the time: each job's result had to pass through an event loop that was busy sealing.
- **That the remaining time was loads.** A fifth of the ledger's time was one instruction that read, as one word, what had just been written in pieces.
  Such a read waits for every earlier write, and some of those were misses. Inlining and prefetching the writes removed that one.
  Two more, a tenth of the ledger's time, were where balances are copied for checkpoints. Copying field by field did not change the machine code. Removing the item's padding did.
- **That a lone prefetch is free.** I took two out of their bursts. With 20 million holds they then took a fifth of the thread, waiting for page tables, as [an earlier page](accounts-in-memory.md) had found.
- **That huge pages would help posts much.** Runs gave 0.83 to 1.17 million a second before and 0.88 after, on a busier machine, so nothing was shown. They stay because one kind of table is simpler than two.
  The cost may be a pause of a few milliseconds when the table of holds first grows past each 2 MiB. That was not measured again.
- **Four receipt tasks first broke the bound on memory,** because only queued blocks counted. A test of the simulator caught it.

## What is left

The mix still costs three or four times as much as full batches. The profile is flat: every line that an entry touches costs about 25 ns.
With 14 cores shared by four replicas, the thread probably often starts on a core whose cache is cold. Receipts take 0.35 µs an entry on each replica, half of it SHA-256.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Applying the log

One thread decides every outcome, in log order. Work that does not depend on an earlier outcome runs before or after it, on other threads.

| Stage | Threads | Work |
|---|---|---|
| Resolve | Up to 8, while the batch is replicated | Decode each transfer into 80 bytes, find its accounts' slots, hash its ID, and look that up in the finished segments |
| Claim | 1, after the commit | Claim the ID in the open segment. The applying thread does this itself, unless it has a queue |
| Apply | 1 | Check the rules, change balances and holds, and store the outcome |
| Receipts | Up to 4 | Encode and hash the entries for the receipt tree |
| Flush | Background | Sort and write the segment's index, its banks' feeds and its checkpoint |

A batch is decoded once. The later stages share that array (`crates/state/src/applied_batch.rs`), and parse only the unusual entries from their blocks: those that are not transfers, or have an author or an annex.

Each stage is a job, so the simulator runs the same code in a seeded order. A batch of up to 8 blocks may be resolved and applied on the event loop, which saves waking two threads.
Behind a larger job, the replica queues more, so that the applying thread need not wait for the event loop. They do nothing if an earlier one has stopped at a damaged block.
A job's answers leave together, so while callers wait it has only about 2 ms of work.

An early claim is a guess that the batch has no repeated request, and no ID whose claim depends on the ledger. Applying checks that guess. After a wrong one it takes back every early claim,
and claims for itself until the segment ends (`crates/state/src/early_claims.rs`).

### Measuring it

These figures are for a new ledger, on one 32-core virtual machine with one disk.

| Load | Result |
|---|---|
| Requests of 8,000 transfers, one replica, with TLS | 4.5 to 4.7 million a second |
| Posts with 20 million holds open, one replica | 1.8 to 2.1 million a second |
| 20 million holds due at once, three replicas 20 ms apart | All expire in about 30 s. Other payments' p99 rises from about 40 ms to at most 78 |

The state machine's own benchmark needs no cluster, and prints each stage's processor time for an entry. `crates/state/examples/state_machine/traffic.rs` lists its settings.

```sh
cargo run --release -p mendlog-state --example state_machine -- named_by_date=1
cargo build --release --workspace --bin mendlog --example many_holds
testing/scale/apply.py batches    # full batches on one replica, with TLS
testing/scale/apply.py posts      # posts with 20 million holds open
testing/scale/apply.py expiry     # 20 million holds due at once, in three sites 20 ms apart
```
