# Who answers a write, and how soon a fail-over ends

**Every replica is a door**, and all of them apply the log, so either the door or the primary could answer.

| | For | Against |
|---|---|---|
| The door, from its own books | No answers on the wire | Every replica looks every request up among its callers; a slow or catching-up door is slow for its banks |
| **The primary** | It knows each batch's callers by place; a door needs no books at all | About 25 bytes a request on the wire |

The number of hops is the same, as the door must otherwise hear of the commit. The second was built first.

## Across sites, both

With sites 10 ms apart, a payment through a far door crossed four times: forward, prepare, ack, answer. But that door has the
acks of its own site and of the primary's after two. So when every round has been slow for half a second, acks go to everyone, the primary tells each
door where its writes are in the batch, and the door answers from its own books. That needs no look-up by name, and the primary's answer still
follows, so a slow door is no slower than before.

| 150,000 a second, 24 s, one run each | p50 | Worst ten seconds' p99 | Reads' p99, ms | The six loops, cores |
|---|---|---|---|---|
| Only the primary counts (until 1911550) | 26.1 | 36.4 | 34.3 | 2.65 |
| **Backups count too** | 16.4 | 22.5 | 31.2 | 2.99 |

Three whole runs of the last code had a worst p99 of 30, 46 and 36 ms, each for the sake of two bad seconds ([performance.md](results/2027-01-01-one-machine.md#the-other-targets)).

Later runs gave 34, 48 and 26, and their ordinary seconds are 17 to 23. What bounds the figure is the one second in which the audit, whose process also makes the delays, collects its garbage.

It makes six times as many acks, which is why replicas that are close do not do it: there it would save one hop of 0.2 ms.

The danger is to reads, since a client may now know of an entry before the primary does. I first meant to have a read wait for all that the
primary had sent. That would stop reads whenever a batch is stranded, as on full disks. So a backup counts no further than the primary has acked
*to it*, and a read waits only for that. It was still not enough: a second reader found that full disks across sites could strand even that
([review.md](review.md)). None of this has been through the model that the plain rules were checked on. It rests on the argument in
[protocol.md](../docs/design/protocol.md), on that reading, and on the simulator, which checks every commit that any replica believes in.

## The fail-over

The baseline paused for under 200 ms, as asked, and yet the second around each fault had a p99 of 440 to 980 ms. The
view change itself takes about 6 ms. The rest was the clients: a careful bank moves after 200 ms of silence, and a 170 ms
timeout plus the backlog was just enough to move all 900 at once, a fifth of them onto the replica that had failed.

Two changes, measured together at 150,000 a second on an idle machine, one run each:

| | Worst second's p99: frozen, cut off, deafened | Longest wait |
|---|---|---|
| Timeout 170 ms; a door that is cut off holds its calls for 4 s | 418, 336, 696 ms | 1,027 ms |
| Timeout 130 ms; it refuses them as soon as it knows | 199, 180, 207 ms | 246 ms |

**Then the thaw was worse than the freeze.** A primary that woke stopped all writes for 470 ms, and once for much longer. I suspected the shedding, and then
the relay. It was the thousands of requests in its sockets, long since answered elsewhere, which it passed on as new. They were logged as
placeholders, which is harmless. But to save a look-up, small requests were searched for in the index *before* anyone asked whether they were
repeats, and each was a hit, and a read, one after another on every replica. Asking first (cb6ae14) took the second of a thaw from 479 ms at p99 to 22 and 29.
Asking at the desk as well cost the primary's loop 6% and gained nothing more, so it was taken out (151517b).

A door first refused whenever it could not hear a majority. A test of a three-and-three split then failed, rightly: no
other door could have served either, and the call would have succeeded when the split healed. It now refuses only if those
that it cannot hear are enough to serve.

A shorter timeout risks needless view changes. A replica's timers stand nearly still while it is itself starved of the
processor, so a stall of the whole machine blames nobody.
