# IDs that were indexed under older rules

**The problem.** Three kinds of old use are not where a repeat looks for them. Levels 1 to 4 forgot random IDs, and so did `id-with-date` ([K25](bugs/K25.md)). The operator's keys from below
level 5 name no bank, so every bank was called a duplicate ([W210](bugs/W210.md)). Without TLS they still name none, and a bank's repeat was paid ([K26](bugs/K26.md)). The commands searched the archive first, and the
server did so for approvals, but a plain gRPC caller was not protected. **Only the chosen design was built, and nothing was timed.**

| Option | Against it |
|---|---|
| Backfill through the log: an entry for each old ID | Billions of entries, a new kind of key that points to another entry, and a job that must finish before the raise. A ledger with an accepted loss in its archive could never finish it |
| Backfill by copying the archived runs into the runs of kept IDs | Applying would wait for a store at the raise, on every replica and in every later replay. A run has no accounts, so it does nothing for K26 or W210 |
| Search the archive before logging | 25 ms for each epoch and payment, and payments would stop with the store. It is the approvals' search, which could outlast any call ([T20](bugs/T20.md)) |
| **Refuse what cannot be checked** | A sender that is affected must name its payments by date, or search first |

## The refusal

`TOO_OLD` was the first idea, since it already means "this may have been paid". But it uses the ID, and the sender's remedy is to send the same UETR again with its date.
`TOO_MANY_UNDATED_IDS` uses no ID, but tells the sender that nothing was ever paid. So there is a new outcome, on the second one's path. Both are now decided once for a whole request,
and are passed to the rules as if the IDs were taken. That took the test of the limit out of each transfer's path.

A payment that is named by its date needs no history: if it was paid under that date and forgotten, the date is too old.

**Who is refused.** Level 4 recorded which senders used random IDs with dates, and earlier levels nothing. So it is those senders, from the time that their first such ID leaves the window, or everybody
if history from below level 4 was forgotten. The operator may have paid for any bank, so its own forgotten IDs affect all. A level 5 state does not say whether a sender's dated IDs were from level 4, and carried, or
from `id-with-date`. The limit's present setting would nearly tell, but it can have been reset. We took the safer side, so some senders are refused needlessly. The status names them before the raise.

**A way on.** At first the only one was the operator's word that it accepts the risk. A test of a migrated ledger then showed that every `mendlog import` was refused until it gave that word, which also exposed
its plain callers again. But the commands already search the archive before they send. So a transfer can now say that it has been searched for, with `id_checked`. The search stays true, because no more IDs are
forgotten under the old rules unless they are in the window, where it finds them. The same mark lets a bank pass on a payment whose ID the operator used. It is a byte before the transfer, since the first byte had no bit left.
Sending it only after a refusal would have reordered a file's lines, so the client first asks whether the ledger needs it.

## The operator's IDs

| Option | Against it |
|---|---|
| Share IDs without TLS too | Doubles that ledger's index, puts its look-ups on the apply thread, and does nothing for level 5 history |
| Refuse all of a bank's IDs that are dated before TLS began | Level 5 did not record when that was, and an undated ID has no date |
| Refuse a bank every ID that the operator had at the raise | Brings W210 to every ledger that has always had TLS |
| **The same, unless some bank's key of that ID is at or before the operator's entry** | A second look-up of each bank's ID, in the parallel stage, on a ledger that was raised or has run without TLS |

A shared use either takes a bank's key or loses to one, so the index can tell the two kinds apart without reading an entry. The operator's posts and voids take none, so their IDs from before the raise are refused too.

The first plan judged a whole batch by the state at its start, since no real primary has callers with and without TLS. But the simulator does, and its model does not know where batches begin.
Outcomes should follow from the entries alone anyway. Such a batch is now searched in its turn, and each request is judged in order.

## What is left

[S60](bugs/S60.md) was one kind of version 7 ID from below level 4, which the commands now log again. A ledger from which TLS is *removed* has only one sender again, whose repeat of a bank's payment is not checked.
Until the raise to level 6, all three bugs remain as they were in 0.5.0. Deleting the approvals' search made that level worse, so it is back ([S62](bugs/S62.md)).

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### IDs from before level 6

`ID_UNVERIFIABLE` is decided with the limits, and claims no ID either. A transfer with `id_checked` is exempt, since its sender has searched the archive.

- **Forgotten IDs.** The raise records when each sender first used a random ID that a lower level forgets. Once the horizon has passed that time, its undated IDs are refused. So are the operator's for that bank, and everyone's if the sender is the operator.
- **Unshared IDs.** The ledger keeps the last position at which the operator may have used an ID without taking a bank's key: the raise, or its last transfer without TLS. If there is one, resolving also looks up the operator's key
  of each bank's ID. A match up to that position is refused, unless it is from level 5 or later and some bank's key of the ID is no later. That excuse does not hold for a bank whose repeat key is also from up to that position, since level 5 gave the operator's second leg no other key.
- **Version 7 IDs from below level 4** may have been forgotten before their dates. The commands read that history, log each such ID again as too old, and then log a raise to level 6 under a client ID that begins with the bytes `early-id`.
  The primary refuses any other raise to level 6. A plan's raise does not count, so until that word the ledger refuses every version 7 ID (`crates/ledger/src/ledger/early_ids.rs`).
