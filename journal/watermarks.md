# Watermarks: a floor for the log, off the data disk

## The problem

Six scripts lost acknowledged payments in the same way ([K1](bugs/K1.md), [K2](bugs/K2.md), [K9](bugs/K9.md), [K10](bugs/K10.md), [K12](bugs/K12.md), [K17](bugs/K17.md)). The data disks of a cold start were old, and no store could say so,
because it lagged, was a backup or was not mounted. In each, the machines themselves had not gone back. They already kept one fact off the data disk, the founding. They now keep a second.

The design was reviewed twice, by reading, by models. The reviews call it a floor. The code says *watermark*, because *floor* already means the prune floor.

## What was considered

| Option | Why not |
|---|---|
| Wait for every seat in a cold start | A power cut with a site down would need an operator, and six old disks still pass |
| Remember the log's head | A head may be rightly truncated. Only a committed point is in every later log |
| Remember a position without its hash | A copy's longer log satisfies it |
| Write it each second | Three of the scripts pay 20 times and kill every replica at once, well within a second |
| Write it before answering | A third flush on the payment's path, on a disk that was not chosen for speed |
| A replica that is behind its mark does not vote | Four replicas with one old disk start rightly today, and would wait |
| Object when the view is cleared | By then four disks have the short log with a later view, and the true holders stop themselves as a copy's |
| Let `accept-log` override it | It gives up known payments with no list, and uses their positions again in one incarnation |
| Put it in the vote | Wire version 12's `Report` is frozen, and is stored in the `wait` note |

**Chosen:** the confirmed commit point with its hash, written on change and then not for 50 ms. A message of its own goes just ahead of each vote. The candidate screens the result of `choose`, which is unchanged.
Only the furthest watermark is compared, since right watermarks lie on one chain.

## Hostile histories

- *The holder of the only current watermark stops during the wait.* Its peers keep what it said. If they all restart too, they forget it, and the replica warns when it rejoins.
- *Its data disk is empty.* The watermark belongs to the founding, not the disk, so it still counts.
- *The operator runs `recover` on the waiting disks.* Six witnesses agree, so the plan would have shown no loss. The `shortfall` note carries the position to it. A plan made before any start on those disks sees no note.
- *The vote arrives and the watermark is lost.* The candidate waits for one from each voter that offers level 5. One that offers less may be the previous release, which sends none.
- *A member takes another seat.* It reopens its disk from its first settings, so the current watermark is passed on.
- *A rehearsal ran on the real machine, with the real key's path.* Its watermark stops the real start. That is a wait, and the manual says which file to delete.

## What cannot be told apart

Each pair gives every running replica the same bytes.

| Bug | One history | The other |
|---|---|---|
| K1, K2, K9, K10, K12 | Every machine in reach, with its system disk, and every store, was put back to one moment | The power failed at that moment, and a site is down |
| A30, without watermarks | A copy extended an idle log, and one of its disks is mounted | Four replicas committed the payment, and three were rolled back, which must be served |
| A30, with them | A clone logged a payment and did not record its commit | The real primary did, just before a power cut. Keeping it is harmless there, and dropping it is not |
| K11, until all six old seats are heard | A rehearsal seated the standbys | The real cluster did, and some old voters have come back from snapshots |
| K13 | All six new machines were given another ledger's disks, or four were given its files too | The cluster has moved |
| K14 | A majority that is cut off from its stores was replaced under a false `--gone` | Its stores are down. Only a lease could tell, and a running cluster would then depend on a store |
| K15 | Somebody restored from copies of these sources, wrote to none of them, and paid | Nobody did |

## Two rules that came with it

**A30.** The review proposed a doubt whenever four witnesses are short of a commit point. That makes three old disks of six wait, which are served today, and leaves a start of four unprotected.
Watermarks tell the two histories apart: rolled-back disks are behind some machine's watermark, and disks that a copy has outrun are not. So the rule applies only with watermarks, and needs only three witnesses.

**K13.** "No founding file, no cold start" would stop every move, and every power cut where that directory does not last. One file among the voters is enough, and none is needed if all seats have one founding.

## Cost

Up to 20 writes of 4 KiB a second, each flushed, on each system disk. The driver compares one value in each iteration. Throughput was not measured.
A start on old disks whose successors are gone now needs a plan, where a waiver used to do.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Watermarks

A replica with a founding file, as every replica with TLS has, keeps a *watermark* beside it: the last commit point that a majority has recorded, with its hash.
It is written when that point changes, at most every 50 ms, and at exit. No payment waits for it. It applies only to its own founding, and counts even if the data disk is empty.
Each voter sends it ahead of its vote, and it still counts once its replica is down: those that wait for it note it, and pass it on apart from their own, even after a restart. Standbys' watermarks do not count.

| In a cold start | Then |
|---|---|
| The chosen log is shorter than the furthest watermark, or has another hash there | No view forms. The wait ends when a right disk starts, or with a plan. `accept-log` does not end it |
| Three disks lack entries that another has committed, no watermark has those entries, and none of the three is behind its own machine's | That disk may be a copy's. The cluster waits for a log |
| No voter has a founding file, and some seat is absent | No view forms, unless the log is empty or ends with its plan |

Every right log includes every watermark, so a start on right disks never waits for one. The check precedes the view, because a short log with a later view would make the true holders stop.
A plan names any watermark that it gives up. It reads the file that each data directory names, and the `shortfall` note, to which a waiting replica copies the watermark. A saved survey carries the further of the two. A replica that joins a running cluster whose log lacks its watermark keeps that fact in the file, and warns.
<br>`crates/replica/src/replica/replication/watermarks.rs`; `Findings::screen` in `crates/vsr/src/findings.rs`; `crates/cli/src/watermark_file.rs`.

### Voters that cannot be called back

A voter whose address has changed, or that is behind a one-way cut, can send to its peers but cannot vote. It has not echoed their boot IDs.
If such a *caller* is on its member's machine, it is no copy. Its watermark then counts like any other, and goes in the `shortfall` note, so no silence or restart ends the wait.

Whatever else a caller says may be a copy's. A candidate heeds that only in a cold start, only until the caller has been silent for 30 s, and only if no process that hears the candidate has had its seat for the grace period.

| The caller | Then |
|---|---|
| Gives a commit point or a watermark beyond every voter's commit point, and the chosen log lacks it | No view forms, and the status names the caller |
| Has only announced itself, as it does for 2 s if it hears no peer | The start waits for its commit point, for about 3 s at most |

Every right log includes every real commit point, so a real caller stops no start on right disks.
<br>`crates/replica/src/replica/replication/callers.rs`.
