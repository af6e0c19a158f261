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
