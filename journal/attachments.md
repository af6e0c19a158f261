# A payment carries its message

A review as a payment scheme found that a payee could not screen what it was asked to accept: a transfer had 35 bytes of text.
Issue 44 asked for attachments of 4 KiB, notes, and references of 35 characters, at no cost to those who use none.

## Where the bytes go

A block's body has 4,032 bytes, an entry had at most 255, and every block had an entry. Only the last option was built.

| Option | Verdict |
|---|---|
| Pieces of 255 bytes as entries of their own | The store would not change, but 4 KiB would take 17 positions, 17 outcomes and 17 leaves |
| A long entry that fits in one block | 4,096 bytes never fit, and 2,100 waste half a block |
| A digest in the log, and the body elsewhere | It needs a second kind of replication, repair and archive |
| Pieces with no position, after the entry | A prefix of the log could end with an entry that lacks its attachment |
| **Pieces with no position, before the entry** | An entry belongs to the block in which it ends. "The entry after the last intact one is lost" stays true, and the block map and the archive's packing do not change |

The price is a block with no entry. What that touched:

- **Finding a time.** The search took such a block for an early one, and gave too late a position. Reading the code missed it, and the first random runs with attachments found it.
- **Resealing blocks whose hashes are destroyed.** Positions no longer show that a block lacks its last frame. So a frame that goes on with an attachment has four bytes of its parent's hash.
- **The list of losses** could have had a range that ended before it began.
- **The block map's interpolation search** assumed even blocks. With 4 KiB and 35-byte attachments in one segment and no cache, a page of a feed outlasted its 4 s in the simulator. The search now tries the last leaf first.

## Free for others

A `Transfer` is copied several times on a payment's path. An inline reference of 140 bytes would have added over 100 bytes to each copy.
So a long reference travels with the attachment, in an annex that the rules never see. A plain transfer's bytes in the log are unchanged.
It pays a few comparisons, and a pointer in each `Entry`. **That cost has not been measured.** To measure it alone, compare 9d4bd6c7 with its parent less 5f17027a.

Flow control counted transfers, and 600 requests of 4 KiB would have overflowed a batch. An annex now counts as one transfer for each 125 bytes.
The limit on a request is 10,000 × (125 + 35), so that every request that was valid still is.

## Receipts and refusals

A leaf has the whole attachment. A digest would let a bank show a receipt without the message, but every verifier would need a second input, and a short message could be guessed.

A refused transfer delivers nothing. Otherwise any bank could put 4 KiB in two others' feeds by naming their accounts, and a payee would get the personal data of a payment that was never made.
A payee may fetch any leaf in its feed, so a refused transfer's leaf has no attachment, even for its sender.

## A note is not a transfer, on the wire

The first plan was only a new kind. But the released Rust client ends its feed at an unknown kind, and the Python and Java clients raise when asked whether it moved money.
One bank's note would have stopped another's gateway. So an entry has it in a field of its own, which those clients skip. It is on no statement for the same reason.

## The size of answers

A look-up of 10,000 IDs could come to 40 MB, at another bank's choice. Refusing it would break programs that work today, so an answer leaves attachments out and gives their sizes.
The first limit was 256 attachments, and it made the worst gap below: 9,000 of 100 bytes took 36 calls. The limit is now 1 MiB, and the Rust client makes four further calls at once.

| Rust, look-up of 9,000, ms | Before | After | From |
|---|---|---|---|
| 100 bytes | 196 | 39 | The limit in bytes |
| 4,096 bytes | 462 | 322 | Four calls at once |

These are quick profiles: one run each of `testing/scale/attachments.py`, with one replica in memory, on four cores of a busy machine, with no LTO.
Each cell is in milliseconds, for 0, 100 and 4,096 bytes.

| Interface | One payment | Send 9,000 | Their feed | Look them up |
|---|---|---|---|---|
| Rust | 1.5, 1.4, 1.4 | 45, 147, 480 | 25, 27, 157 | 36, 39, 322 |
| Java | 2.4, 1.7, 2.6 | 124, 110, 279 | 20, 24, 135 | 31, 39, 465 |
| Python | 2.6, 1.5, 1.6 | 221, 179, 570 | 29, 25, 128 | 40, 31, 356 |
| JSON | 1.5, 1.5, 1.5 | 128, 194, 579 | 59, 100, 363 | 156, 124, 452 |
| The command | 15, 14, 14 | | 68, 86, 483 | 207, 261, 1,150 |

The runs are noisy: Rust's 147 was 59 in the run before the change. The command's long look-up is now the worst gap, and has not been profiled.

On the same cores, `mendlog bench --rate 20000` for 4 s had a p50 of 1.9 ms and a p99 of 3.1. With `--attachment-bytes 1500` they were 2.0 and 4.9.

## Two requirements that disagree

The first contract says that a reference has at most 35 bytes, and the customer's acceptance test checks that 18 two-byte letters are refused.
The request for ISO 20022 asks that 35 characters in 36 bytes be accepted. Counting characters everywhere failed the acceptance test.
No honest rule accepts one 36-byte text and refuses the other, so the sender now chooses: a request that sets `long_references` is
counted in characters. Our clients and commands always set it, and a proposal, which is new, needs no flag. A raw call must set it.
The other choice is to drop the flag and change the acceptance test, which is not ours to change.
