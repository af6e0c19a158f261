# Limits on banks, and fair expiry

## The problem

A bank with a certificate could open holds of 1p for 30 days at 320,000 a second. Holds live in memory on every
replica, so all six would have run out together in half an hour. When 2.4 million holds fell due at once, another
bank's hold was still open 5.9 s after its timeout, because all holds shared one queue, ordered by deadline.

## Where each limit is enforced

| Option | For | Against |
|---|---|---|
| Flags on each replica | No new kind of entry | A hold limit decides outcomes, so replicas with different flags would diverge. A change needs six restarts |
| All in the ledger, as outcomes | Exact, and the same after a fail-over | A flood would still be logged, which is what the rates are there to prevent. It would also use up the IDs of payments that were only early |
| **Values in the log; holds in the ledger; rates on the primary** | A refused request costs no disk | The buckets start full in each view |

The values are set by *controls*, a family of entries that later instructions from the operator can join. One entry
sets one limit, so a new limit is one more number, and two operators who change different limits cannot undo each
other. Until now an entry that did not decode only held its place. With kinds being added, an older replica would have
skipped a control and diverged, so an unknown kind now stops the replica once it is committed.

The existing `Allowance` was not reused for the rates. It has no burst, wakes the replica when it refuses, and fixes
the cost at the old rate, so a bank would have stayed blocked after the operator raised its limit.

A refusal for a rate cannot promise that nothing ran: a replica sends a slow write to the primary again, and the second
copy may be refused while the first is in the log. So the message asks for the same request again, as overload does. A
retry of a request that has been applied is looked up before it is refused. The simulator's test of that needed a full
table of clients, since only then is memory unsure whether a request has run.

A client ID is new if the table of clients lacks it. That alone would count every request that a client sends before
its first is applied, and every request for ever once the table is full. So the primary also remembers up to 2,048
recent IDs for each bank.

## Many banks together

A limit for each bank bounds 900 banks at 1.8 billion holds, which is no bound. A total alone would let ten banks shut
everyone else out. So a hold is refused only when the total is reached and the bank is past its reserve. Memory is then
bounded by the total plus the reserves. Dividing the total equally was rejected: 22,000 holds each would not last the
busiest bank half a second.

## Expiry

| Option | |
|---|---|
| One queue, and expire faster | The operator has no limit, so no speed is enough |
| One queue, and sort overdue holds by bank as they are found | It must walk past the whole backlog to find the other bank's hold |
| **A queue for each bank, taking turns in each batch of 2,000** | The lengths of the queues are also the counts that the limit needs |

The operator's holds have queues of their own, by the debit account's bank. In the simulator, with 40,000 holds due and
commits of 80 ms, another bank's hold expired under 250 ms late. Serving only the longest overdue queue made that 1.49 s.

The queues cost time and memory. These figures are from `ledger/examples/costs.rs`, with 2 million holds spread at random
over 900 banks, which is the worst case for the cache. They are the medians of two runs each, at a load average of 78 on 32
cores. "After" also includes keying holds by their sender, which adds a look-up and was not measured apart.

| For each hold | Before | After |
|---|---|---|
| Memory | 105 bytes | 119 bytes |
| Open | 0.35 and 0.56 µs | 0.89 and 1.18 µs |
| Post, in random order | 1.9 and 1.9 µs | 2.2 and 2.8 µs |
| Find and expire | 0.46 and 0.68 µs | 1.4 and 1.8 µs |

I guessed that finding each queue's first deadline at every change was most of that, and cached it. Any gain was lost
in the noise.

## Under attack

Six replicas with TLS and their data in memory, one hostile bank, and an honest bank that makes 1,000 calls a second. The
machine's load average was 57 to 103 on 32 cores, and large requests still waited in one queue for all banks. Where
there are two figures, they are from two runs. No honest call failed in any.

| Attack | Largest replica, MiB | Honest p99, ms | Latest honest expiry, ms late |
|---|---|---|---|
| None | 68, 72 | 15, 5 | 53, 53 |
| Holds for 30 days, without pause | 599, 616 | 192, 128 | 114, 80 |
| About 2 million holds, due together | 427, 438 | 53, 167 | 115, 79 |
| 3 million of the operator's, due together | 590, 590 | 146, 152 | 85, 104 |
| Payments, with the rate lowered to 50,000 | 184 | 32 | 59 |
| A new client ID for each request | 107 | 27 | 68 |

The floods of holds missed the aim of 50 ms. In the second run, single payments had a p99 of up to 193 ms while requests of
10,000 were arriving, 19 to 22 ms after those had stopped, and 30 to 69 ms while the holds expired.
[hold-floods.md](hold-floods.md) has the causes.
