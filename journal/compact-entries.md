# Compact entries

**The problem.** A logged entry took 58 bytes with the target's mix, and 66 with a UETR's date. An ordinary disk gives 125 bytes an entry for everything,
a connection between sites has carried only 35 to 90 MB a second, and the archive keeps every byte for years.

**The decision.** The log has a form that needs nothing outside its own block. Links between sites, which can keep a history at no risk, refer to holds and accounts.
A log that refers to holds was built, and lost. [format.md](../docs/design/format.md#compact-transfers) has the bytes of the first two.

| Bytes an entry | Level 5 | Log, level 6 | Log that refers | Between sites, two relays in turn | The same, one relay |
|---|--:|--:|--:|--:|--:|
| `target` | 58.1 | **54.3** | 45.8 | **35.0** | 30.3 |
| `target`, named by dates in milliseconds | 66.3 | **56.6** | 47.9 | **37.1** | 32.3 |
| `mendlog bench --uetrs` | 62.9 | **49.1** | | **31.8** | 26.5 |
| `mendlog bench`, version 7 IDs | 58.8 | **42.0** | | **26.2** | 22.3 |
| `bulk` | 49.2 | **45.6** | | **31.6** | 31.5 |
| `mixed`, with its padding | 70.5 | **66.3** | | **35.8** | 33.3 |
| `peak`, with its padding | 105.6 | **98.2** | | | |

These are real logs of 0.4 to 2.6 million entries, sealed again in each form by `lab.rs` in [the patch](compact-entries-referring.patch). The batches of the first four rows were joined
up to 3,000 entries, as at the full rate. The dates of the second row were added afterwards. In the production benchmark at a tenth of its rate, the primary's site sent 34 bytes an entry, with TLS and all other messages.

Every time below is a quick profile on a shared, heavily loaded machine, without link-time optimization. Repeats differed by a third or more.

## What each field cost

The loads ran at 30,000 to 300,000 a second, so their batches were smaller, and their padding larger, than at the full rate.

| Bytes an entry at level 5 | `target` | `bulk` | `mixed` | `peak` |
|---|--:|--:|--:|--:|
| Length, position tag and checksum | 7 | 7 | 7 | 7 |
| Mark and kind | 2 | 2 | 2 | 2 |
| Labels | 1.2 | 0.3 | 3.0 | 20.3 |
| ID | 15.8 | 16 | 15.8 | 15.9 |
| Accounts | 16 | 16 | 16 | 16 |
| Amount | 3.0 | 2.8 | 3.0 | 3.0 |
| Timeout | 1.3 | | 0.9 | 0.7 |
| The hold's ID | 6.4 | | 3.5 | 3.6 |
| Reference | 3.3 | 3.4 | 3.3 | 3.4 |
| Block header and stamp | 1.3 | 1.1 | 1.5 | 2.3 |
| Padding | 3.6 | 0.6 | 14.5 | 31.4 |

| What each option saves by itself | `target` | `bulk` | `mixed` | `peak` | Taken |
|---|--:|--:|--:|--:|---|
| One byte for mark, kind and flags | 1.0 | 1.0 | 1.0 | 1.0 | Yes |
| An account as an offset in its block | 1.6 | 2.2 | 1.7 | 0.2 | Yes |
| An account as the last entry's | 0.1 | 0.1 | 0.2 | 0 | No: offsets cover it |
| An account as an offset in its batch | 3.6 | 5.5 | 3.2 | 0.3 | No: a look-up would read more blocks |
| A timeout in days, hours or minutes | 0.9 | | 0.6 | 0.4 | Yes |
| A timeout as the last one | 1.2 | | 0.8 | 0.6 | No: a reader could not skip entries |
| A client as an offset in its block | 0.3 | 0 | 0.8 | 4.7 | Yes |
| No index or count on a single item | 0 | 0 | 0.2 | 1.9 | Yes |
| Text in seven bits | 0.3 | 0.3 | 0.3 | 0.3 | No |
| A position tag of one byte | 1 | 1 | 1 | 1 | No: splicing and `inspect` would have to guess a damaged block's framing |
| A hold in the same batch | 0 | | 0 | 0 | No: a bank posts after the answer |
| A hold at any distance, in 3 bytes | 12.6 | | 6.8 | 7.2 | On links |
| Accounts as places of 3.5 bytes, apart from posts' | 5.4 | 9.0 | 7.0 | 7.0 | No |
| A cache of 2¹⁶ accounts, apart from posts' | 4.7 | 8.3 | 6.6 | 4.1 | On links |

Those loads have random 64-bit accounts and no dates, which is the worst case. A date as a difference from the block's time saves 6 of its 8 bytes in milliseconds, 3 in nanoseconds, and 3 of 4 in seconds.
The time in a version 7 ID saves about 4, each time that the ID is named. An account number of eight digits takes 4 bytes.

## The form that stands by itself

A reference is an offset to bytes, and not "the same as entry *n*". So an entry is decoded without decoding any before it, and a look-up still only skips frames.
The sealer's tables are hints: it writes a reference only if the decoder's own function gets the right value from it. The frame did not change, and nor did splicing.
Requests keep the long form, so a retry is compared as before. Five bits of the second flag byte are free, and a replica stops at one that it does not know.

| ns an entry, `target` | Level 5 | Level 6 |
|---|--:|--:|
| Sealing, on the primary's driver, with checksums and hashes | 73 to 91 | 89 to 140 |
| Decoding a batch for applying, with a search of an empty account index | 118 to 145 | 77 to 120 |
| Verifying blocks | 38 to 41 | 30 to 40 |

With `mendlog bench`'s short accounts, decoding cost the same in both forms. **The first version added 70 ns to sealing.** It pushed to a `Vec`, and branched on each field's size.
Reading and writing whole words brought that to about 35.

**What it broke.** A simulated transfer shrank from 42 bytes to 29, and three tests and one helper counted on so many transfers filling so many blocks. They now send the same bytes as before.
A fourth test found a real fault, [S180](bugs/S180.md). A segment and an epoch are counted in blocks, so each now holds 7 to 40% more entries.

## The form that refers, which lost

In [the patch](compact-entries-referring.patch), a post or void names its hold by a distance, and leaves out the hold's ID, its accounts and an equal amount. It stays within its segment, so that a replay from a
checkpoint, a pruned log and an archive with a lost epoch all still work. The sealer and decoder are whole, and gave back every entry. The replica's readers were not converted, so it never ran in a cluster.

| | Against the form that stands by itself |
|---|---|
| Log, archive and blocks to hash | 8.5 bytes fewer. It would be 12.6 if every hold were in reach |
| Sealing | 150 ns more, on the one thread that orders everything. The prototype decodes each transfer whole, and perhaps 40 would remain |
| Decoding | 13 to 20 ns more, with a ring of the segment's holds on every replica |
| A look-up, receipt or line of a statement | A second, dependent read for 28% of entries. In the archive that is a second round trip |
| A sender's whole feed, or an export | No more blocks. A payee's feed was not counted |
| One block that is lost everywhere | About 25 more entries, and up to 77, become unreadable in other blocks. Every list of losses would have to say so |

**What decided it is how long holds stay open.** A segment lasts about a second at a million entries a second. The median hold in this log was 236,000 entries old, because the load had overrun its machine.
Shorter segments stand for older holds:

| The median hold's age at a million a second | 0.24 s | 0.5 s | 1 s | 2 s |
|---|--:|--:|--:|--:|
| Bytes saved | 8.5 | 6.6 | 2.5 | 1.3 |

The benchmarks post a hold in their next request, and would gain about 11. A scheme whose payees take a second or two to decide would gain almost nothing, at just the rate where the disk is short.
It would still pay for the format for good. A reach of a whole epoch would fix that, but applying and replay would then wait for random reads of old blocks.

**Accounts as places** were counted and not built. They save 3.8 bytes beyond offsets in the block with random 64-bit numbers, and none with numbers of eight digits. No entry could then be read without the account tables,
and the newest of those exists only in a snapshot.

## Between sites

A connection delivers in order and can simply be closed, so a history costs it no safety. The receiver rebuilds the blocks and checks the batch's hash, which replaces the check that it made before.

| Option, `target` | Bytes | |
|---|--:|---|
| Level 6 blocks as they are | 53.6 | |
| `zstd -1`, with or without a window of 32 MB; `lz4` | 4% fewer; 2% fewer | With dates. IDs and checksums look random, and repeats are short |
| Leaving out only frames and headers (calculated) | 46 | No history |
| **Also holds and accounts from the connection's history** | **35.0** | 30.3 if one connection carries every batch |
| References into the receiver's own log (not built) | About 31 | Unpacking would move into the core, behind the order of batches |

Packing costs the primary's sending thread 100 to 150 ns for each other site, and unpacking costs one relay about 70 to 100 more than plain decoding. Together that was about 2% of a cluster's processor time, before what TLS and the kernel save on fewer bytes.
I had expected 30 ns each. Most of it is cache misses in the tables: prefetching took packing from about 230 ns, and the receiver does not prefetch its accounts yet.

**The goal of 32 is missed by 3 to 5 bytes with random accounts,** because the two backups of a site take turns as its relay. Half of all posts then go on the connection that did not carry their hold.
Keeping one relay would meet it, but would put 30 MB a second on one connection, and not 18 on each of two. The limit that was measured was for each connection, so the turns stay.

Writes that a distant replica forwards, and catch-up, are not packed. The simulator passes whole messages, so only unit tests, a fuzz target and real clusters run the packing.
As with any compression before encryption, someone who can both send payments and watch the link's sizes could learn whether an account has been busy.
