# Keeping refusals through a restore

**The problem ([K30](bugs/K30.md)).** A refusal is final, so a bank may pay again under a new ID. A restore that gave up the refusal freed its ID, and a queued retry was then paid too.
**Only the chosen design was built, and it has not been timed.**

| Option | Against it |
|---|---|
| Refuse every ID from before the restore | Banks must send their accepted payments again under the same IDs |
| Refuse those unless a new flag is set | Breaks every program that follows the recipe |
| Keep the request numbers that were given up | Needs no outcomes, but a queue that resends in a new request is still paid |
| Read the outcomes from the archive | It has them only for finished segments, and the last one matters most |
| A new control for each refused ID | The retry finds no transfer that owns its ID, so every client reports an unknown outcome for good. It also needs a leaf, and code in four verifiers |
| **Replay, and log the refused transfers again** | The plan must load a state, and a feed shows the refusal twice |

No primary logs a transfer while the ledger is closed, so a transfer there can only be the plan's, and no bank can forge one. The request's client ID carries the outcome, so no entry has a new layout,
and existing clients report the first refusal. A chain's members have different outcomes, and so are logged unlinked. A retry of that chain is told of a conflict, and is not paid.
The entries have the time of the last kept one. So a transfer that was dated over an hour after that gets `TOO_OLD` instead, which also uses up its ID.

The first build had a bad fault, which three of the simulator's seeds found. After a restore to before the operator's first request, the ledger derived its secret key from the plan's request, which is public.

A restore may be meant to get rid of an entry that stops the state machine, or of an intruder's attachments. So `--forget-refusals` skips the replay, and a missing block ends it without failing the plan.

## What cannot be kept

Take two histories with the same archive, after which every disk is lost. In one a transfer was refused after the last upload. In the other it was accepted, or never arrived. The restored ledgers are
the same bytes, and the bank sends the same transfer to each. It must be paid in the second, so it is paid in the first. Only a store in every commit's path prevents that.
After a hole it is the same: the entries can be read, but their outcomes depend on those that are missing.

Another branch, and a ledger over the limits, could be replayed. That needs a scratch disk as large as a replica's, and hours before a restore can begin, so it was not built.
