//! Upper bounds on the time at which a request reached the cluster.
//!
//! The primary may have been suspended with both its clocks stopped, which nothing local shows. Its
//! earlier readings are then too low by the length of the pause. So these bounds rest only on clocks
//! that were read after the request arrived. See `docs/design/time.md`.

use mendlog_base::{Instant, Level, ReplicaId, ReplicaSet, Timestamp};

use super::{Clocks, Time, run_on};
use crate::Now;
use crate::config::{CLOCK_JUMP_THRESHOLD, MAX_CLOCK_UNCERTAINTY};
use crate::context::Context;
use crate::message::{Body, ClockReading, ClockSample};

/// How some requests reached the primary.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub at: Instant,
    /// The replica that forwarded them.
    pub from: ReplicaId,
    /// What that replica read as it forwarded them. The primary's own frontend gives nothing.
    pub reading: Option<ClockReading>,
}

impl Clocks {
    /// The reading to send with forwarded requests. `logged` is the timestamp at the end of the log.
    pub fn reading(&self, cx: &Context, reachable: ReplicaSet, logged: Timestamp) -> ClockReading {
        ClockReading {
            wall: self.own.wall,
            upper_bound: self.time(cx, reachable, logged).and_then(|it| it.possible),
        }
    }

    /// The reply to a peer that has asked for this replica's clock.
    pub fn reply(&self, cx: &Context, reachable: ReplicaSet, logged: Timestamp) -> Body {
        match self.reading(cx, reachable, logged).upper_bound {
            Some(upper_bound) if cx.levels.in_force() >= Level::FINALITY => Body::ClockWithBound {
                sample: Box::new(self.clock_sample(cx)),
                upper_bound,
            },
            _ => self.message(cx, false),
        }
    }

    /// Records a reply that has the peer's upper bound as well as its sample.
    pub fn on_clock_with_bound(
        &mut self,
        cx: &Context,
        from: ReplicaId,
        sample: ClockSample,
        upper_bound: Timestamp,
    ) {
        self.on_clock_sample(cx, from, sample);
        let peer = &mut self.peers[from.index()];
        if let Some(instant) = peer.read_after[0] {
            peer.upper_bound = Some(Now {
                instant,
                wall: upper_bound,
            });
        }
    }

    /// The earliest timestamp that a hold may get, or `None` until enough clocks have been read
    /// since its arrival to include a right one. `time` is what all the readings give.
    pub fn stamp_for_hold(
        &self,
        cx: &Context,
        reachable: ReplicaSet,
        time: Time,
        arrival: Arrival,
    ) -> Option<Timestamp> {
        let usual = time.latest?;
        let clocks = self.read_since(reachable, arrival, |it| run_on(cx, it, u64::saturating_add));
        let latest = *clocks.get(cx.quorums.witnesses() - 1)?;
        // The first answers may include a fast clock. Wait for more, rather than stamp late.
        let have_all_answered = clocks.len() > reachable.len();
        let is_settled = have_all_answered || latest - usual <= CLOCK_JUMP_THRESHOLD;
        (is_settled && latest - time.earliest <= MAX_CLOCK_UNCERTAINTY).then_some(latest)
    }

    /// Whether the upper bound in `time` has been shown to cover a post's arrival. One peer's own
    /// upper bound is enough, since that is too low only if the peer has just been suspended too.
    pub fn covers_post(
        &self,
        cx: &Context,
        reachable: ReplicaSet,
        time: Time,
        arrival: Arrival,
    ) -> bool {
        let Some(own) = time.possible else {
            return false;
        };
        let covers = |bound: Timestamp| bound - own <= CLOCK_JUMP_THRESHOLD;
        let carried = arrival.reading.and_then(|it| it.upper_bound);
        let replies = self.peers.iter().filter_map(|peer| peer.upper_bound);
        let later = replies.filter(|it| it.instant > arrival.at);
        let mut bounds = carried.into_iter().chain(later.map(|it| it.wall));
        bounds.any(covers) || {
            let clocks = self.read_since(reachable, arrival, |it| it.wall);
            let bound = clocks.get(cx.quorums.witnesses() - 1);
            bound.copied().is_some_and(covers)
        }
    }

    /// This replica's clock and each peer's that has been read since an arrival, slowest first.
    fn read_since(
        &self,
        reachable: ReplicaSet,
        arrival: Arrival,
        value: impl Fn(&Now) -> Timestamp,
    ) -> Vec<Timestamp> {
        let read = |peer: ReplicaId| {
            let readings = self.peers[peer.index()].at_most.iter().flatten();
            let later = readings.filter(|reading| reading.instant > arrival.at);
            later.map(&value).min()
        };
        let mut clocks: Vec<_> = reachable.iter().filter_map(read).collect();
        clocks.push(self.own.wall);
        clocks.sort_unstable();
        clocks
    }
}
