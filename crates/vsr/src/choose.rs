//! Chooses the log that a view starts from (rules 3, 8 and 19).
//!
//! Numbers in these comments are for six replicas. A *witness* is a replica that reports from a disk
//! that is not empty. A disk is *wrong* if it is old, or is from a copy of the cluster.
//!
//! Three caught-up replicas have forgotten nothing, so the best of their logs is taken. In a cold
//! start, any three witnesses may be the only ones with right disks. One of those three has every
//! acknowledged entry, and the other two *support* its log: they do not outrank it, and it includes
//! their commit points. So every log with three supporters *stands*, and the view must keep all the
//! logs that stand. If no log does that, the result is a [`Doubt`], and no view forms.
//!
//! [`choose`] is a pure function. `testing/log-choice` runs it on the disks of a model cluster.
//! The numbered rules are in `docs/design/protocol.md`.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Head, ReplicaId, ReplicaSet, View};

use crate::{Lineage, Quorums, Report, StartName, TrustLevel};

/// One replica's account of its disk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Witness {
    /// The replica.
    pub replica: ReplicaId,
    /// Its log.
    pub report: Report,
    /// The cold starts that it knows of.
    pub lineage: Lineage,
    /// How it takes part in the view change.
    pub part: Part,
    /// Whether its disk last ran at addresses, or with a CA, that the other replicas deny (rule 17).
    pub is_doubted: bool,
}

/// How a replica takes part in a view change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Part {
    /// It has promised the view. Examining a log compares that log with its commit point.
    Voter,
    /// It has promised the view, but its commit point cannot be compared with other logs, because
    /// their hashes there are damaged or pruned. It does not count toward a trusted set.
    Unchecked,
    /// Its committed log has forked from the candidate's, so it has promised nothing. It is still
    /// heard, because the candidate may be the one with the wrong disk.
    Forked,
    /// It was heard in an earlier attempt that ended in a doubt, and is down now. Its report is kept,
    /// because a restart of the one replica with the right disk would otherwise end the wait.
    Departed,
}

/// Whether a reported log can be had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Availability {
    /// Nobody has tried to fetch it.
    Untried,
    /// All that can be learnt about it has been learnt.
    Examined,
    /// Some block of it is intact on no replica in reach.
    Unobtainable,
}

/// What is known about the reported logs, each of which is named by its head.
pub trait Logs {
    /// Whether `log` includes the shorter log that ends at `point`, if hashes have shown that.
    fn includes(&self, log: Head, point: Head) -> Option<bool>;
    /// The view that wrote the last block of `log`, if that block has been read.
    fn last_view(&self, log: Head) -> Option<View>;
    /// Whether `log` can be had.
    fn availability(&self, log: Head) -> Availability;
}

/// Everything on which the choice of a log depends.
#[derive(Clone, Copy)]
pub struct Evidence<'a> {
    /// The replicas that have reported, including the candidate and any that are empty.
    pub witnesses: &'a [Witness],
    /// What is known about their logs.
    pub logs: &'a dyn Logs,
    /// Whether the replicas that have not reported have had their time to do so.
    pub is_grace_over: bool,
    /// Whether every replica has promised, and has answered every request for a block.
    pub has_every_answer: bool,
    /// The log that the operator has accepted, which ends a doubt whose
    /// [`acceptable`](Doubt::acceptable) log it is.
    pub accepted: Option<Head>,
}

/// The result of [`choose`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Choice {
    /// The view may start.
    Start {
        /// The log that it starts from.
        head: Head,
        /// The cold starts that it inherits. A cold start must add its own name.
        lineage: Lineage,
        /// Whether the choice rests on replicas that have not caught up since they restarted.
        is_cold: bool,
    },
    /// Fetch this log, compare it with each reported head and commit point, and ask again.
    Examine(Head),
    /// The reports are not a trusted set. Only more replicas, or lost blocks, can help.
    TooFew,
    /// The reports show that a disk may be wrong, and do not show which.
    Doubt(Doubt),
}

/// Why no log can be chosen, although enough replicas have reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Doubt {
    /// What is in doubt.
    pub cause: Cause,
    /// The replicas that the cause is about.
    pub suspects: ReplicaSet,
    /// The highest-ranking log, if the operator may accept it. It has every acknowledged entry,
    /// provided that no disk is a copy's and that a replica which holds those entries has reported.
    /// It is `None` if commit points contradict it, since only a copy's disk can cause that.
    pub acceptable: Option<Head>,
    /// Whether [`Cause::BareMajority`] holds, even if another cause is given. The operator must then
    /// know that no disk is old, either.
    pub is_bare_majority: bool,
}

/// What is in doubt. Each variant says who its [`suspects`](Doubt::suspects) are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Cause {
    /// The suspects' logs must be kept, and the longest log is not known to include them.
    Conflict,
    /// The suspect has the latest view, but lacks entries that another replica has committed.
    LacksCommit,
    /// The suspects' log has entries from after a cold start that three witnesses do not know.
    UnknownStart,
    /// The suspects last ran in an environment that the others deny, and may have more than they do.
    OtherEnvironment,
    /// The suspects have lost their state, or the last block of their logs. The other replicas are a
    /// bare majority of three or five, so one old disk among them would hide acknowledged entries.
    BareMajority,
    /// The ends of the suspects' logs are lost, and only a view that too few replicas have
    /// installed says that those ends were not acknowledged.
    LostTail,
}

/// Chooses the log that a view starts from, or says what is missing.
pub fn choose(quorums: Quorums, evidence: &Evidence) -> Choice {
    let reports = Reports { quorums, evidence };
    if reports.voters().count() < quorums.majority() {
        return Choice::TooFew;
    }
    let choice = reports
        .warm_choice()
        .unwrap_or_else(|| reports.cold_choice());
    match choice {
        Choice::Start { head, .. } if reports.is_untried(head) => Choice::Examine(head),
        choice => choice,
    }
}

/// A cause of doubt, and its suspects.
type Objection = (Cause, ReplicaSet);

struct Reports<'a> {
    quorums: Quorums,
    evidence: &'a Evidence<'a>,
}

impl<'a> Reports<'a> {
    /// The choice, if three caught-up replicas have reported. One of them holds every acknowledged
    /// entry, so whatever another disk has beyond their logs was never acknowledged.
    fn warm_choice(&self) -> Option<Choice> {
        let caught_up = self.contenders().filter(|it| it.is_caught_up());
        let counted = caught_up.clone().filter(|it| it.part == Part::Voter);
        if counted.count() < self.quorums.witnesses() {
            return None;
        }
        let best = highest(caught_up)?;
        if self.lacks_a_commit(best.report.head) {
            return Some(Choice::Doubt(Doubt {
                cause: Cause::LacksCommit,
                suspects: replicas([best]),
                acceptable: None,
                is_bare_majority: false,
            }));
        }
        Some(Choice::Start {
            head: best.report.head,
            lineage: best.lineage.inherit(|_| true),
            is_cold: false,
        })
    }

    fn cold_choice(&self) -> Choice {
        let Some(best) = highest(self.contenders()) else {
            return Choice::TooFew;
        };
        // If no disk is a copy's, a report that `best` outranks holds nothing that `best` lacks.
        let is_covered = |it: &Witness| {
            let is_outranked = it.report.rank() < best.report.rank();
            it.report.trust_level_beside(&best.report).is_sound()
                && (is_outranked || !self.is_set_aside(it))
        };
        if !self.evidence.is_grace_over || !self.are_enough(best, is_covered) {
            return Choice::TooFew;
        }
        let holder = self
            .sure_holder()
            .and_then(|holder| self.check_count(best).map(|()| holder));
        let (cause, suspects) = match holder {
            Ok(holder) => {
                return Choice::Start {
                    head: holder.report.head,
                    lineage: holder.lineage.inherit(|name| !self.is_denied(name)),
                    is_cold: true,
                };
            }
            Err(objection) => objection,
        };

        // Hashes may yet show that a log includes the others, or that it has too few supporters.
        let rivals = self.contenders().filter(|it| self.stands(it)).chain([best]);
        let untried = rivals
            .map(|it| it.report.head)
            .filter(|&head| self.is_untried(head));
        if let Some(head) = untried.max_by_key(|head| head.blocks) {
            return Choice::Examine(head);
        }

        let head = best.report.head;
        let has_fork = self.all().any(|it| it.part == Part::Forked);
        let acceptable = (!has_fork && !self.lacks_a_commit(head)).then_some(head);
        if acceptable.is_some() && acceptable == self.evidence.accepted {
            return Choice::Start {
                head,
                lineage: best.lineage.inherit(|_| true),
                is_cold: true,
            };
        }
        Choice::Doubt(Doubt {
            cause,
            suspects,
            acceptable,
            is_bare_majority: matches!(self.check_count(best), Err((Cause::BareMajority, _))),
        })
    }

    /// Whether the voters that pass `counts` are enough for a cold start: three, and one more in
    /// case a disk is wrong. With three or five replicas that is more than a majority. A majority
    /// will then do if nobody is left to wait for, and no intact entry is dropped.
    fn are_enough(&self, best: &Witness, counts: impl Fn(&Witness) -> bool) -> bool {
        let checked = self.all().filter(|it| it.part == Part::Voter);
        let count = checked.clone().filter(|it| counts(it)).count();
        let is_complete = self.evidence.has_every_answer && checked.count() == self.all().count();
        let mut set_aside = self.voters().filter(|it| self.is_set_aside(it));
        let drops_nothing = set_aside.all(|it| counts(it) || self.hides_no_intact_entry(it, best));
        count >= self.quorums.cold_start()
            || count >= self.quorums.majority() && is_complete && drops_nothing
    }

    /// Whether a log that was set aside is sure to hold no intact entry that `best` lacks. That is so
    /// if its last block is the only one not known to be committed. But an empty replica has seen every
    /// entry of that block, and may only have the wrong hash for it.
    fn hides_no_intact_entry(&self, witness: &Witness, best: &Witness) -> bool {
        let committed = most_committed(self.voters());
        let report = &witness.report;
        if report.trust_level == TrustLevel::Empty {
            report.head.blocks <= committed || report.rank() == best.report.rank()
        } else {
            report.head.blocks <= committed + 1
        }
    }

    /// Counts the reports again, this time allowing for a copy's disk, whose rank proves nothing.
    fn check_count(&self, best: &Witness) -> Result<(), Objection> {
        let remembers = |it: &&Witness| it.report.trust_level_beside(&best.report).is_sound();
        if self.voters().filter(remembers).count() < self.quorums.cold_start() {
            let forgetful = self.voters().filter(|it| !remembers(it));
            return Err((Cause::BareMajority, replicas(forgetful)));
        }
        // Beside a bare majority, a block that is dropped may have been acknowledged by a disk that is
        // now old. Commit points cannot rule that out, since damage lowers them without a trace.
        let committed = most_committed(self.voters());
        let is_dropped = |it: &&Witness| {
            self.is_set_aside(it) && self.stands(it) && it.report.head.blocks > committed
        };
        let dropped = replicas(self.witnesses().filter(is_dropped));
        let rest = self.voters().filter(|it| remembers(it) && !is_dropped(it));
        if (self.quorums.majority()..self.quorums.cold_start()).contains(&rest.count()) {
            return Err((Cause::BareMajority, dropped));
        }
        let sure = self.voters().filter(|it| self.knows_its_head(it));
        let is_whole =
            |it: &Witness| self.knows_its_head(it) && !(self.is_set_aside(it) && self.stands(it));
        if sure.count() < self.quorums.cold_start() || !self.are_enough(best, is_whole) {
            let damaged = self.witnesses().filter(|it| !is_whole(it));
            return Err((Cause::LostTail, replicas(damaged)));
        }
        Ok(())
    }

    /// Whether a replica has acknowledged nothing that the reports do not show (rule 14). For an
    /// unsure replica, that takes a report from its own view that reaches its ceiling, or so many
    /// later views that its log could not stand at any length.
    fn knows_its_head(&self, witness: &Witness) -> bool {
        let TrustLevel::Unsure { max_acked_blocks } = witness.report.trust_level else {
            return witness.report.trust_level.is_sound();
        };
        let log_view = witness.report.log_view;
        let reaches_ceiling = |other: &Witness| {
            let mut earlier_names = other.lineage.names().filter(|name| name.view <= log_view);
            other.report.log_view == log_view
                && other.report.head.blocks >= max_acked_blocks
                && !earlier_names.any(|name| witness.lineage.lacks(name))
        };
        let no_later = self.witnesses().filter(|it| it.report.log_view <= log_view);
        self.contenders().any(reaches_ceiling) || no_later.count() < self.quorums.witnesses()
    }

    /// A holder of the one log that is right whichever disks are wrong.
    fn sure_holder(&self) -> Result<&'a Witness, Objection> {
        let latest = self.latest()?;
        let standing = self
            .all()
            .filter(|it| !self.is_set_aside(it) && self.stands(it));
        let standing: Vec<_> = standing.collect();
        let standing = standing.iter().copied();
        let heads = standing.clone().map(|it| it.report.head);
        let Some(longest) = heads.max_by_key(|head| head.blocks) else {
            return Err((Cause::LacksCommit, replicas([latest])));
        };
        let holders = standing.clone().filter(|it| it.report.head == longest);
        let is_left_out = |it: &&Witness| self.includes(longest, it.report.head) != Some(true);

        // A disowned name proves that some disk is wrong, and perhaps too many are. Ranks then
        // settle nothing: no log is dropped, and none is added to that of the latest view.
        let is_disowned = holders.clone().any(|it| self.is_disowned(it));
        let protected = self
            .all()
            .filter(|it| is_disowned && !self.is_set_aside(it) && !self.is_overruled(it));
        let kept = standing.chain([latest]).chain(protected);
        let mut rivals = replicas(kept.filter(is_left_out));
        if is_disowned && longest != latest.report.head {
            rivals.insert(latest.replica);
        }
        for voter in self.voters() {
            if self.includes(longest, voter.report.commit) == Some(false) {
                rivals.insert(voter.replica);
            }
        }
        let voting = holders.clone().filter(|it| it.has_promised());
        if holders.clone().all(|it| it.is_doubted) {
            Err(self.doubted_environments())
        } else if !rivals.is_empty() {
            Err((Cause::Conflict, rivals))
        } else if voting.clone().next().is_none() {
            Err((Cause::Conflict, replicas(holders)))
        } else {
            let clean = voting.filter(|it| !it.is_doubted && !self.has_unknown_entries(it));
            highest(clean).ok_or_else(|| (Cause::UnknownStart, replicas(holders)))
        }
    }

    /// The highest-ranking voter, apart from any whose rank the others show to be worthless. Its log
    /// is kept even if it does not stand, and must reach every commit point. That matters only if
    /// fewer than three disks are right: two disks of a copy then cannot outvote a later real view.
    fn latest(&self) -> Result<&'a Witness, Objection> {
        let competing = self.contenders().filter(|it| !self.is_disproved(it));
        let undoubted = competing.clone().filter(|it| !it.is_doubted);
        let latest = highest(undoubted.clone()).ok_or_else(|| self.doubted_environments())?;

        // A doubted log may be the last to hold entries that old disks have lost.
        let committed = most_committed(undoubted);
        let has_more = |it: &Witness| {
            it.report.rank() > latest.report.rank()
                && it.report.head != latest.report.head
                && it.report.head.blocks > committed
        };
        if competing.filter(|it| it.is_doubted).any(has_more) {
            return Err(self.doubted_environments());
        }
        if latest.report.head.blocks < most_committed(self.voters()) {
            return Err((Cause::LacksCommit, replicas([latest])));
        }
        Ok(latest)
    }

    /// Whether a log may be the best of three right disks. An inclusion that is not known is
    /// assumed, which can only make more logs stand. A caught-up replica's disk is right, so no log
    /// stands against it. A doubted disk's objection alone does not count.
    fn stands(&self, holder: &Witness) -> bool {
        let supports = |it: &&Witness| {
            it.report.rank() <= holder.report.rank()
                && self.includes(holder.report.head, it.report.commit) != Some(false)
        };
        let has_support = self.witnesses().filter(supports).count() >= self.quorums.witnesses();
        let mut objectors = self
            .witnesses()
            .filter(|it| !supports(it) && !self.is_set_aside(it));
        has_support && !objectors.clone().any(Witness::is_caught_up)
            || objectors.all(|it| it.is_doubted)
    }

    /// Whether a report outranks three others, and yet lacks entries that each of them has
    /// committed. A later view of their cluster would have started with those entries.
    fn is_disproved(&self, witness: &Witness) -> bool {
        let contradicts = |it: &&Witness| {
            it.report.trust_level.is_sound()
                && it.report.rank() < witness.report.rank()
                && it.report.commit.blocks > witness.report.head.blocks
        };
        self.voters().filter(contradicts).count() >= self.quorums.witnesses()
    }

    /// Whether a log conflicts with the commit points of four witnesses.
    fn is_overruled(&self, witness: &Witness) -> bool {
        let head = witness.report.head;
        let conflicts = |it: &&Witness| {
            self.includes(head, it.report.commit) == Some(false)
                && self.includes(it.report.commit, head) == Some(false)
        };
        self.witnesses().filter(conflicts).count() > self.quorums.witnesses()
    }

    /// Whether three witnesses lack a cold start, which may therefore be a copy's.
    fn is_denied(&self, name: StartName) -> bool {
        let deniers = self.witnesses().filter(|it| it.lineage.lacks(name));
        deniers.count() >= self.quorums.witnesses()
    }

    /// Whether a log may have entries from after a cold start that is denied.
    fn has_unknown_entries(&self, holder: &Witness) -> bool {
        let head = holder.report.head;
        let last_view = self.evidence.logs.last_view(head);
        let mut denied = holder.lineage.names().filter(|&name| self.is_denied(name));
        head.blocks > 0 && denied.any(|name| last_view.is_none_or(|view| view >= name.view))
    }

    fn is_disowned(&self, holder: &Witness) -> bool {
        self.witnesses()
            .any(|it| holder.lineage.is_disowned_by(it.replica, &it.lineage))
    }

    fn doubted_environments(&self) -> Objection {
        let doubted = self.all().filter(|it| it.is_doubted);
        (Cause::OtherEnvironment, replicas(doubted))
    }

    fn lacks_a_commit(&self, log: Head) -> bool {
        self.voters()
            .any(|it| self.includes(log, it.report.commit) == Some(false))
    }

    fn includes(&self, log: Head, point: Head) -> Option<bool> {
        if point.blocks >= log.blocks {
            Some(point == log)
        } else if point.blocks == 0 {
            Some(true)
        } else {
            self.evidence.logs.includes(log, point)
        }
    }

    fn is_untried(&self, log: Head) -> bool {
        self.evidence.logs.availability(log) == Availability::Untried
    }

    fn is_set_aside(&self, witness: &Witness) -> bool {
        self.evidence.logs.availability(witness.report.head) == Availability::Unobtainable
    }

    fn all(&self) -> impl Iterator<Item = &'a Witness> + Clone {
        self.evidence.witnesses.iter()
    }

    /// The replicas whose disks are not empty. What an empty replica has found on its disk may
    /// stand, but supports nothing.
    fn witnesses(&self) -> impl Iterator<Item = &'a Witness> + Clone {
        self.all()
            .filter(|it| it.report.trust_level != TrustLevel::Empty)
    }

    /// The replicas that have promised.
    fn voters(&self) -> impl Iterator<Item = &'a Witness> + Clone {
        self.all().filter(|it| it.has_promised())
    }

    /// The voters from whose logs the view could start.
    fn contenders(&self) -> impl Iterator<Item = &'a Witness> + Clone {
        self.voters().filter(|it| !self.is_set_aside(it))
    }
}

impl Witness {
    fn has_promised(&self) -> bool {
        matches!(self.part, Part::Voter | Part::Unchecked)
    }

    fn is_caught_up(&self) -> bool {
        self.report.trust_level == TrustLevel::CaughtUp
    }
}

/// The highest-ranking witness. Of equals, it is the one whose lineage goes back furthest.
fn highest<'a>(witnesses: impl Iterator<Item = &'a Witness>) -> Option<&'a Witness> {
    witnesses.max_by_key(|it| (it.report.rank(), Reverse(it.lineage.complete_from())))
}

fn most_committed<'a>(witnesses: impl Iterator<Item = &'a Witness>) -> u64 {
    let commits = witnesses.map(|it| it.report.commit.blocks);
    commits.max().unwrap_or(0)
}

fn replicas<'a>(witnesses: impl IntoIterator<Item = &'a Witness>) -> ReplicaSet {
    witnesses.into_iter().map(|it| it.replica).collect()
}
