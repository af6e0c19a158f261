//! What a replica carries from role to role: who it is, what it has sworn, and whether it counts.

use std::time::Duration;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};

use crate::{BootId, HardState, LogState, Message, Quorums, Reason, Report, Timing, TrustLevel};

/// What the owner must do. It must also keep [`Node::hard_state`](crate::Node::hard_state) flushed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// The set may include this replica, which then receives the message like any other.
    Send(ReplicaSet, Message),
    /// Get an intact copy of the log that ends here, from this disk or any other, without changing
    /// this replica's own; then call [`Node::fetched`](crate::Node::fetched). It replaces any
    /// earlier fetch.
    Fetch(Head),
    /// Rule 9: make the log that of this view. Truncate at the first mismatch and, unless the view
    /// is `installed` already, beyond `start`. A primary copies from what it fetched.
    InstallView {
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

pub(crate) struct Common {
    pub me: ReplicaId,
    pub boot: BootId,
    pub quorums: Quorums,
    pub timing: Timing,
    /// Time spent running. It stands nearly still while the process is frozen or starved, so that a
    /// replica never blames its peers for a silence of its own.
    pub now: Instant,
    pub hard_state: HardState,
    /// Rule 1: false at every boot.
    pub confirmed: bool,
    /// The highest view heard of.
    pub seen: View,
    /// View changes in a row that have come to nothing.
    pub failed_view_changes: u32,
    /// Added to the wait for a silent peer, while silences keep turning out to mean nothing.
    pub extra_timeout: Duration,
    /// If set, the working view is given up after this much silence, which is less than the
    /// timeout.
    pub suspicion_timeout: Option<Duration>,
    pub effects: Vec<Effect>,
}

impl Common {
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

    /// The timeout for a step of a view change. It grows until the slowest disks and links can meet
    /// it.
    pub fn patience(&self) -> Duration {
        self.timeout_for(1)
    }

    pub fn timeout_for(&self, steps: u32) -> Duration {
        self.timing.step_timeout(self.failed_view_changes) * steps + self.extra_timeout
    }

    pub fn set_view(&mut self, view: View) {
        assert!(view >= self.hard_state.view);
        self.hard_state.view = view;
        self.seen = self.seen.max(view);
    }

    pub fn trust_level(&self) -> TrustLevel {
        match (self.confirmed, self.hard_state.empty) {
            (true, _) => TrustLevel::Confirmed,
            (false, true) => self
                .hard_state
                .ceiling
                .map_or(TrustLevel::Empty, |ceiling| TrustLevel::Unsure { ceiling }),
            (false, false) => TrustLevel::Suspect,
        }
    }

    /// Rule 5: there is nothing to report until the promise is flushed and the log has come to
    /// rest.
    pub fn report(&self, log_state: &LogState) -> Option<Report> {
        let trust_level = self.trust_level();
        let (log_view, head) = (self.hard_state.log_view, log_state.durable.head);
        let report = Report {
            boot: self.boot,
            trust_level,
            log_view,
            head,
            commit: log_state.commit,
        };
        (log_state.quiet && log_state.durable.hard_state == self.hard_state).then_some(report)
    }

    pub fn copy(&mut self, view: View, start: Head) {
        self.effects.push(Effect::InstallView {
            view,
            start,
            installed: self.hard_state.log_view == view,
        });
    }

    /// Rule 9: the log view is raised last, so that a half-copied log never outranks a whole one.
    pub fn install(&mut self, view: View, start: Head, log_state: &LogState) {
        if log_state
            .matched_in(view)
            .is_some_and(|matched| matched.flushed.blocks >= start.blocks)
        {
            self.hard_state.log_view = view;
        }
    }

    /// Rules 10 and 11 end alike: the replica counts once it durably holds the view's log through
    /// `proof`.
    pub fn confirm(&mut self, view: View, proof: Head, log_state: &LogState) {
        if self.confirmed
            || !log_state.checked
            || log_state
                .held_in(view)
                .is_none_or(|held| held.blocks < proof.blocks)
        {
            return;
        }
        self.hard_state.empty = false;
        self.hard_state.ceiling = None;
        if !log_state.durable.hard_state.empty {
            self.confirmed = true;
            self.effects.push(Effect::Confirmed(view));
        }
    }
}

/// Something that is said again until it is answered, as any message may be lost.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RetryTimer {
    next: Instant,
}

impl RetryTimer {
    /// True at once, and then once in each heartbeat.
    pub fn fires(&mut self, common: &Common) -> bool {
        let due = common.now >= self.next;
        if due {
            self.next = common.now + common.timing.heartbeat;
        }
        due
    }

    pub fn next(self) -> Instant {
        self.next
    }
}
