//! A sweep reads stored blocks in order, and starts a repair of each one that is not intact.
//!
//! Scrubbing and state transfer are both sweeps. A scrub expects to find every block intact, and a
//! state transfer expects to find every block missing.

use std::collections::VecDeque;
use std::ops::Range;

use mendlog_datadir::{ScanRange, Swept};
use mendlog_replica_api::config::{
    MAX_SMALL_STEP_BLOCKS, THROTTLED_STRIDE_BLOCKS, THROTTLED_STRIDE_TIME,
};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Payload};
use mendlog_replication::repair::{Cause, Repairer, StepId};
use mendlog_store::{BLOCK_SIZE, BlockRef, Table};

use super::CheckpointSet;
use crate::budget::RateLimit;
use crate::{Lane, ScrubReport};

/// The state of one sweep.
#[derive(Default)]
pub(crate) struct Sweep {
    todo: VecDeque<(ScanRange, Range<u64>)>,
    steps: Vec<Step>,
    /// Whether the sweep waits for blocks that cannot be repaired at present, instead of skipping
    /// them.
    waits_for_lost: bool,
    /// Whether it leaves damage to another sweep, and fetches only what has never arrived.
    fills_only_gaps: bool,
    total: u64,
    /// How many blocks have been checked, and repaired if necessary.
    passed: u64,
    pub report: ScrubReport,
    /// The damaged blocks that held the hashes of blocks which the sweep therefore skipped. The
    /// scrubber drains this list.
    pub unreadable_hashes: Vec<BlockRef>,
}

struct Step {
    range: ScanRange,
    indexes: Range<u64>,
    state: State,
}

enum State {
    Running(StepId),
    /// The step is waiting for the repairs in `wants`. `again` is set if the damaged block holds
    /// the expected hashes of the step's blocks, so that the step must be repeated after the
    /// repair.
    Waiting {
        wants: Vec<(BlockRef, Cause)>,
        again: bool,
    },
}

impl Step {
    /// Whether this step is waiting for a block that no reachable replica has.
    fn is_stuck(&self, repairer: &Repairer) -> bool {
        let State::Waiting { wants, .. } = &self.state else {
            return false;
        };
        wants
            .last()
            .is_some_and(|(block, _)| repairer.is_lost(block))
    }

    /// Whether this step covers only a few blocks, and is waiting for repairs.
    fn is_small_and_waiting(&self) -> bool {
        matches!(self.state, State::Waiting { .. })
            && self.indexes.end - self.indexes.start <= MAX_SMALL_STEP_BLOCKS
    }
}

impl Sweep {
    /// A sweep over all the blocks of these ranges.
    pub fn over(ranges: impl IntoIterator<Item = ScanRange>) -> Self {
        let mut sweep = Self::default();
        for range in ranges {
            sweep.add(range.indexes(), range);
        }
        sweep
    }

    /// A sweep that fetches the Merkle trees of these tables, ahead of one that checks all their blocks.
    /// It reports no damage, since that sweep may have fetched a block since this one found it missing.
    pub fn over_trees(tables: impl IntoIterator<Item = Table>) -> Self {
        let mut sweep = Self {
            waits_for_lost: true,
            fills_only_gaps: true,
            ..Self::default()
        };
        // Small tables share their round trips anyway.
        for table in tables
            .into_iter()
            .filter(|it| it.blocks() > MAX_SMALL_STEP_BLOCKS)
        {
            sweep.add(table.leaves.into()..table.blocks(), ScanRange::Table(table));
        }
        sweep
    }

    /// Makes the sweep wait for lost blocks instead of skipping them. A state transfer needs this,
    /// since it cannot finish without every block.
    pub fn waiting_for_lost_blocks(self) -> Self {
        Self {
            waits_for_lost: true,
            ..self
        }
    }

    /// Adds some of a range's blocks to the end of the sweep.
    pub fn add(&mut self, indexes: Range<u64>, range: ScanRange) {
        self.total += indexes.end.saturating_sub(indexes.start);
        self.todo.push_back((range, indexes));
    }

    /// Whether every block has been checked, repaired or skipped.
    pub fn is_done(&self) -> bool {
        self.todo.is_empty() && self.steps.is_empty()
    }

    /// How many blocks have yet to be checked or repaired.
    pub fn blocks_left(&self) -> u64 {
        self.total - self.passed
    }

    /// How many blocks have been checked, and repaired if necessary.
    pub fn blocks_passed(&self) -> u64 {
        self.passed
    }

    /// The number of the first segment that the sweep has not finished. Returns `None` if the sweep
    /// is done, or is working on a table other than a segment index.
    pub fn segment(&self) -> Option<u32> {
        let open = self
            .steps
            .iter()
            .map(|step| &step.range)
            .chain(self.todo.front().map(|(range, _)| range));
        open.map(ScanRange::segment).min()?
    }

    /// Starts as many steps as the rate limit allows, up to `width` full-sized steps at once. Under
    /// a rate limit it uses smaller steps and proportionally more of them.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        repairer: &Repairer,
        checkpoints: &CheckpointSet,
        width: usize,
        pacer: &mut RateLimit,
    ) {
        self.finish_steps(repairer);
        let full = cx.tuning.stride_blocks;
        let blocks = pacer.bytes_in(THROTTLED_STRIDE_TIME).map_or(full, |bytes| {
            full.min(THROTTLED_STRIDE_BLOCKS.max(bytes / BLOCK_SIZE as u64))
        });
        let width = width * full as usize / blocks as usize;
        // A step that is waiting for a block that no replica has does not count toward `width`, so
        // that the sweep can continue past it. In a state transfer, a small step that is waiting
        // for its blocks does not count either, so that many such steps share a round trip. The
        // total number of steps is limited to four times `width`.
        let is_transfer = self.waits_for_lost;
        let counts =
            |step: &&Step| !(step.is_stuck(repairer) || is_transfer && step.is_small_and_waiting());
        while self.steps.iter().filter(counts).count() < width
            && self.steps.len() < width * 4
            && let Some((range, indexes)) = self.todo.front_mut()
        {
            if indexes.is_empty()
                || range
                    .table()
                    .is_some_and(|table| !checkpoints.is_in_use(table.name))
            {
                self.passed += indexes.end.saturating_sub(indexes.start);
                self.todo.pop_front();
                continue;
            }
            let stride = indexes.start..indexes.end.min(indexes.start + blocks);
            if !pacer.spend(cx, (stride.end - stride.start) * BLOCK_SIZE as u64) {
                return;
            }
            indexes.start = stride.end;
            let id = StepId::next(cx);
            let range = range.clone();
            self.steps.push(Step {
                range: range.clone(),
                indexes: stride.clone(),
                state: State::Running(id),
            });
            let check = if self.waits_for_lost {
                ScanRange::check_durable
            } else {
                ScanRange::check
            };
            cx.run_yielding(Lane::Background, "sweep", pacer.yields(), move |store| {
                Finished::Swept(Payload::new((id, check(&range, store, stride))))
            });
        }
    }

    /// Handles the result of a step and starts its repairs. It does nothing if the step belongs to
    /// another sweep.
    pub fn on_swept(
        &mut self,
        cx: &mut Context,
        id: StepId,
        swept: &Swept,
        repairer: &mut Repairer,
        checkpoints: &CheckpointSet,
    ) {
        let Some(step) = self
            .steps
            .iter_mut()
            .find(|step| matches!(step.state, State::Running(own) if own == id))
        else {
            return;
        };
        let found = swept.as_deref().unwrap_or_else(std::slice::from_ref);
        let mut wants = Vec::with_capacity(found.len());
        for &damage in found {
            let Some(cause) = checkpoints.cause(damage.block.address, swept.is_err()) else {
                continue;
            };
            if self.fills_only_gaps && cause == Cause::Damage {
                continue;
            }
            self.report.damaged += u64::from(cause == Cause::Damage);
            if cause != Cause::Damage || !repairer.has_repaired_since(damage.block, id) {
                repairer.repair(cx, damage, cause, 0);
            }
            wants.push((damage.block, cause));
        }
        let again = swept.is_err() && !(self.fills_only_gaps && wants.is_empty());
        step.state = State::Waiting { wants, again };
    }

    /// Finishes the steps whose repairs have ended. Unless the sweep waits for lost blocks, a
    /// repair that cannot succeed at present counts as ended.
    fn finish_steps(&mut self, repairer: &Repairer) {
        let Self {
            steps,
            todo,
            report,
            passed,
            waits_for_lost,
            unreadable_hashes,
            ..
        } = self;
        steps.retain_mut(|step| {
            let State::Waiting { wants, again } = &mut step.state else {
                return true;
            };
            while let Some((block, cause)) = wants.last() {
                match repairer.wants(block) {
                    true if *waits_for_lost || !repairer.is_beyond_repair(block) => return true,
                    true => {
                        if *again && *cause == Cause::Damage {
                            unreadable_hashes.push(*block);
                        }
                        *again = false;
                    }
                    false => report.repaired += u64::from(*cause == Cause::Damage),
                }
                wants.pop();
            }
            let blocks = step.indexes.end - step.indexes.start;
            if *again {
                // Queue the step again, keeping the queue in segment order. `Sweep::segment`
                // assumes that every segment before the front of the queue is finished.
                let earlier = todo
                    .iter()
                    .take_while(|(range, _)| range.segment() < step.range.segment());
                todo.insert(earlier.count(), (step.range.clone(), step.indexes.clone()));
            } else {
                *passed += blocks;
                report.checked += blocks;
            }
            false
        });
    }
}
