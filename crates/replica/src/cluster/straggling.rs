//! Judges whether the cluster has left this replica behind, so that callers should go elsewhere.
//!
//! The measure is relative. If every replica is slow, or none has a primary, a caller would gain
//! nothing by moving, and no replica is left behind.

use mendlog_base::{Instant, Position, ReplicaId};

use crate::Role;
use crate::context::Context;
use crate::message::Gossip;

/// How many peers must be doing better. One is not enough, since that may be the primary, and
/// every caller would then be sent there.
const BETTER_PEERS: usize = 2;

/// Compares this replica's progress with what its peers gossip.
#[derive(Default)]
pub(crate) struct Straggling {
    peers: [Peer; ReplicaId::LIMIT as usize],
    left_behind_until: Instant,
}

#[derive(Default)]
struct Peer {
    /// A position that the peer has applied and this replica had not, and when it said so.
    lead: Option<(Position, Instant)>,
    /// When the peer last showed that it serves callers better than this replica does.
    outdid_at: Option<Instant>,
}

impl Straggling {
    /// Takes a peer's gossip. This replica has `applied` so far, and may have been without a
    /// primary for some time.
    pub fn on_gossip(
        &mut self,
        cx: &Context,
        from: ReplicaId,
        gossip: &Gossip,
        applied: Position,
        viewless_since: Option<Instant>,
    ) {
        let tuning = &cx.tuning;
        let peer = &mut self.peers[from.index()];
        peer.lead.take_if(|(position, _)| applied >= *position);
        // The peer must have gone on since. In a view change all stop, and not at the same position.
        let is_ahead = peer.lead.is_some_and(|(position, heard_at)| {
            position < gossip.applied && cx.now - heard_at >= tuning.gossip_period() * 3 / 4
        });
        if is_ahead || peer.lead.is_none() {
            peer.lead = Some((gossip.applied, cx.now));
        }
        let is_cut_off = viewless_since.is_some_and(|since| cx.now - since > tuning.peer_timeout());
        if matches!(gossip.role, Role::Primary | Role::Backup) && (is_ahead || is_cut_off) {
            peer.outdid_at = Some(cx.now);
            let is_fresh = |at: &Instant| cx.now - *at < tuning.gossip_overdue();
            let better = self
                .peers
                .iter()
                .filter_map(|it| it.outdid_at)
                .filter(is_fresh);
            if better.count() >= BETTER_PEERS {
                self.left_behind_until = cx.now + tuning.lag_timeout();
            }
        }
    }

    /// Whether other replicas have lately been serving much better than this one.
    pub fn is_left_behind(&self, cx: &Context) -> bool {
        cx.now < self.left_behind_until
    }
}
