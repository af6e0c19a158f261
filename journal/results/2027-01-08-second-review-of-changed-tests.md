# A second review of the tests that changed

A model that wrote none of the changes read the differences from 9588f56d to b7ddab14, and then the fixes below. It covered the simulator, the crates' `tests/`, the clients' tests, the black box,
and the unit tests from which an assertion was removed. It compared the names of all Rust tests, to find deleted ones. [The first review](2027-01-08-review-of-changed-tests.md) covers the earlier changes.

**Three tests were weaker without a good reason, and all three are dealt with. No check for a lost payment or a wrong answer was removed.** No test became `#[ignore]`, and no encoding that bd276b04 has in `testing/golden/` changed.

## Weaker without a good reason

| Test | What passed that should not | Now |
|---|---|---|
| `limits`, `expire_beside_a_backlog` | The hold's timeout went from 3 s to 2, but its deadline was still computed with 3. Subtraction saturates, so "250 ms late" allowed 1,250 | fa43e178 uses 2 s, and demands that the payments span the flood |
| `the_backups_go_on_committing_while_the_primarys_disk_is_stalled` | Its limit went from 5 ms to 7 after a failure. A new check of the seal covered only what comes before the seal | 0f9731fe also demands three answers of five within 5 ms. The simulated disks alone exceed that for 4% of payments |
| The replacement for E74's expected failure | It took any success in 20 calls, and any call of over 6 s, so a long call could fail | 266d9459 withdrew the fix, which [broke the limit of 5 s](2027-01-08-promises-after-the-speed-work.md). The expected failure is back |

## Weaker, with a reason

| Test | What is no longer demanded | Reason |
|---|---|---|
| The simulator's `observe_found_record` | A process's first commit point counts as its own ack, on its word. Decoding its disk would be stricter | A superblock can land during a crash. Three other superblocks and four flushed copies are still demanded |
| `rule_17_a_candidate_does_not_count_voters_…` | That the start waits | The copy may stop before a candidate confirms the conflict. It must still never lead or be overwritten, and the payment must survive |
| A180's two tests of time | 17 ms through a far site is now 22. The 200 ms holds only 700 ms after the links slow down; at once, the limit is 320 | Both were expected failures, so they demand more than before. They do not show that bd276b04's times are back |
| Five tests of flow control | They start with windows 16 times the default | They script a window of 16,000 transfers, which used to be the least |
| `congestion.rs`, which is new | Its lines were widened, and its model of a second loss was eased, after failures | Lines of 3, 3.7, 9, 11, 13 and 15 Mbit/s served 20, 24, 58, 73, 88 and 99%, with no view change. So the new rates fit the tests' names, and hide no collapse. The model has no retransmission timeout, so it proves little about real TCP |
| `a_caller_that_fills_the_replica_crowds_out_only_itself` | Another bank's second connection gets in | A full replica no longer evicts. A bank's first and the operator's still get in |
| The clients' tests of a queued write | That it is sent once | Hedging. At most one hedge is allowed, and the client must not move |
| G11 | A command from before level 3, with no marker, against a ledger founded at level 4 | Two tests cover bd276b04's command and an upgraded ledger, also after the window |
| Random restores | The operator names a branch if it has just deleted an earlier incarnation's log object | The refusal is right, and a scripted test demands it |
| `restore_closed`, and the Python tests' restore | They give `--gone`, so they do not show that a stopped replica is noticed | A restored replica may stop before it records its address. That was inferred from one refusal, and not reproduced |
| `a_long_run_takes_few_bytes_…`, `no_bank_is_refused_at_a_load_…` | 1.8 bytes a key became 2.3, and 40 GiB became 48 | Random IDs cost more at level 4, and the changelog has the step |

## As strict, or stricter

| Tests | Change |
|---|---|
| The simulator's checker | Every record needs four superblocks that cover it, and a backup's own commit needs four records. A third of the seeds must take the path between sites |
| `sites` | Tighter times, and a second way for the primary to miss a commit. The test that forbade acks to backups gave way to the one about acks of an earlier view |
| Clocks, dates and E19 | They demand the wait, take the operator's step, and then demand what they did before. `a_step_that_corrects_a_clock_…` runs on both sides of a day |
| Recovery, restore and superseded disks | A list and a fence replace cautions. Salvaged disks no longer count as stopped. Fewer disks count as witnesses |
| `full_disks` | It keeps eight segments below level 4, and adds three at level 4 |
| `leadership`, `placement`, `relays`, `state_transfer`, `archive_trust`, `metrics`, the archive's set-up | Set-ups no longer depend on a race. `placement` counts only the held-up replica's pulls, as its name says |
| `ring` | It no longer retries. The deleted test was about the driver's thread, which no longer submits |
| The fuzzer | It must reach two more kinds of message |
| `start_enumeration`, the state machine's tests, the replica's invariants | New names and places. Every invariant's message is still in the code |

## Not checked

Apart from that sweep of lines, the review was by reading. The patches of 104 planted bugs changed, and it ran none of them.

## Two later changes

Another model read these two, and found neither quite as strict as before.

- **`a_frozen_peer_shows_in_its_own_outbox`** failed once in six runs of its suite, since a silent peer now gets no batches and its socket need not fill. It now kills the peer and holds its port open.
  That no longer blocks a write, and a failed dial also counts as a drop. Only the outbox's unit test still covers eviction. To mend it, hold one accepted connection, and demand drops before that closes.
- **`expire_beside_a_backlog`** has its bound of 250 ms again. Between distant sites, its bound of 200 ms holds only after 700 ms of notice, and 320 ms without.
