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
and existing clients report the first refusal. The client ID also says which member of each chain failed.
The entries have the time of the last kept one. So a version 7 ID from over an hour after that counts as undated, and is kept for good.

The first build had a bad fault, which three of the simulator's seeds found. After a restore to before the operator's first request, the ledger derived its secret key from the plan's request, which is public.

A restore may be meant to get rid of an entry that stops the state machine, or of an intruder's attachments. So `--forget-refusals` skips the replay, and a missing block ends it without failing the plan.

## What the first version got wrong

It assumed that every refusal could be logged again by itself, and that the restored ledger would judge its ID as the old one had. Independent tests broke both within an hour. Nothing below was timed.

| Problem | Rejected | Chosen |
|---|---|---|
| Unlinked chains were conflicts, and stopped imports ([U22](bugs/U22.md)) | Have clients ignore links, which hides real conflicts. Give every member the failed one's outcome, which is false | The failed member's number is in the client ID. A member whose ID was another entry's is left out, so such a chain can still be called a conflict |
| The restored limit of undated IDs left the ID unused ([V15](bugs/V15.md)) | Have the plan raise the limit and lower it again: more controls, under the two-person rule | No limit while the ledger is closed |
| A transfer dated over an hour after the target got `TOO_OLD`, so its retry was told that its outcome was unknown | Give the entries a later time, which would bring back a wrong clock that the restore was meant to undo | No date is too far ahead while the ledger is closed |
| A late retry took an accepted payment's ID ([W114](bugs/W114.md)) | Keep no `TOO_OLD`: the restored window is older, so it would pay those that were never paid. Remember every accepted ID: hundreds of MB | A second pass, for the IDs that got `TOO_OLD` |
| A plan outgrew one answer of a store ([V21](bugs/V21.md)) | Keep fewer refusals, which pays more of them. Allow larger answers, which lets a faulty store take more of every replica's memory | Read only plans in ranges |
| A paid line took the ID of an identical, refused one ([U22](bugs/U22.md)) | Keep every count of identical lines: a restore that undoes a doubled line would then advise putting it back | Keep a count only with a refused line that has its accounts and amount |
| An import's record of a refused line went with the other markers, which brought [U17](bugs/U17.md) back | Keep any marker whose hold is a kept line's ID: the turn of a one-line file is such a marker | Those records have an amount over 1, as counts do |

## Chains with several refusals

Beside the member that failed, any of a chain's 10,000 members can be `TOO_OLD` ([W220](bugs/W220.md)). Only the last option was built, and it was not timed.

| Option | Against it |
|---|---|
| Split the chain where its outcomes change | A request cannot end with a link, and an unlinked member makes its retry a conflict |
| A bit for each member in the request's number | Wrong again for a chain of more than a few dozen |
| Log the old horizon first | It would also refuse the accepted payments that banks must send again |
| An outcome in each entry | A new layout and leaf |
| **Name the latest member before the window, and the earliest after it** | It relies on `TOO_OLD` depending only on a member's dates |

## What cannot be kept

Take two histories with the same archive, after which every disk is lost. In one a transfer was refused after the last upload. In the other it was accepted, or never arrived. The restored ledgers are
the same bytes, and the bank sends the same transfer to each. It must be paid in the second, so it is paid in the first. Only a store in every commit's path prevents that.
After a hole it is the same: the entries can be read, but their outcomes depend on those that are missing.

Another branch, and a ledger over the limits, could be replayed. That needs a scratch disk as large as a replica's, and hours before a restore can begin, so it was not built.
