# An HTTP/2 server of our own, which was built and not kept

**The server uses the `h2` library.** [own-http2.patch](own-http2.patch) replaces it, and saves 12 to 37% of the client threads' time, which is about 5% of a replica's.
That does not pay for a protocol that faces every bank, and that nobody but its author has tested. It would be worth taking if client threads became the bottleneck,
as they may be for single transfers or 9,000 feeds, and only after an independent review, fuzzing and a timing on a quiet machine.

**The problem.** Client threads took 22 µs for a single transfer, and were the largest part of a replica's time in production. Half was the kernel's: one read, one write and a share of a wake-up.
The other half had no function above 3%. It was cache misses. A connection wakes for one small request, and the request then passed through the `h2` library's buffers, slabs and queues, two tasks,
and our scanner of frames, all of them cold.

| Option | Verdict |
|---|---|
| Keep `h2`, and run the calls in the connection's task | Not built. The runtime was about a seventh of the time outside the kernel |
| Keep `h2`, and take the streams' `DATA` frames from under it | Not built. Two parties would keep one flow control window |
| io_uring for the sockets | Not built. Entering the kernel was 2% of the time, and TCP was the rest |
| **Our own framing, HPACK and flow control** | Built, as the patch |

With the patch, a connection has one task, and reads and writes through buffers that belong to its thread, which are warm. It keeps memory of its own only while its socket is full.
It also removes the scanner, which parses every frame a second time, and the charges for read buffers that a header or a byte of a body can pin.

The price is about 1,900 lines of protocol that face the banks, in place of about 550 that work around the library. The HPACK encoder compresses nothing, so a unary answer's headers take about 40 bytes more.
The library stays for the client, and for telling a refused connection why.

## Runs

One replica took a share of the load, with its data in memory. The machine's load average was about 160, and runs that took turns differed by more than the change. So each pair ran **side by side** on the same ten cores.
These are quick profiles, in ms of the client threads for each second, with the part outside the kernel in brackets.

| Load | `h2` | Ours |
|---|---|---|
| 12,500 single transfers a second on 150 connections | 392 (227), 449 (239) | 247 (125), 395 (179) |
| 125,000 a second offered in requests of 23, with TLS and 225 feeds | 474 (333), 420 (299) | 413 (267), 365 (237) |

So it saves 12 to 37% of those threads' time. I had expected 30%. In the second row both builds fell behind, with waits of seconds, so the pairs did not do exactly the same work. No quiet machine has confirmed these figures.

## How it was checked

- Unit tests use `h2` as the client, with narrow sockets and windows. Others cut hand-written frames at every byte, and change each byte to every value.
- Five of the conformance cases were run, and pass with Rust's, Python's and Java's stock libraries, and Go's library and `curl` work too.
- `h2spec` passes 139 of 145 cases. Two of the others want an error for a stream that depends on itself, and priorities are ignored. Three want an error for data on a closed stream, which RFC 9113 lets a server discard.
  In the last, a wrong preface is answered as HTTP/1.
- The catalog of attacks passes, with one change. `header_table_pinning` expected a refusal for memory, which that attack can no longer use. The patch expects one for its rate, and adds a test that bounds the replica's growth.

## What is left

The kernel's half, which only fewer writes would cut. Unary calls still go through the RPC library, which costs several times what a stream's message does.
