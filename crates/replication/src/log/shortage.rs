//! Decides whether commits are waiting for a backup that has much to fetch, and whether it may
//! leave that for later. See "Skipping ahead" in `docs/design/protocol.md`.

use mendlog_base::{Head, Level, ReplicaId, View};
use mendlog_cluster::gossip::Peers;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::Gossip;
use mendlog_vsr::TrustLevel;

/// A view that has no majority without this backup, while other replicas hold its committed log.
#[derive(Clone, Copy)]
pub struct Shortage {
    /// The end of that log.
    pub commit: Head,
    /// A level that the ledger has reached, and that no raise in that log exceeds.
    pub level: Level,
}

impl Shortage {
    /// Looks for a shortage in the peers' gossip. The primary of `view` has announced `commit`.
    ///
    /// While the view `is_committing`, silence is taken for the fault of this backup's own links, which
    /// return one by one after a cut.
    pub fn find(
        cx: &Context,
        peers: &Peers,
        view: View,
        commit: Head,
        is_committing: bool,
    ) -> Option<Self> {
        let primary = cx.members.primary_of(view);
        let caught_up = peers.gossip(cx).filter(|&(peer, it)| {
            it.trust_level == TrustLevel::CaughtUp
                && (is_committing || seems_alive(cx, peers, view, peer, it))
        });
        let can_ack = |&(peer, gossip): &(ReplicaId, &Gossip)| {
            // Either overstates the lag: gossip is a period old, and missing blocks include history.
            let lag = (commit.blocks.saturating_sub(gossip.rank.1)).min(gossip.missing_blocks);
            (peer == primary || gossip.hears.contains(primary))
                && !gossip.alarms.full
                && lag <= cx.tuning.window_blocks
        };
        let acking = caught_up.clone().filter(can_ack).map(|it| it.0);
        let heard_by_primary = peers.gossip(cx).find(|it| it.0 == primary);
        let unheard = peers.unheard(cx).iter().filter(|&peer| {
            is_committing && heard_by_primary.is_none_or(|(_, it)| it.hears.contains(peer))
        });
        if cx.members.is_majority(acking.chain(unheard).collect()) {
            return None;
        }
        let holding =
            caught_up.filter(|(_, it)| it.missing_blocks == 0 && it.commit.blocks >= commit.blocks);
        let applied = holding.filter(|(_, it)| it.applied >= commit.position);
        let level = applied.map(|(_, it)| it.level).min()?;
        Some(Self { commit, level })
    }
}

/// Whether a peer is punctual, and was not last heard leading a view before `view`. A failed
/// primary is replaced sooner than its gossip is missed.
pub(super) fn seems_alive(
    cx: &Context,
    peers: &Peers,
    view: View,
    peer: ReplicaId,
    gossip: &Gossip,
) -> bool {
    let is_deposed = gossip.view < view && cx.members.primary_of(gossip.view) == peer;
    !is_deposed && peers.detector.punctual(cx).contains(peer)
}
