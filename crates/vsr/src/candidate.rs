//! One attempt at a view change, by the view's owner.
//!
//! It gathers promises until they hold a trusted set (rule 6), fetches the best log that they
//! report (rule 8), and then asks everyone whom it counted whether they still say the same (rule
//! 7). Nothing on this replica's disk changes but its promise, so an attempt can be dropped at any
//! point.

use std::collections::BTreeMap;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};

use crate::common::{Common, RetryTimer};
use crate::config::FETCH_STEPS;
use crate::election_timer::too_far;
use crate::{BootId, Effect, LogState, Message, Reason, Report};

pub(crate) struct Candidate {
    pub view: View,
    began: Instant,
    reports: BTreeMap<ReplicaId, Report>,
    /// When the last of them came. Round two must allow that replica as long as round one did.
    last_promise_at: Instant,
    /// Heads of which no intact copy could be had.
    unobtainable: Vec<Head>,
    stage: Stage,
    /// When the stage began.
    since: Instant,
    retry_timer: RetryTimer,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Gathering,
    Fetching(Head),
    /// From here on the count is closed, and a late promise is as if it had been lost.
    Rechecking {
        start: Head,
        pending: ReplicaSet,
    },
}

pub(crate) enum ViewChangeResult {
    Undecided,
    Failed(Reason),
    Elected(Election),
}

pub(crate) struct Election {
    pub start: Head,
    /// The most that any of the counted knew to be committed.
    pub commit: Head,
    pub counted: Vec<BootId>,
    /// It rests on suspects' word.
    pub cold_start: bool,
}

impl Candidate {
    pub fn campaign(common: &mut Common) -> Self {
        let view = common
            .quorums
            .next_view(common.seen.max(common.hard_state.view), common.me);
        common.set_view(view);
        Self {
            view,
            began: common.now,
            reports: BTreeMap::new(),
            last_promise_at: common.now,
            unobtainable: Vec::new(),
            stage: Stage::Gathering,
            since: common.now,
            retry_timer: RetryTimer::default(),
        }
    }

    pub fn on_do_view_change(&mut self, common: &Common, from: ReplicaId, report: Report) {
        if !matches!(self.stage, Stage::Rechecking { .. }) && !self.reports.contains_key(&from) {
            self.reports.insert(from, report);
            self.last_promise_at = common.now;
        }
    }

    /// False if the replica has changed its story, which ends the attempt.
    pub fn on_confirm_view_change_ok(&mut self, from: ReplicaId, report: Report) -> bool {
        let Stage::Rechecking { pending, .. } = &mut self.stage else {
            return true;
        };
        *pending = pending.without(from);
        self.reports.get(&from).is_none_or(|first| *first == report)
    }

    pub fn on_fetched(&mut self, common: &mut Common, head: Head, intact: bool) {
        if self.stage != Stage::Fetching(head) {
            return;
        }
        if !intact {
            self.unobtainable.push(head);
            let holders = self
                .reports
                .iter()
                .filter(|(_, report)| report.head == head);
            common
                .effects
                .extend(holders.map(|(&holder, _)| Effect::SetAside(holder)));
            self.enter(common, Stage::Gathering);
        } else if self.choose(common) == Some(head) {
            let pending = self
                .reports
                .keys()
                .copied()
                .collect::<ReplicaSet>()
                .without(common.me);
            self.enter(
                common,
                Stage::Rechecking {
                    start: head,
                    pending,
                },
            );
            self.retry_timer = RetryTimer::default();
        } else {
            self.enter(common, Stage::Gathering);
        }
    }

    pub fn poll(&mut self, common: &mut Common, log_state: &LogState) -> ViewChangeResult {
        if let Some(report) = common.report(log_state) {
            self.on_do_view_change(common, common.me, report);
        }
        if too_far(common, log_state, self.commit()) {
            return ViewChangeResult::Failed(Reason::TooFarBehind);
        }
        match (self.stage, self.choose(common)) {
            (Stage::Rechecking { start, pending }, _) if pending.is_empty() => {
                return self.conclude(common, log_state, start);
            }
            (Stage::Gathering, Some(best)) => {
                common.effects.push(Effect::Fetch(best));
                self.enter(common, Stage::Fetching(best));
            }
            _ => {}
        }
        if common.now >= self.gives_up_at(common) {
            return ViewChangeResult::Failed(match self.stage {
                Stage::Gathering => Reason::TooFewPromises,
                Stage::Fetching(_) => Reason::FetchTimeout,
                Stage::Rechecking { .. } => Reason::ConfirmTimeout,
            });
        }
        if self.retry_timer.fires(common) {
            // Those who have answered hear it again too, and so know that the attempt goes on.
            let (asker, view) = (common.boot, self.view);
            let pending = if let Stage::Rechecking { pending, .. } = self.stage {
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

    /// What each replica that has promised holds for committed.
    pub fn commits(&self) -> impl Iterator<Item = (ReplicaId, Head)> {
        self.reports
            .iter()
            .map(|(&replica, report)| (replica, report.commit))
    }

    pub fn deadline(&self) -> Instant {
        self.retry_timer.next()
    }

    /// Rules 6 and 8: the best log still in the running, if those who report one are a trusted set.
    fn choose(&self, common: &Common) -> Option<Head> {
        let trust_level = self
            .reports
            .values()
            .filter(|report| !self.unobtainable.contains(&report.head));
        let all_heard = self.reports.len() == common.quorums.everyone().len();
        let grace_over = all_heard || common.now >= self.began + common.timing.grace;
        let best = trust_level.clone().max_by_key(|report| report.rank())?;
        let trusted = common.quorums.trust(
            trust_level.map(|report| report.trust_level_beside(best)),
            grace_over,
        );
        // Within the contract a trusted set always covers what is committed. Beyond it, stop rather
        // than guess.
        (self.has_majority(common) && trusted && best.head.blocks >= self.commit().blocks)
            .then_some(best.head)
    }

    fn conclude(&self, common: &Common, log_state: &LogState, start: Head) -> ViewChangeResult {
        if common.report(log_state) != self.reports.get(&common.me).copied() {
            return ViewChangeResult::Failed(Reason::ReportChanged);
        }
        ViewChangeResult::Elected(Election {
            start,
            commit: self.commit(),
            counted: self.reports.values().map(|report| report.boot).collect(),
            cold_start: !common.quorums.trust(
                self.reports.values().map(|report| report.trust_level),
                false,
            ),
        })
    }

    fn has_majority(&self, common: &Common) -> bool {
        self.reports.len() >= common.quorums.majority() && self.reports.contains_key(&common.me)
    }

    fn commit(&self) -> Head {
        self.reports
            .values()
            .map(|report| report.commit)
            .fold(Head::GENESIS, Head::max)
    }

    fn gives_up_at(&self, common: &Common) -> Instant {
        match self.stage {
            Stage::Gathering if self.has_majority(common) => {
                self.since.max(self.began + common.timing.grace) + common.patience()
            }
            Stage::Gathering => self.since + common.patience(),
            Stage::Rechecking { .. } => {
                self.since + common.patience() + (self.last_promise_at - self.began)
            }
            Stage::Fetching(_) => self.since + common.timeout_for(FETCH_STEPS),
        }
    }

    fn enter(&mut self, common: &Common, stage: Stage) {
        self.stage = stage;
        self.since = common.now;
    }
}
