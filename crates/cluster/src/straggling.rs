//! Judges whether the cluster has left this replica behind, so that callers should go elsewhere.
//!
//! The measure is relative. If every replica is slow, or none has a primary, a caller would gain
//! nothing by moving, and no replica is left behind.
//!
//! A write needs only the link to the primary, which answers it. So writes are judged by how much of
//! the log has arrived, and reads by how much has been applied.
//!
//! Every replica on a busy machine lags now and then, and its calls simply wait for that. They are
//! refused only if the lag has lasted half a call's time, or if its cause shows: nothing arrives from
//! the primary, everything arrives late, nothing is applied, or the replica has yet to draw level since
//! it started. Silence is no such cause if it is the primary whose links are poor: its lines to all
//! replicas then stall in turn, each until a lost packet has been sent again.

use std::time::Duration;

use mendlog_base::{Instant, Position, ReplicaId};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::Gossip;
use mendlog_replica_api::{PeerClockStatus, Role};

use crate::failure_detector::{is_recent, nth_longest};

const PEERS: usize = ReplicaId::LIMIT as usize;

/// The fewest peers that must be doing better. One is not enough, since that may be the primary, and
/// every caller would then be sent there.
const BETTER_PEERS: usize = 2;

/// The log is steadily late if it keeps arriving, a round of gossip behind, this many times running.
const LATE_ROUNDS: u32 = 7;

/// Which calls other replicas would serve much better than this one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LeftBehind {
    Reads,
    AllCalls,
}

/// How far this replica has got.
#[derive(Clone, Copy, Default)]
pub struct OwnProgress {
    /// The end of the committed log that it holds.
    pub commit: Position,
    /// It is zero while no state machine is loaded.
    pub applied: Position,
}

/// Compares this replica's progress with what its peers gossip.
#[derive(Default)]
pub struct Straggling {
    /// The clock by which lags are timed. It barely advances while this process is stalled, since what
    /// ends the lag is then probably waiting to be read.
    awake: Instant,
    observed_at: Instant,
    /// When a batch, an answer or the like last arrived.
    delivered_at: Instant,
    /// The replica that it came from: the primary, or for a standby a backup.
    feeder: Option<ReplicaId>,
    /// When the round trip to that replica was last much longer than that to a majority.
    poor_feeder_at: Option<Instant>,
    /// When the state machine last advanced, or had nothing to apply.
    applied_at: Instant,
    receiving: Race,
    applying: Race,
    /// For each peer that has a primary while this replica has none: since when, and when it last
    /// said so by the real clock.
    served: [Option<(Instant, Instant)>; PEERS],
}

/// The comparison by one measure of progress.
#[derive(Default)]
struct Race {
    own: Position,
    peers: [Peer; PEERS],
    /// Whether this replica has been level with the primary since it started, and since it last lost.
    has_drawn_level: bool,
}

#[derive(Default)]
struct Peer {
    /// A position that the peer has reached and this replica had not, and when it said so.
    lead: Option<(Position, Instant)>,
    /// When it last said that it was serving and had gone beyond that position, by the real clock.
    went_on_at: Option<Instant>,
    /// The last position that it has reached, and when it first said so.
    latest: (Position, Instant),
    /// This replica's position at that time.
    own_then: Position,
    /// In how many rounds running this replica has advanced, yet not to the peer's last position.
    late_rounds: u32,
}

impl Straggling {
    /// Takes this replica's progress. Call it at every poll.
    pub fn observe(&mut self, cx: &Context, own: OwnProgress) {
        self.awake = self.awake + (cx.now - self.observed_at).min(cx.tuning.heartbeat * 2);
        self.observed_at = cx.now;
        if own.applied != self.applying.own || own.applied >= own.commit {
            self.applied_at = self.awake;
        }
        // Without a state machine, writes cannot be checked against the denials.
        let is_loaded = own.applied > Position(0);
        self.receiving.own = if is_loaded { own.commit } else { own.applied };
        self.applying.own = own.applied;

        let is_silent = self.has_line_stalled(cx);
        let unapplied = own.commit.0.saturating_sub(own.applied.0);
        let is_stuck = self.awake - self.applied_at >= cx.tuning.stalled_reads_timeout(unapplied);
        self.receiving
            .judge(cx, self.awake, BETTER_PEERS, is_silent || !is_loaded);
        self.applying
            .judge(cx, self.awake, better_readers(cx), is_stuck || !is_loaded);
    }

    /// Whether the primary has gone on feeding the peers, but not this replica, and the fault does not
    /// seem to be at the primary's end.
    fn has_line_stalled(&self, cx: &Context) -> bool {
        let is_feeder_poor = self
            .poor_feeder_at
            .is_some_and(|at| self.awake - at < cx.tuning.lag_timeout());
        let peers = self.receiving.peers.iter();
        let fed = peers.filter(|it| it.latest.1 >= self.delivered_at + usual_lag(cx));
        self.awake - self.delivered_at >= cx.tuning.stalled_line_timeout()
            && fed.count() >= BETTER_PEERS
            && !is_feeder_poor
    }

    /// Notes that the connection which brings this replica its batches and answers has brought something.
    pub fn on_delivery(&mut self, from: ReplicaId) {
        self.delivered_at = self.awake;
        self.feeder = Some(from);
    }

    /// Takes the latest round trip to each reachable peer, and the round trip to the nearest majority.
    pub fn on_round_trips(&mut self, cx: &Context, peers: &[PeerClockStatus], majority: Duration) {
        let feeder = peers.iter().find(|it| Some(it.replica) == self.feeder);
        if feeder.is_some_and(|it| it.round_trip > majority * 2 + cx.tuning.heartbeat) {
            self.poor_feeder_at = Some(self.awake);
        }
    }

    /// Forgets the lags of the last view. In a view change all stop, and not at the same position.
    pub fn on_view_active(&mut self) {
        self.receiving.peers = Default::default();
        self.applying.peers = Default::default();
        self.served = Default::default();
        self.delivered_at = self.awake;
    }

    /// Takes a peer's gossip.
    pub fn on_gossip(&mut self, cx: &Context, from: ReplicaId, gossip: &Gossip, has_view: bool) {
        self.receiving.on_gossip(cx, self.awake, from, gossip);
        self.applying.on_gossip(cx, self.awake, from, gossip);
        let served = &mut self.served[from.index()];
        let since = served.map_or(self.awake, |(since, _)| since);
        *served = (!has_view && is_serving(gossip)).then_some((since, cx.now));
    }

    /// The calls that other replicas are serving much better than this one, if any.
    pub fn left_behind(&self, cx: &Context) -> Option<LeftBehind> {
        let served = self.served.iter().flatten().filter(|&&(since, heard_at)| {
            self.awake - since >= cx.tuning.stalled_line_timeout() && is_recent(cx, heard_at)
        });
        let earlier = self
            .receiving
            .peers
            .iter()
            .filter(|it| it.late_rounds == LATE_ROUNDS && self.receiving.own < it.latest.0);
        if served.count() >= BETTER_PEERS
            || earlier.count() >= BETTER_PEERS
            || self.receiving.is_lost(cx, self.awake, BETTER_PEERS)
        {
            return Some(LeftBehind::AllCalls);
        }
        self.applying
            .is_lost(cx, self.awake, better_readers(cx))
            .then_some(LeftBehind::Reads)
    }

    /// Whether the state machine lags the peers' at all, even if too little to refuse a call.
    pub fn lags(&self, cx: &Context) -> bool {
        self.applying.lag(cx, self.awake, BETTER_PEERS) >= usual_lag(cx)
    }
}

/// How long any replica may take to reach a position that a peer has gossiped.
fn usual_lag(cx: &Context) -> Duration {
    cx.tuning.gossip_period() * 3 / 2
}

/// The fewest peers that must have applied more. When all are short of processor time, some two are
/// always ahead, and could not take everybody's reads.
pub(crate) fn better_readers(cx: &Context) -> usize {
    cx.quorums.witnesses().max(BETTER_PEERS)
}

fn is_serving(gossip: &Gossip) -> bool {
    matches!(gossip.role, Role::Primary | Role::Backup)
}

impl Race {
    /// For how long `needed` peers have been ahead of where this replica is now.
    fn lag(&self, cx: &Context, awake: Instant, needed: usize) -> Duration {
        let lags = self.peers.iter().filter_map(|peer| {
            let (position, heard_at) = peer.lead?;
            let goes_on = cx.now - peer.went_on_at? < cx.tuning.gossip_overdue();
            (self.own < position && goes_on).then(|| awake - heard_at)
        });
        nth_longest(needed, lags)
    }

    fn judge(&mut self, cx: &Context, awake: Instant, needed: usize, has_stalled: bool) {
        let allowed = if has_stalled {
            usual_lag(cx)
        } else {
            cx.tuning.longest_awaited_lag()
        };
        self.has_drawn_level &= self.lag(cx, awake, needed) < allowed;
    }

    fn is_lost(&self, cx: &Context, awake: Instant, needed: usize) -> bool {
        !self.has_drawn_level && self.lag(cx, awake, needed) >= usual_lag(cx)
    }

    fn on_gossip(&mut self, cx: &Context, awake: Instant, from: ReplicaId, gossip: &Gossip) {
        let peer = &mut self.peers[from.index()];
        if let Some((_, heard_at)) = peer.lead.take_if(|(position, _)| self.own >= *position) {
            self.has_drawn_level |=
                gossip.role == Role::Primary && awake - heard_at < usual_lag(cx);
        }
        let has_gone_on = peer.lead.is_some_and(|it| it.0 < gossip.applied);
        peer.went_on_at = (has_gone_on && is_serving(gossip)).then_some(cx.now);
        // A peer that is not serving is no better a place for callers, however far it has got.
        if self.own >= peer.latest.0 || !is_serving(gossip) {
            peer.late_rounds = 0;
        } else if self.own > peer.own_then
            && awake - peer.latest.1 >= cx.tuning.gossip_period() * 3 / 4
        {
            peer.late_rounds = LATE_ROUNDS.min(peer.late_rounds + 1);
        }
        if peer.latest.0 != gossip.applied {
            peer.own_then = self.own;
            peer.latest = (gossip.applied, awake);
        }
        peer.lead.get_or_insert((gossip.applied, awake));
    }
}
