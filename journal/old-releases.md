# Deleting the code for old releases, and moving the tools out of `replica`

## The problem

`replica` had 40,700 lines, of which 8,700 were offline tools. It could act as two earlier releases, and a quarter of all random seeds ran a commit rule,
without records, that no supported release has.

## The move

`datadir` has the superblock, the notes' files, the founding and the judgement of a disk at a start. `offline` has `format`, `verify`, `inspect`, `recover` and `restore`.
One import ran the wrong way: a replica replays an archived epoch to recompute a lost index. Making `replica` depend on `offline` would have been shorter, but the host
supplies the replay instead, so the running replica cannot reach the planner.

The digests before and after the move were equal: `daf1085842df999d` for 32 clusters from seed 5000, and `87f8c5d00e3770ec` for 16 disasters.

## What went

- Wire versions 9 and 10, and `Release`. `--max-level` is documented, so it stays, but it only lowers the level that is offered.
- Counting a silent peer as having recorded its acks, and the switch that turned commit records off. That closed A163.
- The bar on vouching below level 3. That closed A164.

Logging the `Restored` entry for a disk that an early build of level 3 recovered was kept, although a model's review proposed deleting it. Golden files hold such disks, so it reads stored data.

## The tests

About 40 scripted tests turned records off, to get an acknowledged entry that no disk knew to be committed. Running them only with records would have weakened them, since
a recorded commit protects the entry a second time. So `commit_and_crash` now drops the acks on their way to the primary. That leaves the same disks under the rule that ships,
and each test still runs a second time with the commit recorded.

Backups that count acks (`BackupCommit`, `BatchSlots`) are kept for the shorter commit path, but nothing reaches them now. These lost their subject, and must return with that path.
They are in `crates/sim/tests/cluster/` at bd276b04:

- `rule_12_a_backup_counts_no_ack_from_an_earlier_view` and `an_uncommitted_batch_that_a_silent_replica_may_have_acked_is_settled_by_a_new_view`
- the 200 seeds that required a third of runs to commit across sites
- the fuzzer's reaching `ack` and `batch-slots` messages
- the planted bugs `rule-12-a-backup-commits-on-two-acks`, `rule-12-an-old-reply-rules-out-a-commit`, `sites-a-batch-is-known-by-its-length` and `rule-12-acks-of-an-earlier-view`

A171's expected failure compared the two commit rules. It now compares with the 180,000 a second that was measured without records.

## Raising to level 3 unasked

The raise is logged as an operator's request under a fixed client ID, because the previous release knows no other form. The first draft logged it whenever the applied level was low.
If an operator had used that client ID, the primary would then have logged it for ever, so each primary tries once.

## What was left after level 6

A last search found three checks that a peer offers level 4, and an optional field of the console's samples. They went, and 24 seeds had the digest `c4466d41c8712e8c` before and after.
These look like the same debt, and stay:

- Comparisons with the state machine's level in the archiver and the ID window. A replica can replay from a checkpoint of an earlier level.
- The refusal of a look-up without `several_legs`, and the Python client's assumption that any old ID may be forgotten if a server does not say. Each prevents a wrong answer.
- The reading of wall clocks for a hold, which also serves when the replicas' bounds disagree.
