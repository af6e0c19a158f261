# Reads in one round trip

A read from another site took two round trips: one to the primary, and the primary's round of heartbeats. Once backups committed by their own count, a read at the primary took up to two under load as well,
because its index had to cover the primary's latest shared ack.

## Options

| The reader asks everybody, and waits for | Verdict |
|---|---|
| The primary's commit point | Wrong: a backup may have answered further |
| The primary's latest ack | One round trip only when idle. Under load with a site down, that batch's fourth record reaches the other site two round trips after the read began. Worked out, not built |
| The third lowest ack | The same, since the third is from the primary's site |
| **The furthest record among four answers** | Chosen. Nothing is shown until four have recorded it. A record is a round trip older than an ack, so its batch is committed at the reader about when the answers arrive |

The argument needs neither the primary nor a view. Answers must still come from the reader's view, which costs nothing.

**A forgotten record.** A replica can record a commit, restart from an old disk, and catch up before it records it again. So it never answers less than it held when it caught up.

**Full disks** can leave a batch recorded by some and never committed. The primary's read index settles that, so it stays, and the reader takes whichever answer comes first.
Sending both always would add a fixed cost to every loop, so the primary is left out while a round has finished within the last heartbeat. The same rule covers peers of the previous release, which do not answer.

A replica that restarts uses a read index to learn that a majority has recorded what it applied. The furthest record proves no such thing, so that read always goes to the primary.

In one site nothing changes: two short trips cost less than ten messages.

## Checks

`read_model.rs` tries every order of records, restarts from old disks and answers for one payment, with three, five and six replicas. It finds a stale read if suspects count, if catching up sets no bound, or if three records may show a payment.
It assumes that catching up brings every committed entry, and has no clones.

In the simulator, with sites 10 ms apart and a payment every millisecond, every read through every replica is answered within 17 ms, with all sites up or one down. Up to 3 ms of that is the gap between requests.

On real processes, with sites 20 ms apart and one down, reads' p99 [went from 52 to 29 ms](results/2027-01-08-holds-and-reads.md).
