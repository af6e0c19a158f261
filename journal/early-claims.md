# Claiming IDs on another thread

**The problem.** In full batches the applying thread was busy 96% of the time, and a fifth of that went on claiming IDs in the memtable (a quick profile).
[An earlier page](apply-pipeline.md#what-was-not-built) had left claims there, because they depend on the client table, on open holds, on the limit on undated IDs and on where a segment ends.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A second ordered stage, with the rules for claims | It needs the ledger as the previous batch left it, so it cannot run ahead. Every batch would also pay a wake-up |
| A helper that claims while the same batch runs | The applying thread would wait for another thread, which the simulator cannot run |
| Resolving searches the open segment, and applying checks only recent batches | Somebody must still insert the keys in order, and readers would have two tables |
| **Claim early, as a guess that applying checks** | Chosen |

The check is one comparison of pointers. Resolving's list of claims is shared and copied on a change, so any rule that drops or delays a claim makes a new list.
A future rule therefore needs no knowledge of early claims. Nothing waits for the job that makes them, and it starts only when applying has a queue.

Taking claims back is exact, because removing the newest key of a table with linear probing restores the table. Keys that applied batches have added meanwhile are inserted again.
It costs more than the claims saved. A storm of retries could make every guess wrong, so a segment gets no more guesses after its first wrong one.

**So the gain is lost for the rest of a segment** once a request is logged twice in close succession, or a sender is near its limit on undated IDs.

## What it gave

Full batches on one replica [ran at 4.5 to 4.7 million a second](results/2027-01-08-final-comparison.md), against 4.2 to 4.3 before. But bd276b04 was also faster on that host, so the ratio went only from 2.2 to 2.3.
**I had expected 2.6.** Other changes came with it, it was not timed by itself on that load, and I did not find what limits the rate now.
In [a shortened `target`](the-slowest-hundredth.md#the-second-sitting) it took the applying thread from 61% busy to 57%, and the worst p99 from 98 and 96 ms to 86 and 92.

## Checks

The state machine's model tests now claim early at random, also while the horizon moves and beside that limit. Another test replays a log while a real thread claims, and demands the same answers and checkpoints.
Each of the two planted bugs fails it. The simulator's batches are seldom large enough, so it was also run with every queued job claiming early.
All 150 clusters from seed 1390460337000000 kept every promise, through 14,157 early claims and 650 wrong guesses.
