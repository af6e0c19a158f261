# The stalls that remain

Every known way in which payments or reads stop, as of 10 January 2027. None loses a payment. Each bug's page has the argument in full.

*The only safe answer* means that two histories give the replicas the same input, and going on is wrong in one of them. Those keep their expected failures, and their lines in
[the limitations](../docs/limitations.md), so that a change which ends the wait is noticed.

| Stall | It takes | Verdict | Why |
|---|---|---|---|
| [T20](bugs/T20.md), [W250](bugs/W250.md) | Plain use; one damaged store | Fixed | Earlier |
| [S280](bugs/S280.md), a power cut at the end of an upgrade | One fault | Fixed | The raise waits until the anchors list every voter. Before the raise, the start says to go back to the previous release |
| [S255](bugs/S255.md) | Duplicates on a slow disk | Fixed | It now has two tests, and each fails without its part of the fix |
| [V26](bugs/V26.md) | One replica down | Fixed | The primary hands over when its certificate is refused |
| [K63](bugs/K63.md) | The archive down | Fixed from level 6 | The raise has already read the old history. Before it, the search is the only safe answer |
| [S390](bugs/S390.md) | Slow disks during an upgrade | Fixed | Late promises stand in for the disks' reports |
| [S392](bugs/S392.md) | A cut-off primary at a first start | Fixed | No record lists too few machines |
| [S394](bugs/S394.md) | Much damage, and a cold start | Fixed | The start no longer waits for repairs of history |
| [S397](bugs/S397.md) | A renamed replica among five, and a cold start | Fixed | The primary gives way to another election |
| [S393](bugs/S393.md) | A copy's pruned disk | Fixed for lost messages | If that replica is cut off as it stops, waiting is the only safe answer |
| [W1](bugs/W1.md) | The archive down, and no `--sender` | The only safe answer | Only the archive shows whether another sender paid under that random ID long ago, and hiding that was [N3](bugs/N3.md) |
| [W9](bugs/W9.md) | An operator's slip | The only safe answer | The empty store may be a new one that holds payments |
| [K58](bugs/K58.md) | A copy's store | The only safe answer | It may be the real store, beside old disks |
| [K57](bugs/K57.md) | A copy's disk on a standby | The only safe answer | In an idle cluster it may be a real successor's, beside old disks |
| [A56](bugs/A56.md) | Two missed changes of addresses | The only safe answer | The two disks may be a copy's |
| [E73](bugs/E73.md) | Three lost superblocks, and a restart | The only safe answer | The fourth disk may be old |
| [A177](bugs/A177.md) | Three faults on one disk, and a site down | The only safe answer | A newer superblock may be hidden |
| [B69](bugs/B69.md) | Every checkpoint lost, and the archive down | The only safe answer | The state is only in the archive |
| [E117](bugs/E117.md) | A very old disk, and the archive down | The only safe answer | Its log may be a copy's |
| [W111](bugs/W111.md) | A store that overwrites | The only safe answer | Two plans could both win there |
| [W272](bugs/W272.md) | One replica down for long | Open | That replica refuses at once, and the others serve. It cannot tell a catch-up of one second from one of a minute, so holding calls would delay callers who could move |
| [W241](bugs/W241.md) | A restore past two denials, and two empty disks | Open | It needs a message with the peers' denials, or a lower bar for joining |
| [K49](bugs/K49.md) | One future date | Open | It stops nothing by itself. A lapsing lead changes the ledger's rules and its snapshot |
| [V4](bugs/V4.md) | A short `--keep` or a full disk, and the archive down | Open | The default `--keep` already outlasts a proposal. Keeping its entries whatever the room would let a proposal stop payments |
| [W59](bugs/W59.md), [W148](bugs/W148.md) | The archive down | Open | Each needs a new proof or field in the API |
| [F10](bugs/F10.md) | The primary's stores hang | Open | It lasts four seconds, and only for retries older than the ID window |
| [E74](bugs/E74.md) | A long read of old history | Open | It needs streaming reads. Asking again goes on from where it stopped |
| [E75](bugs/E75.md), [E116](bugs/E116.md) | A full disk that is tiny, or has lost its only checkpoint | Open | The first needs a new format, and the second unbounded memory |
| [W223](bugs/W223.md) | Two power cuts, and a damaged slot | Open | Each fix that was considered risks forgetting an acknowledged batch |
| [W230](bugs/W230.md) | A copy's disk, and a power cut | Open | The fix changes every view change, and the harm is one disk to rebuild |

Each open one has a test that is expected to fail. [A few stalls on overloaded machines](unreproduced-stalls.md) have no cause and no test.
