//! The configuration of one simulated [`World`](crate::World). Scripted tests start from
//! [`Setup::of`], and random runs draw one with [`Setup::draw`].

use std::cell::Cell;
use std::time::Duration;

use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_ledger::IdWindow;
use mendlog_replica::{Cluster, Tuning};
use mendlog_store::Geometry;

use crate::{Rng, Trace, micros, millis, seconds};

/// The number of sites, as in the deployment that mendlog is designed for.
pub(crate) const SITES: u32 = 3;
/// The time to transfer one block, on a disk that moves 2 GB a second.
const BLOCK_TIME: Duration = micros(2);

/// What stays fixed during a run: the cluster's size and settings, and the speed of its hardware.
#[derive(Clone, Debug)]
pub struct Setup {
    /// The seed of all the world's random choices.
    pub seed: u64,
    /// The number of replicas.
    pub replicas: u8,
    /// How many more machines there are, with blank disks, which may be added as standbys.
    pub spares: u8,
    /// Whether each machine keeps a watermark, on a system disk that no fault touches.
    pub keeps_watermarks: bool,
    /// Whether each machine has a machine ID and a record of its peer name, on the same disk.
    pub has_machine_ids: bool,
    /// The sizes of log files, segments and tables.
    pub geometry: Geometry,
    /// The ID window that the replicas are formatted with. `None` for the default.
    pub id_window: Option<IdWindow>,
    /// Every replica's timeouts and limits.
    pub tuning: Tuning,
    /// How many buckets the archive has: 0, 1 or 2.
    pub buckets: u8,
    /// How long replicas keep archived history on their own disks.
    pub keep: Duration,
    /// The mean one-way latency of a message within a site.
    pub network_latency: Duration,
    /// The extra one-way latency between adjacent sites. Zero makes the three sites behave as one.
    pub site_latency: Duration,
    /// The mean latency of one disk operation.
    pub disk_latency: Duration,
    /// The time that each block read or written adds to a disk operation.
    pub block_time: Duration,
    /// Whether a disk moves one job's blocks at a time, so that each job waits for the earlier ones.
    pub shares_bandwidth: bool,
    /// Whether each extent of a write is flushed, or fails, independently, as with io_uring.
    /// Otherwise all the extents share one flush.
    pub separate_flushes: bool,
    /// Each machine's outgoing bandwidth, or `None` for unlimited bandwidth. If this is set,
    /// messages queue at their sender, and stay in order on each link.
    pub link_bytes_per_second: Option<u64>,
    /// The fraction of messages that are really encoded and decoded. The rest are passed as values,
    /// which is faster.
    pub encoded: f64,
    /// How much of the run is printed.
    pub trace: Trace,
}

thread_local! {
    /// Whether this thread is in [`with_commit_records`].
    pub(crate) static ALWAYS_RECORDS: Cell<bool> = const { Cell::new(false) };
}

/// Runs tests again, with [`Cluster::commit_and_crash`](crate::Cluster) cutting the power later:
/// once a majority has recorded the commit, and the client has its answer.
pub fn with_commit_records(tests: &[fn()]) {
    ALWAYS_RECORDS.set(true);
    tests.iter().for_each(|test| test());
    ALWAYS_RECORDS.set(false);
}

impl Setup {
    /// Seeds from this one up may draw watermarks, and every feature at once. Lower seeds do not, so
    /// that those which once failed keep their workloads.
    pub const FIRST_FULL_SEED: u64 = 1_000_000_000_000_000;

    /// The server's default settings, on fast hardware. The block cache is off, so that a read of a
    /// damaged block always reaches the disk, and surveys of the archive begin at once.
    pub fn of(replicas: u8) -> Self {
        Self {
            seed: 0,
            id_window: None,
            replicas,
            spares: 0,
            keeps_watermarks: false,
            has_machine_ids: false,
            geometry: Geometry::default(),
            tuning: Tuning {
                cache_blocks: 0,
                first_survey_delay: Duration::ZERO,
                ..Tuning::default()
            },
            buckets: 0,
            keep: Duration::MAX,
            network_latency: micros(200),
            site_latency: Duration::ZERO,
            disk_latency: micros(200),
            block_time: BLOCK_TIME,
            shares_bandwidth: false,
            separate_flushes: false,
            link_bytes_per_second: None,
            encoded: 1.0,
            trace: Trace::OnFailure,
        }
    }

    /// Shrinks the sizes so that a few payments fill a log file, end a segment and cause a
    /// checkpoint.
    pub fn tiny(mut self) -> Self {
        self.geometry = Geometry {
            log_file_blocks: 4,
            segment_blocks: 2,
            merge_width: 2,
            epoch_tiers: 3,
            skip_key_gap: 2,
            clients: 3,
            client_ranges: 2,
            account_table_accounts: 3,
        };
        self.tuning = Tuning {
            window_blocks: 4,
            stride_blocks: 2,
            ..self.tuning
        };
        self
    }

    /// Draws a configuration at random. The sizes are chosen independently of each other, so that a
    /// tiny value of one is combined with large values of the others.
    pub fn draw(seed: u64, replicas: u8, rng: &mut Rng) -> Self {
        let geometry = Geometry {
            log_file_blocks: rng.of(&[1, 4, 4, 7, 32, 16_384]),
            // Sizes of 11 and 13 also make the hints of the ID index collide.
            segment_blocks: rng.of(&[2, 3, 8, 11, 13, 16, 40, 12_288]),
            merge_width: rng.of(&[2, 2, 3, 8]),
            // This setting is derived from the seed instead of drawn from `rng`. An extra draw
            // would change all the later random choices, so the seeds that are kept as regression
            // tests would no longer reproduce their bugs.
            epoch_tiers: [1, 2, 2, 3][(seed / 5 % 4) as usize],
            skip_key_gap: rng.of(&[1, 2, 5, 64]),
            clients: rng.of(&[1, 3, 500_000]),
            client_ranges: rng.of(&[1, 2, 1024]),
            // This setting is derived from the seed instead of drawn from `rng`, so that the seeds
            // kept as regression tests make the same random choices as before.
            account_table_accounts: [3, 8, 8, 40, 1 << 18][(seed % 5) as usize],
        };
        let heartbeat = millis(rng.of(&[25, 50, 50, 100]));
        let tuning = Tuning {
            max_window_entries: None,
            memory_bytes: 0,
            duplicates_per_second: Tuning::default().duplicates_per_second,
            refusals_per_second: Tuning::default().refusals_per_second,
            heartbeat,
            timeout: heartbeat * 7,
            grace: heartbeat * rng.of(&[10, 20]),
            far_after_timeouts: Tuning::default().far_after_timeouts,
            call_timeout: seconds(rng.of(&[1, 2, 4])),
            linger: micros(rng.of(&[0, 700, 5_000])),
            // This setting is derived from the seed instead of drawn from `rng`, so that the seeds
            // kept as regression tests make the same random choices as before.
            relay_blocks: [1, 2, 16][(seed % 3) as usize],
            long_append_percent: [0, 70, 150, 150][(seed / 6 % 4) as usize],
            window_blocks: rng.of(&[4, 16, 4096]),
            fork_point_blocks: Tuning::default().fork_point_blocks,
            usual_window_transfers: rng.of(&[2, 64, 16_000]),
            max_queue_delay: Tuning::default().max_queue_delay,
            // Few enough that random runs fill them.
            old_read_jobs: 8,
            stride_blocks: rng.of(&[2, 9, 252]),
            cache_blocks: rng.of(&[0, 0, 8, 16_384]),
            statement_index_bytes: 0,
            first_survey_delay: Duration::ZERO,
            scrub_period: seconds(rng.of(&[5, 20, 24 * 3600])),
            throttles_background_work: !rng.one_in(4),
            reserve_bytes: rng.of(&[64 << 10, 1 << 20, 512 << 20]),
            archive_scrub_rate: None,
            // This takes no draw, so that each seed keeps its history.
            outage_room: seconds([0, 10, 36_000][(seed % 3) as usize]),
            prunes_with_one_store: true,
            is_without_tls: false,
            is_preferred_primary: false,
            always_starts_cold: false,
            first_unsettled_cycles: 0,
            slow_write: Duration::MAX,
            // Let replicas assume that their clocks drift by up to one part in 25 (4%), because
            // clocks in random runs drift far more than real clocks.
            clock_accuracy: 25,
            last_position: Tuning::default().last_position,
        };
        let has_state_directories =
            seed >= Self::FIRST_FULL_SEED && !Rng::new(seed.rotate_left(7)).one_in(4);
        let mut setup = Self {
            seed,
            replicas,
            spares: 0,
            keeps_watermarks: has_state_directories,
            has_machine_ids: has_state_directories,
            geometry,
            id_window: None,
            tuning,
            buckets: 0,
            keep: Duration::MAX,
            network_latency: rng.span(micros(30), millis(6)),
            site_latency: Duration::ZERO,
            disk_latency: rng.span(micros(30), millis(2)),
            block_time: BLOCK_TIME,
            // This setting is derived from the seed instead of drawn from `rng`, so that the seeds
            // kept as regression tests make the same random choices as before.
            separate_flushes: seed % 2 == 1,
            shares_bandwidth: seed % 3 == 1,
            link_bytes_per_second: None,
            encoded: rng.of(&[0.02, 0.02, 0.1, 1.0]),
            trace: Trace::Off,
        };
        if rng.one_in(5) {
            setup.use_shipped_timeouts();
        }
        if rng.one_in(2) {
            setup.spread_over_sites(rng);
        }
        setup
    }

    fn use_shipped_timeouts(&mut self) {
        let Tuning {
            heartbeat,
            timeout,
            grace,
            call_timeout,
            linger,
            ..
        } = Tuning::default();
        self.tuning = Tuning {
            heartbeat,
            timeout,
            grace,
            call_timeout,
            linger,
            ..self.tuning.clone()
        };
    }

    /// Whether the protocol's timeouts are the server's defaults.
    pub fn has_shipped_timeouts(&self) -> bool {
        let timeouts = |it: &Tuning| {
            (
                it.heartbeat,
                it.timeout,
                it.grace,
                it.call_timeout,
                it.linger,
            )
        };
        timeouts(&self.tuning) == timeouts(&Tuning::default())
    }

    /// Puts the sites so far apart that no quorum can answer the primary within an eighth of a
    /// heartbeat interval. At that distance, backups count acks themselves and answer writes from
    /// their own state, so the run tests the cross-site commit path.
    fn spread_over_sites(&mut self, rng: &mut Rng) {
        let heartbeat = self.tuning.heartbeat;
        self.site_latency = rng.span(heartbeat / 12, heartbeat / 4);
        // By default, a primary's backups must have been distant for four timeouts before they
        // start to count acks themselves. Few views last that long under faults, so most seeds
        // shorten the wait.
        self.tuning.far_after_timeouts = rng.of(&[0, 0, 1, self.tuning.far_after_timeouts]);
    }

    /// The part of a message's delay that is due to distance. The replicas are spread evenly over
    /// three sites in a row, so the two outer sites are twice as far from each other as from the
    /// middle site.
    pub fn distance(&self, from: ReplicaId, to: ReplicaId) -> Duration {
        self.site_latency * self.site(from).abs_diff(self.site(to))
    }

    /// The number of a replica's site.
    pub(crate) fn site(&self, replica: ReplicaId) -> u32 {
        u32::from(replica.0 % self.replicas) * SITES / u32::from(self.replicas)
    }

    /// The mean time that a message takes between the two replicas that are furthest apart.
    pub fn longest_latency(&self) -> Duration {
        self.network_latency + self.site_latency * (SITES - 1)
    }

    /// The cluster config that the replicas are formatted and started with.
    pub fn cluster(&self) -> Cluster {
        Cluster {
            name: "simulated".into(),
            replicas: self.replicas,
            geometry: self.geometry,
        }
    }

    /// The set of all machines.
    pub fn everyone(&self) -> ReplicaSet {
        ReplicaSet::all(self.replicas + self.spares)
    }

    /// How many replicas must hold a write durably before it is acknowledged. This is a majority,
    /// such as four of six.
    pub fn quorum(&self) -> usize {
        usize::from(self.replicas) / 2 + 1
    }

    /// How many replicas must be up to form a view after some of them have restarted.
    pub fn cold_start_quorum(&self) -> usize {
        let replicas = usize::from(self.replicas);
        (replicas - self.quorum() + 2).min(replicas)
    }
}
