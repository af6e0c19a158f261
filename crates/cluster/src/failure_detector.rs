//! The failure detector: the one place that says how well a peer is, and how long to wait for one.
//!
//! It sees every message that the replica accepts, and the outcome of every request for blocks.
//! Other modules ask it:
//!
//! | Question | Method | Used for |
//! |---|---|---|
//! | Heard within the peer timeout? | [`reachable`](FailureDetector::reachable) | Quorum checks, and whose gossip counts |
//! | Heard within a gossip period? | [`punctual`](FailureDetector::punctual) | Choosing relays and sources of blocks |
//! | Heard, but not answering requests? | [`unresponsive`](FailureDetector::unresponsive) | Not waiting for a peer whose disk hangs |
//!
//! It also sets the timeouts of the protocol's election timer, in `mendlog_vsr`. The wait for a
//! silent primary is the configured timeout, unless there is evidence for another:
//!
//! - **Shorter, in a steady cluster.** A view change takes a few round trips, so once a primary has
//!   been silent for that long it is cheaper to replace it than to wait. This is the *suspicion
//!   timeout*. It grows back to the full timeout as the round trip grows, or as short silences turn
//!   out to be false alarms.
//! - **Longer, when every replica stalls.** The next primary would be no better than the last, so
//!   an *extra timeout* is added. Stalls of only a minority add nothing.
//! - **Longer, when views keep failing,** whatever the cause. Each view change leaves a backlog that
//!   makes the next one more likely.
//!
//! Each replica learns from the silences that it sees, and gossips the result as
//! [`WantedTimeouts`], so that all use the same wait. Safety never depends on this module. See
//! `docs/design/protocol.md#failure-detection`.

use std::time::Duration;

use mendlog_base::{Instant, ReplicaId, ReplicaSet, View};
use mendlog_replica_api::config::{
    FALSE_ALARMS_TO_BACK_OFF, STALLS_FOR_EXTRA_TIMEOUT, VIEW_CHANGE_ROUND_TRIPS,
};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::WantedTimeouts;

const PEERS: usize = ReplicaId::LIMIT as usize;

/// Tracks when each peer was last heard, and computes the adaptive timeouts.
#[derive(Default)]
pub struct FailureDetector {
    peers: [Peer; PEERS],
    /// The active view, and when it became active.
    view: Option<(View, Instant)>,
    /// The last view that was active, and when it first was.
    latest_view: Option<(View, Instant)>,
    /// The recent views that another replaced soon after they began.
    short_views: Silences,
    /// When this replica was last the primary.
    led_at: Instant,
    /// The most recent time T such that, since T, this replica has heard from enough peers to make
    /// a majority with itself.
    majority_heard_at: Option<Instant>,
    /// When this process last resumed after being stalled itself. If a peer's silence began before
    /// this time, the cause may have been local, so the silence is not used to adapt the timeouts.
    resumed_at: Instant,
    /// Recent false alarms as a backup: times when the primary was briefly silent, and then turned
    /// out to be alive.
    primary_silences: Silences,
    /// Recent false alarms as the primary: times when a majority was briefly silent, and then
    /// turned out to be alive.
    majority_silences: Silences,
    /// How long to wait for a silent primary, combined from the [`WantedTimeouts`] of all replicas.
    /// It is zero until the first [`update`](Self::update).
    agreed: Duration,
}

#[derive(Default)]
struct Peer {
    /// When the last message from this peer arrived.
    heard_at: Option<Instant>,
    /// False if the peer's connection has closed since its last message.
    connected: bool,
    requests: RequestHistory,
    /// The last time at which this peer was this replica's primary.
    followed_at: Instant,
    /// Recent gaps between this peer's messages that were longer than the stall threshold.
    stalls: Silences,
    /// The timeouts that this peer last asked for in its gossip, and when that arrived.
    wanted: Option<(WantedTimeouts, Instant)>,
}

impl Peer {
    /// When the peer's last message arrived, or `None` if its connection has closed since.
    fn heard_on_connection(&self) -> Option<Instant> {
        self.heard_at.filter(|_| self.connected)
    }
}

/// How a peer has handled this replica's requests for blocks. The requests to all peers are
/// numbered in one sequence.
#[derive(Clone, Copy, Default)]
struct RequestHistory {
    /// When a request to this peer last timed out.
    timed_out_at: Option<Instant>,
    /// When this peer's current series of timed-out requests began. A response that arrives in time
    /// clears it.
    late_since: Option<Instant>,
    /// Whether a request has timed out with no response of any kind since it was sent.
    unresponsive: bool,
    /// The number of the newest request that had been sent, to any peer, when this peer last
    /// responded. If a later request to this peer times out, the peer has sent nothing since that
    /// request.
    responded_after: u64,
}

impl RequestHistory {
    fn has_timed_out_recently(self, cx: &Context) -> bool {
        self.timed_out_at
            .is_some_and(|at| cx.now - at < cx.tuning.slow_peer_memory())
    }
}

/// Recent gaps in a stream of messages that later resumed. Each item is when a gap ended, and how
/// long it lasted.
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
    /// Updates the detector when time has passed. `due` is when the replica had asked to be woken.
    /// Waking much later than that shows that this process itself has stalled.
    pub fn tick(&mut self, cx: &Context, due: Instant, active_view: Option<View>) {
        if cx.now - due > cx.tuning.tolerated_lateness() {
            self.resumed_at = cx.now;
        }
        if self.view.map(|(view, _)| view) != active_view {
            self.view = active_view.map(|view| (view, cx.now));
        }
        if let Some(view) = active_view
            && self.latest_view.is_none_or(|(latest, _)| latest != view)
            && let Some((_, began)) = self.latest_view.replace((view, cx.now))
            && cx.now - began < cx.tuning.new_view_period()
        {
            self.short_views.0.push((cx.now, cx.now - began));
        }
        match active_view.map(|view| cx.members.primary_of(view)) {
            Some(primary) if primary == cx.me => self.led_at = cx.now,
            Some(primary) => self.peers[primary.index()].followed_at = cx.now,
            None => {}
        }
    }

    /// Records that a message has arrived from a standby. Its silences lengthen no timeout.
    pub fn hear_standby(&mut self, cx: &Context, from: ReplicaId) {
        let peer = &mut self.peers[from.index()];
        peer.heard_at = Some(cx.now);
        peer.connected = true;
    }

    /// Records that a message of any kind has arrived from a peer.
    pub fn hear(&mut self, cx: &Context, from: ReplicaId) {
        let tuning = &cx.tuning;
        // Detect a *false alarm*: a silence that could have made a live sender look failed. A
        // silence counts if a heartbeat was expected and became overdue, but messages then resumed
        // within the configured timeout.
        let overdue = tuning.heartbeat_overdue();
        let is_false_alarm = |began: Instant, expected_until: Instant| {
            (overdue..tuning.timeout).contains(&(cx.now - began))
                && expected_until - began >= overdue
                && self.resumed_at <= began
        };

        let peer = &mut self.peers[from.index()];
        let previous = peer.heard_on_connection();
        peer.heard_at = Some(cx.now);
        peer.connected = true;
        if let Some(began) = previous {
            let silence = cx.now - began;
            if (tuning.stall_threshold()..tuning.outage_threshold()).contains(&silence) {
                peer.stalls.0.push((cx.now, silence));
            }
            if is_false_alarm(began, peer.followed_at) {
                self.primary_silences.0.push((cx.now, silence));
            }
        }

        let mut heard = self.peers.each_ref().map(Peer::heard_on_connection);
        heard[cx.members.voters().len()..].fill(None);
        heard.sort_unstable();
        let majority_heard_at = heard[PEERS - (cx.quorums.majority() - 1)];
        if let Some(began) = std::mem::replace(&mut self.majority_heard_at, majority_heard_at)
            && majority_heard_at > Some(began)
            && is_false_alarm(began, self.led_at)
        {
            self.majority_silences.0.push((cx.now, cx.now - began));
        }
    }

    /// Records that a peer's connection has closed. The peer is unreachable until its next message,
    /// and the gap before that message does not count as a stall.
    pub fn disconnected(&mut self, peer: ReplicaId) {
        self.peers[peer.index()].connected = false;
    }

    /// Records the timeouts that a peer asks for.
    pub fn on_gossip(&mut self, cx: &Context, from: ReplicaId, wanted: WantedTimeouts) {
        self.peers[from.index()].wanted = Some((wanted, cx.now));
    }

    /// Recomputes the timeouts, and returns the values that this replica asks for in its gossip. A
    /// primary passes its `round_trip` time to a majority.
    pub fn update(&mut self, cx: &Context, round_trip: Option<Duration>) -> WantedTimeouts {
        self.peers
            .iter_mut()
            .for_each(|peer| peer.stalls.forget_old(cx));
        self.primary_silences.forget_old(cx);
        self.majority_silences.forget_old(cx);
        self.short_views.forget_old(cx);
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

    /// How much longer than the configured timeout to wait for a silent primary, because of
    /// recurring stalls. It is zero in a steady cluster.
    pub fn extra_timeout(&self, cx: &Context) -> Duration {
        self.agreed
            .saturating_sub(cx.tuning.timeout)
            .min(cx.tuning.max_extra_timeout())
    }

    /// How long the primary may be silent before it is suspected early, or `None` if it must be
    /// given the full configured timeout.
    pub fn suspicion_timeout(&self, cx: &Context) -> Option<Duration> {
        let (_, since) = self.view?;
        let is_settled = cx.now - since >= cx.tuning.new_view_period();
        let has_been_listening = cx.now - self.resumed_at >= self.agreed;
        (is_settled && has_been_listening && self.agreed < cx.tuning.timeout).then_some(self.agreed)
    }

    /// The timeouts that this replica proposes in its gossip. They are twice as long as the
    /// silences that it keeps seeing. On a primary, they are also no shorter than a view change
    /// would take.
    fn wanted(&self, cx: &Context, round_trip: Duration) -> WantedTimeouts {
        let stalls = self
            .peers
            .iter()
            .map(|peer| peer.stalls.nth_longest(STALLS_FOR_EXTRA_TIMEOUT));
        let for_stalls = nth_longest(cx.quorums.witnesses(), stalls) * 2;
        let back_off = |silences: &Silences| {
            (silences.nth_longest(FALSE_ALARMS_TO_BACK_OFF) * 2).min(cx.tuning.timeout)
        };
        // The second short view ends early suspicion. From the fourth, as with stalls, each adds a timeout.
        let for_short_views = cx.tuning.timeout
            * match self.short_views.0.len() as u32 {
                0 | 1 => 0,
                2 | 3 => 1,
                count => count - 2,
            };
        let as_observer = for_stalls
            .max(for_short_views)
            .max(back_off(&self.primary_silences));
        let as_primary =
            (round_trip * VIEW_CHANGE_ROUND_TRIPS).max(back_off(&self.majority_silences));
        WantedTimeouts {
            as_observer: as_observer.as_micros() as u64,
            as_primary: as_primary.as_micros() as u64,
        }
    }
}

/// Queries about whether each peer is alive.
impl FailureDetector {
    /// The peers that have been heard within the peer timeout, and whose connection has not closed
    /// since.
    pub fn reachable(&self, cx: &Context) -> ReplicaSet {
        self.heard_within(cx, cx.tuning.peer_timeout())
    }

    /// Like [`Self::reachable`], for the standbys.
    pub fn reachable_standbys(&self, cx: &Context) -> ReplicaSet {
        let is_heard = |it: &ReplicaId| {
            self.peers[it.index()]
                .heard_on_connection()
                .is_some_and(|at| is_recent(cx, at))
        };
        cx.standbys().iter().filter(is_heard).collect()
    }

    /// The peers that have been heard within the peer timeout, even if their connection has since
    /// been reported closed. Such a report may be about an older connection, so the peer may still
    /// be reachable.
    pub fn possibly_reachable(&self, cx: &Context) -> ReplicaSet {
        self.select(cx, |peer| peer.heard_at.is_some_and(|at| is_recent(cx, at)))
    }

    /// The connected peers that have been heard within about one gossip period, and so have not
    /// missed the latest round of gossip.
    pub fn punctual(&self, cx: &Context) -> ReplicaSet {
        self.heard_within(cx, cx.tuning.gossip_overdue())
    }

    /// Whether this replica and its reachable peers are a majority.
    pub fn has_majority(&self, cx: &Context) -> bool {
        cx.members.is_majority(self.reachable(cx).with(cx.me))
    }

    /// Whether this replica has lost contact with so many peers that those peers are a majority by
    /// themselves, and so may be serving clients without it.
    pub fn is_cut_off(&self, cx: &Context) -> bool {
        // Backups hear little but gossip from each other, and on busy machines one round is often late.
        let heard = self.heard_within(cx, cx.tuning.peer_timeout() + self.extra_timeout(cx));
        // A process that has just resumed from a stall of its own has not read its peers' messages
        // yet, so their silence says nothing about the network.
        let has_listened = cx.now - self.resumed_at >= cx.tuning.gossip_overdue();
        has_listened && !cx.members.is_witness_set(heard.with(cx.me))
    }

    /// The time since a peer's last message, if it has sent any.
    pub fn silent_for(&self, cx: &Context, peer: ReplicaId) -> Option<Duration> {
        Some(cx.now - self.peers[peer.index()].heard_at?)
    }

    fn heard_within(&self, cx: &Context, span: Duration) -> ReplicaSet {
        self.select(cx, |peer| {
            peer.heard_on_connection()
                .is_some_and(|at| cx.now - at < span)
        })
    }

    fn select(&self, cx: &Context, test: impl Fn(&Peer) -> bool) -> ReplicaSet {
        cx.peers()
            .iter()
            .filter(|peer| test(&self.peers[peer.index()]))
            .collect()
    }
}

/// Queries about whether each peer answers requests for blocks. A peer whose disk hangs, or which
/// cannot hear this replica, still sends gossip and so stays reachable.
impl FailureDetector {
    /// Records that a peer has responded to a request for blocks. `newest_request` is the number of
    /// the last request sent to any peer.
    pub fn on_response(&mut self, from: ReplicaId, newest_request: u64, is_in_time: bool) {
        let history = &mut self.peers[from.index()].requests;
        history.unresponsive = false;
        history.responded_after = newest_request;
        if is_in_time {
            history.late_since = None;
        }
    }

    /// Records that a peer has let the request with this number time out.
    pub fn on_request_timeout(&mut self, cx: &Context, peer: ReplicaId, request: u64) {
        let history = &mut self.peers[peer.index()].requests;
        if history.late_since.is_none() || !history.has_timed_out_recently(cx) {
            history.late_since = Some(cx.now);
        }
        history.timed_out_at = Some(cx.now);
        history.unresponsive |= request > history.responded_after;
    }

    /// The peers that have recently let a request time out.
    pub fn slow(&self, cx: &Context) -> ReplicaSet {
        self.select(cx, |peer| peer.requests.has_timed_out_recently(cx))
    }

    /// The peers that have recently let a request time out, and have sent no response of any kind
    /// since that request was sent.
    pub fn unresponsive(&self, cx: &Context) -> ReplicaSet {
        self.select(cx, |peer| {
            peer.requests.unresponsive && peer.requests.has_timed_out_recently(cx)
        })
    }

    /// The peers whose requests have kept timing out for at least `span`, with none answered in
    /// time.
    pub fn slow_for(&self, cx: &Context, span: Duration) -> ReplicaSet {
        self.select(cx, |peer| {
            peer.requests.has_timed_out_recently(cx)
                && peer
                    .requests
                    .late_since
                    .is_some_and(|at| cx.now - at >= span)
        })
    }

    /// Whether requests to so many peers have timed out after `since` that the fault is probably in
    /// this replica's own links.
    pub fn suspects_own_links(&self, cx: &Context, since: Instant) -> bool {
        let timed_out = self.select(cx, |peer| peer.requests.timed_out_at > Some(since));
        cx.members.is_witness_set(timed_out)
    }
}

/// Whether a message that arrived at `heard_at` is newer than the peer timeout. This function is
/// for modules that keep their own record of peers that the failure detector ignores, such as
/// replicas whose disks hold another ledger.
pub fn is_recent(cx: &Context, heard_at: Instant) -> bool {
    cx.now - heard_at < cx.tuning.peer_timeout()
}

/// The nth longest span, counting from 1, or zero if there are too few.
pub(crate) fn nth_longest(nth: usize, spans: impl Iterator<Item = Duration>) -> Duration {
    let mut spans: Vec<_> = spans.collect();
    spans.sort_unstable();
    spans.into_iter().nth_back(nth - 1).unwrap_or_default()
}
