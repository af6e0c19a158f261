# Copies on the wire

**The problem.** A primary that sends each batch to five backups puts about 223 bytes on its link for each entry, while
each backup sends about 22. On separate machines that link is the ceiling: about 500,000 a second for each gigabit.

**How it was measured.** Separate machines could not be had. Each replica ran in a network namespace with its outgoing
link capped, on one machine that was shared and overloaded (a load of 60 to 140 on 32 cores). So bytes and rates on a
full link can be trusted, and latencies only roughly. [All the runs](results/2027-01-01-six-machines.md).

## The options

| On links of 250 Mbit/s, three runs | Five copies | A relay, from 64 KiB |
|---|---|---|
| Full batches, thousands a second | 123, 120, 123 | 305, 389, 345 |
| Bytes that the primary sends for each entry | 221 to 226 | 50 to 56 |
| Uneven traffic: single transfers' p99, ms | 133, 100, 109 | 41, 177, 64 |
| The longest pause with a backup frozen, ms | 98, 65, 63 | 66, 45, 69 |

**Chosen: by size.** A batch of 64 KiB or more goes to one backup, each in turn, which passes it on; a smaller one goes to
all five, since a hop costs it more than the copies do. Five copies of everything is the parent of 14f52e2,
and `--relay-from 1GiB` still gives it; `--relay-from 0` relays everything, which could not be told from the choice by
size on this machine. The 64 KiB is reasoned, not tuned.

**Where the relay does not win.** With links to spare the two were level in full batches, and on uneven traffic five
copies did better (200,000 and 173,000 a second against 153,000 to 172,000, with one run of five copies unfinished). While small
requests are about, the desk keeps one large batch in flight, so what counts is one batch's time: a relay adds a hop, and
its four copies take as long as the primary's. Cutting each batch into five strips, one for each backup to pass on, would
shorten that; but every batch would then depend on every backup. It was not built.

**A relay that fails** is waited for twice as long as batches have lately taken, 50 ms at least, and not at all if its
connection has closed. Then the batch is pulled. Only a backup that has all that is committed is chosen, so a frozen one
drops out as soon as the log moves past it. Backups say whom they hear, and one that cannot hear the relay gets its own copy.

## What a full link showed

Our first version (9253225) broke down there, and so did five copies. We had expected only a lower rate.

- **View changes with nothing wrong.** The primary sealed all that it was offered, up to its window of 16 MiB, and its
  heartbeats queued behind five copies of that. It resigned with "too few replicas are in touch", and so did the next:
  three more views in twelve seconds. Now no more is left uncommitted than has lately been committed in half a timeout
  (`service/pace.rs`), and there were none.
- **Pulls that fed on themselves.** A fixed wait of 50 ms for a relay was shorter than four copies took. Backups pulled
  what was on its way, up to 28 MiB each of a log of 30. With the pace, and a wait that follows what is usual, they pulled under 1 MiB.
- **Padding.** At 10,000 single transfers a second a batch is one block, mostly zeros, and five copies of those nearly
  filled the link by themselves. Blocks now travel without their trailing zeros. With all three changes (cea3c8d), the
  primary sent 74 MB on uneven traffic where it had sent 298 and fallen behind.

**How much may always be uncommitted.** At first 512 KiB; since 97239ac, 2 MiB. That raised the relay's rate to 453,
397 and 437 thousand, and leaves the pace less to say when commits are slow for some other reason than the link. (Run side by side with
uncapped links, 512 KiB against no pace gave 109 to 73, 168 to 196, and 157 to 168 thousand.) The price: five copies
of 2 MiB are too much for 250 Mbit/s, where `--relay-from 1GiB` now changes view again and gets 55 to 85 thousand. By the same
arithmetic, relays would do so below about 100 Mbit/s. A link that slow needs a longer `--timeout`.

**A test that proved nothing.** The story of the pace passed at first because the rule of one large batch at a time was
holding the batches back. It showed when the bound was raised and the count did not move.
