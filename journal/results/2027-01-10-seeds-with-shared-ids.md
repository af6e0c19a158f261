# Fresh seeds, once the simulator had shared IDs

These ran on a busy machine, so nothing here is a timing. No seed lost a payment or paid one twice.

## Just after 2b9591b3, with the fix of S252

| Replicas | First seed | Runs | Failed | Runs with `--disasters` | Failed |
|--:|---|--:|--:|--:|--:|
| 1 | 7100000000100000 | 400 | 0 | 150 | 0 |
| 3 | 7100000000300000 | 200 | 1 | 80 | 0 |
| 5 | 7100000000500000 | 100 | 0 | | |
| 6 | 7100000000600000 | 150 | 2 | 60 | 0 |

| Seed | Replicas | Cause |
|---|--:|---|
| 7100000000600058 | 6 | [S254](../bugs/S254.md): a waiting start forgot its voters |
| 7100000000600106 | 6 | [S255](../bugs/S255.md): the operator's duplicates were too slow to apply |
| 7100000000300160 | 3 | Most likely the new check of repeats. It took the debit account's bank from the end of the log, although the account may not have been open. It now asks whether it was. The seed was not replayed with that change |
| 2273726954000094, on 387f19e6 | 6 | **Not fixed.** See below |

**2273726954000094.** A ledger is founded at level 5 with a foreign first store. The operator drops that store, while the primary is being cut off. The next start waits for good on an empty log, and says that the anchors have no current record.
By the gate's rules, the first record must have listed too few machines, which level 5 takes as a sign that the previous release has run the ledger since. That was reasoned from the trace, and not shown. The ledger had no entry, and the message names `mendlog recover`.
The likely fix is to write a start's record only while a majority's machines are heard.

## On 95809dc3

Two of 120 runs of six replicas failed, from seed 7200000000600000. 200 runs of one replica passed. Seed 2273726954000094 has another history there, and passes.

| Seed | Cause |
|---|---|
| 7200000000600052 | [S255](../bugs/S255.md) again |
| 7200000000600068, and 2053827990000024 on 35269e5c | The model did not know that an entry keeps its ID until the horizon has passed that entry's own time. The answers were right |

With both mended, 130 runs of six replicas from seed 7400000000600000 passed, and so did 250 of one from seed 7400000000100000. Those are too few to show that S255 is gone.

## The seeds that were [undiagnosed](2027-01-10-second-tests-of-level-6.md#seeds-that-are-undiagnosed)

Their builds are lost, so none was replayed. The two with `Reloading` have the symptom of [S252](../bugs/S252.md), and the start that waited for an empty anchor is like the seed above.

The random runs still spare the only store that the log records ([S145](../bugs/S145.md)). Its loss needs a recovery, which the simulated operator cannot make in the middle of another scenario. Only a scripted test covers it.
