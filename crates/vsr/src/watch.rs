//! Noticing that there is no primary, and finding out whether others agree before disturbing anyone.
//!
//! Raising the view deposes whoever leads, so a replica does it only with a majority's support: the
//! pre-vote. One that is merely deaf, slow or just restarted can canvass for ever and do no harm.
//! Replicas stand in turn after the last leader, so there is usually one candidate.

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};

use crate::seat::{Repeater, Seat};
use crate::{Local, Message};

/// How many timeouts a reluctant replica gives the others.
const RELUCTANCE: u32 = 6;

pub(crate) struct Watch {
    /// When the primary or candidate that we are waiting on will have been silent too long.
    lapses_at: Instant,
    /// When we last heard from the primary of a started view, if that is whom we are waiting on.
    primary_heard_at: Option<Instant>,
    /// Since when the primary's heartbeats have said that it hears no majority.
    isolated_since: Option<Instant>,
    /// When this replica was last seen to be loading its state. Its turn is counted from no earlier.
    loading_at: Instant,
    /// We support others meanwhile, but do not stand.
    stands_back_until: Instant,
    canvass: Repeater,
    /// When we sent the canvass that each peer last supported, and how much it knew to be committed.
    support: [Option<(Instant, Head)>; ReplicaId::LIMIT as usize],
}

impl Watch {
    pub fn lapsed(seat: &Seat) -> Self {
        Self {
            lapses_at: seat.now,
            primary_heard_at: None,
            isolated_since: None,
            loading_at: Instant(0),
            stands_back_until: seat.now,
            canvass: Repeater::default(),
            support: Default::default(),
        }
    }

    pub fn hear_leader(&mut self, seat: &Seat) {
        *self = Self { lapses_at: seat.now + seat.timing.timeout + seat.slack, ..Self::lapsed(seat) };
    }

    /// Like [`hear_leader`](Self::hear_leader), for a primary. Unlike a candidate, it may be suspected early.
    pub fn hear_primary(&mut self, seat: &Seat) {
        // A pre-vote against an isolated primary goes on, although that primary is still heard.
        if self.isolated_since.is_none() {
            *self = Self::lapsed(seat);
        }
        self.lapses_at = seat.now + seat.timing.timeout + seat.slack;
        self.primary_heard_at = Some(seat.now);
    }

    /// Takes a heartbeat, which also says whether the primary is `isolated`.
    pub fn hear_heartbeat(&mut self, seat: &Seat, isolated: bool) {
        self.isolated_since = isolated.then(|| self.isolated_since.unwrap_or(seat.now));
        self.hear_primary(seat);
    }

    pub fn lose_leader(&mut self, seat: &Seat) {
        self.lapses_at = self.lapses_at.min(seat.now);
    }

    /// After our own attempt has failed. One that we cannot hear may do better, if we let it finish.
    pub fn stand_back(&mut self, seat: &Seat) {
        self.stands_back_until = seat.now + seat.timing.timeout * seat.setbacks.min(RELUCTANCE);
    }

    pub fn has_lapsed(&self, seat: &Seat) -> bool {
        seat.now >= self.lapses_at
    }

    /// A little sooner than we would stand ourselves, as the last heartbeat reached some before others.
    /// The margin for an early suspicion is smaller, or the gap between two heartbeats would be enough.
    pub fn would_support(&self, seat: &Seat) -> bool {
        let heartbeat = seat.timing.heartbeat;
        seat.now + heartbeat >= self.lapses_at || seat.now + heartbeat / 4 >= self.suspects_at(seat)
    }

    pub fn on_support(&mut self, seat: &mut Seat, from: ReplicaId, sent: Instant, view: View, commit: Head) {
        seat.seen = seat.seen.max(view);
        // On links this slow nobody would ever stand, and so nobody would fail and learn to wait longer.
        if self.has_lapsed(seat) && seat.now - sent >= seat.patience() {
            seat.setbacks = seat.setbacks.saturating_add(1);
        }
        self.support[from.index()] = Some((sent, commit));
    }

    /// Canvasses when it is our turn, and says when a majority is behind us.
    pub fn should_stand(&mut self, seat: &mut Seat, local: &Local) -> bool {
        if local.loading {
            self.loading_at = seat.now;
        }
        if seat.now < self.turn_at(seat, local) {
            return false;
        }
        let fresh = |peer: &ReplicaId| {
            self.support[peer.index()].is_some_and(|(sent, _)| seat.now - sent < seat.patience())
        };
        let supporters: ReplicaSet = seat.peers().iter().filter(fresh).collect();
        let outrun = |peer: ReplicaId| {
            self.support[peer.index()].is_some_and(|(_, commit)| too_far(seat, local, commit))
        };
        if supporters.len() + 1 >= seat.quorums.majority() && !supporters.iter().any(outrun) {
            return true;
        }
        if self.canvass.fires(seat) {
            seat.broadcast(seat.peers(), Message::Canvass { asker: seat.boot, sent: seat.now.0 });
        }
        false
    }

    pub fn deadline(&self, seat: &Seat, local: &Local) -> Instant {
        self.turn_at(seat, local).max(self.canvass.next())
    }

    /// When we begin to want another primary.
    fn suspects_at(&self, seat: &Seat) -> Instant {
        let silent_at = self.primary_heard_at.zip(seat.suspicion_timeout).map(|(at, timeout)| at + timeout);
        silent_at.into_iter().chain(self.isolated_since).fold(self.lapses_at, Instant::min)
    }

    fn turn_at(&self, seat: &Seat, local: &Local) -> Instant {
        // It could answer nothing yet, and would have to make way for whichever replica finishes first.
        if local.loading && !seat.peers().is_empty() {
            return Instant(u64::MAX);
        }
        let turn = seat.quorums.turn(seat.quorums.owner(seat.oath.view), seat.me);
        // Until its own disk has caught up it could make no promise to itself, and that disk may have hung.
        let is_unready = !local.quiet || local.durable.oath.view != seat.oath.view;
        let reluctance =
            if (local.reluctant || is_unready) && !seat.peers().is_empty() { RELUCTANCE } else { 0 };
        let from = self.suspects_at(seat).max(self.stands_back_until) + seat.timing.timeout * reluctance;
        from.max(self.loading_at) + seat.timing.heartbeat * u32::from(turn)
    }
}

/// Whether leading would mean fetching so much that a replica which already has it should lead instead.
pub(crate) fn too_far(seat: &Seat, local: &Local, commit: Head) -> bool {
    commit.blocks > local.durable.head.blocks.saturating_add(seat.timing.reach)
}
