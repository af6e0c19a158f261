//! Fetches the log that a candidate has chosen in a view change, by hash, from the local disk or
//! from any peer (rule 8).
//!
//! The blocks are gathered in memory, newest first, back to this replica's commit point. The local
//! log is not changed until the view starts, since the fetch may fail and the candidate may then
//! choose another log.
//!
//! The numbered rules are in `docs/design/protocol.md`.

use std::time::Duration;

use mendlog_base::{Head, Instant, View};
use mendlog_cluster::failure_detector::FailureDetector;
use mendlog_datadir::walk::{ReadAhead, Walked, last_block, walk_back, walk_overflow};
use mendlog_replica_api::Lane;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::Finished;
use mendlog_store::{Address, Batch, Block, BlockRef, Damage, LogBlock};

use crate::repair::{Cause, Collected, Repairer};

/// One fetch of a chosen log.
pub struct Fetch {
    head: Head,
    /// This replica's commit point, where the fetch stops.
    floor: Head,
    /// Whether the fetch is for a cold start, which needs the view of the log's last block.
    is_cold: bool,
    /// Once the last block of `floor` has been read: the view that wrote it, if it was intact.
    floor_view: Option<Option<View>>,
    began: Instant,
    next: BlockRef,
    /// The blocks gathered so far, newest first.
    blocks: Vec<Block>,
    /// The blocks at which reading from the local disk stopped, so that the peers had to be asked,
    /// newest first.
    borrowed: Vec<Damage>,
    stage: Stage,
    read_ahead: ReadAhead,
    /// Whether the fetch has failed without every peer having said that it lacks the block.
    pub has_silent_peer: bool,
}

/// How a fetch has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FetchResult {
    /// The log continues from the floor, and all its later blocks have been fetched.
    Whole,
    /// The log ends before the floor, or has another block there.
    Apart,
    /// Some block could not be had.
    Unobtainable,
}

enum Stage {
    Ready,
    /// The fetch is waiting for a job that reads the local hashes, which are needed to check the
    /// voters' commit points. The value is when the job started.
    Comparing(Instant),
    /// A job is reading the local disk. The value is when the job started.
    Reading(Instant),
    /// The repairer is asking the peers for `next`.
    Asking,
    /// The fetch has ended. The value holds the batches beyond the floor, if all were fetched.
    Over(Vec<Batch>),
}

impl Fetch {
    /// A fetch of the log that ends at `head`.
    pub fn new(head: Head, commit: Head, is_cold: bool, began: Instant) -> Self {
        let next = last_block(head);
        let read_ahead = ReadAhead::default();
        Self {
            head,
            floor: commit,
            is_cold,
            floor_view: None,
            began,
            next,
            blocks: Vec::new(),
            borrowed: Vec::new(),
            stage: Stage::Ready,
            read_ahead,
            has_silent_peer: false,
        }
    }

    /// The end of the log that is being fetched.
    pub fn head(&self) -> Head {
        self.head
    }

    /// Whether the fetch is for a cold start.
    pub fn is_cold(&self) -> bool {
        self.is_cold
    }

    /// Advances the fetch. When the fetch ends, this returns the result, once.
    pub fn poll(&mut self, cx: &mut Context, repairer: &mut Repairer) -> Option<FetchResult> {
        if let Stage::Asking = self.stage {
            match repairer.collect(&self.next) {
                Collected::Pending => return None,
                Collected::Found(blocks) => self.gather(blocks),
                Collected::Failed(denied) => {
                    self.has_silent_peer = !cx.peers().minus(denied).is_empty();
                    self.stage = Stage::Over(Vec::new());
                    return Some(FetchResult::Unobtainable);
                }
            }
        }
        let (Stage::Ready | Stage::Comparing(_)) = self.stage else {
            return None;
        };
        let left = self
            .head
            .blocks
            .saturating_sub(self.floor.blocks + self.blocks.len() as u64);
        let ends_at_floor = self.head == self.floor && self.floor.blocks > 0;
        if self.is_cold && ends_at_floor && self.floor_view.is_none() {
            let next = self.next;
            self.stage = Stage::Reading(cx.now);
            cx.run(Lane::Read, "fetch", move |store| {
                Finished::Fetched(next, walk_back(store, next, 1, |block| block), Vec::new())
            });
            return None;
        }
        if left == 0 {
            return Some(self.conclude());
        }
        let next = self.next;
        self.stage = Stage::Reading(cx.now);
        cx.run(Lane::Read, "fetch", move |store| {
            let walked = walk_back(store, next, left, |block| block);
            let overflowed = walk_overflow(store, walked.next, left - walked.found.len() as u64);
            Finished::Fetched(next, walked, overflowed)
        });
        None
    }

    /// Handles the blocks that a job read from the local disk. If the job stopped at a missing or
    /// damaged block, continues with those that were `overflowed`, or else asks the peers for it.
    pub fn on_walked(
        &mut self,
        cx: &mut Context,
        from: BlockRef,
        mut walked: Walked<Block>,
        overflowed: Vec<Block>,
        repairer: &mut Repairer,
    ) {
        if !matches!(self.stage, Stage::Reading(_)) || from != self.next {
            return;
        }
        if from.address == last_block(self.floor).address {
            let block = walked.found.pop().and_then(LogBlock::parse);
            self.floor_view = Some(block.map(|it| it.stamp().view));
            self.stage = Stage::Ready;
            return;
        }
        self.gather(std::mem::take(&mut walked.found));
        if let Some(damage) = walked.damage().filter(|damage| damage.block == self.next) {
            self.borrowed.push(damage);
            if !overflowed.is_empty() {
                return self.gather(overflowed);
            }
            let ancestors = self
                .read_ahead
                .ancestors(damage.block.address.index(), self.floor.blocks);
            repairer.repair(cx, damage, Cause::Candidacy, ancestors);
            self.stage = Stage::Asking;
        }
    }

    /// Records that the fetch cannot advance until the voters' commit points have been checked.
    /// `reading_since` is when the disk job that the check waits for began, if there is one.
    pub fn wait_for_comparison(&mut self, reading_since: Option<Instant>) {
        if let Stage::Ready | Stage::Comparing(_) = self.stage {
            self.stage = reading_since.map_or(Stage::Ready, Stage::Comparing);
        }
    }

    /// Whether this replica's own disk or links have stalled the fetch for longer than `limit`, so
    /// that another candidate would do better.
    pub fn is_hung(&self, cx: &Context, detector: &FailureDetector, limit: Duration) -> bool {
        match self.stage {
            Stage::Comparing(since) | Stage::Reading(since) => cx.now - since > limit,
            Stage::Asking => {
                cx.now - self.began > limit && detector.suspects_own_links(cx, self.began)
            }
            Stage::Ready | Stage::Over(_) => false,
        }
    }

    /// Whether the fetched log includes the log that ends at `point`. That is known only from the
    /// floor on.
    pub fn includes(&self, point: Head) -> Option<bool> {
        let theirs = last_block(point);
        let fetched = self.batches().iter().flat_map(Batch::blocks);
        let mut names = fetched.map(|it| it.block().name()).chain([self.next]);
        let ours = names.find(|ours| ours.address == theirs.address)?;
        Some(ours == theirs)
    }

    /// The view that wrote the last block of the fetched log, if that block has been read.
    pub fn last_view(&self) -> Option<View> {
        let last = self.batches().last();
        last.map(|it| it.stamp().view).or(self.floor_view.flatten())
    }

    /// The blocks that were missing or damaged on the local disk and were requested from peers,
    /// newest first. Earlier blocks that the peers sent along with them are not listed.
    pub fn borrowed(&self) -> &[Damage] {
        &self.borrowed
    }

    /// The fetched batches, oldest first.
    pub fn into_batches(self) -> Vec<Batch> {
        if let Stage::Over(batches) = self.stage {
            batches
        } else {
            Vec::new()
        }
    }

    /// Adds a chain of blocks, newest first, that begins with the block named by `self.next`.
    fn gather(&mut self, blocks: Vec<Block>) {
        for block in blocks
            .into_iter()
            .filter(|block| block.address().index() >= self.floor.blocks)
        {
            let address = Address::Log(block.address().index().wrapping_sub(1));
            self.next = BlockRef {
                address,
                hash: block.parent(),
            };
            self.blocks.push(block);
        }
        self.stage = Stage::Ready;
    }

    fn batches(&self) -> &[Batch] {
        match &self.stage {
            Stage::Over(batches) => batches,
            _ => &[],
        }
    }

    /// Ends a fetch that has got every block beyond the floor.
    fn conclude(&mut self) -> FetchResult {
        let batches = Batch::split(self.blocks.drain(..).rev());
        let joins = batches.first().is_none_or(|it| it.follows(self.floor));
        let end = batches.last().map_or(self.floor, Batch::head);
        self.stage = Stage::Over(batches);
        if self.next != last_block(self.floor) {
            FetchResult::Apart
        } else if joins && end == self.head {
            FetchResult::Whole
        } else {
            FetchResult::Unobtainable
        }
    }
}
