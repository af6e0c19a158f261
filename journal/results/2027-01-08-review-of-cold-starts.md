# A review of the choice of a log and of cold starts

A model that wrote none of this code read it, tried its suspicions in the simulator, and ran the earlier reviews' scripts.

## The earlier reviews' scripts

They ran on a release build of 64e3faa0, before the fix below, with TLS allowed without an archive, on a machine with a load of about 100.
**86 of 106 pass unchanged,** against 104 at bd276b04. For bugs A and B it is 36 of 44. D4's and E19's fail, as they did then.
The other 18 pass once their set-up follows the new rules. None showed a regression, and none failed because of the load.

| Scripts | What changed | The mended script |
|---|---|---|
| A4 (two), A7, B4 (one) | A copy waits for the real store | Waives and drops it, on the copy only |
| A6 | The token depends on the stores that were read | Plans with `--archive` |
| B2, B8, B20 (one), C12, C13, C15 | `restore --yes` refuses a plan that may lose entries | Gives the token |
| C6, C8 (one), C9 | `lookup` finds IDs that have left the window, so it cannot show that the window has moved | Asks `GetTransfers`. C9's late retry is now a duplicate |
| E2 (two) | With TLS, one store is not enough for pruning | Gives `--prune-with-one-store` |
| E8 | A cold start waits for a dead store | Demands the wait, and waives the store |
| E18 | The log records the store, which takes a position | Expects that position |

## Faults

- [H20](../bugs/H20.md), fixed: one restart could end a wait for a log, and lose a payment.
- [H21](../bugs/H21.md), open: a replica that missed a cold start can make a running cluster wait for a store.

## What held, in the simulator

| Tried | Result |
|---|---|
| The last holder supplies no blocks for two minutes of a wait | Its commit point keeps the wait going |
| 60 histories of eight staggered power cuts, with four to six replicas, payments and a store | The last start serves unaided |
| 30 histories in which three replicas at a time restart repeatedly while the store hangs | The cluster serves unaided |
| 30 histories of old disks, with any replicas restarting while the store comes and goes | Nothing is served |
| A waived store contradicts the disks after two rolling restarts | The cluster halts |
| Four replicas restart after a waiver | They wait again |

The commit rule, `Permits` and the note of an unknown log were only read. The store's code for setting blocks aside, and the founding file, were not reviewed.

One way to end a wait remains by design: the last holder comes back on an empty directory, as it would if its disk were not mounted. That looks just like
the operator's step for a copy's disk, and is beyond the bounds. This was reasoned, and not run.
