# The ID window

**The problem.** At 60,000 transfers a second the index's filters grow by 8.9 GB a day, so old IDs must be forgotten. But the same index
also held the names of requests for which the table of clients had no room, and every retry was found through it. Dropping a run naively
lets a retry run again. [docs/design/id-window.md](../docs/design/id-window.md) describes what was built.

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
