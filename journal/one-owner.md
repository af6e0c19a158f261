# One owner for a payment's ID

**The problem.** The operator's transfer for a bank used its ID twice, among its own and among that bank's, and either could refuse it. Finality was arranged in both, by different code, and a repeat
was explained from the operator's side alone. Six bugs came from the gaps: [S102](bugs/S102.md), S110, [S201](bugs/S201.md), [S220](bugs/S220.md), [S221](bugs/S221.md) and [S222](bugs/S222.md).
The simulator never sent one ID as both, so it found none of them. **Only the chosen design was built, and nothing was timed.**

| Option | Against it |
|---|---|
| The operator names the bank for which it acts | Every 0.5.0 program leaves the field out, so the debit account must decide anyway. A retry that names another bank pays twice |
| Use only the debited bank's key | A retry with a corrected debit account would be a second payment, where every release gives a conflict. Holds, receipts, retries and the operator's look-ups are all found by its own key |
| Key every ID by its debit account | A bank's ID would be free on each of its other accounts, and no old key would be found |
| **The owner decides and promises. The operator's key only refuses** | The operator's transfers still write two keys, and look-ups by ID alone still need repeat keys |

`Ledger::id_owner` is the one function that says whose ID a transfer uses. Claiming, spending a name, and the promise of `CheckTransfers` all ask it, and the search for a repeat covers that owner.
So the operator's duplicate is handled exactly as its bank's would be. That deleted the spending of names among the operator's IDs, the special branch for S201, and at level 6 the operator's uncounted keys for lost duplicates.
Level 5's claims stay, since its bytes are fixed.

The operator's limits, budget and share of the window are charged, and not the bank's. A bank still cannot see or take another bank's ID. Only the operator can take one for it.

## An account that is not open

| Option | Against it |
|---|---|
| Refuse without using the ID | `ACCOUNT_NOT_FOUND` is final in 0.5.0 |
| Let the account spend names, as a bank does | Each account would need bounds in the ledger's state |
| **The account keeps the ID for good, unless a date in the ID refuses it** | 2.5 bytes for each such mistake, under no limit. Only the operator can make one |

Its key is not level 5's. That one can be forgotten, if it was too old at the limit, and an index cannot have one key twice in a run.

## One name for a duplicate

A duplicate that was not named by its date spent both its bare ID and its date, and a named payment looked only for the date. So adding the flag could pay it ([S203](bugs/S203.md)).
Spending the date in one more case would have fixed the reported history, and not an undated retry that gains both a date and the flag. Now a spent bare ID refuses every later use, as a kept ID does, and each duplicate spends one name.
**The cost** is a second look-up, in the parallel stage, for every random ID of a bank that has ever repeated a named payment without its name.

## The check of old history

[S60](bugs/S60.md) needs a pass over the archive, and only two commands made it.

| Option | Against it |
|---|---|
| Refuse version 7 IDs from the raise until the pass ends | A cluster that is upgraded while it serves would refuse payments |
| A limit that says that the pass was made | Level 5 cannot log it, so there is the same gap. It would also need two people |
| A field in `RaiseLevel` | A codec, a leaf and four verifiers, and a primary of 0.5.0 could not say why it refuses |
| **A raise under a client ID with a fixed prefix** | An API caller must read the design page to give that word |

The primary refuses a raise without the word, and the ledger refuses version 7 IDs after a plan's raise. The word follows the pass in the log, so a restore cannot keep one without the other.
`mendlog open` reads the history before it opens the ledger, and only once in a ledger's life. It used to read it after every restore.

## Turning TLS off

Every caller is then the operator, with no author, and a bank's retry was paid again ([S253](bugs/S253.md)).

| Option | Against it |
|---|---|
| Refuse to serve such a ledger without TLS | 0.5.0's manual allows a rehearsal of a restore with `--insecure` |
| Have applying share those IDs once a bank has sent anything | Decoding and early claims decide what is shared before the ledger is known |
| Have each frontend add an author | One that is catching up does not know, and would have to hold writes that it now forwards |
| **The primary adds an author** | After a start of the whole cluster without TLS, it holds transfers until it has applied the log. They could not be answered before that anyway |

## Tests

`id_histories.rs` sends a few IDs again and again through a state machine, by both senders, and knows only the promises. It failed on the old code within four seeds.
It then found [S250](bugs/S250.md), and a repeat that would have stayed unknown for ever: nothing said that the archive had a duplicate which had taken a bank's key. After those, 120 runs of 400 steps passed.

The simulator's operator now has TLS in most runs with a small window, and it and the banks repeat each other's requests. The model predicts every outcome at both levels, and the check of finality asks only the owner's IDs.
That found [S251](bugs/S251.md) at once. A look-up of a shared ID that several entries have taken is checked for what it must have and must not show, and not for its exact list.

## The pass and `id-with-date`

Level 5 forgets a far-ahead ID that the pass logs if both senders have `id-with-date`. The command at first logged it again after the raise, but one that was killed between the two steps never did.
If there is such an ID, it now turns the operator's setting off before the pass, as the raise would. Under the two-person rule that needs approval, so it stops and says so.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### A bank and the operator

Each transfer's ID has one *owner*, whose IDs decide whether it is a repeat (`Ledger::id_owner`).

| The transfer is | Its owner is |
|---|---|
| A bank's | That bank |
| The operator's, with an author, from level 5 | The debit account's bank |
| The same, from an account that is not open | That account. From level 6 it keeps the ID for good, under no limit, unless a date in the ID will refuse it |
| The operator's post or void, or anything with no author | The operator |

Without TLS a request has no author. But from level 6, if banks have used the ledger, the primary gives it one with the serial number 0. So a bank's retry is not paid again after TLS has been turned off.

The operator's transfer for another owner also claims the operator's own key. That leads its look-ups, and refuses its use of one ID for two banks. From level 6 no promise rests on that key, since such a duplicate takes its owner's key too.
The owner depends on the accounts, so its key is looked up again before the batch is applied if the account has been opened since, and is claimed in the request's turn. The operator's repeat is explained by a search of its own IDs and its owner's. Only the operator's limits and share of the window are charged.

Two kinds of the operator's transfers have no bank's key, so a transfer that closes no hold makes a second look-up:

| The operator's transfer | Takes | Which transfers look for it |
|---|---|---|
| Is from before the raise | Its ID at every bank, since its key names no account. Level 6 refuses it instead | Every bank's, on a ledger that was raised |
| Debited an account that was not open | Its ID on that account | Those from such an account. The ledger keeps their set |

A transfer that loses to the other sender is a duplicate, but takes its own sender's key for the window, even at the limit of undated IDs, and from the next transfer of its request on. A bank's random ID that loses on an account that was not open keeps it for good, under no limit, and at level 5 so does the operator's undated one. A look-up shows the earlier entries in its place, at any age (`crates/state/src/state_machine/lookup/shared.rs`):

- **The operator** leaves a *repeat key* of the ID and the debited bank, if its own key and that bank's do not have the same owner, or the transfer's date is before the window. It owns nothing, counts toward no limit, and is kept for good.
  The operator's look-up or search of its own IDs is also that of each bank with such a key. If only some of those uses are remembered, the replica reads the others from the archive, the operator's own included.
  A key does not count if it came from repeating the operator's own transfer from before the raise, which keeps its own outcome.
- **A bank** is shown what the operator sent from its accounts. If none of that is in use, the replica searches the epochs that may have forgotten a use by either.
  If there is none, the ID was taken between other banks. The bank is then shown its own duplicate, and the clients report a conflict.

The operator's outcome may give away the payee's standing. So the outcome's record also has what the debited bank would have been told, and that bank's look-up shows this.
