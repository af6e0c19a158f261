//! A replica's own account of its condition.

mod archive;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Position, ReplicaId, ReplicaSet, View};
use mendlog_state::HoldCounts;

pub use archive::{ArchiveStatus, BucketCounters, BucketHealth, BucketStatus};

use crate::{DurationHistogram, Founding, ReasonCounts, StopReason};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Role {
    Primary,
    Backup,
    ChangingView,
    Recovering,
}

#[derive(Clone, Debug)]
pub struct Status {
    pub view: View,
    pub role: Role,
    /// The end of this replica's log, as far as it is durable.
    pub durable: Position,
    pub commit: Position,
    pub applied: Position,
    pub checkpoint: Position,
    /// Entries up to here are only in the archive.
    pub pruned: Position,
    /// How many epochs that is.
    pub pruned_epochs: u32,
    /// Both are zero while the state machine is being opened.
    pub accounts: u64,
    pub open_holds: u64,
    /// Each bank that has holds open, and how many. It may be a little older than the rest.
    pub holds_by_bank: HoldCounts,
    pub damaged_blocks: u64,
    pub missing_blocks: u64,
    /// Why writes are refused and what would end that. Empty in good health.
    pub trouble: String,
    /// How many segments, merges, account tables and checkpoints are being written.
    pub maintenance: usize,
    pub catch_up: Option<CatchUp>,
    /// How far the background scrubber is through its round, from 0 to 1.
    pub scrub_progress: f64,
    pub stored_bytes: u64,
    pub free_bytes: u64,
    pub counters: Counters,
    pub flow: FlowStatus,
    pub memory: MemoryStatus,
    /// `None` if no archive is configured.
    pub archive: Option<ArchiveStatus>,
    /// `None` until the clocks of a majority are known.
    pub clock: Option<ClockBounds>,
    /// Every peer that has answered this replica's gossip.
    pub peer_clocks: Vec<PeerClockStatus>,
    /// Every other replica that has been heard from since this one started.
    pub peers: Vec<PeerStatus>,
    /// The founding that this replica belongs to, once it has joined one.
    pub founding: Option<Founding>,
    /// The incarnation that the last restore began, or 0. Feeds' cursors name it.
    pub incarnation: u64,
    /// The position of the last `Restored` entry.
    pub restored_at: Option<Position>,
    /// Whether the operator has yet to open the ledger after a restore.
    pub closed: bool,
    /// The peers that are ignored, because they were last heard with a disk of another founding.
    pub foreign_peers: ReplicaSet,
    /// The peers that are ignored, because their committed log differs from this replica's.
    pub diverged_peers: ReplicaSet,
    /// Set once it has stopped for good.
    pub stopped: Option<StopReason>,
}

/// The state of flow control. `docs/design/flow-control.md` explains the parts.
#[derive(Clone, Copy, Debug, Default)]
pub struct FlowStatus {
    /// Writes that wait here to be forwarded to the primary.
    pub admission: QueueStatus,
    /// The most transfers that this replica may have in flight to the primary.
    pub admission_limit: u64,
    /// Writes that wait at the primary to be sealed. This and the next two are zero on a backup.
    pub sequencer: QueueStatus,
    /// The transfers that are sealed and not yet applied.
    pub window_used: u64,
    /// The size of the replication window, in transfers.
    pub window_limit: u64,
    /// Look-ups of a few accounts or transfers that wait for a job.
    pub point_reads: QueueStatus,
    /// Statements, pages of the log and large look-ups that wait for a job.
    pub scans: QueueStatus,
    /// Reads and retries that wait for a job to read pruned history from the archive.
    pub old_reads: QueueStatus,
    /// How much of their full speed catch-up, scrubbing and scans are allowed, from 0 to 1.
    pub background_share: f64,
}

/// The bytes that the core's largest tables hold. All but the caches are zero while the state
/// machine is being opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct MemoryStatus {
    pub accounts: u64,
    /// The table keeps the size that it had when most holds were open.
    pub holds: u64,
    /// The filters and fences of the ID index.
    pub id_index: u64,
    pub block_caches: u64,
}

/// What the cluster's clocks together say of the time, in seconds ahead of this replica's own
/// clock.
#[derive(Clone, Copy, Debug)]
pub struct ClockBounds {
    /// Holds expire by this.
    pub earliest: f64,
    /// Holds are stamped with this. `None` while the time is in doubt, and holds are refused.
    pub latest: Option<f64>,
}

/// What the last exchange of gossip with a peer showed.
#[derive(Clone, Copy, Debug)]
pub struct PeerClockStatus {
    pub replica: ReplicaId,
    /// On the link that commits use, with the queues at both ends.
    pub round_trip: Duration,
    /// How many seconds its clock is ahead of this replica's, to within half the round trip.
    pub offset: f64,
}

/// How much is waiting in a queue, and for how long.
#[derive(Clone, Copy, Debug, Default)]
pub struct QueueStatus {
    /// The transfers of the waiting writes, or the IDs and lines of the waiting reads.
    pub items: u64,
    /// The longest that a request had waited, of those that left in the last second or two.
    pub delay: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct CatchUp {
    /// From 0 to 1.
    pub progress: f64,
    pub time_left: Option<Duration>,
}

/// Since this process started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub found_damaged_blocks: u64,
    pub repaired_blocks: u64,
    /// Fetched to mend damage.
    pub repair_bytes: u64,
    /// Fetched to fill a gap.
    pub catch_up_bytes: u64,
    /// Fetched from the archive, for either purpose, because no peer had them.
    pub blocks_from_archive: u64,
    /// Of new batches, sent as the primary or passed on as a relay. Every copy counts.
    pub pushed_blocks: u64,
    pub scrubbed_blocks: u64,
    /// Reads and retries that were answered from the archive.
    pub old_reads: u64,
    pub views: u64,
    /// Views that this replica has stopped leading.
    pub resignations: ReasonCounts,
    /// Views that this replica stood for and never led.
    pub abandoned_candidacies: ReasonCounts,
    pub batches: u64,
    /// Writes that this frontend answered from its own state machine, before the primary could.
    pub early_answers: u64,
    pub checkpoints: u64,
    /// From asking for blocks to be appended to the log until they are flushed, or the write fails.
    pub log_appends: DurationHistogram,
    /// Likewise for a new superblock. A batch is acknowledged after one of each.
    pub superblock_flushes: DurationHistogram,
}

/// What a peer last said of itself.
#[derive(Clone, Copy, Debug)]
pub struct PeerStatus {
    pub replica: ReplicaId,
    pub silent_for: Duration,
    pub view: View,
    pub role: Role,
    pub applied: Position,
    pub damaged_blocks: u64,
    pub missing_blocks: u64,
    pub full: bool,
}
