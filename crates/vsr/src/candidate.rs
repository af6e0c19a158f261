//! The candidate's side of a view change. The candidate is the replica that will be the new view's
//! primary, which is determined by the view number.
//!
//! 1. It collects `DoViewChange` reports from a majority, and waits for more until the reports can
//!    be trusted (rules 3 and 6).
//! 2. It fetches the logs that [`choose`] asks for, until that has chosen one (rule 8).
//! 3. In a second round, `ConfirmViewChange`, it asks every voter whether the voter's report is
//!    still true (rule 7).
//!
//! The candidate writes only its own promise to its disk, so it can give up at any point.
//!
//! The numbered rules are in `docs/design/protocol.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};

use crate::common::{Common, RetryTimer};
use crate::config::{
    FAILURES_BEFORE_LONG_FETCH, FETCH_STEPS, MAX_VOUCHED_BLOCKS, PROMISE_TIMEOUTS, SKIPPED_VIEWS,
};
use crate::election_timer::is_too_far_behind;
use crate::{
    Availability, BootId, Choice, Effect, Evidence, Fetched, Findings, Lineage, LogState, Logs,
    Message, Reason, Report, Stalemate, StartName, TrustLevel, choose,
};

/// One attempt at a view change.
pub(crate) struct Candidate {
    pub view: View,
    began: Instant,
    reports: BTreeMap<ReplicaId, Report>,
    /// When the last report arrived. The second round's timeout is extended by the time that the
    /// slowest voter took to answer the first round.
    last_promise_at: Instant,
    /// How long a majority took to promise, once one has.
    majority_took: Option<Duration>,
    pub findings: Findings,
    /// The last doubt that the caller was told of.
    stalemate: Option<Stalemate>,
    stage: Stage,
    /// When the current stage began.
    since: Instant,
    /// The last time at which the view change was held up by a slow disk.
    awaited_disk_at: Option<Instant>,
    retry_timer: RetryTimer,
}

#[derive(PartialEq)]
enum Stage {
    /// Waiting for enough reports.
    Gathering,
    /// Fetching the log that ends at this head.
    Fetching(Head),
    /// The second round: waiting for the `pending` voters to answer `ConfirmViewChange`. A new
    /// voter's `DoViewChange` is ignored at this stage.
    Confirming {
        election: Election,
        pending: ReplicaSet,
    },
    /// The chosen log does not continue this replica's committed log.
    Forked,
}

/// The state of a view change after a poll.
pub(crate) enum ViewChangeResult {
    Undecided,
    Failed(Reason),
    Elected(Election),
}

/// The outcome of a successful view change.
#[derive(Clone, PartialEq)]
pub(crate) struct Election {
    /// The log that the view starts from.
    pub start: Head,
    /// The highest commit point in any report.
    pub commit: Head,
    /// The boot IDs of the voters and the candidate.
    pub counted: Vec<BootId>,
    /// Whether too few of the voters had caught up since their last restart, so that the choice of
    /// log relied on suspect replicas.
    pub cold_start: bool,
    /// The cold starts that the view descends from, including itself if it is one.
    pub lineage: Lineage,
    /// How long a majority took to promise, if that was over the timeout.
    pub late_promises: Option<Duration>,
}

impl Candidate {
    /// Starts a view change for the next view in which this replica would be the primary.
    pub fn campaign(common: &mut Common) -> Self {
        let view = common
            .members
            .next_view(common.seen.max(common.hard_state.view), common.me);
        common.set_view(view);
        Self {
            view,
            began: common.now,
            reports: BTreeMap::new(),
            last_promise_at: common.now,
            majority_took: None,
            findings: Findings::default(),
            stalemate: None,
            stage: Stage::Gathering,
            since: common.now,
            awaited_disk_at: None,
            retry_timer: RetryTimer::default(),
        }
    }

    /// Records a voter's `DoViewChange` report. The report is ignored if the voter has already
    /// reported, or if the second round has begun.
    pub fn on_do_view_change(&mut self, common: &Common, from: ReplicaId, report: Report) {
        if !matches!(self.stage, Stage::Confirming { .. }) && !self.reports.contains_key(&from) {
            self.reports.insert(from, report);
            self.last_promise_at = common.now;
            if self.has_majority(common) {
                self.majority_took.get_or_insert(common.now - self.began);
            }
            self.findings.forget_examined();
        }
    }

    /// Records a voter's answer in the second round. Returns false if the voter's report has
    /// changed since the first round, in which case the view change must be abandoned.
    pub fn on_confirm_view_change_ok(&mut self, from: ReplicaId, report: Report) -> bool {
        let Stage::Confirming { pending, .. } = &mut self.stage else {
            return true;
        };
        *pending = pending.without(from);
        self.reports.get(&from).is_none_or(|first| *first == report)
    }

    /// Handles the result of a fetch. The second round begins if that log is now the choice. If no
    /// intact copy of it could be had, the reports of it are set aside (rule 8).
    pub fn on_fetched(&mut self, common: &mut Common, fetched: Fetched) {
        let head = fetched.head();
        if self.stage != Stage::Fetching(head) {
            return;
        }
        let is_whole = matches!(fetched, Fetched::Whole(_));
        let holders = self.reports.iter().filter(|(_, it)| it.head == head);
        // An empty replica may only have guessed the hash of its last block.
        let is_guess = (holders.clone()).all(|(_, it)| it.trust_level == TrustLevel::Empty);
        match fetched {
            Fetched::Whole(examined) => self.findings.add(examined),
            Fetched::Apart(examined) if !is_guess => self.findings.add(examined),
            Fetched::Apart(_) | Fetched::Unobtainable(_) => {
                self.findings.set_aside(head);
                let effects = holders.map(|(&holder, _)| Effect::SetAside(holder));
                common.effects.extend(effects);
            }
        }
        let stage = match self.choose(common) {
            Choice::Start { head: chosen, .. } if chosen == head && !is_whole => Stage::Forked,
            Choice::Start {
                head: chosen,
                lineage,
                is_cold,
            } if chosen == head => {
                self.retry_timer = RetryTimer::default();
                let voters: ReplicaSet = self.reports.keys().copied().collect();
                Stage::Confirming {
                    election: self.election(common, head, lineage, is_cold),
                    pending: voters.without(common.me),
                }
            }
            _ => Stage::Gathering,
        };
        self.enter(common, stage);
    }

    /// Moves to the next stage if it can, and repeats the requests that are due.
    pub fn poll(&mut self, common: &mut Common, log_state: &LogState) -> ViewChangeResult {
        if let Some(report) = common.report(log_state) {
            self.on_do_view_change(common, common.me, report);
        }
        // A commit point may be in no replica's log, but only in overflow areas. Every candidate is
        // then behind it, and one of them must fetch those blocks.
        let mut commit = self.commit();
        if common.failed_view_changes >= FAILURES_BEFORE_LONG_FETCH {
            commit.blocks = commit.blocks.saturating_sub(MAX_VOUCHED_BLOCKS);
        }
        if is_too_far_behind(common, log_state, commit) {
            return ViewChangeResult::Failed(Reason::TooFarBehind);
        }
        // If earlier attempts have failed on a slow disk, the view will need the back-off too. Late
        // promises show such a disk even if no report of it arrives.
        let needs_slow_disk = self.awaits_disk(common) || self.late_promises(common).is_some();
        if common.failed_view_changes > 0 && needs_slow_disk {
            common.stalled_views = common.stalled_views.max(1);
        }
        match &self.stage {
            Stage::Gathering => self.gather(common),
            Stage::Confirming { election, pending } if pending.is_empty() => {
                return self.conclude(common, log_state, election.clone());
            }
            _ => {}
        }
        if self.awaits_disk(common) {
            self.awaited_disk_at = Some(common.now);
        }
        let is_excused = self
            .awaited_disk_at
            .is_some_and(|at| common.now - at < common.step_timeout());
        if common.now >= self.gives_up_at(common) && !is_excused {
            return ViewChangeResult::Failed(match self.stage {
                Stage::Gathering if self.stalemate.is_none() => Reason::TooFewPromises,
                Stage::Gathering | Stage::Forked => Reason::ForkedLog,
                Stage::Fetching(_) => Reason::FetchTimeout,
                Stage::Confirming { .. } => Reason::ConfirmTimeout,
            });
        }
        if self.retry_timer.fires(common) {
            // Send `StartViewChange` again even to voters that have answered, since it restarts
            // their election timers.
            let asker = common.boot;
            let view = self.view;
            let pending = if let Stage::Confirming { pending, .. } = self.stage {
                pending
            } else {
                ReplicaSet::NONE
            };
            common.broadcast(pending, Message::ConfirmViewChange { asker, view });
            common.broadcast(
                common.peers().minus(pending),
                Message::StartViewChange { asker, view },
            );
        }
        ViewChangeResult::Undecided
    }

    /// The report of each replica that has promised, including this one.
    pub fn reports(&self) -> Vec<(ReplicaId, Report)> {
        self.reports.clone().into_iter().collect()
    }

    /// When the requests are next repeated.
    pub fn deadline(&self) -> Instant {
        self.retry_timer.next()
    }

    /// Acts on what the reports allow so far.
    fn gather(&mut self, common: &mut Common) {
        match self.choose(common) {
            Choice::TooFew => {}
            Choice::Start { .. } | Choice::Examine(_) if self.may_reuse_view(common) => {
                common.has_skipped_views = true;
                let skipped = SKIPPED_VIEWS + common.boot.0 % SKIPPED_VIEWS;
                common.seen = common.seen.max(View(self.view.0.saturating_add(skipped)));
                *self = Self::campaign(common);
            }
            Choice::Start { head, .. } | Choice::Examine(head) => {
                let is_cold = self.is_cold(common);
                common.effects.push(Effect::Fetch { head, is_cold });
                self.enter(common, Stage::Fetching(head));
            }
            Choice::Doubt(doubt) => {
                let stalemate = Stalemate {
                    view: self.view,
                    doubt,
                    witnesses: self.findings.witnesses(common.quorums, &self.reports),
                    is_confirmed: false,
                };
                if self.stalemate.as_ref() != Some(&stalemate) {
                    self.stalemate = Some(stalemate.clone());
                    common.effects.push(Effect::Stalemate(stalemate));
                }
            }
        }
    }

    fn choose(&self, common: &Common) -> Choice {
        if !self.has_majority(common) {
            return Choice::TooFew;
        }
        let all_heard = self.reports.len() == common.members.voters().len();
        let mut held = common.members.voters().minus(self.findings.vacant).iter();
        let has_every_holder = held.all(|seat| self.reports.contains_key(&seat));
        let evidence = Evidence {
            witnesses: &self.findings.witnesses(common.quorums, &self.reports),
            logs: &self.findings,
            is_grace_over: all_heard || common.now >= self.began + common.timing.grace,
            has_every_answer: has_every_holder && !self.findings.has_silent_peer,
            accepted: self.findings.accepted,
        };
        let choice = choose(common.quorums, &evidence);
        self.findings.screen(choice, common.quorums, &self.reports)
    }

    /// Whether the reports that are not set aside are too few to settle the choice by themselves.
    fn is_cold(&self, common: &Common) -> bool {
        let usable = self.reports.iter().filter(|&(&voter, report)| {
            self.findings.availability(report.head) != Availability::Unobtainable
                && !self.findings.unchecked.contains(voter)
        });
        let trust_levels = usable.map(|(_, report)| report.trust_level);
        !common.quorums.trust(trust_levels, false)
    }

    /// Whether an earlier process of this replica may have led this view. That is so if the choice
    /// rests on a bare majority (rule 3): one of its disks may be old, and the view's other voters
    /// may be the empty ones. The candidate then moves on to a far later view, once in its life.
    fn may_reuse_view(&self, common: &Common) -> bool {
        let remembered = self.reports.values().map(|it| match it.trust_level {
            TrustLevel::Unsure { .. } => TrustLevel::Suspect,
            other => other,
        });
        !common.has_skipped_views && !common.quorums.trust(remembered, true)
    }

    /// The outcome of the view change, if its second round succeeds.
    fn election(
        &self,
        common: &Common,
        start: Head,
        mut lineage: Lineage,
        cold_start: bool,
    ) -> Election {
        if cold_start {
            lineage.begin(StartName {
                view: self.view,
                candidate: common.boot,
            });
        }
        Election {
            start,
            commit: self.commit(),
            counted: self.reports.values().map(|report| report.boot).collect(),
            cold_start,
            lineage,
            late_promises: self.late_promises(common),
        }
    }

    /// Finishes the view change. Fails if this replica's own report has changed since the first round.
    fn conclude(
        &self,
        common: &Common,
        log_state: &LogState,
        election: Election,
    ) -> ViewChangeResult {
        if common.report(log_state) != self.reports.get(&common.me).copied() {
            return ViewChangeResult::Failed(Reason::ReportChanged);
        }
        ViewChangeResult::Elected(election)
    }

    fn has_majority(&self, common: &Common) -> bool {
        common
            .members
            .is_majority(self.reports.keys().copied().collect())
            && self.reports.contains_key(&common.me)
    }

    fn commit(&self) -> Head {
        self.reports
            .values()
            .map(|report| report.commit)
            .fold(Head::GENESIS, Head::max)
    }

    /// Whether the view change is waiting for a slow disk that another candidate would need too. A
    /// cold start may need more reports than a majority's.
    fn awaits_disk(&self, common: &Common) -> bool {
        let disks = common.busy_disks;
        let owes_report = |voter| !self.reports.contains_key(&voter);
        match self.stage {
            Stage::Forked => false,
            Stage::Gathering if self.has_majority(common) => disks.writing.iter().any(owes_report),
            Stage::Gathering => disks.are_needed || self.awaits_unreported_disk(common),
            Stage::Fetching(_) | Stage::Confirming { .. } => disks.are_needed,
        }
    }

    /// Whether a majority has taken this view after a failed attempt, and a peer among them has yet to flush
    /// its promise. Another attempt would only give that disk one more promise to write.
    fn awaits_unreported_disk(&self, common: &Common) -> bool {
        let in_view = self.findings.in_view;
        common.failed_view_changes > 0
            && common.now - self.began < common.timing.timeout * PROMISE_TIMEOUTS
            && common.members.is_majority(in_view.with(common.me))
            && in_view.iter().any(|it| !self.reports.contains_key(&it))
    }

    fn late_promises(&self, common: &Common) -> Option<Duration> {
        self.majority_took.filter(|&it| it > common.timing.timeout)
    }

    /// When the current stage times out. If a majority has reported but the reports cannot be
    /// trusted yet, the timeout for gathering starts only when the grace period ends.
    fn gives_up_at(&self, common: &Common) -> Instant {
        match self.stage {
            Stage::Gathering if self.has_majority(common) => {
                self.since.max(self.began + common.timing.grace) + common.step_timeout()
            }
            Stage::Gathering => self.since + common.step_timeout(),
            Stage::Confirming { .. } => {
                self.since + common.step_timeout() + (self.last_promise_at - self.began)
            }
            Stage::Fetching(_) => self.since + common.timeout_for_steps(FETCH_STEPS),
            Stage::Forked => self.since,
        }
    }

    fn enter(&mut self, common: &Common, stage: Stage) {
        self.stage = stage;
        self.since = common.now;
    }
}
