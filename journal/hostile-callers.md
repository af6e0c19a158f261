# Keeping one caller from harming the others

**The problem.** The memory quota counted only the bytes of requests and answers, and handshakes ran on the threads that
serve payments. An attack benchmark (`make attacks`) showed how much that missed. All figures are from a machine of 32 cores
at a load of 40 to 100, with data in memory, one run each. With no attack, the honest bank's p99 was 11 to 31 ms.

| Attack | Before, one bank, 3 s: peak MiB, p99 ms | After, eight banks, 4 s |
|---|---|---|
| gzip | 3,704; timed out at 2,000 | 93; 27 |
| Calls with no body | 401; 156 | 334; 22 |
| HPACK references | 4,001; timed out | 64; 11 |
| Stalled connections | 3,845; timed out | 418; 38 |
| Full windows | 472; 287 | 379; 15 |
| One byte of body for each read buffer | 550; 89 | 67; 26 |
| JSON of empty objects | 428; 434 | 38; 17 |
| Health watches | 525; timed out | 383; 36 |
| Settings frames | 33; timed out | 42; 16 |
| Unread answers | 156; 72 | 590; 40 |
| TLS hellos, with no certificate | 47; 160 | 37; 14 |

## Options

**Compression: charge for it, or turn it off.** Off. Requests are mostly random IDs, and none of our clients compresses.

**HTTP/2's buffers: reserve the worst case, or count what is there.** Reserving a window of 8 MiB for each of 2,700
connections is 21 GiB, and a window small enough to reserve makes a large request take many round trips. `hyper` does not
show what a stream has buffered, so the server now uses `h2` directly. In three runs at 50,000 single transfers a second
without TLS, the client threads took 1.5 to 1.9 times the driver's processor time, against 1.9 to 2.0 before. The cost of a
bank's turns and frame scanning at the peak was not measured.

**Sharing the pool: fixed shares, shrinking quotas, or taking memory back.** A fixed share for each of 900 banks is under
600 KiB, which is less than one large request. Shrinking quotas alone fail too, since those who came first keep what they
took. So quotas shrink, and the largest holders are disconnected.

**A peer that stops reading: wait for an overdraft, or time the socket.** At first a bank was disconnected only when its
answers overdrew its quota. If the quota refused its calls first, it kept the memory for ever, and which came first was a
race. One short write timeout would cut off a client that is only paused. So there are two: 5 seconds while the bank is short
of memory, and a minute otherwise. Any byte accepted restarts both, so a slow reader stays.

**Processor time: a rate for each kind of frame, or turns.** Rates name the attacker, but each covers one attack. Turns cover
those that nobody has thought of, and cost an honest bank nothing while the thread has room. There are both.

## Wrong guesses

- **A fair queue is not fair until there is a queue.** Handshakes took turns only once their time had run out. Until then they
  ran in order of arrival, and 17 of 40 honest connections failed. Each now yields before its turn, so that the others line up.
- **Yielding after each eviction** made accepting as slow as handshaking, and honest callers waited in the kernel's backlog.
- **Counting frames bounds no time.** One frame of 400 HPACK references costs what hundreds of pings do, and the honest p99 was
  200 ms and more. A connection now yields by the clock, and headers beyond the 32nd count as control frames.
- **Disconnecting a bank is no remedy if it can come straight back.** It then fills its quota again and again.
- **Worst-case fixed charges shut honest banks out.** At about 150 KiB for a connection and its stream, 2,700 of them filled the
  pool, while the whole replica had 185 MiB resident. With the first six of a bank at their usual size, they are charged 215 MiB.
- **Unread requests must not slow down reading.** They counted toward the point at which a stream stops being read, so a bank
  with full windows would have been held to one request at a time.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Connection limits

**Before a caller is known** (`net/handshakes.rs`). Each port has a queue of fixed size for connections that have not
authenticated, and each of those has five seconds.

- TLS handshakes on the client and peer ports run on the `handshakes` thread, which does nothing else. The `--http` port
  has the `monitor` thread. A socket is registered again with the thread that will serve it (`net/security/socket.rs`).
- Handshakes get half of their thread's processor time. Accepting and closing sockets is not throttled, because the
  kernel's backlog is first come, first served, and a full one would lock everybody out.
- That time is shared round-robin at three levels: between the ports; between sources that have authenticated before and
  those that have not; and between source addresses.
- A full queue evicts from the largest group of connections that share a source address and a stage (silent, queued or started).

**Once it is known** (`rpc/connections.rs`). A bank has one set of counters for all its connections: how many there are,
how many calls are open, how fast it connects, and how fast it sends frames that carry no request. The HTTP/2 library
does not report those frames, so `rpc/frames.rs` reads their headers as they pass.

**When the replica is full,** the newcomer is refused, and no other caller's connection is closed. The last quarter of the places is for banks that have
no connection, and the last 64th is for the operator. Up to 16 refused connections at a time are kept for half a second, so that their first call can be told why (`rpc/turn_away.rs`).

**Threads** (`rpc/placement.rs`). There is a client thread for every two cores, up to eight. The first connections share two of them, since a thread that is woken for
less work costs more for each call. Another comes into use for every 96 connections.

Counters cannot cover every way to waste time, such as a message that is slow to decode. So a bank's connections
also share a time slice (`rpc/time_slice.rs`): when all its tasks on a thread have run for 200 µs together, they yield
to the thread's other tasks. So each busy bank delays another's call by about one slice at each step, however many tasks it has.

### The memory quota

All of a bank's connections draw on one quota (`quota.rs`).

| What | Charged | In `rpc/` |
|---|---|---|
| A connection's TLS and HTTP buffers | 64 KiB for each of the first six, and 192 KiB for any more | `connections.rs` |
| What is queued while its socket is not read | 512 KiB | `stall.rs` |
| Buffers that HPACK's table keeps alive | 32 KiB for each pseudo-header beyond eight, or less if they arrived so close together that they share buffers | `frames.rs` |
| An open call of any kind, even with no body | 12 KiB, and six times its headers | `connections.rs` |
| Data within HTTP/2's window that a call has not read | Its size, once it has been copied out of the connection's buffer | `http2.rs` |
| A body that is arriving or has been decoded | Twice its size as JSON, and four times as protobuf | `request_body.rs` |
| A stream of transfers | The message that is arriving, and 32 KiB while a frame is half read | `grpc_stream.rs` |
| A request that the core has, or the answer that a read will have | Its size, and 512 bytes | `dispatch.rs` |
| An answer or a page of a feed, until it is written | Its size, and 1 KiB | `response_body.rs` |
| Headers or trailers that carry an error's text, or end an answer with no body, until they are written | The text, which is cut to 512 bytes, and 1 KiB | `response_body.rs` |

Nothing is compressed, in either direction. Decoding is bounded too: a message's lists may have twice the items
that a valid request can, and JSON is counted before it is parsed. An error may quote a method's name or a JSON string, so a string must have under 2 KiB, and a name over 256 bytes is not quoted.

The banks' pool has 512 KiB for each bank that has connected, up to an eighth of the machine's memory, and always at least 512 MiB. The quota shrinks as it fills:

| Pool in use | A bank may hold |
|---|---|
| Under five eighths | 64 MiB |
| Under seven eighths | 12 MiB, which is enough for the largest request |
| Not all | 1 MiB |

The last quarter of each quota is reserved for small calls. A bank that nears its quota meets three responses, mildest first:

1. **Back-pressure.** A stream that has requests under way is not read while its bank holds half its quota, or
   the pool is nearly full.
2. **Refusal.** A call or a connection that does not fit is refused.
3. **Disconnection.** Answers and window data exist before they can be refused, so they may overdraw the quota. A bank
   that reaches 96 MiB loses its connections, and cannot connect for two seconds. Whenever the pool is over three quarters full, so do
   the banks that hold most, if they hold over 4 MiB.
   Without that, a few dozen banks could fill the pool and keep it.

Refusal alone would let a connection that is never read keep its bank's quota for ever. So a connection whose socket has
accepted nothing for five seconds is closed if its bank is short of memory: its streams are held back, or it has been
refused since the socket stopped. After a minute it is closed in any case (`rpc/stall.rs`). Any progress restarts both
timers, so a slow reader stays connected. A stream that is merely given no HTTP/2 window, such as a paused feed, is not
a stalled connection. It keeps what it holds until the third response applies.

### What is not counted

- The kernel's receive buffers. They fill only while a connection is not being read, and `net.ipv4.tcp_mem` bounds them.
- One message being decoded or encoded on each thread.
- A bank's first six connections are charged for usual use. With every buffer full, they hold under 1 MiB more in all.
- Memory that the allocator has not given back. The attack benchmark measures resident memory, which includes it.
