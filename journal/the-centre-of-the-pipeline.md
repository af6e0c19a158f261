# Resolving, applying and recording changes with less work

**The problem.** Resolving, applying and checkpoints took about 1,100 ns an entry on each replica, and applying, which is serial, saturated at 1.9 million a second.
The aim was 350 ns for the three. **They now take about 70% of what they did, so the aim is missed by a factor of two.**

All figures are quick profiles on a shared virtual machine (AMD EPYC), from `crates/state/examples/state_machine/`. Its default is the main job's mix on 10 million accounts.
Other work moved every stage's time by up to 60% from run to run. So two builds always ran at the same moment, and only figures from one run can be compared. Differences under 5% mean nothing.

## The result

These are ns an entry, as *before / after*, from 90efc7df to 94af6afa. They include the same period's [compact entries](compact-entries.md) and changes to the ID index. Checkpoints include packing.

| Load | Resolving | Applying | Checkpoints |
|---|--:|--:|--:|
| The mix, IDs named by date: three runs | 654 / 450; 665 / 521; 838 / 721 | 701 / 372; 712 / 451; 945 / 649 | 192 / 102; 193 / 136; 329 / 216 |
| The mix, undated IDs | 722 / 613 | 807 / 525 | 211 / 125 |
| The mix at level 5, 3 million accounts | 608 / 538 | 669 / 451 | 137 / 108 |
| Full batches of plain transfers, 1 million accounts | 518 / 403 | 332 / 252 | 147 / **161** |
| No skew, and holds open for 2 million entries | 763 / 661 | 910 / 711 | 900 / **1,020** |
| Requests of one transfer (before the last change to decoding) | 953 / 878 | 1,357 / 829 | 95 / 70 |

At its quietest the new build took 376 ns to resolve, 296 to apply and 93 for checkpoints. Six real replicas took 10.2 µs for a transfer in full batches before, and 7.5 after, in one run each.

Every run gave the same answers and expiries in both builds. At level 5 the state hash and the last checkpoint were the same too.

**Packing got slower where very many accounts change.** Writing a part's patch reads the balances out of order. Prefetching them took packing in full batches from 103 to 40 ns,
with the same checkpoint. That was not timed on the load with no skew.

## Each change

| Change | Gain by itself, in ns an entry |
|---|---|
| One decoded array, shared with receipts and feeds | Not measured apart. The gain is in those stages |
| A slab is one mapping that grows by `mremap`, in huge pages from its first byte | Applying 605 to 576, resolving 605 to 574 |
| The ring of recent holds; balances copied once for 65,536 accounts; a sparse index while it is small | Applying 581 to 499, packing 55 to 51 |
| The lookahead gathers its addresses, and buckets are compared with SSE2 | Within the noise |
| [Prefetching into the second-level cache](prefetching.md) | **Applying 527 to 455, resolving 570 to 473** |
| The rules compiled again for each common kind, and limits with no setting found by a bit | Applying 560 to 529 |
| Dates checked once, links kept packed, and accounts looked up with one line each | Applying 394 to 377, resolving 463 to 428 |
| Merging balances through an index by place; packing each chunk within the cache | Merging 92 to 75, packing 61 to 58 in the mix. See above for its cost |
| The usual entry decoded in one loop | Decoding 96 to 78 |
| No allocations for chains; expiries sorted only when due; a quicker test for IDs of holds older than the ID window | Not measured apart. The benchmark never moves the window, so the last was not timed at all |

## The ring of holds

| Option | Why, or why not |
|---|---|
| Whole records in the ring, with an index of their own | Opening a hold must then search two indexes, and closing an old one too. A ring also walks through all its memory, while a stack of free slots reuses lines that are still in the cache. Not built |
| Records inside their queue's chunks | It keeps a B-tree update for every 32 holds, and splits must move records. Not built |
| An index keyed by ID alone, so that resolving could hash it | Banks that all count their IDs from 1 would collide. Not built |
| **One table and one index, and a ring that puts off only the queue and the checkpoint's record** | A hold that closes soon touches a bucket, its record and a bit. Chosen |

The ring keeps a lower bound on the deadlines of each 64 positions, and tightens it only when asked for the earliest deadline. A bound alone would not do: an idle primary would search for ever for a hold that had closed.
Searching for expiries and listing holds now take the ledger's write lock, because they may move holds into their queues.

With holds that outlast the ring, queueing them costs 25 ns an entry, and applying was still 355 against 582.

## Wrong guesses

- **That cache misses were nearly all of it.** Callgrind counted about 900 instructions an entry in the rules, 230 in the lookahead and 220 in finding accounts, before the last four changes. No line had over 31.
- **That a constant generic would specialize the rules.** The compiler did not carry a tested field's value into the inlined code, and the four copies were the same size. Copying the transfer with a constant kind worked, and cost 26 instructions. Passing the kind beside it is what stayed.
- **That an iterator costs nothing.** In a build without link-time optimization, the hash function's `fold` was a call.

## What stands in the way

| Of the quietest run | ns | What would remove it |
|---|--:|---|
| The rules | 95 | A second path for ordinary transfers, with its checks made once for a request, might take a third of the instructions. It would state the rules twice, so it was not built |
| The lookahead, and waiting for page tables | 80 | The host seems to map this machine in small pages. A small table of the busy accounts would need fewer walks |
| The ID index, in resolving and applying | About 230 | It hashes, probes a directory in two steps, claims, and reads a block for each old duplicate. The keys are also copied twice |
| Decoding | 78 | Mostly branches on the compact form's flags |
| Finding accounts | 60 | Slots in the log, or taking a post's accounts from its hold. The second saves a fifth, and adds to the serial stage |
| Each request | About 400 a request | The client table is searched three times, and the limits on undated IDs twice |
| Checkpoints | 90 | Capturing changes once for a checkpoint, not for each segment. That changes the bytes, so it needs a level |

## `Context`

The peers' capacities, the banks' reservations and the disk's free space moved to `IdSpace`, which `Requests` owns. `seal_batches` is now a short loop, with its conditions and controls as functions.
`Context` still has 27 public fields. The next to go are `found_notes`, which is needed only while opening, `machines`, which has one writer, `steps` and `key_seed`.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Recent holds

Most holds are posted within moments. So a new hold enters the hash table, but in place of its expiry queue it only sets a bit in a ring that is indexed by position (`crates/ledger/src/holds/recent.rs`).
It joins its queue, and is recorded for the next checkpoint, if it is still open when one of these happens:

- About 450,000 more entries have been applied, or an eighth of a shorter log.
- The ring has over 131,072 open holds, and it is among the oldest.
- It or a later hold may be due.
- A bank lists its open holds, the operator changes a bank's status, or the state hash is computed. These queue every hold in the ring, which takes a few milliseconds at most.

Replicas differ in which holds are in the ring. No outcome, expiry or checkpoint depends on that.
