# The second tests of level 6

Two models that had written none of the code tested real processes, on a machine that was too busy for any timing. Both found ways to pay twice, so neither counts as a clean test.

## The first, on b1cf0fe3

It found [S200](../bugs/S200.md), [S201](../bugs/S201.md) and [S202](../bugs/S202.md), which are fixed, and S203, which is a stated limit.
Six runs of 7,000 to 10,000 random requests went through kills, wiped disks, pruning, an upgrade and two restores, and no pair of ID and date was paid twice.
2.8 million entries with up to 409,000 open holds matched a model, also beside 0.5.0. Binary IDs and compact feeds held over gRPC, JSON and Python.

About 30 kinds of copy formed no second ledger. Once, a cluster was stopped just after it had first been given an archive. Its copy then served, and the real cluster halted. That did not happen five seconds later.

It confirmed by runs that K19 and K110 have no fix, and by reasoning that W89 has none. It showed that K41 could be fixed, and is harmless. Without TLS, K110 is a choice of default and not an impossibility.

## The second, on 8d4ed8f1 to 784f65cc

It found [S220](../bugs/S220.md), [S221](../bugs/S221.md) and [S222](../bugs/S222.md), which are open. S200 to S202 held. It found no lost payment, and no fault in the new formats.

| Test | Result |
|---|---|
| 12,500 generated histories of one ID | Only S220 and S222 |
| Eight runs with extreme values, distant sites, broken links, S3, damage, wipes, the upgrade, restores and recoveries | No wrong repeat, look-up, statement, receipt or live feed. Only the last compared the log field by field, and two never reached their restore |
| 11,000 odd protobuf messages, beside 0.5.0 and the library's decoder | They differed only in fields that 0.5.0 lacks |
| Holes in the archive while puts overlapped | One was filled, and one restore stopped at its hole and said so |
| 40 lagging feeds, with pauses and kills | Passed |
| The audit's `scenario all`, `faults` and `payments`, on a debug build of 784f65cc | Passed |

Nothing after 784f65cc was tested independently, and nor was the Java client. The benchmark's `surroundings` exited once, for a reason that was not found.

**The operator's legs have now had six bugs:** S102, S110, S201, S220, S221 and S222. Each fix taught one more path that the operator's IDs and a bank's are two overlapping sets, and the simulator's model has no shared IDs.
The next change should give a payment one owner whoever sends it, and put that in the model, instead of mending these three.

## Seeds that are undiagnosed

Each counts as a possible loss until it is. Most were run on a developer's branch, whose commit was not kept.

| Seed | Replicas | Symptom |
|---|--:|---|
| 2237339210000043 | 6 | A final refusal would have been paid later. It ran before 3cd1dc72, which fixed one such hole |
| 1000000062001032 | 3 | The same, also before 3cd1dc72 |
| 5033779270000064, 2384421217000160 | 6, 1 | A write beside a lost entry got `Reloading`, and not `DATA_LOSS` |
| 2384421217000054 | 1 | It did not serve in time |
| 4182686058000095 | Not recorded | A start waited for an empty anchor |

About one fresh seed in a hundred failed during this work. No large batch was run on the final code.

## What went wrong in the work

Seven changes were built side by side on 22 cores, at a load of 50 to 480. A whole run of the tests took over half an hour, and a release build nine minutes.
So the formats that landed after the first hour waited forty minutes for a tester, and few changes were timed by themselves.
The first timing at full size took fifty minutes, because the benchmark waited without a limit for feeds that never caught up.

A server for HTTP/2 that used no library was on the main branch for two minutes, and was taken off. It saved about 5% of a replica's time, and would have faced every bank with no independent test.

`with_three_sound_disks_as_well_as_s3_nothing_is_lost` failed in three of four whole runs. In the last, its restores outlasted the payers' deadline of 60 s. It now runs alone, and is otherwise unchanged.
That gives it cores, and mends nothing. The likely cause is that each survey of a disk opens the overflow file once for each of its 8,192 places.
