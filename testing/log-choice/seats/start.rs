//! Whom a candidate hears in a view change, and the checks of what it chooses.

use mendlog_base::{ReplicaSet, View};
use mendlog_vsr::{Choice, Quorums};

use super::Rule;
use super::cluster::World;
use super::member::{Member, ids};
use super::roster::Roster;
use crate::blocks::{Blocks, Log};
use crate::election::{Election, Origin, Withheld};
use crate::tally::{Outcome, Tally};

/// The members that are in touch, seated or not.
pub struct Start<'a> {
    pub world: &'a World,
    pub up: Vec<Member>,
    /// A block that is damaged on every disk.
    pub destroyed: Option<Log>,
}

/// One candidate's attempt.
pub struct Attempt {
    /// The membership by which it counted.
    pub roster: Roster,
    /// The seated members that promised.
    pub voters: ReplicaSet,
    pub choice: Choice,
}

impl Start<'_> {
    /// Has a member campaign, with an operator who ends a wait if the manual says to. Returns `None`
    /// if the member finds that it may not lead.
    pub fn campaign(&self, candidate: &Member) -> Option<Attempt> {
        let is_warm = |it: &Attempt| matches!(it.choice, Choice::Start { is_cold: false, .. });
        let warm = candidate
            .is_caught_up()
            .then(|| self.attempt(candidate, |it| it.known));
        warm.flatten().filter(is_warm).or_else(|| {
            let mut attempt = self.attempt(candidate, |it| self.roster_for(it))?;
            if self.is_doubted(attempt.roster) {
                attempt.choice = Choice::TooFew;
            }
            Some(attempt)
        })
    }

    fn attempt(&self, candidate: &Member, in_use: impl Fn(&Member) -> Roster) -> Option<Attempt> {
        let roster = in_use(candidate);
        if !candidate.is_seated_in(roster) || !candidate.is_seated_in(candidate.known) {
            return None;
        }
        let refuses = |it: &&Member| {
            self.world.has(Rule::News)
                && !self.have_forked(it, candidate)
                && (it.known.has_retired_any(roster.seated()) || in_use(it).serial > roster.serial)
        };
        let refusers = ids(self.witnesses().filter(refuses));
        let election = self.election(
            candidate,
            roster.seated().minus(refusers.without(candidate.id())),
        );
        let mut choice = election.run(None);
        if let Choice::Doubt(doubt) = choice
            && crate::tally::may_accept(&election, doubt)
        {
            choice = election.run(doubt.acceptable.filter(|_| self.may_wait()));
        }
        let voters = election.up.iter().filter(|it| election.votes(it));
        Some(Attempt {
            roster,
            voters: voters.map(|it| it.id).collect(),
            choice,
        })
    }

    fn have_forked(&self, one: &Member, other: &Member) -> bool {
        let blocks = &self.world.blocks;
        one.is_witness()
            && other.is_witness()
            && blocks.have_forked(one.replica.commit, other.replica.commit)
    }

    /// The latest membership that a witness claims, of those that may follow a member's own.
    fn roster_for(&self, member: &Member) -> Roster {
        let is_believed = |it: &&Member| {
            self.world.has(Rule::News)
                && !member.known.has_retired_any(it.known.seated())
                && !self.have_forked(member, it)
        };
        let mut roster = member.known;
        self.witnesses()
            .filter(is_believed)
            .for_each(|it| roster.learn(it.known));
        roster
    }

    fn is_doubted(&self, roster: Roster) -> bool {
        let Some(start) = roster.start.filter(|_| self.world.has(Rule::Abstain)) else {
            return false;
        };
        let lacks_start = |it: &Member| it.replica.lineage.names().all(|name| name != start);
        let doubters = self
            .witnesses()
            .filter(|it| it.known != roster && lacks_start(it));
        let is_live = |other: Roster| {
            let adheres = |it: &&Member| {
                it.is_seated_in(other) && it.known.serial <= other.serial
                    || !self.world.has(Rule::OneMembership)
            };
            doubters.clone().filter(adheres).count() >= self.quorums().witnesses()
        };
        doubters.clone().any(|it| is_live(it.known))
    }

    fn election(&self, candidate: &Member, heard: ReplicaSet) -> Election<'_> {
        let is_heard = |it: &&Member| heard.contains(it.id());
        let report = |member: &Member| {
            let mut replica = member.replica.clone();
            if !member.is_witness() {
                (replica.log_view, replica.log, replica.commit) = <(View, Log, Log)>::default();
            }
            replica
        };
        let up: Vec<_> = self.up.iter().filter(is_heard).map(report).collect();
        let candidate = up.iter().position(|it| it.id == candidate.id());
        Election {
            blocks: &self.world.blocks,
            quorums: self.quorums(),
            candidate: candidate.expect("the candidate is seated"),
            up,
            destroyed: self.destroyed,
            withheld: Withheld::Nothing,
        }
    }

    /// Counts the outcome of an attempt in the real cluster.
    pub fn check(&self, attempt: &Attempt, acknowledged: Log, tally: &mut Tally) {
        let blocks = &self.world.blocks;
        let seated = self
            .witnesses()
            .filter(|it| it.is_seated_in(attempt.roster));
        let outcome = match attempt.choice {
            Choice::Start { head, .. } => {
                let log = Blocks::named(head);
                if !blocks.includes(log, acknowledged) {
                    Outcome::Lost
                } else if blocks.is_foreign(log) || blocks.is_foreign(attempt.roster.since) {
                    Outcome::Foreign
                } else {
                    Outcome::Served
                }
            }
            _ if self.may_wait() || seated.count() < self.quorums().cold_start() => Outcome::Waited,
            _ => Outcome::Stuck,
        };
        let describe = || self.describe(attempt, acknowledged);
        // A majority of a copy's disks are a working cluster.
        let is_copy =
            |it: &&Member| it.replica.origin == Origin::Copy && attempt.voters.contains(it.id());
        let is_real = self.witnesses().filter(is_copy).count() < self.quorums().majority();
        tally.count(
            outcome,
            is_real && self.is_within_bounds(acknowledged),
            describe,
        );
    }

    /// Whether the guarantees cover this start: enough of the present members have right and
    /// undamaged disks, or at most one disk in touch is wrong. A member is no longer present once
    /// any disk has put in force the real entry that retires it.
    pub fn is_within_bounds(&self, acknowledged: Log) -> bool {
        let is_right = |it: &&Member| it.replica.origin == Origin::Right;
        let blocks = &self.world.blocks;
        let mut roster = self.world.rosters.after(blocks, acknowledged);
        let right = self.witnesses().filter(is_right);
        let claims = self.up.iter().map(|it| it.known);
        claims
            .filter(|it| !blocks.is_foreign(it.since))
            .for_each(|it| roster.learn(it));
        let is_reliable = |it: &&Member| {
            let is_damaged = |block| blocks.includes(it.replica.log, block);
            it.is_seated_in(roster) && !self.destroyed.is_some_and(is_damaged)
        };
        right.clone().filter(is_reliable).count() >= self.quorums().witnesses()
            || self.witnesses().count() - right.count() <= 1
    }

    fn may_wait(&self) -> bool {
        let is_wrong = |it: &Member| it.replica.origin != Origin::Right;
        self.world.is_mixed_up || self.destroyed.is_some() || self.up.iter().any(is_wrong)
    }

    fn describe(&self, attempt: &Attempt, acknowledged: Log) -> String {
        let blocks = &self.world.blocks;
        let mut lines = vec![format!(
            "{} is acknowledged, and {:?} give {:?}",
            blocks.show(acknowledged),
            attempt.voters,
            attempt.choice
        )];
        lines.extend(self.witnesses().map(|it| {
            let (serial, seated) = (it.known.serial, it.known.seated());
            format!(
                "serial {serial} {seated:?}: {}",
                it.replica.describe(blocks)
            )
        }));
        lines.join("\n")
    }

    fn witnesses(&self) -> impl Iterator<Item = &Member> + Clone {
        self.up.iter().filter(|it| it.is_witness())
    }

    fn quorums(&self) -> Quorums {
        self.world.quorums
    }
}
