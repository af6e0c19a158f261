# A second review of `recover` and `restore`

A model that wrote none of the planner or the checker reviewed them at de4ede23, after [the first review](2027-01-08-review-of-the-planner.md), with the same question.
**It found silent losses: 1 and 2 below, and 3 can lead to one.** So this is not one of the two clean reviews that the planner needs. The same model wrote the fixes, and no other has checked them.

| | Case | What happened | Now |
|---|---|---|---|
| 1 | Two sites have each restored. The operator follows the runbook, with both stores and one site's disk | That disk stood for the other site's replica too. The other site's last 20 payments, which no store had, were on no list, and the plan said that the witnesses showed where the log ended | If two clusters may have run, every replica is listed as not read and must be shown stopped |
| 2 | At level 3, five payments reach the store after the restore | `open` passed, and `archive verify` called them "given up on purpose" | The checker reads the list that the plan stored. Only an earlier release's restore still rests on `superseded` |
| 3 | A disk is given while its replica's recorded address cannot be reached | It counted as stopped, although it may be a snapshot of a running replica | It needs `--gone`. Without an archive there is no such address, and the disk still counts |
| 4 | A hole cuts the plan short, and a store is left out | The stores came from the kept log alone, so that one was not listed (disaster seed 161, five replicas) | The newest log's stores count too, also after a target or an undo |
| 5 | A fork turns up before `open --confirm` | A cursor from it was accepted | `open` asks for a new plan |
| 6 | An undo is run into the mistaken restore's directory | `--from-incarnation` was ignored. The command resumed the mistaken plan, and exited with 0 | Refused |
| 7 | A restore is undone from the old disks | They were said to rule out later payments | They are no witnesses |
| 8 | `--branch` names the shorter of two logs in one store | Feeds were sent back to position 0 | To where the logs parted |

Three stay open: [H10](../bugs/H10.md), a wrong answer; [H11](../bugs/H11.md), a false alarm; and [H12](../bugs/H12.md), a listed but needless loss.

1, 2 and 5 to 8 were reproduced with real processes, on clusters of one. 4 was seen in the simulator, and 3 was found by reading. Each has a test.
The first review's fix for cursors passed over a branch with a damaged end. That is changed too, from reading alone, and has no test.

Options that lost:
- For 3, never counting a disk would make every recovery without an archive need `--gone`, which would teach operators to type it. The chosen rule also has a cost: a replaced machine's address stays on record.
- For 5, a `GaveUp` that limits cursors would spare the second restore, but needs a new layout.

Still true: the planner alone makes the list of unread sources, which is where 1, 4 and 7 were, and the checker never looks for extra blocks. Reading found no new way to keep a false payment.
A snapshot is still a witness, as the report says. Not tried: TLS, receipts, load, and kills while a plan writes to the disks.
