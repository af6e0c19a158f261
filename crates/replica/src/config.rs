//! Who a replica is, and the waits and bounds that it works within.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::ReplicaId;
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
}

/// No promise depends on these, except on `steadiness` being true, and replicas need not agree on them.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// How often a primary speaks when it has nothing to say.
    pub heartbeat: Duration,
    /// The silence after which a primary is given up on. Other waits are multiples of it.
    pub timeout: Duration,
    /// How long a cold start waits for more replicas to bear witness.
    pub grace: Duration,
    /// How many timeouts a primary must go without a quick round of heartbeats before its backups count acks
    /// too. That takes five times as many messages, so a passing slowness should not set it off.
    pub far_after_timeouts: u32,
    /// How long a call may wait before it is refused.
    pub patience: Duration,
    /// The least time between two batches, unless the first is large. Longer waits waste less on padding.
    pub linger: Duration,
    /// A batch of at least this many blocks is sent to one backup, which passes it on to the others.
    pub relay_blocks: u64,
    /// The most log blocks that may be uncommitted, unwritten or unapplied at once.
    pub window_blocks: u64,
    /// The most bytes of requests that may wait in one queue.
    pub queue_bytes: usize,
    /// The most blocks in one step of a scrub or a catch-up.
    pub stride_blocks: u64,
    pub cache_blocks: usize,
    /// The background scrubber covers everything this often.
    pub scrub_period: Duration,
    /// Whether catch-up, scrubbing and chores give way to live traffic.
    pub budget: bool,
    /// With less free space than this, a replica says that it is full. It stops writing at half of it.
    pub reserve_bytes: u64,
    /// The monotonic clock gains or loses no more than one part in so many.
    pub steadiness: u64,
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
            queue_bytes: 16 << 20,
            stride_blocks: 252,
            cache_blocks: 8192,
            scrub_period: Duration::from_secs(24 * 3600),
            budget: true,
            reserve_bytes: 512 << 20,
            steadiness: 1000,
        }
    }
}
