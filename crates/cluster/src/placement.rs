//! Which replica is best placed to lead.
//!
//! A replica's *distance* is its round trip to the nearest majority, which is what each step of a
//! commit would take if it led. It is timed with gossip, on the thread that would run the commit, so
//! a replica that is starved of processor time is distant too. A commit waits for the processor far more
//! often than gossip does, so the replica's own lateness is added.
//!
//! Backups report their distances to the primary, which hands over
//! if another is much nearer, or is preferred and not much farther. It also hands over
//! to one that has links to more replicas, so that a site which is cut off only from it is fed again,
//! and so is a voter that refuses its certificate.
//!
//! A primary under a heavy load has queues of its own, on its links and its thread, and any successor
//! would have them too. So it is judged by its best period of the last ten seconds.
//!
//! Safety never depends on the choice. See `docs/design/protocol.md#failure-detection`.

use std::collections::VecDeque;
use std::time::Duration;

use mendlog_base::{Instant, ReplicaId, ReplicaSet, View};
use mendlog_replica_api::Role;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{Body, Place};
use mendlog_vsr::{Reason, TrustLevel};

use super::failure_detector::is_recent;
use super::gossip::Peers;

/// A distance is the median over this many gossip periods. Another replica must also be the better
/// one for this many periods in a row.
const PERIODS: usize = 10;

/// A busy primary's distance is the lowest of this many periods.
const BUSY_PERIODS: usize = 100;

/// A primary is busy while its log grows by this many bytes a second, which is about 200,000 transfers.
const BUSY_LOG_RATE: f64 = 10e6;

/// A commit changes threads about twenty times, and together those waits for a processor are taken to
/// be this many times the longest one of a gossip period.
const LATENESS_WEIGHT: u32 = 3;

/// The least tenure of a primary, in timeouts. It doubles with each recent view.
const LEAST_TENURE: u32 = 8;
const MAX_TENURE_DOUBLINGS: u32 = 9;

/// How many periods in a row a preferred replica must be fit before it is given the lead. One that
/// has just restarted may be about to stop again.
const PERIODS_FOR_PREFERENCE: usize = 100;

/// Measures this replica's place, and on the primary compares it with the backups'.
#[derive(Default)]
pub struct Placement {
    /// Each recent period's round trip to a majority, and what its lateness adds.
    distances: VecDeque<(Duration, Duration)>,
    /// Whether the log grows so fast that its primary has queues of its own.
    is_busy: bool,
    /// The longest that this replica has been kept from running in this period.
    lateness: Duration,
    backups: [Option<(Place, Instant)>; ReplicaId::LIMIT as usize],
    /// When each peer last refused this replica's certificate.
    refused_at: [Option<Instant>; ReplicaId::LIMIT as usize],
    /// For how many periods in a row some backup has been better placed.
    outplaced_for: usize,
    /// The last active view.
    view: Option<SeenView>,
    /// How many views in a row have ended within four tenures.
    short_tenures: u32,
}

/// A view, and when this replica first and last saw it active.
#[derive(Clone, Copy)]
struct SeenView {
    view: View,
    first_at: Instant,
    last_at: Instant,
}

impl Placement {
    /// Notes a backup's place.
    pub fn on_place(&mut self, cx: &Context, from: ReplicaId, place: Place) {
        self.backups[from.index()] = Some((place, cx.now));
    }

    /// Notes that a peer has refused this replica's certificate.
    pub fn on_refusal(&mut self, cx: &Context, peer: ReplicaId) {
        self.refused_at[peer.index()] = Some(cx.now);
    }

    /// Notes that this replica is running, and had asked to at `due`.
    pub fn on_tick(&mut self, cx: &Context, due: Instant) {
        self.lateness = self.lateness.max(cx.now - due);
    }

    /// Ends a gossip period, given the latest round trip to each reachable peer, and the log's growth in
    /// bytes a second.
    pub fn end_period(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        active: Option<View>,
        mut round_trips: Vec<Duration>,
        log_rate: f64,
    ) {
        self.is_busy = log_rate >= BUSY_LOG_RATE;
        round_trips.push(Duration::ZERO);
        round_trips.sort_unstable();
        let waits = std::mem::take(&mut self.lateness) * LATENESS_WEIGHT;
        match round_trips.get(cx.members.quorums().majority() - 1) {
            Some(&distance) => self.distances.push_front((distance, waits)),
            None => self.distances.clear(),
        }
        self.distances.truncate(BUSY_PERIODS);

        let primary = active.map(|view| cx.members.primary_of(view));
        if let Some(view) = active {
            self.observe_view(cx, view);
        }
        if let Some((primary, place)) = primary.filter(|&it| it != cx.me).zip(self.own(cx, peers)) {
            cx.send(primary, Body::Place(place));
        }
        let is_outplaced = primary == Some(cx.me) && self.better_placed(cx, peers).is_some();
        self.outplaced_for = if is_outplaced {
            self.outplaced_for + 1
        } else {
            0
        };
    }

    /// The last period's round trip to the nearest majority, if one was in reach.
    pub fn latest_round_trip(&self) -> Option<Duration> {
        self.distances.front().map(|&(round_trip, _)| round_trip)
    }

    /// The lowest such round trip of the last few periods, or zero.
    pub fn lowest_round_trip(&self) -> Duration {
        let round_trips = self.distances.iter().map(|&(round_trip, _)| round_trip);
        round_trips.take(PERIODS).min().unwrap_or_default()
    }

    /// On the primary: the backup to hand over to now, if any, and why. The `less_crowded` backups have
    /// much more processor time to spare than this replica.
    pub fn due_successor(
        &self,
        cx: &Context,
        peers: &Peers,
        less_crowded: ReplicaSet,
    ) -> Option<(ReplicaId, Reason)> {
        if cx.now - self.view?.first_at < self.tenure(cx) {
            return None;
        }
        let able = self.able_backups(cx, peers);
        if let Some(successor) = best(able.filter(|it| less_crowded.contains(it.0))) {
            return Some((successor, Reason::Slow));
        }
        let (successor, reason) = self.better_placed(cx, peers)?;
        let periods = match reason {
            Reason::Preference => PERIODS_FOR_PREFERENCE,
            _ => PERIODS,
        };
        (self.outplaced_for >= periods).then_some((successor, reason))
    }

    /// On the primary: the best placed of these replicas that is fit to take over.
    pub fn best_among(&self, cx: &Context, peers: &Peers, among: ReplicaSet) -> Option<ReplicaId> {
        best(
            self.fit_backups(cx, peers)
                .filter(|it| among.contains(it.0)),
        )
    }

    fn better_placed(&self, cx: &Context, peers: &Peers) -> Option<(ReplicaId, Reason)> {
        let own = self.own(cx, peers)?;
        let margin = cx.tuning.heartbeat;
        let own_links = links(cx, peers, cx.me);
        let able = || self.able_backups(cx, peers);
        // One backup with a bad link must disturb nobody. But one that still enforces an old denial of
        // this replica's certificate can learn that it has ended only from another primary.
        let has_refused = |peer: ReplicaId| {
            self.refused_at[peer.index()].is_some_and(|at| cx.now - at < cx.tuning.call_timeout)
        };
        let better_linked = able().filter(|it| {
            let gained = links(cx, peers, it.0).minus(own_links);
            gained.len() > 1 || gained.iter().any(has_refused)
        });
        // When all are short of processor time, some backup is always less late than the primary.
        let backups = || self.fit_backups(cx, peers).map(|it| it.1.distance_micros);
        let much_nearer = backups().filter(|&it| it < own.distance_micros / 5 * 2);
        let is_crowded_alone = much_nearer.count() * 2 > backups().count();
        let judged = Place {
            distance_micros: match self.is_busy {
                true => self.micros(is_crowded_alone).min().unwrap_or_default(),
                false => self.median_micros(is_crowded_alone),
            },
            ..own
        };
        let nearer = able().filter(|it| judged.is_farther(it.1, margin));
        // The smaller margin keeps a preferred replica from being given the lead only to hand it back.
        let preferred = able().filter(|(_, it)| {
            it.is_preferred && !own.is_preferred && !it.is_farther(own, margin / 2)
        });
        let nearer = best(nearer).map(|it| (it, Reason::Distant));
        best(better_linked)
            .map(|it| (it, Reason::PartlyCutOff))
            .or(nearer)
            .or(best(preferred).map(|it| (it, Reason::Preference)))
    }

    /// The fit backups that have all of this replica's links. Any other would hand the lead straight back.
    fn able_backups(
        &self,
        cx: &Context,
        peers: &Peers,
    ) -> impl Iterator<Item = (ReplicaId, Place)> {
        let own_links = links(cx, peers, cx.me);
        self.fit_backups(cx, peers)
            .filter(move |it| own_links.minus(links(cx, peers, it.0)).is_empty())
    }

    fn fit_backups(&self, cx: &Context, peers: &Peers) -> impl Iterator<Item = (ReplicaId, Place)> {
        peers.gossip(cx).filter_map(|(peer, gossip)| {
            let (place, heard_at) = self.backups[peer.index()]?;
            let is_fit = gossip.role == Role::Backup
                && gossip.trust_level == TrustLevel::CaughtUp
                && !gossip.alarms.unfit_to_lead
                && gossip.missing_blocks == 0;
            (is_fit && is_recent(cx, heard_at)).then_some((peer, place))
        })
    }

    /// Each period's distance, from the latest.
    fn micros(&self, adds_waits: bool) -> impl Iterator<Item = u64> {
        self.distances.iter().map(move |&(round_trip, waits)| {
            (round_trip + waits * u32::from(adds_waits)).as_micros() as u64
        })
    }

    fn median_micros(&self, adds_waits: bool) -> u64 {
        let mut distances = Vec::from_iter(self.micros(adds_waits).take(PERIODS));
        distances.sort_unstable();
        distances[PERIODS / 2]
    }

    fn own(&self, cx: &Context, peers: &Peers) -> Option<Place> {
        (self.distances.len() >= PERIODS).then(|| Place {
            distance_micros: self.median_micros(true),
            is_preferred: cx.tuning.is_preferred_primary,
            neighbours: peers.sites.relay_partners(cx),
        })
    }

    /// Under overload, whichever replica leads looks starved. Growing tenures keep the lead from
    /// going round and round.
    fn tenure(&self, cx: &Context) -> Duration {
        cx.tuning.timeout * (LEAST_TENURE << self.short_tenures)
    }

    fn observe_view(&mut self, cx: &Context, view: View) {
        if let Some(seen) = self.view.as_mut().filter(|it| it.view == view) {
            seen.last_at = cx.now;
            return;
        }
        let seen = SeenView {
            view,
            first_at: cx.now,
            last_at: cx.now,
        };
        if let Some(last) = self.view.replace(seen) {
            self.outplaced_for = 0;
            // The time without a view does not count, or slow view changes would keep tenures short.
            let was_short = last.last_at - last.first_at < self.tenure(cx) * 4;
            self.short_tenures = match was_short {
                true => MAX_TENURE_DOUBLINGS.min(self.short_tenures + 1),
                false => 0,
            };
        }
    }
}

/// `replica`, and those that it hears and is not known to be unheard by.
pub(crate) fn links(cx: &Context, peers: &Peers, replica: ReplicaId) -> ReplicaSet {
    let own = (cx.me, peers.detector.reachable(cx));
    let all = peers
        .gossip(cx)
        .map(|(peer, it)| (peer, it.hears))
        .chain([own]);
    let heard = all
        .clone()
        .find(|it| it.0 == replica)
        .map_or(ReplicaSet::NONE, |it| it.1);
    let deaf = all.filter(|it| !it.1.contains(replica)).map(|it| it.0);
    heard.minus(deaf.collect()).with(replica)
}

/// A preferred replica if there is one, and then the nearest.
fn best(backups: impl Iterator<Item = (ReplicaId, Place)>) -> Option<ReplicaId> {
    let best = backups.min_by_key(|(_, it)| (!it.is_preferred, it.distance_micros));
    best.map(|(replica, _)| replica)
}
