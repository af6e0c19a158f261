//! The checker that watches the disks, and so knows what is really committed.
//!
//! The checker records every log block that becomes durable, and which replicas could have
//! acknowledged the block. Only *caught-up* replicas count: replicas that have established, since
//! they last started, that their disks are up to date.
//!
//! When a replica treats a head as committed, that head must lie on the single committed chain. A
//! quorum of caught-up replicas must also have flushed the log up to that head and, all in the same
//! view, a superblock that covers the head. The log blocks alone are not enough, because a restart
//! may ignore blocks beyond the superblock's head. Every view must start with all the entries that
//! earlier views committed.
//!
//! The same quorum must cover whatever a superblock records as committed. And a backup that commits
//! before its primary must have a quorum of such records.
//!
//! So a protocol error is caught when it is made, even if no later fault exposes it to a client.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use mendlog_base::{Hash, Head, Position, ReplicaId, ReplicaSet, View};
use mendlog_replica::RecordedLog;
use mendlog_store::{Address, Block, FileName, Geometry, LogBlock};

use super::side_record::SideRecord;
use super::{Guarantee, ensure};
use crate::disk::SECTOR_SIZE;
use crate::{BlockLocation, Medium, Setup};

/// The committed log, and what each replica has flushed, from which the checker confirms that every
/// commit had a quorum.
pub struct GroundTruth {
    geometry: Geometry,
    quorum: usize,
    /// Every log block that has ever been durable on any disk, by hash. With each is the set of
    /// replicas that held it at a time when their acks counted toward quorums.
    blocks: BTreeMap<Hash, (LogBlock, ReplicaSet)>,
    /// For each replica, the blocks that it has flushed but that do not count toward a quorum yet,
    /// because the replica has not caught up since it started.
    flushed_while_suspect: Vec<Vec<Hash>>,
    /// For each replica, the log state in its last flushed superblock, until `observe_caught_up`
    /// takes it and counts it toward quorums. That happens only while the replica is caught up.
    flushed_superblocks: Vec<Option<RecordedLog>>,
    /// The same, for the side records that its last flush of them covered.
    flushed_side_records: Vec<Vec<Bytes>>,
    /// For each replica, the superblock that was last counted.
    counted_superblocks: Vec<Option<RecordedLog>>,
    /// For each view, the highest head that each caught-up replica has flushed in a superblock of
    /// that view.
    recorded: BTreeMap<View, BTreeMap<ReplicaId, Head>>,
    /// For each replica, the highest commit point that it has recorded while caught up.
    records: Vec<Head>,
    committed: Vec<LogBlock>,
    /// What was committed before each recovery or restore.
    replaced: Vec<Vec<LogBlock>>,
    pruned: Position,
    /// For each view, the head of the log that the view started from.
    starts: BTreeMap<View, Head>,
    /// The highest head that each view has committed.
    commits: BTreeMap<View, Head>,
    /// The end of a batch that was in flight when the cluster was copied, if the copy has committed it
    /// and one of the copy's disks is now mounted here.
    pub copys_commit: Option<Head>,
}

/// An entry that has no intact copy on any of a given set of replicas.
#[derive(Clone, Debug)]
pub struct Loss {
    /// The entry's position.
    pub position: Position,
    /// The block that holds it.
    pub location: BlockLocation,
    /// Its bytes within that block.
    pub span: Range<usize>,
    /// The replicas in that set that once wrote the block. The entry's bytes can be restored on any
    /// of these replicas.
    pub holders: ReplicaSet,
}

impl GroundTruth {
    pub(crate) fn new(setup: &Setup) -> Self {
        Self {
            geometry: setup.geometry,
            quorum: setup.quorum(),
            blocks: BTreeMap::new(),
            flushed_while_suspect: vec![Vec::new(); setup.everyone().len()],
            flushed_superblocks: vec![None; setup.everyone().len()],
            flushed_side_records: vec![Vec::new(); setup.everyone().len()],
            counted_superblocks: vec![None; setup.everyone().len()],
            recorded: BTreeMap::new(),
            records: vec![Head::GENESIS; usize::from(setup.replicas)],
            committed: Vec::new(),
            replaced: Vec::new(),
            pruned: Position(0),
            starts: BTreeMap::new(),
            commits: BTreeMap::new(),
            copys_commit: None,
        }
    }

    /// The log, as far as any replica has ever known it to be committed.
    pub fn committed(&self) -> &[LogBlock] {
        &self.committed
    }

    /// The committed blocks that no replica has pruned. Only these must survive on the disks.
    pub fn unpruned(&self) -> &[LogBlock] {
        // A block that holds only the start of a long entry ends at the position before that entry.
        let reach = |block: &LogBlock| block.last() + u64::from(block.last_piece().is_some());
        let first = (self.committed).partition_point(|block| reach(block) <= self.pruned);
        &self.committed[first..]
    }

    /// The last position that any replica has pruned.
    pub fn pruned(&self) -> Position {
        self.pruned
    }

    /// Resets the record of how much of the log has been pruned, after a restore has replaced every
    /// disk. `blocks` is the largest number of log blocks that the restore did not copy to some
    /// replica's disk.
    pub(crate) fn observe_restored_floor(&mut self, blocks: u64) {
        let below = self.committed[..blocks as usize].last();
        self.pruned = below.map_or(Position(0), LogBlock::last);
    }

    pub(crate) fn observe_pruned(&mut self, through: Position) {
        self.pruned = self.pruned.max(through);
    }

    /// The position of the last committed entry.
    pub fn commit_position(&self) -> Position {
        self.committed.last().map_or(Position(0), LogBlock::last)
    }

    /// The timestamp of the only block, committed or not, that ends at `position`.
    pub fn time_of(&self, position: Position) -> mendlog_base::Timestamp {
        let mut blocks = self.blocks.values().map(|it| &it.0);
        let block = blocks.find(|it| it.last() == position);
        block.expect("a block ends there").stamp().time
    }

    /// The blocks of the log that ends at `head` which lie beyond the committed log, newest first.
    pub(crate) fn uncommitted_through(&self, head: Head) -> Vec<LogBlock> {
        let find = |hash| self.blocks.get(&hash).map(|it| it.0.clone());
        std::iter::successors(find(head.hash), |block| find(block.block().parent()))
            .take_while(|block| block.index() >= self.committed.len() as u64)
            .collect()
    }

    /// Whether the block with this hash was written before `view`, and is not in the committed log.
    pub(crate) fn was_given_up(&self, hash: Hash, view: View) -> bool {
        self.blocks.get(&hash).is_some_and(|(block, _)| {
            let committed = self.committed.get(block.index() as usize);
            block.stamp().view < view && committed.is_none_or(|it| it.head() != block.head())
        })
    }

    /// Where a log block is stored, which is the same on every replica.
    pub fn location(&self, block: &LogBlock) -> BlockLocation {
        self.geometry.place(Address::Log(block.index()))
    }

    /// Records that a replica has flushed these bytes in its log.
    pub(crate) fn observe_durable(&mut self, replica: ReplicaId, bytes: Bytes) {
        let claimed = Hash(*bytes.first_chunk().expect("a block starts with its hash"));
        if !self.blocks.contains_key(&claimed) {
            self.blocks
                .extend(parse(bytes.clone()).map(|block| (claimed, (block, ReplicaSet::NONE))));
        }
        // Ignore these bytes if they differ from the known block with the same hash. They are a
        // torn write, which does not count as a copy of the block.
        if self
            .blocks
            .get(&claimed)
            .is_some_and(|(block, _)| is_copy(&bytes, block))
        {
            self.flushed_while_suspect[replica.index()].push(claimed);
        }
    }

    pub(crate) fn observe_flushed_superblock(&mut self, replica: ReplicaId, block: &[u8]) {
        self.flushed_superblocks[replica.index()] = RecordedLog::decode(block);
    }

    pub(crate) fn observe_flushed_side_records(&mut self, replica: ReplicaId, blocks: Vec<Bytes>) {
        self.flushed_side_records[replica.index()] = blocks;
    }

    /// Counts a member's flushed blocks and superblock toward quorums, now that it has caught up in
    /// the seat of `replica`.
    pub(crate) fn observe_caught_up(&mut self, member: ReplicaId, replica: ReplicaId) {
        for hash in self.flushed_while_suspect[member.index()].drain(..) {
            self.blocks
                .entry(hash)
                .and_modify(|(_, holders)| holders.insert(replica));
        }
        // Count the superblock's head as an ack only if its view and log view are equal. Otherwise
        // the replica had promised a view that it had not installed, and could not have acked
        // anything. A log that the replica has vouched for counts in place of its own.
        let mut flushed = self.flushed_superblocks[member.index()].take();
        if let Some(superblock) = &mut flushed
            && let Some(vouched) = superblock.vouched
        {
            superblock.log_view = vouched.view;
            superblock.head = vouched.head;
        }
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
        if let Some(superblock) = flushed {
            self.observe_record(replica, superblock.commit, superblock.view);
            self.counted_superblocks[member.index()] = flushed;
        }
        for block in std::mem::take(&mut self.flushed_side_records[member.index()]) {
            if let Some(superblock) = self.counted_superblocks[member.index()]
                && let Some(record) = SideRecord::all_in(&block).next()
                && record.heads.contains(&superblock.head)
            {
                self.observe_record(replica, record.commit, superblock.view);
            }
        }
    }

    fn observe_record(&mut self, replica: ReplicaId, commit: Head, view: View) {
        self.records[replica.index()] = self.record_of(replica).max(commit);
        if commit.blocks > self.committed.len() as u64 && !self.is_only_copys(commit) {
            let covered_by = self.covered_by(commit, view);
            ensure!(
                covered_by.len() >= self.quorum,
                Guarantee::Durable,
                "replica {replica} has recorded {commit:?}, but only {covered_by:?} have flushed a superblock that covers it"
            );
        }
    }

    /// Checks that the `commit` that a replica has started with is recorded on its `medium`, and returns
    /// the view whose acks it rests on.
    ///
    /// That may be later than the superblock's log `view`, if a side record has outlasted a newer
    /// superblock. Or a crash may have left the superblock on the disk without its flush having been
    /// seen. It is then an ack in that view.
    pub(crate) fn observe_found_record(
        &mut self,
        replica: ReplicaId,
        commit: Head,
        view: View,
        medium: &Medium,
    ) -> View {
        let superblocks = stored_superblocks(medium);
        let is_in_superblock = superblocks.iter().any(|it| it.own_commit == commit);
        let is_in_side_record = stored_blocks(medium, FileName::SideRecords)
            .any(|block| SideRecord::all_in(&block).any(|it| it.commit == commit));
        ensure!(
            is_in_superblock || is_in_side_record,
            Guarantee::Durable,
            "replica {replica} starts with {commit:?} as committed, which its disk does not record"
        );
        let mut views = self.recorded.keys().copied();
        if let Some(view) = views.find(|&it| self.covered_by(commit, it).len() >= self.quorum) {
            return view;
        }
        let is_ack = |it: &RecordedLog| {
            let (log_view, head) = it
                .vouched
                .map_or((it.log_view, it.head), |it| (it.view, it.head));
            log_view == view && self.includes(head, commit)
        };
        if superblocks.iter().any(is_ack) {
            let heads = self.recorded.entry(view).or_default();
            let head = heads.entry(replica).or_default();
            *head = commit.max(*head);
        }
        view
    }

    /// The highest commit point that a replica has flushed in a superblock while it was caught up.
    pub fn record_of(&self, replica: ReplicaId) -> Head {
        self.records[replica.index()]
    }

    /// Checks that a backup which is the first to commit `head` has a quorum of records for it.
    pub(crate) fn check_counted_commit(&self, backup: ReplicaId, head: Head) {
        let records = self.records.iter().filter(|it| it.blocks >= head.blocks);
        let count = records.count();
        ensure!(
            count >= self.quorum,
            Guarantee::Durable,
            "backup {backup} has committed {head:?}, but only {count} replicas have recorded it"
        );
    }

    /// The logs that were committed before each recovery or restore, oldest first.
    pub(crate) fn replaced(&self) -> &[Vec<LogBlock>] {
        &self.replaced
    }

    /// Makes the log that ends at `kept` the committed log, after an offline recovery or a restore.
    /// Returns how many leading blocks it shares with the previous committed log.
    pub(crate) fn observe_recovery(&mut self, kept: Head) -> usize {
        let blocks = std::iter::successors(self.blocks.get(&kept.hash), |it| {
            self.blocks.get(&it.0.block().parent())
        });
        let mut log: Vec<LogBlock> = blocks.map(|it| it.0.clone()).collect();
        log.reverse();
        ensure!(
            log.len() as u64 == kept.blocks,
            Guarantee::Durable,
            "no replica has flushed all of {kept:?}"
        );
        let shared = log
            .iter()
            .zip(&self.committed)
            .take_while(|(a, b)| a.head() == b.head())
            .count();
        self.replaced
            .push(std::mem::replace(&mut self.committed, log));
        self.starts.clear();
        // A restore reuses the view numbers of a recovery that never reached the archive.
        self.recorded.clear();
        self.records.fill(Head::GENESIS);
        self.commits = BTreeMap::from([(View(0), kept)]);
        shared
    }

    /// Checks that a view starts only once, and with all that earlier views committed.
    pub(crate) fn observe_start(&mut self, view: View, start: Head) {
        let earlier = self.starts.insert(view, start);
        ensure!(
            earlier.is_none(),
            Guarantee::Wary,
            "view {view} has been started twice"
        );
        for (_, &commit) in self.commits.range(..view).rev().take(1) {
            self.check_start(view, start, commit);
        }
    }

    /// Whether the log that ends at `log` is the committed one, followed by any blocks that this
    /// cluster's replicas have flushed.
    pub fn continues_committed(&self, log: Head) -> bool {
        (self.committed.last()).is_some_and(|last| self.includes(log, last.head()))
    }

    /// Whether `head` is the copy's commit point, and no quorum of this cluster has acked it. A new primary
    /// takes it from the copy's disk too (W230). It does not count as committed for that.
    pub(crate) fn is_only_copys(&self, head: Head) -> bool {
        self.copys_commit == Some(head) && self.covered_by(head, View(!0)).len() < self.quorum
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

    /// For each view up to `latest`, finds the replicas that flushed a superblock in that view
    /// whose log includes `head`. Returns the largest of those sets.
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
            Guarantee::Durable,
            "view {view} starts from {start:?}, but an earlier one committed {commit:?}"
        );
    }

    /// Checks that a replica is right to treat `head` as committed. `view` is a function that
    /// returns the replica's view. It is called only if no replica knew of this commit before,
    /// which means that `replica` itself counted the quorum of acks.
    pub(crate) fn observe_commit(
        &mut self,
        replica: ReplicaId,
        head: Head,
        view: impl FnOnce() -> View,
    ) {
        let mut blocks = head.blocks as usize;
        let mut hash = head.hash;
        let mut newly = Vec::new();
        while blocks > self.committed.len() {
            let holders = self
                .blocks
                .get(&hash)
                .map_or(ReplicaSet::NONE, |&(_, holders)| holders);
            ensure!(
                holders.len() >= self.quorum,
                Guarantee::Durable,
                "replica {replica} has committed {head:?}, but only {holders:?} have flushed block {} while caught up",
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
            Guarantee::Durable,
            "replica {replica} has committed {head:?}, which forks from what was committed before block {blocks}"
        );
        if !newly.is_empty() {
            let view = view();
            let covered_by = self.covered_by(head, view);
            ensure!(
                covered_by.len() >= self.quorum,
                Guarantee::Durable,
                "replica {replica} has committed {head:?}, but only {covered_by:?} have flushed a superblock that covers it"
            );
            self.committed.extend(newly.into_iter().rev());
            self.commits.insert(view, head);
            self.starts
                .range(View(view.0 + 1)..)
                .for_each(|(&later, &start)| self.check_start(later, start, head));
        }
    }
}

/// What each block of a file holds, and what it held before any damage, which may have come after the
/// replica read it.
fn stored_blocks(medium: &Medium, file: FileName) -> impl Iterator<Item = Bytes> {
    medium.written(file).into_iter().flat_map(move |index| {
        let intended = medium.intended((file, index)).cloned();
        medium.read(file, index, 1).into_iter().chain(intended)
    })
}

/// Every copy of a superblock on a disk.
fn stored_superblocks(medium: &Medium) -> Vec<RecordedLog> {
    let files = [FileName::Superblock, FileName::SpareSuperblock];
    let blocks = files.into_iter().flat_map(|it| stored_blocks(medium, it));
    let copies = blocks.flat_map(|block| {
        let sectors = (0..block.len()).step_by(SECTOR_SIZE);
        sectors.filter_map(move |at| RecordedLog::decode(&[&block[at..], &block[..at]].concat()))
    });
    copies.collect()
}

/// Whether `bytes` equal the block. Most copies share memory with the original, so comparing
/// pointers usually suffices.
pub(crate) fn is_copy(bytes: &Bytes, block: &LogBlock) -> bool {
    std::ptr::eq(&bytes[..], &block.block().bytes()[..]) || bytes == block.block().bytes()
}

/// Parses bytes as a log block, if they pass verification.
pub(crate) fn parse(bytes: Bytes) -> Option<LogBlock> {
    LogBlock::parse(Block::verify(bytes).ok()?)
}
