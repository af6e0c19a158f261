# Listing the holds in a bank's favour

The expiry queues are by payer. A payee that has lost its place needs the holds by payee, and an ordinary hold was to cost no more memory or time.
Only the last of these options was built.

| Option | Why not |
|---|---|
| A second set of queues | About 25 bytes, and more cache misses, for every hold |
| A linked list through the eight bytes freed in each record | No memory, but closing a hold touches two more cache lines. It has no order by deadline, and no cursor that outlives a hold |
| Index only firm holds | The list would silently lack ordinary holds, and every firm payment would pay for a list that is read after a crash |
| Search all holds for each page | 2 million holds of 20 million are 2,000 pages, each a search. A search in turns is also not as of one position |
| **Build one bank's index when it asks** | |

The first call searches the table in turns, and releases the ledger between them. Holds that open and close meanwhile update the same index, so the page is exact at the position where the search ends.
The record has the payee's bank, so the search reads memory in order and looks up no account. A ledger on which nobody lists pays one test of an empty map.

The index is not replicated, and no answer depends on it. It stops taking new holds once it has taken about as many as another search would cost, which needs no clock.
Freeing it then would pause applying, so it drains as its holds close.

Quick profiles of the ledger alone, one run each, with no payments in between:

| Open holds | In the bank's favour | First page | Turns | Median turn | Longest | Next page of 1,000 |
|---|---|---|---|---|---|---|
| 200,000 | About 360 | 0.9 ms | 26 | 32 µs | 48 µs | 6 µs |
| 200,000 | 20,000 | 6 ms | 103 | 52 µs | 0.8 ms | 13 µs |
| 20 million | About 36,000 | 85 ms | 2,583 | 31 µs | 0.7 ms | 16 µs |
| 20 million | 2 million | 789 ms | 10,246 | 74 µs | 0.6 ms | 13 µs |

Not measured: what the searches cost payments on a running cluster, as when 900 banks all list after a restart.
