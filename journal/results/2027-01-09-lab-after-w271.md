# The lab after W270 and W271

These runs repeat those that failed in [the final checks](2027-01-09-final-checks.md), once each and with the same seeds. The build was 804a1340 with [W270](../bugs/W270.md) and [W271](../bugs/W271.md).
Each had `TLS=1 ARCHIVE=1 RATE=3000` and six cores of a busy machine. The first two shared those cores with the Rust tests.

| Settings | Result |
|---|---|
| `SEED=7098 DURATION=640 LAST_SECONDS=60 LAST=restore STORE= MACHINE="power kill freeze"` | Passed. The restore took 42 s, amid the network faults |
| `SEED=23047 DURATION=680 LAST_SECONDS=60 LAST="mend restore"` | **Failed,** as below. The last faults ended in time |
| `SEED=11711 DURATION=600 STANDBYS=2` | Passed. [W272](../bugs/W272.md) did not show, and can still fail such a run |

In the second run *reading* broke once and *history* seven times, all at one replica around its restart. The operator's calls there got no answer for 19 s, while a bank's connection was served again within seconds.
**The cause was not found.** The recorder may have been starved: it took 15 s to cancel calls whose limit is 10, and its stalled calls began before the replica was killed.
The replica logged a handshake that timed out, and later closed a connection of the operator's as `http2_abuse`. The run was not repeated.
