# A repeat gets its first answer from the replica

**The problem.** After a crash, a paid transfer and a refused one both came back as `DUPLICATE_ID`, and after the ID window both as `TOO_OLD`. Three clients and `import`
each had a look-up and a comparison to tell them apart, and the manual had a fifth version for banks without a client, which disagreed about dates ([Z8](bugs/Z8.md)).
Each fix of a shared or forgotten ID had to be made in all of them. **Only the chosen design was built. Its cost was not timed on real machines.**

| Option | Against it |
|---|---|
| Log the first outcome in the duplicate's entry | Applying would read old entries, perhaps from the archive, and every later payment would wait |
| A flag in the request, off by default | The banks that need it are those that have not read about it |
| The primary adds it to its answer | A new peer message, so nothing at level 5, and the primary does every bank's reads |
| The server's RPC layer makes a second call | The simulator would not see it, streams need code of their own, and the call has two deadlines |
| **The frontend keeps the call open, and asks its own state machine** | A write with a repeat waits for a read index and a read |

A write without a repeat pays for one scan of its outcomes. The frontend already held its request until the answer came, so nothing is copied.

## Two reads

The first read never fails: what it cannot read is `UNKNOWN`. If a look-up of many IDs meets a pruned block, it is halved until the unreadable ones are alone. A second read
follows only if something is unknown, and may use the archive. If that fails or runs out of time, the caller gets the first. With one read, a single old ID in a merged
request would have made every recent repeat unknown while the archive was down.

The second read keeps its progress in a memo, whose key is a hash of the transfers and not of the request. So a bank that crashes and sends them under a new client ID goes on with the same search.

## Wrong guesses

- **That a duplicate can wait for the archive as any read does.** An existing test showed that the new payments in its request then wait too, for four seconds if the store hangs.
  Such a request now gets 750 ms the first time. Its retry, and a request of nothing but repeats, get the whole deadline.
- **That any decided use ends the search for a transfer that is too old.** The test of all histories found the operator told of a bank's refusal from below level 5, where it had an attempt of its own.
  The search now goes on until it finds the caller's own attempt or a payment.
- **That the clients could keep `TooOld` for "cannot tell".** It would then have had two meanings, one safe to pay again after and one not. It now means that the transfer never ran, and the other case is an unknown outcome.

## Before sending

The commands searched history before they sent a chosen ID, since level 5 can have forgotten it. That search and its comparison moved into the same query, as `CheckTransfers`. It used to let a conflict
inside the window go to the ledger, which used up the other IDs of its chain. It now lists every conflict, which also removed the notion of a use that the ledger "would not refuse".

The Rust client still has `find_transfers`, for `mendlog lookup` and for `import`'s search for edited lines. It finds entries, and judges none.

A duplicate *account* is not explained. It moves no money, and `GetAccounts` shows it.

## The simulator's check

It knows nothing of windows or indexes. It asks whether each answer is true of the whole log, whether the caller was entitled to the entry that it names, and whether exactly the right outcomes were explained.
It accepts `UNKNOWN` from any write, so scripted tests check that a healthy replica does not give it.
