//! Follows a log back from its end through the pool. Each block names its parent's hash, so the end
//! determines every block, whichever source supplies it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use mendlog_base::{Hash, Head, Position};
use mendlog_state::{Checkpoint, SegmentIndex};
use mendlog_store::{Block, Damage, LogBlock};

use super::chain::Chain;
use super::extent::parts;
use super::source::Source;
use super::{Host, PARTS_IN_FLIGHT, RestoreError, Stage, map_all, unless_missing};

/// Where to read, and where to stop.
#[derive(Clone, Copy)]
pub(super) struct Walk<'a> {
    pub source: &'a Source,
    pub host: &'a dyn Host,
    /// The checkpoints at which the walk may stop. They can be of any log.
    pub checkpoints: &'a [Checkpoint],
}

/// The stretch of a log that a walk has verified. Unless it begins at `base` or where the walk was
/// told to stop, the block before it has no intact copy.
pub(super) struct Walked {
    pub chain: Chain,
    pub base: Option<Checkpoint>,
}

impl Walk<'_> {
    /// Follows a log back from `end` to the first of its checkpoints that passes `is_base`, to a
    /// hole, or to block `floor`. It shows each block to `visit`.
    pub fn back_from(
        &self,
        end: Head,
        floor: u64,
        is_base: impl Fn(Checkpoint) -> Result<bool, RestoreError>,
        mut visit: impl FnMut(&LogBlock),
    ) -> Result<Walked, RestoreError> {
        let mut start = end;
        let mut waypoints = Vec::new();
        let mut prefetched = Vec::new();
        let base = loop {
            let mut candidates = self.checkpoints.iter();
            let checkpoint =
                candidates.find(|it| (it.head.blocks, it.head.hash) == (start.blocks, start.hash));
            if let Some(&checkpoint) = checkpoint
                && is_base(checkpoint)?
            {
                start = checkpoint.head;
                break Some(checkpoint);
            }
            if prefetched.is_empty() {
                prefetched = self.prefetch(floor, start.blocks, end.blocks)?;
            }
            let Some((indexes, copies)) = prefetched.pop() else {
                break None;
            };
            let blocks = self
                .source
                .log_suffix(indexes.clone(), start.hash, copies)?;
            for block in blocks.into_iter().rev().map_while(LogBlock::parse) {
                waypoints.extend(Some(block.head()).filter(|it| it.blocks == indexes.end));
                visit(&block);
                start = head_before(&block);
            }
            if start.blocks > indexes.start {
                break None;
            }
        };
        let mut chain = Chain::at(start);
        waypoints.into_iter().rev().for_each(|it| chain.push(it));
        Ok(Walked { chain, base })
    }

    /// Reads several parts before block `next` at once, going no further than a checkpoint.
    fn prefetch(&self, floor: u64, next: u64, end: u64) -> Result<Vec<Part>, RestoreError> {
        let stops = self.checkpoints.iter().map(|it| it.head.blocks);
        let stop = stops
            .filter(|&it| it < next)
            .fold(floor.min(next), u64::max);
        let size = self.source.part_blocks();
        let first = next.div_ceil(size).saturating_sub(PARTS_IN_FLIGHT as u64) * size;
        if first > stop {
            self.host
                .progress(Stage::FollowingLog, end - next, end - stop);
        }
        let wave: Vec<_> = parts(first.max(stop)..next, size).collect();
        map_all(self.host, &wave, |part| {
            let has_last =
                |blocks: &Vec<Block>| blocks.iter().any(|it| it.address().index() + 1 == part.end);
            let copies = self.source.copies(part.clone()).find(has_last);
            Ok((part.clone(), copies.unwrap_or_default()))
        })
    }

    /// Finds out which of `others` the log that ends at `end` begins with.
    pub fn compare(
        &self,
        end: Head,
        others: impl IntoIterator<Item = Head>,
    ) -> Result<Prefixes, RestoreError> {
        let lengths = others.into_iter().map(|it| it.blocks);
        let lengths: BTreeSet<u64> = lengths.filter(|it| (1..end.blocks).contains(it)).collect();
        let mut hashes = BTreeMap::from([end, Head::GENESIS].map(|it| (it.blocks, it.hash)));
        let floor = lengths.first().copied().unwrap_or(end.blocks);
        let is_base = |it| Ok(self.source.manifest(it)?.is_some());
        let walked = self.back_from(end, floor, is_base, |block| {
            if lengths.contains(&block.index()) {
                hashes.insert(block.index(), block.block().parent());
            }
        })?;
        if let Some(base) = walked.base {
            for &length in lengths.range(..base.head.blocks) {
                hashes.extend(self.indexed_hash(base, length)?.map(|it| (length, it)));
            }
        }
        Ok(Prefixes {
            end: end.blocks,
            hashes,
        })
    }

    /// The last position in the first `blocks` blocks of the log that ends at `end`, or 0 if that
    /// cannot be read.
    pub fn position_within(&self, end: Head, blocks: u64) -> Result<Position, RestoreError> {
        if blocks >= end.blocks {
            return Ok(end.position);
        }
        let last = self.block_within(end, blocks)?;
        Ok(last.map_or(Position(0), |it| it.last()))
    }

    /// The last of the first `blocks` blocks of the log that ends at `end`, if that can be read.
    pub fn block_within(&self, end: Head, blocks: u64) -> Result<Option<LogBlock>, RestoreError> {
        let hashes = self.compare(end, [Head { blocks, ..end }])?.hashes;
        hashes
            .get(&blocks)
            .map_or(Ok(None), |&it| self.source.last_block(blocks, it))
    }

    /// The longest prefix of the log of `base` that ends before the block `hole`, and whose head is
    /// known. It is `None` if the index that leads across the hole is lost too.
    pub fn indexed_before(
        &self,
        base: Checkpoint,
        hole: u64,
    ) -> Result<Option<Head>, RestoreError> {
        if hole == 0 {
            return Ok(Some(Head::GENESIS));
        }
        let Some(segment) = self.segment(base, hole)? else {
            return Ok(None);
        };
        if segment.end.blocks == hole {
            return Ok(Some(segment.end));
        }
        let names = segment.log_blocks(self.source.store(), segment.start.blocks..hole);
        let Some(names) = self.unless_lost(names)? else {
            return Ok(None);
        };
        for name in names.iter().rev() {
            if let Some(last) = (self.source).last_block(name.address.index() + 1, name.hash)? {
                return Ok(Some(last.head()));
            }
        }
        Ok(Some(segment.start))
    }

    /// The hash of the last of the first `length` blocks, from a checkpoint's tables.
    fn indexed_hash(&self, base: Checkpoint, length: u64) -> Result<Option<Hash>, RestoreError> {
        let epochs = self.source.manifest(base)?.map(|it| it.epochs);
        if let Some(epoch) = epochs.iter().flatten().find(|it| it.end.blocks == length) {
            return Ok(Some(epoch.end.hash));
        }
        let Some(segment) = self.segment(base, length)? else {
            return Ok(None);
        };
        let names = segment.log_blocks(self.source.store(), length - 1..length);
        let last = self.unless_lost(names)?.and_then(|mut it| it.pop());
        Ok(last.map(|it| it.hash))
    }

    /// The segment of `base` that has the last of the first `length` blocks, if its listing can be read.
    fn segment(&self, base: Checkpoint, length: u64) -> Result<Option<SegmentIndex>, RestoreError> {
        let Some(manifest) = self.source.manifest(base)? else {
            return Ok(None);
        };
        let segments = match manifest.epochs.iter().find(|it| length <= it.end.blocks) {
            Some(epoch) => self.unless_lost(epoch.segments(self.source.store()))?,
            None => Some(manifest.segments),
        };
        let mut segments = segments.into_iter().flatten();
        Ok(segments.find(|it| length <= it.end.blocks))
    }

    fn unless_lost<T>(&self, read: Result<T, Damage>) -> Result<Option<T>, RestoreError> {
        unless_missing(read.map_err(|it| self.source.explain(it)))
    }
}

/// Some indexes in one part of the log, and unverified copies of those blocks.
type Part = (Range<u64>, Vec<Block>);

/// The result of [`Walk::compare`].
pub(super) struct Prefixes {
    end: u64,
    hashes: BTreeMap<u64, Hash>,
}

impl Prefixes {
    /// Takes the log to begin with the one that ends at `head`, unless its hash there is known.
    pub fn assume(&mut self, head: Head) {
        self.hashes.entry(head.blocks).or_insert(head.hash);
    }

    /// Whether the log begins with the one that ends at `head`, if its hash there could be read.
    pub fn includes(&self, head: Head) -> Option<bool> {
        if head.blocks > self.end {
            return Some(false);
        }
        self.hashes.get(&head.blocks).map(|&it| it == head.hash)
    }
}

/// Follows the log back from `end` to block `first` by its parent hashes, and gives the blocks of each
/// part that it reaches to `visit`. Returns how many blocks it cannot reach.
pub(super) fn follow_back(
    source: &Source,
    first: u64,
    mut end: Head,
    visit: impl Fn(&[Block]) -> Result<(), RestoreError>,
) -> Result<u64, RestoreError> {
    while end.blocks > first {
        let start = first.max((end.blocks - 1) / source.part_blocks() * source.part_blocks());
        let Some(blocks) = unless_missing(source.log_run(start, end))? else {
            break;
        };
        visit(&blocks)?;
        end.blocks = start;
        end.hash = blocks[0].parent();
    }
    Ok(end.blocks - first)
}

/// The head of the log before a block. Its time is the block's own, which is no earlier.
fn head_before(block: &LogBlock) -> Head {
    match block.index() {
        0 => Head::GENESIS,
        blocks => Head {
            blocks,
            hash: block.block().parent(),
            position: Position(block.stamp().first.0.saturating_sub(1)),
            time: block.stamp().time,
        },
    }
}
