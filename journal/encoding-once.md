# Encoding entries for receipts and feeds

**The problem.** Receipts took 420 ns an entry on each replica, and feeds 520. Each parsed the log's blocks again. A feed then cloned a 250-byte `Entry`,
built the API's message with three or four allocations, and often did so on another thread.

All figures here are quick profiles on a shared EPYC (Zen 4) whose other threads were busy, unless they say otherwise. A busy sibling thread about doubles a time.

## Should a feed send the leaf's bytes?

The plan was to encode an entry once, for both. I did not, for three reasons.

- A replica hashes every entry, but sends only its share of the feeds: half a copy of each, with four replicas up.
- A compact feed needs binary IDs, and a leaf must keep its text.
- Leaves are hashed in large tasks in the background, and a feed cannot wait for that.

So the *code* exists once (`state/src/protobuf/`), and both read the batch that resolving decoded.

| What the tail keeps | Bytes an entry | Verdict |
|---|--:|---|
| `Entry`, as before | 250 | |
| The decoded batches themselves | About 180, or 4 KiB on a quiet log, for their blocks | Not built |
| Encoded bytes for each bank | About 140, and more for a second form | Not built. Three quarters would never be sent |
| **A flat transfer, with its request kept once** | About 110 | Chosen. A page is encoded straight from it |

One replica took 250,000 entries a second from 225 banks with TLS, and served their feeds. These are single runs, in ms of processor for each second.

| | Client threads | Offload threads |
|---|--:|--:|
| Before | 1,340 | 275 |
| Pages written directly, and on the client thread | 1,107 | 20 |

The flat tail, the quick decoder and the slower wake-ups landed together, and were not timed apart. In the production benchmark at full size, all of this page and
[binary IDs](binary-ids.md) took a backup's client threads from 900 to 680 ns an entry, its offload threads from 200 to about none, and its read threads from 220 to 97.

## SHA-256

An entry takes one compression for its commitment, two or three for its leaf, and two for its share of the nodes. Sixteen at once take about 1,660 vector instructions, at two a cycle,
so the limit is 16 ns each and **90 ns an entry.** The processor's SHA instructions take 40 ns for one input (`openssl speed`), and by their published throughput about 20 if interleaved. That was not built.

`crates/receipt/examples/hashing.rs` gives the best of 500 rounds.

| | Commitment and leaf, ns | Nodes, ns |
|---|--:|--:|
| Leaves written where they are hashed and sorted by length; nodes shifted and padded in registers | 107 | 50 |
| And the rounds unrolled, so that the schedule stays in registers | 85 to 103 | 37 to 40 |
| The same, but with the closure inferred as `Fn` | **3,247** | **1,696** |

The last row is a trap. The compiler stopped inlining the larger closure into the function that has AVX-512, and every instruction became a call. `with_avx512` prevents that.

The whole stage in the state machine's benchmark took 475 and 464 ns before, and 379 and 382 with the first row and the decoded batch. I had expected 200. Hashing was 146 of that and encoding 95.
A leaf of four or more blocks, as with a long reference, used to be hashed alone, with an allocation. Up to six blocks now share the lanes.

| A new format at level 6 | Would save | Verdict |
|---|---|---|
| Binary IDs in the leaf | One compression of six, about 20 ns | No. Every verifier would have to change |
| A salt in the leaf, and no commitment | The same | No. A receipt could not then prove the sender's own fields |
| Nodes without their prefix byte, in one block | The same | No. Stock RFC 6962 verifiers would fail |

## Waking feeds

A page costs about as much as several hundred of its entries. Above 300,000 entries a second, the tick and the longest wait now grow with the rate, to twice at 600,000.
That halves the pages at the target, and adds at most 31 ms of lag. Nothing changes at the customer's peak or below, so an instant payment waits no longer there.

| Not built | Why |
|---|---|
| Send a page with an answer that is going out anyway | Only the busiest quarter of the banks have answers often enough, and their feeds may be on other connections |
| Wake at once only for a hold in the bank's favour | At the target, every bank has one in every period |

## Followers that never caught up

At full size, a stall put the feeds out of the tail in two runs of three. They then read history at 3 µs an entry, which is slower than the log grows, and took the payments down with them.

The tail was meant to cover four seconds. But it read only segments that were in memory, and **started again, with no followers, whenever its own reader was behind a segment that had been written.**
That can take well under a second. I infer that this was the trigger, and did not see it in those runs. The tail now reads on from the disk.

Followers can still fall behind, so that state must also end by itself.

| Option | Verdict |
|---|---|
| A longer tail | Only moves the cliff |
| A query for a chunk, through the read queues | Each would wait for a read index, which takes 20 ms between sites, and behind the very scans that it replaces |
| A second tail that slides forward | Needs a rule for whom to wait for, and serves one group |
| **A cache of chunks that followers have loaded on demand** | Chosen. Those in front wait for the loads, so a group forms by itself |

A segment's bank index is sorted by bank, so a chunk would read all of it. The recipients of the last two segments are therefore cached, at 14 MB each.
The loader rests for as long as it works, and so slows down on a busy disk. Catching up needs the disk to read the log faster than it is written, which no design avoids.
**The rate of catching up has not been measured,** at any size. I estimate 150 ns an entry for the loader, and so 3 million entries a second.
One run of a debug build checked only the answers: 100 followers stayed away for 6 s at 60,000 entries a second. Each got exactly its entries, 688,000 from the backlog and 4,000 from history.
