//! Rule 8: getting the log that a candidate has chosen, by hash, from its own disk or anyone's.
//!
//! It is gathered in memory, back to this replica's commit point. Our own log is not touched until
//! the view starts, since the choice may yet be set aside.

use std::time::Duration;

use mendlog_base::{Head, Instant};
use mendlog_store::{Address, Batch, Block, BlockRef, Damage};

use crate::Lane;
use crate::cluster::failure_detector::FailureDetector;
use crate::context::Context;
use crate::job::Finished;
use crate::repair::{Cause, Repairer};
use crate::walk::{ReadAhead, Walked, last_block, walk_back};

pub(crate) struct Fetch {
    head: Head,
    floor: Head,
    began: Instant,
    next: BlockRef,
    /// Newest first.
    blocks: Vec<Block>,
    /// What could not be read from this disk, newest first.
    borrowed: Vec<Damage>,
    stage: Stage,
    read_ahead: ReadAhead,
}

enum Stage {
    Ready,
    /// Since when.
    Reading(Instant),
    Asking,
    Over(Option<Vec<Batch>>),
}

impl Fetch {
    pub fn new(head: Head, commit: Head, began: Instant) -> Self {
        let (next, read_ahead) = (last_block(head), ReadAhead::default());
        Self {
            head,
            floor: commit,
            began,
            next,
            blocks: Vec::new(),
            borrowed: Vec::new(),
            stage: Stage::Ready,
            read_ahead,
        }
    }

    /// Says, once, whether the whole log could be had.
    pub fn poll(&mut self, cx: &mut Context, repairer: &mut Repairer) -> Option<(Head, bool)> {
        if let Stage::Asking = self.stage {
            match repairer.collect(&self.next)? {
                Some(blocks) => self.gather(blocks),
                None => return self.conclude(None),
            }
        }
        let Stage::Ready = self.stage else {
            return None;
        };
        let left = self
            .head
            .blocks
            .saturating_sub(self.floor.blocks + self.blocks.len() as u64);
        if left == 0 {
            let batches = Batch::split(self.blocks.drain(..).rev());
            let joins = batches
                .first()
                .is_none_or(|first| first.follows(self.floor));
            let whole = batches.last().map_or(self.floor, Batch::head) == self.head;
            return self.conclude((joins && whole).then_some(batches));
        }
        let next = self.next;
        self.stage = Stage::Reading(cx.now);
        cx.run(Lane::Read, "fetch", move |store| {
            Finished::Fetched(next, walk_back(store, next, left, |block| block))
        });
        None
    }

    pub fn on_walked(
        &mut self,
        cx: &mut Context,
        from: BlockRef,
        mut walked: Walked<Block>,
        repairer: &mut Repairer,
    ) {
        if !matches!(self.stage, Stage::Reading(_)) || from != self.next {
            return;
        }
        self.gather(std::mem::take(&mut walked.found));
        if let Some(damage) = walked.damage().filter(|damage| damage.block == self.next) {
            let ancestors = self
                .read_ahead
                .ancestors(damage.block.address.index(), self.floor.blocks);
            repairer.want(cx, damage, Cause::Candidacy, ancestors);
            self.borrowed.push(damage);
            self.stage = Stage::Asking;
        }
    }

    /// Whether our own disk or our own links have kept it waiting for so long, and another would do
    /// better.
    pub fn is_hung(&self, cx: &Context, detector: &FailureDetector, limit: Duration) -> bool {
        match self.stage {
            Stage::Reading(since) => cx.now - since > limit,
            Stage::Asking => {
                cx.now - self.began > limit && detector.suspects_own_links(cx, self.began)
            }
            Stage::Ready | Stage::Over(_) => false,
        }
    }

    /// Whether the log that has been fetched has another block where this one ends.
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

    pub fn borrowed(&self) -> &[Damage] {
        &self.borrowed
    }

    pub fn into_batches(self) -> Vec<Batch> {
        if let Stage::Over(Some(batches)) = self.stage {
            batches
        } else {
            Vec::new()
        }
    }

    /// Takes a chain of blocks that begins with `next`.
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
