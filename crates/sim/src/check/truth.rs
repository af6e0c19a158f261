//! The checker that watches the disks, and so knows what is really committed.
//!
//! It records every log block that becomes durable, and which replicas could have acknowledged it.
//! When a replica treats a head as committed, that head must lie on the single committed chain. A
//! quorum of confirmed replicas must also have flushed its blocks and, all in the same view, a
//! superblock that covers it. The blocks alone are not enough, because a restart may ignore those
//! beyond the superblock's head. Every view must start with all that earlier views committed.
//!
//! So a protocol error is caught when it is made, even if no later fault exposes it to a client.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use mendlog_base::{Hash, Head, Position, ReplicaId, ReplicaSet, View};
use mendlog_replica::RecordedLog;
use mendlog_store::{Address, Block, FileName, Geometry, LogBlock};

use super::{Promise, ensure};
use crate::{Setup, Spot, World};

/// The committed log, and the durable state of every replica that justifies it.
pub struct Truth {
    geometry: Geometry,
    quorum: usize,
    /// Every block that has ever been durable, and the replicas that have held it while confirmed.
    blocks: BTreeMap<Hash, (LogBlock, ReplicaSet)>,
    /// For each replica, the blocks that it has flushed but that do not count until it is
    /// confirmed.
    unvouched: Vec<Vec<Hash>>,
    /// For each replica, its last flushed superblock, which also does not count until it is
    /// confirmed.
    flushed_superblocks: Vec<Option<RecordedLog>>,
    /// For each view, the highest head that each confirmed replica has flushed in a superblock of
    /// that view.
    recorded: BTreeMap<View, BTreeMap<ReplicaId, Head>>,
    committed: Vec<LogBlock>,
    /// The log that each view started from.
    starts: BTreeMap<View, Head>,
    /// The highest head that each view has committed.
    commits: BTreeMap<View, Head>,
}

/// An entry that has no intact copy on any of a given set of replicas.
#[derive(Clone, Debug)]
pub struct Loss {
    /// The entry's position.
    pub position: Position,
    /// The block that holds it.
    pub spot: Spot,
    /// Its bytes within that block.
    pub span: Range<usize>,
    /// The replicas of the set that wrote the block, and on which it can be restored.
    pub holders: ReplicaSet,
}

impl Truth {
    pub(crate) fn new(setup: &Setup) -> Self {
        Self {
            geometry: setup.geometry,
            quorum: setup.quorum(),
            blocks: BTreeMap::new(),
            unvouched: vec![Vec::new(); usize::from(setup.replicas)],
            flushed_superblocks: vec![None; usize::from(setup.replicas)],
            recorded: BTreeMap::new(),
            committed: Vec::new(),
            starts: BTreeMap::new(),
            commits: BTreeMap::new(),
        }
    }

    /// The log, as far as any replica has ever known it to be committed.
    pub fn committed(&self) -> &[LogBlock] {
        &self.committed
    }

    /// The position of the last committed entry.
    pub fn commit_position(&self) -> Position {
        self.committed.last().map_or(Position(0), LogBlock::last)
    }

    /// Where a log block is stored, which is the same on every replica.
    pub fn spot(&self, block: &LogBlock) -> Spot {
        self.geometry.place(Address::Log(block.index()))
    }

    /// Records that a replica has flushed these bytes in its log.
    pub(crate) fn observe_durable(&mut self, replica: ReplicaId, bytes: Bytes) {
        let claimed = Hash(*bytes.first_chunk().expect("a block starts with its hash"));
        if !self.blocks.contains_key(&claimed) {
            self.blocks
                .extend(parse(bytes.clone()).map(|block| (claimed, (block, ReplicaSet::NONE))));
        }
        // Bytes that differ from the block whose hash they carry are a torn write, and do not
        // count.
        if self
            .blocks
            .get(&claimed)
            .is_some_and(|(block, _)| is_copy(&bytes, block))
        {
            self.unvouched[replica.index()].push(claimed);
        }
    }

    pub(crate) fn observe_flushed_superblock(&mut self, replica: ReplicaId, block: &[u8]) {
        self.flushed_superblocks[replica.index()] = RecordedLog::decode(block);
    }

    /// Counts all that a replica has flushed toward quorums, now that it is known to be confirmed.
    pub(crate) fn observe_confirmed(&mut self, replica: ReplicaId) {
        for hash in self.unvouched[replica.index()].drain(..) {
            self.blocks
                .entry(hash)
                .and_modify(|(_, holders)| holders.insert(replica));
        }
        // A superblock counts only if its replica had installed the view, and had not promised a
        // later one.
        let flushed = self.flushed_superblocks[replica.index()].take();
        if let Some(superblock) =
            flushed.filter(|superblock| superblock.log_view == superblock.view)
        {
            let head = self
                .recorded
                .entry(superblock.view)
                .or_default()
                .entry(replica)
                .or_insert(superblock.head);
            *head = superblock.head.max(*head);
        }
    }

    /// Makes `kept` the committed log, after an offline recovery. Returns how many blocks it shares
    /// with the previous committed log.
    pub(crate) fn observe_recovery(&mut self, kept: Head) -> usize {
        let blocks = std::iter::successors(self.blocks.get(&kept.hash), |it| {
            self.blocks.get(&it.0.block().parent())
        });
        let mut log: Vec<LogBlock> = blocks.map(|it| it.0.clone()).collect();
        log.reverse();
        ensure!(
            log.len() as u64 == kept.blocks,
            Promise::Durable,
            "no replica has flushed all of {kept:?}"
        );
        let shared = log
            .iter()
            .zip(&self.committed)
            .take_while(|(a, b)| a.head() == b.head())
            .count();
        self.committed = log;
        self.starts.clear();
        self.commits = BTreeMap::from([(View(0), kept)]);
        shared
    }

    /// Checks that a view starts only once, and with all that earlier views committed.
    pub(crate) fn observe_start(&mut self, view: View, start: Head) {
        let earlier = self.starts.insert(view, start);
        ensure!(
            earlier.is_none(),
            Promise::Wary,
            "view {view} has been started twice"
        );
        for (_, &commit) in self.commits.range(..view).rev().take(1) {
            self.check_start(view, start, commit);
        }
    }

    /// Whether the log that ends at `log` begins with the log that ends at `prefix`.
    fn includes(&self, log: Head, prefix: Head) -> bool {
        let mut chain = std::iter::successors(Some(log.hash), |hash| {
            Some(self.blocks.get(hash)?.0.block().parent())
        });
        log.blocks
            .checked_sub(prefix.blocks)
            .and_then(|beyond| chain.nth(beyond as usize))
            == Some(prefix.hash)
    }

    /// The largest set of replicas whose flushed superblocks covered `head` in any one view up to
    /// `latest`.
    fn covered_by(&self, head: Head, latest: View) -> ReplicaSet {
        let in_view = |heads: &BTreeMap<ReplicaId, Head>| -> ReplicaSet {
            heads
                .iter()
                .filter(|&(_, &log)| self.includes(log, head))
                .map(|(&replica, _)| replica)
                .collect()
        };
        let in_each_view = self
            .recorded
            .range(..=latest)
            .map(|(_, heads)| in_view(heads));
        in_each_view
            .max_by_key(|replicas| replicas.len())
            .unwrap_or(ReplicaSet::NONE)
    }

    fn check_start(&self, view: View, start: Head, commit: Head) {
        ensure!(
            self.includes(start, commit),
            Promise::Durable,
            "view {view} starts from {start:?}, but an earlier one committed {commit:?}"
        );
    }

    /// Checks that a replica is right to treat `head` as committed. `view` is called only if no
    /// replica knew of this commit before, which means that this one counted the acks.
    pub(crate) fn observe_commit(
        &mut self,
        replica: ReplicaId,
        head: Head,
        view: impl FnOnce() -> View,
    ) {
        let (mut blocks, mut hash, mut newly) = (head.blocks as usize, head.hash, Vec::new());
        while blocks > self.committed.len() {
            let holders = self
                .blocks
                .get(&hash)
                .map_or(ReplicaSet::NONE, |&(_, holders)| holders);
            ensure!(
                holders.len() >= self.quorum,
                Promise::Durable,
                "replica {replica} has committed {head:?}, but only {holders:?} have flushed block {} while confirmed",
                blocks - 1
            );
            let block = &self.blocks[&hash].0;
            blocks -= 1;
            hash = block.block().parent();
            newly.push(block.clone());
        }
        let agreed = blocks
            .checked_sub(1)
            .map_or(Hash::ZERO, |last| self.committed[last].block().hash());
        ensure!(
            hash == agreed,
            Promise::Durable,
            "replica {replica} has committed {head:?}, which forks from what was committed before block {blocks}"
        );
        if !newly.is_empty() {
            let view = view();
            let covered_by = self.covered_by(head, view);
            ensure!(
                covered_by.len() >= self.quorum,
                Promise::Durable,
                "replica {replica} has committed {head:?}, but only {covered_by:?} have flushed a record that covers it"
            );
            self.committed.extend(newly.into_iter().rev());
            self.commits.insert(view, head);
            self.starts
                .range(View(view.0 + 1)..)
                .for_each(|(&later, &start)| self.check_start(later, start, head));
        }
    }
}

/// Whether `bytes` equal the block. Most copies share memory with the original, so comparing
/// pointers usually suffices.
fn is_copy(bytes: &Bytes, block: &LogBlock) -> bool {
    std::ptr::eq(&bytes[..], &block.block().bytes()[..]) || bytes == block.block().bytes()
}

fn parse(bytes: Bytes) -> Option<LogBlock> {
    LogBlock::parse(Block::verify(bytes).ok()?)
}

impl World {
    /// The replicas of `among` that wrote a block and have not overwritten it, even if it is now
    /// damaged.
    pub fn holders(&self, block: &LogBlock, among: ReplicaSet) -> ReplicaSet {
        let spot = self.truth.spot(block);
        let holds = |replica| {
            self.drive(replica)
                .medium
                .intended(spot)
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
        let (file, index) = self.truth.spot(block);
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
        let (spot, holders) = (self.truth.spot(block), self.holders(block, among));
        let survives = |span: &Range<usize>| {
            copies
                .iter()
                .any(|copy| copy.get(span.clone()) == right.get(span.clone()))
        };
        let lost = block.entries().filter(|entry| !survives(&entry.span));
        lost.map(|entry| Loss {
            position: entry.position,
            spot,
            span: entry.span,
            holders,
        })
        .collect()
    }

    /// Restores a lost entry's bytes on one replica, as an operator with a backup would.
    pub fn put_back(&mut self, holder: ReplicaId, loss: &Loss) {
        self.tell(format_args!(
            "entry {} is put back on r{holder}",
            loss.position
        ));
        self.drive(holder)
            .medium
            .put_back(loss.spot, loss.span.clone());
    }

    /// The committed entries that are intact on no replica of `among`.
    pub fn committed_losses(&self, among: ReplicaSet) -> Vec<Loss> {
        self.truth
            .committed
            .iter()
            .flat_map(|block| self.losses(block, among))
            .collect()
    }

    /// The blocks that any replica of `among` has written beyond the committed log.
    pub fn uncommitted(&self, among: ReplicaSet) -> Vec<LogBlock> {
        let mut found = BTreeMap::new();
        for replica in among.iter() {
            let medium = &self.drive(replica).medium;
            let spots = (self.truth.committed.len() as u64..)
                .map(|index| self.setup.geometry.place(Address::Log(index)));
            let written = spots
                .map_while(|spot| medium.intended(spot).cloned())
                .filter_map(parse);
            found.extend(written.map(|block| (block.block().hash(), block)));
        }
        found.into_values().collect()
    }

    /// The log block that a replica has written at a location, if any.
    pub fn log_block(&self, replica: ReplicaId, spot: Spot) -> Option<LogBlock> {
        let FileName::LogFile(_) = spot.0 else {
            return None;
        };
        parse(self.drive(replica).medium.intended(spot)?.clone())
    }

    /// Finds an entry on a replica's disk, committed or not. Returns its block, and its bytes
    /// within that block.
    pub fn find_entry(
        &self,
        replica: ReplicaId,
        position: Position,
    ) -> Option<(Spot, Range<usize>)> {
        let only = ReplicaSet::NONE.with(replica);
        // After a lost write or a rollback, the committed block can be intact at a location where
        // the replica last wrote another.
        let has = |block: &&LogBlock| {
            !self.holders(block, only).is_empty() || !self.intact(block, only).is_empty()
        };
        let committed = self.truth.committed.iter().filter(has);
        let blocks = self.uncommitted(only);
        let mut blocks = committed
            .chain(&blocks)
            .filter(|block| block.last() >= position);
        blocks.find_map(|block| {
            Some((
                self.truth.spot(block),
                block
                    .entries()
                    .find(|entry| entry.position == position)?
                    .span,
            ))
        })
    }

    /// Whether every committed block would still be on some disk, even if damaged, without the
    /// victims' disks.
    pub fn can_spare(&self, victims: ReplicaSet) -> bool {
        let others = self.setup.everyone().minus(victims);
        self.truth.committed.iter().all(|block| {
            let spot = self.truth.spot(block);
            let holds = |bytes: Option<&Bytes>| bytes.is_some_and(|bytes| is_copy(bytes, block));
            others
                .iter()
                .any(|other| holds(self.drive(other).medium.durably_intended(spot)))
        })
    }
}
