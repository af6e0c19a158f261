//! One view change, decided by the real [`choose`]. The candidate learns about a log only by
//! examining it, as a real one does.

use mendlog_base::{Head, ReplicaId, View};
use mendlog_vsr::{
    Availability, BootId, Choice, Evidence, Lineage, Logs, Part, Quorums, Report, TrustLevel,
    Witness, choose,
};

use crate::blocks::{Blocks, Log};

/// Where a disk comes from. Only the checks and the operator may ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Right,
    Old,
    Copy,
}

/// A replica and its disk.
#[derive(Clone, Debug)]
pub struct Replica {
    pub id: ReplicaId,
    pub origin: Origin,
    pub trust_level: TrustLevel,
    pub promised: View,
    pub log_view: View,
    pub log: Log,
    pub commit: Log,
    pub lineage: Lineage,
}

impl Replica {
    pub fn describe(&self, blocks: &Blocks) -> String {
        format!(
            "{} {:?} {:?}: view {}, log {}, {} committed, {:?}",
            self.id,
            self.origin,
            self.trust_level,
            self.log_view.0,
            blocks.show(self.log),
            blocks.length(self.commit),
            self.lineage
        )
    }
}

/// Evidence that is kept from the candidate, to show that the checks fail without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Withheld {
    Nothing,
    ForkedPeers,
    Names,
    Rolls,
}

/// The replicas that are up for a view change.
pub struct Election<'a> {
    pub blocks: &'a Blocks,
    pub quorums: Quorums,
    pub up: Vec<Replica>,
    /// The candidate's index in `up`.
    pub candidate: usize,
    /// A block that is damaged on every disk.
    pub destroyed: Option<Log>,
    pub withheld: Withheld,
}

impl Election<'_> {
    /// Asks `choose` until it needs no more logs examined.
    pub fn run(&self, accepted: Option<Head>) -> Choice {
        let is_heard = |it: &&Replica| self.votes(it) || self.withheld != Withheld::ForkedPeers;
        let heard = self.up.iter().filter(is_heard);
        let witnesses: Vec<_> = heard.map(|it| self.witness(it)).collect();
        let voters = self.up.iter().filter(|it| self.votes(it)).count();
        let mut knowledge = Knowledge {
            election: self,
            examined: Vec::new(),
        };
        loop {
            let evidence = Evidence {
                witnesses: &witnesses,
                logs: &knowledge,
                is_grace_over: true,
                has_every_answer: voters == self.quorums.everyone().len(),
                accepted,
            };
            let head = match choose(self.quorums, &evidence) {
                Choice::Examine(head) => head,
                choice => return choice,
            };
            assert!(!knowledge.examined.contains(&head), "it is examined twice");
            knowledge.examined.push(head);
        }
    }

    pub fn votes(&self, replica: &Replica) -> bool {
        let own = self.up[self.candidate].commit;
        !self.blocks.have_forked(own, replica.commit)
    }

    pub fn is_readable(&self, log: Log) -> bool {
        self.destroyed
            .is_none_or(|block| !self.blocks.includes(log, block))
    }

    pub fn count(&self, origin: Origin) -> usize {
        self.up.iter().filter(|it| it.origin == origin).count()
    }

    /// Whether the guarantees cover this start: enough disks are right and undamaged, or at most
    /// one is wrong.
    pub fn is_within_bounds(&self) -> bool {
        let is_reliable = |it: &&Replica| {
            it.origin == Origin::Right && it.trust_level.is_sound() && self.is_readable(it.log)
        };
        self.up.iter().filter(is_reliable).count() >= self.quorums.witnesses()
            || self.up.len() - self.count(Origin::Right) <= 1
    }

    pub fn describe(&self) -> String {
        let mut lines = vec![format!("candidate {}", self.up[self.candidate].id)];
        let destroyed = self.destroyed.map(|it| self.blocks.show(it));
        lines.extend(destroyed.map(|it| format!("the last block of {it} is destroyed")));
        lines.extend(self.up.iter().map(|it| it.describe(self.blocks)));
        lines.join("\n")
    }

    fn witness(&self, replica: &Replica) -> Witness {
        let lineage = match self.withheld {
            Withheld::Names => Lineage::unknown_through(replica.log_view),
            _ => replica.lineage.clone(),
        };
        Witness {
            replica: replica.id,
            report: Report {
                boot: BootId(0),
                trust_level: replica.trust_level,
                log_view: replica.log_view,
                head: self.blocks.head(replica.log),
                commit: self.blocks.head(replica.commit),
            },
            lineage,
            part: if self.votes(replica) {
                Part::Voter
            } else {
                Part::Forked
            },
            is_doubted: false,
        }
    }
}

struct Knowledge<'a> {
    election: &'a Election<'a>,
    examined: Vec<Head>,
}

impl Logs for Knowledge<'_> {
    fn includes(&self, log: Head, point: Head) -> Option<bool> {
        let blocks = self.election.blocks;
        (self.availability(log) == Availability::Examined)
            .then(|| blocks.includes(Blocks::named(log), Blocks::named(point)))
    }

    fn last_view(&self, log: Head) -> Option<View> {
        (self.availability(log) == Availability::Examined)
            .then(|| self.election.blocks.last_view(Blocks::named(log)))
    }

    fn availability(&self, log: Head) -> Availability {
        if !self.examined.contains(&log) {
            Availability::Untried
        } else if self.election.is_readable(Blocks::named(log)) {
            Availability::Examined
        } else {
            Availability::Unobtainable
        }
    }
}
