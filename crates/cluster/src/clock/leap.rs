//! Keeps the cluster's time from leaping by over a day past the last time that it knew.
//!
//! One bad time source can mislead every machine, and the log's time never goes back. So such a
//! leap puts the time in doubt, however it arrives, until the clocks are corrected or the operator
//! accepts it. A replica that was merely away learns from its peers that they saw the time pass.

use mendlog_base::{ReplicaId, ReplicaSet, Timestamp};
use mendlog_replica_api::config::{MAX_CLOCK_STEP, MAX_UNCONFIRMED_LEAP};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::Body;
use mendlog_replica_api::{Decision, Wait, WaitKind};

use super::{Clocks, Time, log_floor};

impl Clocks {
    /// The last time that the cluster is known to have reached, or `None` on an empty disk. Here and
    /// below, `logged` is the timestamp at the end of the log.
    fn last_known(&self, logged: Timestamp) -> Option<Timestamp> {
        Some(self.accepted.max(logged)).filter(|&it| it > Timestamp(0))
    }

    /// Whether `time` is too far past the last known time to be believed.
    pub(super) fn is_leap(&self, time: Timestamp, logged: Timestamp) -> bool {
        self.last_known(logged)
            .is_some_and(|known| time - known > MAX_UNCONFIRMED_LEAP)
    }

    /// The bounds to use when the clocks give `time`. A leap leaves the lower bound where it was.
    pub(super) fn without_leap(&self, time: Time, logged: Timestamp) -> Time {
        if !self.is_leap(time.earliest, logged) {
            return time;
        }
        let proven = self.proven.filter(|&it| !self.is_leap(it, logged));
        Time {
            earliest: proven.unwrap_or_default().max(log_floor(logged)),
            latest: None,
            possible: time.possible,
        }
    }

    /// The [memory](Self::memory), if it is known to be no leap. An empty disk cannot know that.
    pub fn accepted_memory(&self, cx: &Context, logged: Timestamp) -> Option<Timestamp> {
        self.last_known(logged)?;
        self.memory(cx).filter(|&it| !self.is_leap(it, logged))
    }

    /// Counts the present time as known. Call it in every gossip period in which the cluster is
    /// cleared to serve. Before that, clocks that join one by one could split a leap into steps.
    pub fn accept_present(&mut self, cx: &Context, logged: Timestamp) {
        let present = self.accepted_memory(cx, logged).unwrap_or_default();
        self.accepted = self.accepted.max(present);
    }

    /// The wait that a leap causes, if the clocks show one.
    pub fn wait(&self, cx: &Context, reachable: ReplicaSet, logged: Timestamp) -> Option<Wait> {
        let earliest = self.by_majority(cx, reachable, logged)?.earliest;
        let leap = earliest - self.last_known(logged)?;
        self.is_leap(earliest, logged).then(|| Wait {
            doubt: format!(
                "the clocks are {} hours past the last time that the cluster knew, so no hold is \
                 placed or expires; if they are fast, correct them",
                leap.as_secs() / 3600
            ),
            decision: Decision {
                kind: WaitKind::Time,
                subject: String::new(),
            },
        })
    }

    /// Takes the operator's word that the clocks are right.
    pub fn accept_leap(&mut self, cx: &Context, reachable: ReplicaSet, logged: Timestamp) {
        if let Some(time) = self.by_majority(cx, reachable, logged) {
            self.accepted = self.accepted.max(time.earliest);
        }
    }

    /// Takes the operator's word that clocks which have stepped forward are right. Returns false if
    /// no such step is in doubt.
    pub fn accept_step(&mut self, cx: &Context, reachable: ReplicaSet, logged: Timestamp) -> bool {
        let time = self.by_majority(cx, reachable, logged);
        let stepped = time.and_then(|it| {
            // A recent entry can keep the bounds together for a while, however long the step is.
            it.possible
                .filter(|&upper| self.confirms_step(upper) || upper - it.earliest > MAX_CLOCK_STEP)
        });
        self.accepted = self.accepted.max(stepped.unwrap_or_default());
        stepped.is_some()
    }

    /// The message that tells a peer the last known time. A peer that knows a later one replies.
    pub(super) fn accepted_time(&self) -> Body {
        Body::AcceptedTime(self.accepted)
    }

    /// Adopts the last time that a peer knows, or tells it a much later one.
    pub fn on_accepted_time(&mut self, cx: &mut Context, from: ReplicaId, time: Timestamp) {
        self.accepted = self.accepted.max(time);
        if self.accepted - time > MAX_CLOCK_STEP {
            cx.send(from, self.accepted_time());
        }
    }
}
