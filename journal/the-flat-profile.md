# A flat profile: what was left to gain in processor time

**The problem.** An entry took 16 µs of processor time on four replicas in the production benchmark. The goal is 5.8, and [the limit](where-the-time-goes.md#the-limits) about 4.6.

**The goal is missed by a factor of 2.4 or more.** The changes here save about 250 ns of a backup's 3,700, by the sum of their gains. The best run with all of them took 13.9 µs, and others took 15 to 20 while the host was busy.
The goals of 3 million entries a second and of 1.5 times the baseline in `bulk` are missed too. Feeds now take 129 bytes an entry, which meets their goal of 130.

## How it was measured

The full-size runs were on virtual machines with 32 AMD EPYC cores, **without AVX-512.** Their hosts took up to 6.6 cores, and a first run paid for memory that the host had yet to map.
So whole runs differed by a fifth, and no pair of them could show a gain of 2%.

Instead, **the even replicas ran one build and the odd ones the other, in the same cluster.** Every replica resolves, applies and hashes the same entries at the same moment, so those stages then agree within about 2%.
Client threads cannot be compared in that way, since the largest banks fall unevenly. *Quick* figures are from a shared machine with AVX-512, with two builds side by side.

## The profile

This is a distant backup, for 30 s at a million entries a second, after the first three changes below. Its host took 3.2 cores. The limits are estimates for a core whose other thread is busy.

| ns an entry | Measured | Limit | What sets the limit |
|---|--:|--:|---|
| Sleeping and waking, on all threads | About 340 | 100 | A wake-up of an idle virtual core takes several µs, and every batch passes through ten threads |
| Clients' sockets, TLS and HTTP/2, apart from that | About 450 | 300 | 11,000 requests and 4,000 pages a second, each on a cold connection. No function has over 30 |
| SHA-256 for receipts | 282 | 200 | Six compressions, which the format fixes |
| The ID directories | 193 | 110 | Two dependent cache misses for each tier, at 13 to 22 ns each when they overlap |
| The ledger's rules, and their lookahead | 252 | 150 | Four cache misses, and 1,100 instructions |
| Balances for checkpoints | 163 | 80 | Each changed account is copied, sorted, encoded and merged twice |
| The rest of a segment's tables | About 200 | 100 | A dozen passes of 5 to 45 ns |
| Copying into files, which were in memory | 113 | 0 | A real disk reads the memory itself |
| Page faults and returning memory | About 130 | 30 | |
| Encoding leaves | 117 | 50 | |
| The feeds' tail, and pages from it | 140 | 60 | |
| Hashing IDs | 94 | 20 | |
| Decoding; unpacking a link; finding accounts; the memtables | 84; 74; 77; 86 | 50; 50; 40; 45 | |

**These limits come to about 1,400 ns, without the driver and the links.** So the goal of 1,450 for a whole replica is below what this design allows on this machine.
The prototype's 450 ns was timed on one quiet core, whose data never passed to another.

## What each change gains

| Change | Gain by itself, in ns an entry | Measured |
|---|---|---|
| A chunk of the tail has a table by bank in place of a binary search, and a page fetches its entries from all its chunks together | Encoding pages 86 to 61, and 59 to 34 in a quick run | Profiles of a pair, whose banks differed |
| Leaves' IDs are spelled with SSE2, and times and small numbers skip the general encoder | 166 to 112 | Quick |
| A probe of a directory compares aligned cache lines. An unaligned comparison nearly always took two | Probing 183 to 133 | Profiles of a pair |
| The hashing of several IDs at once is generic, and so also runs with AVX2 | About 55 to 19 | Profiles of a pair |
| The memtable compares eight entries at once | **Within the noise:** 51 to 48. The waits are for memory, and not for branches | Profiles of a pair |
| The last three together | **Resolving 616 to 530; 706 to 603; 857 to 714** | Three pairs |
| A busy replica keeps its free memory, for at most a minute and while it grows by under a sixteenth | The purging thread 34 to 12, and the kernel's whole share about 45 less. Resident memory was within 2% | Three pairs, which had the other changes too |
| A compact feed leaves out a date that follows from the last | 149 to 129 bytes | Exact |

The profiles of that pair are from an overloaded run, and are divided by the entries that were offered. So they are about a fifth too low, on both sides.

**The dates.** A transfer that is named by its date must have one, so leaving it out needs no mark. Any other repeated date takes three bytes, and a near one up to nine, in place of ten.
The benchmark's dates are whole seconds. Dates in milliseconds that differ from one entry to the next would save about four bytes in each copy, and not ten.

## What did not work

| Idea | Result |
|---|---|
| Compile for x86-64-v3 | 3% of the state machine's time (quick). Not worth refusing older processors |
| Huge pages for the whole heap (`MIMALLOC_ALLOW_THP=2`) | About 50 ns in two pairs, for up to 120 MiB more. A fault can then take milliseconds on a thread that payments wait for. Not kept |
| `tape-sha256` in place of our AVX-512 code | Receipts 420 to 518 ns (quick), though it would have deleted 250 lines |
| That library only where there is no AVX-512 ([the patch](the-flat-profile.patch)) | **Background work was about 30 ns slower,** in two pairs of three. On a quiet core it took 151 ns against 210. I infer that a core's other thread already fills the gaps that interleaving would |
| A rolling prefetch in the directories, in place of bursts | Probing 181 to 207 (quick). A loop in C had promised 9 ns a line against 14 |
| Fetching an applied batch 24 entries ahead, and not 8 | Nothing |
| Three client threads in place of eight; polling sockets every 2 ms | 15.1 and 14.6 µs, against 14.8. Single whole runs, so they show nothing |

The library had a trap. It compares its inputs' prefixes, and with an empty slice, whose address is not mapped, leaves took 218 ns in place of 101. The C library's `memcmp` uses a masked load there.

## The highest rates

- **`bulk` carried 2.52 million a second,** in one run of 20 s, with 89% of all cores busy. Six replicas share them, so only less work for each entry would raise it. Half of it was background work.
- **Offered 2 million, the production benchmark carried 1.48 million,** and 1.30 million in another run with ordered IDs and no feeds. Neither finished its checks in the 5 and 10 s that they were given.
  Applying was 65% busy and the primary's driver 76%. **I did not find what held it there.** The load's own threads and the host's theft are the suspects.
- Applying takes 370 to 450 ns on that machine, so it would stop the main job at about 2.4 million.
- **Three runs at a million, whose hosts took 3.2 to 4.8 cores, left 0.7 to 4.9 million transfers unanswered.** No answer was wrong. Other runs lost as many cores and answered everything.

## What is left

| Idea | Gain, estimated | Price |
|---|---|---|
| The tail shares large batches' decoded arrays, and copies nothing | 45 ns | Two forms of chunk |
| Balances are captured once for a checkpoint | 55 ns | A level, and 200 MB |
| [Our own HTTP/2](own-http2.md) | 150 ns | 1,900 lines that face the banks |
| One thread takes a batch through resolving, applying, the tail and its leaves | 200 ns, in wake-ups and cache misses | It would be full at about 700,000 a second |
| Each replica hashes a share of the leaves | 300 ns | A signature would no longer say that its replica had checked the entry |
