# A third review of the changed tests

A model that wrote none of the changes read them. It ran none of the old forms. **No check for a lost payment or a wrong answer was removed.** Three tests were somewhat looser, and are listed first.
The same model then [put older demands back](../weakened-tests.md#the-second-pass), and nobody has checked those changes.

## Looser

| Test | What passes now | State |
|---|---|---|
| The simulator's loader (ab41c5a2) | It takes `HoldTooLong` for any repeat, and gives a restore as the reason, but no run with loading has a restore. That answer is how [S370](../bugs/S370.md) showed, so only its scripted test guarded it | `check/history.rs` now fails if that ID was loaded |
| `make soak-uetrs` (9afbf5b7) | After a failure, it compares windows 16 to 36 with 106 to 126, and not 6 to 10 with 96 to 100. The tolerance and the distance are the same, but the base is a fifth higher, so a steady leak must be a fifth larger to fail. The failed run's figures bear out the reason: disk use is a sawtooth, and memory rises for 15 windows. But its windows 80 to 100 are still 6% above windows 16 to 36 in disk, and 4% in memory, which this test cannot tell from a slow leak | Unchanged |
| The lab's exports (41d5770f) | A cycle that has been exported is not exported again, so a repeat no longer meets the faults | Unchanged. A repeat exits with 1 by design, which failed the lab |

Four more each excuse one narrow case, in which the product is right. The simulated operator plans again if every anchor's last record was garbled ([S399](../bugs/S399.md)), and mends a store if it is the only one that the log records ([S400](../bugs/S400.md)).
It also plans again if a store hid any object from the plan ([S402](../bugs/S402.md)), although only a hidden record of a start is a reason. The lab accepts `NOT_FOUND` for a receipt whose only owner is the operator's duplicate, which it already refused as an answer.

## From c0cf3512 to ab0a1ee8

| Change | Verdict |
|---|---|
| The test of V26 tries five times | As strict. Any one failure of the five counts, so a fix must work every time |
| Three tests of denials ask again after exit code 5 | As strict on what matters. A denial that had taken effect would succeed when it was repeated, and fail the test. They no longer show that the first answer is the definite one |
| A test of `init` looks for "for a new cluster" | As strict, since only the line that formats a disk has those words. Nothing showed that they are ever logged, so the test now demands them at the founding |
| `rule_17_a_pruned_copy_never_leads_…` waits for a repeated doubt | As strict. It demands the doubt that it had assumed, and then all that it did |
| The state-transfer test samples every 0.1 ms, and not every 1 ms | As strict. Progress must be monotonic at more points, and the last sample is a little nearer the end |
| `first_uses.rs` ignores another sender's use from before the account was open | Right. The two transfers had different owners then, which the model at the log's end no longer shows |
| The model relies on an entry's time (d3fe0628) | As strict. Every move of the horizon was already checked against that time |
| `reads.rs` for an ID with several uses | It was looser, and is narrowed. The answer must now have all that a plain look-up finds in the window, no other owner's entry and no stray duplicate. A sender's own entry must have its receipt. It is still not exact for older uses |
| `can_spare_anchor` | It also spared every store while no replica was up, which S145 does not need. The last record that was seen now counts |

## From ab0a1ee8 to a9bc0357

Every hunk that removed a line from a test, the simulator, the fuzzer or the lab was read, except in 17 commits that only rename or move. In those, the numbers of tests and of assertions were compared, and are equal.
No test became ignored, and no planted bug was deleted. These are as strict:

| Change | Why |
|---|---|
| `init` and the pods, for `mendlog found` | They demand no founding with no deadline. The pods had stopped checking that a replaced machine did not format, and check it again |
| V26 and K63 lose their marks | The same assertions now pass |
| `finality.rs`, and `make flow-control` | They index only the IDs that are read, and make the same runs |
| The lab's `mayBePrevious`, and its model of level 6 | A connection names its process exactly. Outcomes are still compared exactly |
| S395, S396 and S398 in the simulator | A removed member holds no copy. The wait for an unread disk needs word of one. The model gains an obligation |
| The client's malformed payment, and `hints.rs` | Only a replica can judge a long hold, and its tests do. The advice has a typed cause |
| `an_empty_backup_skips_nothing`, and `with_long_logs` | Only their logs' lengths changed, so that they reach their planted bugs again |
| Tests that undo a restore (S520) | They give `--bring-back`, since the product now refuses more undos, and a test demands that refusal |
| The golden files of level 6 | A migration is demanded for exactly the older levels |
