//! Keeps each request that places or posts a hold waiting on the primary, until other clocks have
//! been read since it reached the cluster.
//!
//! A hold that is stamped too early expires too early, and a post that is stamped too early can be
//! accepted after its deadline. The primary's earlier readings prove nothing about the present if
//! its machine has been suspended since. Requests wait here before the sequencer has any record of
//! them, so dropping one is like losing its message. See `docs/design/time.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use mendlog_base::{Instant, ReplicaId, ReplicaSet, Timestamp};
use mendlog_cluster::clock::{Arrival, Clocks, Time};
use mendlog_ledger::{HoldStep, Request};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::CallId;
use mendlog_state::StateMachine;
use mendlog_vsr::BootId;

/// Two of five peers can be asked this often for about as many messages as asking them all once.
const NEAR_ROUNDS_PER_LINGER: u32 = 3;

/// The requests from one `Forward` message that need the same readings.
pub(crate) struct WaitingHolds {
    pub arrival: Arrival,
    pub frontend: BootId,
    pub requests: Vec<(CallId, Request)>,
}

/// The requests that wait for readings of the clocks.
#[derive(Default)]
pub(crate) struct HoldGate {
    /// Oldest first. Each queue needs different clocks, so one that waits for a distant site holds up
    /// no other.
    queues: BTreeMap<(HoldStep, ReplicaId), VecDeque<WaitingHolds>>,
    /// When all the peers were last asked for their clocks.
    asked_at: Instant,
    /// When any were.
    asked_near_at: Instant,
}

impl HoldGate {
    /// Keeps the forwarded requests that need the time and have not run, and returns the others.
    pub fn divert(
        &mut self,
        cx: &Context,
        arrival: Arrival,
        frontend: BootId,
        requests: Vec<(CallId, Request)>,
        state_machine: Option<&StateMachine>,
    ) -> Vec<(CallId, Request)> {
        if cx.peers().is_empty() {
            return requests;
        }
        let mut kept = BTreeMap::<_, Vec<_>>::new();
        let keep_if_timed = |(call, request): (CallId, Request)| {
            let step = request
                .first_hold_step()
                .filter(|_| !state_machine.is_some_and(|it| it.has_run(request.id())));
            let Some(step) = step else {
                return Some((call, request));
            };
            kept.entry(step).or_default().push((call, request));
            None
        };
        let others = requests.into_iter().filter_map(keep_if_timed).collect();
        for (step, requests) in kept {
            let queue = self.queues.entry((step, arrival.from)).or_default();
            queue.push_back(WaitingHolds {
                arrival,
                frontend,
                requests,
            });
        }
        others
    }

    /// Whether no request waits.
    pub fn is_empty(&self) -> bool {
        self.queues.values().all(VecDeque::is_empty)
    }

    /// Whether any request arrived before `time`.
    pub fn has_earlier_than(&self, time: Instant) -> bool {
        let mut oldest = self.queues.values().filter_map(VecDeque::front);
        oldest.any(|it| it.arrival.at < time)
    }

    /// Removes some requests that have their readings. Also returns the earliest timestamp that they
    /// may get.
    pub fn pop_ready(
        &mut self,
        cx: &Context,
        clocks: &Clocks,
        reachable: ReplicaSet,
        time: Time,
    ) -> Option<(WaitingHolds, Timestamp)> {
        self.queues.iter_mut().find_map(|((step, _), queue)| {
            let arrival = queue.front()?.arrival;
            let stamp = match step {
                // The sequencer serves it unless its deadline lies within the doubt.
                HoldStep::Post if time.latest.is_none() => clocks
                    .covers(cx, reachable, time.possible?, arrival)
                    .then_some(time.earliest)?,
                _ => clocks.earliest_stamp(cx, reachable, time, arrival)?,
            };
            Some((queue.pop_front()?, stamp))
        })
    }

    /// Removes some requests that no reading can release while the bounds are `time`.
    pub fn pop_doubted(&mut self, time: Time) -> Option<WaitingHolds> {
        self.queues.iter_mut().find_map(|((step, _), queue)| {
            let needed = match step {
                HoldStep::Place => time.latest,
                HoldStep::Post => time.possible,
            };
            queue.pop_front_if(|_| needed.is_none())
        })
    }

    /// Removes some waiting requests.
    pub fn pop(&mut self) -> Option<WaitingHolds> {
        self.queues.values_mut().find_map(VecDeque::pop_front)
    }

    /// Drops the requests that have waited too long. Their frontends will send them again.
    pub fn shed(&mut self, cx: &Context) {
        let is_overdue = |it: &mut WaitingHolds| cx.now - it.arrival.at > cx.tuning.call_timeout;
        for queue in self.queues.values_mut() {
            while queue.pop_front_if(is_overdue).is_some() {}
        }
    }

    /// The peers to ask for their clocks now, if any. New requests share a round.
    ///
    /// If the `near` peers are witnesses enough, only they are asked at first, several times in each
    /// `linger`. All are asked at most once in a `linger`, and again in case the question was lost.
    pub fn whom_to_ask(&mut self, cx: &mut Context, near: ReplicaSet) -> ReplicaSet {
        let mut asked = ReplicaSet::NONE;
        if self.all_due_at(cx, near).is_some_and(|it| it <= cx.now) {
            asked = cx.peers();
            self.asked_at = cx.now;
            self.asked_near_at = cx.now;
        } else if self.near_due_at(cx, near).is_some_and(|it| it <= cx.now) {
            asked = near;
            self.asked_near_at = cx.now;
        }
        cx.wake_by(self.all_due_at(cx, near));
        cx.wake_by(self.near_due_at(cx, near));
        asked
    }

    fn all_due_at(&self, cx: &Context, near: ReplicaSet) -> Option<Instant> {
        let gap = cx.tuning.linger.min(cx.tuning.heartbeat);
        let head_start = if near.is_empty() { Duration::ZERO } else { gap };
        match self.first_to_ask_for(self.asked_at) {
            Some(earliest) => Some((earliest + head_start).max(self.asked_at + gap)),
            None if self.is_empty() => None,
            None => Some(self.asked_at + cx.tuning.heartbeat),
        }
    }

    fn near_due_at(&self, cx: &Context, near: ReplicaSet) -> Option<Instant> {
        if near.is_empty() {
            return None;
        }
        let gap = cx.tuning.linger.min(cx.tuning.heartbeat) / NEAR_ROUNDS_PER_LINGER;
        let earliest = self.first_to_ask_for(self.asked_near_at)?;
        Some(earliest.max(self.asked_near_at + gap))
    }

    /// The first time at which a question would serve a request that the one `asked_at` does not.
    fn first_to_ask_for(&self, asked_at: Instant) -> Option<Instant> {
        let unasked = self.queues.values().filter_map(|queue| {
            let first = queue.partition_point(|it| it.arrival.at < asked_at);
            Some(queue.get(first)?.arrival.at)
        });
        // A reading counts only if it was asked for strictly after the arrival.
        Some(unasked.min()? + Duration::from_nanos(1))
    }
}
