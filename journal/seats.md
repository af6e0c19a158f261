# Standbys, and seats that change hands

**The problem.** A planned replacement gave up a replica for as long as a rebuild took, and a lost site left four with none to spare. Every feed ran on a voter.

## Joint quorums, or a seat that restarts

The first design had a `Swap` entry that commits on majorities of the old and the new members, with each membership choosing its own part of the log in a view change.
That would have changed `choose`, the commit rule, both kinds of read and `Recovery`. About thirty other places count replicas: clocks, the failure detector, the notary and the archive's turns.

The protocol already survives a replica that goes down and returns with an empty disk. A replacement is exactly that, provided that the old holder is shut out before the new one counts.
So two controls do the job: one vacates the seat, and the second fills it once four superblocks have the first. No quorum changed. The price is a seat that gives no vote for a moment,
which is why a serving member is replaced only beside five others, unless the operator forces it.

The model was run before any of this landed, and corrected the design five times. Its own page has the counts.

| First guess | What was wrong |
|---|---|
| One control, and the successor collects four confirmations itself | A successor that was wiped a year later could never collect them beside three running replicas |
| Store a roster that any peer reports | One disk from a copy of the cluster retired real members for good |
| Doubt a roster if its holder has any cold start that three others lack | It stalled right disks. The roster now names the one start before it |
| A roster is proved by winning a view under it | A claimant that has retired itself is no voter, so nothing compares its log |
| A caught-up replica may ignore those that are not | One survivor that had missed the change campaigned under the old roster, and lost payments. It takes three |

The model found two guards needless: the serial on every message, and the successor's empty mark. Both are kept, since the argument that a replacement is a restart rests on them.

## Two numbers

Sets of replicas are 16 bits in the released wire and disk formats, so numbers that are never reused would have allowed ten replacements. Reusing a number would let a retired machine's certificate
name a voter. So the core keeps *places*, and only `Context::broadcast` and `Members::hear` know *members*. Operators see both numbers, which is the cost. Translating every status and event
into members' numbers was the alternative, and would have left each metric's history split at a replacement.

## Taking a seat

Changing a running process's own number would have needed every owner to reset the right part of its state. The process instead drains its jobs and opens its disk again, by the path that an
unreadable superblock already used. It reloads its state machine, but acks before that has finished. Jobs now carry a ticket, so that a slow call to a store cannot delay the move, or be answered into the new owners.

## What the simulator found

| Seeds | Fault |
|---|---|
| 13 | A member with an unreadable superblock knew no roster, so it ignored the newcomers' gossip and waited for ever |
| 2 | A feed's call was answered twice during a move |
| 1 | A standby that was barred from writing to the archive could never end its own doubt about a store. It may now mend a store, and only takes no turn at uploads |
| 1 | A scrub that was open on a member when it was removed got no answer |
| 1 | A late `Sent`, meant for its seat, kept a retired member from ever pulling again |
| 1 | The leaver alone had recorded its own retirement at a power cut. The others would not count until they had stored that roster, and could not commit it until they counted |
| 1 | The same, with an old disk that skipped storing the roster before that one |
| 1 | A member abstained over its own old roster, although it was already using a later one |

With five voters, 4 of the first 30 seeds stalled with a vacant or unknown seat beside an empty disk: a bare majority starts only if every seat answers. That is now a stated limit, and those runs keep
four sound disks. Letting an empty successor take its seat on any peer's word would fix it, but could spread a copy's roster.

One seed put foreign disks on two voters and two removed members, which then served the foreign ledger. That is the existing limit for replicas with no founding file. The nemesis had stopped counting removed machines, and now counts them again.

## What the review found

[An independent review](results/README.md) broke an assumption that neither the model nor the simulator had questioned: that a peer which is caught up, and can echo our boot ID, belongs to our cluster.
Four machines that were not wiped after a rehearsal formed a view among themselves. The real voters believed their roster and exited as removed, and with no archive the copy's ledger served.
A serving peer's claim is now judged by lineage like any other. The same review found that one copy's addresses were kept for good, that a full disk could never store a new roster, and that a leaver's
last promise could keep it from following as a standby.

## A gap in the planted bugs

`Claims::weigh` doubts a copy's roster in two places: at a member that hears of it, and at the member that holds it. With only the first
switched off, every test of rule 20 still passed. The planted bug therefore switches off both, and neither guard is shown to be tested by itself.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Replacing a member

The primary logs each new roster as a control. A replacement takes two:

1. **Vacate.** The leaver becomes a *retired* standby, which can never be seated again, and its seat is kept for the successor. A replica that knows
   this roster ignores the leaver's votes.
2. **Seat.** Once four voters have the first roster in their superblocks, any primary logs the second, which gives the seat to the successor.
   Every quorum now includes a replica that shuts the leaver out.

A member whose place has changed ends its work, and opens its disk again under a new boot ID. In a seat it starts as *empty* (rule 2), because it knows nothing
of the last holder's promises, and catches up as usual. So to every other rule a replacement is one replica that went down and came back with a new disk.
There are no joint quorums, and the choice of a log is unchanged.

The cost is that the seat gives no vote from the first step until its successor has caught up. So the primary accepts a replacement only if four others
are serving, and only if five are when the leaver is serving too, unless it is forced. A replica is serving only if its disk has acked what was committed when the operator asked. At an odd size a bare majority is too few for a cold start, so it replaces only members that are down, and only if forced. The successor must hold the whole ledger, and the primary cannot be the leaver.

### Learning of a change

A replica may have missed a change, or have an old disk. So once the roster has changed, members tell each other theirs ten times a second, and every message has
its sender's place and serial. A message is dropped if the receiver's roster has another member in that place. A vote, ack or record is also dropped if the
sender's roster is later than the receiver's. A replica does not catch up until its superblock has the roster that it uses, or the one before if its view has not committed the change.

| A later roster comes from | The replica |
|---|---|
| Its own applied log, or a peer that is serving | Keeps it, and stores it once its view has committed that entry |
| Any other peer | Uses it for as long as it hears that peer |
| A disk that may be a copy's | Ignores it if the cluster is running or every seat denies it, and otherwise stays out of view changes, unless it changes no seat |

A copy of the cluster may have replaced members of its own, and its roster could then unseat the very replicas whose disks are right. So each roster names the last
cold start before it. It may be a copy's if three members that share an earlier roster, and have seats in it, all lack that name.
The status then says which members to stop. Only processes that have echoed the receiver's boot ID are believed.

Four disks of a copy can serve among themselves. So while three voters serve under the known roster, news is taken only from a serving voter. And if a serving peer has been through a cold start that the receiver has not, its roster is kept only after the grace period, and only
if no other serving member lacks that start. Addresses are taken from such a peer on the same terms, and from any other only if the receiver has its last cold start.
A voter that lacks a roster's cold start takes it only from a holder of a seat in the roster that it knows, and otherwise waits. With an empty disk, it goes by the roster in its watermark; if all its colleagues there are gone, delete that file.
A member stops counting, even in a running view, once every seat of an earlier roster lacks that start. So it does if a majority of them lack it, and so does a member that still has a seat.
A replica that hears only the copy can still be misled. So if its disk lacks a roster's cold start, it stores that roster only once a hash has linked the two logs. Until then a restart undoes the mistake.
Two members with different rosters still compare the hashes of their logs, so a copy that has forked stops once four of its own roster's voters differ (rule 17). Until then its roster is heeded.

No view may be able to serve without the member that missed a change, so it need not wait for one:

- A successor with an empty or old disk takes its seat if three caught-up voters, or any four, have given or promised it one.
- A member that is not serving takes addresses from a newer member that it cannot yet reach, if that member is on a listed machine, or if its own disk has that member's last cold start.
- Until it has reached a newer member that claims a seat, it stays out of a cold start, unless every seat lacks that roster's start.
- A bare majority (rule 3) does not wait for an answer from a vacant seat.

### Limits

- A member that has an empty disk, or that has no founding file and has missed a cold start, learns addresses only from peers that it can already reach. If those have all been replaced, it needs their successors in its `--peers`.
- Four retired machines that come back together, all with disks from before they were retired, are a copy of the cluster. Only the archive stops them.

`crates/base/src/roster.rs` has the roster, `crates/replica/src/members/` the rules, and `crates/replica/src/replica/moving.rs` the change of place.
