# The promises at level 4

A model that wrote none of the product added P147 to P167 to [the list](../../testing/black-box/PROMISES.md), brought the checker up to level 4, and made these runs.
Each had six processes of a release build, with TLS and, unless noted, an archive. They shared 32 cores with other work, at load averages of 19 to 160, so they confirm no figure for speed.

**No run showed a lost payment, a second payment or a wrong answer.** Both runs on the final code, 5f99e27b, passed at their first attempt.
Two earlier runs missed a limit on service, and one script stalled on full disks.

## Runs under load

| Commit | Run | Result |
|---|---|---|
| **5f99e27b** | Lab, seed 23382, 180 s: 39 faults of machines, the network and stores, with cold starts and a waived store, and a restore last. The command and the Python client paid too | **Passed.** 889,491 entries. The longest unexcused pause in writes was 3.4 s |
| **5f99e27b** | From bd276b04, back, forward and raised to 4, with a kill and damage in each round, 150 s | **Passed.** 799,452 entries. Writes paused for 216 ms at most |
| 3c46cf40 | Lab, seed 29762, with the checker as it was | Failed *once*: the checker did not know `RecordStore` |
| 36758fd2 | Upgrade with one store | Failed: `status --wait` refuses once an upgraded replica warns that it cannot prune. The script now has the second store that the changelog asks for |
| 36758fd2 | Upgrade | **Failed *pauses*:** 465 ms against 300, at a load average of over 90. Also *ordered* and *receipts*: the checker did not hide outcome 28, as the API says to |
| 36758fd2 | Lab, seed 4388 | Failed *ordered* and *receipts*, with the same mistake in the checker. In these two runs its check of denials was not yet connected |
| 64e3faa0 | `local.sh` | Passed, and `tamper` caught all 113 falsifications |
| 64e3faa0 | Lab, seed 25545: `astray fork revive` | Failed to set up: the staging copy waited for the recorded stores. The load then ended before the restore, so one closing read named the old incarnation, and broke *answered* and *convergent* |
| 64e3faa0 | The same for 170 s, with both stores copied | Passed |
| a8eb9abc | Upgrade | Passed, with a pause of 235 ms |
| a8eb9abc | Lab, seed 22925: `zeroed misdirected`. Seed 15436: cold starts beside emptied and hidden stores | Both passed |
| ff996897 | Lab, seed 12862: full and slow disks, with no archive | Passed |
| ff996897 | Lab, seed 16876: wrong clocks, with sites 10 ms apart | **Failed *history*:** five calls got `UNAVAILABLE` within 0.3 s |

In that last run, two replicas were cut off, and the primary of the other four resigned with "too few replicas are in touch". A new view formed 0.2 s later. The load average was
about 100, so a starved process is the likely cause, but nothing proves it. The run was not repeated.

In the two final runs together, none of a bank's 30,642 calls during 52 denials was answered. The ledger refused 159 posts between a deadline and its expiry, and 12,610 undated IDs
after the window. No read or write was served while a start had to wait.

## What bd276b04 wrote

Its directories, archive and a receipt were opened by a cold start, a rollback, a rolling upgrade, the raise, a restore and a salvage. At ff996897 and 5f99e27b, balances, statements, the log,
look-ups, retries and the receipt were the same each time, and an import paid nothing again. Only `limits show` differed, by two new columns. After the raise the old command cannot read the operator's feed, as the changelog says.
The first attempt, at 64e3faa0, failed in the salvage. The script had rolled the archive back after an earlier restore, and the replicas' founding files rightly refused the second one.

## Scripts in `checks/`

Twenty-two passed, each on one of the commits above. `finality`, `waits`, `recovery` and `disks` also passed at 5f99e27b. These failed first:

| Script | Why | Change |
|---|---|---|
| `room` | A million undated IDs now stay on each disk: 22 MB, and more during a merge. In two runs of three they filled the disks of 80 MiB, and writes stayed refused. bd276b04 passes. The third run lacked `archive drop` | Its transfers are dated, and P90 names the exception |
| `inputs` | Three calls took 5.0 to 5.1 s, against 5, at a load average of about 100 | None. That check held in the next run |
| `inputs`, `searches` | With TLS, one store prunes nothing | They give the setting for it |
| `archive`, `machines` | The start waited for a dead S3 store | They demand the wait, and waive the store. Demanding it of a frozen directory was a wrong guess: that still answers reads |
| `disks` | `recover` needed `--gone` | It demands the refusal, and then gives the flag |
| `finality`, `waits` | Mistakes in the new scripts | Corrected |

## Not checked

- Runs of ten minutes, rates over 6,000 entries a second, the Java client, and data from 2245b39e.
- `accept-log`, since no run waited for a log; P167; and the parts of other rows that their last column leaves out.
- The faults `brim`, `crowd` and `skew`, and the scripts `damage`, `monitoring`, `sizes`, `hostile`, `figures` and `readme`.
- Nobody else has reviewed the changes to the checker. It has one new excuse: a pause in a start of the whole cluster, while the lab keeps a store from answering.
