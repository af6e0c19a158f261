//! Decides whether this replica can have missed a denial for more than a few seconds.
//!
//! A read of the ledger is linearizable, and so sees every denial. The status and the metrics must
//! answer without a quorum, so the host shows their figures only while this replica's denials are
//! *fresh*: it has applied all that a majority had committed a short while ago.

use std::time::Duration;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::Gossip;
use mendlog_vsr::TrustLevel;

/// How long the denials stay fresh. It outlasts an ordinary view change, so that monitoring has no gap.
const GRACE: Duration = Duration::from_secs(3);

/// Tracks how recently this replica has had every denial.
#[derive(Default)]
pub(crate) struct DenialFreshness {
    /// A commit point that a majority reported, in blocks, and when. It has yet to be applied here.
    awaited: Option<(u64, Instant)>,
    /// When the newest such point that has been applied was reported.
    confirmed_at: Option<Instant>,
}

impl DenialFreshness {
    /// Takes this replica's commit point and its peers' recent gossip. The denials in force are those
    /// of the first `enforced` blocks.
    pub fn observe<'a>(
        &mut self,
        cx: &Context,
        commit: Head,
        gossip: impl Iterator<Item = (ReplicaId, &'a Gossip)> + Clone,
        enforced: Option<u64>,
    ) {
        // Gossip comes no more often, and this runs at every poll.
        let is_due = |at| cx.now - at >= cx.tuning.gossip_period();
        if self.awaited.is_none() && self.confirmed_at.is_none_or(is_due) {
            let serving = gossip.filter(|it| it.1.trust_level == TrustLevel::CaughtUp);
            let in_touch: ReplicaSet = serving.clone().map(|it| it.0).collect();
            let furthest = serving
                .map(|it| it.1.commit.blocks)
                .fold(commit.blocks, u64::max);
            let has_majority = cx.members.is_majority(in_touch.with(cx.me));
            self.awaited = has_majority.then_some((furthest, cx.now));
        }
        if let Some((_, at)) = self.awaited.take_if(|it| Some(it.0) <= enforced) {
            self.confirmed_at = Some(at);
        }
    }

    /// Whether the denials are fresh. A lone replica's always are.
    pub fn is_fresh(&self, cx: &Context) -> bool {
        cx.peers().is_empty() || self.confirmed_at.is_some_and(|at| cx.now - at < GRACE)
    }
}
