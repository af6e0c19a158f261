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

## The second pass

Another model took up what the table above leaves. Its changes were [checked independently](results/2027-01-10-third-review-of-changed-tests.md#a-check-by-a-second-model), by reading.

| ID | Put back | Not put back |
|---|---|---|
| K84 | A wrong disk excuses a doubt only once a replica has run on it, and a bare majority only at an odd size. Beside three replicas that have not restarted, no wait is accepted. After a deleted object, each listed branch must be from a log that was given up, or end before a hole | A cold start may still have any doubt beside an old disk that has run. The guarantee allows that wait, and telling a needless one would take a second copy of `choose` |
| K90 | `random/old_disks.rs` rolls back two or three disks under load, repeatedly, in warm and cold starts, with messages from before the rollback. An eighth of fresh seeds run it at five and six replicas | The nemesis keeps to one old disk, since its partitions can leave four witnesses. A177 and E117 are open, so it still avoids them. The vacant seat, half-used reserves and four wrong reads were not tried |
| K91 | `random/sites/overlap.rs` runs clusters at the same time, starts listed ones again, cuts plans short at any write, resumes them later, and mixes two incarnations' disks. It also checks that no cluster gets past a fence. An eighth of fresh disasters run it. **It found [S460](bugs/S460.md)** | Addresses, the roll call, and races inside a job. A cut plan's disks are written only once it is in force |
| K94 | `room.py` sends undated IDs until they are refused, and then demands that a million dated entries pass | |
| K97 | One test of flow control has the default window again. A170's test runs seed 0 | Four tests fail with the default window, since they script a larger one. 17 ms, 200 ms without notice and 5 ms are from before commits were recorded, which costs a far site half a round trip more. The narrow lines were not tried again |
| K98 | | None applies. Silence no longer counts as a stopped replica, and `restore_closed` demands that refusal. K27's old commands are refused outright, and that is tested. A full replica evicts nobody, writes are hedged, and keys take 2.3 bytes, all by design |
| K99 | The fuzzer's `equipped` target forges 15 more kinds of message. `status --wait` must name a replica with another store. The faults of W224, W262 and W263 have unit tests beside their seeds | 13 kinds of message that its short runs never send, such as `successor` and `bucket-news`. `recover` asks for the token and `--gone` where it once refused, and a new plan has a new token, both by design. The other pinned seeds may no longer reach their faults |

[W262](bugs/W262.md), [W263](bugs/W263.md) and [W273](bugs/W273.md) are narrowed too. W263 still does not demand that the index is lost.

Each early failure of the two new runs, apart from S460, was the run's own mistake:

- A recovery in place is carried out on images, so if the old cluster goes on, those were copies. The plan does admit that.
- A replica that votes may still lack history, so one round could roll back the last holder of an earlier round's entry. Each round now begins with whole disks.
- `accept-log` was sent in the instant when only one replica showed the wait. That replica took it and never stood for election, so the start went on waiting until the command was repeated. The product is unchanged, and the run repeats it.

Six planted bugs that a later run missed now have tests that isolate them:

| Missed | Why |
|---|---|
| `limits-not-in-a-checkpoint`, `prune-an-old-checkpoint-is-not-parsed` | Only data from below level 4 reaches that code, and no replica serves it now. Tests of the ledger and the state machine do reach it |
| `receipts-a-segment-is-flushed-before-it-is-hashed` | Nothing in its test made the hashing late. A new test holds it back |
| `returns-the-key-has-no-seed` | The test guessed the key from the log's first entry alone. A new one tries every request, and shows that the seed does give the key |
| `plan-a-copy-of-a-store-counts`, `plan-a-recorded-store-is-passed-over` | The anchors' records name the stores too. A new test deletes those |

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
