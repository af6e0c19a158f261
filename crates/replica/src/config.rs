//! Who a replica is, and the waits and bounds that it works within.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_archive::Bucket;
use mendlog_base::{Position, ReplicaId};
use mendlog_store::{ClusterId, Geometry};

/// What all the replicas of a cluster must agree on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cluster {
    pub name: String,
    pub replicas: u8,
    pub geometry: Geometry,
}

impl Cluster {
    pub const MAX_NAME: usize = 63;

    pub fn id(&self) -> ClusterId {
        ClusterId::new(&self.name, self.replicas, self.geometry)
    }
}

#[derive(Clone, Debug)]
pub struct Config {
    pub cluster: Cluster,
    pub me: ReplicaId,
    pub tuning: Tuning,
    pub archive: ArchiveConfig,
}

/// Where the ledger is archived. By default it is not, and no history is ever deleted.
#[derive(Clone, Debug)]
pub struct ArchiveConfig {
    /// At most [`MAX_BUCKETS`](Self::MAX_BUCKETS). All replicas should be given the same ones, in
    /// any order.
    pub buckets: Vec<Arc<dyn Bucket>>,
    /// How long archived history also stays on this replica's disk, unless room is short.
    pub keep: Duration,
}

impl ArchiveConfig {
    /// Two independent buckets let each be repaired from the other.
    pub const MAX_BUCKETS: usize = 2;
}

impl Default for ArchiveConfig {
    fn default() -> Self {
        Self {
            buckets: Vec::new(),
            keep: Duration::MAX,
        }
    }
}

/// No promise depends on these, except on `steadiness` being true, and replicas need not agree on
/// them.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// How often a primary speaks when it has nothing to say.
    pub heartbeat: Duration,
    /// The silence after which a primary is given up on, unless the failure detector has reason to
    /// wait less or more. Other waits are multiples of it.
    pub timeout: Duration,
    /// How long a cold start waits for more replicas to bear witness.
    pub grace: Duration,
    /// How many timeouts a primary must go without a quick round of heartbeats before its backups
    /// count acks too. That takes five times as many messages, so a passing slowness should not set
    /// it off.
    pub far_after_timeouts: u32,
    /// How long a call may wait before it is refused.
    pub patience: Duration,
    /// A batch is sealed when the disk is free, but batches average at most one block of padding in
    /// this time. At 60,000 transfers a second, the default comes to 46 bytes for each.
    pub linger: Duration,
    /// A batch of at least this many blocks is sent to one backup, which passes it on to the
    /// others.
    pub relay_blocks: u64,
    /// The most log blocks that may be uncommitted, unwritten or unapplied at once.
    pub window_blocks: u64,
    /// The least size of the replication window and of a replica's admission limit, in transfers.
    /// It is all that a cluster that has been idle can take in the first round trip of a burst.
    pub min_window_transfers: usize,
    /// A request that has waited this long in a queue is refused as overloaded. It is long enough
    /// to clear the backlog of a fail-over, and leaves time for a read to run and still end within
    /// a second.
    pub max_queue_delay: Duration,
    /// The most blocks in one step of a scrub or a catch-up.
    pub stride_blocks: u64,
    /// Two thirds are for the log, and the rest for tables.
    pub cache_blocks: usize,
    /// The background scrubber covers everything this often.
    pub scrub_period: Duration,
    /// Whether catch-up, scrubbing and maintenance tasks give way to live traffic.
    pub budget: bool,
    /// With less free space than this, a replica says that it is full. It stops writing at half of
    /// it.
    pub reserve_bytes: u64,
    /// The monotonic clock gains or loses no more than one part in so many.
    pub steadiness: u64,
    /// Writes are refused once the log has reached this position. The format ends at 2^45, and the
    /// difference is far more than can be in flight.
    pub last_position: Position,
}

impl Tuning {
    /// A replica may have in flight to the primary as many transfers as were answered in this time.
    /// It must be longer than a commit takes in any cluster that can keep a view, or it would limit
    /// the rate.
    pub(crate) fn admission_horizon(&self) -> Duration {
        self.timeout * 2
    }

    /// The longest time between two batches while the primary's own log is being written. The
    /// backups can commit without the primary's disk, so a stall of that disk must not stop them
    /// for long.
    pub(crate) fn busy_linger(&self) -> Duration {
        self.linger.max(self.heartbeat / 3)
    }

    /// A forwarded write is sent again after this long without an answer. By then the primary's
    /// queue has served or shed it, and there is still time for several more tries before the
    /// call's deadline.
    pub(crate) fn resend_after(&self) -> Duration {
        (self.max_queue_delay + self.timeout).min(self.patience / 3)
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            heartbeat: Duration::from_millis(25),
            timeout: Duration::from_millis(130),
            grace: Duration::from_millis(500),
            far_after_timeouts: 4,
            patience: Duration::from_secs(4),
            linger: Duration::from_micros(1500),
            relay_blocks: 16,
            window_blocks: 4096,
            min_window_transfers: 16_000,
            max_queue_delay: Duration::from_millis(750),
            stride_blocks: 252,
            cache_blocks: 12_288,
            scrub_period: Duration::from_secs(24 * 3600),
            budget: true,
            reserve_bytes: 512 << 20,
            steadiness: 1000,
            last_position: Position((1 << 45) - (1 << 32)),
        }
    }
}
