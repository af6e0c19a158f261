//! Judges whether the cluster has left this replica behind, so that callers should go elsewhere.
//!
//! The measure is relative. If every replica is slow, or none has a primary, a caller would gain
//! nothing by moving, and no replica is left behind.
//!
//! A write needs only the link to the primary, which answers it. So writes are judged by how much of
//! the log has arrived, and reads by how much has been applied.
//!
//! Calls are refused while a lag is older than one and a half gossip periods. A lag of one period
//! counts only if gossip keeps showing it, and the refusals then outlive it a little.

use std::time::Duration;

use mendlog_base::{Instant, Position, ReplicaId};

use crate::Role;
use crate::context::Context;
use crate::message::Gossip;

/// The fewest peers that must be doing better. One is not enough, since that may be the primary, and
/// every caller would then be sent there.
const BETTER_PEERS: usize = 2;

/// A peer's gossip scores two if this replica is a period behind, and takes one off if it is not. So
/// this score takes three such signs running, or more that come in over a third of the rounds.
const LASTING_SCORE: u8 = 5;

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

impl OwnProgress {
    /// How far it has got for the purpose of writes. Without a state machine it cannot check them
    /// against the denials, so it serves none.
    fn received(self) -> Position {
        if self.applied > Position(0) {
            self.commit
        } else {
            self.applied
        }
    }
}

/// How long this replica may take to reach a position that a peer has gossiped.
fn allowed_lag(cx: &Context) -> Duration {
    cx.tuning.gossip_period() * 3 / 2
}

/// Compares this replica's progress with what its peers gossip.
#[derive(Default)]
pub struct Straggling {
    receiving: Race,
    applying: Race,
}

/// The comparison by one measure of progress.
#[derive(Default)]
struct Race {
    peers: [Peer; ReplicaId::LIMIT as usize],
    lost_until: Instant,
}

#[derive(Default)]
struct Peer {
    /// A position that the peer has reached and this replica had not, and when it said so.
    lead: Option<(Position, Instant)>,
    /// When it last said that it was serving, and had gone beyond that position.
    went_on_at: Option<Instant>,
    /// When the peer last showed that it serves callers better than this replica does.
    outdid_at: Option<Instant>,
    /// The position in its last scored gossip, and when that arrived.
    scored: Option<(Position, Instant)>,
    score: u8,
}

impl Peer {
    /// Scores the peer's latest position. Returns whether it shows a lag that has kept recurring.
    fn lags_again(&mut self, cx: &Context, theirs: Position, own: Position) -> bool {
        let Some((position, heard_at)) = self.scored.filter(|it| own < it.0) else {
            self.scored = Some((theirs, cx.now));
            self.score = self.score.saturating_sub(1);
            return false;
        };
        if position >= theirs || cx.now - heard_at < cx.tuning.gossip_period() * 3 / 4 {
            return false;
        }
        self.scored = Some((theirs, cx.now));
        self.score = (self.score + 2).min(LASTING_SCORE);
        self.score == LASTING_SCORE
    }
}

impl Straggling {
    /// Takes a peer's gossip. This replica may have been without a primary for some time.
    pub fn on_gossip(
        &mut self,
        cx: &Context,
        from: ReplicaId,
        gossip: &Gossip,
        own: OwnProgress,
        viewless_since: Option<Instant>,
    ) {
        let lacks_log = self.receiving.trails(cx, from, gossip, own.received());
        let lacks_state = self.applying.trails(cx, from, gossip, own.applied);
        if !is_serving(gossip) {
            return;
        }
        let is_cut_off = viewless_since.is_some_and(|it| cx.now - it > cx.tuning.peer_timeout());
        if lacks_log || is_cut_off {
            self.receiving.on_outdone(cx, from, BETTER_PEERS);
        }
        if lacks_state {
            self.applying.on_outdone(cx, from, better_readers(cx));
        }
    }

    /// The calls that other replicas have lately been serving much better than this one, if any.
    pub fn left_behind(&self, cx: &Context, own: OwnProgress) -> Option<LeftBehind> {
        if self.receiving.is_lost(cx, own.received(), BETTER_PEERS) {
            return Some(LeftBehind::AllCalls);
        }
        self.applying
            .is_lost(cx, own.applied, better_readers(cx))
            .then_some(LeftBehind::Reads)
    }
}

/// The fewest peers that must have applied more. When all are short of processor time, some two are
/// always ahead, and could not take everybody's reads.
fn better_readers(cx: &Context) -> usize {
    cx.quorums.witnesses().max(BETTER_PEERS)
}

fn is_serving(gossip: &Gossip) -> bool {
    matches!(gossip.role, Role::Primary | Role::Backup)
}

impl Race {
    /// Whether `needed` peers are doing better than this replica, or a lasting lag has only just ended.
    fn is_lost(&self, cx: &Context, own: Position, needed: usize) -> bool {
        let does_better = |peer: &&Peer| {
            peer.lead.is_some_and(|(position, heard_at)| {
                own < position && cx.now - heard_at >= allowed_lag(cx)
            }) && peer
                .went_on_at
                .is_some_and(|at| cx.now - at < cx.tuning.gossip_overdue())
        };
        cx.now < self.lost_until || self.peers.iter().filter(does_better).count() >= needed
    }

    /// Notes a peer's position. Returns whether this replica keeps lagging it.
    fn trails(&mut self, cx: &Context, peer: ReplicaId, gossip: &Gossip, own: Position) -> bool {
        let theirs = gossip.applied;
        let Peer {
            lead, went_on_at, ..
        } = &mut self.peers[peer.index()];
        lead.take_if(|(position, _)| own >= *position);
        // The peer must have gone on since. In a view change all stop, and not at the same position.
        let passed = lead.filter(|&(position, _)| position < theirs);
        *went_on_at = (passed.is_some() && is_serving(gossip)).then_some(cx.now);
        lead.get_or_insert((theirs, cx.now));
        self.peers[peer.index()].lags_again(cx, theirs, own)
    }

    /// Notes that a peer does better. The race is lost for a while if `needed` peers have lately.
    fn on_outdone(&mut self, cx: &Context, peer: ReplicaId, needed: usize) {
        self.peers[peer.index()].outdid_at = Some(cx.now);
        let is_fresh = |at: &Instant| cx.now - *at < cx.tuning.gossip_overdue();
        let better = self.peers.iter().filter_map(|it| it.outdid_at);
        if better.filter(is_fresh).count() >= needed {
            self.lost_until = cx.now + cx.tuning.lag_timeout();
        }
    }
}
