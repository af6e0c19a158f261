# Copies and second ledgers: what the second round found

This follows [the first tests of level 6](2027-01-10-first-tests-of-level-6.md) and [the review of changed tests](2027-01-10-review-of-changed-tests.md). The machine had a load of 50 to 350 on 32 cores throughout, so nothing here is a timing.

## Seeds

| Seed | Replicas | Cause |
|---|--:|---|
| 1492492220000035, 1492492220000067, 3080814880000112 | 6 | [S143](../bugs/S143.md): `verify` called a torn superblock damaged |
| 3532480449000018, 1492492220000092, 1000000062000044 | 1, 6, 6 | [S144](../bugs/S144.md): the simulated operator overlooked a garbled anchor record |
| 3080814880000065, 1000000062001043 | 6, 3 | [S145](../bugs/S145.md): a drop was offered that could not help |
| 1000000013111336 | 1 | [S141](../bugs/S141.md): a copy just after the raise |
| 1000000013101042 | 1 | A write beside a lost entry got `UNAVAILABLE` and not `DATA_LOSS`. See below |
| 4171888806000044 | 6 | **Not replayed.** It passes on 90efc7df, and the commit on which it failed was not recorded. Its symptom is S143's |
| 1000000013111192, 1000000013111458, 1000000013111576 | 1 | **Not replayed,** for the same reason. A lone replica's start that waits for good is S144's symptom. A wait loses nothing |

Record the commit with each seed. Four of the six that were listed could not be replayed for the lack of it.

**1000000013101042.** After a restart with a recent entry lost, look-ups wait for that entry, and end with `UNAVAILABLE`. That is deliberate for retries. The simulator's probe was a new request, but its client had been evicted from a table of three,
so only a look-up could have shown that. The guarantees now say so. The check accepts that one reason, only after a start and with such a table, and still wants the status to name the loss. That is a loosening.

## The start that waited as the raise began

This is from reading, and has not been reproduced. At level 5 a cold start needs a record that lists a majority of its machines, and a replica of 0.5.0 never says which it is. The primary brings the record up to date once a second.
After a very fast upgrade it may still list three or fewer. The start then waits, by design, and says to go back to 0.5.0.

The raise should wait for that record, but it trusts the verdict of the last review, which is up to a second old and may be "ready" for a record of three. So a disk can come to need level 6 while the record is short.
If the power fails before the raise is in a log that the next view keeps, the start waits, and that disk refuses 0.5.0. Nothing is lost, and `recover` ends it.
It was later reproduced and fixed, as [S280](../bugs/S280.md).

## The upgrade, and the outside scripts

`upgrade.sh` ran three times against 24aac7d3 with no TLS and no archive, and **has still never passed whole.** Two runs reached the checker, at 1,000 and 2,000 transfers a second. All 13 of its verdicts held in both, and the old binary refused the raised directory.
`mendlog bench` timed out in both, and in one the longest pause was 954 ms, at a load of 479. In the third the load ended before the upgrade did. `bench` timed out in the same way with 0.5.0 alone, so starvation is the likely cause, but that is not shown.

The lab ran twice on f9247e61, with TLS and two stores, at 300 transfers a second. Every verdict held with `CUTS=1` against 24aac7d3, through six power cuts before, during and after the raise. So it did through a restore, with the new verdict *fenced*.
The changes to the programs in `traffic/` were not run, and nor was any planted bug.

Of the outside scripts for copies, stores and old disks, about 115, all but two pass on f9247e61 or on its successor. Seventeen needed a change first, which nobody else has checked. Controls were run for only two.

| Change | Why |
|---|---|
| `anchor drop` or a plan, in place of `waive-store` and `accept-move` | Those commands are gone |
| The copy is made before the log records a store, and without TLS | No other copy will run |
| The script passes if the copy stops, the file system is refused, or a new store takes no upload | The hazard can no longer be set up |
| The operator reconciles after `open` | The restore's fence refuses a random ID |

One script, about a waived store at a new URL, is retired, since no sole store can be waived. One about `--history all` is still stopped by the fence, and has not passed.

## The size of the code

Lines outside tests, in the files that decide who may serve, keep the anchors, and fence or seal for a plan. Fencing's older defences against a copy's disk are counted on both sides.

| Commit | Lines |
|---|--:|
| 24aac7d3 | 6,735 |
| 90efc7df | 8,434 |
| f9247e61 | 8,655 |

**The aim of ending smaller is not met.** A search for public items that only tests use found one dead function, which is gone. The rest of the old mechanism still runs:

| Still needed | Lines | For |
|---|--:|---|
| `environment.rs`, `lineage.rs`, `callers.rs` | 592 | Peers of 0.5.0, and clusters with no founding files |
| `succession.rs`, and the `started` and `superseded` objects | over 200 | Plans of 0.5.0, and ledgers at level 5 |
| `start_check.rs`, `comparison.rs`, `revocations.rs` | 958 | The anchors hold no head, so a start still compares the stores with its log |

The homes, waivers and notes that went were about 1,500 lines. The anchors are 1,600, and machines and seals another 1,400. The design's estimate of 1,400 new lines was for plain appends, with no change of the set, and with no support for level 5 or for `--insecure`.
