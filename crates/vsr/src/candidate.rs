//! The candidate's side of a view change. The candidate is the replica that will be the new view's
//! primary, which is determined by the view number.
//!
//! 1. It collects `DoViewChange` reports from a majority, and waits for more until the reports can
//!    be trusted (rules 3 and 6).
//! 2. It fetches the best log that the reports describe (rule 8).
//! 3. In a second round, `ConfirmViewChange`, it asks every voter whether the voter's report is
//!    still true (rule 7).
//!
//! The candidate writes only its own promise to its disk, so it can give up at any point.
//!
//! The numbered rules are in `docs/design/protocol.md`.

use std::collections::BTreeMap;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};

use crate::common::{Common, RetryTimer};
use crate::config::{FAILURES_BEFORE_LONG_FETCH, FETCH_STEPS, MAX_VOUCHED_BLOCKS, SKIPPED_VIEWS};
use crate::election_timer::is_too_far_behind;
use crate::{BootId, Effect, LogState, Message, Reason, Report, TrustLevel};

/// One attempt at a view change.
pub(crate) struct Candidate {
    pub view: View,
    began: Instant,
    reports: BTreeMap<ReplicaId, Report>,
    /// When the last report arrived. The second round's timeout is extended by the time that the
    /// slowest voter took to answer the first round.
    last_promise_at: Instant,
    /// The heads of the reported logs of which no intact copy could be fetched.
    unobtainable: Vec<Head>,
    /// The heads of the longer logs that were tried as a [tail](Self::tail), and cannot be one.
    failed_tails: Vec<Head>,
    /// Whether the last fetch began as that of a tail.
    fetches_tail: bool,
    /// The voters whose commit points the caller could not compare with the local log. Their disks
    /// may hold another log, so they count as empty (rule 17).
    pub unchecked: ReplicaSet,
    /// The processes whose logs may have been written in a copy of the cluster (rule 17).
    pub doubted: Vec<BootId>,
    /// Whether a fetch has failed without every peer having said that it lacks the log.
    pub has_silent_peer: bool,
    stage: Stage,
    /// When the current stage began.
    since: Instant,
    retry_timer: RetryTimer,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// Waiting for enough reports.
    Gathering,
    /// Fetching the log that ends at this head.
    Fetching(Head),
    /// The second round: waiting for the `pending` voters to answer `ConfirmViewChange`. `start` is
    /// the chosen log. A new voter's `DoViewChange` is ignored at this stage.
    Confirming { start: Head, pending: ReplicaSet },
}

/// The state of a view change after a poll.
pub(crate) enum ViewChangeResult {
    Undecided,
    Failed(Reason),
    Elected(Election),
}

/// The outcome of a successful view change.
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
}

impl Candidate {
    /// Starts a view change for the next view in which this replica would be the primary.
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
            failed_tails: Vec::new(),
            fetches_tail: false,
            unchecked: ReplicaSet::NONE,
            doubted: Vec::new(),
            has_silent_peer: false,
            stage: Stage::Gathering,
            since: common.now,
            retry_timer: RetryTimer::default(),
        }
    }

    /// Records a voter's `DoViewChange` report. The report is ignored if the voter has already
    /// reported, or if the second round has begun.
    pub fn on_do_view_change(&mut self, common: &Common, from: ReplicaId, report: Report) {
        if !matches!(self.stage, Stage::Confirming { .. }) && !self.reports.contains_key(&from) {
            self.reports.insert(from, report);
            self.last_promise_at = common.now;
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

    /// Handles the result of a fetch. If no intact copy of the log could be fetched, the reports of
    /// that log are ignored and another log is chosen (rule 8).
    pub fn on_fetched(&mut self, common: &mut Common, head: Head, intact: bool) {
        if self.stage != Stage::Fetching(head) {
            return;
        }
        if !intact && (self.fetches_tail || self.base_of(common, head).is_some()) {
            self.failed_tails.push(head);
            self.enter(common, Stage::Gathering);
        } else if !intact {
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
                Stage::Confirming {
                    start: head,
                    pending,
                },
            );
            self.retry_timer = RetryTimer::default();
        } else {
            self.enter(common, Stage::Gathering);
        }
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
        match (self.stage, self.choose(common)) {
            (Stage::Confirming { start, pending }, _) if pending.is_empty() => {
                return self.conclude(common, log_state, start);
            }
            (Stage::Gathering, Some(_)) if self.may_reuse_view(common) => {
                common.has_skipped_views = true;
                let skipped = SKIPPED_VIEWS + common.boot.0 % SKIPPED_VIEWS;
                common.seen = common.seen.max(View(self.view.0.saturating_add(skipped)));
                *self = Self::campaign(common);
            }
            (Stage::Gathering, Some(best)) => {
                common.effects.push(Effect::Fetch(best));
                self.fetches_tail = self.base_of(common, best).is_some();
                self.enter(common, Stage::Fetching(best));
            }
            _ => {}
        }
        if common.now >= self.gives_up_at(common) {
            return ViewChangeResult::Failed(match self.stage {
                Stage::Gathering => Reason::TooFewPromises,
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

    /// The commit point in each report.
    pub fn commits(&self) -> impl Iterator<Item = (ReplicaId, Head)> {
        self.reports
            .iter()
            .map(|(&replica, report)| (replica, report.commit))
    }

    /// The boot ID in each report.
    pub fn boots(&self) -> impl Iterator<Item = (ReplicaId, BootId)> {
        self.reports
            .iter()
            .map(|(&replica, report)| (replica, report.boot))
    }

    /// When the requests are next repeated.
    pub fn deadline(&self) -> Instant {
        self.retry_timer.next()
    }

    /// The log that a longer one, which ends at `head`, must include if the view is to start from it.
    pub fn base_of(&self, common: &Common, head: Head) -> Option<Head> {
        let (_, base) = self.choose_base(common)?;
        (base.blocks < head.blocks).then_some(base)
    }

    /// A log view that a majority reports, and the ends of their logs, if a suspect's later view
    /// outranks them all.
    pub fn outranked_majority(&self, common: &Common) -> Option<(View, Vec<(ReplicaId, Head)>)> {
        let (best, _) = self.choose_base(common)?;
        // One old disk can make a bare majority of three or five. The process that led that view
        // knows that nothing beyond its own commit point was acknowledged in it, or before it.
        let is_odd = common.quorums.cold_start() > common.quorums.majority();
        let known = common.led.filter(|_| is_odd);
        let outranked = self.reports.iter().filter(|(_, report)| {
            best.trust_level != TrustLevel::CaughtUp
                && report.trust_level.is_sound()
                && report.log_view < best.log_view
                && Some(report.log_view) != known
                && !self.doubted.contains(&report.boot)
        });
        outranked.clone().find_map(|(_, first)| {
            let alike = (outranked.clone()).filter(|(_, it)| it.log_view == first.log_view);
            let heads: Vec<_> = alike.map(|(&voter, it)| (voter, it.head)).collect();
            (heads.len() >= common.quorums.majority()).then_some((first.log_view, heads))
        })
    }

    /// The log to start the view from, or `None` until the reports can be trusted.
    fn choose(&self, common: &Common) -> Option<Head> {
        let (best, base) = self.choose_base(common)?;
        Some(self.tail(common, best, base).unwrap_or(base))
    }

    /// A longer log than `base` to try first, if too few replicas have the view of the `best` report
    /// to show that it is not a copy's (rule 17). One replica may then be the only holder here of an
    /// acknowledged entry. Keeping more loses nothing, and the caller checks by hash that it is more.
    /// A tail that cannot be fetched holds nothing up, since it is far more likely to be one that
    /// this cluster's own view has dropped.
    fn tail(&self, common: &Common, best: &Report, base: Head) -> Option<Head> {
        let reports = self.reports.values();
        let in_view = (reports.clone())
            .filter(|report| report.trust_level.is_sound() && report.log_view >= best.log_view);
        let is_own_view = best.trust_level == TrustLevel::CaughtUp
            || in_view.count() >= common.quorums.witnesses();
        let longer = reports.filter(|report| {
            report.head.blocks > base.blocks
                && !self.doubted.contains(&report.boot)
                && !self.unobtainable.contains(&report.head)
                && !self.failed_tails.contains(&report.head)
        });
        let longer = longer.max_by_key(|report| report.rank());
        longer.filter(|_| !is_own_view).map(|report| report.head)
    }

    /// Chooses the highest-ranking report, leaving out the logs that could not be fetched, and the
    /// log that the view must include. Returns `None` unless the remaining reports can be trusted
    /// (rules 6 and 8).
    fn choose_base(&self, common: &Common) -> Option<(&Report, Head)> {
        let remaining = self
            .reports
            .iter()
            .filter(|(_, report)| !self.unobtainable.contains(&report.head));
        let all_heard = self.reports.len() == common.quorums.everyone().len();
        let grace_over = all_heard || common.now >= self.began + common.timing.grace;
        let best = self.best(common, remaining.clone().map(|(_, report)| report))?;
        let head = self.extend(common, best, remaining.clone().map(|(_, report)| report));
        let checked = remaining.filter(|&(&voter, _)| self.is_checked(common, voter));
        let trust_levels = checked.map(|(_, report)| report.trust_level_beside(best));
        let has_every_answer = all_heard && self.unchecked.is_empty() && !self.has_silent_peer;
        let mut set_aside = self.unobtainable.iter();
        let drops_nothing = set_aside.all(|&head| self.may_drop(head, best));
        let trusted = common.quorums.trust(trust_levels.clone(), grace_over)
            || has_every_answer
                && drops_nothing
                && common.quorums.trust_without_others(trust_levels);
        // Never choose a log that is shorter than a commit point that a voter reported. Within the
        // faults that the cluster is designed to survive, the best log is always long enough. After
        // worse faults it might not be, and waiting is better than losing entries.
        (self.has_majority(common) && trusted && head.blocks >= self.commit().blocks)
            .then_some((best, head))
    }

    /// Whether a log that was set aside is sure to hold no intact entry that `best` lacks. That is so
    /// if its last block is the only one not known to be committed. But an empty replica has seen every
    /// entry of that block, and may only have the wrong hash for it.
    fn may_drop(&self, head: Head, best: &Report) -> bool {
        let committed = self.commit().blocks;
        let mut reports = self.reports.values();
        match reports.find(|it| it.head == head && it.trust_level == TrustLevel::Empty) {
            Some(remnant) => head.blocks <= committed || remnant.rank() == best.rank(),
            None => head.blocks <= committed + 1,
        }
    }

    /// The end of the `best` log, or of a longer one if a witness set has committed all of `best`
    /// and holds more. Keeping more loses nothing. Those entries may have been acknowledged, if
    /// `best` got its later view in a copy of the cluster (rule 17).
    fn extend<'a>(
        &self,
        common: &Common,
        best: &'a Report,
        reports: impl Iterator<Item = &'a Report> + Clone,
    ) -> Head {
        let longer = reports.filter(|report| {
            report.trust_level.is_sound()
                && !self.doubted.contains(&report.boot)
                && report.commit.blocks >= best.head.blocks
                && report.head.blocks > best.head.blocks
        });
        let is_needed = best.trust_level != TrustLevel::CaughtUp
            && longer.clone().count() >= common.quorums.witnesses();
        let longer = longer.max_by_key(|report| report.rank());
        longer.filter(|_| is_needed).unwrap_or(best).head
    }

    /// The highest-ranking of these reports, apart from any whose rank the others show to be
    /// worthless. A disk from a copy of the cluster can have a higher view than the cluster's own.
    fn best<'a>(
        &self,
        common: &Common,
        reports: impl Iterator<Item = &'a Report> + Clone,
    ) -> Option<&'a Report> {
        // A witness set of caught-up replicas holds every acknowledged entry, so whatever a suspect
        // has beyond their logs was never acknowledged by this cluster.
        let caught_up = reports
            .clone()
            .filter(|report| report.trust_level == TrustLevel::CaughtUp);
        if caught_up.clone().count() >= common.quorums.witnesses() {
            return caught_up.max_by_key(|report| report.rank());
        }
        let competing = reports.filter(|report| !self.is_disproved(common, report));
        let is_doubted = |report: &&Report| self.doubted.contains(&report.boot);
        let others = competing.clone().filter(|report| !is_doubted(report));
        let best = others.clone().max_by_key(|report| report.rank())?;
        // A doubted log is never chosen. But it may also be the last to hold entries that old disks
        // have lost, so nor is another chosen in its place, unless that is sure to hold them all.
        let committed = others.map(|report| report.commit.blocks).max()?;
        let has_more = |report: &Report| {
            report.rank() > best.rank()
                && report.head != best.head
                && report.head.blocks > committed
        };
        (!competing.filter(is_doubted).any(has_more)).then_some(best)
    }

    /// Whether a report outranks a witness set of others, and yet lacks entries that each of them
    /// has committed. A later view of this cluster would have started with those entries. The
    /// report still counts toward a trusted set, as an old disk's would.
    fn is_disproved(&self, common: &Common, report: &Report) -> bool {
        let contradicts = |other: &&Report| {
            other.trust_level.is_sound()
                && other.rank() < report.rank()
                && other.commit.blocks > report.head.blocks
        };
        self.reports.values().filter(contradicts).count() >= common.quorums.witnesses()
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

    /// Whether a voter's committed log is known to be this replica's too. Two caught-up replicas
    /// need no comparison, since each has compared its log with a view's.
    fn is_checked(&self, common: &Common, voter: ReplicaId) -> bool {
        let is_caught_up = self.reports[&voter].trust_level == TrustLevel::CaughtUp;
        !self.unchecked.contains(voter) || common.caught_up && is_caught_up
    }

    /// Finishes the view change with `start` as the new view's log. Fails if this replica's own
    /// report has changed since the first round.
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
        }
    }

    fn enter(&mut self, common: &Common, stage: Stage) {
        self.stage = stage;
        self.since = common.now;
    }
}
