# A Java client, and one list of cases for three clients

Most banks use Java. A third client also made it likelier that the clients would drift apart: a post made in Python already
lost the hold's reference, which the command line kept.

## The Java client

| Question | Chosen | Instead of | Because |
|---|---|---|---|
| Transport for payments | Unary calls, 16 at a time | `StreamTransfers`, as in Rust | An error on a stream does not say which request it is about. Once payments are merged, there are few calls |
| Concurrency | One thread owns the queue and every call's state | Locks | Deadlines, answers and fail-over cannot race. Futures complete in another pool, so a callback cannot stall it |
| When a payment gets its request number | Only when a replica has answered and the window has room | When it is made | A payment that expires in the queue is then certainly not sent. In a shared request that was waiting for a connection, it could not have been taken out again |
| Values | Records | The generated messages | Those have strings for UUIDs, bare nanoseconds for times, and 0 for "none" |
| Feeds | A blocking iterator of pages | A future for each page | A page would be lost if its future timed out. Pulling also gives flow control |
| An outcome that is newer than the client | An unknown outcome | A refusal | `TOO_OLD` was once new, and does not mean that no money moved |

One client, with 20,000 single payments outstanding and its feed followed, made about 130,000 payments a second against six
replicas of a debug build, on a busy machine. In a second run, with a deadline of one second, the primary, then three replicas, and
then all six were paused, and two primaries were killed. Of 2.65 million payments, 52,403 ended as unknown and were resolved. The
receipts, the feed and the balance agreed exactly.

## The list of cases

Each runner could have read the list and judged itself. That is three interpreters, three ways to start and break a cluster, and
three chances to skip a case silently. Instead one program does all that, and a runner only turns a line of JSON into a call.

The faults are arranged so that they do not depend on speed. To kill a primary with payments in flight, the backups are paused
first. To lose an answer, a proxy forwards the request and discards the reply.

Its first run found that the Rust library also lost a hold's reference, and that its error for a refused certificate did not
mention a certificate. It also found a mistake in the test: SIGSTOP returns before a process has stopped, so a payment could
still commit after the backups were "paused". The test now waits until they have stopped.

## Python and a refused certificate

With TLS 1.3 the refusal arrives after the handshake, and gRPC's core logs it as "Corruption detected", three lines for each
attempt, while the caller sees only `UNAVAILABLE`. Matching that text would still leave some lines, and turning gRPC's logging off
would affect the whole process. So the client makes one handshake with Python's `ssl` module before gRPC connects to a replica.
That costs a second handshake for each connection, and gives the alert's name.
