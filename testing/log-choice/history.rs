//! Random histories of a real cluster, its snapshots and a copy of it, and random starts at their ends.

use mendlog_base::ReplicaId;
use mendlog_vsr::{Choice, Quorums, TrustLevel};

use crate::blocks::{Blocks, Log};
use crate::cluster::{Cluster, RecordRule};
use crate::dice::Dice;
use crate::election::{Election, Origin, Replica, Withheld};
use crate::tally::Tally;

pub struct History {
    dice: Dice,
    quorums: Quorums,
    withheld: Withheld,
    blocks: Blocks,
    /// The real cluster, and then its copy once that has been made.
    clusters: Vec<Cluster>,
    snapshots: Vec<Replica>,
    /// Whether the real cluster has ever been given a wrong disk.
    is_mixed_up: bool,
}

const REAL: usize = 0;
const COPY: usize = 1;

impl History {
    pub fn play(
        seed: u64,
        replicas: u8,
        withheld: Withheld,
        rule: RecordRule,
        tally: &mut Tally,
    ) -> Self {
        let quorums = Quorums::of(replicas);
        let real = Cluster::found(quorums, rule);
        let mut history = Self {
            dice: Dice(seed),
            quorums,
            withheld,
            blocks: Blocks::default(),
            snapshots: real.replicas.clone(),
            clusters: vec![real],
            is_mixed_up: false,
        };
        let has_mix_ups = history.dice.one_in(3);
        for _ in 0..4 + history.dice.below(30) {
            let side = history.dice.below(history.clusters.len());
            match history.dice.below(10) {
                0..3 => history.change_view(side, tally),
                3..5 if rule != RecordRule::Acks => history.pay_until_the_power_fails(tally),
                3..7 => history.pay(side),
                7 => history.take_snapshots(),
                8 => history.make_copy(),
                _ if has_mix_ups => history.mix_up(),
                _ => history.spread(side),
            }
        }
        history
    }

    /// Starts some replicas on any of the disks that exist, and checks what they would choose.
    pub fn try_start(&mut self, tally: &mut Tally) {
        let keeps_running = self.dice.one_in(4);
        let odds_of_wrong_disk = [2, 4, usize::MAX][self.dice.below(3)];
        let mut up = Vec::new();
        for id in self.dice.several(self.quorums, self.quorums.cold_start()) {
            let own = self.clusters[REAL].replicas[id.index()].clone();
            up.push(if self.dice.one_in(odds_of_wrong_disk) {
                self.wrong_disk(id)
            } else if keeps_running && self.dice.one_in(2) {
                own
            } else {
                restarted(own)
            });
        }
        let victim = self.dice.below(up.len());
        let destroyed = self.maybe_damage(&mut up[victim]);
        if destroyed.is_some() || self.dice.one_in(4) {
            up.iter_mut().for_each(|it| self.maybe_lose_records(it));
        }
        let election = Election {
            blocks: &self.blocks,
            quorums: self.quorums,
            candidate: self.dice.below(up.len()),
            up,
            destroyed,
            withheld: self.withheld,
        };
        let acknowledged = self.clusters[REAL].acknowledged;
        tally.check(&election, acknowledged, self.is_mixed_up);
    }

    /// Sometimes takes a replica's superblock, or its newest one. Or returns a block to destroy.
    fn maybe_damage(&mut self, replica: &mut Replica) -> Option<Log> {
        let length = self.blocks.length(replica.log);
        let last_view = self.blocks.last_view(replica.log);
        match self.dice.below(8) {
            0 if length > 0 => return Some(replica.log),
            1 if length > 0 && last_view == replica.log_view => {
                replica.trust_level = TrustLevel::Unsure {
                    max_acked_blocks: length,
                };
                replica.log = self.blocks.prefix(replica.log, length - 1);
                replica.commit = self.blocks.prefix(replica.commit, length - 1);
            }
            2 => {
                // Only with three or five replicas does an empty one report what is left of its log.
                if self.quorums.cold_start() == self.quorums.majority() || self.dice.one_in(2) {
                    replica.log = Log::default();
                }
                replica.trust_level = TrustLevel::Empty;
                replica.log_view = self.blocks.last_view(replica.log);
                replica.commit = Log::default();
            }
            _ => {}
        }
        None
    }

    /// Sometimes destroys a stopped replica's newest records of commits, which leaves no trace.
    fn maybe_lose_records(&mut self, replica: &mut Replica) {
        if replica.trust_level != TrustLevel::CaughtUp {
            let lost = self.dice.below(3) as u64;
            let kept = self.blocks.length(replica.commit).saturating_sub(lost);
            replica.commit = self.blocks.prefix(replica.commit, kept);
        }
    }

    fn change_view(&mut self, side: usize, tally: &mut Tally) {
        let cluster = &mut self.clusters[side];
        let odds_of_restart = [1, 2, 6][self.dice.below(3)];
        for replica in &mut cluster.replicas {
            if self.dice.one_in(odds_of_restart) {
                replica.trust_level = TrustLevel::Suspect;
            }
        }
        let up = self.dice.several(self.quorums, self.quorums.majority());
        let disks = up.iter().map(|id| cluster.replicas[id.index()].clone());
        let election = Election {
            blocks: &self.blocks,
            quorums: self.quorums,
            up: disks.collect(),
            candidate: self.dice.below(up.len()),
            destroyed: None,
            withheld: self.withheld,
        };
        let choice = if side == COPY {
            election.run(None)
        } else if election.is_within_bounds() {
            tally.check(&election, cluster.acknowledged, self.is_mixed_up)
        } else {
            Choice::TooFew
        };
        cluster.begin_view(&election, choice, self.dice.below(2) as u64);
        self.spread(side);
    }

    fn pay(&mut self, side: usize) {
        for _ in 0..=self.dice.below(2) {
            self.clusters[side].order(&mut self.blocks);
        }
        self.spread(side);
    }

    /// Cuts the power when a majority has flushed a payment, and only some have written the one
    /// superblock that has both its head and their record. Then starts a view.
    fn pay_until_the_power_fails(&mut self, tally: &mut Tally) {
        let cluster = &mut self.clusters[REAL];
        cluster.order(&mut self.blocks);
        let mut flushed = self.dice.several(self.quorums, self.quorums.majority());
        flushed.retain(|&id| cluster.flush(&self.blocks, id));
        let odds_of_superblock = [1, 2, 4][self.dice.below(3)];
        for id in flushed {
            if self.dice.one_in(odds_of_superblock) {
                cluster.follow(&self.blocks, id, 0);
                cluster.record(&self.blocks, id);
            } else {
                cluster.restart_after_flush(id, self.dice.one_in(4));
            }
        }
        self.change_view(REAL, tally);
    }

    /// Takes the view's log to some replicas, and then its commit point.
    fn spread(&mut self, side: usize) {
        let cluster = &mut self.clusters[side];
        let fewest = [0, self.quorums.majority()][self.dice.below(3).min(1)];
        let reached = self.dice.several(self.quorums, fewest);
        let is_smooth = self.dice.one_in(2);
        for &id in &reached {
            match self.dice.below(6) {
                0 if !is_smooth => _ = cluster.pull(&self.blocks, id, self.dice.below(3) as u64),
                1 if !is_smooth => cluster.follow(&self.blocks, id, 1),
                _ => cluster.follow(&self.blocks, id, 0),
            }
        }
        for &id in &reached {
            if is_smooth || self.dice.one_in(2) {
                cluster.record(&self.blocks, id);
            }
        }
        if !self.dice.one_in(4) && self.withheld != Withheld::Rolls {
            cluster.gossip();
        }
    }

    fn take_snapshots(&mut self) {
        let everyone = self.quorums.everyone().len();
        let fewest = [1, everyone][self.dice.below(2)];
        for id in self.dice.several(self.quorums, fewest) {
            let replica = self.clusters[REAL].replicas[id.index()].clone();
            self.snapshots[id.index()] = restarted(replica);
        }
    }

    fn make_copy(&mut self) {
        if self.clusters.get(COPY).is_none() {
            self.take_snapshots();
            let copy = Cluster::copy(self.quorums, self.snapshots.clone());
            self.clusters.push(copy);
        }
    }

    fn mix_up(&mut self) {
        let id = ReplicaId(self.dice.below(self.snapshots.len()) as u8);
        self.clusters[REAL].replicas[id.index()] = self.wrong_disk(id);
        self.is_mixed_up = true;
    }

    fn wrong_disk(&mut self, id: ReplicaId) -> Replica {
        let mut replica = self.snapshots[id.index()].clone();
        if let Some(copy) = self.clusters.get(COPY).filter(|_| self.dice.one_in(2)) {
            replica = restarted(copy.replicas[id.index()].clone());
            replica.origin = Origin::Copy;
        } else if replica.origin == Origin::Right {
            replica.origin = Origin::Old;
        }
        replica
    }
}

fn restarted(replica: Replica) -> Replica {
    Replica {
        trust_level: TrustLevel::Suspect,
        ..replica
    }
}
