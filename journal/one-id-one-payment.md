# One ID, one payment

**The problem.** [The first rule](undated-ids.md) forgot an ID if any date would refuse it. Tests on real processes paid twice in five ways: a new date ([K24](bugs/K24.md)), a date
from the future ([N4](bugs/N4.md)), an ID from before a raise ([K25](bugs/K25.md)), a ledger that was never raised ([K28](bugs/K28.md)), and a retry by the operator ([K26](bugs/K26.md)).
**Only the chosen designs were built. The figures are calculated.**

## A bank that sends UETRs

At 100 a second, a million IDs last under three hours. So the operator can choose that a bank's ID and date together name a payment. A new control would have needed a codec, a leaf,
a place in snapshots and code in three clients. A limit has all those, and the two-person rule too. It differs from the others in one way: no bank inherits the default, so nobody can weaken all banks with one command.

## Before the raise

| Option | Against it |
|---|---|
| Refuse undated transfers until the raise | Stops programs that worked, and the IDs are forgotten all the same |
| Raise unasked | An old ledger moves its horizon every 80 minutes, so the way back would close at once |
| Search the archive before logging | Payments would wait for a store |
| **Do not move the horizon** | Memory grows until the raise. A level 4 ledger with only version 7 and undated IDs is not held |

## At the raise

| Option | Against it |
|---|---|
| Rebuild all history's IDs from the archive | Unbounded, and applying would depend on a store |
| Keep the window's runs whole | About 100 GB, nearly all of it version 7 IDs |
| Read the window's IDs from the log | It may be pruned |
| **Keep the keys that are not timely** | Some late version 7 IDs come along, and all from level 3 |

Two things were nearly wrong. Whether a key is timely depends on where segments end, so an old version 7 ID would have got `DUPLICATE_ID` or `TOO_OLD` by something that the log does not show.
Look-ups therefore ignore a carried key whose date is too old. And the copy of kept IDs worked one epoch ahead, so a replica could have copied an epoch before the raise, without its carried keys, and diverged.
It now works ahead only from level 5. Below that, a checkpoint may wait for the copy.

## A bank and the operator

| Option | Against it |
|---|---|
| A key of account and ID | A second hash and probe for every bank's payment |
| On a match, read the first entry's account and outcome | The entry may be only in the archive |
| **The operator also claims the bank's key** | It covers all of the bank's accounts, and refusals too |

The first build shared the IDs of voids too. That broke `import`, whose markers are voids that both senders log under one ID. A hold closes only once, so posts and voids need no sharing.
A refusal must count anyway: a bank that was told "refused" may have paid again under a new ID. Without TLS everyone is the operator, so those requests claim one key, and keep their speed.
The replica, and not each client, replaces the operator's duplicate with the bank's entry in a look-up, so existing clients report the first outcome too.

## What the operator sent before the raise

| Option | Against it |
|---|---|
| Add the banks' keys at the raise | Needs the window's log, which may be pruned |
| On a match, read the operator's entry for its account | Any payee could then make applying wait for the archive |
| Check before logging, where a read may wait | A second probe of every ID on the primary's one thread |
| **No bank may use such an ID** | A payment that is passed on across the raise needs a new ID, and so does a bank that numbers its IDs as the operator did |

Batches are resolved ahead of the raise, so a search now records whether it saw the raise, and is repeated if it did not. Otherwise replicas would have diverged.

## Approvals

Only the command searched for a proposal's forgotten IDs. The Python and Java clients have no such search, so the replica now makes it in `Approve`, for every client. A proposal pays nothing, and is not searched.

## What stays open

Each of these has two histories that look the same to whatever must decide, and that need different answers.

| Bug | One history | The other | What could tell them apart |
|---|---|---|---|
| [K25](bugs/K25.md) | A random ID is new | It was paid, and an earlier release forgot it | Only the archive. A search costs 25 ms an epoch, or 160 s for a year, for each payment. Loading those IDs back is possible, at 2.5 bytes of memory for each one ever paid, and was not built |
| `id-with-date` | The operator sends a new random ID for such a bank | The bank paid it, and it was forgotten | The same. This is what the choice means, from either sender. The first date is refused |
| [K27](bugs/K27.md) | A command from before level 3 sends an altered line | A program sends a new payment with a version 8 ID | Nothing in the write: the ID is a hash that does not reveal its name. The headers can, and now do |
| K27, `--never-imported` | The word is true | It is false | The statements, which the flag skips only once they have proved too long to read |
| [W1](bugs/W1.md) | A payee finds a new payment under a random ID | It finds a penny that hides an old payment | Only the archive. Stopping early would bring back [N3](bugs/N3.md), a wrong answer |
| [K41](bugs/K41.md) | A version 7 ID was paid and forgotten | The same 128 bits were drawn at random | Only the archive, which the state machine cannot read. A new `created_at` cannot, since a retry may have one |
