# 900 banks following their feeds

Every figure here is from a 32-core machine that was shared with other work, at a load average of 25 to 100. Bytes,
counts and processor time can be trusted roughly. Waits and lags from that machine cannot, so none are given.

## The problem

A payee learns of a hold from its feed, so every bank follows its own. Each feed decoded the whole log, asked the ledger
who owned each account, and threw away all but its own entries. With 900 followers, 60,000 transfers a second had a lag of
1.5 s at p99, and at 150,000 only a quarter of the entries had been delivered by the end of the run.

It had a subtler fault. Ownership was judged when the feed was read. A transfer that was refused because an account did not
exist appeared in a bank's feed once that account was opened, behind a position that a follower had already passed. Two readers of
one feed could disagree.

[docs/design/write-path.md](../docs/design/write-path.md#feeds) describes what replaced it.

## Finding an entry's banks

They must be found when the entry is applied, which is the one stage that cannot use more cores. Processor time for each
entry, by `perf` on `examples/books` with a million accounts, 900 banks and batches of 8,000, in two runs:

| | On the apply thread |
|---|---|
| Look both accounts up again after each request | 370 to 385 ns more. The accounts have left the cache by then, and nothing prefetches them |
| **The ledger passes on the banks of the records that it has just changed.** Only refusals are looked up | **14 to 16 ns more** |

`Ledger::apply` itself took 140 to 180 ns in those runs. Sorting and encoding the index takes another 50 to 55 ns for each entry, in the
background job that writes the chapter.

## The index

| Design | Bytes for each transfer | What a bank reads, besides the blocks with its own entries |
|---|---|---|
| None: scan the log, as before | 0 | The whole log and its outcomes |
| A column with each entry's two banks | 4, with 16-bit bank numbers for each chapter | The whole column, a block for each 1,000 entries of anyone's |
| A link to each bank's previous entry, as statements have | 11.5 | A dependent read for each entry, backward. A feed goes forward |
| A copy of each entry for each bank | 100 or more, which breaks the limit of 150 in all | Nothing, and its own entries are side by side |
| **Sorted (bank, position) keys in each chapter, as varint differences** | **4, measured with 900 even banks** | **About two blocks for each chapter of half a million entries** |

Only the first and the last were built. The other rows are arithmetic. The column costs as much as the sorted keys, and a quiet bank
still pays for everyone's traffic. Keys in the ID index's runs were ruled out because those runs are rewritten by every merge.

Each key has a bit that says that the entry was accepted. Without it, each entry would cost a second read for its outcome.

One bank of 900 reading its feed from the start of 3 million transfers, with the data in memory:

| | Bytes read | The replica's processor time |
|---|---|---|
| Before | 179 MB | 1.49 s |
| With the index | 25 MB | 0.10 s |

What is left is a 4 KiB block for each of its entries. The quieter the bank, the larger the gain.

## Everyone catching up at once

The index alone makes this case worse than one shared scan, because a block is read again for each bank that has an entry in it.
150 banks, which is one replica's share, reading those 3 million transfers from a log of 148 MB:

| | Bytes read | Processor time |
|---|---|---|
| Each by itself: 150 times the row above | 3,700 MB | |
| Reads go through the cache, and pages end at multiples of 65,536 positions | 1,590 and 1,676 MB | 12.1 and 11.2 s |
| **And a bank that is ahead of a crowd waits for it** | **250 MB** | **6.3 s** |

The wrong guess was that serving the banks in turn would keep them together. It does if they start together, as they do in a unit
test. Real ones connect at different moments, and taking turns then preserves the distances between them.

## The tail

- **Where it is decoded.** In a job on a read thread, and not by the apply thread, which already has the entries decoded. That would have
  saved a decoding, but put an allocation for each entry on the commit path.
- **Followers pull.** Pushing entries into a buffer for each follower needs a rule for a full buffer. With one shared tail, a slow
  follower just finds its position gone.
- **No read index for the tail.** It would add a round trip between sites to every entry's lag. One linearizable read every 200 ms, for all
  followers together, is enough to find out that the replica is cut off.
- **Wake-ups are spread over ticks.** Waking all followers every 25 ms would put 150 writes in a row before some payments' answers, and
  would delay a quiet log for no reason.

`scripts/bench/feeds.py followers` measures the lag and the processor time, with and without followers.

## How often followers are woken

With 900 followers at the peak, the replicas may use a quarter more processor time, and the lag may be 50 ms at p99. The first limit was being missed while the second had 19 ms to spare.
A page costs much the same however few entries it has, so fewer wake-ups trade one for the other. Alternating runs of 12 s, on a machine that was quiet but for a few seconds of other work:

| Woken in each tick; longest delay | Processor time, against no followers | Lag at p50, ms | At p99 |
|---|---|---|---|
| 24; 20 ms | 1.23, 1.44, 1.39 (and 1.31, 1.22, 1.27 half an hour before) | 16, 17, 17 | 30, 31, 31 |
| **18; 28 ms** | 1.20, 1.24, 1.23 | 20, 21, 21 | 38, 39, 39 |

The margin is thin, and the runs differ by more than it. A replica with 18 or fewer busy followers still wakes them all at once.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### The tail

While a replica has a follower, one task asks the core for the entries after the tail's end, at most every 3 ms. A job on a
read thread copies them from the batches that applying has already decoded, and sorts them by bank. Applying keeps batches for it
only while it keeps coming (`crates/state/src/recent_batches.rs`), and it decodes any that it missed from the log. It takes no read index, and does not wait in the
clients' read queues. The commit path only notes each entry's two banks.

The tail keeps the last four seconds of the log, at about 110 bytes for an ordinary transfer: at least 131,072 entries (15 MB) and at most 4 million (450 MB). Other entries, and the operator's over TLS, take three times as much. It keeps fewer if their attachments come to 64 MiB.
That covers a move to another replica. It is the same however many follow, and is freed when nobody does. Nothing is queued for a
follower: it takes a page when HTTP/2 has room for one. A stalled follower holds at most one page of 4,096 entries or 512 KiB of attachments, and its encoding,
charged to its bank's memory quota. When it reads again, its position may have left the tail. It then reads the backlog or history, until it is
within the tail again.

If the task itself falls behind, it reads on from the disk, so its followers stay in the tail. It starts again at the end of the log only when it is 4 million entries behind.

### The backlog

Reading one bank's entry from history costs about twenty times as much as decoding an entry for all banks. So followers that are behind the tail share a *backlog*:
a cache of up to 256 MiB of chunks in the tail's form, each of 32,768 entries. A follower has its next chunk loaded if eight feeds are within 2 million positions of it,
or if its own feed has a twentieth of the log. Otherwise it reads history, as it does for entries that only the archive has.

One task loads the chunks, and rests for as long as each took. The backlog is freed five seconds after its last load.

### When pages are sent

A page costs a wake-up, a TLS record and a system call, which is far more than an entry does. So feeds with new entries join
a queue, and each 3 ms tick wakes the first 18, and any others that have waited 28 ms. Under light load, followers get new entries at once.
At the peak, with 150 followers on a replica, each gets a page about every 33 ms, and the writes are spread evenly.
Above 300,000 entries a second, the tick and the longest wait grow with the rate, to 6 and 56 ms at 600,000.

Answers go before pages. A client thread sends four pages, and then looks for calls and replies again (`crates/server/src/rpc/page_pacer.rs`).
If it is short of time, its feeds get fewer and larger pages. A page is encoded straight from the tail. One of over 512 entries from history is encoded on the offload thread.

A bank may have 32 following calls open on one replica. The operator has no limit.

### Progress, and replicas that are cut off

The tail alone cannot tell an idle log from a partitioned replica. So the task makes one linearizable read every 200 ms, for all
followers together.

- If it succeeds, each bank that has had no page since the previous check gets an empty page, with the position that has been read.
- If it fails, every following call ends with that error, and the clients move. The read fails at once if the other replicas can
  serve without this one, and otherwise after 4 s. An ordinary view change ends no feed.

A frozen replica sends nothing, so the clients make a read of their own after 500 ms of silence.

A page that finds no room in a memory quota or a read queue is tried again for 4 s. Only then does the call end, with
`RESOURCE_EXHAUSTED`.

### History

Each segment index ends with a **bank index**: a sorted list of (bank, position) for that segment
(format.md). It is a function of the log, so it is hashed, scrubbed, repaired and recomputed with the rest of
the segment index. It is sorted when the segment is written, by a background job. Until then, the open segment's list of recipients is
searched in memory.

A bank's page costs about two reads for each segment that it spans, and then the log blocks that hold its own entries.

A cursor fits each page to the time that the last one took. A page that outlasts its call all the same ends the feed, so the replica remembers it, and halves that
feed's pages when it is opened again. They double with each page that takes under a third of a call (`crates/replica/src/request/page_limits.rs`).
A bank's page searches no more segments than it may have entries, so this also helps a bank that has few.

When all banks read history together, as for a day's reconciliation, that alone would read each block once for every bank with an entry in it.
So these reads go through the block cache, and pages end at multiples of 65,536 positions. A bank that is a little ahead of eight or
more others waits for them, for at most a second for each page. So they move through the log together, and share each block.
