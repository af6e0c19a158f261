# Whose a transfer ID is

**The problem.** Transfer IDs were one space, and the first entry owned an ID even if it was refused. So a bank could
claim another's ID for nothing, learn from `DUPLICATE_ID` or `HOLD_MISMATCH` that an ID was in use, and read a balance
by finding the amount at which `OVERFLOW` began. The first four tests of `cli/tests/cli/transfer_ids.rs` showed these,
and the payee's view of the payer's request number, on a real cluster before the change.

An ID now belongs to its sender. Three things had relied on one space: the index, look-ups by a payee, and posts.
All times here are from a machine that others kept at a load of about 60.

## The index, and look-ups by ID alone

A payee or the operator often has only the UUID. A hostile bank can pay the payee a penny under the same one, so any
rule that picks one entry can be gamed. The look-up must return them all.

| Option | For a new ID | Why not |
|---|---|---|
| Key by sender and ID, and make the payee name the sender | One key, one probe for each run | `mendlog post HOLD` and `lookup ID` would stop working for payees and the operator |
| A second key, by payee and ID | Two keys | It doubles the index and its filters for nearly all real traffic, and still leads to only one entry |
| Try all 900 banks' keys at look-up time | One key, one probe | 900 probes for each run and each ID that is looked up |
| **Hash the ID, and XOR the bank into the last 32 bits** | One key, one probe | Chosen |

With the last, all banks' keys for an ID are neighbours in a run. The filter and the memtable ignore those 32 bits, so one
probe and one leaf find them all. The costs:

- A bank's key takes one BLAKE3, 111 ns. That is in `resolve`, off the thread that applies the log. A cheaper bijection
  will not do, since a bank could invert it and make its own ID collide with another's. The operator's keys are as they were.
- An ID that another bank has used passes the filter, and costs a read, as a duplicate always did. If all banks counted
  their IDs up from 1, every transfer would. That read can also be timed, which `docs/security.md` admits.

## Holds

A post already repeats the hold's accounts, and only the operator and the debit account's bank can place a hold on that
account. So the ID and the accounts leave at most two candidates, and the request needs no new field.

For those two, we considered a field that names the hold's sender, a rule that prefers one, and refusing the second hold.
A preference leaves whoever reads the feed unable to tell which hold closed. A field burdens every client for a case that
should never arise. Refusing lets a bank block the operator's hold, but only on its own account, where it could void the
hold anyway. So the second is refused, with `HOLD_ID_IN_USE`.

We had assumed that expiries needed no change. But a name can now be used twice in turn, so an expiry that is logged just
after a void and a new hold would close the new one early. The ledger now refuses an expiry whose hold is not yet due.

An open hold grew from 103 to 120 bytes, with its sender and its bank's expiry queue (`costs`, 2 million holds).

## OVERFLOW

Some payment must be refused at 2^63 - 1, and that refusal says something about the payee. So banks are kept away from it.

| Rule | What is left |
|---|---|
| Cap each amount | A chain of 10,000 adds up to any amount, and costs nothing if its last transfer fails |
| Cap the overdraft that a bank can use | A chain can draw on many accounts |
| Cap each chain's total | One account with a huge limit can pay the payee up to the edge, a chain at a time |
| **Cap both, at 2^56** | A bank must empty 127 such accounts into the payee's, for good and in plain view |

2^53 would make that 1,023 accounts, but is only 90 trillion in a currency with two decimals, which is too near the sums
of the weakest ones. A cap on each bank's net position would close the rest, and belongs with net debit caps.

## A payment sent again after a crash

The ledger could itself answer a duplicate with the first outcome. But the answer promises one position for each item, next
to each other, and `DUPLICATE_ID` is in the contract. So the clients do it: on a duplicate they look up their own entry and
compare. They send first and look only then, so a new payment costs nothing more. `resubmit` looks first, for imports.

Two cases were not in the command line's old logic. A look-up that fails is an unknown outcome, whatever its error, where
it had been "never sent" or "denied". And a chain that shares only some transfers with an accepted one is a conflict, where
it had been reported as accepted in part.
