# Old and new names

On 2 January 2027 the code and documents were renamed to use the field's usual terms. The journal and `results/` keep the names
that were in use when each page was written. These tables translate them, and the last section tells how the result was tested on readers.

| Old name | What it is | New name |
|---|---|---|
| **Protocol** | | |
| `Seat` | State shared by all roles | `Common` |
| `Oath`, `swear` | Durable view and log view | `HardState`, `set_view` |
| `Office`, `working_view` | The role, as seen from outside | `RoleInfo`, `active_view` |
| `Watch`, lapse, `stand` | Election timer and pre-vote | `ElectionTimer`, expire, `campaign` |
| `Canvass`, `Support` | Pre-vote | `PreVote`, `PreVoteOk` |
| `Propose`, `Promise` | View change, round one | `StartViewChange`, `DoViewChange` |
| `Recheck`, `Rechecked` | Round two | `ConfirmViewChange`, `ConfirmViewChangeOk` |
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
| `Congestion` | CoDel-like shedding | (removed; `Admission` does its job) |
| `Shelf` | Which checkpoints are held | `CheckpointSet` |
| `Keeper`, `Edition` | Opens and feeds the state machine | `Applier`, `Generation` |
| `Filler`, `Remedy`, `Tidy` | | `StateTransfer`, `ReloadAction`, `FileGc` |
| `Mender`, `Want`, `Ask`, `Give` | | `Repairer`, `BlockRepair`, `RequestBlocks`, `Blocks` |
| `Donor`, `Conduct`, `Appetite`, `Piece`, remains | | `BlockServer`, `RequestHistory` (in the failure detector), `ReadAhead`, `ScanRange`, damaged copies |
| `Follower`, `Router`, `Expected` | Pulls missed batches; relays | `LogPuller`, `RelayPicker`, `PendingRelays` |
| record, `Recorder`, `Terms`, twins | A replica's own metadata, in several copies on its disk | superblock, `SuperblockWriter`, `Critical`, copies |
| `Hiccups`, `Misses`, `Straggler`, `Gauge` | Adaptive timeout; lossy links; lag; free-space probe | `FailureDetector`, `PullRate`, `Lag`, `FreeSpaceProbe` |
| `Chime` | A clock sample with echoes | `ClockSample` |
| `Allowance`, `Throttle`, `Duty` | | `RateLimit`, `Aimd`, (removed) |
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
| `Crowd` | Adaptive concurrency limit | (removed; the replica's `Admission` does its job) |
| `BackRoom`, `express` | A second runtime for large calls; own gRPC framing | `OffloadThread`, `grpc_stream` |
| `Warden`, `Pass`, `Stub`, `Judge`, shut-out | | `CertReloader`, `ConnectionGrant`, `GrantEntry`, `CertVerifier`, deny list (`--deny-list`) |
| `Muffler` | | `LogRateLimiter` |
| `gait`, `runway`, `Spent` | I/O pacing; zero-fill ahead; file recycling | (removed), `prezero`, `RecycledFiles` |
| home, usher, `Resident`, `Stay`, `--roam` | CPU affinity | (all removed) |
| `Urgency`, janitor, warmer, trimmer, herald, `Board`, `Vitals`, `Alarm` | | `ThreadPriority`, space keeper, prefault, (removed), `broadcast_status`, `ConsoleState`, `ConsoleSample`, `Timer` |
| `Cadence`; `take_off`, `ground`, `land`, `board`; vigil, `sit_out` | Write coalescing; send, requeue, complete, build; stall timer | described in those words |
| `Dice`, `ambush`, `siege`, `vandal`, witness | | `Rng`, `targeted_faults`, `quorum_stress`, `corruption`, black-box checker |

A second round gave one meaning each to ordinary words that had several.

| Old name | What it is | New name |
|---|---|---|
| confirmed, `Confirmed` | A replica that has caught up since it started, and counts in quorums | caught up, `CaughtUp`. *Confirm* now refers only to a view change's second round, and to reads |
| `Event::Confirmed`, `Event::CaughtUp` | | `Event::Rejoined`, `Event::HistoryFetched` |
| `HardState::empty`, `ceiling` | The disk lost its state; a bound on what it had acked | `lost_state`, `max_acked_blocks` |
| merge, `Merge` | LSM compaction | compaction, `Compaction`. *Merge* remains for combining sorted inputs, and in `merge_width` |
| seal, `Seal`, to seal an epoch | The archive's record that an epoch is complete | epoch marker, `EpochMarker`, to upload an epoch |
| seal, `SealKey` | The code that authenticates a returnable payment | MAC, `MacKey`. *Seal* now means only to finish a batch or a block |
| `horizon` as a number of epochs; `admission_horizon` | | `horizon_epochs`; `admission_period`. *Horizon* now means only the start of the ID window |
| The simulator's `Followers` | Clients that read a feed | `FeedSubscribers` |

Names that other programs match on did not change in that round: the log events `Confirmed`, `CaughtUp` and `EpochSealed`, the metric
`mendlog_archive_sealed_epochs`, the reason `too_few_confirmed`, and the API's field `seal`. The simulator's combined digest for seeds 1 to
200 was the same before and after it.

| Old path | New path |
|---|---|
| `docs/promises.md`, `docs/capacity.md` | `docs/guarantees.md`, `docs/sizing.md` |
| `docs/architecture.md`, `protocol.md`, `format.md`, `simulator.md` | The same names in `docs/design/` |
| `docs/evaluation.md` | `docs/design/testing.md` |
| `docs/performance-six-machines.md`, and the dated runs in other pages | `results/` |
| `crates/books/` | `crates/state/` |
| `planted-bugs/`, `tools/witness/`, `scripts/bench/` | `testing/planted-bugs/`, `testing/black-box/`, `benchmarks/` |

## Testing the comments on readers

The aim was that a reader who knows VSR, Raft and LSM trees, but not this project, finds at least 48 of 50 comments clear. The 50
are drawn at random from about 9,900, and each is judged with only the code beside it. Each draw had a new reader.

| Draw | Before it | Clear |
|---|---|---|
| 1 | The renames above, and a rewrite of the comments | 41 of 50 |
| 2 | A rewording pass | 43 of 50 |
| 3 | Another rewording pass | 44 of 50 |

A draw of 50 cannot tell 41 from 44, so the two rewording passes may have done little. Mending the comments that a reader stumbled
on cannot help either, since the next draw will almost certainly have none of them. For a draw to reach 48 nine times in ten, about 98%
of all comments must be clear.

The readers stumbled mostly on two things. One was an ordinary word that the project used in a private sense or in two senses, which
the second round of renames removed. The other was a conclusion without the step that leads to it. For example:

> Before: A batch that is applied this soon after it was sealed lets a slow start widen the window. It leaves a call time to wait in the queues first.
>
> After: During a slow start, the replication window widens only if batches are applied within this long of being sealed. The value is
> well below the call timeout, since a call also waits in queues before it is sealed.

We expected the unclear comments to be concentrated in the protocol's crates, and drew 150 to find out where. They were in every
crate. So all 9,900 were read in order, and about 900 were rewritten. The densest were the comments inside scripted simulator tests,
which assumed that the reader had followed the test from its first line, and those on constants, which gave the reason for a
value before saying what it was. Besides the missing steps, the usual faults were a term that is defined only at the top of its module
(*witness*, *visitor*, *part*, *slot*), a comment that only pointed to another item, and "Takes" for a function that handles a result.

Two more draws followed that pass, each with a new reader. Both missed the aim by one.

| Draw | Commit | Clear | Unclear | Wrong |
|---|---|---|---|---|
| 4 | 3f1f984 | 47 of 50 | 2 | 1 |
| 5 | 755eaa9 | 47 of 50 | 2 | 1 |

The earlier passes had read comments without their code. What remained shows only beside the code: a comment that omits a case or says
"every" when the code does less, and one that leaves a unit or a referent to be guessed. So the next pass read the two together. It covered
the newly added code (levels, golden files and receipts) and the replica, server and state crates, apart from their tests. It also renamed the
superblock's `Copy` to `SuperblockCopy`, and `FrameCounts::control_frames` to `rate_limited`. Whoever rewrites a comment cannot judge it,
so two more new readers did.

| Draw | Commit | Before it | Clear |
|---|---|---|---|
| 6 | 445a8ae | The pass just described | 46 of 50, with 3 unclear and 1 wrong |
| 7 | 664c3fa | A pass over all the remaining crates, with the code beside the comments | 48 of 50 |

The last draw meets the aim, but that was the seventh reader, and the six draws before it all missed. The last four draws together
had 188 clear comments of 200, which puts the true rate nearer 94% than 96%. At 94%, a fresh draw reaches 48 about four times in ten.

## The design pages

On 10 January 2027 the 28 design pages, of about 54,000 words, became twelve of about 26,000. Readers had found the old ones compressed, with each rule buried among its exceptions.
The new pages keep the rules and their reasons. The thresholds and corner cases moved to this journal, each under "The details at level 6" on its subject's page.

| Old pages | Are now in |
|---|---|
| members, failure-detection | protocol |
| start, cold-start, foundings, machines | start-up |
| apply, flow-control, caller-limits, reads, feeds, client | write-path |
| id-window, import, loading | transfer-ids |
| pruning | archive |
| disaster-recovery, checker | recovery |
| simulator | testing |

## The last metaphors

A model's review of the structure named these, and they were renamed on the same day. No stored name, flag or metric changed, so the label of a `DiskReport` is still `testimony`.

| Old name | New name |
|---|---|
| `Level::FINALITY`, `Level::EVIDENCE` | `Level::V4`, `Level::V5` |
| `Testimony`, between peers and in the server's verdict | `DiskReport`; `ReplicaReport` |
| `DiskReport`, in a plan | `SurveyedDisk` |
| parting | fork point |
| `is_anchored`, of a log | `is_prefix_verified` |
| `Whereabouts`; a receipt key's home | `AddressStatus`; its environment |
| `Standing`, of a member, a bank, a cluster in a bucket, and for the archiver | `RosterStatus`, `BankStanding`, `Succession`, `ServingFacts` |
| `Receipt`, in the state machine | `WriteAnswer`. The Rust client's `Receipt` is API, and stays |
| The crate `boundary` | `replica-api` |
| `crate::log`, `crate::cluster`, `crate::config` and other aliases | The other crate's own path |

The review also proposed sharing the conversion of controls between the client and the server. That was not done. They convert different types, since the client does not depend on `ledger`.
