//! The failure detector: how long a silent peer is waited for before a view change begins.
//!
//! The wait is the configured timeout unless there is evidence for another:
//!
//! - **Shorter, in a steady cluster.** A view change takes a few round trips, so once a primary has
//!   been silent for that long it is cheaper to replace it than to wait. This is the *suspicion
//!   timeout*. It grows back to the timeout as the round trip grows, or as short silences turn out
//!   to have been false alarms.
//! - **Longer, when everything stalls.** The next primary is then no better than the last, and
//!   replacing it only adds to the work. This is the *slack*. A minority that stalls gets none, and
//!   is replaced as ever.
//!
//! Each replica learns from the silences that it sees, and gossips what it wants as
//! [`WantedTimeouts`], so that all use the same wait. The protocol applies the result; nothing that
//! is safe depends on it. See `docs/design/failure-detection.md`.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Instant, ReplicaId, View};

use crate::config::{FALSE_ALARMS_TO_BACK_OFF, STALLS_FOR_EXTRA_TIMEOUT, VIEW_CHANGE_ROUND_TRIPS};
use crate::context::Context;

const PEERS: usize = ReplicaId::LIMIT as usize;

/// The waits that one replica asks for in its gossip, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct WantedTimeouts {
    /// From the silences of its peers. It is honoured once a majority cannot be had without those
    /// that ask.
    as_observer: u64,
    /// From what only a primary can measure: how quickly a majority answers. One replica is enough
    /// to ask.
    as_primary: u64,
}

/// Measures silences, and works out the suspicion timeout and the slack.
#[derive(Default)]
pub(crate) struct FailureDetector {
    peers: [Peer; PEERS],
    /// The working view, and since when it has been.
    view: Option<(View, Instant)>,
    /// When we were last the primary.
    led_at: Instant,
    /// When we had last heard from a majority, counting ourselves.
    majority_heard_at: Option<Instant>,
    /// When this process last woke late. It cannot blame its peers for a silence from before then.
    resumed_at: Instant,
    /// Short silences of the primary that we were following.
    primary_silences: Silences,
    /// Short silences of a majority, while we were the primary.
    majority_silences: Silences,
    /// The wait that the cluster has agreed on. Zero until the first [`update`](Self::update).
    agreed: Duration,
}

#[derive(Default)]
struct Peer {
    /// When it was last heard on its present connection.
    heard_at: Option<Instant>,
    /// When it was last our primary.
    followed_at: Instant,
    /// Silences that were long even for a peer that sends only gossip.
    stalls: Silences,
    /// What it last asked for, and when.
    wanted: Option<(WantedTimeouts, Instant)>,
}

/// Recent silences that ended by themselves: when each ended, and how long it was.
#[derive(Default)]
struct Silences(Vec<(Instant, Duration)>);

impl Silences {
    fn nth_longest(&self, nth: usize) -> Duration {
        nth_longest(nth, self.0.iter().map(|&(_, length)| length))
    }

    fn forget_old(&mut self, cx: &Context) {
        self.0
            .retain(|&(ended, _)| cx.now - ended < cx.tuning.silence_memory());
    }
}

impl FailureDetector {
    /// Call whenever time has passed. `due` is when the replica had asked to be woken.
    pub fn tick(&mut self, cx: &Context, due: Instant, active_view: Option<View>) {
        if cx.now - due > cx.tuning.tolerated_lateness() {
            self.resumed_at = cx.now;
        }
        if self.view.map(|(view, _)| view) != active_view {
            self.view = active_view.map(|view| (view, cx.now));
        }
        match active_view.map(|view| cx.quorums.owner(view)) {
            Some(primary) if primary == cx.me => self.led_at = cx.now,
            Some(primary) => self.peers[primary.index()].followed_at = cx.now,
            None => {}
        }
    }

    /// Call for every message from a peer, of whatever kind.
    pub fn hear(&mut self, cx: &Context, from: ReplicaId) {
        let tuning = &cx.tuning;
        // A silence is a false alarm if heartbeats were still expected when one became overdue, and
        // if the whole timeout would have outlasted it.
        let overdue = tuning.heartbeat_overdue();
        let is_false_alarm = |began: Instant, expected_until: Instant| {
            (overdue..tuning.timeout).contains(&(cx.now - began))
                && expected_until - began >= overdue
                && self.resumed_at <= began
        };

        let peer = &mut self.peers[from.index()];
        if let Some(began) = peer.heard_at.replace(cx.now) {
            let silence = cx.now - began;
            if (tuning.stall_threshold()..tuning.outage_threshold()).contains(&silence) {
                peer.stalls.0.push((cx.now, silence));
            }
            if is_false_alarm(began, peer.followed_at) {
                self.primary_silences.0.push((cx.now, silence));
            }
        }

        let mut heard = self.peers.each_ref().map(|peer| peer.heard_at);
        heard.sort_unstable();
        let majority_heard_at = heard[PEERS - (cx.quorums.majority() - 1)];
        if let Some(began) = std::mem::replace(&mut self.majority_heard_at, majority_heard_at)
            && majority_heard_at > Some(began)
            && is_false_alarm(began, self.led_at)
        {
            self.majority_silences.0.push((cx.now, cx.now - began));
        }
    }

    /// A peer's connection has closed, so its silence from now on is no false alarm.
    pub fn disconnected(&mut self, peer: ReplicaId) {
        self.peers[peer.index()].heard_at = None;
    }

    /// Takes what a peer asks for in its gossip.
    pub fn on_gossip(&mut self, cx: &Context, from: ReplicaId, wanted: WantedTimeouts) {
        self.peers[from.index()].wanted = Some((wanted, cx.now));
    }

    /// Works out the waits afresh, and gives what to gossip. A primary passes its `round_trip` to a
    /// majority.
    pub fn update(&mut self, cx: &Context, round_trip: Option<Duration>) -> WantedTimeouts {
        self.peers
            .iter_mut()
            .for_each(|peer| peer.stalls.forget_old(cx));
        self.primary_silences.forget_old(cx);
        self.majority_silences.forget_old(cx);
        let own = self.wanted(cx, round_trip.unwrap_or_default());

        let recent = self.peers.iter().filter_map(|peer| peer.wanted);
        let recent = recent.filter(|&(_, at)| cx.now - at < cx.tuning.outage_threshold());
        let all = recent.map(|(wanted, _)| wanted).chain([own]);
        let observers = all
            .clone()
            .map(|wanted| Duration::from_micros(wanted.as_observer));
        let primaries = all.map(|wanted| Duration::from_micros(wanted.as_primary));
        self.agreed = nth_longest(cx.quorums.witnesses(), observers)
            .max(nth_longest(1, primaries).min(cx.tuning.timeout))
            .max(cx.tuning.min_suspicion_timeout());
        own
    }

    /// How much longer than the timeout a peer may be silent.
    pub fn extra_timeout(&self, cx: &Context) -> Duration {
        self.agreed
            .saturating_sub(cx.tuning.timeout)
            .min(cx.tuning.max_extra_timeout())
    }

    /// The silence after which the working view is given up early, unless it must have the whole
    /// timeout.
    pub fn suspicion_timeout(&self, cx: &Context) -> Option<Duration> {
        let (_, since) = self.view?;
        let is_settled = cx.now - since >= cx.tuning.new_view_period();
        let has_been_listening = cx.now - self.resumed_at >= self.agreed;
        (is_settled && has_been_listening && self.agreed < cx.tuning.timeout).then_some(self.agreed)
    }

    /// Twice the silences that keep recurring, and no less than a view change would take.
    fn wanted(&self, cx: &Context, round_trip: Duration) -> WantedTimeouts {
        let stalls = self
            .peers
            .iter()
            .map(|peer| peer.stalls.nth_longest(STALLS_FOR_EXTRA_TIMEOUT));
        let for_stalls = nth_longest(cx.quorums.witnesses(), stalls) * 2;
        let back_off = |silences: &Silences| {
            (silences.nth_longest(FALSE_ALARMS_TO_BACK_OFF) * 2).min(cx.tuning.timeout)
        };
        let as_observer = for_stalls.max(back_off(&self.primary_silences));
        let as_primary =
            (round_trip * VIEW_CHANGE_ROUND_TRIPS).max(back_off(&self.majority_silences));
        WantedTimeouts {
            as_observer: as_observer.as_micros() as u64,
            as_primary: as_primary.as_micros() as u64,
        }
    }
}

/// Counts from one, and gives zero if there are too few.
fn nth_longest(nth: usize, spans: impl Iterator<Item = Duration>) -> Duration {
    let mut spans: Vec<_> = spans.collect();
    spans.sort_unstable();
    spans.into_iter().nth_back(nth - 1).unwrap_or_default()
}
