//! Checking the committed log after a start, back to the checkpoint. It learns the hashes that replay
//! will need, and has each damaged block mended as it comes to it.
//!
//! It goes newest first, a window of blocks at a time. The first window is the *end* of the log, which is all that
//! a restarted replica must check before it counts again.

use mendlog_base::{Hash, Head};
use mendlog_store::BlockRef;

use super::walk::Appetite;
use super::{Tail, Walked, last_block, walk_back};
use crate::Lane;
use crate::context::Context;
use crate::job::{BooksFinished, Edition, Finished};
use crate::mend::{Cause, Mender};
use crate::shelf::Shelf;

/// The end of the log is checked even when a checkpoint covers it.
const LEAST_BLOCKS: u64 = 256;

pub(crate) struct Check {
    next: BlockRef,
    floor: u64,
    /// Blocks still to check, `next` among them.
    left: u64,
    /// Blocks that have been found intact.
    checked: u64,
    running: bool,
    appetite: Appetite,
}

impl Check {
    /// History is left alone if there may be a gap in it.
    pub fn new(commit: Head, tail: &Tail, spare_history: bool) -> Self {
        let floor = tail.base().min(if spare_history {
            u64::MAX
        } else {
            commit.blocks.saturating_sub(LEAST_BLOCKS)
        });
        let (next, left) = (last_block(commit), commit.blocks - floor);
        Self { next, floor, left, checked: 0, running: false, appetite: Appetite::default() }
    }

    pub fn is_done(&self) -> bool {
        self.left == 0
    }

    /// Whether the last window of blocks is known to be intact.
    pub fn has_checked_end(&self, cx: &Context) -> bool {
        self.checked >= cx.tuning.window_blocks
    }

    /// Finished, or gone as far as it can until a lost block is found.
    pub fn is_settled(&self, mender: &Mender) -> bool {
        self.is_done() || mender.is_lost(&self.next)
    }

    pub fn poll(&mut self, cx: &mut Context, mender: &Mender, edition: Edition) {
        if self.left == 0 || self.running || mender.wants(&self.next) {
            return;
        }
        self.running = true;
        let (next, count) = (self.next, self.left.min(cx.tuning.window_blocks));
        cx.run(Lane::Background, "check log", move |store| {
            Finished::Books(
                edition,
                BooksFinished::LogChecked(walk_back(store, next, count, |block| block.hash())),
            )
        });
    }

    pub fn on_walked(
        &mut self,
        cx: &mut Context,
        walked: &Walked<Hash>,
        tail: &mut Tail,
        shelf: &Shelf,
        mender: &mut Mender,
    ) {
        tail.learn_walk(walked);
        self.running = false;
        self.next = walked.next;
        self.left -= walked.found.len() as u64;
        self.checked += walked.found.len() as u64;
        if let Some(damage) = walked.damage() {
            let ancestors = self.appetite.ancestors(damage.block.address.index(), self.floor);
            let cause = shelf.cause(damage.block.address, true).unwrap_or(Cause::Damage);
            mender.want(cx, damage, cause, ancestors);
        }
    }
}
