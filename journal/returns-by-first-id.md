# Returns by a payment's first ID

A scheme knows a payment by its UETR, which is the hold's ID. A return named the post, whose ID the payee had made up.

## Making one

`GetReturnable` now takes a hold's position too, and gives an `original` with the hold's ID and the post's position, time and amount. The MAC covers whichever ID it is given, and totals are kept
by position, so the two forms share one total. The ledger's rules and the log's layout did not change. Always giving the hold's ID would have been simpler for payers,
but the API had promised that an `original` never changes.

The clients turn an ID into a position. Doing it in the server would have repeated the searches of the archive that `GetTransfers` has, and most returns come after the ID window.

## Finding them

| Option | Why not |
|---|---|
| Read the account's statement from the payment on | A settlement account has millions of lines |
| Keep the returns' positions beside the total | A payment may be returned in any number of parts, so no limit would bound the memory. They would go when the total does |
| A key for each return, by the total *after* it, walked backwards | It starts from the total, which is forgotten. A return on day 29 could not be found on day 31 |
| **A key by the total *before* it, walked forwards from 0** | |

Each return's amount gives the next key, so no count is stored, and only a return costs a key. While the total is known, the walk stops at it. Afterwards it must rule out one more return in every
later epoch, which is slow for an old payment, and was not measured. That is why listing is asked for, and not part of every `lookup`. Returns below level 4 have no keys, since a run's bytes must match the previous release's.

## The period

It is a limit, `return-days`, which reused the controls, snapshots, clients and command of the other limits.

The trap is lengthening it. The ledger forgets a payment's total once the payment is too old, so going from 30 days to 400 would let a payment of 31 days ago be returned a second time.
Each change therefore records the time before which payments had been too old, and those stay closed. Keeping totals for the longest possible period would have cost every ledger thirteen times the memory.
The price is that a mistaken shortening cannot be undone. Shortening also frees all the older totals in one step, whose pause was not measured.
