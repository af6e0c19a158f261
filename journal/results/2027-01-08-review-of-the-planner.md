# A review of `recover` and `restore`

A model that wrote none of the planner or the checker reviewed them at 903a75ae. It asked whether an operator who follows the runbook, or slips
once, can lose a payment unlisted or be told something false. **Yes: it found six faults.** Each was found by reading, and reproduced once with real
processes on one machine. The first five are fixed at 41844736, with tests in `crates/sim/tests/cluster/restore_slips.rs` that failed before.

| | Case | What happened | Now |
|---|---|---|---|
| 1 | A level 3 ledger, written by bd276b04, has two stores. The first machine restores from the lagging one alone. The others follow step 5, with both | Step 5 marked the second store superseded without comparing it. `open` passed, and `archive verify` called its 20 payments "given up on purpose" | A published plan runs the checker before it marks a further store |
| 2 | A restore from one replica to six is undone from the old disk. Five of the six run on, cut off from the store and the operator | The old disk gave the cluster's size, so those five were neither listed nor fenced. Two ledgers paid | The size comes from the newest incarnation |
| 3 | A recovered cluster takes 20 payments while its store refuses writes. Four disks from before the recovery are then salvaged | `--yes` dropped the 20, although the store held the recovery's plan | A warning, so the token is needed. Those disks still count as stopped replicas |
| 4 | A rehearsal's disk with no superblock and no `recovery-` file is given beside five real ones | The plan kept a test payment of 1,000,000 | The operator must name a log if no source names its incarnation |
| 5 | A staging copy's store is given beside six intact disks and the real store, which have logged nothing since the copy | The plan kept a test payment of 1,000,000 | The operator must name a log if a store and a majority of the disks deny it |
| 6 | `--branch` gives up a fork of the same incarnation | A feed's cursor from among the entries given up was accepted | Open when this review ended |

The checker cannot catch 2 to 5. The planner alone makes the list of sources that were not read, and the checker looks for missing blocks, never extra ones.

## What held

- 157 plans from random sources, after the fixes. Half of the ledgers were written by bd276b04, and 55 of the plans had pruned disks. Disks were old, blank or
  damaged, or lacked a superblock or a log file. Stores lagged, were empty or damaged, or lacked objects. About a quarter had a target. Every plan kept or listed
  the last acknowledged position that a sound source held. Only positions were compared, an unreadable item counted as covering any, and no plan was applied.
- A restore beside a paused cluster was refused. So were a staging disk among real ones, and a rehearsal's disk that had lost only its superblock.
- At levels 3 and 4, a restore was killed at seven different writes to the store, and a recovery from saved surveys at four. Each was resumed, and kept all 30 payments.
  Duplicated and swapped disks were refused, and `--to-time` listed what it cut.
- With a store left out on every machine (level 3), or declared gone and then given (level 4), `open` and `archive verify` both listed its payments.

After a deliberate `--branch`, `archive verify` of both stores still failed with "different logs". That is a false alarm.

## Independence

The checker depends on neither `offline`, `vsr` nor `datadir`, and has its own parser of keys and its own walk of the log. It shares the decoders of blocks and
manifests, and splicing. The planner gives it the disks, and the heads in their superblocks.

## Reads of one store, for one plan

| Blocks of log, tiny geometry | `recover`: GETs, listings | `restore`: GETs, listings, downloaded |
|---|---|---|
| 600 | 26, 18 (25 kB) | 113, 27, 6 MB |
| 2,400 | 31, 19 (53 kB) | 299, 100, 16 MB |
| 7,200 | 36, 19 (118 kB) | 616, 224, 34 MB |

**They do grow with history.** Every run of the checker lists every log key and reads every epoch marker, and a confirmed plan runs it at least twice. A restore's
downloads grow here because it reads any history under 4 GiB. Nothing larger was measured.

Not tried: TLS, receipts, and kills while a plan writes to the disks.
