# A new user, with only the manual

A model that wrote none of mendlog acted as a clearing house's engineer. It read the README, the changelog, `docs/`, the clients' READMEs and the Go example, and one table of the design page on start-up.
It read no source of the replica. The binary was 7d87d4e2, and the manual was that of 9603d4fe. No time was measured, because the machine was overloaded.

## Failures

No payment was lost or paid twice. Two bugs were found in set-up, and both were open when this page was written.

| Bug | What happens |
|---|---|
| S481 | A `mendlog found` that is refused, because a store holds a ledger, leaves its permission on every machine. If the replicas later restart with other, empty stores, they found a second ledger under the same CA, with no further `found`. It needs an operator's directory without `founders/`, such as an early backup. It was seen on three replicas and on six, and on neither with the refused `found` left out |
| S480 | `mendlog init` keeps certificates that the directory's `ca.pem` did not sign, and exits with 0. After a change of CA this locked an auditor out, and gave one machine files with which it could not start |

The manual had these faults. All are mended.

| Page | Fault |
|---|---|
| Deploying | Step 4 lacked `mendlog found`, so the cluster never served, and the page named the deleted `--found-before`. The command's author mended this during the test |
| Deploying | Through a forwarded port, `found --wait 0s` was said to exit with 5 "until all have the permission". The sixth run exits with 5 too |
| Deploying | The machines of a trial could not be reused with a new CA as described, because their scripts refuse it. A seat's claim was to be deleted from one store, but each has a copy |
| Deploying | It did not say what *found* means, where the keys' files go, or that the operator's machine needs the package |
| Security | The change of CA ignored `init`, whose directory would have kept the old CA. No page but the reference named `--keep-ca`, or said how a machine that missed the change gets back in |
| Disaster recovery | The plan for undoing a restore does not name its `--gone`: only a failed `--confirm` does. The advice to use a new CA runs into `--keep-ca` |
| Migration | The transfer that corrects a balance is refused without `--after` |
| Bank controls | `approval lift --propose` is an error. The example of a recovery is refused under the two-person rule |
| Operations | A standby's founding file had no path or owner, and `MENDLOG_ADDRESSES` is not set after `init` |
| Exports | `--until` with a date means the start of that day, so `--since D --until D` finds nothing |

Three messages mislead a little, and were left:

- While a restored ledger replays an old load, the status says for some seconds that it "has loaded 605000 transfers, and takes no payment until you run `mendlog open`".
- `mendlog found` with an auditor's or a bank's certificate says that the replica "shows no machine ID". Its help line gives the cause.
- `mendlog init` fails if `MENDLOG_CONFIG` names an `operator.toml` that it has yet to write.

## Method

`scripts/package.sh` ran in a clone. Each of seven machines, and the operator's, had its own network and mount namespaces, with the package installed by `dpkg -i` in overlays of `/etc`, `/usr` and `/var`.
The machines' scripts ran unchanged, and the replicas ran as the user `mendlog`, with TLS and two `file://` stores. A small script stood in for `systemctl`.

Two failures were the test's own. Exports failed with a cross-device link while the working directory belonged to another mount namespace. The stand-in for `systemctl` trusted stale PID files,
so it skipped some starts, and may have sent one SIGKILL to an unrelated process. Both were corrected, and those steps were run again.

## What worked

| Part | What was done |
|---|---|
| Installing | Payments with the packaged command, the wheel in a venv, the jar, and the Go module from a `file://` git URL. The README's first payment gave the output shown |
| Founding | With a machine missing, with one rebuilt half way, twice at once, one address at a time, and again on a serving cluster and a restored one |
| Refusing to found | After the loss of one disk, of all disks, of all disks and stores, and of those and the state directories; and with one store left and no `founders/` |
| A change of CA | The three steps, with the status serving after each. A wrong `ca.pem` was refused by the script, by a running replica and at a start |
| Loading | 900 accounts, 1,000,000 transfers and 50 holds from PostgreSQL 18, exported by the manual's SQL. The command was killed twice, and the primary once. All 900 balances agreed |
| Spreadsheets | A byte order mark, semicolons and CRLF were accepted. A local date and a time with no zone were refused by line. `reconcile` named a missing row and two changed balances |
| Cycles | An unsettled debt refused a payment that passed after `cycle settle`. Closing or settling twice, or too early, changed nothing |
| Sweeps and recoveries | A sweep and its repeat, and a recovery from a frozen account under the two-person rule |
| Questions | `find` as the operator and as two banks; `export --at` in the loaded history, whose 900 balances matched sums of the source file; the verdicts; `compare` with the archive and a rehearsal; `check-upgrade --replay` |
| Faults | A lost site and then a third disk; a cold start with a store unmounted; 30 damaged blocks; a dead machine, replaced |
| A restore | To a position, from four sealed disks. The Go example took its feed back, and a lost payment was refused until it named the incarnation |
| Undoing it | Refused once that payment had been sent again. With `--bring-back-resent` it stood at its first position, and the Go example followed |

Not run: S3 stores, real systemd, ssh, containers, Kubernetes, `recover`, a full disk, wrong clocks, `check-upgrade` against 0.5.0, the tutorial, and any fault under a load of payments.
