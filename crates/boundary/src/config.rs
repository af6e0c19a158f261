//! A replica's configuration, and every timeout and limit that it uses.
//!
//! - [`Config`] says which replica of which cluster this is.
//! - [`Tuning`] holds the settings that an operator or a test can change, and [`Tuning::validate`]
//!   checks them.
//! - The methods of [`Tuning`] derive all other timeouts from those settings. No other module
//!   multiplies a setting by a number.
//! - The constants at the end are the fixed limits.
//!
//! The protocol's own timeouts are derived in `vsr/src/config.rs`, from
//! [`Tuning::protocol_timing`].

use std::sync::Arc;
use std::time::Duration;

use mendlog_archive::{Addresses, Bucket};
use mendlog_base::{Level, Position, ReplicaId};
use mendlog_datadir::Cluster;
use mendlog_datadir::superblock::Startup;
use mendlog_ledger::{IdWindow, KeySeed};
use mendlog_state::index::IndexFootprint;
use mendlog_vsr::Timing;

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
    /// The primary seals no more batches while at least this many blocks of its log are unapplied.
    /// Several other limits on how far a replica may lag are derived from this one.
    pub window_blocks: u64,
    /// How many blocks on each side of a peer's last known commit point keep their hashes when they
    /// are pruned, so that the peer can rejoin without the archive.
    pub parting_blocks: u64,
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
    /// Whether state transfer, scrubbing and maintenance slow down in favour of client traffic.
    pub throttles_background_work: bool,
    /// The disk space to keep in reserve. With fewer free bytes than this, a replica reports its
    /// disk as full. With fewer than half as many, it stops growing its log and tables.
    pub reserve_bytes: u64,
    /// Whether history may be deleted from the disk although the archive has only one bucket.
    pub prunes_with_one_store: bool,
    /// Whether the operator wants this replica to lead when it can.
    pub is_preferred_primary: bool,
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
            window_blocks: 4096,
            parting_blocks: 4096,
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
            throttles_background_work: true,
            reserve_bytes: 512 << 20,
            prunes_with_one_store: true,
            is_preferred_primary: false,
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

/// Timeouts for failure detection. See `docs/design/failure-detection.md`.
impl Tuning {
    /// How often a replica sends gossip to every peer.
    pub fn gossip_period(&self) -> Duration {
        self.heartbeat * 4
    }

    /// The longest normal gap between a healthy peer's messages: one gossip period, with a margin
    /// for scheduling.
    pub fn gossip_overdue(&self) -> Duration {
        self.gossip_period() + self.heartbeat
    }

    /// A peer that has been silent this long is unreachable, and its last gossip is stale. The
    /// value allows for two lost gossip messages and a stall.
    pub fn peer_timeout(&self) -> Duration {
        self.gossip_period() * 3 + self.timeout
    }

    /// A peer that has been silent this long is reported as down in metrics. The period is long so
    /// that alerts do not flap.
    pub fn peer_down_after(&self) -> Duration {
        self.timeout * 10
    }

    /// A heartbeat or timer that is later than this was delayed by more than ordinary scheduling.
    pub fn tolerated_lateness(&self) -> Duration {
        self.heartbeat / 2
    }

    /// A primary that has been silent this long has missed a heartbeat.
    pub fn heartbeat_overdue(&self) -> Duration {
        self.heartbeat + self.tolerated_lateness()
    }

    /// A gap this long between a peer's messages counts as a stall. The threshold exceeds the
    /// gossip period, so that a healthy peer which sends only gossip does not appear to stall.
    pub fn stall_threshold(&self) -> Duration {
        self.gossip_period() + self.timeout / 2
    }

    /// A gap this long between a peer's messages is an outage rather than a stall, and is not used
    /// to adapt the timeout. For the same reason, a peer's requested timeouts and clock readings
    /// are discarded once they are this old.
    pub fn outage_threshold(&self) -> Duration {
        self.timeout * 16
    }

    /// How long the failure detector remembers a stall or a false alarm. It is about half a minute
    /// by default.
    pub fn silence_memory(&self) -> Duration {
        self.timeout * 256
    }

    /// The most that recurring stalls may add to the timeout. With this much added, the total is
    /// eight times the configured timeout.
    pub fn max_extra_timeout(&self) -> Duration {
        self.timeout * 7
    }

    /// The lower limit on the suspicion timeout, which is how long a primary must be silent before
    /// a backup tries to replace it. The value lets a heartbeat be a whole period late, and rises
    /// if an operator raises the timeout.
    pub fn min_suspicion_timeout(&self) -> Duration {
        (self.heartbeat * 2).max(self.timeout / 3)
    }

    /// For this long after a view starts, backups wait the full timeout for a silent primary, and
    /// not the shorter suspicion timeout. A new primary is busy with the backlog from the view
    /// change, and replacing it would cause another backlog.
    pub fn new_view_period(&self) -> Duration {
        self.timeout * 8
    }

    /// After a peer lets a request for blocks time out, other peers are asked in preference to it
    /// for this long.
    pub fn slow_peer_memory(&self) -> Duration {
        self.timeout * 32
    }

    /// The longest that a view change or cold start normally takes. After that, the status reports
    /// why no view has formed.
    pub fn normal_view_change(&self) -> Duration {
        self.grace + self.timeout * 2
    }

    /// How long a replica keeps joining if it hears from no peer that holds a ledger.
    /// The wait is long enough for running peers to connect. If the peers are down, the wait costs
    /// little, since no view could form anyway.
    pub fn joining_timeout(&self) -> Duration {
        self.grace * 4
    }

    /// How long a majority of replicas must appear to hold another ledger before this replica
    /// stops. That majority could be a second cluster that was given this replica's address, so the
    /// delay gives this replica's real peers time to connect.
    pub fn foreign_majority_timeout(&self) -> Duration {
        self.grace * 4
    }
}

/// Thresholds for when a primary should resign, and for low disk space.
impl Tuning {
    /// The log or the state machine counts as stuck if it has not caught up with a commit point
    /// this long after learning of it.
    pub fn lag_timeout(&self) -> Duration {
        self.timeout * 4
    }

    /// The state machine counts as stalled if none of its jobs has finished for this long. A job
    /// normally takes far less time.
    pub fn apply_stall_timeout(&self) -> Duration {
        self.timeout * 8
    }

    /// If the primary's state machine is stuck and some backup reports that its own is not, the
    /// primary resigns after this long. The delay gives the backups time to report that they are
    /// stuck too, in which case resigning would not help.
    pub fn outpaced_settle(&self) -> Duration {
        self.gossip_period() * 2
    }

    /// How long a primary that works, but slowly, keeps leading before it resigns. Under overload
    /// any replica would be slow as primary, and frequent view changes would add to the load.
    pub fn slow_primary_tenure(&self) -> Duration {
        self.timeout * 16
    }

    /// How long a primary waits, after its disk fills, before it resigns. The backups store the
    /// same data, so their disks are probably full too. The wait gives them time to report that in
    /// their gossip.
    pub fn disk_full_settle(&self) -> Duration {
        self.gossip_period() * 3
    }

    /// A batch that takes longer than this to be answered has used too much of its callers'
    /// deadline, and counts as slow.
    pub fn slow_batch_latency(&self) -> Duration {
        self.call_timeout / 3
    }

    /// A primary keeps a score of the time that it has spent on slow batches, and is unfit to lead
    /// once the score exceeds `call_timeout` (see `cluster/fitness.rs`). This is the most that one
    /// slow batch adds to the score. With this cap, at least three slow batches are needed.
    pub fn max_slow_batch_penalty(&self) -> Duration {
        self.call_timeout / 2
    }

    /// The cap on a primary's slow-batch score, so that the score falls again soon after the
    /// slowness ends.
    pub fn max_slow_batch_score(&self) -> Duration {
        self.call_timeout * 2
    }

    /// How often free space is measured.
    pub fn free_space_probe_period(&self) -> Duration {
        self.gossip_period() * 2
    }

    /// The time that deleting files may take to show in the measured free space.
    pub fn free_space_settle(&self) -> Duration {
        self.free_space_probe_period() + self.gossip_period()
    }

    /// Free space is also measured after this many bytes have been written, so that a burst cannot
    /// use up the reserve between two measurements.
    pub fn free_space_probe_bytes(&self) -> u64 {
        (self.reserve_bytes / 8).max(64 << 10)
    }

    /// With less free space than this, the log and the tables stop growing. The rest is kept for
    /// repairs and view changes.
    pub fn hard_reserve_bytes(&self) -> u64 {
        self.reserve_bytes / 2
    }

    /// With less free space than this, the log does not even take the entry that lets history be
    /// pruned. A batch that cannot be written would block reads after the next view change.
    pub fn last_reserve_bytes(&self) -> u64 {
        self.reserve_bytes / 32
    }

    /// How long a replica's disk may complete no write, or its primary may not hear it, before its
    /// status says that it acknowledges nothing.
    pub fn ack_trouble_delay(&self) -> Duration {
        self.outage_threshold()
    }
}

/// Timeouts for the archive. See `docs/design/archive.md`.
impl Tuning {
    /// How long a replica waits, for each replica ahead of it in the turn order, before it starts
    /// uploading or reading back an epoch. A replica that is ahead needs this time to hear of the
    /// work, list the bucket and announce that it has begun.
    pub fn pass_takeover(&self) -> Duration {
        self.gossip_period() * 8
    }

    /// The shortest time between two checks of the archive for a block that a read or a peer could
    /// not find there.
    pub fn archive_inspection_period(&self) -> Duration {
        self.gossip_period() * 4
    }

    /// How long the repair of a log block waits for the archive's buckets before it tries to splice
    /// the block from damaged copies.
    pub fn archive_wait_for_log(&self) -> Duration {
        self.timeout * 4
    }

    /// How long the repair of a table's block waits for the archive's buckets. The wait is shorter
    /// than for a log block, since a table can be recomputed.
    pub fn archive_wait_for_table(&self) -> Duration {
        self.timeout
    }

    /// How long after a start the archive's scrub begins. Its first pass downloads a whole epoch, so
    /// the delay grows with a scrub period of over a day, which an operator sets to download less.
    pub fn first_archive_scrub_delay(&self) -> Duration {
        self.first_scrub_delay().max(self.scrub_period / (24 * 60))
    }

    /// How long a replica pauses after scrubbing the fraction `share` (0 to 1) of the archive. With
    /// this pause, the replicas together cover the archive about once per scrub period, provided
    /// that the scrubbing itself is quick.
    pub fn archive_scrub_rest(&self, share: f64, replicas: usize) -> Duration {
        self.scrub_period.mul_f64(share * replicas as f64)
    }
}

/// Timeouts and batching intervals for clients' requests. See `docs/design/flow-control.md`.
impl Tuning {
    /// During a slow start, the replication window widens only if batches are applied within this
    /// long of being sealed. The value is well below the call timeout, since a call also waits in
    /// queues before it is sealed.
    pub fn prompt_batch_latency(&self) -> Duration {
        self.call_timeout / 8
    }

    /// If a replica's state machine has fallen a whole call timeout behind, then for this long
    /// afterwards, any view that the replica leads begins with a small replication window (a slow
    /// start). The period must be longer than the short views of an overloaded cluster.
    pub fn overdue_memory(&self) -> Duration {
        self.call_timeout * 4
    }

    /// The size, in transfers, of a congestion window that has yet to measure its path. The default
    /// takes 10 ms on a link of 65 Mbit/s.
    pub fn initial_window(&self) -> usize {
        self.usual_window_transfers.div_ceil(16)
    }

    /// The longest queue that the replication window lets build up at links, disks and the state
    /// machine.
    pub fn replication_queueing(&self) -> Duration {
        self.max_queue_delay / 3
    }

    /// The longest queue that the admission limit lets build up. It exceeds `replication_queueing`, so
    /// that every busy bank has requests in the primary's fair queue. It is below `max_queue_delay`,
    /// so that excess load is refused before it has been forwarded.
    pub fn admission_queueing(&self) -> Duration {
        self.max_queue_delay * 2 / 3
    }

    /// The longest that the primary delays a batch because its own log is still being written. The
    /// backups can commit without the primary's disk, so a stall of that disk must not hold up new
    /// batches for long.
    pub fn busy_linger(&self) -> Duration {
        self.linger.max(self.heartbeat / 3)
    }

    /// The shortest time between two messages that forward writes to the primary, which limits how
    /// many messages the primary receives. The interval adds little delay, because under load calls
    /// already arrive in groups that are further apart than this.
    pub fn forward_interval(&self) -> Duration {
        self.linger / 6
    }

    /// A forwarded write is sent again after this long without an answer, by which time the
    /// primary's queue would have served or rejected it. The delay is capped at a third of the
    /// call's deadline, which leaves time for two more tries.
    pub fn resend_after(&self) -> Duration {
        (self.max_queue_delay + self.timeout).min(self.call_timeout / 3)
    }

    /// The most entries that may be in an ID window whose minimum size is `policy`, beside this many
    /// accounts and open holds.
    ///
    /// By default it is what the memory has room for, by the budget in `docs/sizing.md`, if every
    /// entry that is not in the `index` yet has a random ID.
    /// It is at least 10 billion, which the planned 32 GiB hold. It is also well above the
    /// policy, since a window that cannot outgrow its minimum never moves.
    pub fn window_capacity(
        &self,
        policy: IdWindow,
        accounts_and_holds: u64,
        index: IndexFootprint,
    ) -> u64 {
        // The tenth leaves room for the directories' own tables, and for a compaction.
        let used = (512 << 20) + 128 * accounts_and_holds + index.bytes + index.bytes / 10;
        let spare = self.memory_bytes.min(1 << 60) as i64 - used as i64;
        let affordable = index.entries.saturating_add_signed(spare * 2 / 5);
        let least = (policy.entries / 2).saturating_mul(5).max(10_000_000_000);
        let default = affordable.max(least);
        self.max_window_entries.unwrap_or(default)
    }

    /// Holds are refused once the replicas' clocks have disagreed, or been unknown, for this long.
    /// Until then they wait, since the cause may only be that a peer's clock has not been heard
    /// yet. Separate periods of disagreement add up, and the total is reset once the clocks have
    /// agreed for this long.
    pub fn clock_doubt_timeout(&self) -> Duration {
        self.timeout * 8
    }

    /// How long a [`Call::Tail`](crate::Call::Tail) waits for new entries. The wait must be
    /// bounded, since the caller may have disconnected.
    pub fn tail_wait(&self) -> Duration {
        self.call_timeout.min(Duration::from_secs(1))
    }
}

/// Limits and timeouts for replicating the log.
impl Tuning {
    /// The most blocks that a replica buffers ahead of its disk or its state machine. A backup that
    /// is further behind must pull the log, and is unfit to lead. As many applied blocks may wait
    /// to be added to the receipt tree.
    pub fn max_lag_blocks(&self) -> u64 {
        self.window_blocks * 2
    }

    /// A backup that is more than this many blocks behind pulls the log from other backups, to
    /// reduce the load on the primary.
    pub fn long_pull_blocks(&self) -> u64 {
        self.window_blocks / 4
    }

    /// How long to wait for the response to a pull. The wait grows with `failures`, the number of
    /// pulls in a row that have failed.
    pub fn pull_timeout(&self, is_long: bool, failures: u32) -> Duration {
        let base = if is_long {
            self.timeout
        } else {
            self.heartbeat
        };
        base * 2 * (1 + failures.min(4))
    }

    /// How long to wait before the next pull, when a peer has answered that it has nothing.
    pub fn empty_pull_backoff(&self, failures: u32) -> Duration {
        self.heartbeat / 4 * failures.min(16)
    }

    /// Small batches go directly to each backup at another site while it lacks fewer than this many
    /// blocks, counting the batch itself. The default is about 6,500 transfers, which is twice what
    /// the peak load keeps in flight between sites that are 10 ms apart.
    pub fn far_direct_blocks(&self) -> u64 {
        self.relay_blocks.saturating_mul(5)
    }

    /// How long to wait for a relayed batch before pulling it. `usual` is how long recent relayed
    /// batches took to arrive.
    pub fn relay_timeout(&self, usual: Duration) -> Duration {
        (usual * 2).max(self.heartbeat * 2).min(self.timeout * 2)
    }

    /// If nobody waits for what has changed, as for the scrubber's place or a commit that others have
    /// recorded, the next superblock write waits until this long after the previous one.
    pub fn hint_write_period(&self) -> Duration {
        self.heartbeat * 2
    }

    /// How often a note is written while it keeps changing or its writes fail, and how often a
    /// replica in a working view repeats its environment.
    pub fn note_period(&self) -> Duration {
        self.gossip_period() * 10
    }
}

/// Timeouts for repair and scrubbing.
impl Tuning {
    /// How long a peer has to answer a request for blocks. The timeout doubles with each failed
    /// round of the repair, to allow for slow links.
    pub fn block_request_timeout(&self, size: RequestSize, rounds: u32) -> Duration {
        let timeouts: u32 = match size {
            RequestSize::Urgent => 1,
            RequestSize::Small => 2,
            RequestSize::Large => 4,
        };
        self.timeout * (timeouts << rounds.min(3)).min(8)
    }

    /// The pause before a repair tries again, after `rounds` rounds in which no peer had the block.
    pub fn repair_backoff(&self, rounds: u32) -> Duration {
        self.gossip_period() * rounds.clamp(1, 4)
    }

    /// A reachable peer that does not answer for this long is assumed to lack the requested log
    /// block. The timeout is long because declaring an entry lost halts all writes.
    pub fn log_loss_timeout(&self) -> Duration {
        self.timeout * 28
    }

    /// A reachable peer that does not answer for this long is assumed to lack the requested block
    /// of a table. The timeout is shorter than for a log block, because a lost table only has to be
    /// recomputed.
    pub fn table_loss_timeout(&self) -> Duration {
        self.timeout * 8
    }

    /// While a block is lost, writes are halted, and each round of its repair rereads the local
    /// disk before asking the peers again. If that read has not finished after this long, the
    /// repair goes on without it, so that a hung disk cannot keep writes halted.
    pub fn local_reread_timeout(&self) -> Duration {
        self.timeout * 8
    }

    /// For this long after startup, a repair waits for more peers to connect, since one may have an
    /// intact copy of the block. Only afterwards does it try to rebuild the block by splicing
    /// damaged copies.
    pub fn startup_splice_delay(&self) -> Duration {
        self.gossip_period() * 2
    }

    /// How long rewriting a lost account table from memory may take before the replica recomputes
    /// it from the log.
    pub fn table_rewrite_timeout(&self) -> Duration {
        self.timeout * 4
    }

    /// How long a replica with no working state machine waits for a peer to recompute a lost table,
    /// before recomputing the table itself.
    pub fn max_wait_for_peer_recompute(&self) -> Duration {
        self.timeout * 4
    }

    /// How long a replica waits before it recomputes a lost table, if `turn` other replicas come
    /// before it. Successive turns are far enough apart for the first replica to gossip that it has
    /// begun, so that only one replica does the work.
    pub fn recompute_delay(&self, turn: u32) -> Duration {
        self.gossip_period() * (6 + 3 * turn)
    }

    /// The delay between startup and the first background scrub, so that the scrub does not slow
    /// the loading of the state machine.
    pub fn first_scrub_delay(&self) -> Duration {
        self.min_scrub_interval().min(Duration::from_secs(60))
    }

    /// The shortest time between the starts of two background scrubs. This matters only on a nearly
    /// empty disk, where a scrub finishes quickly.
    pub fn min_scrub_interval(&self) -> Duration {
        self.scrub_period / 16
    }

    /// How many seconds a background scrub aims to take. The rest of the scrub period is a margin
    /// for scrubbing data that is written meanwhile.
    pub fn scrub_target_seconds(&self) -> f64 {
        self.scrub_period.as_secs_f64() * 0.8
    }
}

/// The size of a request for blocks, which decides its timeout.
#[derive(Clone, Copy)]
pub enum RequestSize {
    /// A few blocks that a client may be waiting for.
    Urgent,
    /// A few blocks for background work.
    Small,
    /// A request with a response of up to a few megabytes.
    Large,
}

// Limits for failure detection, and for deciding when a primary should resign.

/// How many times a peer must stall before the timeout is extended. In a rolling restart, each link
/// is interrupted twice, once by each of its ends. The value is above two so that a rolling restart
/// does not extend the timeout.
pub const STALLS_FOR_EXTRA_TIMEOUT: usize = 4;
/// How many false alarms (a primary that was briefly silent, but alive) it takes to lengthen the
/// wait before a primary is suspected. One false alarm alone is not evidence that more will follow.
pub const FALSE_ALARMS_TO_BACK_OFF: usize = 2;
/// How many round trips a view change takes: one for the pre-vote, two for the view change's two
/// rounds, and one to install the view.
pub const VIEW_CHANGE_ROUND_TRIPS: u32 = 4;
/// A candidate abandons its view change if its own disk or links stall its fetch of the log for
/// this many step timeouts (the time allowed for one step of a view change).
pub const FETCH_STALL_STEPS: u32 = 2;
/// A flush is late if it ends this long after its batch was committed by other replicas.
pub const SLOW_DISK_LATENESS: Duration = Duration::from_millis(10);
/// A disk is slow if every flush has been late for this long.
pub const SLOW_DISK_PERIOD: Duration = Duration::from_secs(1);
/// A primary's links first count as lossy once the gossip periods with lost batches outnumber those
/// without by this many. Each time that they do, the threshold is multiplied by four.
pub const LOSSY_LINK_PERIODS: u32 = 16;
/// After this many gossip periods in a row without lost batches, earlier losses are forgotten.
pub const LOSSY_LINK_MEMORY_PERIODS: u32 = 1024;

// Limits on the replicas' clocks. See `docs/design/time.md`.

/// The cluster computes a lower and an upper bound on the true time. If the bounds are further
/// apart than this, holds wait, and the upper bound is not used as a timestamp. So a timestamp in
/// the log is never more than this far ahead of the true time.
pub const MAX_CLOCK_UNCERTAINTY: Duration = Duration::from_secs(2);
/// An `AllowDates` entry reaches twice this far beyond the date that called for it, and the next is
/// logged when this much is left. So a stream of payments waits for only the first.
pub const DATE_ALLOWANCE_MARGIN: Duration = Duration::from_secs(300);
/// How often the lower bound is noted on the disk while any hold is open. After a power cut, the
/// noted bound may be this old.
pub const TIME_NOTE_PERIOD_WITH_HOLDS: Duration = Duration::from_secs(5);
/// How often it is noted otherwise, when only the check of dates needs it.
pub const TIME_NOTE_PERIOD: Duration = Duration::from_secs(600);
/// The furthest that the clocks may move the cluster's time at once without the operator's word.
pub const MAX_UNCONFIRMED_LEAP: Duration = Duration::from_secs(24 * 3600);
/// Correct clocks are assumed to differ by less than this.
pub const MAX_CLOCK_SKEW: Duration = Duration::from_secs(1);
/// A replica believes a larger forward step of its own clock only once other clocks confirm it. A
/// step that is believed can expire holds this much early, and stop the log's time for as long.
pub const MAX_CLOCK_STEP: Duration = Duration::from_secs(60);
/// If the wall clock jumps this far against the monotonic clock, in either direction, the monotonic
/// clock may have been suspended.
pub const CLOCK_JUMP_THRESHOLD: Duration = Duration::from_millis(50);

// Limits for startup, and for writing the log and the superblock.

pub use mendlog_datadir::MAX_WRITE_BLOCKS;

/// The pause between two attempts to read an unreadable disk at startup.
pub const UNREADABLE_RETRY_PERIOD: Duration = Duration::from_millis(100);
/// How long sectors must stay unreadable at startup before they are treated as permanently bad.
pub const UNREADABLE_TIMEOUT: Duration = Duration::from_secs(10);
/// How much longer a replica waits for each one that may be about to give up its sectors before it.
pub const UNREADABLE_TURN: Duration = Duration::from_secs(5);
/// The most time that the longest attempt to read the disk counts toward [`UNREADABLE_TIMEOUT`].
/// Without this cap, a process that was paused between two attempts would give up after only those
/// two. The other attempts count in full, since a failing disk may be slow at every read.
pub const UNREADABLE_MAX_ATTEMPT: Duration = Duration::from_secs(1);
/// After a restart, at least this many blocks at the end of the log are verified, even if a
/// checkpoint covers them.
pub const MIN_STARTUP_CHECK_BLOCKS: u64 = 256;
/// The most blocks in one job of the log check after a restart. A job must end well within
/// [`Tuning::apply_stall_timeout`] even on a slow disk. Otherwise the slowest replica would count as
/// stuck rather than loading, and would campaign ahead of the replicas that are still loading.
pub const STARTUP_CHECK_STEP_BLOCKS: u64 = 512;
/// During the replay after a restart, no checkpoints are written until at most this many entries
/// remain to be replayed. Writing a checkpoint slows the replay down, which matters little once so
/// few entries are left.
pub const SHORT_REPLAY_ENTRIES: u64 = 1_000_000;
/// How many parts of a checkpoint are loaded at once. The value is high enough that the ID index's
/// filters load as quickly as the accounts do, and low enough to leave some background threads for
/// repairs.
pub const MAX_LOADING_JOBS: usize = 28;
/// A batch of at least this many blocks is not appended to a log write that has a smaller batch, so
/// that single payments do not wait for a later bulk request to be written.
///
/// The value is above the size of a full batch of small requests. Under overload nearly every batch
/// is full, and writing each one separately would cost throughput.
pub const LARGE_BATCH_BLOCKS: usize = 80;
/// How often the superblock is reread to check its copies. No peer can repair a superblock, so a
/// damaged copy must be rewritten before the other copies are damaged too.
pub const SUPERBLOCK_CHECK_PERIOD: Duration = Duration::from_secs(5);

// Limits for clients' requests.

/// The approximate size limit, in bytes, of one message that forwards writes to the primary.
pub const MAX_FORWARD_BYTES: usize = 1 << 20;
/// How many retries of one large request may wait at the primary for the original's answer. Beyond
/// this, the oldest retry is dropped. Its caller has probably gone, and otherwise the replica that
/// forwarded it will send it again.
pub const MAX_INFLIGHT_DUPLICATES: usize = 8;
/// A replica that forwards a write can answer it from its own state machine, without waiting for
/// the primary's reply. To do so it remembers which unapplied batches contain its callers' writes,
/// for at most this many batches. If its state machine is further behind than that, the primary's
/// reply arrives first anyway.
pub const MAX_TRACKED_BATCHES: usize = 256;

// Limits and timeouts for the archive. See `docs/design/archive.md`.

/// How often the archiver looks for new work when none of its jobs has finished. It is much shorter
/// than the upload period, but long enough that the archiver does not run for every commit.
pub const ARCHIVE_REVIEW_PERIOD: Duration = Duration::from_millis(40);

/// The size, in blocks, of the cache for clients' reads of pruned history (32 MiB).
pub const OLD_READ_CACHE_BLOCKS: usize = 8192;

/// The size, in blocks, of the cache for uploading, reading back and scrubbing the archive (3 MiB).
/// Those jobs read each block once, so the cache needs room only for the tables' Merkle trees.
pub const PASS_CACHE_BLOCKS: usize = 768;

/// The most samples of the commit point that are kept to measure the upload lag. Beyond this,
/// adjacent samples are merged, which can only overstate the lag.
pub const MAX_BACKLOG_SAMPLES: usize = 256;

/// How long a committed block waits for upload, so that later blocks can go in the same object. The
/// value is small enough that, even if three replicas in a row fail to upload a block, the fourth
/// starts within 1.3 s of the commit. That leaves time to keep the archive within 2 s of the log.
pub const UPLOAD_PERIOD: Duration = Duration::from_millis(400);

/// If the replica whose turn it is does not upload the log, the next one takes over. It waits at
/// least this long, plus one gossip period, before doing so.
pub const MIN_UPLOAD_TAKEOVER: Duration = Duration::from_millis(200);

/// How long each replica's turn to upload the log lasts, measured by the log's timestamps. Turns
/// are long because two replicas may upload the same blocks at a handover.
pub const UPLOAD_TURN: Duration = Duration::from_secs(15);

/// The most log uploads in flight to one bucket. If each upload takes 100 ms, this many move 120 MB
/// a second, four times the log's highest rate.
pub const MAX_LOG_UPLOADS: usize = 3;

/// How many replicas must read an epoch back from a bucket before the epoch counts as verified. A
/// single-replica cluster needs only one reader.
pub const EPOCH_READERS: usize = 2;

/// The wait after a failed step of an archive pass grows by this much with each failure, up to
/// [`MAX_PASS_RETRY_WAIT`].
pub const PASS_RETRY_STEP: Duration = Duration::from_millis(250);

/// The longest wait before a failed step of an archive pass is retried.
pub const MAX_PASS_RETRY_WAIT: Duration = Duration::from_secs(2);

/// How many times in a row every bucket must report a block missing before the block counts as
/// lost. One report is not enough, since a listing may be stale. The tries take about four seconds
/// in all, which gives a peer that still has the block time to upload it again.
pub const CONCLUSIVE_TRIES: u32 = 6;

/// If an archive pass completes no step for this long, other replicas may take over its work.
pub const PASS_STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// The most steps in flight for a bucket's upload pass and read-back pass together. While both are
/// under way, each may use half. A scrub pass runs one step at a time.
pub const MAX_PASS_STEPS: usize = 6;

/// While a bucket is at most this many epochs behind, the checkpoint at the end of every epoch is
/// uploaded to it. If the bucket is further behind, some of those checkpoints are skipped so that
/// it can catch up. The log is always uploaded in full.
pub const UPLOAD_ALL_EPOCHS_WITHIN: u32 = 4;

/// How fast the whole cluster may read from each bucket to scrub it, in bytes a second, unless the
/// archive grows faster than this. The value comes to 2 TB a day.
pub const ARCHIVE_SCRUB_RATE: f64 = 24e6;

/// How long a replica rests after a survey of a bucket, for each listing call that it made. At this
/// pace six replicas list a year's archive about three times a day.
pub const SURVEY_REST_PER_LISTING: Duration = Duration::from_secs(1);

/// For how long a peer's download of an epoch spares this replica its own before it prunes. It covers
/// the differences between the replicas' clocks, and is far less than a standard epoch takes to read.
pub const RECHECK_SHARED_FOR: Duration = Duration::from_secs(10);

/// The most steps of passes that are set aside for one bucket. A pass that fails more waits.
pub const MAX_DEFERRED_STEPS: usize = 64;

/// The shortest time between two reports of the same unreadable object.
pub const UNREADABLE_REPORT_PERIOD: Duration = Duration::from_secs(600);

/// How many times, a probe period apart, a search for a base checkpoint may find objects missing
/// before the replica replays the whole log instead. Its disk may have no room for that.
pub const BASE_SEARCH_ATTEMPTS: u32 = 10;

/// How often a bucket is probed, which costs three requests. A probe is how a cluster learns that a
/// restore has replaced it, so this period bounds how long the old cluster keeps running.
pub const BUCKET_PROBE_PERIOD: Duration = Duration::from_secs(3);

/// How long a cold start waits for a store before the status reports that to the operator.
pub const START_CHECK_PATIENCE: Duration = Duration::from_secs(2);

/// How long a restore must wait for an answer to its roll call: one [`BUCKET_PROBE_PERIOD`], and
/// time for the probe itself.
pub const ROLL_CALL_WAIT: Duration = Duration::from_secs(5);

/// How often a probe also lists the log objects since the last epoch marker, to notice any that
/// have been deleted. Each replica has its own timer, so the cluster as a whole lists them several
/// times per period.
pub const LOG_RELIST_PERIOD: Duration = Duration::from_secs(60);

/// How long a bucket's log must stay beyond every replica's before a backup reports it. The backup
/// may only be lagging, and this is long enough for newer gossip to show that.
pub const LOG_AHEAD_SETTLE: Duration = Duration::from_secs(1);

/// How many times a replica looks in a bucket for blocks that continue the log of a cold start. It
/// does so only at that start, and a single listing may be wrong.
pub const COLD_START_LOOKS: usize = 2;

/// How long a replica waits after it has failed to recompute an archived index. The wait doubles
/// with each failure, since a replay is expensive.
pub const FIRST_RECOMPUTE_RETRY_WAIT: Duration = Duration::from_secs(60);
/// The longest such wait.
pub const MAX_RECOMPUTE_RETRY_WAIT: Duration = Duration::from_secs(6 * 3600);

/// How many of the first, and of the last, objects whose keys suggest another log are read in one
/// audit. The limit keeps stray keys from slowing the audit.
pub const FOREIGN_OBJECTS_TO_READ: usize = 4;

/// How long a replica that cannot load its state waits for a failing bucket, which may have the lost
/// table, before it replays from the bucket that answers. The replay may have to fetch a long log.
pub const MAX_WAIT_FOR_OTHER_BUCKET: Duration = Duration::from_secs(10);

/// How long the peers must name another bucket before a replica reports its own as unshared. When a
/// bucket's ID changes, the replicas see that up to a probe period apart.
pub const UNSHARED_BUCKET_DELAY: Duration = BUCKET_PROBE_PERIOD.saturating_mul(2);

/// A bucket is reported as hanging if a probe takes longer than this, which is long before the call
/// itself times out.
pub const BUCKET_HANG_TIMEOUT: Duration = Duration::from_secs(3);

/// The wait after a failed call to a bucket grows by this much with each failure, up to
/// [`MAX_BUCKET_RETRY_WAIT`].
pub const BUCKET_RETRY_STEP: Duration = Duration::from_millis(100);

/// The longest wait before a failed call to a bucket is retried.
pub const MAX_BUCKET_RETRY_WAIT: Duration = Duration::from_secs(1);

/// A bucket is reported as failing after this many failures in a row. Single errors are normal for
/// an object store.
pub const BUCKET_FAILURES_TO_REPORT: u32 = 2;

/// A bucket's epoch marker (its record of a completely uploaded epoch) is considered deleted once
/// this many listings in a row have left it out. Fewer omissions could just be stale listings.
pub const EPOCH_MARKER_OMISSIONS_TO_RESET: u32 = 4;

/// The most blocks that one repair job fetches from a bucket.
pub const MAX_ARCHIVE_FETCH_BLOCKS: usize = 256;

/// The shortest time between two searches of the archive for the same block, since each search
/// makes several requests.
pub const ARCHIVE_FETCH_PERIOD: Duration = Duration::from_secs(1);

// Limits for repair, state transfer and scrubbing.

/// An upper bound on block indexes, larger than any real file needs. A peer's request for a block
/// at or beyond this index is ignored, so that no offset can overflow.
pub const MAX_BLOCK_INDEX: u64 = mendlog_base::Head::MOST_BLOCKS;
/// How many peers' requests for blocks are read from the disk at once.
pub const MAX_SERVE_JOBS: usize = 6;
/// How many peers' requests for blocks may wait for a job. Further requests are dropped, and their
/// senders try another peer.
pub const MAX_QUEUED_BLOCK_REQUESTS: usize = 64;
/// The most blocks that one request to a peer may name, which come to 2 MiB. The same limit applies
/// to the preceding log blocks that a response may add.
pub const MAX_RESPONSE_BLOCKS: usize = 512;
/// The most damaged copies of log blocks in one response, or from one read of the local disk.
pub const MAX_DAMAGED_COPIES_PER_RESPONSE: u64 = 512;
/// The most blocks in an urgent request, which is a request that a client may be waiting for. A
/// peer serves requests of up to this size before larger ones.
pub const URGENT_REQUEST_BLOCKS: usize = 16;
/// The most blocks in a request for state transfer.
pub const BULK_REQUEST_BLOCKS: usize = 256;
/// A request may ask for a log block together with its *ancestors*, the blocks just before it. With
/// more ancestors than this, the request counts as large and gets a longer timeout.
pub const SMALL_RESPONSE_ANCESTORS: u16 = 24;
/// How many urgent requests may be outstanding to one peer, and separately how many other requests.
/// The limit is small so that a slow peer holds up few blocks.
pub const MAX_BLOCK_REQUESTS_PER_PEER: usize = 2;
/// If a log block's header is damaged in every copy, splicing the block needs the blocks before it.
/// Each successive attempt fetches this many preceding blocks. The difference between two
/// successive values is at most what one response can carry.
pub const SPLICE_DEPTHS: [u16; 11] = [0, 2, 24, 500, 1000, 1500, 2000, 2500, 3000, 3500, 4000];
/// Beyond the last of [`SPLICE_DEPTHS`], preceding blocks are read this many at a time, and are not
/// kept in memory. One response can carry them.
pub const SPLICE_PIECE_BLOCKS: u64 = 500;
/// How many blocks under repair may be reread from the local disk at once.
pub const MAX_LOCAL_REREAD_JOBS: usize = 4;
/// How many finished repairs are remembered, so that a job which read the block before its repair
/// does not report it again.
pub const RECENT_REPAIRS: usize = 256;
/// How many blocks a replica searches for at once on behalf of peers that have lost them. Requests
/// beyond the limit are ignored, and the peers repeat them in their next round.
pub const MAX_SEARCHES_FOR_PEERS: usize = 16;
/// How many steps of a state transfer run at once. It is enough to keep every peer busy.
pub const MAX_STATE_TRANSFER_JOBS: usize = 6;
/// A step of a state transfer that covers at most this many blocks is too small to keep a peer
/// busy. While it waits for its blocks, it does not count toward [`MAX_STATE_TRANSFER_JOBS`].
pub const MAX_SMALL_STEP_BLOCKS: u64 = 16;
/// State transfer fetches small tables in groups of up to this many blocks, so that each table does
/// not cost round trips of its own. The size is limited because a transfer that restarts must check
/// its whole unfinished group again.
pub const MAX_GROUPED_TABLE_BLOCKS: u64 = 256;
/// How many steps of a requested scrub run at once.
pub const MAX_SCRUB_JOBS: usize = 4;
/// The most blocks that may be queued for checking because they are near a damaged block. Any more
/// are left to the background scrub.
pub const MAX_NEARBY_SCRUB_BLOCKS: u64 = 1 << 14;
/// The most blocks in a step of a scrub or state transfer while there is client traffic. Steps are
/// kept small then, because client traffic queues behind each step on disks and links.
pub const THROTTLED_STRIDE_BLOCKS: u64 = 63;

// Limits for batches and queries.

/// A batch of at least this many transfers is sent without waiting for more requests, since its
/// padding is already a small part of its size.
pub const FULL_BATCH_TRANSFERS: usize = 2_000;
/// The most transfers in a batch, unless its first request alone has more. The stages of a commit
/// work on whole batches, so larger batches would pipeline less well.
pub const MAX_BATCH_TRANSFERS: usize = 4_000;
/// The shortest time between two batches that expire holds, so that holds which expire close
/// together share a batch.
pub const EXPIRY_BATCH_INTERVAL: Duration = Duration::from_millis(50);
/// The most items (IDs or statement lines) in a read that counts as a point read rather than a
/// scan. One job also takes up to this many items from the queue of point reads, so that any point
/// read fits in one job.
pub const MAX_POINT_READ_ITEMS: usize = 64;
/// One job runs queued scans (large reads) until they total this many items (IDs or statement
/// lines). With only one scan per job, the overhead of starting jobs would limit how fast a backlog
/// clears.
pub const SCAN_JOB_ITEMS: usize = 512;
/// An answer to a pull with at least this many blocks shows how fast the link is.
pub const LARGE_PULL_BLOCKS: u64 = 32;
/// How many unanswered pulls a backup remembers, to time their answers.
pub const MAX_TIMED_PULLS: usize = 128;
/// The longest time that a pull's answer is taken to need, and how long such a time is remembered.
pub const MAX_PULL_TIME: Duration = Duration::from_secs(60);
/// How many jobs of point reads may run at once.
pub const MAX_POINT_READ_JOBS: usize = 6;
/// How many searches of the archive may run at once. A search keeps a store busy for as long as its
/// caller asks, so more would let a few callers slow the store for everyone.
pub const MAX_SEARCH_JOBS: usize = 8;
/// How long a read of pruned history keeps its job while others wait. It is a third of the default
/// [`Tuning::max_queue_delay`], so that a waiting read starts before it is refused.
pub const OLD_READ_TURN: Duration = Duration::from_millis(250);
/// The most items in a read of pruned history that does not wait for its caller's longer reads.
pub const MAX_SMALL_OLD_READ_ITEMS: usize = 32;
/// How many unfinished searches of the archive a replica remembers for each caller. It remembers as
/// many memos of other reads besides.
pub const MAX_SAVED_SEARCHES: usize = 64;
/// The memory for the entries that all callers' unfinished searches have found. It has room for the
/// largest search.
pub const SAVED_SEARCH_BYTES: usize = 64 << 20;
const _: () = assert!(
    3 * mendlog_state::MAX_SEARCH_ENTRIES * size_of::<mendlog_state::Entry>() < SAVED_SEARCH_BYTES
);
/// How long an unfinished search is remembered after its last call.
pub const SAVED_SEARCH_LIFETIME: Duration = Duration::from_secs(600);

// Limits for signing receipts.

/// The receipt tree is signed when nothing has been applied for this long. Otherwise the last
/// payments before a lull would have no receipts until the next payment.
pub const SIGN_IDLE_LOG_AFTER: Duration = Duration::from_millis(200);
/// Once a majority has signed a tree, receipts wait this long for the other replicas' signatures. A
/// receipt with only a bare majority's signatures would fail to verify for a bank that lacked one
/// of the signers' keys.
pub const LATE_SIGNATURE_WAIT: Duration = Duration::from_millis(50);
/// A replica that has sent no root of the receipt tree for this long sends its newest root again.
pub const ROOT_RESEND_PERIOD: Duration = Duration::from_secs(1);
/// How many of each replica's newest roots of the receipt tree are kept. A replica that is more than
/// this many roots behind its peers cannot add its signature to theirs until it has caught up.
pub const RECENT_ROOTS: usize = 16;
/// How often the signing key's file is read again, to repair it or to notice a new key.
pub const KEY_CHECK_PERIOD: Duration = Duration::from_secs(5);

// Limits for applying the log.

/// How many jobs may resolve batches at once, which means looking up their IDs before they are
/// applied.
pub const MAX_RESOLVE_JOBS: usize = 8;
/// The most blocks in one job that looks up batches' IDs, unless the job's first batch alone has
/// more. A job's results arrive together, so the limit keeps a single payment from waiting for the
/// look-ups of a later bulk request.
pub const RESOLVE_JOB_BLOCKS: usize = 32;
/// The most blocks in one apply job, unless the job's first batch alone has more. The state machine
/// is idle between jobs, so larger jobs clear a backlog faster.
pub const APPLY_JOB_BLOCKS: usize = 384;
/// A batch of more blocks than this, such as a request of the maximum size, starts a new apply job,
/// so that it does not delay the answers to earlier batches.
pub const APPLY_JOIN_BLOCKS: usize = 100;
/// A job of up to this many blocks (about 400 transfers) may run on the replica's own thread. For a
/// larger job, handing it to another thread delays acks less than running it inline would.
pub const MAX_INLINE_JOB_BLOCKS: usize = 8;
/// The most log blocks whose IDs may have been looked up (resolved) but not yet applied. The limit
/// saves memory, since a resolved batch takes several times its size in the log.
pub const MAX_RESOLVE_AHEAD_BLOCKS: u64 = 1024;
/// When applying is about to wait for a flush, a tenant's requests wait once it has sent one part in
/// this many of a segment, which is a quarter of the room that was left.
pub const NEAR_STALL_SHARES: usize = 16;
/// Meanwhile a bank's expiries are rationed once they have taken one part in this many of the room
/// that is left.
pub const NEAR_STALL_EXPIRY_SHARES: usize = 4;
/// The most rationed expiries in a batch. They fill about one block.
pub const NEAR_STALL_EXPIRIES: usize = 64;
/// A little more than the bytes that an expiry takes in the log.
pub const LOGGED_EXPIRY_SIZE: usize = 64;
/// A little more than the bytes that the log adds to each entry, with its part of a block's header.
pub const LOGGED_ENTRY_OVERHEAD: usize = 16;
/// Applying waits while this many finished segments have yet to be flushed.
pub const MAX_UNFLUSHED_SEGMENTS: usize = 2;
/// About how many blocks one step of a flush, compaction or checkpoint reads or writes, unless a
/// whole segment is smaller.
pub const MAINTENANCE_STEP_BLOCKS: u64 = 256;

// The budget for background I/O, which `budget.rs` explains.

const MB: f64 = 1e6;
/// The lowest rate of a requested scrub under client load, in bytes a second.
pub const MIN_SWEEP_RATE: f64 = 16.0 * MB;
/// The lowest rate of state transfer under client load, in bytes a second.
pub const MIN_TRANSFER_RATE: f64 = 64.0 * MB;
/// State transfer also gets at least this many bytes for each entry committed, which is more than
/// the entry adds to the ledger. So a replica can catch up at any load.
pub const TRANSFER_BYTES_PER_ENTRY: f64 = 200.0;
/// How many scan jobs may run at once when background work is not being throttled.
pub const MAX_SCAN_JOBS: usize = 8;
/// The I/O allowance for writing segment indexes, account tables and client tables, in bytes per
/// entry applied. A segment needs about 50, so its flush is spread over most of the next segment.
/// See `journal/pacing-the-chores.md`.
pub const SEGMENT_BYTES_PER_ENTRY: f64 = 64.0;
/// The lowest value of the rate limits on writing segment indexes and on compactions, in bytes a
/// second.
pub const MIN_MAINTENANCE_RATE: f64 = 8.0 * MB;
/// The I/O allowance for each running compaction, in bytes per entry applied. At this rate a
/// compaction finishes in four fifths of the time between its start and the first checkpoint that
/// needs its output.
pub const COMPACTION_BYTES_PER_ENTRY: f64 = 60.0;
/// The allowances for maintenance grow with the cube of the load, and are doubled at this many
/// entries a second. Under such a load latency matters less, and a backlog would use scarce memory.
pub const HEAVY_LOAD_RATE: f64 = 2.5e6;
/// The I/O allowance for writing a snapshot, in bytes per entry committed. It needs at most about 50.
pub const SNAPSHOT_BYTES_PER_ENTRY: f64 = 56.0;
/// The same below level 4, where a snapshot has every account, and each uses 26 bytes of it.
pub const WHOLE_SNAPSHOT_BYTES_PER_ENTRY: f64 = 180.0;
/// The lowest value of the rate limit on writing a snapshot, in bytes a second.
pub const MIN_SNAPSHOT_RATE: f64 = 24.0 * MB;
/// The bytes that archiving may move to or from each bucket, for each entry applied. An entry's log
/// and tables come to about 100 bytes, and a replica may have to both upload them and read them
/// back.
pub const ARCHIVE_BYTES_PER_ENTRY: f64 = 400.0;
/// The lowest value of the rate limit on archiving to each bucket, in bytes a second.
pub const MIN_ARCHIVE_RATE: f64 = 48.0 * MB;

const _: () = {
    // A peer truncates any request of more than `MAX_RESPONSE_BLOCKS`, so no request may be larger.
    assert!(
        URGENT_REQUEST_BLOCKS <= BULK_REQUEST_BLOCKS && BULK_REQUEST_BLOCKS <= MAX_RESPONSE_BLOCKS
    );
    // The increase from one value of `SPLICE_DEPTHS` to the next must fit in one response.
    // Otherwise a repair would never fetch some of the blocks in between.
    let mut step = 1;
    while step < SPLICE_DEPTHS.len() {
        assert!(
            (SPLICE_DEPTHS[step] - SPLICE_DEPTHS[step - 1]) as u64
                <= MAX_DAMAGED_COPIES_PER_RESPONSE
        );
        step += 1;
    }
};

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
