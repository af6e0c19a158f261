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
