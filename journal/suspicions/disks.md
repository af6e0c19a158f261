# Suspicions about disks

All were judged by reading the code, unless a test is named.

| Suspicion | Verdict |
|---|---|
| A peer's strays in two slots make a replica refuse its directory | Fixed: [A12](../bugs/A12.md), `stray_slots_of_peers_do_not_make_a_replica_refuse_its_own_directory` |
| `lose_middle_file` and `destroy_superblock` mark a disk only as empty, although it may be old | Refuted since [A2](../bugs/A2.md): damage alone never makes a disk old. `no_zeroed_slots_and_log_blocks_make_a_replica_forget` |
| One failed read of the previous manifest at startup drops that checkpoint | True if the store's second read fails too, and not fixed. The next checkpoint replaces it. Until then, recomputing a table that no peer has starts from further back |
| Three replicas give up unreadable superblocks, and a fourth restarts | True, and not fixed. The cluster then needs `recover`, and loses nothing. Giving up in turn would help only if the sectors came back |
| `DATA_LOSS` for 10 s while the only copy's replica waits for its superblock | True, and not fixed. It is a refusal, and ends with no help. Until then the replica does not know whose blocks it would serve |
| The ten seconds for unreadable sectors last longer on a slow disk | True, and only shortened. An attempt counts for a second at most, and in one random run of three replicas each took 3.5 s, so the run timed out. Attempts now stop reading where a file ends |
| A restart forgets blocks that a scrub skipped | True, and not fixed. The next background pass, read or requested scrub finds them, and Convergent has no time limit |
| `verify` reports damage after a crash while a hole is rewritten | True if the new blocks are of a view no later than the log view, and not fixed. The head then names blocks that the disk lacks, and the next view repairs them |
