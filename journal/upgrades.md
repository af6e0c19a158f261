# Upgrading without stopping

**The first stable release is commit c1951b7:** format version 6, wire version 9, level 1. Every later build must read what it wrote.

## The problem

Replicas of different versions refused each other at the hello, the cluster ID was a hash of the format version, and most encodings were
whatever order a struct's fields happened to be in. The format had been broken five times. Receipts needed a sixth change, and a clearing
house cannot stop for one. [docs/design/upgrades.md](../docs/design/upgrades.md) describes the result. These were the choices.

## Where a new cluster's level is kept

| Option | Why not |
|---|---|
| A first log entry | It moves every position by one, and clients and audits expect the first account at position 1 |
| A field of the superblock and of the archive's identity | Every path that replays from position 1 would have to be given it: a start, a recomputed table, a restore, `archive verify --replay`, and a recovery with no superblock |
| The block header's spare bytes | Splicing rebuilds a header from its body and its neighbours, and would have to learn the level too |
| **The top byte of the ledger ID** | Chosen. All of those paths already have the ID. It leaves 56 random bits |

## How an old release learns that it must stop

The first design was one rule: every message carries the highest level that its sender's disk may hold, a receiver adopts it, and a receiver that
cannot stops. It needs no look inside any batch. We dropped it on paper, because of this case: a cut-off primary logs a raise alone, the operator sees a
timeout and rolls the other five back, and the primary's first message after the partition stops all five. So messages carry only a level that has been
applied, and an uncommitted raise is recognized in the batch. That is why a raise is sealed alone: a backup then decodes only batches of one entry.

Even an applied level is not believed from one peer. The natural way to rehearse an upgrade is on a copy of the cluster, and a disk from that copy
could end up in production. So a replica ignores a newer peer, and stops only for three, as it does for forked logs.

We also considered two phases, in which every replica durably promises not to go back before the primary logs the raise. That closes the window
between an offer and the commit. But an abandoned promise needs a way to be withdrawn, and the window only costs the rolled-back replica a restart.

There is no flag to raise the level without a replica. Its replacement need only have joined, which takes seconds, and without a flag the rule has no exception.

## Wire versions

Encoding each message for each link's version would have cost the one encoding that is shared by five recipients. It would also have left frames of
the wrong version in the queue when a peer is rolled back. Existing messages are frozen instead, and a version only adds kinds. The price is that
one new field needs a new kind of message.

## Pinning the format

Hand-written codecs with explicit tags for some seventy types would have been a large change with its own mistakes, and would still have needed tests
of their bytes. We kept Borsh, gave the message kinds explicit tags, and pinned a sample of every message and variant in which every field has a different
value. The test also fails if an enum gains a variant with no sample. The directory and the archive are committed as text, 160 kB together, because
the real files are mostly zeros.

The golden ledger's script is not run again to compare bytes. Its batches depend on the replica's timing, which may change. The tests replay the golden
log instead, which must give the same tables, and restore the golden archive, which must write the same files.

## What testing found

Seed 1021, among the first sixty with mixed releases, started an old release on a newer disk that was briefly unreadable. Once the disk could be read,
the replica reported a wrong directory, and advised the operator to replace it. It now names the missing level. This was fixed before the stable release.

One of the fourteen planted bugs was missed at first: writing a raise before the superblock that requires its level. The test stalled the superblock's write,
and the log already waits for that. The guard matters only while the superblock is being read back, so the test now stalls that.

[The runs with two real binaries](results/2027-01-02-upgrade.md) kept every guarantee, but leave a question about the waits of single clients.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Corner cases

| What happens | The result |
|---|---|
| A replica is rolled back between its offer and the commit | It stops when the raise reaches it, and the others commit without it. If three are, nothing commits until one is rolled forward |
| The raise is in some logs, and not committed | Those disks refuse the old release, and `mendlog status` says that a raise has not taken effect. A later view commits or truncates it |
| The raise is truncated | It stops nobody, because messages carry only a level that has been applied. Once a replica has applied past that place in the log, its disk takes the old release again |
| The old release starts on an empty disk, or on a backup from before the raise | It does not join, hears its peers' level, and stops without writing |
| A copy of the cluster is upgraded as a rehearsal, and has a real replica's address | It is not believed, since it cannot echo the replica's boot ID. One of its disks in the real cluster is too few to stop anyone |
| A replica is rolled back during the founding | It stops if the proposed level is beyond it |
| The old release's `verify`, `inspect` or `recover` meets a newer disk | It names the level that the disk needs, and changes nothing |
| The old release's `restore` or `archive verify` meets a newer archive | It names the level, before it writes anything |
| The new release starts on an empty disk, and its peers are below level 5 | It waits without writing, and its status says why |
