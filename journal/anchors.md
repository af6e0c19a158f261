# Anchors, and one function that decides who may serve

**The problem.** Fourteen open bugs lost payments or made a second ledger. They had one cause: a copy of a replica's files was allowed to serve, so each rule had to guess whose evidence it held.
The cold start had grown homes, enquiries, checked stores, marks, waivers and notes of peers' stores, and three fixes in a row each caused the next bug (W280, W302, W310).
A design review proposed machine IDs, seals and anchors, and checked them in a model in which a start and a write were single steps. This page is about the anchors and the gate.

## The register

| Option | Why not, or why |
|---|---|
| One conditional append to each of a majority, as the model had it | It is enough to order a start and a fence. It is not enough to say which record is newest when a write has reached only a minority. A change of the set that reached one anchor could later outrank a change that had succeeded, and lead a start to a set that had missed a fence. A second site's failed start could likewise outrank the first site's list of machines. Both were found on paper while writing the reader |
| Order by a counter in the record | A writer that keeps failing on one anchor keeps raising its counter on another |
| **A promise and then the record: Paxos, with each bucket as an acceptor** | Chosen. It costs two objects for each write, and three or four for a change of the set |
| A directory of objects for each anchor ID | Two founders would draw different IDs, and never collide. With one sequence for each bucket, the first put decides |

The review asked a writer to wait until listings show its record last. Here it reads the record back by name, and requires only that no later one is listed. Numbers have no gaps, so a stale listing makes the create fail.
A store whose listings lag is still held up by the comparison of its log.

A seeded test runs 3,000 histories of 30 writers, with stale readings, cut writes, late puts and changes of the set. Each record that succeeds must descend from the last that did.

## The set is not in the log

The plan for level 6 had the log record the set. It already records the stores, and that is all that a start needs from it: whether there are anchors at all, and that its majority includes a store that the ledger still uses.
A second copy of the set would have had to agree with the first at every crash.

## Level 5

The review had the first records written just before the raise, and any earlier cold start refused. But a rolling upgrade can pause for days, and a ledger can stay at level 5 to keep its way back.
So the primary founds the anchors as soon as it serves, and a cold start at level 5 may use them under stricter terms: every store answers, and a majority of the machines are listed in the record.
What the older release can do meanwhile, after a rollback, is move the cluster or restore it. A restore leaves `superseded`, which is still read. A move leaves a numbered home, so the record keeps their count.
This was reasoned and simulated, and not put in the model.

An older primary counts any peer that names its view as one that has not moved. So a replica that is not cleared names its view in a field which that release ignores. A new message would not have crossed a link of wire version 13.

## What stayed

- **Revocations.** Another log in a store must now halt a running cluster, and the old way of ending a clearance does that, for older peers too.
- **The comparison of a store with the log,** including earlier incarnations. The review would have used the audit alone, which would have reopened the bugs about stores that a plan never read.
  Each process now compares for itself, so nothing about a store is passed between replicas.

## Wrong guesses

- That a sole anchor could be dropped during a start. That is the waiver again, under another name.
- That a running cluster could refill an emptied anchor of two unasked. It is safe if either `--gone` or the declaration of a lost anchor is true, but the model's rule was kept, and the status asks.
- That the status could name `mendlog recover` for a sole store that is merely down. The simulator's check against last resorts refused that.
- That `enrol` could keep a fresh reading of a bucket when it failed. A caller that went on could then write after a record that it had not seen. The register's random test found that, at seed 9, after the change had landed without it. The primary gave up at that error, so it was not exposed.

## Costs

- One replica must reach a majority of the anchors. Before, each store had only to answer some replica.
- A full or read-only store holds up a cold start, unless there are three anchors.
- With three anchors and a silent store, a cold start takes five seconds longer. It then does without that store unasked, where 0.5.0 waited. So machines that were all rolled back can miss a payment that only that store has, until it answers. That was [undone](every-store.md).
- A cluster of one, or any stopped cluster, cannot change a store's URL without a plan.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Anchors

The *anchors* are the archive's stores and, optionally, a third bucket that holds no data. Together they hold one *record*: the incarnation that may start, its last cold start, its members' machines or addresses, and the set of anchors.
A cold start and a plan each replace the record in a majority of the set. Any two majorities meet, so the later one sees the earlier. With no archive there are no anchors, and a rehearsal touches none.

Each anchor is a sequence of numbered objects that are only ever created, and only its last counts. The anchors are the acceptors of single-value Paxos. A writer appends a promise directly after the object that it has read,
and then its record directly after that promise. So a stale listing or a late write can make a writer try again, but cannot hide a record.

| An anchor | Then |
|---|---|
| Answers a put with a timeout or a conflict | The writer reads the object, and compares it with its own, which has a nonce |
| Is full, read-only or down | It is no answer |
| Has a last object that cannot be read | It is no answer. The object before is never used, since the last may be a plan's |
| Has been emptied | It is no answer, and returns only with a new ID, as a change of the set |
| Has the right ID at another URL | It is no answer, since it may be a mirror. A cluster that is serving records the URLs that its voters use |
| Accepts a second create of one key | It is not made an anchor |

The set changes by a *joint* record, which needs a majority of both sets, and then a record of the new set alone. Any writer finishes a change that it finds, and the first set is founded in the same way.
The primary adds a store once every peer has it and it has agreed with the log. No replica uploads to a store until the log or the anchors name it, so a plan knows of every store that may hold payments.
The primary also removes a dropped store, replaces an anchor that has lost its records, and rewrites the record once a day.
An anchor that has an older record than the others is given the newest, as a late put by its writer would be. A start writes only to the two stores if both count, so a third anchor that hangs on puts does not delay it.

`mendlog anchor drop` leaves an anchor out without a majority. A cold start must keep half of the set, a store that the log records, and a majority of the rest, so two ledgers would take two opposite declarations.
A cluster that is serving may drop any anchor, and so may one whose log records no store, since that could as well start without an archive.
<br>`crates/archive/src/anchor/`; `crates/replica/src/archive/anchors.rs`.

### Below level 6

The release of level 5 ignores the anchors. A primary of this release founds them as soon as it serves, and the raise to level 6 waits until they are up to date. It is refused while a store fails or holds another log.
So a power cut during the raise finds records that list every machine. Until the raise:

- a cold start needs every store, and a majority of its machines must be listed in the record. A move that the older release has recorded since makes the record void;
- another log in a store in use is only an alarm in a running cluster;
- a replica follows a view that an older peer has cleared. It does not count toward an older primary's cold start, since that would take it for a replica that has not moved.
