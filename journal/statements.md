# Statements

**The problem.** A page of an account's transfers must cost its own size, from any `before_position`, in a log
of 15 billion entries, and the whole of a transfer must fit in 120 bytes of disk.

**The options.** Only the last was built; the others' figures are arithmetic.

| | Bytes a transfer | A page |
|---|---|---|
| Index every transfer under both accounts | two more keys of about 22 bytes, rewritten by every merge, and range scans that no filter helps | a seek in every run |
| Links alone: each outcome points to its accounts' previous transfers | 11.5 | walks from the newest, however far back the page is |
| Links, and every 64th transfer of an account in the index | 11.5, and up to 0.7 | a binary search over ordinals, at most 64 steps, then the page |

A milestone's key is the account and the ordinal, not the position, so it is an exact look-up like any other and
the index needs no range scans. A link carries the side that the account was on, so the walk reads outcomes only,
and the log blocks are then read in order, neighbours together.

**Measured** with `examples/books.rs`, on a shared machine and a disk in memory. Log, outcomes and index come to
79 bytes a transfer in full batches with no references, and 113 in batches of 100 single requests. A page of
10,000, for an account that is in one transfer in 500, took 60 to 70 ms of processor and 14,246 reads, which would be
1.4 s at 100 µs a read.

**What it does not do.** An entry in a chapter of which nothing is cached costs six reads, one after another: the
volume's root, two blocks of its tree, the outcome, the table and the log block. A page of 10,000 with each entry in
a different chapter, which needs half a terabyte of log, would take 6 s from a cold disk. That is arithmetic, and over
the API's 5 s; smaller pages are the way round it. A binary search of the table would have made it eleven reads, so
the table's leaf is guessed by proportion first. Most of those reads have since been overlapped or cached:
see [page-cache.md](page-cache.md).
