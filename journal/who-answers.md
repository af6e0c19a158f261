# Who answers a write, and how soon a fail-over ends

**Every replica is a door**, and all of them apply the log, so either the door or the primary could answer.

| | For | Against |
|---|---|---|
| The door, from its own books | No answers on the wire | Every replica looks every request up among its callers; a slow or catching-up door is slow for its banks |
| **The primary** | It knows each batch's callers by place; a door needs no books at all | About 25 bytes a request on the wire |

The number of hops is the same, as the door must otherwise hear of the commit. Only the second was built.

There is a third design that I did not build. If acks went to everyone, a door in another site could count four itself,
from its own site and the primary's, without waiting for the primary to hear and tell it. Across three sites 10 ms apart that
would save about 10 ms of 29. It makes five times as many acks, and a read would have to wait for all that the primary has
*sent*, which departs from the rule that was model-checked. It is the next thing to try for `sites`.

## The fail-over

The baseline paused for under 200 ms, as asked, and yet the second around each fault had a p99 of 440 to 980 ms. The
view change itself takes about 6 ms. The rest was the clients: a careful bank moves after 200 ms of silence, and a 170 ms
timeout plus the backlog was just enough to move all 900 at once, a fifth of them onto the replica that had failed.

Two changes, measured together at 150,000 a second on an idle machine, one run each:

| | Worst second's p99: frozen, cut off, deafened | Longest wait |
|---|---|---|
| Timeout 170 ms; a door that is cut off holds its calls for 4 s | 418, 336, 696 ms | 1,027 ms |
| Timeout 130 ms; it refuses them as soon as it knows | 199, 180, 207 ms | 246 ms |

That did not last: see the `failover` runs in [docs/performance.md](../docs/performance.md#the-other-targets).

A door first refused whenever it could not hear a majority. A test of a three-and-three split then failed, rightly: no
other door could have served either, and the call would have succeeded when the split healed. It now refuses only if those
that it cannot hear are enough to serve.

A shorter timeout risks needless view changes. A replica's timers stand nearly still while it is itself starved of the
processor, so a stall of the whole machine blames nobody.
