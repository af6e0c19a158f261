//! Random numbers that depend only on a seed.

use mendlog_base::{Hash, ReplicaId};
use mendlog_vsr::Quorums;

pub struct Dice(pub u64);

impl Dice {
    pub fn below(&mut self, limit: usize) -> usize {
        self.0 = Hash::of(&self.0.to_le_bytes()).short();
        (self.0 % limit as u64) as usize
    }

    pub fn one_in(&mut self, chances: usize) -> bool {
        self.below(chances) == 0
    }

    /// At least `fewest` of the replicas.
    pub fn several(&mut self, quorums: Quorums, fewest: usize) -> Vec<ReplicaId> {
        let mut chosen: Vec<_> = quorums.everyone().iter().collect();
        for _ in 0..self.below(chosen.len() - fewest + 1) {
            chosen.remove(self.below(chosen.len()));
        }
        chosen
    }
}
