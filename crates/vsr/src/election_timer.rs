//! Noticing that there is no primary, and finding out whether others agree before disturbing
//! anyone.
//!
//! Raising the view deposes whoever leads, so a replica does it only with a majority's support: the
//! pre-vote. One that is merely deaf, slow or just restarted can canvass for ever and do no harm.
//! Replicas stand in turn after the last leader, so there is usually one candidate.

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};

use crate::common::{Common, RetryTimer};
use crate::{LogState, Message};

pub(crate) struct ElectionTimer {
    /// When the primary or candidate that we are waiting on will have been silent too long.
    lapses_at: Instant,
    /// When we last heard from the primary of a started view, if that is whom we are waiting on.
    primary_heard_at: Option<Instant>,
    /// Since when the primary's heartbeats have said that it hears no majority.
    isolated_since: Option<Instant>,
    /// When this replica was last seen to be loading its state. Its turn is counted from no
    /// earlier.
    loading_at: Instant,
    /// We support others meanwhile, but do not stand.
    campaign_deferred_until: Instant,
    pre_vote: RetryTimer,
    /// When we sent the canvass that each peer last supported, and how much it knew to be
    /// committed.
    pre_vote_ok: [Option<(Instant, Head)>; ReplicaId::LIMIT as usize],
}

impl ElectionTimer {
    pub fn expired(common: &Common) -> Self {
        Self {
            lapses_at: common.now,
            primary_heard_at: None,
            isolated_since: None,
            loading_at: Instant(0),
            campaign_deferred_until: common.now,
            pre_vote: RetryTimer::default(),
            pre_vote_ok: Default::default(),
        }
    }

    pub fn hear_leader(&mut self, common: &Common) {
        *self = Self {
            lapses_at: common.now + common.timing.timeout + common.extra_timeout,
            ..Self::expired(common)
        };
    }

    /// Like [`hear_leader`](Self::hear_leader), for a primary. Unlike a candidate, it may be
    /// suspected early.
    pub fn hear_primary(&mut self, common: &Common) {
        // A pre-vote against an isolated primary goes on, although that primary is still heard.
        if self.isolated_since.is_none() {
            *self = Self::expired(common);
        }
        self.lapses_at = common.now + common.timing.timeout + common.extra_timeout;
        self.primary_heard_at = Some(common.now);
    }

    /// Takes a heartbeat, which also says whether the primary is `isolated`.
    pub fn hear_heartbeat(&mut self, common: &Common, isolated: bool) {
        self.isolated_since = isolated.then(|| self.isolated_since.unwrap_or(common.now));
        self.hear_primary(common);
    }

    pub fn lose_leader(&mut self, common: &Common) {
        self.lapses_at = self.lapses_at.min(common.now);
    }

    /// After our own attempt has failed. One that we cannot hear may do better, if we let it
    /// finish.
    pub fn defer_campaign(&mut self, common: &Common) {
        self.campaign_deferred_until =
            common.now + common.timing.campaign_backoff(common.failed_view_changes);
    }

    pub fn has_expired(&self, common: &Common) -> bool {
        common.now >= self.lapses_at
    }

    /// A little sooner than we would stand ourselves, as the last heartbeat reached some before
    /// others. The margin for an early suspicion is smaller, or the gap between two heartbeats
    /// would be enough.
    pub fn would_grant_pre_vote(&self, common: &Common) -> bool {
        let timing = &common.timing;
        common.now + timing.heartbeat >= self.lapses_at
            || common.now + timing.early_pre_vote_margin() >= self.suspects_at(common)
    }

    pub fn on_pre_vote_ok(
        &mut self,
        common: &mut Common,
        from: ReplicaId,
        sent: Instant,
        view: View,
        commit: Head,
    ) {
        common.seen = common.seen.max(view);
        // On links this slow nobody would ever stand, and so nobody would fail and learn to wait
        // longer.
        if self.has_expired(common) && common.now - sent >= common.patience() {
            common.failed_view_changes = common.failed_view_changes.saturating_add(1);
        }
        self.pre_vote_ok[from.index()] = Some((sent, commit));
    }

    /// Canvasses when it is our turn, and says when a majority is behind us.
    pub fn should_campaign(&mut self, common: &mut Common, log_state: &LogState) -> bool {
        if log_state.loading {
            self.loading_at = common.now;
        }
        if common.now < self.turn_at(common, log_state) {
            return false;
        }
        let fresh = |peer: &ReplicaId| {
            self.pre_vote_ok[peer.index()]
                .is_some_and(|(sent, _)| common.now - sent < common.patience())
        };
        let pre_voters: ReplicaSet = common.peers().iter().filter(fresh).collect();
        let outrun = |peer: ReplicaId| {
            self.pre_vote_ok[peer.index()]
                .is_some_and(|(_, commit)| too_far(common, log_state, commit))
        };
        if pre_voters.len() + 1 >= common.quorums.majority() && !pre_voters.iter().any(outrun) {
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

    pub fn deadline(&self, common: &Common, log_state: &LogState) -> Instant {
        self.turn_at(common, log_state).max(self.pre_vote.next())
    }

    /// When we begin to want another primary.
    fn suspects_at(&self, common: &Common) -> Instant {
        let silent_at = self
            .primary_heard_at
            .zip(common.suspicion_timeout)
            .map(|(at, timeout)| at + timeout);
        silent_at
            .into_iter()
            .chain(self.isolated_since)
            .fold(self.lapses_at, Instant::min)
    }

    fn turn_at(&self, common: &Common, log_state: &LogState) -> Instant {
        // It could answer nothing yet, and would have to make way for whichever replica finishes
        // first.
        if log_state.loading && !common.peers().is_empty() {
            return Instant(u64::MAX);
        }
        let turn = common
            .quorums
            .turn(common.quorums.owner(common.hard_state.view), common.me);
        // Until its own disk has caught up it could make no promise to itself, and that disk may
        // have hung.
        let is_unready =
            !log_state.quiet || log_state.durable.hard_state.view != common.hard_state.view;
        let mut from = self.suspects_at(common).max(self.campaign_deferred_until);
        if (log_state.unfit_to_lead || is_unready) && !common.peers().is_empty() {
            from = from + common.timing.unfit_delay();
        }
        from.max(self.loading_at) + common.timing.campaign_stagger(turn)
    }
}

/// Whether leading would mean fetching so much that a replica which already has it should lead
/// instead.
pub(crate) fn too_far(common: &Common, log_state: &LogState, commit: Head) -> bool {
    commit.blocks
        > log_state
            .durable
            .head
            .blocks
            .saturating_add(common.timing.reach)
}
