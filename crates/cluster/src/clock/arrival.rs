//! Upper bounds on the time at which a request reached the cluster.
//!
//! The primary may have been suspended with both its clocks stopped, which nothing local shows. Its
//! earlier readings are then too low by the length of the pause. So these bounds rest only on clocks
//! that were read after the request arrived, at a witness set of replicas. There are two kinds:
//!
//! - **The replicas' own upper bounds.** One is too low only if its replica had been suspended, and
//!   had not noticed, when the request arrived. So the frontend's can travel with the request.
//! - **Their wall clocks.** These serve if the bounds disagree. They must be read after the primary
//!   has the request, since one from long before could be wrong beside two that are wrong now.
//!
//! See `docs/design/time.md`.

use mendlog_base::{Instant, ReplicaId, ReplicaSet, Timestamp};
use mendlog_replica_api::Now;
use mendlog_replica_api::config::{CLOCK_JUMP_THRESHOLD, MAX_CLOCK_UNCERTAINTY};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{Body, ClockSample};

use super::{ByClock, Clocks, Time, run_on};

/// How some requests reached the primary.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub at: Instant,
    /// The replica that forwarded them.
    pub from: ReplicaId,
    /// That replica's upper bound as it forwarded them. The primary's own frontend gives none.
    pub upper_bound: Option<Timestamp>,
}

impl Clocks {
    /// The upper bound to tell the primary. `logged` is the timestamp at the end of the log.
    pub fn upper_bound(
        &self,
        cx: &Context,
        reachable: ReplicaSet,
        logged: Timestamp,
    ) -> Option<Timestamp> {
        self.time(cx, reachable, logged)?.possible
    }

    /// The reply to a peer that has asked for this replica's clock.
    pub fn reply(&self, cx: &Context, reachable: ReplicaSet, logged: Timestamp) -> Body {
        match self.upper_bound(cx, reachable, logged) {
            Some(upper_bound) => Body::ClockWithBound {
                sample: Box::new(self.clock_sample(cx)),
                upper_bound,
            },
            None => self.message(cx, false),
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

    /// The nearest peers that make a witness set with this replica, or none if its site has too few.
    pub fn near_witnesses(&self, cx: &Context, reachable: ReplicaSet) -> ReplicaSet {
        let far = cx.tuning.protocol_timing().far;
        let statuses = (reachable.iter()).filter_map(|peer| self.peers[peer.index()].status);
        let round_trips = statuses.map(|it| (it.round_trip, it.replica));
        let mut near: ByClock<_> = round_trips.filter(|it| it.0 < far).collect();
        near.sort_unstable();
        let nearest = near.get(..cx.quorums.witnesses() - 1).unwrap_or_default();
        nearest.iter().map(|it| it.1).collect()
    }

    /// The time before which a request must have arrived for [`Self::earliest_stamp`] or [`Self::covers`]
    /// to accept it. It is far cheaper than they are.
    pub fn asked_since(&self, cx: &Context) -> Instant {
        // This replica and the frontend are witnesses without being asked.
        if cx.quorums.witnesses() <= 2 {
            return Instant(u64::MAX);
        }
        let peers = cx.peers().iter().map(|peer| &self.peers[peer.index()]);
        let readings = peers.flat_map(|it| it.at_most.iter().chain([&it.upper_bound]).flatten());
        readings.map(|it| it.instant).max().unwrap_or_default()
    }

    /// The earliest timestamp that a request may get, or `None` until enough replicas have been read
    /// since its arrival to include a right one. `time` is what all the readings give.
    pub fn earliest_stamp(
        &self,
        cx: &Context,
        reachable: ReplicaSet,
        time: Time,
        arrival: Arrival,
    ) -> Option<Timestamp> {
        let usual = time.latest?;
        // The first answers may include a fast clock. Wait for more, rather than stamp late.
        let is_usual = |it: &Timestamp| *it - usual <= CLOCK_JUMP_THRESHOLD;
        let is_certain = |it: &Timestamp| *it - time.earliest <= MAX_CLOCK_UNCERTAINTY;
        let by_bounds = witnessed(cx, self.bounds_since(cx, usual, arrival));
        by_bounds.filter(is_usual).filter(is_certain).or_else(|| {
            let clocks = self.read_since(cx, reachable, arrival, |it| {
                run_on(cx, it, u64::saturating_add)
            });
            let have_all_answered = clocks.len() > reachable.len();
            witnessed(cx, clocks).filter(|it| (have_all_answered || is_usual(it)) && is_certain(it))
        })
    }

    /// Whether this replica's `upper_bound` has been shown to be no earlier than an arrival.
    pub fn covers(
        &self,
        cx: &Context,
        reachable: ReplicaSet,
        upper_bound: Timestamp,
        arrival: Arrival,
    ) -> bool {
        let readings = [
            self.bounds_since(cx, upper_bound, arrival),
            self.read_since(cx, reachable, arrival, |it| it.wall),
        ];
        let mut bounds = readings.into_iter().filter_map(|it| witnessed(cx, it));
        bounds.any(|bound| bound - upper_bound <= CLOCK_JUMP_THRESHOLD)
    }

    /// This replica's `own` upper bound, and each peer's that was computed since an arrival.
    fn bounds_since(&self, cx: &Context, own: Timestamp, arrival: Arrival) -> ByClock<Timestamp> {
        let bound_of = |peer: ReplicaId| {
            let carried = arrival.upper_bound.filter(|_| peer == arrival.from);
            let reply = self.peers[peer.index()].upper_bound;
            let reply = reply.filter(|it| it.instant > arrival.at).map(|it| it.wall);
            carried.into_iter().chain(reply).min()
        };
        cx.peers()
            .iter()
            .filter_map(bound_of)
            .chain([own])
            .collect()
    }

    /// This replica's wall clock, and each peer's that has been read lately, and since an arrival.
    fn read_since(
        &self,
        cx: &Context,
        reachable: ReplicaSet,
        arrival: Arrival,
        value: impl Fn(&Now) -> Timestamp,
    ) -> ByClock<Timestamp> {
        let read = |peer: ReplicaId| {
            let readings = self.peers[peer.index()].at_most.iter().flatten();
            let later = readings.filter(|reading| reading.instant > arrival.at);
            let recent = later.filter(|it| cx.now - it.instant < cx.tuning.outage_threshold());
            recent.map(&value).min()
        };
        let mut clocks: ByClock<_> = reachable.iter().filter_map(read).collect();
        clocks.push(self.own.wall);
        clocks
    }
}

/// The lowest time that a witness set of `readings` are at or below.
fn witnessed(cx: &Context, mut readings: ByClock<Timestamp>) -> Option<Timestamp> {
    readings.sort_unstable();
    readings.get(cx.quorums.witnesses() - 1).copied()
}
