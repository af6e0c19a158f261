//! The budget for background I/O: how much disk bandwidth may be used by anything other than
//! commits and point reads.
//!
//! Four [`Aimd`] controllers watch the latency of commits. One sets the speed of state transfer and
//! scrubbing, which has no ceiling but the hardware's, and one that of pulling and replaying the log on
//! a replica that the cluster can do without. Another sets a *share* between 0 and 1, which
//! scales the number of scans that run at once, and the last the look-ups of entries.
//! A catch-up is also held to the room on its peers' links. None of these is ever stopped altogether.
//!
//! Flushes, compactions and checkpoints gain nothing by finishing early, so they are paced by the growth
//! of the log (`apply/pace.rs`).
//!
//! The disk is *strained* while the log's own writes are slow. Compactions then take longer, within a
//! bound, scrubs and uploads of tables slow down, and scans read no more than they need.

mod link_room;

use std::time::Duration;

use mendlog_base::{Head, Instant};
use mendlog_replica_api::config::{
    ARCHIVE_BYTES_PER_ENTRY, CATCH_UP_SPEED, FIRST_LOADING_JOBS, HEAVY_LOAD_RATE, MAX_LOADING_JOBS,
    MAX_SCAN_JOBS, MIN_ARCHIVE_RATE, MIN_CATCH_UP_RATE, MIN_LOADING_JOBS, MIN_MAINTENANCE_RATE,
    MIN_SWEEP_RATE, MIN_TRANSFER_RATE, MIN_YIELDING_RATE, STRAIN_MEMORY, STRAINED_SWEEP_RATE,
    STRAINED_WRITE_TIME, TRANSFER_BYTES_PER_ENTRY,
};
use mendlog_replica_api::context::Context;
use mendlog_replication::log::{DiskLoad, Log};
use mendlog_state::MaintenanceKind;
use mendlog_store::BLOCK_SIZE;

use self::link_room::LinkRoom;
use crate::Event;
use crate::aimd::{Aimd, AimdConfig};

pub(crate) use mendlog_replication::rate_limit::RateLimit;

/// The settings for look-ups of entries, in jobs. Each job has one read on the device at a time. They
/// give way sooner than other work, so that a storm of status checks does not slow payments. The steps
/// are small, because reports show the effect of a change only several periods later.
const LOOK_UPS: AimdConfig = AimdConfig {
    floor: 4.0,
    ceiling: 32.0,
    step: 0.25,
    decrease: 0.92,
    headroom: Duration::from_micros(500),
    growth: 0.0,
    tolerance: 0.2,
};

/// The settings for scans. They let background work add a few milliseconds to commit
/// latency.
const SHARE: AimdConfig = AimdConfig {
    floor: 0.05,
    ceiling: 1.0,
    step: 0.05,
    decrease: 0.75,
    growth: 0.0,
    tolerance: 0.5,
    headroom: Duration::from_millis(3),
};

/// The settings for sweeps, in bytes a second. The rate doubles in half a second. It turns back well
/// before latency is up by half, since the reports that show a rise are a few periods old.
const SWEEPS: AimdConfig = AimdConfig {
    floor: MIN_SWEEP_RATE,
    ceiling: f64::MAX,
    step: MIN_SWEEP_RATE / 4.0,
    growth: 0.12,
    decrease: 0.75,
    tolerance: 0.3,
    headroom: Duration::from_millis(2),
};

/// The settings for catching up with the log, in bytes a second beyond [`CATCH_UP_SPEED`].
const CATCH_UP: AimdConfig = AimdConfig {
    floor: MIN_CATCH_UP_RATE,
    step: MIN_CATCH_UP_RATE / 4.0,
    ..SWEEPS
};

/// Beyond a modest speed, that limit grows only by this fraction and this step in each period.
const CATCH_UP_GROWTH: f64 = 0.01;
const CATCH_UP_STEP: f64 = 0.3e6;

/// While the log grows by more bytes a second than this, an absence of up to this long is replayed. A state
/// transfer would fetch the same log as history and its indexes too, from peers that have little to spare.
const BUSY_LOG_RATE: f64 = 12e6;
const REPLAYED_ABSENCE: Duration = Duration::from_secs(30);
/// What is left of the log's highest growth after a period. The first periods of a cut look idle.
const GROWTH_MEMORY: f64 = 0.96;

/// How many gossip periods after a start it may take to hear that the cluster is serving.
const UNHEARD_PERIODS: u32 = 3;

/// The settings for state transfer. The cluster is short of a replica meanwhile, so it may slow commits
/// more than a scrub may.
const TRANSFERS: AimdConfig = AimdConfig {
    decrease: 0.88,
    tolerance: 0.5,
    ..SWEEPS
};

/// The bytes that the statement index reads and writes for each entry, with some to spare.
const INDEXING_BYTES_PER_ENTRY: f64 = 1600.0;
/// The least and the most bytes a second that it gets, before the share of scans is applied.
const INDEXING_RATES: (f64, f64) = (64e6, 320e6);

/// How many jobs of look-ups may run in the next period, given the most that ran at once in the last.
fn next_look_up_jobs(aimd: &mut Aimd, latency: Duration, used: f64) -> f64 {
    aimd.adjust(latency, used);
    // A storm must not find a high limit that was reached while nothing used it.
    aimd.cap(used + 2.0)
}

/// What sweeps are doing, and how much the cluster can bear.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SweepMode {
    /// Fetching what this replica lacks, which must outrun the ledger's growth.
    Transfer,
    /// Scrubbing, while a commit can do without any one replica.
    Scrub,
    /// Scrubbing, while every commit waits for every disk. Finding out how much more a disk could take
    /// would delay payments, so the rate stays at its lowest.
    NoneToSpare,
}

impl SweepMode {
    /// The rate for the next period. `swept` is the last period's, and `entries` is the log's.
    fn rate(self, aimd: &mut Aimd, latency: Duration, swept: f64, entries: f64) -> f64 {
        aimd.configure(if self == Self::Transfer {
            TRANSFERS
        } else {
            SWEEPS
        });
        aimd.adjust(latency, swept);
        // A limit far above what is being used has not been shown to be harmless.
        match self {
            Self::Transfer => (aimd.cap(2.0 * swept))
                .max(MIN_TRANSFER_RATE.max(TRANSFER_BYTES_PER_ENTRY * entries)),
            Self::Scrub => aimd.cap(2.0 * swept),
            Self::NoneToSpare => aimd.cap(0.0),
        }
    }
}

/// What the last gossip period has shown.
pub(crate) struct Period {
    /// The latency of its slowest commit, or zero if nothing was committed.
    pub latency: Duration,
    /// The longest queue on the link of a backup that is serving.
    pub link_queue: Duration,
    /// The end of what this replica has applied.
    pub applied: Head,
    /// The furthest commit point of a replica that is serving. This replica's own would leap when it
    /// rejoined, which would be mistaken for traffic.
    pub served: Head,
    /// Whether the primary's gossip has been heard, so that no latency means no traffic.
    pub hears_primary: bool,
    pub mode: SweepMode,
    /// Whether this replica is catching up, and the cluster serves without it.
    pub is_spare_and_behind: bool,
}

/// The rate limits for all background work.
pub(crate) struct Budget {
    /// The rate limit for state transfer and scrubbing.
    pub sweeps: RateLimit,
    /// The rate limit for pulling the log. It is set only while this replica is spare and behind.
    pulls: RateLimit,
    /// The same for applying the log.
    pub replay: RateLimit,
    catch_up_aimd: Aimd,
    link_room: LinkRoom,
    /// How many parts of a checkpoint may load at once.
    pub loading_jobs: usize,
    /// When the strain ends, unless the log's writes are slow again by then.
    strained_until: Option<Instant>,
    /// The upload rate for each of the archive's buckets, in bytes a second. `None` for no limit.
    pub archive_rate: Option<f64>,
    /// The same for the work on the statement index.
    pub indexing_rate: Option<f64>,
    aimd: Aimd,
    sweep_aimd: Aimd,
    /// How many gossip periods have ended.
    periods: u64,
    /// Until when the cluster may be serving without this replica knowing.
    unheard_until: Instant,
    look_up_aimd: Aimd,
    look_up_jobs: f64,
    /// The most jobs of look-ups that have run at once in the current gossip period.
    look_ups_used: usize,
    /// The share of full speed (0 to 1) that the AIMD controller allows, or `None` while there is
    /// no client traffic to protect.
    share: Option<f64>,
    /// The most scan jobs that have run at once in the current gossip period.
    scans_used: usize,
    applied: Speed,
    committed: Speed,
    served: Speed,
    /// The most blocks a second by which that log has lately grown. It lasts through a cut.
    recent_growth: f64,
}

/// A [`Speed`] is averaged over about this many samples.
const SMOOTHING: f64 = 4.0;

/// Moving averages of how much a log grows in a second.
#[derive(Default)]
struct Speed {
    entries: f64,
    blocks: f64,
    last: Option<(Instant, Head)>,
}

impl Speed {
    /// Records a sample, and returns the average in entries a second.
    fn observe(&mut self, cx: &Context, head: Head) -> f64 {
        // Do not keep an empty log as a sample. When a state machine opens, its position jumps from 0
        // to its checkpoint, and that jump would be mistaken for traffic.
        let last = std::mem::replace(&mut self.last, (head.blocks > 0).then_some((cx.now, head)));
        if let Some((then, before)) = last {
            let seconds = (cx.now - then).max(cx.tuning.gossip_period()).as_secs_f64();
            let entries = (head.position - before.position) as f64 / seconds;
            let blocks = head.blocks.saturating_sub(before.blocks) as f64 / seconds;
            self.entries += (entries - self.entries) / SMOOTHING;
            self.blocks += (blocks - self.blocks) / SMOOTHING;
        }
        self.entries
    }

    /// Like [`Self::observe`], for a log that is known only from gossip, which has nothing new after a
    /// period that an alarm has cut short. A catch-up depends on it, so the first sample counts in full.
    fn observe_gossiped(&mut self, cx: &Context, head: Head) -> f64 {
        let is_early = |(then, _)| cx.now - then < cx.tuning.gossip_period() / 2;
        if !self.last.is_some_and(is_early) {
            let weight = if self.blocks == 0.0 { SMOOTHING } else { 1.0 };
            self.observe(cx, head);
            self.entries *= weight;
            self.blocks *= weight;
        }
        self.entries
    }
}

impl Budget {
    /// A budget with no limits until traffic is observed, except on the first moments of a catch-up.
    pub fn new(cx: &Context) -> Self {
        let mut budget = Self {
            sweeps: RateLimit::default(),
            pulls: RateLimit::default(),
            replay: RateLimit::default(),
            catch_up_aimd: Aimd::new(CATCH_UP),
            link_room: LinkRoom::default(),
            loading_jobs: MAX_LOADING_JOBS,
            strained_until: None,
            archive_rate: None,
            indexing_rate: None,
            aimd: Aimd::new(SHARE),
            sweep_aimd: Aimd::new(SWEEPS),
            periods: 0,
            unheard_until: cx.now + cx.tuning.gossip_period() * UNHEARD_PERIODS,
            share: None,
            scans_used: 0,
            look_up_aimd: Aimd::new(LOOK_UPS),
            look_up_jobs: LOOK_UPS.ceiling,
            look_ups_used: 0,
            applied: Speed::default(),
            committed: Speed::default(),
            served: Speed::default(),
            recent_growth: 0.0,
        };
        budget.limit_catch_up(cx, None, 0.0);
        budget
    }

    /// The limit for pulling the log. A replica that `is_left_out` of commits does not wait for the
    /// period's end to get one.
    pub fn pull_pace(&mut self, cx: &Context, is_left_out: bool) -> &mut RateLimit {
        if is_left_out && cx.tuning.throttles_background_work && !self.pulls.is_limited() {
            self.pulls.set_to_keep(Some(MIN_CATCH_UP_RATE));
        }
        &mut self.pulls
    }

    /// Whether the log's writes have lately been slow, so that other work should yield the disk.
    pub fn is_strained(&self) -> bool {
        self.strained_until.is_some()
    }

    /// How much the log needs the disk. If commits have stopped, they may be waiting for a peer that
    /// needs blocks from here.
    pub fn disk_load(&self) -> DiskLoad {
        match self.share {
            None => DiskLoad::Idle,
            Some(_) if self.is_strained() => DiskLoad::Strained,
            Some(_) => DiskLoad::InUse,
        }
    }

    /// Whether entries come so fast that maintenance has no time to spare, even if it is ahead.
    pub fn is_load_heavy(&self) -> bool {
        self.applied.entries > HEAVY_LOAD_RATE
    }

    /// By how many bytes the log now grows in a second.
    pub fn log_rate(&self) -> f64 {
        self.committed.blocks * BLOCK_SIZE as f64
    }

    /// How many missed blocks are better replayed than skipped, however small a checkpoint is.
    pub fn blocks_worth_replaying(&self) -> u64 {
        let is_busy = self.recent_growth * BLOCK_SIZE as f64 > BUSY_LOG_RATE;
        u64::from(is_busy) * (self.recent_growth * REPLAYED_ABSENCE.as_secs_f64()) as u64
    }

    /// By how many blocks the log now grows in `time`.
    pub fn log_blocks_in(&self, time: Duration) -> usize {
        (self.committed.blocks * time.as_secs_f64()) as usize
    }

    /// The blocks a second for a task that must move `ratio` blocks for each that is added to the log.
    /// It is `None` while there is no client traffic to protect.
    pub fn maintenance_rate(&self, kind: MaintenanceKind, ratio: f64) -> Option<f64> {
        self.share?;
        // During the replay after a restart, entries are applied very fast. Snapshots that kept up
        // with that would compete with the replay, and slow it down.
        let log = match kind {
            MaintenanceKind::Checkpoint => &self.committed,
            _ => &self.applied,
        };
        let load = log.entries / HEAVY_LOAD_RATE;
        let rate = ratio * log.blocks * (1.0 + load * load * load);
        let least = match kind {
            MaintenanceKind::Compaction if self.is_strained() => MIN_YIELDING_RATE,
            _ => MIN_MAINTENANCE_RATE,
        };
        Some(rate.max(least / BLOCK_SIZE as f64))
    }

    /// The fraction of their full speed that scans are allowed.
    pub fn share(&self) -> f64 {
        self.share.unwrap_or(SHARE.ceiling)
    }

    /// How many scan jobs may run at once. It is at least one.
    pub fn scan_jobs(&self) -> usize {
        // A storm of statements gives way as soon as one of look-ups would.
        ((self.share() * MAX_SCAN_JOBS as f64).ceil() as usize).min(self.look_up_jobs())
    }

    /// How many jobs may look entries up at once.
    pub fn look_up_jobs(&self) -> usize {
        self.look_up_jobs as usize
    }

    /// Records how many jobs of scans and of look-ups are running.
    pub fn observe_scans(&mut self, jobs: usize, look_ups: usize) {
        self.look_ups_used = self.look_ups_used.max(look_ups).max(jobs);
        self.scans_used = self.scans_used.max(jobs);
    }

    /// Sets the rates for the next gossip period.
    pub fn observe(&mut self, cx: &mut Context, period: &Period, log: &Log) {
        let Period { latency, mode, .. } = *period;
        let write_time = log.usual_write_time();
        let entries = self.applied.observe(cx, period.applied);
        let committed = self.committed.observe(cx, log.heard_commit());
        let served = self.served.observe_gossiped(cx, period.served);
        if period.served.blocks > 0 {
            self.recent_growth = self.served.blocks.max(self.recent_growth * GROWTH_MEMORY);
        }
        let used =
            std::mem::take(&mut self.scans_used).saturating_sub(1) as f64 / MAX_SCAN_JOBS as f64;
        let swept = self.sweeps.take_spent() as f64 / cx.tuning.gossip_period().as_secs_f64();
        let limited = cx.tuning.throttles_background_work && !latency.is_zero();
        let look_ups = std::mem::take(&mut self.look_ups_used) as f64;
        self.look_up_jobs = if limited {
            next_look_up_jobs(&mut self.look_up_aimd, latency, look_ups)
        } else {
            LOOK_UPS.ceiling
        };
        self.share = limited.then(|| self.aimd.adjust(latency, used));
        if limited && write_time > STRAINED_WRITE_TIME {
            if !self.is_strained() {
                cx.event(Event::DiskStrained(write_time));
            }
            self.strained_until = Some(cx.now + STRAIN_MEMORY);
        }
        self.strained_until.take_if(|until| *until <= cx.now);
        let sweeps = limited.then(|| mode.rate(&mut self.sweep_aimd, latency, swept, served));
        let yields = self.is_strained() && mode == SweepMode::NoneToSpare;
        let sweeps = sweeps.map(|rate| if yields { STRAINED_SWEEP_RATE } else { rate });
        let transferred = (mode == SweepMode::Transfer).then_some(swept);
        let room = self.pace_catch_up(cx, limited.then_some(latency), period, transferred);
        match mode {
            SweepMode::Transfer => self.sweeps.set_to_keep(sweeps.map(|it| it.min(room))),
            _ => self.sweeps.set(sweeps, yields),
        }
        let (least, most) = INDEXING_RATES;
        let indexing = (INDEXING_BYTES_PER_ENTRY * committed).clamp(least, most);
        self.indexing_rate = self.share.map(|share| share * indexing);
        self.archive_rate =
            limited.then_some(MIN_ARCHIVE_RATE.max(ARCHIVE_BYTES_PER_ENTRY * entries));
    }

    /// Sets the speed of catching up: enough to outrun the log, and whatever more does not slow commits.
    /// Returns the room on the links, given the last period's rate of state transfer, if one is running.
    fn pace_catch_up(
        &mut self,
        cx: &Context,
        latency: Option<Duration>,
        period: &Period,
        transferred: Option<f64>,
    ) -> f64 {
        let needed = CATCH_UP_SPEED * self.served.blocks * BLOCK_SIZE as f64;
        let spent = self.pulls.take_spent().max(self.replay.take_spent());
        let used = spent as f64 / cx.tuning.gossip_period().as_secs_f64() - needed;
        if transferred.is_none() && !period.is_spare_and_behind {
            self.link_room = LinkRoom::default();
        }
        let fetched = used.max(transferred.unwrap_or(0.0));
        let room = self.link_room.observe(period.link_queue, fetched);
        let extra = latency.map(|latency| {
            // The usual latency has been learned while this replica was already at work, so it may be
            // too high. Beyond a modest speed, only a long catch-up is worth that risk. The busier the
            // cluster, the less it has to spare, and the lower that speed.
            let gradual = self.catch_up_aimd.limit() * (1.0 + CATCH_UP_GROWTH) + CATCH_UP_STEP;
            let most = gradual.max(MIN_TRANSFER_RATE - 4.0 * needed).min(room);
            self.catch_up_aimd.adjust(latency, used);
            self.catch_up_aimd.cap(most.min(2.0 * used))
        });
        let extra = extra.filter(|_| period.is_spare_and_behind);
        self.periods += 1;
        if period.hears_primary && latency.is_none() {
            self.unheard_until = cx.now;
        }
        // A replica that is being rebuilt cannot vote without the log after its checkpoint.
        let least = transferred.map_or(0.0, |_| MIN_TRANSFER_RATE.min(room));
        self.limit_catch_up(cx, extra.map(|it| needed + it), least);
        room
    }

    /// Sets the limits for catching up at `rate`, which is `None` unless this replica is known to be spare.
    /// Pulls then get at least the rate `least`.
    fn limit_catch_up(&mut self, cx: &Context, rate: Option<f64>, least: f64) {
        let was_limited = self.replay.is_limited();
        self.replay.set_to_keep(rate);
        let may_be_spare = cx.now < self.unheard_until
            && cx.tuning.throttles_background_work
            && cx.members.voters().len() > 1;
        let pulls = match rate {
            Some(rate) => Some(rate.max(least)),
            None => may_be_spare.then_some(MIN_TRANSFER_RATE),
        };
        self.pulls.set_to_keep(pulls);
        // Loading has no rate, but disturbs commits in the same way.
        self.loading_jobs = match rate {
            None if may_be_spare => FIRST_LOADING_JOBS,
            None => MAX_LOADING_JOBS,
            Some(_) if !was_limited || self.catch_up_aimd.is_congested() => MIN_LOADING_JOBS,
            Some(_) if self.periods.is_multiple_of(4) => {
                MAX_LOADING_JOBS.min(self.loading_jobs + 1)
            }
            Some(_) => self.loading_jobs,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mean rate from the fifth second to the tenth, and the highest, on a disk that triples the
    /// latency of commits beyond `room` bytes a second.
    fn rates(mode: SweepMode, room: f64) -> (f64, f64) {
        let mut aimd = Aimd::new(SWEEPS);
        let mut rate = 0.0;
        let rates = Vec::from_iter((0..100).map(|_| {
            let latency = Duration::from_millis(if rate > room { 15 } else { 5 });
            rate = mode.rate(&mut aimd, latency, rate, 150e3);
            rate
        }));
        (
            rates[50..].iter().sum::<f64>() / 50.0,
            rates.into_iter().fold(0.0, f64::max),
        )
    }

    #[test]
    fn a_sweep_takes_most_of_what_a_slow_or_a_fast_disk_has_left() {
        for (mode, room) in [
            (SweepMode::Scrub, 50e6),
            (SweepMode::Scrub, 2e9),
            (SweepMode::Transfer, 2e9),
        ] {
            let (mean, highest) = rates(mode, room);
            assert!(
                mean > 0.6 * room && highest < 1.7 * room,
                "{room}: {mean}, {highest}"
            );
        }
    }

    #[test]
    fn with_none_to_spare_a_scrub_yields_before_latency_rises() {
        assert_eq!(rates(SweepMode::NoneToSpare, 2e9).1, MIN_SWEEP_RATE);
    }

    #[test]
    fn look_ups_use_a_deep_queue_only_while_commits_are_under_a_quarter_slower() {
        let settles_at = |slowdown_per_job: f64| {
            let mut aimd = Aimd::new(LOOK_UPS);
            for _ in 0..100 {
                let idle = next_look_up_jobs(&mut aimd, Duration::from_millis(6), 0.0);
                assert_eq!(idle, LOOK_UPS.floor);
            }
            let mut jobs = 0.0;
            let limits = (0..1000).map(|_| {
                let latency = Duration::from_millis(6).mul_f64(1.0 + jobs * slowdown_per_job);
                jobs = next_look_up_jobs(&mut aimd, latency, jobs);
                jobs
            });
            limits.skip(900).sum::<f64>() / 100.0
        };
        assert_eq!(settles_at(0.001), LOOK_UPS.ceiling);
        assert!((0.15..0.25).contains(&(settles_at(0.03) * 0.03)));
    }
}
