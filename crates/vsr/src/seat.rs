//! What a replica carries from role to role: who it is, what it has sworn, and whether it counts.

use std::time::Duration;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};

use crate::{BootId, Local, Message, Oath, Quorums, Reason, Report, Standing};

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub heartbeat: Duration,
    /// The silence after which a peer is given up on.
    pub timeout: Duration,
    /// How long a candidate waits for better witnesses before it trusts suspects.
    pub grace: Duration,
    /// The least time between two rounds of vouching for reads.
    pub read_gap: Duration,
    /// If every round takes this long, backups count acks too.
    pub far: Duration,
    /// How many timeouts must go by with no quicker round before they do.
    pub far_after_timeouts: u32,
    /// A replica whose log is this many blocks short of what is committed leaves the lead to others.
    pub reach: u64,
}

/// What the owner must do. It must also keep [`Node::oath`](crate::Node::oath) flushed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// The set may include this replica, which then receives the message like any other.
    Send(ReplicaSet, Message),
    /// Get an intact copy of the log that ends here, from this disk or any other, without changing this
    /// replica's own; then call [`Node::fetched`](crate::Node::fetched). It replaces any earlier fetch.
    Fetch(Head),
    /// Rule 9: make the log that of this view. Truncate at the first mismatch and, unless the view is
    /// `installed` already, beyond `start`. A primary copies from what it fetched.
    Copy {
        view: View,
        start: Head,
        installed: bool,
    },
    /// The log of the view being copied is committed this far.
    Commit(Head),

    Leading {
        view: View,
        start: Head,
        cold_start: bool,
    },
    Resigned {
        view: View,
        reason: Reason,
    },
    /// This replica stood for the view, and has given up before leading it.
    Withdrew {
        view: View,
        reason: Reason,
    },
    Confirmed(View),
    SetAside(ReplicaId),
}

pub(crate) struct Seat {
    pub me: ReplicaId,
    pub boot: BootId,
    pub quorums: Quorums,
    pub timing: Timing,
    /// Time spent running. It stands nearly still while the process is frozen or starved, so that a
    /// replica never blames its peers for a silence of its own.
    pub now: Instant,
    pub oath: Oath,
    /// Rule 1: false at every boot.
    pub confirmed: bool,
    /// The highest view heard of.
    pub seen: View,
    /// View changes in a row that have come to nothing.
    pub setbacks: u32,
    /// Added to the wait for a silent peer, while silences keep turning out to mean nothing.
    pub slack: Duration,
    /// If set, the working view is given up after this much silence, which is less than the timeout.
    pub suspicion_timeout: Option<Duration>,
    pub effects: Vec<Effect>,
}

impl Seat {
    pub fn peers(&self) -> ReplicaSet {
        self.quorums.everyone().without(self.me)
    }

    pub fn send(&mut self, to: ReplicaId, message: Message) {
        self.broadcast(ReplicaSet::NONE.with(to), message);
    }

    pub fn broadcast(&mut self, to: ReplicaSet, message: Message) {
        if !to.is_empty() {
            self.effects.push(Effect::Send(to, message));
        }
    }

    /// The timeout for a step of a view change. It grows until the slowest disks and links can meet it.
    pub fn patience(&self) -> Duration {
        self.patience_for(1)
    }

    pub fn patience_for(&self, steps: u32) -> Duration {
        self.timing.timeout * (1 << (self.setbacks / 2).min(4)) * steps + self.slack
    }

    pub fn swear(&mut self, view: View) {
        assert!(view >= self.oath.view);
        self.oath.view = view;
        self.seen = self.seen.max(view);
    }

    pub fn standing(&self) -> Standing {
        match (self.confirmed, self.oath.empty) {
            (true, _) => Standing::Confirmed,
            (false, true) => {
                self.oath.ceiling.map_or(Standing::Empty, |ceiling| Standing::Unsure { ceiling })
            }
            (false, false) => Standing::Suspect,
        }
    }

    /// Rule 5: there is nothing to report until the promise is flushed and the log has come to rest.
    pub fn report(&self, local: &Local) -> Option<Report> {
        let standing = self.standing();
        let (log_view, head) = (self.oath.log_view, local.durable.head);
        let report = Report { boot: self.boot, standing, log_view, head, commit: local.commit };
        (local.quiet && local.durable.oath == self.oath).then_some(report)
    }

    pub fn copy(&mut self, view: View, start: Head) {
        self.effects.push(Effect::Copy { view, start, installed: self.oath.log_view == view });
    }

    /// Rule 9: the log view is raised last, so that a half-copied log never outranks a whole one.
    pub fn install(&mut self, view: View, start: Head, local: &Local) {
        if local.matched_in(view).is_some_and(|matched| matched.flushed.blocks >= start.blocks) {
            self.oath.log_view = view;
        }
    }

    /// Rules 10 and 11 end alike: the replica counts once it durably holds the view's log through `proof`.
    pub fn confirm(&mut self, view: View, proof: Head, local: &Local) {
        if self.confirmed
            || !local.checked
            || local.held_in(view).is_none_or(|held| held.blocks < proof.blocks)
        {
            return;
        }
        self.oath.empty = false;
        self.oath.ceiling = None;
        if !local.durable.oath.empty {
            self.confirmed = true;
            self.effects.push(Effect::Confirmed(view));
        }
    }
}

/// Something that is said again until it is answered, as any message may be lost.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Repeater {
    next: Instant,
}

impl Repeater {
    /// True at once, and then once in each heartbeat.
    pub fn fires(&mut self, seat: &Seat) -> bool {
        let due = seat.now >= self.next;
        if due {
            self.next = seat.now + seat.timing.heartbeat;
        }
        due
    }

    pub fn next(self) -> Instant {
        self.next
    }
}
