# Never paying an ID twice after the window

**The problem (G1).** [The ID window](id-window.md) forgot every ID, and relied on `created_at` to refuse a repeat. A review showed four ways round that on real
processes: a transfer with no date, `pay --id X --created-at NOW` run twice, `import --new`, and `lookup` exiting with 4 for a paid transfer. The cause of all four is that
the ledger forgot an ID whether or not anything would refuse it.

The rule is now that an ID is forgotten only if a date will refuse it. [docs/design/transfer-ids.md](../docs/design/transfer-ids.md) describes what was built.
**Only the chosen designs were built. Figures for the others are calculated, and the cost on the apply path has not been timed.**

## Where undated IDs are kept

The audit sends hundreds of millions of undated random IDs, at a million a second, with no archive. So keeping them had to cost nothing until something is forgotten.

| Option | Against it |
|---|---|
| A set in the ledger's snapshot | At least 24 bytes of memory an ID, a second insert on the apply thread, and all of it written at each checkpoint. 900 banks with a million each would take 22 GB |
| A second LSM tree, written from the first day | Doubles the flushes, and a dated random ID must probe both trees' runs |
| A key of another kind for an undated ID | The two bits for the kind are used up, and a repeat with a date would need two look-ups |
| Keep an epoch's whole run if it has one undated ID | One import a day would keep 500 MB of filters a day |
| Read the IDs from the log when the epoch leaves | The log may have been pruned by then |
| **A bit in the pair, and copy the marked pairs when their epoch leaves** | Reads the epoch's 6 GB run once more, if it has any marked pair |

A run with no marked pair has its old bytes, so the golden ledgers did not change. The runs of kept IDs are the binary digits of the number of forgotten epochs: at most 13 after a year.
One run for each epoch would be 6,500 filters to probe, and a single run would be rewritten every 80 minutes.

The first plan copied when the horizon moved. But the next checkpoint must list the copy, and the copy runs at the pace of a compaction, so restarts would
have had many minutes of log to replay. It now works one epoch ahead.

**A wrong guess.** We assumed that an epoch behind the horizon is always in runs. The test of timing, run at level 4 with random lags, found an epoch that was still in memtables.
Its undated IDs were free on the slow replica only. That needs epochs of very few segments, but it would have made replicas diverge. Those memtables are now searched too.

## Version 7 IDs from the future, and look-alikes

| Option for an ID that is dated over an hour ahead | Against it |
|---|---|
| `TOO_OLD`, as for `created_at` | One in 64 IDs of 128 random bits looks like version 7, and 99% of those are in the future. They would be refused even with no archive |
| Treat it as a random ID | With a fresh `created_at` it is paid twice, so "a version 7 ID is never paid twice" would need an exception |
| Hold the horizon back until its date | One ID could stop the window for centuries |
| **Keep it for good, as undated** | A sender of such IDs uses up its limit |

A look-alike with a past date, about one in 10,000, is refused once something has been forgotten. Nothing can tell it from an old payment. Proper UUIDs of other versions never look alike.
Our own black-box checker met this: it made IDs of 128 random bits, and two of its payments were refused for the dates 1993 and 2001. Its model of a pair of accounts knows no such
refusal, so those payments now have version 4 IDs. Its other traffic still draws look-alikes, which its full model predicts.

Skipping runs by each bank's range of version 7 dates stays possible. The ranges must leave out marked pairs, or one ID from the year 9000 would widen them, and a run with marked version 7 pairs must then always be probed.

## The refusal at the limit

Refusing the request before it is logged would have been simplest. But the clients merge calls, so dated transfers would have been refused along with undated ones.
An ordinary outcome would use up the ID, and "add a date" could then not be followed for a UETR. So this one outcome claims nothing. That makes it the only refusal that is not final,
and the clients do not report it as `Refused`, after which a caller may pay under a new ID.

Claims are made for a whole batch before it runs. Putting off only the undated ones is wrong: a dated copy later in the batch would take the ID first. So all claims of a sender near its limit wait.

The limit starts at the first `Archived` entry. Starting at the first move of the horizon would let a bank put 4 billion IDs in before it.

## Commands with a random ID

A random ID that was sent with a date is forgotten, and a year's archive has 6,500 epochs to search, at several dependent reads each. No search of that takes seconds, and a
filter over a year's IDs would take terabytes. So the ledger notes when each sender used such IDs. For a sender that never has, there is nothing to search.
Otherwise the command estimates 25 ms for each epoch and ID, and refuses at once if that is beyond its deadline, naming the deadline that is needed. The 25 ms is an estimate
for 32 look-ups in parallel at 100 ms a round trip. They used to be made one after another.

One range for each sender is coarse: two dated random IDs a year apart make the whole year searchable. A list of ranges would help only senders that seldom date them.

`resubmit` used to give an undated transfer today's date. From level 4 that would have made the ledger forget an ID that it would otherwise keep, so it no longer does.

A plain `GetTransfers` still searches only the window, because a kept ID's entry may be in the archive, and a look-up that never needed the archive should not begin to.

## What is left

IDs that were logged below level 4 have no mark, and are forgotten as before. Keeping a whole window of them for good would take 10 GB. The commands search that history.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Undated IDs

From level 5 an ID is forgotten only if a date in it will refuse it. An ID is *undated* if it is not of version 7, or if it is of version 7 and further ahead than a date may be.
Its first entry owns it for good, whether accepted or refused. A `created_at` that is not too far ahead counts as a random ID's date if the transfer has `named_by_date`.
Replay also needs the older rules: at level 4 it always counts, and at level 5 it counts for a sender with the limit `id-with-date`.

Applying only sets a bit, which is stored with the ID's key in the index. A background task copies the marked keys of each epoch that leaves the window to a *run of kept IDs*, one epoch ahead of the horizon.
Until the copy is written, the epoch's own run stays in memory, and only its marked keys count. So no outcome depends on the task's progress.

Two neighbouring runs of one size are merged, and look-ups use the result at once. Checkpoints list a run of *n* epochs only when *n* − 1 more have left the window, so they do not wait for the merge.
There are at most two runs of each size, and none that would be empty. Below level 6 there is no such delay.

The ledger counts each sender's undated IDs. If a request's do not all fit within the limits, those transfers and the rest of their chains are refused.
That refusal claims no ID, so the transfer can be sent again. The IDs of a sender that is near a limit are therefore claimed a request at a time.

The ledger also notes when it was raised to level 4, and each sender's first and last use of a random ID with a date. Only that stretch of the archive
can hold a forgotten ID that has no date in it. `GetTransfers` reports it, with its number of epochs, so that a client can search it or refuse at once.

### Raising to level 5

A primary that offers level 5 does not move the horizon past an ID that the ledger's level would forget and level 5 would keep. That is any entry from below level 4, and any from the time in which random IDs came with dates.

The positions that are in the window at the raise are *carried*. Their keys have no marks, and do not show which IDs are random. So every transfer ID's key among them that is not timely goes to the runs of
kept IDs, and counts toward no limit. A look-up ignores such a key if the ID has a date in it that is too old. So the outcome follows from the log alone (`crates/state/src/index/kept.rs`).
An epoch that left the window before the raise has no carried keys. It gives the same runs whether a replica copies it before the raise or after.
Open holds from before the window have no keys. The ledger records them, and they own their IDs for good, unless a date in the ID already refuses it.
