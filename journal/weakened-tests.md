# Putting back the tests that were weakened

**The problem.** Reviews by models listed twenty places, K82 to K101, where a test had come to demand less, or a fault was avoided. A model put back what it could.
*Earlier* marks work that was already there, which it did not repeat. Most of that is in [checks-of-waits.md](checks-of-waits.md).

| ID | Put back | Not put back |
|---|---|---|
| K82 | Earlier: an idle cluster's voter refuses a copy's log | |
| K83 | Earlier: a core with a leaver or a successor serves, or says why | |
| K84 | Earlier: a lost tail needs a cause on a disk, and a script demands service beside one old disk or note | Random runs accept any doubt beside an old disk or note, and a request for `--branch` after a deleted object |
| K85 | Thirty more disasters roll every disk back, and five recoveries must lose an entry. 51 of 60 such seeds do | The 100 ordinary disasters need not lose one. About one in 70 does, so any change of timing could fail that demand |
| K86 | Every simulation checks the bytes written: no append beside a superblock that promises end marks, and a spare of every one that cannot rely on them | The replica's own assertion still uses the writer's flag |
| K87 | A unit test pins both spans under the present bound on lateness | The two old figures, whose bound is gone |
| K88 | A first commit point must be on the disk, and is an ack only if a superblock there covers it. The checker decodes side records itself | Superblocks are still decoded by the product's code |
| K89 | Sixty seeds copy a cluster with a batch in flight. **They showed [W230](bugs/W230.md),** which was probably the failure for which such copies were dropped | Until that is fixed, any replica may record that one commit point, though it does not count as committed. `mendlog simulate` does not run this story |
| K90 | Earlier: a script for a vacant seat beside an empty disk. A177 and E117 have expected failures | Random runs avoid all of these faults as before |
| K91 | | All: interrupted plans at several sites, two incarnations' disks, addresses, two clusters at once, and races inside a job |
| K92 | Earlier: an export within 20 s, and frequent kills | |
| K93 | Earlier, in most part: a standby or a replica that is behind must catch up within 30 s | The rest was not looked at again |
| K94 | Earlier: K64 has an expected failure in the simulator | `room.py` still dates its transfers, since K64 is open |
| K95 | Earlier: frames must be evicted while the connections stay open | |
| K96 | Earlier: the start must wait | |
| K97 | A170's test now reaches seed 0, but only because seed 7 passes. Seed 0 has a p99 of 68.6 ms against 61 | The limits of 17 ms, 200 ms and 5 ms, narrow lines, and the default window. They were not tried |
| K98 | Earlier: K27 has an expected failure | That a restore notices a stopped replica, a bank's second connection, one send, and 1.8 bytes a key. The last three follow changes of design |
| K99 | Earlier: the fuzzer must reach `ack` and `batch-slots` | The refusals and the token of `recover`, `status --wait` beside another store, newer messages in the fuzzer, and the faults of pinned seeds |
| K100 | | It lists reviews and runs, not tests. None was made here |
| K101 | | It lists promises, not tests. None was widened here |

## Planted bugs

The first whole run in a long time caught 607 of 616. It took 16 minutes, a cold build included, with the tests on six cores. No miss hid a bug in the product.

| Missed | Why | Now |
|---|---|---|
| `import-an-old-name-is-not-noticed`, `import-only-a-few-lines-are-searched-for`, `window-6-a-repeated-command-gets-todays-date` | At level 5 the ledger keeps those IDs itself | The tests run at level 4 too |
| `import-both-claims-win` | The ledger compares a bank's IDs with the operator's | The test runs at level 3 too |
| `limits-a-retry-is-refused` | The replica that was called looks a refusal up too | A test withholds its read index |
| `rule-12-two-backups-rule-out-a-commit` | At six replicas, the check for clones holds the read too | A test with five |
| `rule-20-a-copys-roster-is-believed` | A voter takes the claim for hearsay anyway | A test asks a standby |
| `moves-left-machines-serve` | The start compares the same records again. A test with one replica did not isolate the rule, since that check uses its own reading too | The patch removes both guards |
| `rule-18-control-refused-by-a-stale-level` | It did not compile | Remade |

Two patches had been made coarser so that their tests would catch them. Each has its subtler form beside it again.
An uploader that reads back only an object's last block is caught by a new test, with one replica and long objects. A lag of 75 ms is caught by its old test, but only if the patch also removes the wait for a cause.

The black-box checker had stopped demanding that the horizon cover any date of a transfer that met the limit of undated IDs. The ledger does note its `created_at`, so only the date in its unused ID is now excused.
