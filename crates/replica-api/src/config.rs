//! A replica's configuration, and every timeout and limit that it uses.
//!
//! - [`Config`] says which replica of which cluster this is.
//! - [`Tuning`] holds the settings that an operator or a test can change, and [`Tuning::validate`]
//!   checks them.
//! - `timeouts` derives all other timeouts from those settings. No other module multiplies a
//!   setting by a number.
//! - `limits` has the fixed limits.
//!
//! The protocol's own timeouts are derived in `vsr/src/config.rs`, from
//! [`Tuning::protocol_timing`].

mod limits;
mod timeouts;

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use mendlog_archive::{Addresses, Bucket};
use mendlog_base::{Level, MachineId, Position, ReplicaId};
use mendlog_datadir::Cluster;
use mendlog_datadir::superblock::Startup;
use mendlog_ledger::KeySeed;
use mendlog_vsr::Timing;

pub use limits::*;
pub use timeouts::RequestSize;

use crate::{KeySource, Scratch, Uptime};

/// Everything that a replica is started with, apart from its disk.
#[derive(Clone, Debug)]
pub struct Config {
    /// The cluster that the replica belongs to.
    pub cluster: Cluster,
    /// This replica's number in the cluster.
    pub me: ReplicaId,
    /// The founding that this replica last served, if the host keeps that away from the data disk.
    /// The replica then takes part only in a founding that it [admits](crate::Founding::admits).
    pub expected_founding: Option<crate::Founding>,
    /// The watermark that the host keeps in the same place.
    pub watermark: WatermarkFile,
    /// The machine that this process runs on, if the host has a state directory.
    pub machine: Option<Machine>,
    /// A digest of the settings that a copy of the cluster would not share, such as the replicas'
    /// addresses. It may change at any start.
    pub environment: u64,
    /// The machine's monotonic clock, if the host can tell when that has been reset.
    pub uptime: Option<Uptime>,
    /// The replica's timeouts and limits.
    pub tuning: Tuning,
    /// Where the replica archives the ledger.
    pub archive: ArchiveConfig,
    /// Random bytes that the host draws at each start. They seed the ledger's secret key if this
    /// replica is the primary when the operator's first request is logged.
    pub key_seed: KeySeed,
    /// Keys the in-memory hash tables. The host draws it at each start.
    pub hash_seed: HashSeed,
    /// The key with which the replica signs receipts.
    pub receipt_key: Arc<dyn KeySource>,
    /// The highest level that this process offers. It is [`Level::NEWEST`], unless the operator
    /// holds the ledger at a lower one.
    pub offered: Level,
}

impl Config {
    /// The settings by which the replica's disk is judged at a start.
    pub fn startup(&self) -> Startup<'_> {
        Startup {
            cluster: &self.cluster,
            me: self.me,
            offered: self.offered,
            window_blocks: self.tuning.window_blocks,
        }
    }
}

/// What a host's state directory says of its machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Machine {
    /// Its identity.
    pub id: MachineId,
    /// The founding in which it last served, if its peers then knew it by another name.
    pub renamed_since: Option<crate::Founding>,
    /// The latest founding for which it has been sealed. It runs no earlier one of that ledger either.
    pub sealed: Option<crate::Founding>,
}

/// What a host keeps of a replica's [`Watermark`](crate::Watermark).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WatermarkFile {
    /// The host has nowhere to keep one.
    #[default]
    NotKept,
    /// The file's contents, if it has any.
    Kept(Option<crate::Watermark>),
}

impl WatermarkFile {
    /// The watermark, if there is one.
    pub fn get(self) -> Option<crate::Watermark> {
        match self {
            Self::NotKept => None,
            Self::Kept(watermark) => watermark,
        }
    }
}

/// The secret seed of a replica's in-memory hash tables. A bank that knew it could choose IDs that
/// collide, so it must not follow from anything that is logged or sent, such as the boot ID.
#[derive(Clone, Copy)]
pub struct HashSeed(pub u64);

/// Omits the number, so that printing a replica's settings does not reveal the secret.
impl std::fmt::Debug for HashSeed {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("HashSeed(..)")
    }
}

/// Where the ledger is archived. By default there is no archive, and no history is ever deleted.
#[derive(Clone, Debug)]
pub struct ArchiveConfig {
    /// The object storage buckets, at most [`MAX_BUCKETS`](Self::MAX_BUCKETS). All replicas should
    /// be given the same ones, in any order.
    pub buckets: Vec<Arc<dyn Bucket>>,
    /// How long archived history also stays on this replica's disk, unless the disk is short of
    /// space.
    pub keep: Duration,
    /// Where to recompute an archived index. Without it, that is left to the operator.
    pub scratch: Option<Arc<dyn Scratch>>,
    /// Where this replica listens. It records that in the buckets, so that a restore can ask it.
    pub addresses: Option<Addresses>,
    /// A third anchor, which holds no data. With it, one lost store leaves a majority of the anchors.
    pub anchor: Option<Arc<dyn Bucket>>,
}

impl ArchiveConfig {
    /// The most buckets in an archive. With two independent buckets, each can be repaired from the
    /// other.
    pub const MAX_BUCKETS: usize = 2;
}

impl Default for ArchiveConfig {
    fn default() -> Self {
        Self {
            buckets: Vec::new(),
            keep: Duration::MAX,
            scratch: None,
            addresses: None,
            anchor: None,
        }
    }
}

/// The adjustable timeouts and limits. Replicas need not agree on them. No guarantee depends on
/// them, except that the machine's clock must really be as accurate as `clock_accuracy` says.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// How often an idle primary sends a heartbeat.
    pub heartbeat: Duration,
    /// How long a primary may be silent before it is replaced. The failure detector may shorten or
    /// lengthen the actual wait. Most other timeouts are multiples of this one.
    pub timeout: Duration,
    /// How long a view change after a cold start waits for more replicas to report (rule 3).
    pub grace: Duration,
    /// When to treat the backups as distant. Normally only the primary counts acks. If the
    /// primary's round trip to a majority stays long for this many `timeout`s, as it does across
    /// sites, the backups also send acks to each other and count them, to learn of commits sooner.
    /// Doing so takes five times as many messages, so this delay keeps a brief slowdown from
    /// triggering it.
    pub far_after_timeouts: u32,
    /// How long a read or a write may wait for its answer before it is rejected as unavailable.
    pub call_timeout: Duration,
    /// Limits the space that padding wastes in the log. Each batch is padded to a whole block, so
    /// the primary spaces its batches to write at most one block's worth of padding per `linger`.
    /// At 60,000 transfers a second, the default wastes 46 bytes per transfer.
    pub linger: Duration,
    /// A batch of at least this many blocks may be relayed: the primary sends the batch to one
    /// backup, which passes it on to the others. A smaller batch is always sent directly.
    pub relay_blocks: u64,
    /// Superblocks are written beside the log's appends, and not between them, while an append takes
    /// more than this percentage of a superblock's time.
    pub long_append_percent: u32,
    /// The primary seals no more batches while at least this many blocks of its log are unapplied.
    /// Several other limits on how far a replica may lag are derived from this one.
    pub window_blocks: u64,
    /// How many blocks on each side of a peer's last known commit point keep their hashes when they
    /// are pruned, so that the peer can rejoin without the archive.
    pub fork_point_blocks: u64,
    /// Up to this many transfers, the primary's replication window favours throughput over latency,
    /// provided that the cluster is seen to deliver them soon enough. The default has room for two
    /// requests of the largest size.
    pub usual_window_transfers: usize,
    /// A request that has waited this long in a queue is rejected as overloaded. The default is
    /// long enough to clear the backlog of a failover, and short enough that a read can still
    /// finish within a second.
    pub max_queue_delay: Duration,
    /// How many reads of pruned history may run at once. Late retries have as many again of their
    /// own. Each has a job to itself, and waits for ten or more round trips to the archive, so with a
    /// store 20 ms away a job serves only a few reads a second.
    pub old_read_jobs: usize,
    /// The most blocks in one step of a scrub or a state transfer.
    pub stride_blocks: u64,
    /// The size of the block cache, in blocks. Two thirds are for the log, and the rest for tables.
    pub cache_blocks: usize,
    /// The most disk space that the statement index may take. The index cuts a cold statement of 100
    /// lines from 200 reads to a few. It is off by default, because it more than doubles what a
    /// transfer takes on the disk. Turn it on at the replicas that serve many statements. See
    /// journal/statement-index.md.
    pub statement_index_bytes: u64,
    /// The most entries that the replicas have memory for in the ID window. From level 3, the
    /// primary refuses banks' writes so as to stay below it. `None` for the default, which
    /// `window_capacity` gives.
    pub max_window_entries: Option<u64>,
    /// How much memory the replica's machine or container has, or 0 if that is unknown.
    pub memory_bytes: u64,
    /// How many old transfer IDs a second a bank may repeat, counting only those that cost a read
    /// of the index. It may repeat four seconds' worth at once. Every replica makes those reads
    /// before it applies any later payment, and 5,000 take it 10 to 150 ms.
    pub duplicates_per_second: u64,
    /// How many of a bank's transfers may be refused in a second before its requests are turned
    /// away. The default is the planned peak of all banks together, so no real traffic reaches it.
    pub refusals_per_second: u64,
    /// How often the background scrubber rereads and verifies every stored block.
    pub scrub_period: Duration,
    /// The most bytes a second that the replicas together download from each bucket to scrub it, if the
    /// operator has set a limit.
    pub archive_scrub_rate: Option<NonZero<u64>>,
    /// How long after a start the routine surveys of the archive begin. One lists thousands of objects,
    /// and would slow the start of a replica that has a large archive.
    pub first_survey_delay: Duration,
    /// Whether state transfer, scrubbing and maintenance slow down in favour of client traffic.
    pub throttles_background_work: bool,
    /// The disk space to keep in reserve. With fewer free bytes than this, a replica reports its
    /// disk as full. With fewer than half as many, it stops growing its log and tables.
    pub reserve_bytes: u64,
    /// For how long the disk should have room for new history while nothing is pruned, as when a store
    /// is down. Archived history is pruned early to keep that room.
    pub outage_room: Duration,
    /// Whether history may be deleted from the disk although the archive has only one bucket.
    pub prunes_with_one_store: bool,
    /// Whether callers have no certificates, so that each counts as the operator.
    pub is_without_tls: bool,
    /// Whether the operator wants this replica to lead when it can.
    pub is_preferred_primary: bool,
    /// Whether the replicas are only ever started together, as `mendlog dev` starts them. They then add their first
    /// store by a cold start, as a lone replica does, and so must take an empty one to be new.
    pub always_starts_cold: bool,
    /// The limit of unsettled cycles that this replica logs if it is the first primary of a new
    /// ledger. With 0 it logs none.
    pub first_unsettled_cycles: u8,
    /// A write that takes longer than this is reported, with its stages.
    pub slow_write: Duration,
    /// The assumed accuracy of the monotonic clock. A value of 1000 means that the clock gains or
    /// loses at most one part in 1000.
    pub clock_accuracy: u64,
    /// Writes are refused once the log has reached this position, or is near the last that its level
    /// allows.
    pub last_position: Position,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            heartbeat: Duration::from_millis(25),
            timeout: Duration::from_millis(130),
            grace: Duration::from_millis(500),
            far_after_timeouts: 4,
            call_timeout: Duration::from_secs(4),
            linger: Duration::from_micros(1500),
            relay_blocks: 16,
            long_append_percent: 150,
            window_blocks: 4096,
            fork_point_blocks: 4096,
            usual_window_transfers: 16_000,
            max_queue_delay: Duration::from_millis(750),
            old_read_jobs: 64,
            stride_blocks: 252,
            cache_blocks: 12_288,
            statement_index_bytes: 0,
            max_window_entries: None,
            memory_bytes: 0,
            duplicates_per_second: 5000,
            refusals_per_second: 150_000,
            scrub_period: Duration::from_secs(24 * 3600),
            first_survey_delay: Duration::from_secs(3),
            throttles_background_work: true,
            reserve_bytes: 512 << 20,
            archive_scrub_rate: None,
            outage_room: Duration::from_secs(10 * 3600),
            prunes_with_one_store: true,
            is_without_tls: false,
            is_preferred_primary: false,
            always_starts_cold: false,
            first_unsettled_cycles: 0,
            slow_write: Duration::from_millis(500),
            clock_accuracy: 1000,
            last_position: Position::LIMIT,
        }
    }
}

/// A setting with which a replica could not work.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{setting} must be {requirement}")]
pub struct InvalidTuning {
    /// The name of the field of [`Tuning`].
    pub setting: &'static str,
    /// What the setting's value must be, as a phrase for the error message.
    pub requirement: &'static str,
}

impl Tuning {
    /// Sets the timeout, and shortens the heartbeat period if necessary so that at least four
    /// heartbeats fit in one timeout.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self {
            timeout,
            heartbeat: self.heartbeat.min(timeout / 4),
            ..self
        }
    }

    /// Checks that a replica can make progress with these settings, and that no derived value
    /// overflows.
    pub fn validate(&self) -> Result<(), InvalidTuning> {
        const HOUR: Duration = Duration::from_secs(3600);
        let require = |holds: bool, setting, requirement| {
            if holds {
                Ok(())
            } else {
                Err(InvalidTuning {
                    setting,
                    requirement,
                })
            }
        };
        require(self.timeout <= HOUR, "timeout", "at most an hour")?;
        require(
            !self.heartbeat.is_zero() && self.heartbeat <= self.timeout / 2,
            "heartbeat",
            "positive, and at most half the timeout",
        )?;
        require(self.grace <= HOUR, "grace", "at most an hour")?;
        require(
            !self.call_timeout.is_zero() && self.call_timeout <= HOUR,
            "call_timeout",
            "positive, and at most an hour",
        )?;
        require(
            self.linger <= self.call_timeout / 8,
            "linger",
            "at most an eighth of a call's deadline, which is normally 4s",
        )?;
        require(
            !self.scrub_period.is_zero() && self.scrub_period <= HOUR * 24 * 3650,
            "scrub_period",
            "positive, and at most ten years",
        )?;
        require(
            (1..=1 << 32).contains(&self.window_blocks),
            "window_blocks",
            "from 1 to 2^32",
        )?;
        require(
            self.usual_window_transfers > 0,
            "usual_window_transfers",
            "positive",
        )?;
        require(
            (1..=64).contains(&self.old_read_jobs),
            "old_read_jobs",
            "from 1 to 64",
        )?;
        require(self.stride_blocks > 0, "stride_blocks", "positive")?;
        require(self.clock_accuracy > 0, "clock_accuracy", "positive")
    }

    /// The settings of the protocol in `mendlog_vsr`.
    pub fn protocol_timing(&self) -> Timing {
        Timing {
            heartbeat: self.heartbeat,
            timeout: self.timeout,
            grace: self.grace,
            // Rounds of heartbeats for reads are limited to about the same rate as write batches.
            read_gap: self.linger * 2,
            // The round trip above which a majority counts as distant. The default is 3 ms, which
            // is more than a round trip within a site and less than one between sites.
            far: self.heartbeat / 8,
            far_after_timeouts: self.far_after_timeouts,
            max_lag_blocks: self.window_blocks,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_derived_timeouts_stay_in_order_for_any_timeout() {
        for millis in [10, 50, 130, 667, 1_000, 5_000, 3_600_000] {
            let tuning = Tuning::default().with_timeout(Duration::from_millis(millis));
            assert_eq!(tuning.validate(), Ok(()));
            assert!(tuning.heartbeat_overdue() < tuning.min_suspicion_timeout());
            assert!(tuning.min_suspicion_timeout() < tuning.timeout);
            assert!(tuning.gossip_overdue() < tuning.peer_timeout());
            assert!(tuning.stall_threshold() < tuning.outage_threshold());
            // A write must be resent twice within its deadline. Each resend can be a gossip period
            // late, since unanswered writes are looked for once per period.
            assert!((tuning.resend_after() + tuning.gossip_period()) * 2 < tuning.call_timeout);
        }
    }

    #[test]
    fn settings_that_would_stall_or_crash_a_replica_are_refused() {
        let refused = |change: fn(&mut Tuning)| {
            let mut tuning = Tuning::default();
            change(&mut tuning);
            tuning.validate().unwrap_err().setting
        };
        assert_eq!(refused(|it| it.timeout = Duration::MAX), "timeout");
        assert_eq!(refused(|it| it.timeout = it.heartbeat), "heartbeat");
        assert_eq!(refused(|it| it.linger = it.call_timeout), "linger");
        assert_eq!(
            refused(|it| it.scrub_period = Duration::MAX),
            "scrub_period"
        );
        assert_eq!(refused(|it| it.stride_blocks = 0), "stride_blocks");
    }
}
