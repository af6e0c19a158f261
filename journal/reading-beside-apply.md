# Reading beside apply

**The problem.** An answer is the ledger at exactly one position, and one thread applies every payment. Whatever a
query does under the ledger's lock, payments wait for.

History is easy, since it never changes: a query notes the position, and reads up to it with no lock. Balances do
change, and one call may ask for 10,000 of them.

**The options**, each timed on 10,000 random accounts among 40 million, on a shared and busy machine:

| | The lock is held for | |
|---|---|---|
| One visit | 3.1 to 3.6 ms | de99c6b |
| A rehearsal in short turns to warm the cache, then one visit | 2.1 to 2.6 ms | f3ad052 |
| Turns of 256, then again those that batches named meanwhile | 88 µs a turn, 132 at worst | kept |

We expected the rehearsal to take away most of the time, and it took away under a third. The last turn of the third design
grows with what was applied during the query. No batches ran in this measurement; at 150,000 transfers a second it would have about a
thousand names to check. Past 20,000 it reads everything again, and so is never much worse than the first.
