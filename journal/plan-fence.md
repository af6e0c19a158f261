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
