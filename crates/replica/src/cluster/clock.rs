//! What time it is, when a minority of the clocks may be wrong.
//!
//! A hold expires early if it is stamped too early, or if it is found due too soon. No one guess at
//! the time is safe against both, so this gives two bounds instead. If two of six may be wrong,
//! then one of any three clocks is right: it is no earlier than the third fastest says, and no
//! later than the third slowest. Holds are stamped by the later bound, and expire by the earlier.
//!
//! Given five clocks, the bounds meet. Given four, they are apart if two are wrong in the same
//! direction, and then nothing need show which two. To stamp by the later bound could drag the
//! log's time into the future for good, so holds wait, and all else is stamped by the earlier.

use std::time::Duration;

use mendlog_base::{Instant, ReplicaId, ReplicaSet, Timestamp};

use crate::config::{CLOCK_JUMP_THRESHOLD, MAX_CLOCK_SKEW, MAX_CLOCK_UNCERTAINTY};
use crate::context::Context;
use crate::message::{ClockSample, Ping};
use crate::{ClockBounds, Now, PeerClockStatus};

const REPLICAS: usize = ReplicaId::LIMIT as usize;

#[derive(Clone, Copy)]
pub(crate) struct Time {
    /// It is at least this late.
    pub earliest: Timestamp,
    /// It is no later than this. `None` while that is in doubt.
    pub latest: Option<Timestamp>,
}

pub(crate) struct Clocks {
    own: Now,
    /// Our monotonic clock has not stood still since.
    steady_since: Instant,
    peers: [PeerClock; REPLICAS],
}

/// A message may have taken any time, so it bounds a clock on one side only. Each side keeps the
/// last few.
///
/// Both our own clocks may have stood still, with nothing here to show it. That leaves lower
/// readings true, but not upper ones. So those count only while they are new, and the peer is in
/// touch and has not belied them.
#[derive(Default)]
struct PeerClock {
    echo: Option<(Ping, Timestamp)>,
    /// What it said, and when that arrived.
    at_least: [Option<Now>; 8],
    /// What it said on getting a ping, and when we sent that.
    at_most: [Option<Now>; 8],
    /// For metrics only.
    status: Option<PeerClockStatus>,
}

impl Clocks {
    pub fn new(own: Now) -> Self {
        Self {
            own,
            steady_since: own.instant,
            peers: Default::default(),
        }
    }

    pub fn tick(&mut self, now: Now) {
        let expected = self.own.wall + (now.instant - self.own.instant);
        if now.wall - expected > CLOCK_JUMP_THRESHOLD || expected - now.wall > CLOCK_JUMP_THRESHOLD
        {
            self.steady_since = now.instant;
            self.peers
                .iter_mut()
                .for_each(|peer| peer.at_most.fill(None));
        }
        self.own = now;
    }

    /// What this replica's own wall clock says, right or wrong.
    pub fn own_wall(&self) -> Timestamp {
        self.own.wall
    }

    pub fn clock_sample(&self, cx: &Context) -> ClockSample {
        let ping = Ping {
            boot: cx.boot,
            sent: cx.now.0,
        };
        ClockSample {
            ping,
            wall: self.own.wall,
            echoes: self.peers.each_ref().map(|peer| peer.echo),
        }
    }

    pub fn on_clock_sample(&mut self, cx: &Context, from: ReplicaId, clock_sample: ClockSample) {
        let keep = |readings: &mut [Option<Now>], instant, wall| {
            readings.rotate_right(1);
            readings[0] = Some(Now { instant, wall });
        };
        let peer = &mut self.peers[from.index()];
        peer.echo = Some((clock_sample.ping, self.own.wall));
        keep(&mut peer.at_least, cx.now, clock_sample.wall);
        if let Some((Ping { boot, sent }, wall)) = clock_sample.echoes[cx.me.index()]
            && boot == cx.boot
            && Instant(sent) >= self.steady_since
        {
            keep(&mut peer.at_most, Instant(sent), wall);
            // As in NTP: the time for which the peer held our ping is not part of the round trip.
            let round_trip = (cx.now - Instant(sent)).saturating_sub(clock_sample.wall - wall);
            let offset =
                seconds_ahead(clock_sample.wall, self.own.wall) + round_trip.as_secs_f64() / 2.0;
            peer.status = Some(PeerClockStatus {
                replica: from,
                round_trip,
                offset,
            });
        }
    }

    /// The last round trip to each peer, and its clock's offset.
    pub fn peer_statuses(&self) -> Vec<PeerClockStatus> {
        self.peers.iter().filter_map(|peer| peer.status).collect()
    }

    /// The bounds of [`Self::time`], relative to our own clock.
    pub fn bounds(
        &self,
        cx: &Context,
        in_touch: ReplicaSet,
        logged: Timestamp,
    ) -> Option<ClockBounds> {
        let time = self.time(cx, in_touch, logged)?;
        let ahead = |bound| seconds_ahead(bound, self.own.wall);
        Some(ClockBounds {
            earliest: ahead(time.earliest),
            latest: time.latest.map(ahead),
        })
    }

    /// There is none to be had until the clocks of a majority that is in touch are known.
    pub fn time(&self, cx: &Context, in_touch: ReplicaSet, logged: Timestamp) -> Option<Time> {
        let is_known = |peer: &ReplicaId| self.peers[peer.index()].at_least[0].is_some();
        if in_touch.iter().filter(is_known).count() + 1 < cx.quorums.majority() {
            return None;
        }
        let own = Time {
            earliest: self.own.wall,
            latest: Some(self.own.wall),
        };
        let read = |peer: ReplicaId| self.peers[peer.index()].read(cx, in_touch.contains(peer));
        let clocks = cx.peers().iter().filter_map(read).chain([own]).collect();
        Some(bound(clocks, cx.quorums.witnesses() - 1, logged))
    }
}

impl PeerClock {
    /// Runs its readings on by our monotonic clock, allowing for that one's drift.
    fn read(&self, cx: &Context, in_touch: bool) -> Option<Time> {
        let run_on = |reading: &Now, drift: fn(u64, u64) -> u64| {
            let age = cx.now.0.saturating_sub(reading.instant.0);
            reading.wall + Duration::from_nanos(drift(age, age / cx.tuning.steadiness))
        };
        let earliest = self
            .at_least
            .iter()
            .flatten()
            .map(|it| run_on(it, u64::saturating_sub))
            .max()?;
        let is_new = |reading: &&Now| cx.now - reading.instant < cx.tuning.outage_threshold();
        let uppers = self
            .at_most
            .iter()
            .flatten()
            .filter(is_new)
            .map(|it| run_on(it, u64::saturating_add));
        Some(Time {
            earliest,
            latest: uppers
                .filter(|&latest| in_touch && earliest - latest <= CLOCK_JUMP_THRESHOLD)
                .min(),
        })
    }
}

/// Negative if `time` is the earlier.
fn seconds_ahead(time: Timestamp, reference: Timestamp) -> f64 {
    (time - reference).as_secs_f64() - (reference - time).as_secs_f64()
}

/// What can be told from more than `wrong` clocks, of which no more than `wrong` are.
fn bound(mut clocks: Vec<Time>, wrong: usize, logged: Timestamp) -> Time {
    let mut latest: Vec<_> = clocks.iter().filter_map(|clock| clock.latest).collect();
    latest.sort_unstable();

    // The log is never far ahead, so it shows up clocks that are far behind. If too many are, it is
    // itself wrong.
    let floor = Timestamp(
        logged
            .0
            .saturating_sub(MAX_CLOCK_UNCERTAINTY.as_nanos() as u64),
    );
    let is_slow = |latest: &Timestamp| floor - *latest > MAX_CLOCK_SKEW;
    if !latest.get(wrong).is_some_and(is_slow) {
        clocks.retain(|clock| !clock.latest.as_ref().is_some_and(is_slow));
    }
    clocks.sort_unstable_by_key(|clock| clock.earliest);

    let earliest = clocks[clocks.len().saturating_sub(wrong + 1)]
        .earliest
        .max(floor);
    let latest = latest
        .get(wrong)
        .filter(|&&latest| latest - earliest <= MAX_CLOCK_UNCERTAINTY);
    Time {
        earliest,
        latest: latest.map(|&latest| latest.max(earliest)),
    }
}
