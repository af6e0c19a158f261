# Seals, and a plan's fence

**The problem.** A plan took the operator's word that the old cluster had stopped, and the runbook printed that word ready to paste ([K14](bugs/K14.md)). Two plans knew of each other only if they
happened to share a store ([K15](bugs/K15.md)). And a restore could not tell whether its cluster had started, so it counted filled directories and asked for another word, `--never-started`.

A review model-checked the design: ask, then fence a majority of the anchors, then read the stores again. This page has the choices that were left to the code.

## How a seal reaches a plan

The seal itself is a file in the state directory. The plan usually runs on another machine.

| Option | Why not, or why |
|---|---|
| A survey reports the state directory of the machine on which it is saved | In a cold move the survey is saved on the new machine. A restore reads salvaged directories, and no surveys |
| `seal` writes a certificate, which the plan takes with a new flag | One more file to copy to six machines, and a fingerprint to match it to its disk |
| **`seal` then marks the data directory** | Chosen. Copies, salvage and surveys all carry file names already, so no flag is needed |

The cost is that a sealed machine whose data disk is dead proves nothing to the plan. Its seal still makes the operator's `--gone` true.

Sealing is refused unless the superblock lists a majority of machines. A disk that a plan has just bound to one machine is not enough, since another machine may have installed the same seat.

## Which machines a plan names

The design has the plan name the new machines. A restore cannot know them without a new flag that lists six IDs, so the fence names none. Each installation binds its own disk to its own machine,
and the first cold start pins the voters in its record. Starts are serialised by the anchors, so two sets of machines that install one plan still give one ledger. Without an archive there is no such pin, but one run then fills every directory.

## Resuming after the fence

The fence raises the generation, so the same sources then give another token. A run that died just after it, or a second machine, would be told that its token is wrong.

| Option | Why not, or why |
|---|---|
| Plan "as if" the plan's own record were not there | The record would need the start before it, and the planner a second mode |
| **Store the plan just before the fence** | Chosen. `--confirm` already finds stored plans. The start that the token covers goes in an object of its own, since a plan's layout is frozen |

A plan that loses a race after it was stored is listed by the next one, as a cluster that needs `--gone`. Two rivals can both lose. Both are safe, and rare.

## What went

`homes.rs`, the `filled` objects, and the rule by which the fifth and sixth directory counted as empty. Clusters of three and five now start after a restore with no `accept-log`.

**That went too far.** With `--history all` a cluster may start on other stores, and the plan's anchors then never hear of it. An independent test made a second ledger from the same token ([S120](bugs/S120.md)).
Such a plan now takes each seat once, in the stores.

## What the simulator draws

`random/plans.rs` confirms plans with too few replicas gone, starts the cluster between a plan and its confirmation, cuts a confirmation short at any put, and runs a rival's whole confirmation between any two puts.
Disasters seal most of the machines that they recover. The roll call at addresses is tested only on real processes.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### One ledger

A confirmed plan takes these steps, in this order. The first three change nothing that a cluster depends on, so a mistaken plan cannot stop a healthy one.

1. **Roll call.** It writes a request to each store, which a running replica's next probe answers, and asks at every known address. Any sign of the old cluster is a refusal, which no flag overrides.
2. **Check the sources.** The checker runs again. A loss or an earlier cluster that is not on the confirmed list is a refusal.
3. **Account for the old replicas.** A majority of each cluster in the census must be sealed or declared gone. Three of six are not enough, since the other three could go on beside a replica that starts on an empty disk.
   Silence shows nothing, and nor does the lock of a directory, which its replica may have left for a copy.
4. **Store the plan,** with its nonce and the start that its token covers. The fence changes what the same sources give, so a later run must find this plan and not make another.
5. **Fence.** It writes the new incarnation to a majority of the anchors, unless they record another start or another plan since the token's. Every cold start writes to a majority too, so the old cluster cannot have started since step 3, and never will.
   The record also lists the clusters that the plan replaces, so that a plan after an abandoned one asks about them again.
6. **Check the sources again,** since an upload may have been on its way.

The new cluster's anchors are the stores that it keeps, and the third anchor if those are two. An anchor that gives no answer is left out only if it is declared gone. A plan that reads no store writes no fence.

Until a plan has been published, an interrupted run is resumed only with every disk that it read, unchanged. The checker also runs before a published plan marks a store that it has not yet marked.

Publishing writes the plan and a `superseded` object for every earlier incarnation to each store. A restore first uploads what only the disks have, and writes the new origin last.

- An old replica stops when it sees its `superseded` object, and first flushes a file `superseded-N` to its own directory. A plan writes the same file to each salvaged directory. `start` and `recover` refuse such a directory.
- A cluster that was made without the archive has no such object. So a replica also looks for that of its *lineage*, the last incarnation in its log that was made with the archive.
- Two plans from different stores do not know of each other. So a replica also stops if a store lists another cluster that has started, is not superseded, and is of its lineage's generation or a later one.
- Publishing fails if another incarnation is as new, before or after. Of two plans at once, at least one fails.

A running majority that reaches neither a store nor the operator cannot be stopped. That would take a lease, and a running cluster never waits for a store.
<br>`confirm.rs`, `register.rs`, `fence.rs`, `publish.rs`; `cli/src/commands/restore/old_cluster.rs`; `replica/src/archive/succession.rs`.
