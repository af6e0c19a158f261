//! Reads a [`Chain`]: forward from a checkpoint for `mendlog archive verify`, and at its end to cut it.
//!
//! Following one incarnation's log forward is safe because only committed blocks are archived. A
//! plan follows the log backward instead: see `walk.rs`.

use std::collections::BTreeMap;
use std::ops::Range;

use mendlog_base::{Hash, Head, Level, Position};
use mendlog_store::{Batch, Block, LogBlock};

use super::chain::{Chain, Run, Target};
use super::extent::parts;
use super::source::{ATTEMPTS, Source};
use super::walk::Walk;
use super::{Host, PARTS_AT_ONCE, RestoreError, Stage, map_all};

impl Run {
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
    /// Adds the blocks that come after `start`. Fails if two different ones continue the same log.
    fn add(&mut self, start: Head, blocks: Vec<Block>) -> Result<(), RestoreError> {
        let blocks = blocks.into_iter().filter_map(LogBlock::parse);
        for block in blocks.filter(|it| it.index() >= start.blocks) {
            if let Some(level) = mendlog_state::raised_level(&block) {
                self.raises
                    .insert(block.block().hash(), (block.stamp().first, level));
            }
            let parent = (block.index(), block.block().parent());
            if *self.next.entry(parent).or_insert(block.head()) != block.head() {
                return Err(RestoreError::TwoLogs(Vec::new()));
            }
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
    /// The log from `start` to `end`, if the hashes lead back from one to the other.
    pub fn between(
        source: &Source,
        host: &dyn Host,
        start: Head,
        end: Head,
    ) -> Result<Option<Self>, RestoreError> {
        let walk = Walk {
            source,
            host,
            checkpoints: &[],
        };
        let mut raises = Vec::new();
        let note = |it: &LogBlock| {
            raises.extend(Some(it.stamp().first).zip(mendlog_state::raised_level(it)))
        };
        let chain = walk
            .back_from(end, start.blocks, |_| Ok(false), note)?
            .chain;
        Ok((chain.start.hash == start.hash).then_some(Self {
            start,
            raises,
            ..chain
        }))
    }

    /// Like [`follow`](Self::follow), for a log that is `known` to have some head. That decides between
    /// any two logs before it.
    pub fn follow_through(
        source: &Source,
        host: &dyn Host,
        start: Head,
        known: Head,
        limit: u64,
    ) -> Result<(Self, u64), RestoreError> {
        let followed = Self::follow(source, host, start, Target::End, limit);
        if !matches!(followed, Err(RestoreError::TwoLogs(_))) {
            return followed;
        }
        let Some(mut chain) = Self::between(source, host, start, known)? else {
            return followed;
        };
        if known.blocks >= limit {
            return Ok((chain, known.blocks));
        }
        let (rest, listed_end) = Self::follow(source, host, known, Target::End, limit)?;
        chain.waypoints.extend(rest.waypoints);
        chain.raises.extend(rest.raises);
        Ok((chain, listed_end))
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
                if let Some(archive) = source.archives().first() {
                    successors.add(start, archive.log_part(part.start / part_blocks)?)?;
                }
                Ok(successors)
            };
            for (part, mut successors) in wave.iter().zip(map_all(host, wave, read_first_store)?) {
                for archive in (0..ATTEMPTS).flat_map(|_| source.archives().iter().rev()) {
                    if successors.furthest(chain.end()).blocks < part.end {
                        successors.add(start, archive.log_part(part.start / part_blocks)?)?;
                    }
                }
                let reached = successors.furthest(chain.end());
                if reached.blocks < part.end && target.keeps(reached) {
                    successors.add(start, source.splice_archived(reached.blocks..part.end)?)?;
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
