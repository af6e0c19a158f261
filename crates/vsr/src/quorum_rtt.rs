//! Measures the primary's round trip to a majority.

use std::time::Duration;

use mendlog_base::Instant;

use crate::common::Common;
use crate::config::FAR_AFTER_FIRST_ROUNDS;

/// Measures how long a majority takes to answer the primary's heartbeats.
pub(crate) struct QuorumRtt {
    /// The number of the heartbeat round that is being timed, and when it began.
    timing: Option<(u64, Instant)>,
    /// When a majority last answered a heartbeat quickly, meaning within
    /// [`Timing::far`](crate::Timing::far).
    near_at: Option<Instant>,
    /// How many rounds have been timed.
    timed_rounds: u32,
    /// When a majority last answered a round within [`Timing::timeout`](crate::Timing::timeout).
    within_timeout_at: Instant,
    /// How long the last timed round took.
    pub round_trip: Option<Duration>,
}

impl QuorumRtt {
    /// Creates the measurement.
    pub fn new(common: &Common) -> Self {
        Self {
            timing: None,
            near_at: None,
            timed_rounds: 0,
            within_timeout_at: common.now,
            round_trip: None,
        }
    }

    /// Starts timing a round of heartbeats, unless the round that is already being timed is still
    /// unanswered.
    pub fn on_round(&mut self, common: &Common, round: u64) {
        self.timing.get_or_insert((round, common.now));
    }

    /// Ends the measurement if a majority has answered the timed round.
    pub fn observe(&mut self, common: &Common, is_answered: impl Fn(u64) -> bool) {
        let timed = self.timing.take_if(|&mut (round, _)| is_answered(round));
        if let Some((_, began)) = timed {
            self.round_trip = Some(common.now - began);
            self.timed_rounds = self.timed_rounds.saturating_add(1);
        }
        if timed.is_some_and(|(_, began)| common.now - began < common.timing.far) {
            self.near_at = Some(common.now);
        }
        if timed.is_some_and(|(_, began)| common.now - began < common.timing.timeout) {
            self.within_timeout_at = common.now;
        }
    }

    /// Whether a majority has answered heartbeats slowly for long enough to count as distant.
    pub fn is_far(&self, common: &Common) -> bool {
        match self.near_at {
            Some(near_at) => common.now - near_at > common.timing.far_after(),
            None => self.timed_rounds >= FAR_AFTER_FIRST_ROUNDS,
        }
    }

    /// Whether a majority has not answered any timed round of heartbeats within the timeout, for
    /// longer than `Timing::remote_after`. A correctly configured cluster never has such delays, so
    /// this replica's own links are probably bad.
    pub fn is_remote(&self, common: &Common) -> bool {
        common.now - self.within_timeout_at > common.timing.remote_after()
    }
}
