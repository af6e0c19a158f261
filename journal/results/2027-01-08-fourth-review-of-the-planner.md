# A fourth review of `recover` and `restore`

A model that wrote none of mendlog reviewed them at 3cb9f9e4, after [the third review](2027-01-08-third-review-of-the-planner.md) and [the census](../census.md), with the same question.
**It found silent losses: 1, 2 and 3 below.** In 4 and 5, two ledgers paid. So this is not one of the two clean reviews that the planner needs.
The same model wrote the fixes, and another has [read them](#a-reading-of-the-fixes). **5 is open, and 4 is only listed, not prevented.**

Each but 7 was found by reading, and reproduced with six real replicas on one machine: a debug build, level 4, the tiny geometry, no TLS, and an S3 server in memory.
In the steps, `old/*` is six stopped directories of a ledger that has taken 10 payments and archived them in store A.

## 1. A silent loss: a plan is resumed without its disks (H50)

1. Confirm `restore --archive A --salvage old/* --data new/*`. A refuses writes from just after the roll call, and the command is killed.
2. Start the old cluster, which nothing has told to stop. Pay 20 times. Then lose its disks, and let A work again.
3. `restore --archive A --data new/* --yes`.

**`--yes` passed.** The plan showed six witnesses and no NOT READ, although this run read no disk. `open` and `archive verify` passed, without the 20 payments.

**Cause.** The directories held the first plan. `expect_current` compared that only with the sources that were given now. A store that was left out was noticed, but a disk was not.

**Fix.** Until a plan has taken effect, each disk that it read must be given again, with the same log view and last block. That goes for `recover` too.

## 2. A silent loss: an unfinished restore accounts for the old cluster (H51)

1. Confirm `restore --archive A --data a/*`. A refuses writes from the `superseded` object on, and the command is killed.
2. As step 2 above.
3. Confirm `restore --archive A --data b/* --gone 0,1,2,3,4,5`.

The plan kept the log of the unfinished restore, and listed and fenced only that cluster, which had never existed. **Incarnation 0, which had the 20 payments, was on no list.**
The plan did say that payments may be lost. It was the same when the writes stopped earlier, before the plan's list was stored.

**Cause.** The census took every cluster on the kept incarnation's list for stopped, whether or not that plan had been carried out.

**Fix.** If no store has the incarnation's origin and no disk is its own, its plan accounts only for clusters that are marked as superseded, and for no unread store.

## 3. A silent loss: a disk shows that a replaced cluster has gone on (H52)

1. `restore --archive A --data a/*`. Run it, pay 3 times, and stop it.
2. With A down, start the old cluster and give `waive-store`, which is the slip. Pay 5 times, stop replica 5, pay 20 times, and stop the rest.
3. `restore --archive A --salvage a/0 … a/4 old/5`, and give `--branch` for the restored log.

The plan listed the 5 payments on `old/5`. **It neither listed nor fenced that cluster's other replicas, so no item covered the 20.** It said that the witnesses showed where the log ended.

**Cause.** Only a loss in a store brought an earlier cluster back into the census.

**Fix.** So does a loss on one of its disks.

## 4. Two ledgers: a mirror at the store's own URL (H53)

1. Serve a copy of A at A's URL, as a second site might mount its mirror at the same path. `restore --archive A --salvage old/* --data new/* --yes`. Run it, and pay.
2. Start the old cluster with the real A. It paid too, with no waiver. The two were run in turn, since they shared one address for the store.

The plan said that the old cluster "is told to stop". Under NOT KNOWN it said that the disks may be copies, but not that the store may be.

**Cause.** A copy has the store's ID, and here its URL too. No source can tell them apart.

**Change.** Every plan that reads a store lists this under NOT KNOWN, as it does for disks, and the limitations say so. `--yes` still passes.

## 5. Two ledgers: addresses that the cluster has left (H54, open)

1. While A refuses writes, start the old cluster at new addresses. Pay 20 times. Then cut it off from A.
2. Confirm `restore --archive A --data new/*`, with no `--peers` or `--addresses`, and run it.

**The check that the old cluster has stopped passed with no `--gone`, while all six replicas ran.** Both clusters then paid. The plan did list those replicas as not read.

**Cause.** A refusal at a recorded address counts, and nothing shows that the record is the replica's last. [H54](../bugs/H54.md) has the options.

## 6. A loopback address shows that a replica has stopped (H55)

Connections to all six peer addresses timed out, and the recorded client addresses, which were loopback ones, refused. The check passed with no `--gone`.
From another machine, a running replica behind a local proxy would look the same. No replica was running in this test, so two ledgers were not shown.

**Fix.** A loopback client address no longer stands in for an unreachable peer address.

## 7. A false statement: after a hole, the wrong "from incarnation" (H56)

The stricter oracle below found this in the simulator. The ledger has stores A and B, and A lags.

1. Restore from A alone. Then undo that, from both stores.
2. Make a plan from A alone, in which the undo's log has a hole.

The plan kept the first restore's log, but said that it was from the undo's incarnation. So it lacked payments from before its last position that the named log had. It did warn of the hole, and list B as not read.

**Cause.** At a hole the planner takes the best log that ends before it, whoever's that is, and kept the name of the log that it had wanted.

**Fix.** The stored plans show whose log it is, and the plan names that incarnation.

## What held

- Eight clients paid while the store refused writes, all replicas were killed, and half the disks, rounded down, were emptied. A restore of three and of six replicas, and a recovery of five and of six from saved surveys,
  each kept at least as many payments as had been acknowledged, which was 568 to 1,055. Each ran once before the fixes, and once after all but that for 7. Only balances were compared.
- `recover --confirm` with an earlier token, on copies made before that recovery, dropped 20 payments that no store had. The item on copies covers that, so it is not counted.
  A restore would refuse, since it records each directory that it fills. A recovery records none.
- H35's fix, by reading only. It supplies a hash only where none can be read, and only to the rule that chooses a log. That rule then sees what it would if the block were intact.
  The checker does not use it, and lists the hole. A wrong answer needs a stale block below a commit point as well.
- Reading found no fault in the fork finder or the gate of `open`. Neither was given a new case.

## The changed tests

The tests that changed with the census and with H11, H12 and H35 are as strict as before or stricter, with three remarks. The changes to the Python and verifier scripts were not read.

| Test | Remark |
|---|---|
| `random/slips.rs` | Weaker: an absent disk passed if it was listed for any one incarnation. It must now be listed for every cluster in the census |
| `random/restore.rs` | It accepts a request for `--branch`, but only after it has itself deleted an earlier incarnation's object. That is fair |
| `restore_closed` | With `--gone 0` it no longer needs a refused connection to count. Other tests do |

## The oracle in `sites.rs`

It excused too much in two ways, and both are closed.

- A listed branch covered all its ancestors. It now covers only the blocks that it names, and those before them only if the plan warns of a hole. Seed 9 failed without that exception, and its plan did warn. Seed 15 found 7.
- "Left no trace" was decided by which stores a cluster could reach. Now a key or a file's name in any source is a trace too.

With these and the fixes, seeds 0 to 139 pass. So did 200 disasters from seed 404000, before the fix for 7.

Its larger gap is in what it draws. Every plan runs to its end, a listed cluster never runs again, and a plan's disks are of one incarnation. So it could not find 1, 2 or 3, and still cannot.

## Suspected, and not reproduced

- A firewall that rejects connections, or another machine at the same private or loopback peer address, would pass for a stopped replica as in 5.
- A plan's check takes a running replica of its own incarnation for harmless. So the recovery that was repeated on copies might also pass while the first one's cluster runs.

Not tried: TLS, receipts, power cuts, damaged sources, pruned disks, and ledgers of an earlier release.

## A reading of the fixes

A second model read the fixes, and found that each closes its case. It suspects these gaps, and reproduced none. The next review should begin with them.

- **H51.** A `superseded` mark in any one store settles the old cluster. If that plan was cut short, and the cluster then ran under a waiver, it is on no list.
- **H52.** The given disk must itself hold a loss. A lagging disk of a cluster that went on shows nothing.
- **H55.** `[::ffff:127.0.0.1]` is not taken for loopback, and a refusal at a loopback peer address still counts.
- **H56.** If a plan's list is missing, the wanted incarnation's name is still used.
- **The oracles.** In `sites.rs`, a warning of a hole widens every listed branch. `slips.rs` counts items, not distinct incarnations.
