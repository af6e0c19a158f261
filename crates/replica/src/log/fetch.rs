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
use mendlog_datadir::walk::{ReadAhead, Walked, last_block, walk_back, walk_overflow};
use mendlog_state::raised_level;
use mendlog_store::{Address, Batch, Block, BlockRef, Damage, LogBlock};

use crate::Lane;
use crate::cluster::failure_detector::FailureDetector;
use crate::context::Context;
use crate::job::Finished;
use crate::repair::{Cause, Collected, Repairer};

/// One fetch of a chosen log.
pub(crate) struct Fetch {
    head: Head,
    /// This replica's commit point, where the fetch stops.
    floor: Head,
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
    /// Whether the fetch has failed because the log does not continue from `floor`.
    pub misses_floor: bool,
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
    /// The fetch has ended. The value holds the batches if the fetch succeeded.
    Over(Option<Vec<Batch>>),
}

impl Fetch {
    /// A fetch of the log that ends at `head`.
    pub fn new(head: Head, commit: Head, began: Instant) -> Self {
        let next = last_block(head);
        let read_ahead = ReadAhead::default();
        Self {
            head,
            floor: commit,
            floor_view: None,
            began,
            next,
            blocks: Vec::new(),
            borrowed: Vec::new(),
            stage: Stage::Ready,
            read_ahead,
            has_silent_peer: false,
            misses_floor: false,
        }
    }

    /// The end of the log that is being fetched.
    pub fn head(&self) -> Head {
        self.head
    }

    /// Advances the fetch. When the fetch ends, this returns, once, the chosen log's head and
    /// whether the whole log was obtained. Otherwise it returns `None`. `base` is the log that it
    /// must [extend](Self::extends), if there is one.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        repairer: &mut Repairer,
        base: Option<Head>,
    ) -> Option<(Head, bool)> {
        if let Stage::Asking = self.stage {
            match repairer.collect(&self.next) {
                Collected::Pending => return None,
                Collected::Found(blocks) => self.gather(blocks),
                Collected::Failed(denied) => {
                    self.has_silent_peer = denied != cx.peers();
                    return self.conclude(None);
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
        if left == 0 && base == Some(self.floor) && self.floor_view.is_none() {
            let next = self.next;
            self.stage = Stage::Reading(cx.now);
            cx.run(Lane::Read, "fetch", move |store| {
                Finished::Fetched(next, walk_back(store, next, 1, |block| block), Vec::new())
            });
            return None;
        }
        if left == 0 {
            let batches = Batch::split(self.blocks.drain(..).rev());
            let joins = batches
                .first()
                .is_none_or(|first| first.follows(self.floor));
            self.misses_floor = !joins;
            let whole = batches.last().map_or(self.floor, Batch::head) == self.head;
            return self.conclude((joins && whole).then_some(batches));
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

    /// Whether the fetched log conflicts with the log that ends at `head`, by having a different
    /// block at the index of `head`'s last block.
    pub fn contradicts(&self, head: Head) -> bool {
        let Stage::Over(Some(batches)) = &self.stage else {
            return false;
        };
        let theirs = last_block(head);
        let mut names = batches
            .iter()
            .flat_map(Batch::blocks)
            .map(|block| block.block().name());
        names.any(|ours| ours.address == theirs.address && ours != theirs)
    }

    /// The view that wrote the last block of the fetched log, if that is known. If nothing had to be
    /// fetched, it is known only if the log was given to [`poll`](Self::poll) as its own base.
    pub fn last_view(&self) -> Option<View> {
        let Stage::Over(Some(batches)) = &self.stage else {
            return None;
        };
        (batches.last().map(|it| it.stamp().view)).or(self.floor_view.flatten())
    }

    /// Whether the fetched log includes the log that ends at `base`, and after that does not
    /// raise the level. What follows must also be from the view that wrote the end of `base`, if
    /// that is known. A view's first batch is recorded before it is acknowledged (rule 17), whereas
    /// a copy of the cluster begins with a view of its own.
    pub fn extends(&self, base: Head) -> bool {
        let Stage::Over(Some(batches)) = &self.stage else {
            return false;
        };
        let (before, after) =
            batches.split_at(batches.partition_point(|it| it.start() < base.blocks));
        let view = (before.last().map(|it| it.stamp().view)).or(self.floor_view.flatten());
        if view.is_some_and(|view| after.iter().any(|it| it.stamp().view != view)) {
            return false;
        }
        let is_raise = |batch: &Batch| raised_level(&batch.blocks()[0]).is_some();
        before.last().map_or(self.floor, Batch::head) == base && !after.iter().any(is_raise)
    }

    /// The blocks that were missing or damaged on the local disk and were requested from peers,
    /// newest first. Earlier blocks that the peers sent along with them are not listed.
    pub fn borrowed(&self) -> &[Damage] {
        &self.borrowed
    }

    /// The fetched batches, oldest first.
    pub fn into_batches(self) -> Vec<Batch> {
        if let Stage::Over(Some(batches)) = self.stage {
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

    fn conclude(&mut self, batches: Option<Vec<Batch>>) -> Option<(Head, bool)> {
        let intact = batches.is_some();
        self.stage = Stage::Over(batches);
        Some((self.head, intact))
    }
}
