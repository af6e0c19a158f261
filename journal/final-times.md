# When a time is final

**The problem.** An export of the balances at a cut-off lacked a payment from 0.2 s before it ([U28](bugs/U28.md)). The payment had been stamped, and had not committed. [The design page](../docs/design/time.md#reads-by-time) has the result.

## What shows that nothing more can get a time

| Option | Why not |
|---|---|
| The caller's clock | It was the bug: 3 s fast was enough |
| The primary says how far its clock has got, with nothing in flight | Nothing records that promise. The next primary may stamp earlier, with the lower bound while the time is in doubt, or after the clocks have been stepped back |
| Wait a margin beyond the cluster's lower bound | It holds only while at most two clocks are wrong, and not for a primary that has been suspended |
| Log an entry every second | 86,400 blocks a day on a ledger that nobody uses, with their archiving |
| **Wait for an applied entry with a later time, and log one on demand** | Chosen. The log's time never goes back, in any view and whatever the clocks do |

These were compared by reasoning. Only the last was built.

## The entry, and the request for it

A new control would need a level, and would leave ledgers at levels 5 and 6 with no answer. `AllowDates` with a date of 0 changes no state at any level that is served, and every client can show it.
A replica asks for one with a `ForwardChecked` that has no requests, so there is no new wire version. A primary of 0.6.0 ignores it, and the read then times out unless something else is logged.

The primary logs one only if the log's time is 500 ms behind. So a busy ledger logs none, and an auditor who asks in a loop adds two blocks a second.

## A time in the future

`statement --until` of tomorrow used to answer "so far". Keeping that was the first idea. But its JSON, `find` and the API have no such label, and a caller with a wrong clock or time zone does not know that it has asked about the future.
So a time more than a call's timeout ahead is refused, as `INVALID_ARGUMENT`. `FAILED_PRECONDITION` would have sent a feed's consumer into its procedure for restores. A time of 2^63 - 1 or more means no end.

Refusing such a time in `GetLogPosition` too was a mistake, which the clients' conformance cases caught. The libraries of 0.6.0 ask it about a hold's deadline, to learn whether that has passed.
Its answer has always been final only if it is below the end of the log, so it gives that end. The commands and the Rust client's `position_at` fail on such an answer.

While a ledger can load, old times are open too. Only those before the last loaded transfer are final.

Look-ups by ID in a range of time do not wait. Clients search a day either side of an ID's date, and "not found" never says that a transfer will not run.

## Costs

- A read of a time after the last entry waits for one commit, and for up to half a second more on a quiet ledger.
- A ledger that can log nothing, as when its disks are full, cannot answer for a time after its last entry.
- A read can now add an entry to the operator's feed.
