# The RPC library, and the one call that goes around it

**The problem.** connectrpc serves gRPC and JSON on one port, which the API needs. But with one client thread and
unequal banks, p99 was 50 to 120 ms in runs whose median was 5 to 9, and it was not at start-up or in any one second.

The library reads a stream's body in one task and hands its messages to the handler through a channel that holds
one. Each hand-over goes to the back of the thread's queue. So a stream gets one message through for each round of
*all* the client thread's ready connections, and when a round takes longer than the gap between the busiest bank's requests,
that bank's queue grows although the thread has time to spare. The largest of 900 banks sends about 20,000 a
second, which is a gap of 50 µs. I had first blamed the kernel's table of open files.

**The options.**

| | |
|---|---|
| connectrpc for everything | The above. |
| tonic for everything | Not built. It serves no JSON, and its echo costs no less with one request in flight. |
| connectrpc, but frame plain gRPC `StreamTransfers` ourselves, over the same hyper | Chosen. |

Commit `27f368e` has the first and the last behind a switch. One replica, 40,000 single transfers a second from 150
banks of which the largest sends nearly half; each pair ran at the same time, on a machine that others kept overloaded.

| | Library: p99 ms | Ours: p99 ms | Library: client threads' share of a core | Ours |
|---|---|---|---|---|
| One client thread | 180, 20 | 12, 14 | 57%, 65% | 51%, 54% |
| Two client threads | 48, 14, 44 | 29, 15, 46 | 51%, 90%, 62% | 45%, 81%, 54% |

It saves 10 to 17% of the client threads' time, which alone would not pay for 200 lines. It is kept for the cliff: with two
client threads these runs did not reach it, but losing a site puts half as many banks again on each client thread. Both paths feed one
`Pipeline`, so they differ in framing and in nothing else.

What remains was mostly the kernel's in the profile: a read, a write and a share of a wake-up for each request.

## Bounds

Every byte that a call holds is charged to its caller and to the replica: while it arrives, while it waits, and while
a page of the log waits for its consumer. A stream with 8 MiB under way is simply not read. Past the budget the answer
is RESOURCE_EXHAUSTED, and the last quarter is kept for small calls. The replies to unary reads are not charged once
they have been handed to HTTP/2.

An error ends a stream, as the API says, but the other requests on it get 100 ms to be answered first. Under overload they get 2 s, or
shedding one request would make the client send all of them again ([overload.md](overload.md)).

A stream that has taken 128 KiB yields, so that one bank's run of full batches does not keep the client thread for all of them.
