# The work for each entry: a second pass over a flat profile

**The problem.** An entry took 14.8 µs on four replicas, and the goal is 9.2. About half of a replica's 3,700 ns is done for each entry, whatever the batches' sizes: resolving, applying and background work. The aim was to halve that.

**The aim is missed by far.** The changes take about 120 ns off a replica that has AVX-512, which is a tenth of those stages. Without AVX-512 they should take about 70 more, which was measured only by itself.
That is 0.5 to 0.8 µs of the 5.6 that the goal needs. No stored byte changed. [Other build settings](#fat-lto-and-one-codegen-unit) would give 5 to 8% more, for a much slower build.

All figures are **quick profiles,** from a shared virtual machine with Intel Emerald Rapids cores. The reported timings are taken on AMD cores with no AVX-512, and none of this was measured on those.

## How it was measured

Two runs of one binary differed by up to a third, and so did two that ran side by side on different cores, probably because of each core's other thread.
So **both builds of the state machine's benchmark took turns on one core,** under `perf`. Most unchanged functions then agreed within 5%. That hides the cost of data that crosses cores.
The result was checked on real replicas, with the two builds in one cluster, as in [the first pass](the-flat-profile.md).

A profile by function showed nothing new. Listing **the hottest single instructions** of each function found most of what follows.

## Nothing had become slower

The commits since 3e66d93c add a comparison of dates to each transfer, a test to each request, and a checked multiplication to the sealing of a hold. No function of theirs appears in a profile.
One pair of whole runs had applying at 281 ns before and 355 after, but decoding, which had not changed, was also slower. At full size on a quiet machine, 0.6.0 took 13.4 to 15.5 µs and cdfe9ec9 14.1 to 14.4.

## On real replicas

Each cell has two replicas of one cluster, in ns an entry. The builds are cdfe9ec9 with and without these changes, and every answer was checked.

| | Before | After |
|---|--:|--:|
| **Production's mix,** 400,000 a second, 4 million accounts: background | 560; 556 | 492; 497 |
| Resolving | 320; 320 | 286; 289 |
| Reads, which fill the feeds' tail | 99; 102 | 78; 80 |
| Applying | 361; 366 | 362; 358 |
| **Requests of 4,000,** 880,000 a second, no feeds: background | 588; 583 | 510; 525 |
| Resolving | 286; 287 | 255; 252 |
| Applying | 281; 284 | 281; 279 |

## What each change gains

These are from the state machine's benchmark, with 4 million accounts and `account_skew=0.7`.

| Change | ns an entry |
|---|--:|
| **Without AVX-512, two inputs are hashed at once** with the SHA instructions. A node's second block has only one unknown byte, so its schedule is in a table. The `hashing` example, with AVX-512 turned off | **258 to 187** |
| Changed balances are sorted without a clone, divided once, and encoded from where they lie, into room that is checked once | Packing 52 to 44 |
| Those lists are prefetched as they are read, and so are both lines of an item | About 40 to 28 |
| A patch is encoded in that way in a merge too | Checkpoints 58 to 50 |
| A merge checks an account's first three numbers sixteen bytes at a time, and copies them. Only the link is decoded | 50 to 44 |
| A directory probe keeps 16 bytes of state in place of 56, and compares with AVX2 | 59 to 44 |
| **A bucket's end was not prefetched,** and one in 32 is in the next cache line. That one load was a quarter of the probe | 6 less |
| Leaves and the tail are made from the decoded transfer without a branch on its kind, and a leaf's fields need no bounds checks. The varints' sizes come from a table | Leaves 57 to 45 |
| An outcome record was copied before it was packed, and a word that straddled the copy's two pieces waited for them | 16 to 10 |
| A memtable is prefetched as it is flushed | 13 to 9 |
| A memtable hashes each key once, and look-ups fetch a window ahead | About 5 less |
| Leaves are listed by length as they are written, and not sorted afterwards | 3 less, and 3 more to write them |
| A request's later items skip the label parser, and small varints take a shorter path | **Nothing:** 55 and 57 |
| Probes and the look-ups of accounts follow their prefetches with a tight loop of loads | **Nothing:** 99 and 101 |

The last two stay on reasoning, and not on a measurement. The benchmark's dates change their unit at random, which production's do not, and that hides saved instructions behind wrong branches.
The AMD machine spends 150 ns in the probe itself, against 67 here, but hardly longer in the loop that prefetches. That suggests that it [drops prefetches](prefetching.md), and a load cannot be dropped.

### x86-64-v3, chosen at run time

`x86_v3!` compiles an expression twice, so old processors still run the program. It is around decoding, probing, finding accounts, memtables, leaves, balances, outcomes, annotations, sealing and the links' packing.
Its gain was not measured apart from the changes above, and was at most a few ns each here. It should be more on AMD cores before Zen 4, where `bsr`, which each varint's length needed, is slow.

It has two traps. The compiler still emits `bsr` for `ilog2`, so sizes are looked up by `leading_zeros`. And a closure that is not `#[inline(always)]` now has two callers, and is left out of line with the old instructions.

## What did not work

| Idea | Result |
|---|---|
| x86-64-v3 for the ledger's rules and their lookahead | 95 and 25 ns before, 98 and 25 after. Taken out again |
| The same for sorting and encoding the index's leaves, and for rewriting a directory | Within 2 ns |
| Fetching accounts and holds into the first-level cache, three entries ahead | 95 and 94 |
| Prefetching the records for the bank index | 20 and 20 |
| Unrolling BLAKE3's rounds, so that an ID's twelve words of zeros fall away | 20 to 19 with AVX-512. It stays, since AVX2 has half the registers |

## Fat LTO and one codegen unit

`lto = "fat"` and `codegen-units = 1` gain **more than all of the above,** mostly in the driver and the client threads, which call many small functions. These are the two distant replicas of one cluster at 350,000 a second, in two runs with the builds swapped.

| ns an entry | Thin LTO, as now | Fat |
|---|--:|--:|
| The driver | 1,252; 1,260 | 1,112; 1,131 |
| Client threads, whose banks differ | 913; 862 | 791; 840 |
| Applying, resolving and background work | 1,121; 1,122 | 1,098; 1,101 |
| **All threads** | 3,658; 3,618 | **3,362; 3,437** |
| The program, without debugging information | 63 MB | 43 MB |
| A clean build of it, with eight jobs | 4 minutes | **15 minutes** |

Both builds took 25 minutes of processor time, but a fat link runs on one core. The machine's load was about 27 during the thin build, and 30 to 54 during the fat one. At a million a second the driver is under half as much of an entry, so the gain should be nearer 4%.

**It is not the default.** The README's first command is a release build, and every rebuild, and each test or example that is built for release, would wait for such a link.
Whoever builds once for production can set `CARGO_PROFILE_RELEASE_LTO=fat` and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`. One codegen unit with thin LTO might give much of the gain and still use every core. It was not tried.

## Wrong guesses

- **That page faults were worth 100 ns.** A replica that is busy enough to keep its free memory took 300 faults a second at 800,000 entries a second. Short or light runs show far more.
- **That instructions were the limit.** Decoding and the rules did not get faster with fewer of them. Both wait on branches that follow the traffic's kinds and sizes.
- **That the archive had something to give.** It takes about 150 ns on the one replica that uploads. The largest parts are the SHA-256 of its objects, copies, and verifying the blocks that it reads.

## What stands in the way

This is a replica's share at 800,000 a second with 10 million accounts, before the changes, beside an estimate of the least that the formats allow on these cores.

| ns an entry | Measured | Limit | What sets it |
|---|--:|--:|---|
| SHA-256 | 149, and 258 without AVX-512 | 129, and 187 | Six compressions. Two at once now keep the instruction busy |
| Waiting for prefetched lines, in all stages | About 120 | 100 | About eleven random lines, at 10 ns each. Each probably needs a walk of two page tables |
| The rules and their lookahead | 162 | 100 | No instruction has over 3% |
| Balances for checkpoints | 145 | 70 | The format says which parts are merged, and when |
| Tables and the index | About 150 | 100 | Fifteen passes of 3 to 17 ns |
| Leaves; decoding; probing; hashing IDs | 86; 65; 67; 32 | 40; 40; 25; 20 | |

Those limits come to 620 ns, or 680 without AVX-512, against about 980 and 1,090 for the same rows. So **halving this work needs other formats,** such as fewer compressions for a leaf, or balances that are captured once for a checkpoint.

| Left undone | Gain, estimated |
|---|--:|
| A directory's shard reuses the last one's huge pages, which the kernel now zeroes | 15 ns |
| Unpacking parses a few entries ahead, to prefetch its table of accounts. Those two loads are a third of it | 20 ns, on a distant replica |
| The packer's tables are in huge pages | 30 ns, on the primary |
