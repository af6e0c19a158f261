//! Random histories of changes, partitions, power cuts and wrong disks, and random starts at their ends.

use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_vsr::TrustLevel;

use super::Rule;
use super::cluster::{Cluster, World};
use super::member::Member;
use super::roster::{MEMBERS, Roster};
use super::start::Start;
use crate::dice::Dice;
use crate::election::Origin;
use crate::tally::{Outcome, Tally};

const REAL: usize = 0;
const COPY: usize = 1;

pub struct History {
    dice: Dice,
    world: World,
    /// The real cluster, and then its copy once that has been made.
    clusters: Vec<Cluster>,
    snapshots: Vec<Member>,
    /// One side of the network's partition.
    island: ReplicaSet,
    /// One step in this many is left out when a view's log spreads.
    odds_of_delay: usize,
}

impl History {
    /// Plays a history and tries starts at its end. Returns how many members it has seated.
    pub fn check(seed: u64, seats: u8, without: Option<Rule>, tally: &mut Tally) -> usize {
        let mut history = Self::new(seed, seats, without);
        history.play(tally);
        for _ in 0..crate::STARTS_FOR_EACH_HISTORY {
            history.try_start(tally);
        }
        history.latest(REAL).veterans().len() - usize::from(seats)
    }

    fn new(seed: u64, seats: u8, without: Option<Rule>) -> Self {
        let world = World::new(seats, without);
        let real = Cluster::found(&world);
        let mut dice = Dice(seed);
        Self {
            odds_of_delay: [4, 8, 30][dice.below(3)],
            dice,
            world,
            snapshots: real.members.clone(),
            clusters: vec![real],
            island: ReplicaSet::NONE,
        }
    }

    fn play(&mut self, tally: &mut Tally) {
        let has_mix_ups = self.dice.one_in(2);
        for _ in 0..8 + self.dice.below(70) {
            let side = self.dice.below(self.clusters.len());
            let touch = self.touch();
            match self.dice.below(24) {
                0..2 => self.change_view(side, touch, tally),
                2..6 => self.partition(side),
                6 => self.restart(side),
                7 if self.dice.one_in(3) => self.wipe(),
                8 => self.take_snapshots(),
                9 if self.dice.one_in(2) => self.make_copy(),
                10 if has_mix_ups => self.mix_up(),
                _ => self.lead(side, touch, tally),
            }
        }
        let (real, blocks) = (&self.clusters[REAL], &self.world.blocks);
        if let Some(rival) = real.rival {
            let logs = [rival, real.acknowledged].map(|it| blocks.show(it));
            tally.count(Outcome::Lost, true, || format!("two clusters: {logs:?}"));
        }
    }

    /// Starts some members on any of the disks that exist, and checks what they would choose.
    fn try_start(&mut self, tally: &mut Tally) {
        let keeps_running = self.dice.one_in(4);
        let odds_of_wrong_disk = [2, 4, usize::MAX][self.dice.below(3)];
        let odds_of_absence = [2, 4, 8][self.dice.below(3)];
        let mut up = Vec::new();
        let veterans = (0..self.clusters.len()).map(|it| self.latest(it).veterans());
        for id in veterans.max_by_key(|it| it.len()).unwrap().iter() {
            let own = self.clusters[REAL].members[id.index()].clone();
            if self.dice.one_in(odds_of_absence) {
                continue;
            }
            up.push(if self.dice.one_in(odds_of_wrong_disk) {
                self.wrong_disk(id)
            } else if keeps_running && self.dice.one_in(2) {
                own
            } else {
                own.restarted()
            });
        }
        if up.is_empty() {
            return;
        }
        let log = up[self.dice.below(up.len())].replica.log;
        let start = Start {
            world: &self.world,
            destroyed: (self.dice.one_in(8) && self.world.blocks.length(log) > 0).then_some(log),
            up,
        };
        if let Some(attempt) = start.campaign(&start.up[self.dice.below(start.up.len())]) {
            start.check(&attempt, self.clusters[REAL].acknowledged, tally);
        }
    }

    fn change_view(&mut self, side: usize, touch: ReplicaSet, tally: &mut Tally) {
        let candidate = self.pick(self.latest(side).veterans());
        let cluster = &mut self.clusters[side];
        let up = touch.iter().map(|it| cluster.members[it.index()].clone());
        let start = Start {
            world: &self.world,
            up: up.collect(),
            destroyed: None,
        };
        let is_covered = side == COPY || start.is_within_bounds(cluster.acknowledged);
        if is_covered
            && touch.contains(candidate)
            && let Some(attempt) = start.campaign(&cluster.members[candidate.index()])
        {
            if side == REAL {
                start.check(&attempt, cluster.acknowledged, tally);
            }
            cluster.begin_view(&self.world, candidate, attempt);
        }
    }

    /// Has a primary, which may have been deposed, order a payment or a change.
    fn lead(&mut self, side: usize, touch: ReplicaSet, tally: &mut Tally) {
        let terms = self.clusters[side].led_terms(touch);
        if terms.is_empty() {
            return self.change_view(side, touch, tally);
        }
        let term = terms[self.dice.below(terms.len())];
        if self.dice.one_in(2) {
            self.clusters[side].order(&mut self.world, term);
        } else {
            let seated = self.clusters[side].primary(term).known.seated();
            let lost = seated.minus(touch);
            let leavers = if lost.is_empty() || self.dice.one_in(3) {
                self.pick_up_to(2, seated)
            } else {
                self.pick_up_to(4, lost)
            };
            self.clusters[side].change(&mut self.world, term, leavers);
        }
        self.spread(side, term, touch);
    }

    /// Takes a view's log, its commit point and its membership to some of those in touch.
    fn spread(&mut self, side: usize, term: usize, touch: ReplicaSet) {
        let (cluster, world, dice) = (&mut self.clusters[side], &self.world, &mut self.dice);
        for id in touch.iter() {
            if !dice.one_in(self.odds_of_delay) {
                cluster.follow(world, term, id, touch);
            } else if dice.one_in(2) {
                cluster.pull(world, term, id, dice.below(3) as u64);
            }
        }
        for id in touch.iter().filter(|_| !dice.one_in(self.odds_of_delay)) {
            cluster.record(world, term, id);
        }
        let odds_of_delay = [2, self.odds_of_delay][dice.below(2)];
        for id in touch.iter() {
            let peer = touch.iter().nth(dice.below(2 * touch.len()));
            cluster.hear(world, peer.unwrap_or(id), id);
            if !dice.one_in(odds_of_delay) {
                cluster.apply(world, id);
            }
            if !dice.one_in(odds_of_delay) {
                cluster.flush(world, id);
            }
        }
    }

    /// Heals the network, or cuts off a few members, or a majority of some earlier membership.
    fn partition(&mut self, side: usize) {
        let rosters = &self.world.rosters.0;
        let earlier = rosters[self.dice.below(rosters.len())].seated();
        self.island = match self.dice.below(4) {
            0 => ReplicaSet::NONE,
            1 => self
                .island
                .with(self.pick(earlier))
                .with(self.pick(earlier)),
            _ => self.pick_up_to(3, self.latest(side).seated()),
        };
    }

    /// The members on one side of the partition.
    fn touch(&mut self) -> ReplicaSet {
        if self.island.len() >= self.world.quorums.majority() && !self.dice.one_in(3) {
            self.island
        } else {
            ReplicaSet::all(MEMBERS).minus(self.island)
        }
    }

    fn restart(&mut self, side: usize) {
        let odds = [1, 3, 6][self.dice.below(3)];
        let members = self.clusters[side].members.iter_mut();
        for member in members.filter(|_| self.dice.one_in(odds)) {
            *member = member.restarted();
        }
    }

    fn wipe(&mut self) {
        let id = self.pick(self.latest(REAL).veterans());
        let blank = Member::blank(id, TrustLevel::Empty, self.world.rosters.0[0]);
        self.clusters[REAL].members[id.index()] = blank;
    }

    fn take_snapshots(&mut self) {
        let odds = 1 + self.dice.below(2);
        let members = self.clusters[REAL].members.iter();
        for member in members.filter(|_| self.dice.one_in(odds)) {
            self.snapshots[member.id().index()] = member.restarted();
        }
    }

    fn make_copy(&mut self) {
        if self.clusters.get(COPY).is_none() {
            self.take_snapshots();
            self.clusters
                .push(Cluster::new(self.snapshots.clone(), true));
        }
    }

    fn mix_up(&mut self) {
        let id = self.pick(self.latest(REAL).veterans());
        self.clusters[REAL].members[id.index()] = self.wrong_disk(id);
        self.world.is_mixed_up = true;
    }

    fn wrong_disk(&mut self, id: ReplicaId) -> Member {
        let mut member = self.snapshots[id.index()].clone();
        if let Some(copy) = self.clusters.get(COPY).filter(|_| self.dice.one_in(2)) {
            member = copy.members[id.index()].restarted();
            member.replica.origin = Origin::Copy;
        } else if member.replica.origin == Origin::Right {
            member.replica.origin = Origin::Old;
        }
        member
    }

    /// The latest membership that any member of a cluster knows.
    fn latest(&self, side: usize) -> Roster {
        let rosters = self.clusters[side].members.iter().map(|it| it.known);
        rosters.max_by_key(|it| it.serial).unwrap()
    }

    fn pick(&mut self, members: ReplicaSet) -> ReplicaId {
        members.iter().nth(self.dice.below(members.len())).unwrap()
    }

    fn pick_up_to(&mut self, most: usize, members: ReplicaSet) -> ReplicaSet {
        (0..=self.dice.below(most))
            .map(|_| self.pick(members))
            .collect()
    }
}
