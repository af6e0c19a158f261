# Old and new names

On 2 January 2027 the code and documents were renamed to use the field's usual terms. The journal and `results/` keep the names
that were in use when each page was written. This table translates them.

| Old name | What it is | New name |
|---|---|---|
| **Protocol** | | |
| `Seat` | State shared by all roles | `Common` |
| `Oath`, `swear` | Durable view and log view | `HardState`, `set_view` |
| `Office`, `working_view` | The role, as seen from outside | `RoleInfo`, `active_view` |
| `Watch`, lapse, `stand` | Election timer and pre-vote | `ElectionTimer`, expire, `campaign` |
| `Canvass`, `Support` | Pre-vote | `PreVote`, `PreVoteOk` |
| `Propose`, `Promise` | View change, round one | `StartViewChange`, `DoViewChange`  |
| `Recheck`, `Rechecked` | Round two | `ConfirmViewChange`, `…Ok` |
| `Lead`, `Follow` | StartView and heartbeat; the backup's ack | `Heartbeat`, `PrepareOk` |
| `Poll`, `Polled` | Rejoining | `Recovery`, `RecoveryResponse` |
| `AskRead`, `GrantRead`, vouch | Read index | `ReadIndex`, `ReadIndexOk` |
| `Tally`, `Count`, `Distance` | Acks by replica; a backup's own; an RTT test | `AckTracker`, `BackupCommit`, `QuorumRtt` |
| `Repeater`, `setbacks`, `slack`, `reluctant` | | `RetryTimer`, `failed_view_changes`, `extra_timeout`, `unfit_to_lead` |
| `Local`, `cut`, `leap`, `Copy` | | `LogState`, `truncate`, `skip_to_checkpoint`, `InstallView` |
| **Replica** | | |
| `Door` | Holds clients' calls, forwards and retries them | `Frontend` |
| `Desk`, `seal`, `Flight` | The primary's queue and batcher | `Sequencer`, `seal`, `InflightBatch` |
| `Echoes` | Merges duplicate requests in flight | `InflightDedup` |
| `Placings`, `Placed` | Where a forwarded write sits in a batch | `BatchSlots` |
| `Reader`, `Errand`, `Recall` | Runs queries and retries' look-ups | `QueryScheduler`, `Lookup`, `RetryLookup` |
| `Pace` | Limit on uncommitted blocks | `ReplicationWindow` |
| `Congestion` | CoDel-like shedding | (into `Admission`) |
| `Shelf` | Which checkpoints are held | `CheckpointSet` |
| `Keeper`, `Edition` | Opens and feeds the state machine | `Applier`, `Generation` |
| `Filler`, `Remedy`, `Tidy` | | `StateTransfer`, `ReloadAction`, `FileGc` |
| `Mender`, `Want`, `Ask`, `Give` | | `Repairer`, `BlockRepair`, `RequestBlocks`, `Blocks` |
| `Donor`, `Conduct`, `Appetite`, `Piece`, remains | | `BlockServer`, `PeerScore`, `ReadAhead`, `Extent`, damaged copies |
| `Follower`, `Router`, `Expected` | Pulls missed batches; relays | `LogPuller`, `RelayPicker`, `PendingRelays` |
| record, `Recorder`, `Terms`, twins | Replicated local metadata | superblock, `SuperblockWriter`, `Critical`, copies |
| `Hiccups`, `Misses`, `Straggler`, `Gauge` | Adaptive timeout; lossy links; lag; free-space probe | `AdaptiveTimeout`, `PullRate`, `Lag`, `FreeSpaceProbe` |
| `Chime` | A clock sample with echoes | `ClockSample` |
| `Allowance`, `Throttle`, `Duty` | | `TokenBucket`, `Aimd`, `DutyCycle` |
| `Note`, `Ticket`, `Refusal` | | `Event`, `CallToken`, `Rejection` |
| **State** | | |
| `books`, `Books`, `Glance` | The state machine with its indexes | `state`, `StateMachine`, `Stats` |
| chapter, `Draft` | A stretch of log with its hashes and outcomes; its in-memory form | segment index (`SegmentIndex`), `OpenSegment`. The old 64 MiB "segment" is now a log file |
| volume | An immutable file under a Merkle tree | table |
| roster; terms, figures | Accounts' fixed attributes; and their balances | account table; attributes, balances |
| `Chore`, `Agenda` | Flush, compaction, checkpoint; their scheduler | `MaintenanceTask`, `Maintenance` |
| milestone, `Occasion`, `Lineage`, charter | | statement skip key, `EntryContext`, `ChainSplicer`, cluster config |
| **Server and client** | | |
| `Lobby`, `Seat` | Connections that have yet to authenticate | `HandshakeQueue`, `HandshakePermit` |
| `Guests`, `Party`, `Place`, `Visitor`, `House` | | `Connections`, `CallerConnections`, `ConnectionSlot`, `Session`, `Shared` |
| `Ration`, `Charge`, `Meter` | | `MemoryQuota`, `Reservation`, `BodyAccount` |
| `Crowd` | Adaptive concurrency limit | `Admission` |
| `BackRoom`, `express` | A second runtime for large calls; own gRPC framing | `OffloadThread`, `grpc_stream` |
| `Warden`, `Pass`, `Stub`, `Judge`, shut-out | | `CertReloader`, `ConnectionGrant`, `GrantEntry`, `CertVerifier`, deny list (`--deny-list`) |
| `Muffler` | | `LogRateLimiter` |
| `gait`, `runway`, `Spent` | I/O pacing; zero-fill ahead; file recycling | (removed), `prezero`, `RecycledFiles` |
| home, usher, `Resident`, `Stay`, `--roam` | CPU affinity | (removed), `--cpu-affinity` |
| `Urgency`, janitor, warmer, trimmer, herald, `Board`, `Vitals`, `Alarm` | | `ThreadPriority`, space keeper, prefault, (removed), `broadcast_status`, `ConsoleState`, `ConsoleSample`, `Timer` |
| `Cadence`; `take_off`, `ground`, `land`, `board`; vigil, `sit_out` | Write coalescing; send, requeue, complete, build; stall timer | described in those words |
| `Dice`, `ambush`, `siege`, `vandal`, witness | | `Rng`, `targeted_faults`, `quorum_stress`, `corruption`, black-box checker |

| Old path | New path |
|---|---|
| `docs/promises.md`, `docs/capacity.md` | `docs/guarantees.md`, `docs/sizing.md` |
| `docs/architecture.md`, `protocol.md`, `format.md`, `simulator.md` | The same names in `docs/design/` |
| `docs/evaluation.md` | `docs/design/testing.md` |
| `docs/performance-six-machines.md`, and the dated runs in other pages | `results/` |
| `crates/books/` | `crates/state/` |
| `planted-bugs/`, `tools/witness/`, `scripts/bench/` | `testing/planted-bugs/`, `testing/black-box/`, `benchmarks/` |
