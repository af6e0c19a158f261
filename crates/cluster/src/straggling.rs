//! Judges whether the cluster has left this replica behind, so that callers should go elsewhere.
//!
//! The measure is relative. If every replica is slow, or none has a primary, a caller would gain
//! nothing by moving, and no replica is left behind.
//!
//! A write needs only the link to the primary, which answers it. So writes are judged by how much of
//! the log has arrived, and reads by how much has been applied.

use mendlog_base::{Instant, Position, ReplicaId};

use crate::Role;
use crate::context::Context;
use crate::message::Gossip;

/// The fewest peers that must be doing better. One is not enough, since that may be the primary, and
/// every caller would then be sent there.
const BETTER_PEERS: usize = 2;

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
    /// When the peer last showed that it serves callers better than this replica does.
    outdid_at: Option<Instant>,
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
        // Without a state machine it cannot check writes against the denials, so it serves none.
        let is_loaded = own.applied > Position(0);
        let received = if is_loaded { own.commit } else { own.applied };
        let lacks_log = self.receiving.trails(cx, from, gossip.applied, received);
        let lacks_state = self.applying.trails(cx, from, gossip.applied, own.applied);
        if !matches!(gossip.role, Role::Primary | Role::Backup) {
            return;
        }
        let is_cut_off = viewless_since.is_some_and(|it| cx.now - it > cx.tuning.peer_timeout());
        if lacks_log || is_cut_off {
            self.receiving.on_outdone(cx, from, BETTER_PEERS);
        }
        // When all are short of processor time, some two are always ahead, and could not take
        // everybody's reads.
        if lacks_state {
            let half = cx.quorums.witnesses().max(BETTER_PEERS);
            self.applying.on_outdone(cx, from, half);
        }
    }

    /// The calls that other replicas have lately been serving much better than this one, if any.
    pub fn left_behind(&self, cx: &Context) -> Option<LeftBehind> {
        if cx.now < self.receiving.lost_until {
            return Some(LeftBehind::AllCalls);
        }
        (cx.now < self.applying.lost_until).then_some(LeftBehind::Reads)
    }
}

impl Race {
    /// Notes a peer's position. Returns whether this replica is a gossip period behind it.
    fn trails(&mut self, cx: &Context, peer: ReplicaId, theirs: Position, own: Position) -> bool {
        let lead = &mut self.peers[peer.index()].lead;
        lead.take_if(|(position, _)| own >= *position);
        // The peer must have gone on since. In a view change all stop, and not at the same position.
        let trails = lead.is_some_and(|(position, heard_at)| {
            position < theirs && cx.now - heard_at >= cx.tuning.gossip_period() * 3 / 4
        });
        if trails || lead.is_none() {
            *lead = Some((theirs, cx.now));
        }
        trails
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
