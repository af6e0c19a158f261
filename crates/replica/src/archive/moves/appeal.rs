//! Decides whether a serving replica, whose member has since lived elsewhere, may stay.
//!
//! It may be one machine that was put back in place of its spare, or one of the machines that a cluster
//! has left, which serve under a waiver. If a witness set of its peers are at home, no rival majority is.

use std::time::Duration;

use mendlog_archive::BucketId;
use mendlog_base::{Instant, ReplicaSet};

use crate::archive::news::{self, BucketNews};
use crate::context::Context;

/// How long the peers have to answer. Each must first probe a store that has just come back.
const PATIENCE: Duration = Duration::from_secs(30);

/// What this replica's peers have said about their homes in one bucket.
pub(super) struct Appeal {
    since: Instant,
    repeat_at: Instant,
    pub at_home: ReplicaSet,
    pub overtaken: ReplicaSet,
}

impl Appeal {
    pub fn new(cx: &Context) -> Self {
        Self {
            since: cx.now,
            repeat_at: cx.now,
            at_home: ReplicaSet::NONE,
            overtaken: ReplicaSet::NONE.with(cx.me),
        }
    }

    /// Asks the peers again, if that is due.
    pub fn poll(&mut self, cx: &mut Context, id: BucketId) {
        if cx.due(self.repeat_at) {
            self.repeat_at = cx.now + cx.tuning.gossip_period();
            news::tell(cx, id, BucketNews::Overtaken);
        }
    }

    /// Whether the replica may claim its member back.
    pub fn is_won(&self, cx: &Context) -> bool {
        cx.members.is_witness_set(self.at_home)
    }

    /// Whether the replica must stop.
    pub fn is_lost(&self, cx: &Context) -> bool {
        !self.is_won(cx)
            && (cx.members.is_majority(self.overtaken) || cx.now - self.since > PATIENCE)
    }
}
