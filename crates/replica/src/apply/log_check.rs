//! Checking the committed log after a start, back to the checkpoint. It learns the hashes that
//! replay will need, and has each damaged block mended as it comes to it.
//!
//! It goes newest first, a window of blocks at a time. The first window is the *end* of the log,
//! which is all that a restarted replica must check before it counts again.

use mendlog_base::{Hash, Head};
use mendlog_store::BlockRef;

use super::{CheckpointSet, StateMachineFinished};
use crate::Lane;
use crate::config::MIN_STARTUP_CHECK_BLOCKS;
use crate::context::Context;
use crate::job::Generation;
use crate::log::Tail;
use crate::repair::{Cause, Repairer};
use crate::walk::{ReadAhead, Walked, last_block, walk_back};

pub(crate) struct Check {
    next: BlockRef,
    floor: u64,
    /// Blocks still to check, `next` among them.
    left: u64,
    /// Blocks that have been found intact.
    checked: u64,
    running: bool,
    read_ahead: ReadAhead,
}

impl Check {
    /// History is left alone if there may be a gap in it.
    pub fn new(commit: Head, tail: &Tail, spare_history: bool) -> Self {
        let floor = tail.base().min(if spare_history {
            u64::MAX
        } else {
            commit.blocks.saturating_sub(MIN_STARTUP_CHECK_BLOCKS)
        });
        let (next, left) = (last_block(commit), commit.blocks - floor);
        Self {
            next,
            floor,
            left,
            checked: 0,
            running: false,
            read_ahead: ReadAhead::default(),
        }
    }

    pub fn is_done(&self) -> bool {
        self.left == 0
    }

    /// Whether the last window of blocks is known to be intact.
    pub fn has_checked_end(&self, cx: &Context) -> bool {
        self.checked >= cx.tuning.window_blocks
    }

    /// Finished, or gone as far as it can until a lost block is found.
    pub fn is_settled(&self, repairer: &Repairer) -> bool {
        self.is_done() || repairer.is_lost(&self.next)
    }

    pub fn poll(&mut self, cx: &mut Context, repairer: &Repairer, generation: Generation) {
        if !self.running && cx.store.floor().covers(self.next.address) {
            self.left = 0;
        }
        if self.left == 0 || self.running || repairer.wants(&self.next) {
            return;
        }
        self.running = true;
        let (next, count) = (self.next, self.left.min(cx.tuning.window_blocks));
        cx.run(Lane::Background, "check log", move |store| {
            StateMachineFinished::LogChecked(walk_back(store, next, count, |block| block.hash()))
                .into_finished(generation)
        });
    }

    pub fn on_walked(
        &mut self,
        cx: &mut Context,
        walked: &Walked<Hash>,
        tail: &mut Tail,
        checkpoints: &CheckpointSet,
        repairer: &mut Repairer,
    ) {
        tail.learn_walk(walked);
        self.running = false;
        self.next = walked.next;
        self.left -= walked.found.len() as u64;
        self.checked += walked.found.len() as u64;
        if let Some(damage) = walked
            .damage()
            .filter(|damage| !checkpoints.floor.covers(damage.block.address))
        {
            let ancestors = self
                .read_ahead
                .ancestors(damage.block.address.index(), self.floor);
            let cause = checkpoints
                .cause(damage.block.address, true)
                .unwrap_or(Cause::Damage);
            repairer.want(cx, damage, cause, ancestors);
        }
    }
}
