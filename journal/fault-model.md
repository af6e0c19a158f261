# The fault model: two histories for each assumption

**The problem.** [The guarantees](../docs/guarantees.md#what-no-design-can-survive) list what no design can survive. That list is a tempting place to put a bug, and [one regression](bugs/S140.md) was put there.
So a row may stay only with two histories that give the replicas or the plan the same bytes, settings and answers, where the promises require the first to go on. Each row below has one status: it is a limit, and no open bug.

[One machine for each member](one-machine.md#what-nothing-can-tell-apart) has images and clusters with no founding files. [K14](bugs/K14.md) has a false `--gone`, and [K15](bugs/K15.md) two plans with no store in common.

An independent test, by a model that had written none of this, ran K110 and K19 on real processes, and confirmed that no rule on the same inputs does better. In its run of K19, 188 of 207 payments were restored, and the plan warned.
It confirmed [W89](bugs/W89.md) by reasoning, and refuted that [K41](bugs/K41.md) has no fix. It did not examine the anchor that is put back.

## Old disks that nothing remembers (K110)

Five replicas have no founding files. Replicas 3 and 4 are killed, and the disks of 0 and 1 are snapshotted.

| | Must serve | Loses a payment |
|---|---|---|
| Then | The power fails | Replicas 0, 1 and 2 acknowledge a payment, and stop before any upload. The snapshots are put back |
| The start | Replicas 0, 1, 3 and 4, with 2 down | The same |

The four disks, and the stores if there are any, have the same bytes. The first history is a power cut with one replica down, which must need no operator.

| Could this tell them apart? | |
|---|---|
| A file off the data disk | Yes, and that is the watermark, which TLS always has and `--founding-file` gives. It lags a payment by up to a heartbeat and a write: a first version of the test stopped the backups within 40 ms of the answer, and lost the payment with founding files too. A snapshot of the whole machine takes it back. Without TLS [it is not the default](known-by-addresses.md), which is a choice and no impossibility |
| A store | Yes, once the payment has reached it |
| The files' birth times or inode numbers | Only for a rollback by `cp`. A volume's snapshot keeps both, and a lawful move of a data directory changes both |
| A client that remembers the position | It could notice afterwards, but the replicas cannot ask it before they serve another |

## A payment that reached no store (K19)

| | Nothing is lost | A payment is lost |
|---|---|---|
| After the last upload | The ledger is idle | Four disks acknowledge a payment |
| Then | Every disk is destroyed | The same |

The stores have the same objects, and nothing else survives. The payment's bytes exist nowhere, so no restore can keep it. Only a store in the path of every answer would prevent that, and the guarantees promise that a running cluster never waits for one.
The plan says in both histories that payments may be lost, and leaves the ledger closed until the banks have reconciled.

## An anchor that is put back

A stopped cluster has one anchor, of which a backup is taken. Its machines cannot be reached, so they are not sealed.

| | Must serve | Makes a second ledger |
|---|---|---|
| Then | Nothing happens | The ledger is restored elsewhere with `--gone`, pays, and is stopped or cut off. The bucket is put back from the backup, at the same URL |
| The start | The old machines start | The same |

The old machines have the same disks, and read the same objects. With three anchors the same holds if one that has the fence is put back, another is silent, and the third missed the fence.

Two things narrow it. Sealed machines stop whatever the anchors say. And a serving primary now gives its record to any anchor that has an older one, within seconds, where it used to wait for the daily record.
So the second history needs the new cluster to be stopped or cut off from that anchor too.

| Could this tell them apart? | |
|---|---|
| The objects' times of creation in the store | A restored backup may have new ones, but a volume's snapshot or a store's own rollback keeps them |
| Each replica remembers the last record's number | The backup has that very record, since the old cluster wrote none after it |
| A start needs all three anchors | It would close the case of three, but a start with a site and its store down must need no operator |

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Limits of a cold start

- A watermark lacks the last 50 ms and one flush before a crash. A backup's also lacks what the primary has yet to tell it, for up to a heartbeat, even at a clean stop. It goes back with a snapshot of the whole machine. If its block is pruned or damaged, only lengths are compared.
- A store cannot show payments that never reached it. With a healthy archive, those are the last second or two.
- Disks from before the log first recorded a store do not know that there are anchors. If every store is also unmounted, they pass for new ones.
- A backup of an anchor at the anchor's own URL answers for it.
- Without founding files there are no machine IDs, so a copy of the cluster at the same addresses on another network can start with the real stores. It halts, or halts the real cluster, once their logs differ.
- A copy that goes on writing to a store after its entries were given up, or whose clocks were ahead, halts the next cold start too.
- One replica must reach a majority of the anchors by itself.

### Limits of foundings and forked logs

- **Four disks of another ledger are a working cluster,** unless the replicas have founding files. They serve that ledger. The other two stop, unchanged.
- **Formatting all six founds a new cluster.** No disk is left to object.
- **Three foreign disks can recruit an empty replica** that has no founding file. That gives them no quorum, but the replica must be emptied again.
- **A copy's disk can hold up a cold start,** unless four real disks have committed something that it lacks. Three replicas that have not restarted refuse it.
- **A copy that never started cold under this release can win a cold start of an idle cluster,** if it also ran at the same addresses and with the same CA.
  That is a clone of running machines, or a copy that ran an earlier release or had `--max-level` below 4. The same goes for a copy's disk that has lost its notes, or real disks that have lost theirs.
- **Two processes that both hear the cluster under one replica number both count.** That takes a copied directory, and peers
  that disagree about its address. A copy that no peer's `--peers` names hears nothing, and its messages are dropped.
  - With six replicas, commits, view changes and reads stay safe with one such clone, if no disk is old or empty.
  - With two clones, or with three or five replicas, no protocol can be safe, because two disjoint majorities can form.
  - A machine that is cloned with its memory has the same boot ID, and cannot be told from the original.
- **A forked replica with a later view can cost one view change** each time it is started.
- **A replica whose log ends in history that every peer has pruned needs the archive to rejoin if no peer has kept that hash.** That takes a
  disk that is older than when it was last heard, or peers that have all lost their notes, been rebuilt since, or pruned with a release before level 3. It rejoins at once if its directory is moved aside.
  If payments need it meanwhile, they wait.
