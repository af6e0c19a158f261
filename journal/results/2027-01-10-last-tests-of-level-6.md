# The last tests of level 6

Three models that wrote none of the code tested the release binary in turn, each after the fixes that the one before had caused. Each ran six replicas as separate processes, set up by `mendlog init`
with TLS and in-memory S3 stores. They recorded what the clients sent and got back, and compared that record with the final log. The machine was overloaded throughout, so nothing was timed.

**None of the three tests was clean.** Every double payment and loss came after a restore, and the one other wrong answer came during an upgrade. Failures of replicas and their disks alone caused none.

## Failures

| Bug | Found by | What happened | Seen | The third model's retest |
|---|---|---|---|---|
| [S430](../bugs/S430.md) | The first model | Undoing a restore brought back a payment that had been finally refused, and the invoice was paid twice | 2 of 2 | Passes |
| S430, second form | The first | A bank that had missed the restore was told that a lost payment still stood | 2 of 2 | Passes |
| [S433](../bugs/S433.md) | The first | A call that had paid failed over to a replica of 0.5.0, and was reported as not run | 5 of 5 | Passes in Python, Java and Go. Rust was not run |
| [S431](../bugs/S431.md) | The first | A restore's check of the history could not be resumed once the new cluster ran | 4 of 4 | Passes |
| [S432](../bugs/S432.md) | The first | A plan that was killed between its first objects could not be run again | 5 of 5 | Passes |
| [S520](../bugs/S520.md) | The second | Despite the first fix of S430, an undo brought back the post of a hold that had expired, and the invoice was paid twice | 2 of 2 | Passes |
| [S521](../bugs/S521.md) | The second | Undoing an undo brought back a finally refused transfer | 2 of 2 | Passes |
| [S522](../bugs/S522.md) | The second | The banks' recipe lost a payment that an abandoned incarnation had confirmed | 3 of 3, in two forms | Passes |
| [S540](../bugs/S540.md) | The third | One plain restore lost a void. The payee posted the hold, and the recipe still had the payer resend its replacement, so the invoice was paid twice | 2 of 2 | The mended recipe paid once, in one run. Its rule for a lost expiry was not run |
| [S541](../bugs/S541.md) | The third | After an undo was itself undone, the recipe missed a payment that it had told the bank to leave out, and the invoice was paid twice | 2 of 2 | The control, which makes the look-up that the recipe now asks for, paid once |

Each find had a control that passed with the trigger left out. S540 and S541 were gaps in the recipe's words, and the ledger kept its rules in both.

These were seen and not filed:

- In the third test, 6 of 13,416 direct calls took over the promised 5 s. Five were in a run that was starved of processor time, and two of those reached their deadline of 8 s. The sixth took 6.0 s, with the machine's load over 400. Overload is the likely cause, but that was not proved.
- The first model once let an old incarnation's upload land after a restore. The next cold start halted, as documented, but `status` had shown no warning 8 s after the upload, and the halt blamed old disks.
- The first model once saw a recovery list entries that an earlier restore had already given up, and leave the ledger closed.
- A standby of 0.5.0 keeps running after the level is raised. This is now among the known limitations.

## The first model, on ab0a1ee8

Forty-five runs ended with a clean check. They had 922,000 answers (141,000 repeats, and 132,000 through Java), 56,000 reads and 1.4 million feed entries, against 4.3 million log entries. The checker noticed all three records that were falsified to test it.

- There were 25 random walks of about 150 s, of which 21 reached the check. The other four ended on faults of the harness. The walks drew 38 second faults in a catch-up, 33 kills of the whole cluster, 33 replacements, 29 recoveries, 22 partitions, 22 returns of removed machines, 18 starts on copies and 8 restores.
- Scripts made an operator's slips: old tokens and surveys, one plan on two sets of machines, forgotten replicas, replaced stores and interrupted restores.
- Two runs had holes in the uploads, two upgraded from 0.5.0, and two founded a cluster on failing stores. The primary was killed four times during a catch-up at 15,000 transfers a second.
- 1,512 reads at voters, standbys and a retired member agreed, and a third bank was shown nothing.

It did not cover damaged sectors, the Go client, chains, caps, proposals, denials, loading, imports, exports or the verification of receipts. It retested no fix.

## The second model, on c63d04b8

Eight runs under load checked clean. They had 141,558 answers (25,651 repeats, 28,949 through Go and 11,520 through Java), 9,547 reads and 210,944 feed entries, against 390,334 log entries. Four first runs used 7d87d4e2.

- 404 repeats of loaded transfers moved no money.
- Restores were killed at six uploads. Four cold starts on six old disks did not serve, and the real disks then did.
- The Rust client met 13 faults at the primary, under `bench`, 99 runs of `pay` and an import of 15,000 lines. Nothing was paid twice.
- Chains, a cap, returns, proposals, a denial, imports and receipts behaved as documented across one restore.
- `mendlog found` was killed three times, and refused after every machine and store was lost.

Three runs were repeated after errors in their set-up. Three more missed time limits at a load of over 500, and passed at a lower load, after two of those limits had been raised. That was put down to overload, without proof.

It did not cover repeats of loaded transfers after the ID window, slow disks, Go's feeds and receipts, or the triggers of S390 to S393 and S397.

## The third model, on 5bbc2a28

The Python, Java and Go clients were built from the same commit.

### Retests

Each fix was tested once with the script that had shown the bug, and once with another input.

| Bug | With its own script | With another input |
|---|---|---|
| S430 | The undo is refused, in both forms | An undo of only a part of the lost entries, with a payment named by its date, is refused. An undo before `mendlog open` needs no flag |
| S520 | The undo is refused | It is refused if the hold was voided and did not expire |
| S521 | The undo is refused | It is refused with other funding and a further new payment, which is only a small change |
| S522 | The payment is sent again, in both forms | It is sent again after four abandoned restores, of which the second had confirmed it |
| S433 | Python reports an unknown outcome, in a half-done upgrade | At an old standby, Python and Go report an unknown outcome and resolve it to the payment. Java reports the payment. Go sent a sweep. This was the script's other mode, with Go and the resolving added |
| S431 | The check resumes, and the archive verifies | The same holds after the new cluster has been killed and restarted |
| S432 | A restore that was killed after `-follows` resumes | A recovery that was killed after `-report` resumes |
| [S480](../bugs/S480.md) | The certificates are issued again | Without the CA's key, `init` fails and says why |
| [S481](../bugs/S481.md) | A restart with other stores founds nothing | A restart with the same stores, emptied, founds nothing |
| [S411](../bugs/S411.md) | The operator gets `NOT_FOUND`, at levels 5 and 6 | The same holds if its transfer was refused and the bank's was accepted |

Six histories were first refused and then undone with `--bring-back`: both forms of S430, the partial undo, the expiry, the void and the undo of an undo. In each, the banks' recipe paid the invoice once and lost no confirmed payment.

The rule that refuses an undo was then rewritten for [S523](../bugs/S523.md), so six histories were run once on d69035f7. The scripts of S430, S520 and S521 were refused, and an undo before `mendlog open` needed no flag.
S430's history was refused again, and then paid once with the flag. When lost disks turned up after a restore had served, neither `restore` nor `recover` would take them without the flag.
S523's own two triggers were not run, and nothing else was repeated on that build.

### Faults under load

Four runs at level 6 checked clean, with no loss excused. They had 186,631 answers (32,218 repeats, 32,183 through Go and 21,869 through Java), 7,396 reads of balances and 265,646 feed entries, against 181,668 log entries.
The accepted transfers included 17,935 that were named by their date, and 2,389 sweeps. Three runs had pruning and an ID window of 10 s, which moved 15 times. The checker noticed six falsified records, and a cap that was lowered in its model.

| Fault | Times |
|---|---|
| The primary and another replica were killed, paused or cut off | 5, 7 and 6 |
| The cluster was split into three and three | 7 |
| The primary's disk was wiped, and another replica was then killed | 8 |
| One to three disks were rolled back | 7 |
| Two disks were damaged, one under a running primary | 8 |
| All six were killed, and came back with one old disk and one damaged disk | 7 |

The damage was 739 sectors of zeros, random bytes or another sector's bytes. No replica exited by itself. A fifth run damaged one acknowledged entry on all six disks, before any store had it.

### Runs that were repeated

- Too many runs were started at once at first, with about one core between them. Six never got a healthy status in their set-up, and three more were stopped. They were run again with more processor time and the same limits.
- The first run under load got through only one fault for the same reason, and its comparison of hashes called the wrong service. Its record checked clean, and is counted above.
- The first run with an entry damaged on all six also kept both stores read-only, so the cold start waited for its anchors, as documented. The test was changed to let the stores take writes before the start. No other model checked that change.
- Two runs of S431's script were started in one directory by mistake, and destroyed each other.
- One test expected a refusal for an undo to a position inside a request. A restore leaves such a request out whole, so nothing came back, and the plan was rightly allowed. The partial undo replaced that test.

## The promises

The first six are the contract's, and include the brief's five. The rest are from [the guarantees](../../docs/guarantees.md). The results are the third model's, unless they say otherwise.

| Promise | Result |
|---|---|
| Durable | Held. Every answer is in the final log, with its position and outcome. Kills lose no unflushed write, so flushing was not checked |
| Ordered | Held. Every read equals the log at its position and misses no earlier answer, and the feeds have no gap |
| Once, by request number | Held, for 5,468 answered retries at random replicas. 46 calls got `ALREADY_EXISTS`, as a lapsed number should. The 19 of those that were checked had never run |
| Verified | Held. With no intact copy, a read of the entry and a write both failed. Bytes put back on one running replica resumed the cluster |
| Convergent | Held, in the three runs that reached this check. Each ended with one state hash, a clean second scrub, six disks that verify and an archive that replays |
| Wary | Held, with one to three old disks drawn at random, and with one after a kill of all six. The second model saw six old disks refused |
| Once, by transfer ID, and a refusal is final | Held under faults. It was broken by undone restores in S430 and S521, which are fixed |
| Time | None of 483 expiries was early, and no ordinary hold was posted late. Lateness was not judged. The latest expiry was 12 s late, or 32 s in the starved run, and the runs had outages |
| Any four connected replicas keep serving | Held. A read was answered within 40 s in all 18 tries. Writes were not probed apart |
| A call that cannot be answered fails within 5 s | **Not shown.** Six calls took longer, on an overloaded machine |
| Outcomes follow the API, and chains are all or nothing | Held for balances, overdrafts, sweeps and Go's chains. Most reasons for refusal were not modelled |
| A bank moves and sees only what is its own | Held for balances and feeds. No bank tried to pay from another's account |
| A cycle ends at one position, and sums to zero | Held, over 135 closes, 184 settlements and 668 reads of cycles |
| No payment or hold passes a cap | Held, with unsettled debts counted. There were 10,818 refusals, and 684 reads of positions agreed |
| Returns never exceed their payment | Held. 408 were accepted, and 417 refused as too large |
| A firm hold is paid whole, by the payee's bank, and in time | Held for 715 posts, among tries that were partial, late or the payer's |
| A loaded payment is not paid again | The second model saw it hold within the ID window. Backdating was not checked |
| An empty directory never founds a cluster | Held, after the fix of S481. The wrong directory was tried only as the first model's copies |
| This release and 0.5.0 serve together, and can go back | They served together, apart from S433. Only the first model went back |
| A restore gives a prefix of the log | Held in the retests. The archive's lag of under two seconds was not measured |
| After a restore, old transfers and lost feed positions are refused | The first model's walks checked feeds and repeats across restores. The third saw calls refused around its restores, and no more |
| No input crashes a replica | Held for damaged disks. No malformed input was sent to a socket |
| Full disks lose nothing | **Not checked** |
| Guarantees hold with wrong clocks | **Not checked** |
| One bank's holds cannot exhaust memory or delay another's | **Not checked** |
| Data from any earlier release opens | **Not checked,** apart from upgrades from 0.5.0 |
| The brief's rates, and latency during a catch-up | **Not checked** |

No model covered real power cuts, real S3, systemd, distant sites, the standard geometry or clusters of other sizes under faults. The third also left out the Rust client under load, Go's feeds, receipts under faults and changes of members.
