# Serving on busy cores

Black-box runs of release builds on six cores, which held the replicas, the load and the checker. Disks were ext4 images in memory. The machine's other cores were heavily loaded, and its host took
up to 8% of these. A model made the runs and the fixes. All had TLS, two stores and pruning.

The *upgrade* has eight machines, starts on b6526551, raises the level, replaces a member, injects kills and power cuts, and ends with a restore. Its seed was 15326, and at 3,000 transfers a second it leaves the cores under 10% idle.

| Code | Run | Result |
|---|---|---|
| d5a787d3 | The upgrade, 300 s, beside a compiler | **Failed *history*,** 133 times. 9 views ended as `quorum_lost`, and 20 as `later_view` |
| 76a09242 | All faults, 300 a second, 150 s | Passed |
| 76a09242 | All faults, standbys, 3,000 a second, 150 s | **Failed *history*,** 15 times |
| 76a09242 | No faults, five cores, profiled, 70 s | **Failed *history*,** 9 times |
| The first fix of [K54](../bugs/K54.md) | The upgrade, 300 s | **Failed *history*,** 58 times. 9 and 18 such views |
| The same | An upgrade with no faults, profiled, 100 s | Passed |
| The same | `upgrade.sh`, with faults | Passed, with a pause of 148 ms |
| The second fix | Long faults and exports, 300 s | **Void,** since a SIGHUP from outside ended three frozen replicas |
| With the archive's threads kept ([K75](../bugs/K75.md)) | The upgrade, 600 s | *History* held. 2 and 2 such views. **Failed *linearizable* and *once*,** by mistakes in the checker |
| All the fixes | The upgrade, 600 s, with 108 faults | **Passed** |
| The same | Long faults and exports, 1,000 a second, 300 s | **Passed** |
| The same | All faults and the gray ones, standbys, 3,000 a second, 240 s | **Passed** |

That run was the first to take the operator to its million undated IDs. Porcupine's model did not know that refusal, and the window's model wanted the horizon to cover such a transfer's date, although it claims no ID.

## Left unexplained or unmet

- `upgrade.sh` on 76a09242 paused for 361 ms against 300, well after its last restart. It also failed *ordered* and *rules*, with a checker that expected a later fix of IDs.
- In both runs of it, `mendlog bench`'s 900 TLS clients had a p99 of 12 to 13 s, and 2% of their transfers timed out. Handshakes have a low priority, and were probably starved. The script does not judge that.
- `hostile.py` missed its 50 ms beside a flood of holds, with a p99 of 630 ms on 76a09242 and 204 ms on b6526551. Those are single runs, with one core for each replica. `machines.py` and `searches.py` passed.
