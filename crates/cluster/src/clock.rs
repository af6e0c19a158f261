//! The cluster's clock, which times holds correctly even when a minority of the replicas' clocks
//! are wrong.
//!
//! A hold would expire too soon if its entry were stamped with too early a time, or if its expiry
//! were checked against too late a time. No single estimate of the time prevents both errors, so
//! this module computes two bounds. Holds are stamped with the upper bound, and expired by the
//! lower bound.
//!
//! If at most two of six clocks are wrong, any three clocks include a right one. So the true time
//! is no earlier than the third fastest clock says, and no later than the third slowest says.
//!
//! With five clocks known, the two bounds meet. With four, the bounds are apart if two clocks are
//! wrong in the same direction, and there may be no way to tell which two. Stamping with the upper
//! bound could then move the log's time permanently into the future. So in that case holds wait,
//! and other entries are stamped with the lower bound.
//!
//! The log's time never goes back, so a lower bound that is too late does lasting harm. Three rules
//! guard against that. Only recent readings count, since different clocks may be wrong at different
//! times. A replica does not vouch for a large forward step of its own clock until other clocks
//! confirm it, since one bad time source can step many clocks at once. After a reboot, a lead over
//! the other clocks counts as such a step. And only the operator can
//! confirm a [leap] of over a day. See `docs/design/time.md`.

mod arrival;
#[cfg(test)]
mod arrival_model;
mod leap;

use std::time::Duration;

use arrayvec::ArrayVec;
use mendlog_base::{Instant, ReplicaId, ReplicaSet, Timestamp};
use mendlog_replica_api::config::{
    CLOCK_JUMP_THRESHOLD, MAX_CLOCK_SKEW, MAX_CLOCK_STEP, MAX_CLOCK_UNCERTAINTY,
};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{Body, ClockSample, Ping};
use mendlog_replica_api::{ClockBounds, Now, PeerClockStatus};

use crate::link_queue::LinkQueue;
pub use arrival::Arrival;

const REPLICAS: usize = ReplicaId::LIMIT as usize;

/// How many periods of gossip it takes a new process to read its peers' clocks, and then to replace every reading
/// that they have of its own.
const SETTLING_PERIODS: u32 = 12;

/// A value for each of some replicas' clocks. The primary makes several such lists in every poll, so
/// they do not allocate.
type ByClock<T> = ArrayVec<T, REPLICAS>;

/// Bounds on the true time.
#[derive(Clone, Copy)]
pub struct Time {
    /// The lower bound.
    pub earliest: Timestamp,
    /// The upper bound, or `None` while it is unknown or more than `MAX_CLOCK_UNCERTAINTY` above
    /// the lower bound.
    pub latest: Option<Timestamp>,
    /// The upper bound if it is known, however far it is above the lower bound.
    pub possible: Option<Timestamp>,
}

/// What a process knows of the time from the one before it.
pub struct Recalled {
    /// The lower bound that was last noted, or zero.
    pub noted: Timestamp,
    /// That bound, advanced to the present as far as the machine's uptime allows.
    pub memory: Option<Now>,
    /// The most that the uptime can have advanced that bound, if the machine has not rebooted.
    pub at_most: Option<Timestamp>,
    /// Whether the replica has no peers to confirm its memory, which then serves only to show a step.
    pub is_alone: bool,
}

/// This replica's own clocks, and its readings of each peer's.
pub struct Clocks {
    own: Now,
    /// When the wall clock last jumped relative to the monotonic clock, which may mean that the
    /// machine was suspended. Replies to pings sent before this time are ignored.
    steady_since: Instant,
    /// How far the wall clock has jumped forward without other clocks confirming it. A jump back
    /// undoes that, but earns no credit: it may have been a correction, and would then hide a later step.
    stepped: Duration,
    /// Whether the machine has rebooted since its last note, and its clock has yet to be compared with the peers'.
    may_have_stepped: bool,
    /// The best lower bound that the clocks have given. It stays true, whichever clocks go wrong or
    /// fall silent afterwards.
    proven: Option<Timestamp>,
    /// A lower bound and when it held, for the monotonic clock to advance. That clock can be wrong
    /// too, so the result counts only as a reading of this replica's own clock.
    memory: Option<Now>,
    /// The latest time that some replica has served at, or that the operator has accepted.
    accepted: Timestamp,
    peers: [PeerClock; REPLICAS],
    link_queue: LinkQueue,
}

/// The last few readings of a peer's clock. A message can be delayed by any amount, so each reading
/// gives only a lower bound or only an upper bound on the peer's time.
///
/// A lower bound is used as it was read. If the local monotonic clock advanced it, a gain of that
/// one clock would make every peer's seem fast.
///
/// To get an upper bound for the present, the time that has passed locally is added to a reading.
/// If this machine was suspended meanwhile, too little is added. So an upper bound is used only
/// while it is recent, the peer is reachable, and no lower bound contradicts it.
#[derive(Default)]
struct PeerClock {
    /// The peer's last ping and the local wall time at which it arrived, to be echoed back.
    echo: Option<(Ping, Timestamp)>,
    /// When the peer's present process was first heard.
    heard_since: Instant,
    /// Lower bounds: the peer's wall time in a message, and the local instant at which that message
    /// arrived.
    at_least: [Option<Now>; 8],
    /// For each of those, a local instant at which the message had not been sent yet: that of the
    /// ping that it echoed. A message with no echo may have been delayed for any time.
    read_after: [Option<Instant>; 8],
    /// Upper bounds: the peer's wall time when it received a ping, and the local instant at which
    /// that ping was sent.
    at_most: [Option<Now>; 8],
    /// The peer's own upper bound on the true time, and a local instant before it computed that.
    upper_bound: Option<Now>,
    /// The last measured round trip and clock offset, which are used only for metrics.
    status: Option<PeerClockStatus>,
}

impl Clocks {
    /// Starts with no readings of any peer. A wall clock that has outrun the uptime since the last
    /// note is doubted, just as if this process had seen it step.
    pub fn new(own: Now, recalled: Recalled) -> Self {
        let has_stepped = recalled
            .at_most
            .is_some_and(|it| own.wall - it > MAX_CLOCK_STEP);
        let before_step = recalled.memory.filter(|_| has_stepped);
        Self {
            own,
            steady_since: own.instant,
            stepped: before_step.map_or(Duration::ZERO, |it| own.wall - it.wall),
            may_have_stepped: recalled.memory.is_some() && recalled.at_most.is_none(),
            proven: None,
            memory: recalled.memory.filter(|_| !recalled.is_alone),
            accepted: recalled.noted,
            peers: Default::default(),
            link_queue: LinkQueue::default(),
        }
    }

    /// Records the local time. If the wall clock has jumped, the upper bounds on the peers' clocks
    /// can no longer be trusted, and are dropped.
    pub fn tick(&mut self, now: Now) {
        let expected = self.own.wall + (now.instant - self.own.instant);
        if now.wall - expected > CLOCK_JUMP_THRESHOLD || expected - now.wall > CLOCK_JUMP_THRESHOLD
        {
            self.steady_since = now.instant;
            self.stepped =
                (self.stepped + (now.wall - expected)).saturating_sub(expected - now.wall);
            self.peers
                .iter_mut()
                .for_each(|peer| peer.at_most.fill(None));
        }
        self.own = now;
    }

    /// Remembers the present lower bound, and accepts a step of the own clock that enough peers
    /// confirm. Call it in every gossip period. `logged` is the timestamp at the end of the log.
    pub fn poll(&mut self, cx: &mut Context, reachable: ReplicaSet, logged: Timestamp) {
        let wrong = cx.quorums.witnesses() - 1;
        // A cluster of one or two tolerates no wrong clock, but a clock cannot confirm itself.
        let needed = wrong.max(1);
        if self.may_have_stepped {
            self.doubt_lead(cx, reachable, needed);
        }
        // A peer that has just rebooted vouches for its clock until it has read the others'.
        let settled = reachable.iter().filter(|peer| {
            cx.now - self.peers[peer.index()].heard_since
                >= cx.tuning.gossip_period() * SETTLING_PERIODS
        });
        let confirming = self
            .recent_peer_clocks(cx, settled.collect())
            .filter(|clock| self.own.wall - clock.earliest <= MAX_CLOCK_STEP);
        if confirming.count() >= needed || self.confirms_step(self.accepted) {
            self.stepped = Duration::ZERO;
            self.may_have_stepped = false;
        }
        if self.doubted_step().is_some() {
            // A peer at which the operator has accepted the step replies.
            cx.broadcast(cx.peers(), self.accepted_time());
        }
        if let Some(time) = self.combine(cx, reachable, Timestamp(0)) {
            let remembered = self.memory(cx);
            let contradicts = |upper| remembered.is_some_and(|it| it - upper > MAX_CLOCK_SKEW);
            if time.possible.is_some_and(contradicts) {
                self.memory = None;
            }
            if self.is_leap(time.earliest, logged) {
                cx.broadcast(cx.peers(), self.accepted_time());
            } else {
                self.remember(cx, time.earliest);
            }
        }
    }

    /// Takes the own clock's lead for a step, if fewer than `needed` peers share it, and those that are behind it include a
    /// right clock. Otherwise rebooting the machines in turn would make the cluster believe a bad time source.
    fn doubt_lead(&mut self, cx: &Context, reachable: ReplicaSet, needed: usize) {
        let peers = self.recent_peer_clocks(cx, reachable);
        let mut leads: ByClock<_> = peers.map(|it| self.own.wall - it.earliest).collect();
        leads.sort_unstable();
        let (sharing, behind) = leads.split_at(leads.partition_point(|&it| it <= MAX_CLOCK_STEP));
        if sharing.len() < needed
            && let Some(&lead) = behind.iter().nth_back(cx.quorums.witnesses() - 1)
        {
            self.stepped = self.stepped.max(lead);
            self.may_have_stepped = false;
        }
    }

    /// Takes `earliest` as the lower bound, and advances it from now on unless the memory is later.
    fn remember(&mut self, cx: &Context, earliest: Timestamp) {
        self.proven = Some(earliest);
        if Some(earliest) >= self.memory(cx) {
            self.memory = Some(Now {
                instant: cx.now,
                wall: earliest,
            });
        }
    }

    /// A lower bound on the present time, if this machine's monotonic clock is right.
    pub fn memory(&self, cx: &Context) -> Option<Timestamp> {
        Some(run_on(cx, &self.memory?, u64::saturating_sub))
    }

    /// As much of the memory as the clocks of enough peers confirm. Together with this replica they
    /// include a machine whose clocks are right.
    fn confirmed_memory(&self, cx: &Context, peers: &[Time]) -> Option<Timestamp> {
        let wrong = cx.quorums.witnesses() - 1;
        let peers = peers.iter().map(|clock| clock.earliest);
        let mut clocks: ByClock<_> = peers.chain([self.memory(cx)?]).collect();
        clocks.sort_unstable();
        clocks.into_iter().nth_back(wrong)
    }

    /// The remembered lower bound, if it is well above what the clocks now give. A peer that has
    /// restarted would not know it, and one whose clock is right cannot confirm its own memory.
    pub fn remembered(&self, cx: &Context, reachable: ReplicaSet) -> Option<Timestamp> {
        let proven = self.proven?;
        let peers = self.recent_peer_clocks(cx, reachable).collect();
        let by_clocks = self.combine_with(cx, peers, None, Timestamp(0))?;
        (proven - by_clocks.earliest > MAX_CLOCK_SKEW).then_some(proven)
    }

    /// Adopts a lower bound that a peer remembers. It is as sound as one of this replica's own,
    /// since the peer would use it as primary, and a delay only leaves it lower. It must not be
    /// above the upper bound, or be a leap.
    pub fn on_known_time(
        &mut self,
        cx: &Context,
        reachable: ReplicaSet,
        logged: Timestamp,
        earliest: Timestamp,
    ) {
        let upper = self
            .combine(cx, reachable, Timestamp(0))
            .and_then(|it| it.possible);
        let is_possible = upper.is_some_and(|upper| earliest - upper <= MAX_CLOCK_SKEW);
        if Some(earliest) > self.proven && is_possible && !self.is_leap(earliest, logged) {
            self.remember(cx, earliest);
        }
    }

    /// How far the own clock has stepped forward, if that is too far to believe unconfirmed.
    fn doubted_step(&self) -> Option<Duration> {
        Some(self.stepped).filter(|&step| step > MAX_CLOCK_STEP)
    }

    /// Whether an accepted time confirms a doubted step. It must be nearer to the time after it.
    fn confirms_step(&self, accepted: Timestamp) -> bool {
        self.doubted_step()
            .is_some_and(|step| self.own.wall - accepted <= MAX_CLOCK_STEP.min(step / 2))
    }

    /// The own wall clock, less any step that is in doubt. Either this or the clock itself may be
    /// right, so this serves as a lower reading, and the clock itself as an upper one.
    fn own_earliest(&self) -> Timestamp {
        let step = self.doubted_step().unwrap_or_default();
        Timestamp(self.own.wall.0.saturating_sub(step.as_nanos() as u64))
    }

    /// What to tell the operator if a step of the own clock is in doubt.
    pub fn step_warning(&self) -> Option<String> {
        Some(format!(
            "its clock has jumped forward by {} s, which no other clocks confirm; set it right, or \
             if it is right, run `mendlog accept-time`",
            self.doubted_step()?.as_secs()
        ))
    }

    /// What to tell the operator if `logged`, the timestamp at the end of the log, is far ahead of
    /// the clocks.
    pub fn lead_warning(
        &self,
        cx: &Context,
        reachable: ReplicaSet,
        logged: Timestamp,
    ) -> Option<String> {
        let lead = logged - self.time(cx, reachable, Timestamp(0))?.latest?;
        (lead > MAX_CLOCK_STEP).then(|| {
            format!(
                "the log's time is {} s ahead of the clocks, so no hold expires until they reach it; if they are \
                 right, see \"A wrong clock\" in docs/troubleshooting.md",
                lead.as_secs()
            )
        })
    }

    /// What to tell the operator if the hold that is due next, at `deadline`, stays open only because
    /// the time is in doubt.
    pub fn expiry_warning(
        &self,
        cx: &Context,
        reachable: ReplicaSet,
        logged: Timestamp,
        deadline: Timestamp,
    ) -> Option<String> {
        let time = self.by_majority(cx, reachable, logged)?;
        let possible = time.possible.filter(|_| time.latest.is_none())?;
        (time.earliest < deadline && deadline <= possible).then(|| {
            format!(
                "a hold may be overdue, and waits because the clocks in reach disagree by {} s; \
                 set them right, or bring back another replica",
                (possible - time.earliest).as_secs()
            )
        })
    }

    /// What this replica's own wall clock says, right or wrong.
    pub fn own_wall(&self) -> Timestamp {
        self.own.wall
    }

    /// The clock sample to put in this replica's next gossip.
    pub fn clock_sample(&self, cx: &Context) -> ClockSample {
        let ping = Ping {
            boot: cx.boot,
            sent: cx.now.0,
        };
        ClockSample {
            ping,
            wall: self.own_earliest(),
            echoes: self.peers.each_ref().map(|peer| peer.echo),
        }
    }

    /// A message with this replica's clock sample, for when the next gossip would be too late.
    pub fn message(&self, cx: &Context, wants_reply: bool) -> Body {
        Body::Clock {
            sample: Box::new(self.clock_sample(cx)),
            wants_reply,
        }
    }

    /// Updates the bounds on a peer's clock from the sample in its gossip.
    pub fn on_clock_sample(&mut self, cx: &Context, from: ReplicaId, clock_sample: ClockSample) {
        let keep = |readings: &mut [Option<Now>], instant, wall| {
            readings.rotate_right(1);
            readings[0] = Some(Now { instant, wall });
        };
        let peer = &mut self.peers[from.index()];
        if peer
            .echo
            .is_none_or(|it| it.0.boot != clock_sample.ping.boot)
        {
            peer.heard_since = cx.now;
        }
        peer.echo = Some((clock_sample.ping, self.own.wall));
        keep(&mut peer.at_least, cx.now, clock_sample.wall);
        let echo = clock_sample.echoes[cx.me.index()].filter(|(ping, _)| ping.boot == cx.boot);
        peer.read_after.rotate_right(1);
        peer.read_after[0] = echo.map(|(ping, _)| Instant(ping.sent));
        if let Some((Ping { sent, .. }, wall)) = echo
            && Instant(sent) >= self.steady_since
        {
            keep(&mut peer.at_most, Instant(sent), wall);
            // As in NTP, the time for which the peer held the ping is not part of the round trip.
            let round_trip = (cx.now - Instant(sent)).saturating_sub(clock_sample.wall - wall);
            // The echo has the peer's actual clock, even if its sample leaves out a step.
            let actual = clock_sample.wall.max(wall);
            let offset = seconds_ahead(actual, self.own.wall) + round_trip.as_secs_f64() / 2.0;
            peer.status = Some(PeerClockStatus {
                replica: from,
                round_trip,
                offset,
            });
            self.link_queue.on_round_trip(cx, from, round_trip);
        }
    }

    /// How long this replica's link makes a message wait, by the last readings' round trips.
    pub fn link_delay(&self, cx: &Context) -> Duration {
        self.link_queue.delay(cx)
    }

    /// Whether that wait has lately lasted, so that bytes are worth saving at some cost in processor time.
    pub fn is_link_narrow(&self, cx: &Context) -> bool {
        self.link_queue.is_narrow(cx)
    }

    /// For each peer that has echoed a ping, the last measured round trip, and the offset of the
    /// peer's clock from this replica's.
    pub fn peer_statuses(&self) -> Vec<PeerClockStatus> {
        self.peers.iter().filter_map(|peer| peer.status).collect()
    }

    /// The lower and upper bounds from [`Self::time`], each as an offset from the local wall clock.
    pub fn bounds(
        &self,
        cx: &Context,
        reachable: ReplicaSet,
        logged: Timestamp,
    ) -> Option<ClockBounds> {
        let time = self.time(cx, reachable, logged)?;
        let ahead = |bound| seconds_ahead(bound, self.own.wall);
        Some(ClockBounds {
            earliest: ahead(time.earliest),
            latest: time.latest.map(ahead),
        })
    }

    /// The bounds on the time, or `None` until the clocks of a reachable majority are known.
    /// `logged` is the timestamp at the end of the log.
    pub fn time(&self, cx: &Context, reachable: ReplicaSet, logged: Timestamp) -> Option<Time> {
        let time = self.by_majority(cx, reachable, logged)?;
        Some(self.without_leap(time, logged))
    }

    /// Like [`Self::time`], but even a leap is believed.
    fn by_majority(&self, cx: &Context, reachable: ReplicaSet, logged: Timestamp) -> Option<Time> {
        let is_known = |peer: &ReplicaId| self.peers[peer.index()].at_least[0].is_some();
        if reachable.iter().filter(is_known).count() + 1 < cx.quorums.majority() {
            return None;
        }
        self.combine(cx, reachable, logged)
    }

    /// The bounds that follow from the recent readings, the remembered bound and the log. Returns
    /// `None` if too few clocks have been read to give a lower bound.
    fn combine(&self, cx: &Context, reachable: ReplicaSet, logged: Timestamp) -> Option<Time> {
        let peers: ByClock<_> = self.recent_peer_clocks(cx, reachable).collect();
        let proven = self.proven.max(self.confirmed_memory(cx, &peers));
        self.combine_with(cx, peers, proven, logged)
    }

    fn combine_with(
        &self,
        cx: &Context,
        mut clocks: ByClock<Time>,
        proven: Option<Timestamp>,
        logged: Timestamp,
    ) -> Option<Time> {
        let own = Time {
            earliest: self.own_earliest(),
            latest: Some(self.own.wall),
            possible: None,
        };
        clocks.push(own);
        bound(clocks, cx.quorums.witnesses() - 1, proven, logged)
    }

    /// Bounds on the clock of each reachable peer that has been read recently.
    fn recent_peer_clocks(
        &self,
        cx: &Context,
        reachable: ReplicaSet,
    ) -> impl Iterator<Item = Time> {
        let peers = reachable.iter().map(|peer| &self.peers[peer.index()]);
        peers.filter_map(|peer| peer.read(cx))
    }
}

impl PeerClock {
    /// Bounds on the peer's clock at the present moment, or `None` if it has not been read
    /// recently. An old reading may be from a time when that clock was wrong. Counting it beside
    /// the clocks that are wrong now could exceed the number that the bounds allow for.
    fn read(&self, cx: &Context) -> Option<Time> {
        let is_new = |instant: Instant| cx.now - instant < cx.tuning.outage_threshold();
        let lowers = self.at_least.iter().zip(self.read_after);
        let lowers = lowers
            .filter_map(|(reading, after)| reading.filter(|_| after.is_some_and(is_new)))
            .map(|it| (it.wall, run_on(cx, &it, u64::saturating_sub)));
        let (earliest, advanced) = lowers.reduce(|a, b| (a.0.max(b.0), a.1.max(b.1)))?;
        let uppers = self
            .at_most
            .iter()
            .flatten()
            .filter(|it| is_new(it.instant))
            .map(|it| run_on(cx, it, u64::saturating_add));
        Some(Time {
            earliest,
            latest: uppers
                .filter(|&latest| advanced - latest <= CLOCK_JUMP_THRESHOLD)
                .min(),
            possible: None,
        })
    }
}

/// Advances a reading by the local monotonic time that has passed since. `drift` adds or subtracts
/// the allowance for that clock's inaccuracy.
fn run_on(cx: &Context, reading: &Now, drift: fn(u64, u64) -> u64) -> Timestamp {
    let age = cx.now.0.saturating_sub(reading.instant.0);
    advance(cx, reading.wall, age, drift)
}

/// Advances `time` by `age` nanoseconds of a monotonic clock, with `drift` as in [`run_on`].
pub(super) fn advance(
    cx: &Context,
    time: Timestamp,
    age: u64,
    drift: fn(u64, u64) -> u64,
) -> Timestamp {
    time + Duration::from_nanos(drift(age, age / cx.tuning.clock_accuracy))
}

/// How many seconds `time` is ahead of `reference`. It is negative if `time` is behind.
fn seconds_ahead(time: Timestamp, reference: Timestamp) -> f64 {
    (time - reference).as_secs_f64() - (reference - time).as_secs_f64()
}

/// The lower bound that follows from `logged`, the timestamp at the end of the log.
fn log_floor(logged: Timestamp) -> Timestamp {
    Timestamp(
        logged
            .0
            .saturating_sub(MAX_CLOCK_UNCERTAINTY.as_nanos() as u64),
    )
}

/// Combines the bounds of several `clocks`, of which at most `wrong` are wrong, into bounds on the
/// true time. `proven` is a lower bound that was found earlier.
fn bound(
    mut clocks: ByClock<Time>,
    wrong: usize,
    proven: Option<Timestamp>,
    logged: Timestamp,
) -> Option<Time> {
    let includes_a_right_clock = clocks.len() > wrong;
    let mut latest: ByClock<_> = clocks.iter().filter_map(|clock| clock.latest).collect();
    latest.sort_unstable();

    // Leave out any clock that is far behind the log's last timestamp. That timestamp is never far
    // ahead of the true time, so such a clock must be wrong. But if more than `wrong` clocks are
    // that far behind, the timestamp is at fault instead, and all the clocks are kept.
    let floor = log_floor(logged);
    let is_slow = |latest: &Timestamp| floor - *latest > MAX_CLOCK_SKEW;
    if !latest.get(wrong).is_some_and(is_slow) {
        clocks.retain(|clock| !clock.latest.as_ref().is_some_and(is_slow));
    }
    clocks.sort_unstable_by_key(|clock| clock.earliest);

    let by_clocks =
        includes_a_right_clock.then(|| clocks[clocks.len().saturating_sub(wrong + 1)].earliest);

    // A lower bound that is above the upper one shows that too many clocks are wrong, or were.
    let upper = latest.get(wrong).copied();
    if let Some((lower, upper)) = by_clocks.zip(upper)
        && lower - upper > MAX_CLOCK_STEP
    {
        return Some(Time {
            earliest: upper.max(floor),
            latest: None,
            possible: None,
        });
    }
    let proven = proven.filter(|&it| upper.is_none_or(|upper| it - upper <= MAX_CLOCK_SKEW));

    let earliest = by_clocks.max(proven)?.max(floor);
    let latest = latest
        .get(wrong)
        .filter(|&&latest| latest - earliest <= MAX_CLOCK_UNCERTAINTY);
    Some(Time {
        earliest,
        latest: latest.map(|&latest| latest.max(earliest)),
        possible: upper,
    })
}
