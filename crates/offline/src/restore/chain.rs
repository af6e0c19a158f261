//! Finds how far the log goes after a base checkpoint, and where to cut it for a restore.
//!
//! No table holds the hashes of these log blocks, so they are followed forward from the checkpoint,
//! by matching each block's parent hash. That is safe because the archive holds only committed
//! blocks, so any chain of blocks in it is a committed log.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_archive::Archive;
use mendlog_base::{Hash, Head, Level, Position, Timestamp};
use mendlog_store::{Batch, Block, LogBlock};

use super::extent::parts;
use super::source::{ATTEMPTS, Source};
use super::{Branch, Host, PARTS_AT_ONCE, RestoreError, Stage, map_all};

/// How much of the log to keep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Target {
    /// All of the log that can be found.
    #[default]
    End,
    /// Every request whose entries are all at or before this position.
    Position(Position),
    /// Every entry that the cluster stamped with this time or an earlier one.
    Time(Timestamp),
}

impl Target {
    /// Whether the whole log up to `head` is within the target.
    pub(super) fn keeps(self, head: Head) -> bool {
        match self {
            Self::End => true,
            Self::Position(position) => head.position <= position,
            Self::Time(time) => head.time <= time,
        }
    }
}

/// A range of the archived log. The archive stores the log in *parts*, which are aligned ranges of
/// blocks. This type records the log's head at the end of each part, so that each part can be
/// fetched and verified without the others.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Chain {
    start: Head,
    /// The head at the end of each part, in order.
    waypoints: Vec<Head>,
    /// The position and level of each entry that raises the ledger's level, as seen while following
    /// the archive's log.
    raises: Vec<(Position, Level)>,
}

/// Consecutive log blocks of a [`Chain`] that all lie in one archive part (the aligned range of
/// blocks that one object can hold).
#[derive(Clone, Copy)]
pub(super) struct Run {
    pub first: u64,
    pub end: Head,
}

impl Run {
    /// How many blocks the run has.
    pub fn blocks(&self) -> u64 {
        self.end.blocks - self.first
    }

    /// Reads and verifies the run's blocks.
    pub fn read(&self, source: &Source) -> Result<Vec<Block>, RestoreError> {
        source.log_run(self.first, self.end)
    }
}

/// An index for following the log forward. It maps a log's length and last hash to the head that
/// the log has after one more block.
#[derive(Default)]
struct Successors {
    next: BTreeMap<(u64, Hash), Head>,
    /// The position and level of each entry that raises the ledger's level, by its block's hash.
    raises: BTreeMap<Hash, (Position, Level)>,
}

impl Successors {
    /// Adds the blocks of one part of the archive's log. Fails if two different blocks continue the
    /// same log, unless the operator has chosen one of them.
    fn add_part(
        &mut self,
        source: &Source,
        archive: &Archive,
        part: u64,
    ) -> Result<(), RestoreError> {
        self.add(source, archive.log_part(part)?)
    }

    fn add(&mut self, source: &Source, blocks: Vec<Block>) -> Result<(), RestoreError> {
        let mut children = BTreeMap::<_, Vec<Head>>::new();
        for block in blocks.into_iter().filter_map(LogBlock::parse) {
            if let Some(level) = mendlog_state::raised_level(&block) {
                self.raises
                    .insert(block.block().hash(), (block.stamp().first, level));
            }
            let parent = (block.index(), block.block().parent());
            children.entry(parent).or_default().push(block.head());
        }
        for (parent, mut heads) in children {
            let known = self.next.get(&parent).filter(|it| !heads.contains(it));
            heads.extend(known);
            let mut chosen = heads.iter().filter(|it| source.branches.contains(&it.hash));
            let next = match (&heads[..], chosen.next(), chosen.next()) {
                ([only], ..) | (_, Some(only), None) => *only,
                _ => {
                    return Err(RestoreError::TwoLogs(
                        heads.iter().map(Branch::of).collect(),
                    ));
                }
            };
            self.next.insert(parent, next);
        }
        Ok(())
    }

    /// The raises of the level in the longest log that continues `head`.
    fn raises_after(&self, head: Head) -> impl Iterator<Item = (Position, Level)> {
        let next = |head: &Head| self.next.get(&(head.blocks, head.hash)).copied();
        std::iter::successors(next(&head), next).filter_map(|it| self.raises.get(&it.hash).copied())
    }

    /// The longest log that continues `head`.
    fn furthest(&self, mut head: Head) -> Head {
        while let Some(&next) = self.next.get(&(head.blocks, head.hash)) {
            head = next;
        }
        head
    }
}

impl Chain {
    /// A chain of no blocks.
    pub fn at(start: Head) -> Self {
        Self {
            start,
            waypoints: Vec::new(),
            raises: Vec::new(),
        }
    }

    /// The head from which the chain starts.
    pub fn start(&self) -> Head {
        self.start
    }

    /// The head at the chain's last block, which need not end a batch.
    pub fn end(&self) -> Head {
        self.waypoints.last().copied().unwrap_or(self.start)
    }

    /// The highest level that an entry in the chain raises the ledger to, if any. Only the entries
    /// that were read from the archive are considered, and not those salvaged from disks.
    pub fn raised_level(&self) -> Option<Level> {
        let kept = self.raises.iter().filter(|it| it.0 <= self.end().position);
        kept.map(|&(_, level)| level).max()
    }

    /// Extends the chain to `end`, which must continue the chain. The added blocks must lie in one
    /// archive part.
    pub fn push(&mut self, end: Head) {
        if end.blocks > self.end().blocks {
            self.waypoints.push(end);
        }
    }

    /// Appends a chain that starts at this one's end.
    pub fn append(&mut self, more: Self) {
        assert_eq!(more.start, self.end());
        self.waypoints.extend(more.waypoints);
        self.raises.extend(more.raises);
    }

    /// The chain's blocks from index `from` on, with one [`Run`] for each archive part.
    pub fn runs(&self, from: u64) -> Vec<Run> {
        let starts = std::iter::once(&self.start).chain(&self.waypoints);
        let runs = starts
            .zip(&self.waypoints)
            .filter(|(_, end)| end.blocks > from);
        runs.map(|(start, &end)| Run {
            first: start.blocks.max(from),
            end,
        })
        .collect()
    }

    /// Follows the archive's log from `start` until it ends, has a hole, or passes the target. The
    /// search goes no further than the part that holds block `limit`.
    ///
    /// Returns the chain, and the block index at which the archive's last listed log object ends.
    /// If the log has a hole, that index is beyond the chain's end.
    pub fn follow(
        source: &Source,
        host: &dyn Host,
        start: Head,
        target: Target,
        limit: u64,
    ) -> Result<(Self, u64), RestoreError> {
        let mut listed_end = start.blocks;
        for archive in source.archives() {
            for _ in 0..ATTEMPTS {
                listed_end = archive.last_listed(listed_end..limit)?;
            }
        }
        let part_blocks = source.part_blocks();
        // Take the parts a wave at a time, since one stray key can put `listed_end` anywhere.
        let mut all = parts(start.blocks..listed_end, part_blocks).peekable();
        let mut chain = Self::at(start);
        while all.peek().is_some() {
            let wave: &[Range<u64>] = &all.by_ref().take(PARTS_AT_ONCE).collect::<Vec<_>>();
            let read_first_store = |part: &Range<u64>| {
                let mut successors = Successors::default();
                let stores = if source.has_two_logs { usize::MAX } else { 1 };
                for archive in source.archives().iter().take(stores) {
                    successors.add_part(source, archive, part.start / part_blocks)?;
                }
                Ok(successors)
            };
            for (part, mut successors) in wave.iter().zip(map_all(host, wave, read_first_store)?) {
                for archive in (0..ATTEMPTS).flat_map(|_| source.archives().iter().rev()) {
                    if successors.furthest(chain.end()).blocks < part.end {
                        successors.add_part(source, archive, part.start / part_blocks)?;
                    }
                }
                let reached = successors.furthest(chain.end());
                if reached.blocks < part.end && target.keeps(reached) {
                    successors.add(source, source.splice_archived(reached.blocks..part.end)?)?;
                }
                chain.raises.extend(successors.raises_after(chain.end()));
                chain.push(successors.furthest(chain.end()));
                if chain.end().blocks < part.end || !target.keeps(chain.end()) {
                    return Ok((chain, listed_end));
                }
            }
            let done = chain.end().blocks.min(listed_end) - start.blocks;
            host.progress(Stage::FollowingLog, done, listed_end - start.blocks);
        }
        Ok((chain, listed_end))
    }

    /// Shortens the chain to the last whole batch that `target` keeps.
    ///
    /// If the target is a position inside the next batch, this also returns a new batch that holds
    /// that batch's requests up to the position. Those requests keep their positions and their
    /// timestamp, so they have the same outcomes as before.
    pub fn cut(&mut self, source: &Source, target: Target) -> Result<Option<Batch>, RestoreError> {
        let kept = self.waypoints.partition_point(|&end| target.keeps(end));
        self.waypoints.truncate(kept + 1);
        // The blocks after the cut, last first.
        let mut dropped: Vec<LogBlock> = Vec::new();
        while let Some(run) = self.runs(self.start.blocks).pop() {
            self.waypoints.pop();
            let mut blocks: Vec<_> = run
                .read(source)?
                .into_iter()
                .filter_map(LogBlock::parse)
                .collect();
            let is_dropped =
                |block: &mut LogBlock| !(block.ends_batch() && target.keeps(block.head()));
            dropped.extend(std::iter::from_fn(|| blocks.pop_if(is_dropped)));
            if let Some(last) = blocks.last() {
                self.push(last.head());
                break;
            }
        }
        let Target::Position(through) = target else {
            return Ok(None);
        };
        dropped.reverse();
        Ok(mendlog_state::seal_prefix(self.end(), &dropped, through))
    }
}
