# The ID window

**The problem.** At 60,000 transfers a second the index's filters grow by 8.9 GB a day, so old IDs must be forgotten. But the same index
also held the names of requests for which the table of clients had no room, and every retry was found through it. Dropping a run naively
lets a retry run again. [docs/design/transfer-ids.md](../docs/design/transfer-ids.md) describes what was built.

## What moves the horizon

| Option | Against it |
|---|---|
| Each replica computes it at the end of an epoch, from the log and the policy | Epochs are counted in blocks, which no reader of the log can see. The models, and any auditor, could only say "either outcome is possible" near the horizon |
| **The primary logs each move, and every replica checks it** | One more entry in each epoch |

With the second, both models are exact. They follow the entries, and check each against the promise.

The window could not be part of the geometry, because a replica that starts on an empty directory would then have to be told it. It is logged
instead. We first let the first `SetIdWindow` win whenever it came. But if the founding primary had no flag, one replica that was formatted
with `10s` by mistake would narrow the window years later, on becoming the primary. Now only the entry at position 1 can narrow it.

## Dates

Refusing dates "before the window, or far in the future" is not enough. A transfer dated ten minutes ahead is still inside the window by its
date when its ID has just left, and is paid twice. Adding the allowed hour to the horizon's time would fix that, but would make any window
shorter than an hour refuse everything. So the ledger records the greatest lead that it has actually admitted, and the horizon's time includes that.

The plan said that our clients set `created_at`. That alone would not have kept `--id` and `import` safe: a second run would stamp the day of
the second run. So a client dates only IDs that it makes itself. For a given ID it takes the caller's date, or searches the archive before it sends.
We considered deriving the client ID from `--id`, so that a repeat is a true retry. That does nothing for `import`, whose lines may be
regrouped between runs.

A date in whole seconds takes 4 bytes of the log, and any other 8.

## Clients

| Option | Against it |
|---|---|
| A floor for each client in memory, raised half a window after each request | Visitors have no place in memory, and idle clients would never leave |
| A section of client rows in each index run, saved when the run is dropped | The horizon could not move until a background job had finished, or a lookup would have to know about both places |
| Each epoch's list in that epoch's table, in the archive | A floor decides outcomes, so it must be local. A late retry would search one list for each epoch |
| **One small LSM tree of (client, epoch, lowest, highest), written whatever the horizon does** | 36 bytes for each client and epoch, for ever |

The last gives the floor and the late retry's epoch from the same rows, and moving the horizon changes only a number. It also made the rule
for skipped numbers simpler than planned: they lapse exactly when a higher number leaves the window, which is a whole window and not half.

The tables have no filters. Those would cost 1.7 bytes of memory for each row, for ever, to save a few reads on each new client's first request.

## What nearly went wrong

- A state hash can be taken at any moment. Flushing the clients after the state's lock was released would have given two hashes for one position.
- Claiming an ID comes before running the batch. A duplicate of an old open hold would have claimed the ID, and `GetTransfers` would then have
  shown the duplicate in the hold's place.
- File removal keeps whatever a base checkpoint may list, judging by the schedule alone. By that rule every epoch's run and every old client table
  would have stayed for ever.

## Checked from outside

`ARCHIVE=1 TLS=1 testing/black-box/local.sh` ran six replicas with a window of ten seconds through its kills, wipes and damage. In 280,718
entries the horizon moved 20 times, 2,396 transfers were accepted under forgotten IDs, 4,763 were refused for their dates, and 135 skipped numbers
had lapsed. The model agreed with every outcome and with 51,658 reads.

## Restarts

Loading a full window's filters on one thread made a restart take 56 s, so a checkpoint now loads as independent parts, ten at a time.
Loading lazily would not help: the replay's first transfer needs every filter.
[The measurements](results/2027-01-02-restart-with-a-full-window.md) have a median of 18 s, with a wide spread.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### The horizon

The *horizon* is the end of an epoch. Entries up to it no longer own their transfer IDs, unless those are undated. It moves only by a `MoveHorizon` entry,
which the primary logs in a batch of its own. So anyone who reads the log can recompute every outcome, without knowing about
epochs or the archive. Each replica accepts the entry only if all of these hold, and otherwise gives it `NOT_PERMITTED`:

1. It names the end of a later epoch than the last one did.
2. More than the policy's number of entries follow that position, and its time is at least the policy's age ago. The count is there so
   that a clock that jumps forward cannot empty the window.
3. The log's last `Archived` entry covers a checkpoint that lists the epoch's merged run. Late retries need that run. With no archive,
   this never holds.
4. Its time is the epoch's last time plus the lead of dates.

The policy is 24 hours and 4 billion entries, unless a `SetIdWindow` entry says otherwise. `format --id-window` stores a policy in the
superblock, and that replica logs it when it is the primary. At position 1 any policy is accepted, and later only one that is at least as
wide in both respects. So replicas that were formatted differently still agree, and a mistake on one can only widen the window after
the first entry. A replica whose own policy is not the ledger's logs `IdWindowDiffers`.

An ID is reused only after its epoch has left the window, and no run spans two epochs. So no run has a key twice, and a search that
skips the runs before the horizon finds the live owner. Those runs leave memory when the next segment is flushed, and the disk with
the checkpoints that list them. Only a restored ledger with all its history and no archive keeps them on the disk. The manifest keeps each one's root hash, in its epoch's row.

`resolve` searches the index before a batch is committed. It records the horizon and the last flush of clients that it saw, and `apply`
searches again if either has changed. That happens to the few batches in flight, about twice an epoch.

### Holds

A hold can stay open for 30 days, and owns its ID in every request that begins while it is open. Once the horizon has moved, `apply`
checks each transfer's ID against the open holds. An ID that matches is claimed only when its request's turn comes, since the hold may
close earlier in the batch. A duplicate of such a hold claims the ID only if it must.

The table of holds is keyed by sender and ID. So `GetTransfers` finds an old open hold only if it is the caller's own, or its sender is named.

### Dates

A transfer with `created_at` gets `TOO_OLD` if that is at or before the horizon's time, or over an hour ahead of its entry's time.
From level 4, so does one whose ID is a version 7 UUID with a date at or before the horizon's time, once the horizon has moved. The rest of this section covers both dates.

The ledger keeps the greatest *lead* that an admitted date has had over its entry's time. The horizon's time includes that lead, so it is
no earlier than any date behind the horizon. A dated transfer that is sent again is therefore either in the window, and a duplicate, or too old.
A sender whose clock is fast can make the window up to an hour longer, and never shorter.

`TOO_OLD` comes before every refusal but `DUPLICATE_ID`, also in a chain, because any other refusal tells the sender that no money has moved
under the ID. While the time is in doubt, the primary holds back a request whose date seems too far ahead, as it does one with holds.

The log's time may then be hours behind. So from level 3, if the date is within an hour of the *upper* bound on the time, the primary logs an `AllowDates` entry, which
reaches ten minutes beyond that date, and then takes the request. The log's time does not move, so no hold expires early. The horizon's time covers allowed dates too,
which delays the window by up to their lead. Fast clocks could ask for any lead, so an entry reaches at most 24 hours ahead. A look-up by time finds such a transfer at every time from its entry's to its date.

### Clients

A request cannot run if its name was used in the window, or if its number is at or below its client's *request floor*: the highest number that
the client used before the horizon. That covers every request that has ever run. It is also why a skipped number lapses.

| Kept | Where | Bound |
|---|---|---|
| The ranges of numbers that recent clients have used | Memory, and snapshots | 500,000 clients, and 2 million more ranges |
| Names for which those had no room | The ID index | The window |
| For each client and epoch, the lowest and highest number | Client tables, on the local disk | 36 bytes each, for ever |

At the end of each epoch the clients are *flushed*: each one's lowest and highest number since the last flush becomes a row. A client then
leaves memory if it has not been active in the window, and gaps below a client's request floor are closed. A client that found no room is a *visitor*:
all its requests are in the index, and it leaves at the next flush. With over 125,000 visitors, that comes at the end of the segment.

A client that is not in memory costs a search of the client tables for its first request, once any client has left. So does an unused number below
the highest one flushed. A client that counts upward costs nothing more after that. Each flush is merged with the newest tables, so there
are about log₂ of the number of epochs, and each is a B-tree of which nothing stays in memory.

The client tables are the one thing on the disk that grows with the number of client IDs, so each bank's rate of new ones is limited.
