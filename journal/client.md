# The clients and the benchmark

All figures are from one 32-core machine that was shared with builds and other clusters, at a load average of
35 to 65. Compare them within a table only. They say what the client costs, not what the cluster can do.

## When to leave a replica

Every replica forwards to the primary, so a client cannot tell a frozen replica from a healthy one whose primary
has failed. It need not: a request that is sent twice runs once. So it leaves after 200 ms without *any* answer
while one is due. A timeout for each request would also fire in a long queue that is draining well. The wait grows
with the request's size, with the usual silence, and by half after each silence in a row, so that a slow network or
a long view change does not keep clients circling. Across sites that was not enough: see [packets.md](packets.md).

Six replicas, 64 clients, 20,000 transfers a second for 5 s, one process frozen for 2 s; two runs each:

| Frozen | Longest wait | Clients that moved |
|---|---|---|
| A backup | 216, 214 ms | 10, 10 |
| The primary | 209, 226 ms | 11, 11 |

That is a sixth of the clients, as it should be. The view change took less than their patience, so the rest stayed.

**A wrong guess: that an attempt which is given up should be cancelled.** Looking up 10,000 scattered transfers
took a loaded replica seconds. The client cancelled it, started again at the next, and so on through all six until
its deadline: it failed on a healthy cluster. Now an overdue attempt runs on beside the next, and the first answer
wins (9761a84). Writes never had the problem, since they go on committing when their caller leaves. The Python
client, whose calls block, allows more time for each entry instead.

## A storm of dials

After a long run of faults the benchmark was still going minutes after its end, against a healthy and idle cluster.
It had made 743,000 connections, and spent most of its time in the kernel's search for a free port. "Moving
needlessly is cheap" had been true of one move, and not of a client with a backlog. Reading the code gave five causes:

- Each move closed a connection and dialled another. Now a link greets over the last one's connection.
- Callers shared a dial, but when the one that drove it gave up, the next began again. Fifty reads of one frozen replica
  made 301 connections in 0.6 s. Now a dial is a task of its own, and they make one. That brings back the late
  handshake that was removed below; with X25519 it cost little there, and it was not measured again.
- Every unknown outcome was resolved by a call of its own, all at once, and each that ran out of time counted as a silence
  and moved the whole client. Now 32 run at once, and the scrap of time at the end of a call moves nobody. ([Later](backlog.md) they went on the stream.)
- The whole window, 16,384 requests in the benchmark, was sent again at each move. Now it starts again from 32.
- Each client went through all of its queue for passed deadlines every 10 ms. Now a caller may be told 1% late.

The benchmark also gave each request up to four deadlines, and then as many to each batch of voids. Now it has one end.

Six replicas in a development build, 900 clients offering 30,000 a second for 20 s with a deadline of 5 s, and four
replicas frozen about 5 s in. One run each, before and after side by side, at a load average of 65 to 85:

| | Dials | Moves | Whole program | Peak memory | Balances |
|---|---|---|---|---|---|
| Thawed after 8 s, before | 325,323 | 1,242,186 | 35 s | 877 MiB | unchecked: 74,851 unknown |
| Thawed after 8 s, after | 9,070 | 25,661 | 27 s | 619 MiB | all right |
| Never thawed, before | 575,489 | 34,596 | 47 s | 765 MiB | unchecked |
| Never thawed, after | 15,157 | 43,122 | 32 s | 579 MiB | unchecked |

Before, next to nothing was answered after the thaw. The causes were fixed together, so their shares are not known.
Recovery is still not brisk: in a further run, the seven seconds after the thaw answered at most 17,000 a second.

The Python client also dialled at each move, though its blocking calls bound that by its threads. It now keeps a
connection that was greeted and then only slow.

## "Nothing ran" has to be earned

A frozen process accepts connections, and with TLS 1.3 a client hears that its certificate was refused only after
it has written. If a write went out at once, both would have to be called "outcome unknown". So a new connection is
first asked for `GetStatus`. It costs a round trip for each move, and makes "never sent" a fact.

For the same reason, a denial after an attempt that may have run is reported as unknown: a bank can be shut out
between its payment's commit and its retry.

## Nine hundred handshakes at once

With TLS, the benchmark's 900 clients sometimes could not connect in 10 s. Each gave a handshake up after 200 ms and
began another. The guess was that this waste was the cause, so b6dea64 let a handshake run on and used it if it
finished late. That was worse, since it kept more of them going, and it was removed. A profile showed the cause: P-384,
which is the certificate library's default for keys, and which rustls insists on for key exchange whenever both sides
have it. Time for the whole program to connect 900 clients from one core and exit, three runs each:

| | Give a late handshake up | Keep it (b6dea64) |
|---|---|---|
| P-256 certificates, P-384 key exchange | 8.6 to 9.4 s | failed at 10 s |
| P-256 certificates, X25519 | 1.9 to 2.0 s | 1.7 to 1.9 s |
| The same, not held to one core | 0.24 to 0.32 s | 0.52 to 0.60 s |

So `mendlog certs` issues P-256, and replicas offer only X25519 and P-256 for key exchange.

## Merging

There is no timer to fill a batch, which would tax a quiet bank. A payment leaves at once while fewer than 16 requests
are unanswered ([unless answers are slow](packets.md)), and those that wait leave together. One client with 2,000 payments always in flight, three pairs of runs:

| | Thousand transfers a second |
|---|---|
| A request each | 190, 96, 107 |
| Merged | 272, 192, 224 |

`bench` does not merge unless asked, because the load that matters is from banks that send one at a time.

## The library's stream was the busiest bank's ceiling

With 900 unequal clients at 150,000 a second, the largest sends 20,000. The benchmark showed a p99 of seconds with no
pause in the cluster. The first guess was its window of 1,024 requests; sixteen times that changed nothing. connectrpc's
sender has a channel of 32 messages, so a stream passes 32 each time the runtime comes round, and on a thread with 225
clients that is too seldom. The client now supplies the request's body itself, and sends all that is ready as one piece.
Alternating runs of 5 s:

| | p99, ms |
|---|---|
| The library's sender (9761a84) | 457, 3,359, 2,146 |
| One piece (18d2cd9) | 231, 86, 178 |

## A quiet feed

A quiet log, a frozen replica and one that is cut off from its peers all send nothing. HTTP/2 pings find the second
but not the third. Reopening the feed on every silence would find both, but a bank's feed skips others' entries, so it
would search the same stretch again and again. So after half a second the client asks for a linearizable read, which
only a replica in touch with a quorum can answer. The other two were reasoned about and not built.

## An import that can be run again

| Option | Why not |
|---|---|
| A file of progress beside the CSV | It can be lost, or be one request behind |
| A client ID or transfer IDs from the file's hash | Mending one refused line changes the hash, and pays all the others again |
| IDs from line numbers | So does inserting a line |
| IDs from each line's contents alone | Next month's identical payroll is silently not paid |

So a line's ID is its own, or comes from a name that the user must give, its contents, and its count among equal lines.
Each step looks its IDs up before it writes, so that a second run adds no refusals to a log that is kept for good. A million
lines took 5.4 s, and 6.7 s to find already done.

## The benchmark's clock and cost

Tokio's timers tick once a millisecond, and an open loop charges that delay to the cluster. At 20,000 a second against a
server that only echoes, the median wait was 0.88 to 0.96 ms with Tokio's timer, and 0.31 to 0.33 ms with a thread that
wakes the senders every 200 µs (three runs each). What remains is reported as "own delay".

Against that echo, with four threads and before the change to the stream above:

| Load | Cores used |
|---|---|
| 150,000 a second, singly, on 900 connections | 2.7 to 3.4, nearly half of it in the kernel |
| 2 million a second in batches of 1,000 | 1.3 |
| As fast as answered, in batches of 8,000: 8.6 million a second | 3.9 |

The first version of "longest pause" let a request that timed out end a pause, so a dead cluster could never show one
longer than the deadline. Its own test caught that.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### When it leaves a replica

A client uses one replica at a time. It leaves after an error, or after 200 ms without an answer. That timeout grows:

| When | By | Because |
|---|---|---|
| The request is large | 50 µs for each item | Large requests take longer |
| Answers have been slow, or the last attempt timed out | In proportion to recent answers; by half again after each timeout | A slow cluster should not also get duplicates |
| The call is a write, and the replica still answers status calls | 400 ms | The replica forwards writes to a new primary, so only the old primary's clients need to move |
| That status shows a primary and no trouble | Up to 2 s in all | A write can be queued for 1.5 s, and a copy would join the same queues |

It then sends its unanswered requests to the next replica: at most 32 at first, and more as answers arrive. Requests that no
caller is waiting for are dropped. If the next replica has not answered a status call in 50 ms, the client also tries the one
after, and uses whichever answers first. A slow read is left running while the next replica is tried, and the first answer wins.

A feed that has had no message for half a second makes a linearizable read at its replica. If that fails, the replica is
frozen or partitioned, and the feed moves.

### Connections

The client keeps its connection to a replica that it has left. It dials again only if that connection breaks or cannot carry
a status call in 3 s, and never sooner than 50 ms after a failed dial.

Once its first replica has answered three linearizable reads in a row, over about 30 s (`return_after`), the client returns
there and closes its other connections.

### Overload

On `RESOURCE_EXHAUSTED` it pauses for 10 to 250 ms, and halves its window of requests in flight. A bank's share and its rate
limits are the same at every replica, so the client moves only after 3 s of nothing but refusals.

A queued payment that has used over half its deadline is not sent if the time left is less than two recent answers took.

`resolve` puts the client's own transfers back on its stream, ahead of new ones. Other writes are separate calls, of which
32 run at once.
