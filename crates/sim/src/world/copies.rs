//! Questions about the copies of log blocks on the replicas' disks: who holds a block, whose copy
//! is intact, and which entries are lost. Tests and the nemesis use the answers to aim faults, and
//! to know when the guarantees require the cluster to serve.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use mendlog_base::{Position, ReplicaId, ReplicaSet};
use mendlog_replica::RecordedLog;
use mendlog_store::{Address, FileName, LogBlock, superblock};

use super::World;
use crate::check::{is_copy, parse};
use crate::{BlockLocation, Loss, Rng, SimulatedDisk};

impl World {
    /// The replicas in `among` that wrote this block and have not overwritten it. A replica is
    /// included even if its copy has since been damaged.
    pub fn holders(&self, block: &LogBlock, among: ReplicaSet) -> ReplicaSet {
        let location = self.truth.location(block);
        let holds = |replica| {
            self.drive(replica)
                .medium
                .intended(location)
                .is_some_and(|it| is_copy(it, block))
        };
        among.iter().filter(|&replica| holds(replica)).collect()
    }

    /// The replicas of `among` that have an intact copy of a block.
    pub fn intact(&self, block: &LogBlock, among: ReplicaSet) -> ReplicaSet {
        among
            .iter()
            .filter(|&replica| is_copy(&self.copy(block, replica), block))
            .collect()
    }

    fn copy(&self, block: &LogBlock, replica: ReplicaId) -> Bytes {
        let (file, index) = self.truth.location(block);
        self.drive(replica)
            .medium
            .read(file, index, 1)
            .unwrap_or_default()
    }

    /// The entries of a block that are intact on no replica of `among`.
    pub fn losses(&self, block: &LogBlock, among: ReplicaSet) -> Vec<Loss> {
        let right = block.block().bytes();
        if among
            .iter()
            .any(|replica| is_copy(&self.copy(block, replica), block))
        {
            return Vec::new();
        }
        let copies: Vec<Bytes> = among
            .iter()
            .map(|replica| self.copy(block, replica))
            .collect();
        let location = self.truth.location(block);
        let holders = self.holders(block, among);
        let survives = |span: &Range<usize>| {
            copies
                .iter()
                .any(|copy| copy.get(span.clone()) == right.get(span.clone()))
        };
        let entries = block.entries().map(|entry| (entry.position, entry.span));
        let piece = block.last_piece().map(|(_, span)| (block.last() + 1, span));
        let lost = entries.chain(piece).filter(|(_, span)| !survives(span));
        lost.map(|(position, span)| Loss {
            position,
            location,
            span,
            holders,
        })
        .collect()
    }

    /// Restores a lost entry's bytes on one replica, as an operator with a backup would.
    pub fn put_back(&mut self, holder: ReplicaId, loss: &Loss) {
        self.trace(format_args!(
            "entry {} is put back on r{holder}",
            loss.position
        ));
        self.drive(holder)
            .medium
            .put_back(loss.location, loss.span.clone());
    }

    /// Restores the uncommitted blocks that a replica's superblock records but that no replica of
    /// `among` holds. That happens when an old superblock is put on a disk that has been wiped
    /// since. The blocks may have been acknowledged, just like any others that a superblock records.
    pub(crate) fn put_back_recorded_blocks(&mut self, replica: ReplicaId, among: ReplicaSet) {
        let files = self.drive(replica).medium.superblock_files();
        let newest = superblock::read(&SimulatedDisk::new(files, Rng::new(0))).newest;
        let Some(recorded) = newest.and_then(|it| RecordedLog::from_contents(&it.contents)) else {
            return;
        };
        for block in self.truth.uncommitted_through(recorded.head) {
            let location = self.truth.location(&block);
            let is_free = self.log_block(replica, location).is_none();
            if is_free && self.holders(&block, among).is_empty() {
                self.trace(format_args!(
                    "block {} is put back on r{replica}",
                    block.index()
                ));
                let medium = &mut self.drive(replica).medium;
                medium.write(location, block.block().bytes(), true);
                medium.flush(location.0);
            }
        }
    }

    /// The committed entries that are intact on no replica of `among`, leaving out those that some
    /// replica has pruned.
    pub fn committed_losses(&self, among: ReplicaSet) -> Vec<Loss> {
        self.truth
            .unpruned()
            .iter()
            .flat_map(|block| self.losses(block, among))
            .collect()
    }

    /// Whether some disk has lost an uncommitted block that it wrote, or may have lost the superblock
    /// that said where its log ends.
    pub(crate) fn has_damaged_tail(&self) -> bool {
        self.setup.everyone().iter().any(|replica| {
            let alone = ReplicaSet::NONE.with(replica);
            self.machines[replica.index()].has_lost_a_superblock
                || self
                    .uncommitted(alone)
                    .iter()
                    .any(|it| self.intact(it, alone).is_empty())
        })
    }

    /// Whether some uncommitted block is intact on no disk.
    pub(crate) fn has_lost_tail(&self) -> bool {
        let everyone = self.setup.everyone();
        let mut uncommitted = self.uncommitted(everyone).into_iter();
        uncommitted.any(|it| self.intact(&it, everyone).is_empty())
    }

    /// The blocks that any replica of `among` has written beyond the committed log.
    pub fn uncommitted(&self, among: ReplicaSet) -> Vec<LogBlock> {
        let mut found = BTreeMap::new();
        for replica in among.iter() {
            let medium = &self.drive(replica).medium;
            let locations = (self.truth.committed().len() as u64..)
                .map(|index| self.setup.geometry.place(Address::Log(index)));
            let written = locations
                .map_while(|location| medium.intended(location).cloned())
                .filter_map(parse);
            found.extend(written.map(|block| (block.block().hash(), block)));
        }
        found.into_values().collect()
    }

    /// The log block that a replica has written at a location, if any.
    pub fn log_block(&self, replica: ReplicaId, location: BlockLocation) -> Option<LogBlock> {
        let FileName::LogFile(_) = location.0 else {
            return None;
        };
        parse(self.drive(replica).medium.intended(location)?.clone())
    }

    /// Finds an entry on a replica's disk, committed or not. Returns its block, and its bytes
    /// within that block.
    pub fn find_entry(
        &self,
        replica: ReplicaId,
        position: Position,
    ) -> Option<(BlockLocation, Range<usize>)> {
        let only = ReplicaSet::NONE.with(replica);
        // Check the bytes that are really stored, as well as those that the replica last wrote.
        // After a lost write or a rollback, the committed block can still be intact at a location
        // where the replica last wrote a different block.
        let has = |block: &&LogBlock| {
            !self.holders(block, only).is_empty() || !self.intact(block, only).is_empty()
        };
        let committed = self.truth.committed().iter().filter(has);
        let blocks = self.uncommitted(only);
        let mut blocks = committed
            .chain(&blocks)
            .filter(|block| block.last() >= position);
        blocks.find_map(|block| {
            Some((
                self.truth.location(block),
                block
                    .entries()
                    .find(|entry| entry.position == position)?
                    .span,
            ))
        })
    }

    /// Whether every committed block that no replica has pruned has been flushed on some disk other
    /// than the victims'. A copy counts even if it has since been damaged, because the simulator
    /// can undo damage.
    pub fn can_spare(&self, victims: ReplicaSet) -> bool {
        // A successor whose disk counts as empty may be unable to take its seat, and so to supply a block.
        let newcomers = self
            .those(|it| it.condition.empty)
            .minus(ReplicaSet::all(self.setup.replicas));
        let others = self.staying_voters().minus(newcomers).minus(victims);
        self.truth.unpruned().iter().all(|block| {
            let location = self.truth.location(block);
            let holds = |bytes: Option<&Bytes>| bytes.is_some_and(|bytes| is_copy(bytes, block));
            others
                .iter()
                .any(|other| holds(self.drive(other).medium.durably_intended(location)))
        })
    }
}
