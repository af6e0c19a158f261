//! What the caller has found out about the replicas in a view change, and about their logs.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Head, ReplicaId, ReplicaSet, View};

use crate::{
    Availability, BootId, Cause, Choice, Doubt, Lineage, Logs, Part, Quorums, Report, Witness,
};

/// The facts that a candidate needs beside the voters' reports. The caller keeps them up to date
/// through [`Node::findings`](crate::Node::findings). Each attempt at a view change begins with none.
#[derive(Default)]
pub struct Findings {
    /// The lineage of each process that has given one, by its boot ID.
    pub lineages: BTreeMap<u64, Lineage>,
    /// The witnesses that have not promised, because they have forked or departed.
    pub absentees: Vec<Witness>,
    /// Pairs of a forked peer's head, and a voter's commit point that its log is known to lack.
    pub forks: Vec<(Head, Head)>,
    /// The voters whose commit points cannot be compared with the local log (rule 17).
    pub unchecked: ReplicaSet,
    /// The processes whose disks last ran in an environment that the others deny (rule 17).
    pub doubted: Vec<BootId>,
    /// Whether a fetch has failed without every peer having said that it lacks the log.
    pub has_silent_peer: bool,
    /// The seats that are between two holders, so that nobody can answer for them (rule 20).
    pub vacant: ReplicaSet,
    /// The peers whose gossip says that they have taken this view, whether or not they have flushed that.
    pub in_view: ReplicaSet,
    /// The log that the operator has accepted.
    pub accepted: Option<Head>,
    /// The furthest commit point that any machine remembers apart from its disk.
    pub watermark: Option<Head>,
    /// Whether a voter has yet to say what its machine remembers, or one that cannot be called back
    /// has yet to say what it has committed.
    pub awaits_watermark: bool,
    /// The furthest commit point of the replicas that cannot be called back, if no voter has reached it.
    pub unreached_commit: Option<Head>,
    /// The watermark of each voter whose machine has one.
    pub own_watermarks: BTreeMap<ReplicaId, Head>,
    /// The last view that may have written the log, if no voter's machine knows the ledger.
    pub newest_unvouched_view: Option<View>,
    examined: Vec<Examined>,
    unobtainable: Vec<Head>,
}

/// What a fetch has shown about one log.
#[derive(Clone, Debug, Default)]
pub struct Examined {
    /// The end of the log.
    pub head: Head,
    /// The view that wrote its last block, if that block was read.
    pub last_view: Option<View>,
    /// The reported heads and commit points that were compared with it, and whether it has each.
    pub includes: Vec<(Head, bool)>,
}

/// The result of an [`Effect::Fetch`](crate::Effect::Fetch).
#[derive(Clone, Debug)]
pub enum Fetched {
    /// The caller has the whole log, and could start a view from it.
    Whole(Examined),
    /// The log does not continue the caller's committed log.
    Apart(Examined),
    /// No intact copy of the log that ends at this head could be had.
    Unobtainable(Head),
}

/// A view change that has ended in a [`Doubt`], as it is shown to the operator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stalemate {
    /// The view that was not started.
    pub view: View,
    /// Why it was not.
    pub doubt: Doubt,
    /// The reports on which that rests.
    pub witnesses: Vec<Witness>,
    /// Whether an earlier attempt has ended in a doubt too. The caller sets it.
    pub is_confirmed: bool,
}

impl Fetched {
    pub(crate) fn head(&self) -> Head {
        match self {
            Self::Whole(examined) | Self::Apart(examined) => examined.head,
            Self::Unobtainable(head) => *head,
        }
    }
}

impl Findings {
    pub(crate) fn add(&mut self, examined: Examined) {
        self.examined.retain(|it| it.head != examined.head);
        self.examined.push(examined);
    }

    pub(crate) fn set_aside(&mut self, head: Head) {
        self.unobtainable.push(head);
    }

    /// Forgets the comparisons, which do not cover a report that has just arrived.
    pub(crate) fn forget_examined(&mut self) {
        self.examined.clear();
    }

    /// Whether every log that has been compared with the watermark has other entries, if any has been.
    pub fn is_watermark_contradicted(&self) -> Option<bool> {
        let compared = self
            .examined
            .iter()
            .filter_map(|it| it.includes(self.watermark?));
        compared.map(|has_it| !has_it).min()
    }

    /// Withholds a cold start from a log that the replicas' machines speak against.
    pub(crate) fn screen(
        &self,
        choice: Choice,
        quorums: Quorums,
        voters: &BTreeMap<ReplicaId, Report>,
    ) -> Choice {
        match choice {
            Choice::Start { head, is_cold, .. } if is_cold && !self.may_start_cold(head) => {
                Choice::TooFew
            }
            Choice::Start { head, is_cold, .. }
                if is_cold
                    && self.accepted != Some(head)
                    && self.has_unexplained_commit(quorums, voters) =>
            {
                let holders = voters.iter().filter(|it| it.1.head == head);
                Choice::Doubt(Doubt {
                    cause: Cause::UnknownStart,
                    suspects: holders.map(|it| *it.0).collect(),
                    acceptable: Some(head),
                    is_bare_majority: false,
                })
            }
            Choice::Doubt(doubt) => Choice::Doubt(Doubt {
                acceptable: doubt.acceptable.filter(|&it| self.has_watermark(it)),
                ..doubt
            }),
            Choice::Start { .. } | Choice::Examine(_) | Choice::TooFew => choice,
        }
    }

    fn may_start_cold(&self, log: Head) -> bool {
        let is_unused =
            |newest| log.blocks == 0 || self.last_view(log).is_some_and(|it| it <= newest);
        !self.awaits_watermark
            && self.has_watermark(log)
            && self
                .unreached_commit
                .is_none_or(|it| self.may_include(log, it))
            && self.newest_unvouched_view.is_none_or(is_unused)
    }

    /// Whether a disk has committed entries that a witness set lacks, although no machine saw them
    /// committed, or shows its own disk to be old. This cluster would have put them on one of those disks.
    fn has_unexplained_commit(
        &self,
        quorums: Quorums,
        voters: &BTreeMap<ReplicaId, Report>,
    ) -> bool {
        let Some(furthest) = self.watermark else {
            return false;
        };
        let committed = voters
            .values()
            .map(|it| it.commit.blocks)
            .max()
            .unwrap_or(0);
        let lacks_them = |&(voter, it): &(&ReplicaId, &Report)| {
            let watermark = self.own_watermarks.get(voter).unwrap_or(&furthest);
            it.trust_level.is_sound() && (watermark.blocks..committed).contains(&it.head.blocks)
        };
        committed > furthest.blocks
            && voters.iter().filter(lacks_them).count() >= quorums.witnesses()
    }

    fn has_watermark(&self, log: Head) -> bool {
        self.watermark.is_none_or(|it| self.may_include(log, it))
    }

    /// Only lengths are compared if the hash at `point` is pruned or damaged.
    fn may_include(&self, log: Head, point: Head) -> bool {
        point.blocks <= log.blocks && self.includes(log, point) != Some(false)
    }

    /// The `voters`, and then the absentees.
    pub(crate) fn witnesses(
        &self,
        quorums: Quorums,
        voters: &BTreeMap<ReplicaId, Report>,
    ) -> Vec<Witness> {
        let absentees = self
            .absentees
            .iter()
            .filter(|it| !voters.contains_key(&it.replica));
        let others = absentees.clone().map(|it| &it.report);
        let ranks = voters.values().chain(others);
        let ranks = ranks.map(|it| (it.trust_level, it.rank()));
        // Such a replica stops by itself, and its last report must not prolong the wait.
        let is_exposed = |it: &Witness| {
            it.part == Part::Departed
                && quorums.have_passed_over(
                    ranks.clone(),
                    it.report.rank(),
                    it.report.commit.blocks,
                )
        };
        let witness = |(&replica, &report): (&ReplicaId, &Report)| Witness {
            replica,
            report,
            lineage: match self.lineages.get(&report.boot.0) {
                Some(lineage) => lineage.clone(),
                None => Lineage::unknown_through(report.log_view),
            },
            part: if self.unchecked.contains(replica) {
                Part::Unchecked
            } else {
                Part::Voter
            },
            is_doubted: self.doubted.contains(&report.boot),
        };
        voters
            .iter()
            .map(witness)
            .chain(absentees.filter(|it| !is_exposed(it)).cloned())
            .collect()
    }
}

impl Examined {
    fn includes(&self, point: Head) -> Option<bool> {
        let compared = self.includes.iter().find(|it| it.0 == point);
        (point == self.head)
            .then_some(true)
            .or(compared.map(|it| it.1))
    }
}

impl Logs for Findings {
    fn includes(&self, log: Head, point: Head) -> Option<bool> {
        if self.forks.contains(&(log, point)) {
            return Some(false);
        }
        // Up to its end, `log` is the same as any examined log that includes it.
        let examined = self.examined.iter();
        examined
            .filter(|it| it.includes(log) == Some(true))
            .find_map(|it| it.includes(point))
    }

    fn last_view(&self, log: Head) -> Option<View> {
        self.examined.iter().find(|it| it.head == log)?.last_view
    }

    fn availability(&self, log: Head) -> Availability {
        if self.unobtainable.contains(&log) {
            Availability::Unobtainable
        } else if self.examined.iter().any(|it| it.head == log) {
            Availability::Examined
        } else {
            Availability::Untried
        }
    }
}
