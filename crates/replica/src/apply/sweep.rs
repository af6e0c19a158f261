//! Going through stored blocks in order, and wanting each that is not intact.
//!
//! A scrub is a sweep that expects to find them all, and a catch-up is a sweep that expects to find
//! none.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use mendlog_state::SegmentIndex;
use mendlog_store::{BLOCK_SIZE, BlockRef, Damage, Store, Table, TableKind};

use super::CheckpointSet;
use crate::budget::TokenBudget;
use crate::config::THROTTLED_STRIDE_BLOCKS;
use crate::context::Context;
use crate::job::{Finished, Payload};
use crate::repair::{Cause, Repairer, StepId};
use crate::{Lane, ScrubReport};

/// Blocks whose hashes one thing vouches for.
#[derive(Clone, Debug)]
pub(crate) enum ScanRange {
    Table(Table),
    History(SegmentIndex),
    /// Committed log blocks that are in no segment yet.
    Tail(Arc<[BlockRef]>),
}

impl ScanRange {
    /// The table first, since it names the log's blocks.
    pub fn of_segment(segment: SegmentIndex) -> [Self; 2] {
        [Self::Table(segment.table), Self::History(segment)]
    }

    pub fn indexes(&self) -> Range<u64> {
        match self {
            Self::Table(table) => 0..table.blocks(),
            Self::History(segment) => segment.start.blocks..segment.end.blocks,
            Self::Tail(names) => 0..names.len() as u64,
        }
    }

    /// Reads some of its blocks from the disk. It fails if it cannot even learn their hashes.
    pub fn check(&self, store: &Store, indexes: Range<u64>) -> Swept {
        Ok(store
            .check(&self.names(store, indexes)?)
            .into_iter()
            .filter_map(Result::err)
            .collect())
    }

    /// What a catch-up finds already there may be an earlier boot's, which a power cut could still
    /// take.
    fn check_durable(&self, store: &Store, indexes: Range<u64>) -> Swept {
        Ok(store
            .check_durable(&self.names(store, indexes)?)
            .into_iter()
            .filter_map(Result::err)
            .collect())
    }

    fn names(&self, store: &Store, indexes: Range<u64>) -> Result<Vec<BlockRef>, Damage> {
        match self {
            Self::Table(table) => table.names(store, indexes),
            Self::History(segment) => segment.log_blocks(store, indexes),
            Self::Tail(names) => Ok(names[indexes.start as usize..indexes.end as usize].to_vec()),
        }
    }

    fn segment(&self) -> Option<u32> {
        self.table()
            .filter(|table| table.name.kind == TableKind::SegmentIndex)
            .map(|table| table.name.first)
    }

    fn table(&self) -> Option<Table> {
        match self {
            Self::Table(table) | Self::History(SegmentIndex { table, .. }) => Some(*table),
            Self::Tail(_) => None,
        }
    }
}

pub(crate) type Swept = Result<Vec<Damage>, Damage>;

#[derive(Default)]
pub(crate) struct Sweep {
    todo: VecDeque<(ScanRange, Range<u64>)>,
    steps: Vec<Step>,
    /// Whether it waits for blocks that are beyond repair to be put back, rather than passing on.
    insists: bool,
    total: u64,
    /// Blocks dealt with.
    passed: u64,
    pub report: ScrubReport,
}

struct Step {
    piece: ScanRange,
    indexes: Range<u64>,
    state: State,
}

enum State {
    Running(StepId),
    /// For these to be mended. It is then made `again` if it had not got as far as checking.
    Waiting {
        wants: Vec<(BlockRef, Cause)>,
        again: bool,
    },
}

impl Step {
    fn is_stuck(&self, repairer: &Repairer) -> bool {
        let State::Waiting { wants, .. } = &self.state else {
            return false;
        };
        wants
            .last()
            .is_some_and(|(block, _)| repairer.is_lost(block))
    }
}

impl Sweep {
    pub fn over(pieces: impl IntoIterator<Item = ScanRange>) -> Self {
        let mut sweep = Self::default();
        for piece in pieces {
            sweep.add(piece.indexes(), piece);
        }
        sweep
    }

    pub fn insisting(self) -> Self {
        Self {
            insists: true,
            ..self
        }
    }

    pub fn add(&mut self, indexes: Range<u64>, piece: ScanRange) {
        self.total += indexes.end.saturating_sub(indexes.start);
        self.todo.push_back((piece, indexes));
    }

    pub fn is_done(&self) -> bool {
        self.todo.is_empty() && self.steps.is_empty()
    }

    pub fn blocks_left(&self) -> u64 {
        self.total - self.passed
    }

    pub fn blocks_passed(&self) -> u64 {
        self.passed
    }

    /// The first segment that it has not finished with, if segments are all that is left.
    pub fn segment(&self) -> Option<u32> {
        let open = self
            .steps
            .iter()
            .map(|step| &step.piece)
            .chain(self.todo.front().map(|(piece, _)| piece));
        open.map(ScanRange::segment).min()?
    }

    /// Keeps up to `width` full steps going, or as much in short ones, as far as the allowance lets
    /// it.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        repairer: &Repairer,
        checkpoints: &CheckpointSet,
        width: usize,
        allowance: &mut TokenBudget,
    ) {
        self.reap(repairer);
        let full = cx.tuning.stride_blocks;
        let blocks = if allowance.is_limited() {
            full.min(THROTTLED_STRIDE_BLOCKS)
        } else {
            full
        };
        let width = width * (full / blocks) as usize;
        // Steps that wait for lost blocks must not stop the rest, nor be allowed to pile up.
        while self
            .steps
            .iter()
            .filter(|step| !step.is_stuck(repairer))
            .count()
            < width
            && self.steps.len() < width * 4
            && let Some((piece, indexes)) = self.todo.front_mut()
        {
            if indexes.is_empty()
                || piece
                    .table()
                    .is_some_and(|table| !checkpoints.keeps(table.name))
            {
                self.passed += indexes.end.saturating_sub(indexes.start);
                self.todo.pop_front();
                continue;
            }
            let stride = indexes.start..indexes.end.min(indexes.start + blocks);
            if !allowance.spend(cx, (stride.end - stride.start) * BLOCK_SIZE as u64) {
                return;
            }
            indexes.start = stride.end;
            let (id, piece) = (StepId::next(cx), piece.clone());
            self.steps.push(Step {
                piece: piece.clone(),
                indexes: stride.clone(),
                state: State::Running(id),
            });
            let check = if self.insists {
                ScanRange::check_durable
            } else {
                ScanRange::check
            };
            cx.run(Lane::Background, "sweep", move |store| {
                Finished::Swept(Payload::new((id, check(&piece, store, stride))))
            });
        }
    }

    /// Does nothing if the step is another sweep's.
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
            self.report.damaged += u64::from(cause == Cause::Damage);
            if cause != Cause::Damage || !repairer.has_mended_since(damage.block, id) {
                repairer.want(cx, damage, cause, 0);
            }
            wants.push((damage.block, cause));
        }
        step.state = State::Waiting {
            wants,
            again: swept.is_err(),
        };
    }

    fn reap(&mut self, repairer: &Repairer) {
        let Self {
            steps,
            todo,
            report,
            passed,
            insists,
            ..
        } = self;
        steps.retain_mut(|step| {
            let State::Waiting { wants, again } = &mut step.state else {
                return true;
            };
            while let Some((block, cause)) = wants.last() {
                match repairer.wants(block) {
                    true if *insists || !repairer.is_beyond_repair(block) => return true,
                    true => *again = false,
                    false => report.repaired += u64::from(*cause == Cause::Damage),
                }
                wants.pop();
            }
            let blocks = step.indexes.end - step.indexes.start;
            if *again {
                // In order, since all before the first are taken to be done.
                let earlier = todo
                    .iter()
                    .take_while(|(piece, _)| piece.segment() < step.piece.segment());
                todo.insert(earlier.count(), (step.piece.clone(), step.indexes.clone()));
            } else {
                *passed += blocks;
                report.checked += blocks;
            }
            false
        });
    }
}
