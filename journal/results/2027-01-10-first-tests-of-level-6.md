# The first tests of level 6

Two models that had written none of the code tested real processes with TLS, on a machine that was too busy for any timing. They made 19 finds.

## Answers and IDs, on 197e4e15 to 9206dec9

| Find | What happened | Now |
|---|---|---|
| S101 | A UETR that got `TOO_OLD` and was sent with a new date was told that it never ran. Its queued retry was paid later | **Open.** A fix caused S110, and was withdrawn |
| S102 | The operator's paid leg was told that it never ran | Fixed |
| S104 | Two slow clocks at `open` lowered the restore's fence, and a refusal that was given up was paid | Fixed, with no test in the repository |
| S100, S103, S105 | `CheckTransfers` missed a bank's payment; a rounded date gave two answers; one slow clock refused new payments | Fixed |
| S106 | An import reports a payable line as refused, if no source has its last run | A stated limit |
| S107 | A payment that a restore kept is fenced when it is sent again, and gets no first outcome | Only the message is mended |
| S108 | `limits set` and `access deny` confirm a bank that does not exist | **Open** |
| S109 | A serving member of three cannot be replaced until it is stopped | Only the runbook is mended |

Random repeats were judged against the whole log, through kills, outages of the archive and upgrades. No pair of ID and date was paid twice, and nothing leaked.
Not followed up: `archive verify` calls a 403 on one prefix damage; repeats count against the room for undated IDs; one `ID_UNVERIFIABLE` answer gave a conflict for a paid transfer.

## Copies, anchors and plans, on a8741d62 and 9206dec9

| Find | What happened | Now |
|---|---|---|
| S120, S124 | After `restore --history all`, a cluster on other stores left no record in the plan's anchors, so a second one paid under the same incarnation | Fixed if the ledger has machine IDs |
| S125 | `--gone` for a dead member was taken for its live successor, and two clusters paid | Fixed |
| S121, S122 | Dropping a store stranded the third anchor; a recovery from two dead stores never served | Fixed. S122 has no test in the repository |
| S123 | A successor cannot have the dead member's address | Only the runbook is mended |
| S126, S127 | A third anchor whose puts hang delays a start by 60 s; `dev` says that it is ready on 0.5.0's data, and never pays | **Open** |

The scripts of S120, S121, S124 and S125 passed on 55d69fa9. Copies, old disks, mirrors and sealed machines never served. A start with a site and its store down needed no operator.
**Not explained:** all six were killed just after a very fast upgrade, as the raise began, and in one try of three the start still waited with all six up.

## Leads from the simulator, none diagnosed

Any change to the core changes what a seed does, so these may no longer fail.

| Seed | Replicas | What happened |
|---|--:|---|
| 4171888806000044 | 6 | `verify` found a damaged spare superblock |
| 1000000013111192, 1000000013111458, 1000000013111576 | 1 | A start waited for good |
| 1000000013101042 | 1 | It failed after a restore |
| 1000000013111336 | 1 | A member was copied 3 ms after a raise. The simulator now copies only once the machine IDs are stored, which is a narrower fault |

## Not yet run on level 6

- `testing/black-box/upgrade.sh` has never passed whole. `CUTS=1 lab.sh` held once against 0.5.0, on 6a218109. The lab's clients do not know the restore's fence.
- Nearly all the planted bugs that were added or moved. They apply, but were not seen to be caught.
- [The long run of UETRs](2027-01-10-uetrs.md) at its full size, and `make flow-control`.
- `make evaluation` passed before the anchors were added.

## What went wrong in the work

Eight changes were built side by side, and each passed its own tests. The first whole run then had about 45 failures, most of them between two changes. A count in the simulator's model
was quadratic, and hid the end of that run for twenty minutes. The model of the design was not extended to the register, which is Paxos with joint sets and not the design's plain appends.
