//! Verifies the committed log after a restart, from the commit point back to the checkpoint. The
//! check learns the block hashes that the replay needs, and starts a repair of each damaged block
//! that it meets.
//!
//! The check reads the newest blocks first. A restarted replica can count in quorums again as soon
//! as the last `Tuning::window_blocks` blocks are verified.
//!
//! The same walk fetches the blocks that a backup has skipped, since it finds each of them missing.

use std::ops::Range;

use mendlog_base::{Hash, Head, Instant};
use mendlog_datadir::walk::{ReadAhead, Walked, last_block, walk_back, walk_past_damage};
use mendlog_replica_api::config::{MIN_STARTUP_CHECK_BLOCKS, STARTUP_CHECK_STEP_BLOCKS};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::Generation;
use mendlog_replication::log::{Log, Tail};
use mendlog_replication::repair::{Cause, Repairer};
use mendlog_store::BlockRef;

use super::{CheckpointSet, StateMachineFinished};
use crate::Lane;

/// Ends the search for a lost block if it was named by a guess that the check has since disproved.
pub(crate) fn drop_misnamed_search(log: &Log, repairer: &mut Repairer) {
    let summary = repairer.summary();
    let mut lost = (summary.loss.map(|it| it.0.block).into_iter()).chain(summary.awaiting_archive);
    let misnamed = lost.find(|block| {
        let index = block.address.index();
        index < log.commit().blocks && log.tail().name(index).is_some_and(|it| it != *block)
    });
    if let Some(misnamed) = misnamed {
        repairer.retain(|block, _| *block != misnamed);
    }
}

/// The progress of the log check that follows a restart.
pub(crate) struct Check {
    /// The next block to verify.
    next: BlockRef,
    /// The index of the oldest block to verify.
    floor: u64,
    /// How many blocks are left, including `next`.
    left: u64,
    /// How many blocks have been found intact.
    checked: u64,
    /// When the job that is running began, or `None` if no job is running.
    running_since: Option<Instant>,
    read_ahead: ReadAhead,
    /// Where the walk goes on while `next` is lost, so that the log before that block can be applied.
    past_loss: Option<BlockRef>,
}

impl Check {
    /// Creates a check that goes backward from the commit point to the checkpoint. It normally goes
    /// further if that is needed to cover `MIN_STARTUP_CHECK_BLOCKS` blocks. Set `spare_history` to
    /// prevent that, when state transfer may not have fetched the log before the checkpoint yet.
    pub fn new(commit: Head, tail: &Tail, spare_history: bool) -> Self {
        let floor = tail.base().min(if spare_history {
            u64::MAX
        } else {
            commit.blocks.saturating_sub(MIN_STARTUP_CHECK_BLOCKS)
        });
        let next = last_block(commit);
        let left = commit.blocks - floor;
        Self {
            next,
            floor,
            left,
            checked: 0,
            running_since: None,
            read_ahead: ReadAhead::default(),
            past_loss: None,
        }
    }

    /// Starts again from `to`, after the commit point has skipped there from `from`. Earlier blocks
    /// are not read again if they have all been verified.
    pub fn extend(&mut self, from: Head, to: Head) {
        if self.is_done() {
            self.floor = from.blocks;
        }
        self.next = last_block(to);
        self.left = to.blocks - self.floor;
        self.checked = 0;
        self.past_loss = None;
    }

    /// The indexes of the blocks that have yet to be verified.
    pub fn unchecked(&self) -> Range<u64> {
        self.floor..self.floor + self.left
    }

    /// Whether the check has finished: every block in its range has been verified, or has been
    /// pruned.
    pub fn is_done(&self) -> bool {
        self.left == 0
    }

    /// Whether the last `Tuning::window_blocks` blocks of the committed log have been verified.
    pub fn has_checked_end(&self, cx: &Context) -> bool {
        self.checked >= cx.tuning.window_blocks
    }

    /// Whether the check is done, or is stuck on a block that no reachable replica has.
    pub fn is_settled(&self, repairer: &Repairer) -> bool {
        self.is_done() || repairer.is_lost(&self.next)
    }

    /// When the job that is running began, if one is running.
    pub fn running_since(&self) -> Option<Instant> {
        self.running_since
    }

    /// Starts a job to verify the next blocks, unless the check is done, a job is running, or the
    /// check is waiting for a repair.
    pub fn poll(&mut self, cx: &mut Context, repairer: &Repairer, generation: Generation) {
        if self.running_since.is_none() && cx.store.floor().covers(self.next.address) {
            self.left = 0;
        }
        if self.left == 0 || self.running_since.is_some() {
            return;
        }
        if repairer.is_lost(&self.next) {
            return self.poll_past_loss(cx, generation);
        }
        if repairer.wants(&self.next) {
            return;
        }
        self.running_since = Some(cx.now);
        let next = self.next;
        let count = self
            .left
            .min(cx.tuning.window_blocks)
            .min(STARTUP_CHECK_STEP_BLOCKS);
        cx.run(Lane::Background, "check log", move |store| {
            StateMachineFinished::LogChecked(walk_back(store, next, count, |block| block.hash()))
                .into_finished(generation)
        });
    }

    /// Learns the hashes of the blocks before a lost one. Without them no request since the
    /// checkpoint could be applied, and its retry would not get the first answer.
    fn poll_past_loss(&mut self, cx: &mut Context, generation: Generation) {
        let unchecked = self.unchecked();
        let Some(from) = (self.past_loss).filter(|it| unchecked.contains(&it.address.index()))
        else {
            return;
        };
        self.running_since = Some(cx.now);
        let count = (from.address.index() + 1 - self.floor).min(STARTUP_CHECK_STEP_BLOCKS);
        cx.run(Lane::Background, "check log", move |store| {
            StateMachineFinished::LogChecked(walk_past_damage(store, from, count))
                .into_finished(generation)
        });
    }

    /// Handles the result of a verification job, and starts a repair if the job stopped at a
    /// damaged block.
    pub fn on_walked(
        &mut self,
        cx: &mut Context,
        walked: &Walked<Hash>,
        tail: &mut Tail,
        checkpoints: &CheckpointSet,
        repairer: &mut Repairer,
    ) {
        tail.learn_walk(walked);
        self.running_since = None;
        if repairer.is_lost(&self.next) {
            self.past_loss = (!walked.found.is_empty()).then_some(walked.next);
            return;
        }
        if walked.from != self.next.address.index() {
            // The check has been extended since this job began, or the lost block has been found.
            return;
        }
        self.next = walked.next;
        self.past_loss = Some(walked.next);
        self.left -= walked.found.len() as u64;
        self.checked += walked.found.len() as u64;
        if let Some(damage) = walked
            .damage()
            .filter(|damage| !checkpoints.floor.covers(damage.block.address))
        {
            // Do not read ahead into pruned history, which the repair would write back to the disk.
            let floor = self.floor.max(checkpoints.floor.blocks);
            let ancestors = self
                .read_ahead
                .ancestors(damage.block.address.index(), floor);
            let cause = checkpoints
                .cause(damage.block.address, true)
                .unwrap_or(Cause::Damage);
            repairer.repair(cx, damage, cause, ancestors);
        }
    }
}
