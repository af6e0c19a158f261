# The third tests of level 6

Two models that had written none of the code tested real processes with TLS, on a machine that was too busy for any timing. Neither found a payment that was lost or paid twice on an open ledger, a leak between banks, or a second ledger.
Both found bugs in the new features, so neither counts as a clean test. Nothing after 076a6c5b was tested independently.

| Tester | Covered | Found |
|---|---|---|
| Of the promises | Seven runs of 2,500 histories of one ID; six runs of up to 10 million entries against a model, with sweeps, debts and the Go client, through kills, pauses, damage, wiped and old disks, pruning and restores; loading; a store's outage | [S320](../bugs/S320.md), S321 and S322, all in loading, and all fixed |
| Of the manual, as a new user | `init` with 13 combinations of emptied disks, state and stores; a bank in Go; a migration of 200,000 transfers; caps, sweeps, searches and comparisons; an upgrade from 24aac7d3 under load | [S340](../bugs/S340.md), S341, [S342](../bugs/S342.md), and the messages below |

They made no real power cut, so tables that are written through the page cache have only the project's own test. Nor did they try distant sites, standbys, S3 with `init`, systemd, containers, PostgreSQL itself, or the Java and Python clients.
Repeating a loaded hold of over 30 days still gets `INVALID_ARGUMENT`, and not its first outcome. That has since been fixed, as [S370](../bugs/S370.md).

## Other runs, on f7f6749e

| Run | Result |
|---|---|
| 600 fresh seeds of six replicas, from 3902114947000000 | **One failed, and is undiagnosed.** In 3902114947000362 a request got no answer in time on slow disks. The last primary had resigned because another replica was "in touch with more of the cluster" |
| 200 disasters, from 2029332513000000 | Passed |
| The audit's `scenario all`, `faults` and `payments` | Passed |
| The 19 planted bugs that are new or were changed, on c5e85502 | All were caught |
| The outside scripts, without their controls | 14 of 22 passed unchanged, and eight did not run |

Z1 to Z4 did not run because their file system keeps no birth times. They passed with the founding files moved off it, which nobody else has checked. A replica refuses Y1's set-up for the same reason.
Y9's set-up cannot open an account at level 6, and a copy that was checked independently passes. Y7 and Y8 lacked the gateways' classes, and were not run again.

## Messages that misled

All have since been mended. `init` now refuses the stores and the values in its row.

| Where | What |
|---|---|
| Restore with no archive onto new machines | `restore` says "Start the replicas", and they then exit 2 with advice to run `member replace`. The right step, `recover` on each machine, is only in a table's last row. That row does not say that it needs a seal or `--gone` again |
| A bank sends `--despite-freeze` from its own account | "the account is another bank's", which is false. The help line is right, but feeds show only the false one |
| `approval show` of a sweep | `amount 0`, with "up to all" on the next line. sweeps.md says that a proposed one has the most that it may move |
| `approval grant` by the proposer | A needless "check that --tls-cert and --tls-ca are this cluster's" |
| A hold refused because held + unsettled passes the cap | "incoming payments make room", which is untrue here; `bank show` gave HEADROOM 550 while a hold of 51 was refused |
| `bank show` just after a close | "from position 19 to 18 so far" |
| A bank's `find` for a loaded payment | "no transfer matches", although `lookup` finds it. Documented, but the message could say so |
| `load` of an account that exists with another bank | "the ID is already used", without saying how it differs |
| A load's bad line | The lines after it are logged as "another transfer of its chain was refused", with no chain in the file. They stay in the operator's log and `find`, which migration.md does not say |
| `load` while the ledger is open | "this ledger is open, or you are not its operator": it could say which |
| `restore --to-position 8799` | Keeps "1 to 8799", and lists "8798 to …" as GIVEN UP |
| `check-upgrade --addresses` with one backup | "there is no primary", although there is one |
| `check-upgrade` with both stores just emptied and refilled | "archive ok: every store is healthy", while the anchors are lost. It still fails, under "replicas" |
| `init` | Accepts a store inside the other (`/mnt/a`, `/mnt/a/b`) or inside `/var/lib/mendlog`, and `valid-for = "1m"`, with no warning. `banks = 900` means only bank 900 |
| `init`'s script | Says "mendlog is started" when it has restarted nothing |

## The review of changed tests

The second tester read every test that changed from 784f65cc to c0cf3512. The limit of 230 round trips and the demand for `DATA_LOSS` are as strict as they once were.

| Looser | Now |
|---|---|
| `check/reads.rs` did not compare look-ups and receipts exactly for an ID that the operator had sent for a bank | Exact if the ID has one use. Still looser if it has several |
| `check/history.rs` allowed a new ledger's first limit, and did not demand it | It demands it |
| `can_spare_anchor` counts an anchor as spare in fewer states | Unchanged. It follows S145's refusal, which has a scripted test |
| `check/first_uses.rs` admits two uses of a shared ID | Unchanged |
| The black-box scripts send a fenced command again, even in a run with no restore | Unchanged |
| A test of pruning sets `outage_room` to 0, and two tests of moves accept a second message | Unchanged |

A restore onto new machines by the steps of 0.5.0 works with an archive. Without one it needs the steps in the changelog, which worked.

These changed after the review, and nobody has checked them: the test of V26 tries five times; three tests of denials ask again after an unknown outcome; a test of `init` looks for the line that says that a disk was formatted,
and not for the bare word; and `rule_17_a_pruned_copy_never_leads_and_accepting_the_real_log_ends_the_wait` waits for the doubt that it had assumed.
