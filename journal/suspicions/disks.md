# Suspicions about disks

All were judged by reading the code, unless a test is named.

| Suspicion | Verdict |
|---|---|
| A peer's strays in two slots make a replica refuse its directory | Fixed: [A12](../bugs/A12.md), `stray_slots_of_peers_do_not_make_a_replica_refuse_its_own_directory` |
| `lose_middle_file` and `destroy_superblock` mark a disk only as empty, although it may be old | Refuted since [A2](../bugs/A2.md): damage alone never makes a disk old. `no_zeroed_slots_and_log_blocks_make_a_replica_forget` |
| One failed read of the previous manifest at startup drops that checkpoint | True if the store's second read fails too. It breaks no promise: that checkpoint only shortens a recomputation, and the next one replaces it |
| Three replicas give up unreadable superblocks, and a fourth restarts | True, and a known issue: [E73](../bugs/E73.md) |
| `DATA_LOSS` for 10 s while the only copy's replica waits for its superblock | True. It breaks no promise: a replica that sends nothing is not in reach, and the refusal ends with no help |
| The ten seconds for unreadable sectors last longer on a slow disk | Fixed: [A43](../bugs/A43.md) |
| A restart forgets blocks that a scrub skipped | True, and fixed: [E71](../bugs/E71.md) |
| `verify` reports damage after two stray reads in a row and a crash | Not reproduced, with up to eight misdirected reads at a start and a power cut at each of the next 40 operations. Nothing would be lost, and no number of reads rules it out |
| `verify` reports damage after a crash while a hole is rewritten | Not reproduced. It needs two different blocks at one index, both of views up to the log view. But a primary appends only once a majority has installed its view, so the earlier block can win no later view change unless more disks are old than the guarantees allow. `a_crash_while_an_earlier_views_blocks_replace_a_hole_leaves_no_damage` |
