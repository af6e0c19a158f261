//! What a replica reports about itself, for `mendlog status`, the metrics and the console.

mod archive;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Head, Level, Position, ReplicaId, ReplicaSet, View};
use mendlog_ledger::WindowState;
use mendlog_receipt::PublicKey;
use mendlog_state::HoldCounts;

pub use archive::{ArchiveStatus, BucketCounters, BucketHealth, BucketStatus};

use crate::{DurationHistogram, Founding, ReasonCounts, StopReason};

/// A replica's role, as operators see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Role {
    /// The replica leads the current view.
    Primary,
    /// The replica follows the current view's primary.
    Backup,
    /// The replica has no primary at present.
    ChangingView,
    /// The replica is not serving normally: it has not caught up since a restart, is loading its
    /// state machine, or has stopped.
    Recovering,
}

/// A snapshot of a replica's condition.
#[derive(Clone, Debug)]
pub struct Status {
    /// The replica that this member acts as.
    pub place: ReplicaId,
    /// The cluster's members, as far as this one knows.
    pub roster: mendlog_base::Roster,
    /// The machine that this process runs on, if it has a state directory.
    pub machine: Option<mendlog_base::MachineId>,
    /// The members' machines, as far as this one knows them.
    pub machines: mendlog_base::Machines,
    /// The founding that this process has served, once it has been caught up in a cleared view.
    pub served: Option<crate::Founding>,
    /// The standbys that are in touch, hold the whole ledger and keep up with it.
    pub whole_standbys: mendlog_base::MemberSet,
    /// The entry that has each successor's receipt key, as far as the log has been applied.
    pub key_entries: std::collections::BTreeMap<mendlog_base::MemberId, Position>,
    /// The highest view that the replica has promised or followed.
    pub view: View,
    /// The replica's role.
    pub role: Role,
    /// Whether the replica counts in quorums. After a start it does so once it has caught up.
    pub is_voting: bool,
    /// The last entry in the replica's log that is flushed and recorded in the superblock.
    pub durable: Position,
    /// The last entry that the replica holds and knows to be committed.
    pub commit: Position,
    /// The end of the log that is both committed and on this disk.
    pub durable_commit: Head,
    /// The last entry that the state machine has applied.
    pub applied: Position,
    /// The last entry that the newest checkpoint covers.
    pub checkpoint: Position,
    /// For how long the oldest unfinished checkpoint has been due, by the log's time.
    pub checkpoint_delay: std::time::Duration,
    /// The last entry that has been pruned. It and all earlier entries are only in the archive.
    pub pruned: Position,
    /// How many epochs have been pruned.
    pub pruned_epochs: u32,
    /// The size of the ID window that the log has set, and where the window begins.
    pub id_window: WindowState,
    /// The highest level that this replica knows the ledger to have reached.
    pub level: Level,
    /// The level that a process must offer to start on this replica's disk. It is above `level`
    /// while a raise is in the log and has not been applied.
    pub required_level: Level,
    /// The number of accounts. It is zero while the state machine is being opened.
    pub accounts: u64,
    /// The number of open holds. It is zero while the state machine is being opened.
    pub open_holds: u64,
    /// The number of open holds of each bank that has any. It may be slightly older than the other
    /// fields.
    pub holds_by_bank: HoldCounts,
    /// The same for the settlement positions that have a net debit cap.
    pub capped_positions: std::sync::Arc<[mendlog_ledger::BankPosition]>,
    /// The same for each sender's undated transfer IDs. Below level 6 it is empty if there is no archive.
    pub undated_ids: std::sync::Arc<[mendlog_ledger::UndatedIds]>,
    /// From level 6, the budget for undated IDs, as far as this replica can hold it.
    pub id_budget: Option<mendlog_ledger::IdBudget>,
    /// How long that budget will last at the recent rate, if it is being used.
    pub id_budget_lasts: Option<std::time::Duration>,
    /// The blocks that are known to be damaged and have not been repaired yet. It is at least 1
    /// while blocks remain unchecked because their hashes were damaged.
    pub damaged_blocks: u64,
    /// How many blocks the replica has yet to fetch to catch up.
    pub missing_blocks: u64,
    /// Why writes are being refused, and what the operator can do about it. It is empty if nothing
    /// is wrong.
    pub trouble: String,
    /// Why payments or reads may not be served, if they may not.
    pub blocked: Option<crate::Blocked>,
    /// The doubt that keeps this replica from serving, if there is one. `trouble` includes it.
    pub wait: Option<crate::Wait>,
    /// What the operator must put right, although it does not keep this replica from serving.
    pub warnings: Vec<String>,
    /// Like `warnings`, but about the ledger as a whole. They can last for days, and a bank can
    /// cause one, so they do not keep the operator from restarting a replica.
    pub notices: Vec<String>,
    /// How many maintenance tasks are running: flushes, compactions and checkpoints.
    pub maintenance: usize,
    /// The progress of a state transfer, if one is under way.
    pub catch_up: Option<StateTransferProgress>,
    /// How far the background scrubber is through its current pass, from 0 to 1.
    pub scrub_progress: f64,
    /// The size of the replica's log and of its checkpoint's tables, in bytes.
    pub stored_bytes: u64,
    /// The size of the statement index, in bytes.
    pub statement_index_bytes: u64,
    /// How many entries of the log the statement index covers.
    pub statement_index_entries: u64,
    /// The free space on the replica's disk, in bytes.
    pub free_bytes: u64,
    /// Totals since the process started.
    pub counters: Counters,
    /// The state of flow control.
    pub flow: FlowStatus,
    /// The memory that the largest data structures use.
    pub memory: MemoryStatus,
    /// The state of the archive, or `None` if none is configured.
    pub archive: Option<ArchiveStatus>,
    /// The state of signing receipts.
    pub receipts: ReceiptStatus,
    /// The cluster's bounds on the time, or `None` until the clocks of a majority are known.
    pub clock: Option<ClockBounds>,
    /// The clock of each peer that has answered this replica's gossip.
    pub peer_clocks: Vec<PeerClockStatus>,
    /// Every other replica whose gossip has arrived since this one started.
    pub peers: Vec<PeerStatus>,
    /// The founding (ledger ID and incarnation) that this replica belongs to, or `None` until it
    /// has joined a cluster.
    pub founding: Option<Founding>,
    /// The incarnation that the most recent restore created, or 0 if the ledger has never been
    /// restored. Feed cursors include this number, so that a cursor from before a restore can be
    /// recognized.
    pub incarnation: u64,
    /// The position of the last `Restored` entry.
    pub restored_at: Option<Position>,
    /// Whether the operator has yet to open the ledger after a restore.
    pub closed: bool,
    /// The state of the loading phase.
    pub loading: std::sync::Arc<mendlog_ledger::Loading>,
    /// Whether this replica has every denial that was answered until a few seconds ago. If not, any
    /// caller may have been denied.
    pub has_fresh_denials: bool,
    /// While the ledger is closed, why this replica may lack one of the cluster's stores, and what to
    /// do about it.
    pub lacked_store: Option<LackedStore>,
    /// The peers that are ignored because, when last heard, their disks held another ledger or
    /// another incarnation of this ledger.
    pub foreign_peers: ReplicaSet,
    /// The peers that are ignored, because their committed log differs from this replica's.
    pub diverged_peers: ReplicaSet,
    /// The peers that have other checkpoints than this replica for the same log.
    pub rival_checkpoints: ReplicaSet,
    /// The peers whose round trips show that they are at the same site.
    pub neighbours: ReplicaSet,
    /// Why the replica has stopped permanently, if it has.
    pub stopped: Option<StopReason>,
}

/// Why a replica cannot compare all of the cluster's stores with its log.
#[derive(Clone, Debug)]
pub enum LackedStore {
    /// Its settings leave a store out.
    Certain(String),
    /// It has yet to hear from a store or from its peers.
    Possible(String),
    /// These members may have had other stores when they were last heard. They may never come back,
    /// or never reach those stores.
    OfSilentMembers(Vec<ReplicaId>),
}

/// The state of signing receipts. See `docs/design/receipts.md`.
#[derive(Clone, Debug, Default)]
pub struct ReceiptStatus {
    /// The key that verifies this replica's signatures. It is `None` below the level of receipts,
    /// and until the key has been loaded.
    pub key: Option<PublicKey>,
    /// Why the key's file cannot be used at present, if it cannot. A key that was loaded earlier
    /// stays in use.
    pub key_error: Option<String>,
    /// The first entry that has a receipt, or `None` if the tree has not begun.
    pub first: Option<Position>,
    /// The last entry in a tree that this replica knows a majority to have signed.
    pub signed: Position,
    /// How long `signed` has stood still while there were applied entries beyond it.
    pub unsigned_for: Duration,
}

/// The state of flow control. See `docs/design/write-path.md#flow-control`.
#[derive(Clone, Copy, Debug, Default)]
pub struct FlowStatus {
    /// Writes that wait here to be forwarded to the primary.
    pub admission: QueueStatus,
    /// The most transfers that this replica may have in flight to the primary.
    pub admission_limit: u64,
    /// Writes that wait at the primary to be put in a batch. It is zero on a backup.
    pub sequencer: QueueStatus,
    /// How many transfers are in batches that have not been applied yet. It is zero on a backup.
    pub window_used: u64,
    /// The size of the replication window, in transfers. It is zero on a backup.
    pub window_limit: u64,
    /// Look-ups of a few accounts or transfers that wait for a job.
    pub point_reads: QueueStatus,
    /// Statements, pages of the log and large look-ups that wait for a job.
    pub scans: QueueStatus,
    /// Reads and retries that wait for a job to read pruned history from the archive.
    pub old_reads: QueueStatus,
    /// The fraction of their full speed that state transfer, scrubbing and scans are allowed, from
    /// 0 to 1.
    pub background_share: f64,
    /// Whether appends to the log have lately been slow, so that other work yields the disk.
    pub is_disk_strained: bool,
}

/// The bytes of memory that the largest data structures use. All but the caches are zero while the
/// state machine is being opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct MemoryStatus {
    /// The bytes used by the accounts.
    pub accounts: u64,
    /// The bytes used by the open holds. The table of holds never shrinks, so this reflects the
    /// largest number that have been open at once.
    pub holds: u64,
    /// The bytes used by the filters and fence pointers of the ID index.
    pub id_index: u64,
    /// The bytes used by the caches of log and table blocks.
    pub block_caches: u64,
}

/// The lower and upper bounds on the true time, as computed from all the replicas' clocks. Each is
/// given in seconds ahead of this replica's own clock.
#[derive(Clone, Copy, Debug)]
pub struct ClockBounds {
    /// The lower bound on the time. A hold expires when this bound reaches the hold's deadline.
    pub earliest: f64,
    /// The upper bound on the time, which is used as the timestamp of new batches. It is `None`
    /// while the clocks disagree too much, and new holds then wait, and are rejected if the
    /// disagreement lasts.
    pub latest: Option<f64>,
}

/// What the last exchange of gossip showed about a peer's clock.
#[derive(Clone, Copy, Debug)]
pub struct PeerClockStatus {
    /// The peer.
    pub replica: ReplicaId,
    /// The round trip on the link that commits use, including the queues at both ends.
    pub round_trip: Duration,
    /// How many seconds the peer's clock is ahead of this replica's, to within half the round trip.
    pub offset: f64,
}

/// How much is waiting in a queue, and for how long.
#[derive(Clone, Copy, Debug, Default)]
pub struct QueueStatus {
    /// The transfers in the waiting writes, or the IDs and statement lines in the waiting reads.
    pub items: u64,
    /// The longest wait of any request that left the queue in the last second or two.
    pub delay: Duration,
}

/// The progress of a state transfer.
#[derive(Clone, Copy, Debug)]
pub struct StateTransferProgress {
    /// The fraction of the blocks that have been fetched, from 0 to 1.
    pub progress: f64,
    /// The time to completion, estimated from the speed so far.
    pub time_left: Option<Duration>,
}

/// Counts of what has happened since the process started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    /// Blocks found to be damaged.
    pub found_damaged_blocks: u64,
    /// Damaged blocks that were repaired.
    pub repaired_blocks: u64,
    /// Bytes fetched to repair damage.
    pub repair_bytes: u64,
    /// Bytes fetched to catch up.
    pub catch_up_bytes: u64,
    /// Blocks fetched from the archive, for a repair or to catch up, because no peer had them.
    pub blocks_from_archive: u64,
    /// Blocks of new batches that this replica sent to backups, as the primary or as a relay. A
    /// block sent to several backups counts once for each.
    pub pushed_blocks: u64,
    /// Blocks that a scrub has verified.
    pub scrubbed_blocks: u64,
    /// Reads and retries that were answered from the archive.
    pub old_reads: u64,
    /// Views that this replica has led or followed.
    pub views: u64,
    /// Views that this replica has stopped leading, counted by reason.
    pub resignations: ReasonCounts,
    /// View changes that this replica started and abandoned, counted by reason.
    pub abandoned_candidacies: ReasonCounts,
    /// Batches that this replica sealed as the primary.
    pub batches: u64,
    /// Writes that this backup answered from its own state machine, before the primary's answer
    /// arrived.
    pub early_answers: u64,
    /// Results that were withheld, because they were missing or did not match their writes.
    pub mismatched_results: u64,
    /// Checkpoints completed.
    pub checkpoints: u64,
    /// How many roots of the receipt tree that peers reported have differed from this replica's.
    pub receipt_root_mismatches: u64,
    /// How long each append to the log took to be flushed, or to fail.
    pub log_appends: DurationHistogram,
    /// How long each superblock write took to be flushed. A replica acks a batch after one log
    /// append and one superblock write.
    pub superblock_flushes: DurationHistogram,
}

/// What a peer's last gossip said.
#[derive(Clone, Copy, Debug)]
pub struct PeerStatus {
    /// The peer.
    pub replica: ReplicaId,
    /// The time since the peer's last message of any kind.
    pub silent_for: Duration,
    /// The highest view that the peer has promised or followed.
    pub view: View,
    /// The peer's role.
    pub role: Role,
    /// The last entry that the peer has applied.
    pub applied: Position,
    /// How many of the peer's blocks are damaged and not yet repaired.
    pub damaged_blocks: u64,
    /// How many blocks the peer has yet to fetch to catch up.
    pub missing_blocks: u64,
    /// Whether the peer's disk is full.
    pub full: bool,
}
