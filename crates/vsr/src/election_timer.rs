//! The election timer and the pre-vote, which decide when a replica starts a view change.
//!
//! Raising the view deposes the current primary. So a replica campaigns only after a majority of
//! replicas have said that they have lost the primary too. This is Raft's pre-vote. A replica that
//! is partitioned, slow or newly started can therefore ask for pre-votes indefinitely without
//! disturbing the others.
//!
//! Replicas take turns to ask, in round-robin order after the last primary, so there is usually
//! only one candidate.

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};

use crate::common::{Common, RetryTimer};
use crate::config::SUCCESSORS_LEAD;
use crate::{LogState, Message};

/// Tracks when the leader was last heard, and the pre-votes received. Here the *leader* is the
/// primary, or a candidate to which this replica has promised a view.
pub(crate) struct ElectionTimer {
    /// When the leader will have been silent for the whole timeout.
    expires_at: Instant,
    /// When the primary was last heard. It is `None` if the leader is a candidate.
    primary_heard_at: Option<Instant>,
    /// When the primary's heartbeats began to say that the primary cannot hear a majority. It is
    /// `None` if the last heartbeat did not say so.
    isolated_since: Option<Instant>,
    /// The last time at which this replica was still loading its state machine. A replica does not
    /// campaign while it loads, so the wait for its turn to campaign starts no earlier than this.
    loading_at: Instant,
    /// Until this time the replica grants pre-votes, but does not campaign.
    campaign_deferred_until: Instant,
    pre_vote: RetryTimer,
    /// For each peer that has granted a pre-vote: the time at which this replica sent the request,
    /// and the commit point in the peer's reply.
    pre_vote_ok: [Option<(Instant, Head)>; ReplicaId::LIMIT as usize],
}

impl ElectionTimer {
    /// Creates a timer that has already expired, as it has at startup.
    pub fn expired(common: &Common) -> Self {
        Self {
            expires_at: common.now,
            primary_heard_at: None,
            isolated_since: None,
            loading_at: Instant(0),
            campaign_deferred_until: common.now,
            pre_vote: RetryTimer::default(),
            pre_vote_ok: Default::default(),
        }
    }

    /// Restarts the timer after a message from the candidate that this replica has promised.
    pub fn on_candidate_message(&mut self, common: &Common) {
        *self = Self {
            expires_at: common.now + common.timing.timeout + common.extra_timeout,
            ..Self::expired(common)
        };
    }

    /// Restarts the timer after a message from the primary, and records the time, from which the
    /// shorter suspicion timeout is measured.
    pub fn on_primary_message(&mut self, common: &Common) {
        // Reset the pre-vote state, unless the primary has said that it is isolated from a
        // majority. Pre-votes against such a primary stay valid even though it is still heard.
        if self.isolated_since.is_none() {
            *self = Self::expired(common);
        }
        self.expires_at = common.now + common.timing.timeout + common.extra_timeout;
        self.primary_heard_at = Some(common.now);
    }

    /// Restarts the timer after a heartbeat, which also says whether the primary is `isolated` from
    /// a majority.
    pub fn on_heartbeat(&mut self, common: &Common, isolated: bool) {
        self.isolated_since = isolated.then(|| self.isolated_since.unwrap_or(common.now));
        self.on_primary_message(common);
    }

    /// Expires the timer now, because the leader has resigned or disconnected.
    pub fn expire(&mut self, common: &Common) {
        self.expires_at = self.expires_at.min(common.now);
    }

    /// Delays this replica's next campaign after a failed one. That gives another candidate, which
    /// this replica may be unable to hear, time to succeed without being interrupted.
    pub fn defer_campaign(&mut self, common: &Common) {
        self.campaign_deferred_until =
            common.now + common.timing.campaign_backoff(common.failed_view_changes);
    }

    /// Whether the leader has been silent for the whole timeout.
    pub fn has_expired(&self, common: &Common) -> bool {
        common.now >= self.expires_at
    }

    /// Whether to grant a peer's pre-vote. A replica grants pre-votes slightly before its own timer
    /// expires, because the peer may have received the last heartbeat slightly earlier than this
    /// replica did.
    pub fn would_grant_pre_vote(&self, common: &Common) -> bool {
        let timing = &common.timing;
        common.now + timing.heartbeat >= self.expires_at
            || common.now + timing.early_pre_vote_margin() >= self.suspects_at(common)
    }

    /// Records a pre-vote that a peer has granted.
    pub fn on_pre_vote_ok(
        &mut self,
        common: &mut Common,
        from: ReplicaId,
        sent: Instant,
        view: View,
        commit: Head,
    ) {
        common.seen = common.seen.max(view);
        // If the reply took longer than the timeout, it is too late to use. Count that as a failed
        // view change, which lengthens the timeouts. Otherwise, on links slower than the timeout,
        // every reply would be too late, and no replica would ever campaign.
        if self.has_expired(common) && common.now - sent >= common.step_timeout() {
            common.failed_view_changes = common.failed_view_changes.saturating_add(1);
        }
        self.pre_vote_ok[from.index()] = Some((sent, commit));
    }

    /// Sends pre-vote requests once it is this replica's turn. Returns true when this replica and
    /// the peers that have recently granted pre-votes form a majority, unless one of those peers
    /// has committed so much more that the peer should lead instead.
    pub fn should_campaign(&mut self, common: &mut Common, log_state: &LogState) -> bool {
        if log_state.loading {
            self.loading_at = common.now;
        }
        if common.now < self.turn_at(common, log_state) {
            return false;
        }
        let fresh = |peer: &ReplicaId| {
            self.pre_vote_ok[peer.index()]
                .is_some_and(|(sent, _)| common.now - sent < common.step_timeout())
        };
        let pre_voters: ReplicaSet = common.peers().iter().filter(fresh).collect();
        let is_far_ahead = |peer: ReplicaId| {
            self.pre_vote_ok[peer.index()]
                .is_some_and(|(_, commit)| is_too_far_behind(common, log_state, commit))
        };
        if common.members.is_majority(pre_voters.with(common.me))
            && !pre_voters.iter().any(is_far_ahead)
        {
            return true;
        }
        if self.pre_vote.fires(common) {
            common.broadcast(
                common.peers(),
                Message::PreVote {
                    asker: common.boot,
                    sent: common.now.0,
                },
            );
        }
        false
    }

    /// When `should_campaign` next has something to do.
    pub fn deadline(&self, common: &Common, log_state: &LogState) -> Instant {
        self.turn_at(common, log_state).max(self.pre_vote.next())
    }

    /// When this replica starts to want another primary: at the timeout, at the suspicion timeout,
    /// or when the primary says that it cannot hear a majority, whichever is first.
    fn suspects_at(&self, common: &Common) -> Instant {
        let silent_at = self
            .primary_heard_at
            .zip(common.suspicion_timeout)
            .map(|(at, timeout)| at + timeout);
        silent_at
            .into_iter()
            .chain(self.isolated_since)
            .fold(self.expires_at, Instant::min)
    }

    /// When it is this replica's turn to ask for pre-votes. The turn comes after the replica starts
    /// to suspect the primary, and is staggered by its place in round-robin order.
    fn turn_at(&self, common: &Common, log_state: &LogState) -> Instant {
        // Do not campaign while the state machine is loading. As primary, this replica could answer
        // no calls, and would have to resign in favour of whichever replica finished loading first.
        if log_state.loading && !common.peers().is_empty() {
            return Instant(u64::MAX);
        }
        let turn = common
            .members
            .turn(common.members.primary_of(common.hard_state.view), common.me);
        let turn = match common.successor.filter(|it| it.0 == common.hard_state.view) {
            Some((_, successor)) if successor == common.me => 0,
            Some(_) => turn + SUCCESSORS_LEAD,
            None => turn,
        };
        // Let other replicas go first if this one has writes pending. A candidate must flush its
        // own promise, and pending writes may mean that this disk has hung.
        let is_unready =
            !log_state.quiet || log_state.durable.hard_state.view != common.hard_state.view;
        let mut from = self.suspects_at(common).max(self.campaign_deferred_until);
        if (log_state.unfit_to_lead || is_unready) && !common.peers().is_empty() {
            from = from + common.timing.unfit_delay();
        }
        from.max(self.loading_at) + common.timing.campaign_stagger(turn)
    }
}

/// Whether this replica's log is so far behind `commit` that a replica which already has those
/// blocks should lead instead.
pub(crate) fn is_too_far_behind(common: &Common, log_state: &LogState, commit: Head) -> bool {
    // Allow no lag if the missing blocks may have been pruned from the peers' disks. They would
    // have to be fetched from the archive, which is too slow for a view change.
    let max_lag = if log_state.may_lack_pruned_blocks {
        0
    } else {
        common.timing.max_lag_blocks
    };
    commit.blocks > log_state.durable.head.blocks.saturating_add(max_lag)
}
