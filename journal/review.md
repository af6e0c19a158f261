# A review with fresh eyes, and fuzzing

Someone who had written none of it read `vsr`, `replica` and the record, looking for executions that break
the contract. The simulator's fixed seeds at six replicas passed before and after, so they had reached none
of these. Each finding was first written as a test in `crates/sim/tests/cluster/reviewed.rs`, and seen to fail.

## What reading found

**1. An acknowledged entry could be lost: a backup kept quiet when its own view was proposed.** It took the
proposal for an echo of the view change. But an owner that has been rolled back stands for the very same
view again. With a second old disk and two replicas that had missed the view, it had four promises, and the
two backups that held the entry, up and in touch, said nothing. The contract promises to survive that. A
backup now refuses, as rule 5 always said; a working primary already ignored such a refusal. The fix deleted
one line of code.

**2. Over slow links no primary was ever elected.** Waits grew after a failed attempt, but support in the
pre-vote had to arrive within the same wait. With a round trip above the timeout (170 ms) nobody stood, so
nobody failed, so nothing grew. A running cluster was fine until its primary died. Support that comes too
late now counts as a setback. Dating support by its arrival would also have let someone stand, but the waits
would then have grown only by whole failed view changes. That was not built.

**3. A lost record file and any one bad block made a replica empty.** The head was regrown along the chain,
which stops at the first damage. Six replicas, each without its record file and with a different entry
damaged, never formed a view again, though every entry had five intact copies. No chain is needed: a block
with the log view's stamp is part of that view's one log. Regrowing now goes past damage.

**4. Three replicas unsure of their last block stopped the cluster for good,** with all six up and the entry
intact on another. Rule 14 asks for "the highest head you might have held"; counting as empty was simpler and
safe, but gave up too much. The record now keeps that ceiling, and the report counts beside any log that
reaches it.

**5. A loss that was not one.** The primary found a block damaged, could not reach its one holder, and halted
writes. The backups could reach the holder, but did not know that their own copies were bad, and would not
until the next scrub, up to a day later. A peer that is asked for blocks by one that has declared a loss now
checks its own copies. The random runs found the same thing at about the same time.

**6. Reads could wait for ever in a view that had nothing to commit.** A replica that was counted in the view
change was presumed to be on its way to confirmation. If it was stuck, and two others restarted, they could
not be confirmed by poll, and only a write would have shown the primary that it was getting nowhere. It now
also steps down when it could not vouch for a read.

The first five are in 1ec5c43, and the sixth in 5339fbe. A subtraction that a stale job could underflow, in
`Appetite::ancestors`, was made saturating without a test.

## What was attacked and held

These were reasoned through, not proved; `docs/protocol.md` has the arguments. One record for the head. Round
two after the fetch. Pulls from backups, including from one that has moved on to a later view. Leaping to a
checkpoint while confirmed, or before the view is installed. The hole, filled in part by one view and then by
another, with a crash at each step. Acks that straddle a cut. Reads across a fail-over and a reopening of the books.

## What is left

- **Zeros look like nothing.** Two holders that have each lost their newest record *and* had the entry's block
  zeroed, in a cold start with two non-holders, lose the entry. This was run, and does. They are two old disks
  among four, which the contract excludes, but the lost record is a hint that goes unused. Using it would mean
  distrusting every replica whose record was rebuilt. A file's length cannot settle it, since a file may be cut
  short, or padded ahead with zeros. A mark after the last block could, at the cost of a larger write for each batch.
- **Recomputing from the empty log** keeps 16 bytes for each block until checkpoints pass them: 8 GB for 2 TB.
- **A candidate whose record file was lost** knows only an old commit point, and holds all the log after it in
  memory while it fetches. That is at most about one checkpoint's worth. Neither this nor the last was measured.

## A second reading: acks counted by backups, and spent volumes

No way was found to lose an entry or give a stale answer. The view change rests on four acks having been sent, and
nothing in it needs the primary to be the one that counts them. That is an argument, and no model has checked it.
Three other things were found. Each has a test that was seen to fail.

**7. Across sites, full disks stopped reads.** A read waited for the last ack that the primary had shared. If three disks had
no room for that batch it never committed, so the primary gave up, and no new view had room to start. Now three backups that
vouch for the read without having acked the batch show that nobody has counted it (76a8459). If a replica is silent as well,
it still takes a view change, which needs a little room.

**8. The primary that was first to hear of full disks resigned,** to a backup that only seemed in better shape because it had
not heard yet. This is older, and needs no distance: it was one cause of reads stopping when three disks are filled to the last
block. It came to light because the test of 7 still failed after 7 was mended. The primary now lets such news spread (c8b0a2e).

**9. `format` took a directory with only spent files in it for an empty one** (b7b3e5d).

Spent volumes held against readers, writers and the mender that are still at a file, and against a power cut at each rename:
a volume that comes back with another's bytes is in no checkpoint, and every block is checked by its hash. That was reasoned, since
the simulator's disk had no spent files then. These were left:

- **A reused file is never shortened.** A volume that is smaller than the last of its kind keeps the difference until it is removed
  in its turn, so the claim that reuse never needs more room was too strong, and is gone. How much this comes to was not measured.
- **A stream can take 6 s to report a refusal:** four at the door, and two for its other requests. The contract's 5 s exempts streams.

Two more came in with later fixes. If every link took longer than the timeout, primaries took turns for ever (b599132): 12 to 15 views
in 30 simulated seconds at 70 to 200 ms each way, against one before. Each now gives way only once (1f4687c). And the overflow at index
2^64 - 1, in the table below, came back with 8ae4ed5, unnoticed by the input that had been kept for it. It now has a test of its own.

## A third reading

`vsr`, and the replica's log, record and service, were read against the rules once more, and so were spent files, the ballast and the zeros
ahead of the log. No way was found to lose an entry, give a wrong or stale answer, or wedge a replica.

**10. A primary that was recomputing its books expired holds that had long been closed.** Its replay passed through times at which they were
open, and by today's clock they were overdue. The ledger refused each such expiry, so no money moved, but they stayed in the log. A primary now seeks
none until its books are as far as it has ever seen them (c5c1969). The test failed without that once the replay was 600 blocks long; 100 were too few.

**11. `certs --issue` under a mistyped `--cluster` replaced a good certificate and its key,** with one that no replica takes, and said nothing (7305787).

That came from making a newcomer's mistakes on purpose, about ninety of them. Most were already explained. These were not: TLS on one end only
("frame with invalid size"), the wrong CA, a peer port given for a client's, `curl` with no content type (no output at all), and replicas that
had never been formatted, whose logs did not say why nothing worked.

## A fourth reading

The sources of `server`, `replica`, `books`, `store`, `ledger`, `vsr` and `cli`, but for `bench`. Nothing was found in the log, the books or the protocol.

**12. Answers that nobody read were outside the ration.** A read was charged until the replica had answered, and HTTP/2 then kept the answer for as long as the
caller opened no window for it. One connection could so hold 1,024 answers of a megabyte. The charge now goes with the bytes (a1c0123). HTTP/2's buffers for
*requests* are still outside, at up to 8 MiB a connection. That was reckoned and not tried, and only a limit on a bank's connections would bound it.

**13. In JSON, a misspelt field was ignored.** A hold with `knid` for `kind` was paid at once. Transfers and accounts now refuse unknown fields (554d98d).

**14. One reason for refusing a client could hide another in the log.** Reasons were hashed into 256 kinds, and those with a serial number fell at random.
It showed as a test that failed once, waiting for a line that never came. They are now told apart by their words (1dfced4).

A cold `make test` was close to its ten minutes on two cores, and three quarters of its processor time was compiling. Three builds ran side by side, once each, on a shared machine:

| | Processor time to build, s | To run the suites of `sim`, `fuzz`, `books`, `store` and `ledger`, s |
|---|---:|---:|
| As it was | 536 | 135 |
| Four units to a crate, and no LTO | 463 | 143 |
| **One unit to a crate** | **444** | 132 |

The whole then took 491 s on two shared cores (8a4bc79).

## Fuzzing

Random bytes die at the first checksum, so `crates/fuzz` reads its input as edits to something real, and then
makes the checksums good or leaves them broken. Overflow checks are on, and an allocation of over 256 MiB fails.

| Target | What is spoiled, and what is then done with it | Guided: seconds, runs, edges | Unguided runs |
|---|---|---|---|
| `requests` | Requests, operations and file names, which must encode back to the same bytes | 20, 4,136,029, 471 | 20,000 |
| `blocks` | Blocks and batches, which are parsed, searched and spliced | 40, 43,900, 803 | 1,000 |
| `log` | Entries and stamps, which are applied, checkpointed and queried | 40, 78,684, 3,272 | 20,000 |
| `volumes` | Manifests, snapshots, runs and chapters, which are opened, queried and merged | 120, 162,172, 3,672 | 225,000 |
| `cluster` | All 22 kinds of message, records and stored blocks, under running replicas in every role | 300, 43,008, 10,738 | 238,000 |

Each guided run had four cores of a shared machine. `cargo test` runs a few seconds of fixed inputs, and checks
that they reach every kind of message, role and volume. `scripts/fuzz.sh` is the guided run. The peer hello is
19 bytes, so its test tries every value of every byte instead, and a real replica is sent senseless frames.
`verify` and `inspect` are not given senseless records: they would take as long as the log claims to be.

| Found | Fix |
|---|---|
| A senseless head made a replica allocate a hash for every block that it claimed | The tail keeps pages, of known hashes only |
| A head near 2^64 overflowed the count of stored bytes | `Head` refuses impossible values where it is decoded |
| A snapshot that spoke of positions beyond its checkpoint panicked a statement, or the next apply | It is refused when loaded |
| A record's count of cuts overflowed | It wraps; only equality matters |
| A record's lost block at index 2^64 - 1 overflowed the search around it | It saturates |
| A peer that claimed to be fetching billions of chapters kept a replica's loop busy for 19 s | A run's place in a checkpoint is computed, not listed. The saved input later passed without that, so a test in `tidy.rs` counts the bytes allocated |

The last four are kept in `crates/fuzz/found/`. Those for `cluster` are scripts for a whole cluster, so a change
of timing can make them miss their mark.

**Guidance found none of them.** That was the wrong guess. All six came from plain random inputs, and the guided
runs passed over at least three that were still there. Under instrumentation `cluster` runs 30 to 60 times a
second on a core, against about 135 without, and no edge leads toward an overflow. What did help was the shape
of the input: numbers next to 2^32, 2^40 and 2^64, written at eight offsets in a row. Guided coverage of `cluster`
was still rising at five minutes, and random inputs were finding a bug in every few tens of thousands until the
last 95,000, which found none. There are probably more.
