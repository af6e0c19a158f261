//! What the members of one cluster do. Each step happens at once, among those that are in touch.

use mendlog_base::{ReplicaId, ReplicaSet, View};
use mendlog_vsr::{BootId, Choice, Lineage, Quorums, StartName, TrustLevel};

use super::Rule;
use super::member::{Member, ids};
use super::roster::{MEMBERS, Roster, Rosters};
use super::start::Attempt;
use crate::blocks::{Blocks, Log};
use crate::election::Origin;

/// What the real cluster and its copy share.
pub struct World {
    pub quorums: Quorums,
    pub without: Option<Rule>,
    pub blocks: Blocks,
    pub rosters: Rosters,
    /// Whether the real cluster has ever been given a wrong disk.
    pub is_mixed_up: bool,
}

impl World {
    pub fn new(seats: u8, without: Option<Rule>) -> Self {
        Self {
            quorums: Quorums::of(seats),
            without,
            blocks: Blocks::default(),
            rosters: Rosters(vec![Roster::founding(seats)]),
            is_mixed_up: false,
        }
    }

    pub fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    pub fn seats(&self) -> usize {
        self.quorums.everyone().len()
    }
}

pub struct Cluster {
    pub members: Vec<Member>,
    /// What clients have been told is committed.
    pub acknowledged: Log,
    /// Something else that clients have been told, which contradicts that.
    pub rival: Option<Log>,
    is_copy: bool,
    terms: Vec<Term>,
}

/// A number of blocks for each member that has sent one.
type Lengths = [Option<u64>; MEMBERS as usize];

struct Term {
    number: View,
    primary: ReplicaId,
    lineage: Lineage,
    start: Log,
    log: Log,
    /// How many blocks the primary asks the members to record.
    announced: u64,
    acked: Lengths,
    recorded: Lengths,
    /// The serial that each member has said that its superblock holds.
    held: [u8; MEMBERS as usize],
}

impl Cluster {
    /// The real cluster. A standby counts as empty until it has caught up in a seat.
    pub fn found(world: &World) -> Self {
        let member = |id: u8| {
            let trust_level = if usize::from(id) < world.seats() {
                TrustLevel::Suspect
            } else {
                TrustLevel::Empty
            };
            Member::blank(ReplicaId(id), trust_level, world.rosters.0[0])
        };
        Self::new((0..MEMBERS).map(member).collect(), false)
    }

    pub fn new(members: Vec<Member>, is_copy: bool) -> Self {
        Self {
            members,
            acknowledged: Log::default(),
            rival: None,
            is_copy,
            terms: Vec::new(),
        }
    }

    /// The indexes of the views that a member in `touch` still takes itself to lead.
    pub fn led_terms(&self, touch: ReplicaSet) -> Vec<usize> {
        let is_led = |&term: &usize| touch.contains(self.primary(term).id()) && self.is_led(term);
        (0..self.terms.len()).filter(is_led).collect()
    }

    pub fn primary(&self, term: usize) -> &Member {
        &self.members[self.terms[term].primary.index()]
    }

    fn is_led(&self, term: usize) -> bool {
        let primary = self.primary(term);
        primary.voted_in == Some(term)
            && primary.replica.promised == self.terms[term].number
            && primary.is_seated_in(primary.known)
    }

    /// Starts a view, if a log has been chosen.
    pub fn begin_view(&mut self, world: &World, primary: ReplicaId, attempt: Attempt) {
        let Choice::Start {
            head,
            mut lineage,
            is_cold,
        } = attempt.choice
        else {
            return;
        };
        let voters = attempt.voters.iter().map(|id| &self.members[id.index()]);
        let promised = voters.clone().map(|it| it.replica.promised.0).max();
        let seat = attempt.roster.seat_of(primary);
        let is_own = |view: &u64| Some(*view as usize % world.seats()) == seat;
        let number = View((promised.unwrap() + 1..).find(is_own).unwrap());
        let witnesses = voters.filter(|it| it.is_witness());
        let commits = witnesses.map(|it| it.replica.commit);
        let announced = commits.map(|it| world.blocks.length(it)).max().unwrap();
        for id in attempt.voters.iter() {
            self.members[id.index()].replica.promised = number;
            self.members[id.index()].voted_in = Some(self.terms.len());
        }
        self.members[primary.index()].known = attempt.roster;
        if is_cold {
            lineage.begin(StartName {
                view: number,
                candidate: BootId(2 * self.terms.len() as u64 + u64::from(self.is_copy)),
            });
        }
        self.terms.push(Term {
            number,
            primary,
            lineage,
            start: Blocks::named(head),
            log: Blocks::named(head),
            announced,
            acked: Lengths::default(),
            recorded: Lengths::default(),
            held: Default::default(),
        });
        self.follow(world, self.terms.len() - 1, primary, ReplicaSet::NONE);
    }

    /// Has a primary order an entry, if a majority has installed its view. Returns whether it has.
    pub fn order(&mut self, world: &mut World, term: usize) -> bool {
        let is_established = self.count(world, term, self.terms[term].acked).is_some();
        if is_established {
            let term = &mut self.terms[term];
            term.log = world.blocks.append(term.log, term.number, self.is_copy);
        }
        is_established
    }

    /// Has a primary take the next step of a change. If none is under way, `leavers` are to go.
    pub fn change(&mut self, world: &mut World, term: usize, leavers: ReplicaSet) {
        let (roster, view) = (self.primary(term).known, &self.terms[term]);
        let is_majority = |members: ReplicaSet, counts: &dyn Fn(usize) -> bool| {
            members.iter().filter(|it| counts(it.index())).count() >= world.quorums.majority()
        };
        let (mut next, is_allowed) = if roster.seated().len() < world.seats() {
            let is_fenced = is_majority(roster.seated(), &|it| view.held[it] == roster.serial);
            (roster.fill(world.seats()), is_fenced)
        } else {
            let stayers = roster.seated().minus(leavers);
            let is_allowed = is_majority(stayers, &|it| view.acked[it].is_some())
                && stayers.contains(view.primary)
                && roster.veterans().len() + leavers.len() <= MEMBERS.into();
            (roster.vacate(leavers), is_allowed)
        };
        if !world.has(Rule::Fence) {
            next = next.fill(world.seats());
        }
        let is_latest = world.rosters.after(&world.blocks, view.log) == roster;
        if is_allowed && is_latest && self.order(world, term) {
            next.serial += 1;
            next.since = self.terms[term].log;
            next.start = self.terms[term].lineage.names().last();
            world.rosters.0.push(next);
        }
    }

    /// Has a member copy a view's log, except for its last `lag` blocks. Returns whether it can.
    pub fn pull(&mut self, world: &World, term: usize, id: ReplicaId, lag: u64) -> bool {
        let (blocks, view, is_led) = (&world.blocks, &self.terms[term], self.is_led(term));
        let replica = &mut self.members[id.index()].replica;
        let kept = if replica.log_view == view.number {
            replica.log
        } else {
            replica.commit
        };
        if !is_led || replica.promised > view.number || !blocks.includes(view.log, kept) {
            return false;
        }
        replica.promised = view.number;
        replica.lineage.follow(&view.lineage);
        let pulled = blocks.prefix(view.log, blocks.length(view.log).saturating_sub(lag));
        if !blocks.includes(replica.log, pulled) {
            replica.log = pulled;
        }
        if blocks.includes(pulled, view.start) {
            if !blocks.includes(view.log, replica.log) {
                replica.log = blocks.prefix(view.log, blocks.length(replica.log));
            }
            replica.log_view = view.number;
            replica.lineage.install(&view.lineage);
        }
        true
    }

    /// Has a member take a view's whole log, catch up with the help of those in `touch`, and ack.
    pub fn follow(&mut self, world: &World, term: usize, id: ReplicaId, touch: ReplicaSet) {
        if !self.pull(world, term, id, 0) {
            return;
        }
        if !self.members[id.index()].is_caught_up() {
            self.catch_up(world, term, id, touch);
        }
        if self.sends_to_primary(world, term, id) {
            let view = &mut self.terms[term];
            view.acked[id.index()] = Some(world.blocks.length(view.log));
            let acked = self.count(world, term, self.terms[term].acked);
            let view = &mut self.terms[term];
            view.announced = view.announced.max(acked.unwrap_or(0));
        }
    }

    fn catch_up(&mut self, world: &World, term: usize, id: ReplicaId, touch: ReplicaSet) {
        let (blocks, view) = (&world.blocks, &self.terms[term]);
        let (number, announced) = (view.number, view.announced);
        self.hear(world, view.primary, id);
        if self.members[id.index()].voted_in != Some(term) {
            let agrees = |it: &&Member| {
                touch.contains(it.id())
                    && it.is_caught_up()
                    && it.is_seated_in(it.known)
                    && it.replica.promised <= number
            };
            let agreeing = ids(self.members.iter().filter(agrees));
            let seated = self.members[id.index()].known.seated();
            let counted = agreeing.iter().filter(|&it| seated.contains(it));
            let has_primary = seated.contains(self.terms[term].primary);
            if !has_primary || counted.count() < world.quorums.witnesses() {
                return;
            }
        }
        let member = &mut self.members[id.index()];
        if !member.is_seated_in(member.known) {
            return;
        }
        let replica = &mut member.replica;
        replica.commit = blocks.prefix(replica.log, announced.max(blocks.length(replica.commit)));
        if world.has(Rule::HoldToCatchUp) {
            if world.has(Rule::Proof) && !blocks.includes(replica.log, member.known.since) {
                return;
            }
            member.held = member.known;
        }
        replica.trust_level = TrustLevel::CaughtUp;
        replica.origin = Origin::Right;
    }

    /// Has a member record the commit point. Clients are told what a majority has recorded.
    pub fn record(&mut self, world: &World, term: usize, id: ReplicaId) {
        let (blocks, view) = (&world.blocks, &self.terms[term]);
        let replica = &mut self.members[id.index()].replica;
        if (replica.promised, replica.log_view) != (view.number, view.number)
            || !blocks.includes(view.log, replica.log)
        {
            return;
        }
        let length = view.announced.max(blocks.length(replica.commit));
        replica.commit = blocks.prefix(replica.log, length);
        let recorded = blocks.length(replica.commit);
        if !self.sends_to_primary(world, term, id) {
            return;
        }
        self.terms[term].recorded[id.index()] = Some(recorded);
        if let Some(length) = self.count(world, term, self.terms[term].recorded) {
            let told = blocks.prefix(self.terms[term].log, length);
            if blocks.includes(told, self.acknowledged) {
                self.acknowledged = told;
            } else if !blocks.includes(self.acknowledged, told) {
                self.rival = Some(told);
            }
        }
    }

    /// Whether a member sends acks and records. If so, it says which membership it holds.
    fn sends_to_primary(&mut self, world: &World, term: usize, id: ReplicaId) -> bool {
        let member = &self.members[id.index()];
        let may_send = member.is_seated_in(member.known) || !world.has(Rule::Retire);
        if !member.is_caught_up() || !may_send {
            return false;
        }
        self.terms[term].held[id.index()] = member.held.serial;
        true
    }

    /// The length that a primary finds a majority of the seats to have reached.
    fn count(&self, world: &World, term: usize, lengths: Lengths) -> Option<u64> {
        let roster = self.primary(term).known;
        let counted = if world.has(Rule::Retire) {
            roster.seated()
        } else {
            roster.veterans()
        };
        let mut sorted: Vec<_> = counted
            .iter()
            .filter_map(|it| lengths[it.index()])
            .collect();
        sorted.sort();
        let length = sorted.into_iter().nth_back(world.quorums.majority() - 1);
        length.filter(|_| self.is_led(term))
    }

    /// Has a member apply what its superblock records, as it does after a restart at the latest.
    pub fn apply(&mut self, world: &World, id: ReplicaId) {
        let member = &mut self.members[id.index()];
        let applied = world.rosters.after(&world.blocks, member.replica.commit);
        member.known.learn(applied);
    }

    /// Has a member write the membership that it knows to its superblock, if it may.
    pub fn flush(&mut self, world: &World, id: ReplicaId) {
        let member = &mut self.members[id.index()];
        let is_covered = |it: Roster| world.blocks.includes(member.replica.log, it.since);
        if is_covered(member.known) || !world.has(Rule::Proof) {
            member.held = member.known;
        }
    }

    /// Has one member tell another of its membership, and of the names that it has flushed.
    pub fn hear(&mut self, world: &World, from: ReplicaId, to: ReplicaId) {
        let Ok([from, to]) = self.members.get_disjoint_mut([from.index(), to.index()]) else {
            return;
        };
        let have_forked = world
            .blocks
            .have_forked(from.replica.commit, to.replica.commit);
        if !have_forked && (from.is_caught_up() || !world.has(Rule::Proof)) {
            to.known.learn(from.known);
        }
        if from.is_caught_up() && to.is_caught_up() {
            to.replica.lineage.enrol(from.id(), &from.replica.lineage);
        }
    }
}
