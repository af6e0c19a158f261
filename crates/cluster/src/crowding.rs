//! Judges whether this replica is *crowded*: much shorter of processor time than its peers.
//!
//! With a site down, every commit waits for every replica that is left. A crowded backup therefore *sheds*
//! all the work that commits do not wait for. It turns its callers away, leaves the archive to its peers,
//! and applies the log only as fast as leaves it punctual. A crowded primary hands over first.
//!
//! The measure is *lateness*: the longest that the replica was kept from running in a gossip period. Threads'
//! priorities could not do this job, since they need a privilege, and count for nothing against a quota.
//! The peers report their own lateness, because shedding gains nothing if all are late.

use std::collections::VecDeque;
use std::time::Duration;

use mendlog_base::{Instant, Level, ReplicaId, ReplicaSet};
use mendlog_replica_api::Role;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::Body;

use crate::failure_detector::is_recent;
use crate::gossip::Peers;
use crate::straggling::better_readers;

/// Lateness counts only while the log grows by this many bytes a second, which is about 40,000
/// transfers. Under a lighter load, a replica has too little work to gain by shedding it.
const HEAVY_LOG_RATE: f64 = 2e6;

/// A replica is crowded once it has been late in all but one of this many periods.
const PERIODS: usize = 4;

/// A peer is prompt if this replica is later than it by this factor.
const LATENESS_FACTOR: u32 = 3;

/// A primary has more to do than a backup, and so waits more often. It hands over only after this many
/// crowded periods, and only to a backup that is prompt by this further factor.
const PRIMARY_PERIODS: u32 = 10;
const PRIMARY_FACTOR: u32 = 2;

/// A replica whose state machine lags is crowded at this fraction of the usual lateness.
const LAGGING_DIVISOR: u32 = 4;

/// Shedding ends once the replica has been punctual and level with its peers for this many periods.
const CALM_PERIODS: u32 = 10;

/// The pace of applying starts at this fraction of the log's growth.
const FIRST_PACE: f64 = 0.25;
/// A late period multiplies the pace by this.
const PACE_DECREASE: f64 = 0.7;
/// A punctual period multiplies it by this.
const PACE_INCREASE: f64 = 1.1;
/// The lowest pace, in bytes a second.
const MIN_PACE: f64 = 0.5e6;
/// The pace is always enough to apply what waits in this many seconds. So pacing alone never leaves the state
/// machine further behind than that.
const LONGEST_PACED_LAG: f64 = 300.0;

/// What the last gossip period has shown.
#[derive(Clone, Copy)]
pub struct Work {
    /// By how many bytes the log grows in a second.
    pub log_rate: f64,
    /// How many bytes of the log have been applied.
    pub applied: u64,
    /// How many bytes of the log are committed.
    pub committed: u64,
    /// Whether the state machine lags the peers'.
    pub lags: bool,
    pub role: Role,
}

/// Measures this replica's lateness, compares it with the peers', and decides what to shed.
#[derive(Default)]
pub struct Crowding {
    is_load_heavy: bool,
    /// The lateness of this period so far, and of the last few, from the latest.
    lateness: Duration,
    recent: VecDeque<Duration>,
    /// Each peer's usual lateness, and when it said so.
    reports: [Option<(Duration, Instant)>; ReplicaId::LIMIT as usize],
    /// The periods in which this replica has led and been crowded, less the later ones in which it was not.
    crowded_lead: u32,
    shedding: Option<Shedding>,
}

struct Shedding {
    /// The bytes of the log that may be applied in a second.
    pace: f64,
    /// [`Work::applied`] at the end of the last period.
    applied: u64,
    calm_periods: u32,
}

impl Crowding {
    /// Whether the load is heavy enough for lateness to count.
    pub fn is_load_heavy(&self) -> bool {
        self.is_load_heavy
    }

    /// Notes that this replica has just been kept from running for this long.
    pub fn note_lateness(&mut self, lateness: Duration) {
        if self.is_load_heavy {
            self.lateness = self.lateness.max(lateness);
        }
    }

    /// Notes a peer's usual lateness.
    pub fn on_report(&mut self, cx: &Context, from: ReplicaId, micros: u64) {
        self.reports[from.index()] = Some((Duration::from_micros(micros), cx.now));
    }

    /// Ends a gossip period.
    pub fn end_period(&mut self, cx: &mut Context, peers: &Peers, work: Work) {
        let latest = std::mem::take(&mut self.lateness);
        self.is_load_heavy = work.log_rate >= HEAVY_LOG_RATE;
        self.recent.push_front(latest);
        self.recent.truncate(PERIODS);
        let mut sorted = [Duration::ZERO; PERIODS];
        (sorted.iter_mut().zip(&self.recent)).for_each(|(place, &it)| *place = it);
        sorted.sort_unstable();
        let tolerated = cx.tuning.tolerated_lateness();
        // A shorter lateness could change no peer's verdict.
        if sorted[PERIODS / 2] >= tolerated / LAGGING_DIVISOR / LATENESS_FACTOR {
            let micros = sorted[PERIODS / 2].as_micros() as u64;
            cx.broadcast(cx.audience(), Body::Lateness { micros });
        }

        let is_late = |lateness, tolerated| {
            lateness > tolerated
                && self.prompt_peers(cx, peers, lateness).len() >= better_readers(cx)
        };
        let was_late = is_late(latest, tolerated);
        let divisor = if work.lags { LAGGING_DIVISOR } else { 1 };
        let is_crowded = is_late(sorted[1], tolerated / divisor);

        let is_primary = work.role == Role::Primary;
        self.crowded_lead = match (is_primary, is_crowded) {
            (true, true) => PRIMARY_PERIODS.min(self.crowded_lead + 1),
            (true, false) => self.crowded_lead.saturating_sub(1),
            (false, _) => 0,
        };
        if is_primary {
            self.shedding = None;
        } else if let Some(shedding) = &mut self.shedding {
            shedding.end_period(cx, work, was_late);
            self.shedding.take_if(|it| it.calm_periods >= CALM_PERIODS);
        } else if is_crowded && work.role == Role::Backup {
            self.shedding = Some(Shedding {
                pace: MIN_PACE.max(FIRST_PACE * work.log_rate),
                applied: work.applied,
                calm_periods: 0,
            });
        }
    }

    /// Whether this replica is a backup that sheds its other work, to keep up with commits.
    pub fn is_shedding(&self) -> bool {
        self.shedding.is_some()
    }

    /// How many bytes of the log it may then apply in a second.
    pub fn pace(&self) -> Option<f64> {
        self.shedding.as_ref().map(|it| it.pace)
    }

    /// On a primary that has stayed crowded: the backups that could take over.
    pub fn successors(&self, cx: &Context, peers: &Peers) -> ReplicaSet {
        match self.recent.iter().min() {
            Some(&lateness) if self.crowded_lead == PRIMARY_PERIODS => {
                self.prompt_peers(cx, peers, lateness / PRIMARY_FACTOR)
            }
            _ => ReplicaSet::NONE,
        }
    }

    /// The peers that serve callers, and are much less late than `lateness`. One that sheds is unfit to lead.
    fn prompt_peers(&self, cx: &Context, peers: &Peers, lateness: Duration) -> ReplicaSet {
        // A peer that reports nothing is punctual, unless its release is too old to report.
        let unknown = peers.not_offering(cx, Level::V7);
        let prompt = peers.gossip(cx).filter(|&(peer, gossip)| {
            let report = self.reports[peer.index()].filter(|it| is_recent(cx, it.1));
            matches!(gossip.role, Role::Primary | Role::Backup)
                && !gossip.alarms.unfit_to_lead
                && !unknown.contains(peer)
                && report.is_none_or(|(theirs, _)| theirs < lateness / LATENESS_FACTOR)
        });
        prompt.map(|(peer, _)| peer).collect()
    }
}

impl Shedding {
    fn end_period(&mut self, cx: &Context, work: Work, was_late: bool) {
        let before = std::mem::replace(&mut self.applied, work.applied);
        let used =
            work.applied.saturating_sub(before) as f64 / cx.tuning.gossip_period().as_secs_f64();
        let pace = match was_late {
            true => self.pace * PACE_DECREASE,
            // A pace far above what is used has not been shown to be harmless.
            false => (self.pace * PACE_INCREASE).min(self.pace.max(2.0 * used)),
        };
        let waiting = work.committed.saturating_sub(work.applied) as f64;
        self.pace = pace.max(MIN_PACE).max(waiting / LONGEST_PACED_LAG);
        self.calm_periods = match was_late || work.lags {
            true => 0,
            false => self.calm_periods + 1,
        };
    }
}
