# What time it is

**The problem.** Holds expire by the times in the log, which never go back. So a primary stamped a batch with the middle of the clocks that it knew, and one wrong clock
did nothing. With an even number it took the lower of the middle two, since a clock that is dragged forward cannot be put back. I thought that erring low was harmless.

**It is not.** On real machines two clocks were an hour slow, and a partition silenced two right ones. Of the four that were left the lower middle was slow, so the log's time stood still for
some seconds. When the partition healed it leapt, and 7,170 holds that had been stamped meanwhile expired early in real time ([witness.md](witness.md)). By the log's own times none was early, which is why the
simulator's checks had never minded.

## Three patches, and why none could be enough

The primary came to remember a silent peer's clock, and to believe whichever of the middle two was nearer to the log's last time (2000cd4). A reader showed that after a blackout
the log is nearer to the slow pair, so it then waited a second after its start for a fifth clock (cf08113). Each was a better guess, and still a guess.

Take four replicas after a long blackout, two of whose clocks say noon and two one o'clock. Either pair may be right, and the replicas see the very same things in both cases.
A hold that is stamped noon is an hour short, if it is one. One that is stamped one o'clock, if it is noon, puts the log an hour ahead: it and every hold of the next hour last up to an hour too long, and with
clocks that say 2099 they never end. A deadline is its stamp and its timeout, so there is nothing else to choose. No stamp is right in both cases, and the only answer that is never wrong is "not yet".

## Two bounds

Stamping too early and expiring too soon are separate dangers, so `replica/src/clocks.rs` no longer picks one time. It stamps by the latest that the time can be, and expires by the earliest.
[protocol.md](../docs/design/time.md) has the rules. These were the choices for when the bounds are far apart:

| Option | |
|---|---|
| The lower bound for both | The bug. It is kept as a planted one |
| Stamp by the upper bound however far off it is, and let expiry wait | Every write is served and none expires early. But two fast clocks spoil the log's times for good, long after they are set right |
| Let the log's time catch up only slowly | It cannot tell a lag from a blackout, after which it must leap. Not built |
| Take the hold, mark its stamp as doubtful, and correct its deadline later | The only one that serves everything. The log and the snapshots would change, and a deadline could no longer be worked out from its entry. Not built |
| Refuse all writes | Right, but stops all payments for the sake of holds |
| **Stamp by the upper bound if it is within 2 s, and otherwise hold back only holds** | Costs time, and leaves nothing behind |

**What it costs.** The doubt needs two replicas out of reach *and* two of the other four clocks wrong in the same direction by more than 2 s. Even then a primary knows the time if the pair is slow and it remembers a
silent one, for half an hour or so, or if the pair is more than 3 s behind the log. While it lasts, a request with a hold in it gets `UNAVAILABLE`, which falls short of "any four keep serving". Payments, posts, voids and
reads go on. If the pair is slow, the log's times and expiries lag by its error. A fifth replica, or one clock set right, ends it at once. Three of five or two of three can be in doubt with a single wrong clock.

**Two more holes showed, with no wrong clock at all.** Gossip says only that a peer's clock is *at least* so late, so late gossip put a new primary's time back. An upper bound needs a round trip, and gossip now echoes
the peers' last. And a machine that is suspended wakes with readings that are old and seem new, since its monotonic clock stood still; it now drops the upper ones. In either case a hold can be delayed by one
re-sending, under a second.

## How it was checked

The simulator now times each expiry by its own clock, until a third clock has been wrong, and one seed in four sets two against two.

| Rule | Seeds of 0 to 399 in which a hold expired early | By more than 0.5 s |
|---|--:|--:|
| The lower middle (20e6129) | 42 | 17 |
| With the three patches (cf08113) | 22 | 8 |

The two bounds (9d1a37b) passed 5,000 fresh seeds, in which 311,127 expiries were timed and a lasting doubt arose 119 times. They have not run on separate machines.

The echo, the dropping of readings, the limit of 2 s and expiry by the lower bound were each taken out, and a story in `survival/clocks.rs` then fails. At first two did not. Nothing had a hold come due while the bounds
were apart, and the story of old gossip told it to a sitting primary, whose time never goes back anyway. Two stories also counted entries to find an expiry, and took a retry's placeholder for one; they now count open holds.

The story of cf08113 was read afresh. It fails on the lower middle, as it should, but it brought the last two replicas back 700 ms into a wait of a second, so it showed the patch and not the promise.
It would also have passed had its hold been refused, and now asks that it was accepted.

## A pause that a step back hid

Two seeds in 100,000 (1798826599147 and 1798826619746, on bc1841c) expired a hold 200 and 533 ms early, with only one clock wrong when it was stamped. In both, the primary was suspended for 0.6 s with its monotonic clock
standing still, and its wall clock was set back meanwhile. So the wall clock had not gained, and it trusted readings that were 0.6 s old. The hole was an old one: it needs the primary to be in office when it wakes,
which [a longer timeout](stalls.md) made likelier. A step either way now drops the upper readings. With that change alone both seeds pass, and a story that cut a hold short by 2 s passes too.

**I then wrote off the case where both of a machine's clocks stand still,** as harming only what it stamps on waking. The next 100,000 seeds showed otherwise (1798827744872, on 8809c0e). A replica paused for 977 ms
was set back by a second, and so saw no step. Two peers fell silent, and it went on running their old readings on, which made them two more slow clocks. It became primary three seconds later, and cut a hold short by 184 ms.

My first cure (ca069fa) dropped all upper readings once two peers had said more than theirs allowed. A checker broke it twice: with a replica that had no earlier readings of those peers, and with two racing clocks, beside which
only 14 holds of 30 were answered. The simpler rule is the sound one. A clock that stands still can only make a reading too early, which is harmless in a lower bound. So **only lower readings are remembered**; an upper one counts while its
peer is in touch, and has not belied it. It lapses after 2 s in any case, since the next checker found that a peer who comes back is in touch before it gossips. The price is that with two replicas down, two *fast* clocks put the time in doubt, where memory used to settle it. Two slow ones still do not.

**What is left.** A primary that wakes so may stamp a hold before it has read its peers' gossip, or found them silent. That takes 0.4 s, or at worst 2. Only a round trip after each hold's arrival would be proof against that, and it would double the wait of three payments in ten.
The other way is the deadline that is corrected later, in the table above. Neither is built; [the promise](../docs/guarantees.md#time) now names the case. And a hold that comes just as the readings are dropped waits 0.8 s, to be sent again.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Two bounds

The primary stamps each batch with a time, and logs an expiry for each hold whose deadline has passed. Replicas apply only
those logged times, so they all agree. A hold expires early in real time if it is stamped too early, or if it is found due too
soon. No single estimate of the time is safe against both, so the primary keeps a lower and an upper bound.

Two clocks of six may be wrong (two of five, or one of three). So at least one of any three is right, and:

- **The lower bound is the third fastest clock.** A hold expires when this bound reaches its deadline.
- **The upper bound is the third slowest clock.** A batch is stamped with the later of the two bounds, and never with a time
  before the log's last.
- **If the bounds are more than 2 s apart, the time is *in doubt*.** A request that contains a hold waits, and gets `UNAVAILABLE`
  once the doubt has lasted a second in total. Other requests are stamped with the lower bound. So the log's time is never
  more than 2 s ahead of a right clock.
- **The log is evidence too.** A clock that is more than 3 s behind the log's last time must be wrong. It is left out of the
  lower bound, unless three clocks are that far behind.

### Reading a peer's clock

Replicas exchange clock samples in their gossip, and each sample echoes the last one received. So a peer's clock is also known
only as an interval. It reads at least what its sample said, and at most what it read when our echoed sample arrived. The
upper value is advanced by our monotonic clock, allowing for a drift of one part in a thousand. The lower is not, since a gain of that one clock would make every peer seem fast. Network delay can therefore widen
the bounds, but cannot move them past the true time.

- A sample counts only while its peer is reachable, and the ping that it echoes is under sixteen timeouts (2 s) old. An older one may be from when that clock was
  wrong, and other clocks may be wrong now. Instead a replica remembers the lower bound itself, which stays true, and advances it by its monotonic clock.
- A machine's monotonic clock can be wrong together with its wall clock. So that memory counts only as a reading of the replica's own clock, and two peers' clocks must confirm it.
  A replica with a slow clock can get that from two right ones. If its bound is over a second above what the clocks now give, it tells its peers.
- If our wall clock jumps against our monotonic clock, the machine may have been suspended. The upper readings are discarded.
- If both clocks stood still, nothing shows it. So an upper reading is used for at most sixteen timeouts, and only while its
  peer is reachable and has sent no sample that contradicts it.

### Restarts

A replica notes its lower bound on its disk when it begins to serve, every 5 s while a hold is open, and otherwise every ten minutes, with the kernel's boot ID and uptime
(`crates/cluster/src/time_note.rs`). The next process starts with that bound as its memory. If it runs on the same kernel and with the same offsets of its
time namespace, it adds the uptime that has passed, less the allowance for drift. A memory that is above the upper bound is dropped.
So after three clocks were fast, correct them and run the cluster for ten minutes: until then, a note can count as a wrong clock.

### Exact bounds

By the log's own times, a hold never expires early, whatever the clocks do. In real time:

| Situation | What holds |
|---|---|
| At most two clocks are wrong at a time, through any restarts and partitions. A clock is right once it has been within 250 ms for seventeen timeouts (2.2 s) | A hold is early by no more than the right clocks differ, plus 50 ms |
| Five or six replicas are reachable, and at most two clocks are wrong or have an unconfirmed step | The time is never in doubt |
| Only four are reachable, and two of them are wrong in the same direction by about 2 s or more | The time may be in doubt, because nothing need show which two are wrong. Requests with holds get `UNAVAILABLE`, and the rest are served. That includes dates up to an hour ahead of the log's time, and from level 3 up to a day. If the two are slow, expiries and the log's times lag by a thousandth of the time since the clocks agreed, plus the time that those two were down if both their machines have rebooted, and at most by their error |
| A replica is suspended with both its clocks stopped | It counts as one wrong clock. No hold expires early, and no late post is accepted |
| A machine's monotonic clock gains more than a thousandth | It counts as one wrong clock. No hold expires early, even if it is the primary's |
| Three or more clocks step forward by over 60 s while their machines stay up | No hold expires early. With four or more, the time is in doubt until the operator corrects them, or confirms them with `mendlog accept-time`. The same follows if five virtual machines are paused together for that long with all their clocks stopped, and then have their time set |
| Three or more clocks are over a day fast, at a start or later | Nothing expires, until the operator corrects them or accepts the leap |
| Three or more clocks are wrong in any other way | Holds can expire early, and later holds wait until real time has caught up with the log's time. The status then has a warning |
| Writes are refused | Nothing expires, because an expiry is a write |

While the time is in doubt the primary logs `ClocksDisagree`. Starting a fifth replica, or correcting one clock, ends it.

A refusal ends its stream, and the Rust client merges calls and retries refused requests first. So payments can be delayed by
holds that go through the same `Client`. A bank that must keep paying through such a period should use a separate `Client` for holds.
