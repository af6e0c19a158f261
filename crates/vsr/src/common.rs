//! The state that all roles share: this replica's identity, its hard state, whether it is still
//! suspect after a restart, and the effects that the caller has yet to take.

use std::time::Duration;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};

use crate::commit::Reached;
use crate::{
    BootId, HardState, Lineage, LogState, Membership, Message, Quorums, Reason, Remnant, Report,
    Stalemate, Timing, TrustLevel, Vouched,
};

/// An action for the caller to carry out. The caller must also keep flushing
/// [`Node::hard_state`](crate::Node::hard_state).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Send a message to these replicas. If the set includes this replica, pass the message to
    /// [`Node::receive`](crate::Node::receive).
    Send(ReplicaSet, Message),
    /// Get an intact copy of the log that ends at this head, from this disk or any peer's, without
    /// changing this replica's own log. Then call [`Node::fetched`](crate::Node::fetched). This
    /// request replaces any earlier fetch.
    Fetch {
        /// The end of the log.
        head: Head,
        /// Whether this is a cold start. If not, only the voters' commit points need be compared with
        /// the log, and its last view need not be read.
        is_cold: bool,
    },
    /// Make this replica's log match the view's (rule 9), truncating it at the first mismatch. A
    /// backup gets the missing blocks from its peers, and a primary from what it fetched.
    InstallView {
        /// The view to install.
        view: View,
        /// The log that the view started from.
        start: Head,
        /// Whether this replica had already installed the view, before a restart. If it had not,
        /// the caller must also truncate any local blocks beyond `start`.
        installed: bool,
        /// The processes that took part in the view change.
        voters: Vec<BootId>,
        /// On the view's primary, the view's lineage. The caller passes it on to the backups.
        lineage: Option<Lineage>,
    },
    /// The current view's log is committed up to this head.
    Commit(Head),

    /// This replica has become the primary.
    Leading {
        /// The new view.
        view: View,
        /// The log that the view starts from.
        start: Head,
        /// Whether the view change had to rely on replicas that had restarted and not yet caught
        /// up, as it does after a power cut to the whole cluster.
        cold_start: bool,
    },
    /// This replica has stopped being the primary.
    Resigned {
        /// The view in which this replica was the primary.
        view: View,
        /// Why it resigned.
        reason: Reason,
    },
    /// This replica has abandoned a view change in which it was the candidate.
    Withdrew {
        /// The view in which this replica would have become the primary.
        view: View,
        /// Why it gave up.
        reason: Reason,
    },
    /// This replica has caught up, in the given view, after a restart. It is no longer suspect, so
    /// its acks now count.
    CaughtUp(View),
    /// The candidate is ignoring the given voter's report, because no intact copy of the log that
    /// it reported could be fetched (rule 8).
    SetAside(ReplicaId),
    /// The candidate can choose no log, and the operator should be told why.
    Stalemate(Stalemate),
}

/// The replicas whose disks are in the middle of slow writes, as far as the caller knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BusyDisks {
    /// Those whose writes are expected to finish.
    pub writing: ReplicaSet,
    /// Whether every majority, whoever leads it, has to wait for a busy disk. A view change would then
    /// not help, so the wait counts toward no timeout of a primary or a candidate.
    pub are_needed: bool,
}

/// The state that a replica keeps whatever its role.
pub(crate) struct Common {
    pub me: ReplicaId,
    pub boot: BootId,
    pub members: Membership,
    /// The sizes of its quorums.
    pub quorums: Quorums,
    pub timing: Timing,
    /// The protocol's own clock. It barely advances while this process is paused or starved of CPU,
    /// so that the replica does not time out its peers because of its own stall.
    pub now: Instant,
    pub hard_state: HardState,
    /// Whether this replica has caught up since it started, so that it counts in quorums. It is
    /// false after every restart (rule 1).
    pub caught_up: bool,
    /// The log that this replica reports while it is empty, if that outranks its own.
    pub remnant: Option<Remnant>,
    /// The highest view that any peer has mentioned. This replica campaigns only for a higher one.
    pub seen: View,
    /// A view, and the replica that its primary has chosen to lead the next.
    pub successor: Option<(View, ReplicaId)>,
    /// Whether this process has skipped the views that an earlier one may have led.
    pub has_skipped_views: bool,
    /// How many times this replica has resigned, abandoned a view change or received a pre-vote too
    /// late, since it last saw a view commit. The timeouts grow with this count.
    pub failed_view_changes: u32,
    /// How many times this replica has resigned for lack of progress, since it last saw a view
    /// commit a new batch. As the primary, it keeps the count until batches commit promptly.
    pub stalled_views: u32,
    pub busy_disks: BusyDisks,
    /// An amount that is added to the election timeout and to the timeouts of a view change. The
    /// caller's failure detector sets it while the whole cluster keeps stalling.
    pub extra_timeout: Duration,
    /// A wait that is shorter than the full timeout, which the caller sets while the network is
    /// steady. If it is set, a backup starts a pre-vote once the primary has been silent this long.
    pub suspicion_timeout: Option<Duration>,
    pub effects: Vec<Effect>,
}

impl Common {
    /// Whether this replica has a seat. If not, it is a standby.
    pub fn is_voter(&self) -> bool {
        self.members.voters().contains(self.me)
    }

    /// Every voter but this replica.
    pub fn peers(&self) -> ReplicaSet {
        self.members.voters().without(self.me)
    }

    /// Queues a message to one replica.
    pub fn send(&mut self, to: ReplicaId, message: Message) {
        self.broadcast(ReplicaSet::NONE.with(to), message);
    }

    /// Queues a message to several replicas.
    pub fn broadcast(&mut self, to: ReplicaSet, message: Message) {
        if !to.is_empty() {
            self.effects.push(Effect::Send(to, message));
        }
    }

    /// Whether this replica may ack what it holds.
    pub fn may_ack(&self, log_state: &LogState) -> bool {
        self.caught_up && !log_state.withholds_acks
    }

    /// What this replica has durably acked and recorded in `view`.
    pub fn reached(&self, view: View, log_state: &LogState) -> Reached {
        Reached {
            ack: log_state.held_in(view).filter(|_| self.may_ack(log_state)),
            recorded: log_state.durable.recorded,
        }
    }

    /// Tells the other backups of `view` how far this replica has got.
    pub fn tell_backups(&mut self, view: View, Reached { ack, recorded }: Reached) {
        let backups = self.peers().without(self.members.primary_of(view));
        self.broadcast(
            backups,
            Message::Reached {
                view,
                ack,
                recorded,
            },
        );
    }

    /// The timeout for one step of a view change, including `extra_timeout`. See
    /// `Timing::step_timeout` for how failed view changes lengthen it.
    pub fn step_timeout(&self) -> Duration {
        self.timeout_for_steps(1)
    }

    /// The timeout for several steps of a view change.
    pub fn timeout_for_steps(&self, steps: u32) -> Duration {
        self.timing.step_timeout(self.failed_view_changes) * steps + self.extra_timeout
    }

    /// Raises the view in the hard state. The caller flushes the hard state later, and the replica
    /// sends no promise for the view until then.
    pub fn set_view(&mut self, view: View) {
        assert!(view >= self.hard_state.view);
        self.hard_state.view = view;
        self.seen = self.seen.max(view);
    }

    /// How far this replica's account of its own log can be trusted.
    pub fn trust_level(&self) -> TrustLevel {
        match (self.caught_up, self.hard_state.lost_state) {
            (true, _) => TrustLevel::CaughtUp,
            (false, true) => self
                .hard_state
                .max_acked_blocks
                .map_or(TrustLevel::Empty, |max_acked_blocks| TrustLevel::Unsure {
                    max_acked_blocks,
                }),
            (false, false) => TrustLevel::Suspect,
        }
    }

    /// This replica's report for a view change. Returns `None` until the promise of the view is
    /// flushed and no write to the log is pending (rule 5), since the reported head could otherwise
    /// still change.
    pub fn report(&self, log_state: &LogState) -> Option<Report> {
        (log_state.quiet && log_state.durable.hard_state == self.hard_state)
            .then(|| self.durable_report(log_state))
    }

    /// What the disk holds now.
    pub fn durable_report(&self, log_state: &LogState) -> Report {
        let trust_level = self.trust_level();
        let (mut log_view, mut head) = log_state.durable.reported();
        if let Some(remnant) = self.remnant
            && trust_level == TrustLevel::Empty
            && remnant.rank() > (log_view, head.blocks)
        {
            log_view = remnant.log_view;
            // A replica that has skipped to a checkpoint knows of commits beyond its old blocks.
            // Those blocks may be pruned everywhere else, or have been abandoned.
            let committed = log_state.commit.min(head);
            let is_longer = remnant.head.blocks > committed.blocks;
            head = if is_longer { remnant.head } else { committed };
        }
        let commit = log_state.commit.max(self.hard_state.vouched_commit());
        Report {
            boot: self.boot,
            trust_level,
            log_view,
            head,
            // A full disk may have refused blocks that the other replicas have committed.
            commit: commit.min(head),
        }
    }

    /// Asks the caller to make the log match a view's.
    pub fn request_install(
        &mut self,
        view: View,
        start: Head,
        voters: &[BootId],
        lineage: Option<Lineage>,
    ) {
        self.effects.push(Effect::InstallView {
            view,
            start,
            installed: self.hard_state.log_view == view,
            voters: voters.to_vec(),
            lineage,
        });
    }

    /// Raises the log view once the view's starting log is flushed (rule 9). If it were raised
    /// sooner, a half-copied log could outrank a complete one in the next view change. A replica
    /// that has no room for that log vouches for it instead.
    pub fn install(&mut self, view: View, start: Head, log_state: &LogState) {
        if log_state
            .matched_in(view)
            .is_some_and(|matched| matched.flushed.blocks >= start.blocks)
        {
            self.hard_state.log_view = view;
            self.hard_state.vouched = None;
        } else if log_state.overflowed == Some(view) && self.hard_state.log_view < view {
            self.hard_state.vouched = Some(Vouched {
                view,
                head: start,
                commit: self.hard_state.vouched_commit(),
            });
        }
    }

    /// Marks this replica as caught up, and so no longer suspect, once `log_state.checked` is true
    /// and the replica durably holds the view's log up to the head `proof` (rules 10 and 11). If
    /// the hard state has `lost_state` set, this clears the flag first, and the replica stays
    /// suspect until that change is flushed.
    pub fn mark_caught_up(&mut self, view: View, proof: Head, log_state: &LogState) {
        if self.caught_up
            || !log_state.checked
            || log_state
                .held_in(view)
                .is_none_or(|held| held.blocks < proof.blocks)
        {
            return;
        }
        self.hard_state.lost_state = false;
        self.hard_state.max_acked_blocks = None;
        if !log_state.durable.hard_state.lost_state {
            self.caught_up = true;
            self.effects.push(Effect::CaughtUp(view));
        }
    }
}

/// Paces the repeats of a message that has not been answered, since any message may be lost.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RetryTimer {
    next: Instant,
}

impl RetryTimer {
    /// Returns true at the first call, and then once in each heartbeat period.
    pub fn fires(&mut self, common: &Common) -> bool {
        let due = common.now >= self.next;
        if due {
            self.next = common.now + common.timing.heartbeat;
        }
        due
    }

    /// When the timer will next fire.
    pub fn next(self) -> Instant {
        self.next
    }
}
