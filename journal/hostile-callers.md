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
