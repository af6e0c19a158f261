# A review of the tests that final duplicates and the shorter formats changed

A test or a checker may be replaced only by one as strict. A model that had written none of the changes compared 90efc7df with c57cb42b, and then with 8f460582.
**It only read, and ran nothing,** so each statement about behaviour comes from the code, the tests, the pages and the reports of independent tests.
It did not read the compact entries, the key tables or the packed batches themselves, and it read only the names of most new tests.

No test, seed or planted bug was deleted without a successor, and many changes restore what [the last review](2027-01-10-review-of-changed-tests.md) found missing.
One fault test's limit was raised with no reason given, and one of the simulator's checks was loosened after a seed had failed. [The last section](#changes-after-the-first-reading) has the second.
The guarantees had promised more about final answers and old IDs than the code gives. They now name the exceptions, which can still pay twice.
The reading found no unsound `unsafe` code, and no way to pass over a hole in the archive or to prune behind one.

## Promises that went beyond the code

| Promise | Verdict | What would restore it |
|---|---|---|
| From level 6, an answer that lets a sender pay under a new ID is final | **It has three exceptions,** which an independent test found: [S220](../bugs/S220.md), [S222](../bugs/S222.md), and a retry that adds `named_by_date`. The guarantees and the README now name them, and the first two have expected failures. The simulator's model has no shared IDs, so its new check cannot find those two | Fix them, and give the model shared IDs |
| S60 is fixed | **Only in part.** An ID that two senders used is paid again, which is now open as [S221](../bugs/S221.md). `mendlog open` makes its pass after it has opened the ledger, while payments run, and only warns if the pass fails. The guarantees and the README now say both | Protect each sender's ID, and make the pass before payments resume |
| With TLS, a loss by old disks takes rolling back the watermarks too | It was too strong, since a watermark lags a payment. [A first version of K110's test](../fault-model.md) lost the payment with founding files too, and the test now waits for the backups. The limitations now state the lag | |
| A restore lacks only what had not reached the archive | **Still too strong.** It also lacks up to five objects that did reach it, if they follow a hole. The limitations say so, but under reports that mislead | Add the condition to the guarantees |
| The fault model "lists every such case" of a loss that cannot be seen | It lists the known ones | Say so in the README |

## Bugs that left the known issues

| Bug | Verdict | What would restore it |
|---|---|---|
| K110, K19 | Each is now a limit with two histories, and its test asserts the exact loss. Under `--insecure`, K110 follows from a choice of default, since a founding file would catch it | |
| S61 | Borne out by a stricter test, two planted bugs and a new check of every refusal. The exceptions are above | |
| S101 | Borne out, by a change of the promise. The old test wanted the new date to be paid, and the new one wants it never to be paid. The page says so | |
| S62 | Borne out. The old test passes with its last assertion unchanged | |
| S60 | **Less than the old test asked.** That wanted the ledger to refuse the ID by itself, and the new tests first make the commands' pass. The page says why | See above |
| S21 | Borne out. The old test passes unchanged. The two tests of the operator's way out now lose the new message, and keep their assertions. The wait remains if that one message is lost, and the limitations no longer say what to do then | Put that sentence back |
| A170 | Its two seeds are tested with unchanged limits. The cause of the cure was not traced. **It is borne out only for those two.** The limitations had said that `make flow-control` fails, and the page admits that it has not been run since | Run all its scenarios, or keep the issue listed until then |
| W147 | Borne out from level 6, by the old clients' call made by hand. The limitations keep it for level 5 | |
| A copy with no founding files (S140) | Borne out with an archive and other addresses, by tests and two planted bugs. The two other cases have their histories | |
| S124 | Borne out by three tests and a planted bug, for replicas with founding files. The rest is in the fault model | |

## Tests that were changed

| Change | Verdict | What would restore it |
|---|---|---|
| `a_pass_that_runs_alone_fills_an_emptied_bucket_with_all_the_jobs_that_passes_may_use` | **Looser.** Its limit went from 230 round trips to 250 in 8ebd4767. Neither that commit's message nor the journal mentions it. Key tables probably add objects to a refill. When this limit last failed, in [W103](../bugs/W103.md), the cause was a real fault | Meet 230, or record the counts of objects and of round trips before and after, with all the jobs and with half |
| The random runs' sizes of segments | **A changed workload.** Sizes of 11 and 13 replace one 8 and one 16, and a third of the seeds now share a disk's bandwidth. That widens the runs, but it changes the histories of the fixed seeds, which may no longer reach their bugs | Keep the old draws for those seeds, or undo each fix once and see its seed fail |
| Hints no longer collide in segments of 3 blocks | A lighter load than the first version of these new tests had, because the simulated disk could not carry it. Collisions are still tested, and a planted bug guards them | |
| `case_10_a_new_checkpoint_that_is_damaged_on_every_replica_is_made_again` | Slightly narrower. It damages a key table in place of a run, so a newly merged run is not tried there | Add a history that is long enough to merge |
| The index's test against a map | Slightly looser at level 6, where it does not check the count of keys. Every look-up is still compared | |
| A bank's changed transfer under an old ID of the operator's | The library's answer changed from a conflict to a failed precondition, since that refusal is not final. The command must still report the conflict | |
| A queued retry after a restore, and the retry of a posted hold | As strict. Each now wants the first outcome, and still checks the balance | |
| The loads of the tests of overlap, full disks, repair, slow links and the ID window | As strict. Each was raised to keep its bytes, now that transfers are shorter. The slow link's old load failed, and is kept as the test of [S180](../bugs/S180.md) | |
| The tests of pruning, recomputing, damage and a lost index | As strict. They treat key tables as they treat runs | |
| A dead member of three | As strict. The case that it refused is now allowed by [S109](../bugs/S109.md) and has its own test, and another refusal takes its place | |
| The hash index's churn, and the page cache's busy files | As strict. Their sizes follow the constants that changed | |
| A tail that was overtaken | As strict. Its body is unchanged, and its planted bug has a new test | |
| A damaged index, an archive that is out, W64, the long run of version 4 IDs, and `mendlog dev` on other ports | Stricter | |

## Checkers, the simulated operator and planted bugs

| Change | Verdict | What would restore it |
|---|---|---|
| The fence's check excuses duplicates, transfers that are too old, and unverifiable ones from before the window | Looser, as the new rule requires. None of them moves money. It now also fails on a needless fence | |
| A repeat may be `PROVISIONAL` | Slightly looser. The check only forbids it for a transfer that was paid, so a ledger that gave it needlessly would pass the random runs. A scripted test covers its one cause | Accept it for a logged transfer only if the model had no room |
| The model has spent names, and every final answer is checked | Stricter. The check skips IDs that older levels forget, as the promise does | |
| The operator acts on an anchor whose last record was garbled ([S144](../bugs/S144.md)) | Sound, and it has a scripted test. It followed three failing seeds. The operator still removes such a record, which the runbook forbids | Have it make the recovery |
| The operator's choice of a log, the wait for `DATA_LOSS`, `mayBePrevious`, P45, P126 and P162 | Stricter | |
| The golden bytes of wire 14's `machine` message were rewritten | Sound, since that version has not been released | |
| The planted bugs | None was deleted. Those that were edited plant the same faults in the moved lines | |

## The archive's overlapping puts

| Question | Finding |
|---|---|
| Can a replica count a hole as archived? | No. A finished put moves the log's end only if it adjoins that end, and the audit stops at the first gap. A put beyond a hole keeps its place among the six, so the hole stays among the last six objects |
| Can it prune behind one? | No. Pruning follows epochs that have been read back. A reader skips a download only for blocks that it has itself read back, and that are still listed |
| Can a cold start pass over one? | No. The comparison lists every object beyond the disks' commit point, whether or not it adjoins that |
| Can a restore? | No. It follows hashes, ends the log before the hole and warns. It cannot keep the refusals that follow the hole |
| Is it tested? | Only without faults. No scripted test fails a put or kills the uploader while puts overlap, and then restores |
| Does one failure end the overlap, as the journal says? | Not always. Puts that were already in flight count again as they succeed, so three of them renew it. The bound of six still holds |

## The new `unsafe` code

The buffer, the slab, its builder and the index's vector comparison are sound as read. A mapping is moved only through a unique reference, the slab's length grows only after the write, and every index is checked.
The thread that prefaults may be given an address that has since moved, but its advice changes no contents. SHA-256 has no `unsafe` block, and both of its new paths are compared with single hashes, though only on a processor with AVX-512.

## Copies of outside scripts that were changed to run on this release

| Script | Verdict |
|---|---|
| A store that is waived while unmounted | Stricter. It fails if the start does without its only store at all |
| A copy without birth times, the machines that a cluster left, and a replaced cluster whose store is down | As strict. Each keeps its verdict, and uses the new commands. The first also wants the real cluster to pay |
| A waived store that returns, a drop after a loss, recovered disks that forget their stores, and a restore with all history | As strict. Only a command's name or an incarnation's number differs. The first two now go through `anchor drop` |
| One staging disk | It passes without the hazard, since the copy stops. It shows only that copies stop |
| A restored ledger that opens without a store's payments | **Looser.** It passes early if the second store has no log after 15 seconds, and then makes no restore. A store that was merely broken would pass too, and so does its control |
| Standbys with a copy's disks, a verify after a branch, and the three with a pruned staging disk | Their checks are unchanged. They now make the copy with no founding files, or before the log has a store, since otherwise it stops. That keeps the hazard, but the original set-ups are no longer tried |
| The stress lab | Its cases are unchanged. Faults in the machine ID's file are not tried |
| The two wrappers that reconcile after `open` | They have no originals. A script that uses one does not test the fence for undated IDs |

## Changes after the first reading

| Change | Verdict | What would restore it |
|---|---|---|
| The random runs' demand for `DATA_LOSS` | **Looser, after a seed failed,** as [its page](2027-01-10-copies-finished.md#seeds) admits. The guarantees were narrowed to match. After a start, a write may get `UNAVAILABLE` whenever the table of clients holds three or fewer, which is two draws in three. The check does not ask whether this client was evicted. The status must still name the loss, and no write may succeed | Excuse only a client that has been evicted, and script that case |
| The random runs spare the only store that the log records ([S145](../bugs/S145.md)) | **A narrower fault,** after two seeds failed. That case now needs a recovery, and has a scripted test | Have the simulated operator make that recovery |
| Of two sites that start from one plan, the second may also refuse because a store has entries that its disks lack | As strict where it matters. Exactly one must serve | |
| The load of the test of a rebuild's requests | As strict. It was raised to keep its bytes | |
| Two planted bugs name other tests | Sound. Level 6 had hidden them from their old test | |
| The black-box senders name the incarnation when they are fenced, and count a failed precondition as not run | Sound, and the lab has a new verdict for the fence itself. The page says that these programs were not run, and that `upgrade.sh` has never passed whole | Run both |
