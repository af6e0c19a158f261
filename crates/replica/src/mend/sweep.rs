//! Going through stored blocks in order, and wanting each that is not intact.
//!
//! A scrub is a sweep that expects to find them all, and a catch-up is a sweep that expects to find none.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use mendlog_books::Chapter;
use mendlog_store::{BLOCK_SIZE, BlockRef, Damage, Store, Volume, VolumeKind};

use super::{Cause, Mender};
use crate::budget::Allowance;
use crate::context::Context;
use crate::job::Finished;
use crate::shelf::Shelf;
use crate::{Lane, ScrubReport};

/// The most blocks in a step while there is live traffic, which waits behind it on disks and links.
const GENTLE_STRIDE: u64 = 63;

/// Blocks whose hashes one thing vouches for.
#[derive(Clone, Debug)]
pub(crate) enum Piece {
    Volume(Volume),
    History(Chapter),
    /// Committed log blocks that are in no chapter yet.
    Tail(Arc<[BlockRef]>),
}

impl Piece {
    /// The volume first, since it names the log's blocks.
    pub fn of_chapter(chapter: Chapter) -> [Self; 2] {
        [Self::Volume(chapter.volume), Self::History(chapter)]
    }

    pub fn indexes(&self) -> Range<u64> {
        match self {
            Self::Volume(volume) => 0..volume.blocks(),
            Self::History(chapter) => chapter.start.blocks..chapter.end.blocks,
            Self::Tail(names) => 0..names.len() as u64,
        }
    }

    /// Reads some of its blocks from the disk. It fails if it cannot even learn their hashes.
    pub fn check(&self, store: &Store, indexes: Range<u64>) -> Swept {
        Ok(store.check(&self.names(store, indexes)?).into_iter().filter_map(Result::err).collect())
    }

    /// What a catch-up finds already there may be an earlier boot's, which a power cut could still take.
    fn check_durable(&self, store: &Store, indexes: Range<u64>) -> Swept {
        Ok(store.check_durable(&self.names(store, indexes)?).into_iter().filter_map(Result::err).collect())
    }

    fn names(&self, store: &Store, indexes: Range<u64>) -> Result<Vec<BlockRef>, Damage> {
        match self {
            Self::Volume(volume) => volume.names(store, indexes),
            Self::History(chapter) => chapter.log_blocks(store, indexes),
            Self::Tail(names) => Ok(names[indexes.start as usize..indexes.end as usize].to_vec()),
        }
    }

    fn chapter(&self) -> Option<u32> {
        self.volume().filter(|volume| volume.name.kind == VolumeKind::Chapter).map(|volume| volume.name.first)
    }

    fn volume(&self) -> Option<Volume> {
        match self {
            Self::Volume(volume) | Self::History(Chapter { volume, .. }) => Some(*volume),
            Self::Tail(_) => None,
        }
    }
}

pub(crate) type Swept = Result<Vec<Damage>, Damage>;

/// A step's number among all that this replica has made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct StepId(pub(super) u64);

impl StepId {
    /// Numbers a job that is about to read the disk, so that what it finds can be put in order with repairs.
    pub fn next(cx: &mut Context) -> Self {
        cx.steps += 1;
        Self(cx.steps)
    }
}

#[derive(Default)]
pub(crate) struct Sweep {
    todo: VecDeque<(Piece, Range<u64>)>,
    steps: Vec<Step>,
    /// Whether it waits for blocks that are beyond repair to be put back, rather than passing on.
    insists: bool,
    total: u64,
    /// Blocks dealt with.
    passed: u64,
    pub report: ScrubReport,
}

struct Step {
    piece: Piece,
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
    fn is_stuck(&self, mender: &Mender) -> bool {
        let State::Waiting { wants, .. } = &self.state else { return false };
        wants.last().is_some_and(|(block, _)| mender.is_lost(block))
    }
}

impl Sweep {
    pub fn over(pieces: impl IntoIterator<Item = Piece>) -> Self {
        let mut sweep = Self::default();
        for piece in pieces {
            sweep.add(piece.indexes(), piece);
        }
        sweep
    }

    pub fn insisting(self) -> Self {
        Self { insists: true, ..self }
    }

    pub fn add(&mut self, indexes: Range<u64>, piece: Piece) {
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

    /// The first chapter that it has not finished with, if chapters are all that is left.
    pub fn chapter(&self) -> Option<u32> {
        let open = self.steps.iter().map(|step| &step.piece).chain(self.todo.front().map(|(piece, _)| piece));
        open.map(Piece::chapter).min()?
    }

    /// Keeps up to `width` full steps going, or as much in short ones, as far as the allowance lets it.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        mender: &Mender,
        shelf: &Shelf,
        width: usize,
        allowance: &mut Allowance,
    ) {
        self.reap(mender);
        let full = cx.tuning.stride_blocks;
        let blocks = if allowance.is_limited() { full.min(GENTLE_STRIDE) } else { full };
        let width = width * (full / blocks) as usize;
        // Steps that wait for lost blocks must not stop the rest, nor be allowed to pile up.
        while self.steps.iter().filter(|step| !step.is_stuck(mender)).count() < width
            && self.steps.len() < width * 4
            && let Some((piece, indexes)) = self.todo.front_mut()
        {
            if indexes.is_empty() || piece.volume().is_some_and(|volume| !shelf.keeps(volume.name)) {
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
            let check = if self.insists { Piece::check_durable } else { Piece::check };
            cx.run(Lane::Background, "sweep", move |store| Finished::Swept(id, check(&piece, store, stride)));
        }
    }

    /// Does nothing if the step is another sweep's.
    pub fn on_swept(
        &mut self,
        cx: &mut Context,
        id: StepId,
        swept: &Swept,
        mender: &mut Mender,
        shelf: &Shelf,
    ) {
        let Some(step) =
            self.steps.iter_mut().find(|step| matches!(step.state, State::Running(own) if own == id))
        else {
            return;
        };
        let found = swept.as_deref().unwrap_or_else(std::slice::from_ref);
        let mut wants = Vec::with_capacity(found.len());
        for &damage in found {
            let Some(cause) = shelf.cause(damage.block.address, swept.is_err()) else { continue };
            self.report.damaged += u64::from(cause == Cause::Damage);
            if cause != Cause::Damage || !mender.has_mended_since(damage.block, id) {
                mender.want(cx, damage, cause, 0);
            }
            wants.push((damage.block, cause));
        }
        step.state = State::Waiting { wants, again: swept.is_err() };
    }

    fn reap(&mut self, mender: &Mender) {
        let Self { steps, todo, report, passed, insists, .. } = self;
        steps.retain_mut(|step| {
            let State::Waiting { wants, again } = &mut step.state else { return true };
            while let Some((block, cause)) = wants.last() {
                match mender.wants(block) {
                    true if *insists || !mender.is_beyond_repair(block) => return true,
                    true => *again = false,
                    false => report.repaired += u64::from(*cause == Cause::Damage),
                }
                wants.pop();
            }
            let blocks = step.indexes.end - step.indexes.start;
            if *again {
                // In order, since all before the first are taken to be done.
                let earlier = todo.iter().take_while(|(piece, _)| piece.chapter() < step.piece.chapter());
                todo.insert(earlier.count(), (step.piece.clone(), step.indexes.clone()));
            } else {
                *passed += blocks;
                report.checked += blocks;
            }
            false
        });
    }
}
