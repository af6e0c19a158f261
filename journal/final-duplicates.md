# Making a duplicate final

**The problem ([S61](bugs/S61.md), [S101](bugs/S101.md)).** A random ID that is [named by its date](named-by-date.md) is forgotten after the window, and the horizon then refuses only dates up to its owner's.
A duplicate with a later date, or none, was told of a conflict or a refusal, and its sender paid under a new ID. A queued retry of it was then paid too. A fix for one case of this had already caused another bug.

**The invariant.** An answer that lets a sender pay under a new ID is final: that same transfer is never paid later, however late it is sent again. Those answers are every refusal that uses the ID, and a
repeat of any kind but `UNKNOWN`, `PROVISIONAL` or an accepted `SAME`. **Only the chosen design was built, and nothing was timed.**

| Option | Against it |
|---|---|
| Answer `UNKNOWN` until the owner has left the window | A day's wait for a mistake that could be explained at once. A program that reads only `outcome` would still be misled |
| Hold the horizon back for the duplicate's date | Any bank could lengthen the window without bound |
| Raise that sender's own horizon to the duplicate's date | One slip would refuse all its payments in flight as too old |
| List the names in the ledger's state | A replayed file would put a million rows in every snapshot |
| Let the duplicate take the ID's own key again, in its own epoch | One look-up for everybody. But an undated duplicate in the owner's epoch needs two equal keys in one run, and every look-up would have to choose among owners |
| **A key for the duplicate's name, which only some payments look for** | A second look-up for those, and one more for each undated duplicate |

## How it works

A duplicate *spends* its date, until the horizon passes that. If it is not named by its date it also spends the bare ID, for good, and that counts once as an undated ID. So memory has the window's bound and the budget's.
Nothing is spent if the owner will refuse the transfer anyway, which covers every ordinary retry: the owner is kept for good, or its epoch ends after the duplicate's date.

A spent name matters only after its owner has gone, and that takes a move of the horizon, which already makes every batch in flight search again. So the catalog copies each sender's latest spent date at that moment, and resolving
reads only the catalog. A new payment is dated after that, and makes one look-up even if its bank changes the date on every retry.

| Variant | What happens |
|---|---|
| A later date | The date is spent |
| No date | The bare ID is spent |
| A date without `named_by_date` | Both, since a client may fill in a fresh date |
| The operator, for a bank | It spends and looks for names among that bank's IDs too. If only its own key refuses a leg, it takes that bank's key |
| The owner is an open hold from before the window | The hold can close with no move of the horizon. It has no key, so the duplicate takes the ID's own key |
| A date over an hour ahead, in the ID or beside it | The date is spent for good, and counted |
| No room in the budget | The entry's record is marked, and its repeat is `PROVISIONAL` unless the same transfer was paid |
| `ID_UNVERIFIABLE` | It is not final, so its repeat too names only a payment. It had given a conflict for a paid transfer. `CheckTransfers` makes the full search |
| A restore gives the duplicate up | It is behind [the fence](restore-fence.md), like any transfer from before the opening |
| Level 5, with `id-with-date` | Unchanged, since that level's bytes are fixed |

The answer depends on that mark, which applying sets unless it has the keys. So a case that cannot be made final gives a wait, and not a second payment.

## Finding the first use

A spent name can be refused when its owner is only in the archive, and no date of the duplicate says where. The search goes back from the horizon in growing steps.
Writing the tests showed a second wrong answer in S101's history: if the attempt that was too old repeated a *paid* transfer, the new date was told that it had never run. The search now starts from that attempt's date too.

## What the first version got wrong

An independent test by a model found three faults within half an hour, and the new check in the simulator a fourth.

| Fault | Wrong guess | Now |
|---|---|---|
| [S200](bugs/S200.md): the commands reported a refusal from `CheckTransfers`, which spends nothing | That only a write's answer frees a sender | One function, `withhold_unless_final`, sees the answers of both. A check that is not final says so, and the command logs the transfer |
| [S201](bugs/S201.md): the operator's second leg was a conflict, and the bank's copy was paid | That a bank should still be able to send that leg | The operator's duplicate takes the bank's key. Letting the leg run would pay twice a retry whose debit account had changed |
| [S202](bugs/S202.md): a duplicate that was not final was `UNKNOWN`, so clients repeated the same request for ever | That no new kind of repeat was needed | `PROVISIONAL`. Far dates are now spent too, so it has one cause, and the clients report it as the limit of undated IDs |
| A version 7 ID that was far ahead, and whose owner had been too old, was not kept | That a version 7 ID needs no name | The date in the ID is its name |

## The simulator's check

`check/finality.rs` takes every refusal in the log, and every repeat that a client was told. It checks that no later entry paid the same transfer, and also asks the model whether the transfer would be refused however far the window moved.
The second part is what finds the bug, since a random run seldom repeats a transfer in the short time between its owner's leaving and its own date's. The model has no shared IDs, so only scripted tests cover the operator's legs.

Two seeds with six replicas failed this check before the fix of the far-ahead version 7 ID. In 2362051265000174 the entry is such an ID.
**2237339210000043 was not diagnosed.** It failed at the same line, but the build that replays it is lost, and it passes on later builds, whose histories differ.

## Planted bugs

Of 29 planted bugs about IDs, repeats and the fence, 27 were run. Two of those were missed, both about the raise to level 5: their test runs at level 6, on disks that were raised beforehand.
They now name tests that make the raise. `restore-an-undated-id-passes-the-fence` and `client-an-unexplained-repeat-is-a-conflict` were not run.

## What is left

A second independent test found two answers that still let a sender pay twice: [S220](bugs/S220.md) and [S222](bugs/S222.md). [One owner](one-owner.md) replaced this page's rules for the operator, and for a date without the flag.

`import` leaves a line with `named_by_date` to the ledger. So within the window it reports as paid a line that repeats a payment under a later date, where it refuses any other such line.

The test of whether a request's undated IDs fit still counts its repeats. It is made before any ID is claimed, since a refused transfer must claim none, and the ledger and the index must agree on it. The refusal is not final, and the new transfers pass by themselves.

A retry that changes its date, and that the ledger first sees after the window, is still a new payment. Nothing bounded can tell it from one.
A check that finds a use which has left the window reports it, and spends nothing, since logging that transfer would pay it.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Final duplicates

A sender that is told of a conflict or an earlier refusal may pay under a new ID, so from level 6 a duplicate never runs later. That is arranged among the IDs of its one owner, whoever sent it.
The ID's first use sees to it if that is kept for good, or if its epoch ends after the duplicate's date. Otherwise the duplicate *spends its name*.

| The duplicate | Takes a key of | For | Which then refuses |
|---|---|---|---|
| Has a date in its ID, or is named by its date | Its ID and that date | The window. If the date is too far ahead, as in the next row | That ID with that date, named by it or not |
| Has a random ID, and is not named by its date | Its ID and no date | Good. It counts as one of its sender's undated IDs | That ID, whatever its date and flag |
| Finds no key of its ID among its owner's, because an old hold or the operator's own key refused it | The ID itself, instead | As above | That ID |

If the sender has no room, the entry's record is marked instead. So is that of a transfer that is too old, and has no room to keep its ID.

Every answer that would free its sender passes through `first_outcomes/promise.rs`. It becomes `PROVISIONAL` if the record is marked, or if the transfer has not been logged and its owner's IDs refuse it only for now. The commands then log it.

The ledger keeps each sender's latest spent date, the range of those that were far ahead, and whether it has spent a name with no date. The catalog copies those when the horizon moves, and only transfers within them look a name up.
