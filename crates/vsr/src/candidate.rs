//! One attempt at a view change, by the view's owner.
//!
//! It gathers promises until they hold a trusted set (rule 6), fetches the best log that they report
//! (rule 8), and then asks everyone whom it counted whether they still say the same (rule 7). Nothing
//! on this replica's disk changes but its promise, so an attempt can be dropped at any point.

use std::collections::BTreeMap;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};

use crate::seat::{Repeater, Seat};
use crate::watch::too_far;
use crate::{BootId, Effect, Local, Message, Reason, Report};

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
    repeater: Repeater,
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

pub(crate) enum Verdict {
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
    pub fn stand(seat: &mut Seat) -> Self {
        let view = seat.quorums.next_view(seat.seen.max(seat.oath.view), seat.me);
        seat.swear(view);
        Self {
            view,
            began: seat.now,
            reports: BTreeMap::new(),
            last_promise_at: seat.now,
            unobtainable: Vec::new(),
            stage: Stage::Gathering,
            since: seat.now,
            repeater: Repeater::default(),
        }
    }

    pub fn on_promise(&mut self, seat: &Seat, from: ReplicaId, report: Report) {
        if !matches!(self.stage, Stage::Rechecking { .. }) && !self.reports.contains_key(&from) {
            self.reports.insert(from, report);
            self.last_promise_at = seat.now;
        }
    }

    /// False if the replica has changed its story, which ends the attempt.
    pub fn on_rechecked(&mut self, from: ReplicaId, report: Report) -> bool {
        let Stage::Rechecking { pending, .. } = &mut self.stage else { return true };
        *pending = pending.without(from);
        self.reports.get(&from).is_none_or(|first| *first == report)
    }

    pub fn on_fetched(&mut self, seat: &mut Seat, head: Head, intact: bool) {
        if self.stage != Stage::Fetching(head) {
            return;
        }
        if !intact {
            self.unobtainable.push(head);
            let holders = self.reports.iter().filter(|(_, report)| report.head == head);
            seat.effects.extend(holders.map(|(&holder, _)| Effect::SetAside(holder)));
            self.enter(seat, Stage::Gathering);
        } else if self.choose(seat) == Some(head) {
            let pending = self.reports.keys().copied().collect::<ReplicaSet>().without(seat.me);
            self.enter(seat, Stage::Rechecking { start: head, pending });
            self.repeater = Repeater::default();
        } else {
            self.enter(seat, Stage::Gathering);
        }
    }

    pub fn poll(&mut self, seat: &mut Seat, local: &Local) -> Verdict {
        if let Some(report) = seat.report(local) {
            self.on_promise(seat, seat.me, report);
        }
        if too_far(seat, local, self.commit()) {
            return Verdict::Failed(Reason::TooFarBehind);
        }
        match (self.stage, self.choose(seat)) {
            (Stage::Rechecking { start, pending }, _) if pending.is_empty() => {
                return self.conclude(seat, local, start);
            }
            (Stage::Gathering, Some(best)) => {
                seat.effects.push(Effect::Fetch(best));
                self.enter(seat, Stage::Fetching(best));
            }
            _ => {}
        }
        if seat.now >= self.gives_up_at(seat) {
            return Verdict::Failed(match self.stage {
                Stage::Gathering => Reason::TooFewPromises,
                Stage::Fetching(_) => Reason::FetchTimeout,
                Stage::Rechecking { .. } => Reason::ConfirmTimeout,
            });
        }
        if self.repeater.fires(seat) {
            // Those who have answered hear it again too, and so know that the attempt goes on.
            let (asker, view) = (seat.boot, self.view);
            let pending =
                if let Stage::Rechecking { pending, .. } = self.stage { pending } else { ReplicaSet::NONE };
            seat.broadcast(pending, Message::Recheck { asker, view });
            seat.broadcast(seat.peers().minus(pending), Message::Propose { asker, view });
        }
        Verdict::Undecided
    }

    /// What each replica that has promised holds for committed.
    pub fn commits(&self) -> impl Iterator<Item = (ReplicaId, Head)> {
        self.reports.iter().map(|(&replica, report)| (replica, report.commit))
    }

    pub fn deadline(&self) -> Instant {
        self.repeater.next()
    }

    /// Rules 6 and 8: the best log still in the running, if those who report one are a trusted set.
    fn choose(&self, seat: &Seat) -> Option<Head> {
        let standing = self.reports.values().filter(|report| !self.unobtainable.contains(&report.head));
        let all_heard = self.reports.len() == seat.quorums.everyone().len();
        let grace_over = all_heard || seat.now >= self.began + seat.timing.grace;
        let best = standing.clone().max_by_key(|report| report.rank())?;
        let trusted = seat.quorums.trust(standing.map(|report| report.standing_beside(best)), grace_over);
        // Within the contract a trusted set always covers what is committed. Beyond it, stop rather than guess.
        (self.has_majority(seat) && trusted && best.head.blocks >= self.commit().blocks).then_some(best.head)
    }

    fn conclude(&self, seat: &Seat, local: &Local, start: Head) -> Verdict {
        if seat.report(local) != self.reports.get(&seat.me).copied() {
            return Verdict::Failed(Reason::ReportChanged);
        }
        Verdict::Elected(Election {
            start,
            commit: self.commit(),
            counted: self.reports.values().map(|report| report.boot).collect(),
            cold_start: !seat.quorums.trust(self.reports.values().map(|report| report.standing), false),
        })
    }

    fn has_majority(&self, seat: &Seat) -> bool {
        self.reports.len() >= seat.quorums.majority() && self.reports.contains_key(&seat.me)
    }

    fn commit(&self) -> Head {
        self.reports.values().map(|report| report.commit).fold(Head::GENESIS, Head::max)
    }

    fn gives_up_at(&self, seat: &Seat) -> Instant {
        match self.stage {
            Stage::Gathering if self.has_majority(seat) => {
                self.since.max(self.began + seat.timing.grace) + seat.patience()
            }
            Stage::Gathering => self.since + seat.patience(),
            Stage::Rechecking { .. } => self.since + seat.patience() + (self.last_promise_at - self.began),
            // A fetch ends by itself, unless this replica's own disk hangs.
            Stage::Fetching(_) => self.since + seat.patience_for(16),
        }
    }

    fn enter(&mut self, seat: &Seat, stage: Stage) {
        self.stage = stage;
        self.since = seat.now;
    }
}
