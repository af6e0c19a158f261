//! The books' background work, at the budget's pace, and four times faster for each chapter that it is behind.

use std::collections::BTreeMap;

use mendlog_books::{Books, Chore, ChoreKind, Manifest};
use mendlog_store::BLOCK_SIZE;

use super::pipeline::MOST_BACKLOG;
use super::stepper::Stepper;
use super::{Shelf, Stepped};
use crate::budget::Budget;
use crate::context::Context;
use crate::job::{BooksFinished, Edition};
use crate::mend::Mender;

/// About what one step reads or writes, unless whole chapters are smaller.
const STEP_BLOCKS: u64 = 256;

#[derive(Default)]
pub(super) struct Chores {
    running: BTreeMap<u64, (ChoreKind, Stepper<Option<Manifest>>)>,
    numbered: u64,
    /// Whose step was last, so that they take turns.
    last: u64,
}

impl Chores {
    pub fn count(&self) -> usize {
        self.running.len()
    }

    pub fn collect(&mut self, books: &Books) {
        while let Some(chore) = books.next_chore() {
            self.add(chore);
        }
    }

    pub fn add(&mut self, chore: Chore) {
        self.numbered += 1;
        self.running.insert(self.numbered, (chore.kind, Stepper::new(chore.work)));
    }

    pub fn poll(
        &mut self,
        cx: &mut Context,
        books: &Books,
        edition: Edition,
        mender: &Mender,
        budget: &mut Budget,
    ) {
        if self.running.is_empty() {
            return;
        }
        let step_bytes = STEP_BLOCKS.min(cx.store.geometry().chapter_blocks.into()) * BLOCK_SIZE as u64;
        let merges = self.running.values().filter(|(kind, _)| *kind == ChoreKind::Merge).count() as u64;
        let numbers = self
            .running
            .range(self.last + 1..)
            .chain(self.running.range(..=self.last))
            .map(|(&number, _)| number);
        for number in numbers.collect::<Vec<_>>() {
            let Some((kind, stepper)) = self.running.get_mut(&number) else { continue };
            let (allowance, cost) = match kind {
                ChoreKind::Chapter | ChoreKind::Roster => (&mut budget.chapters, step_bytes),
                ChoreKind::Merge => (&mut budget.merges, step_bytes / merges),
                ChoreKind::Checkpoint => (&mut budget.snapshots, step_bytes),
            };
            let backlog = books.backlog();
            let cost = cost >> (2 * backlog).min(8);
            // The pace is there to protect payments. Once they are waiting for a chapter, it only delays them.
            let blocks_apply = *kind == ChoreKind::Chapter && backlog >= MOST_BACKLOG;
            if stepper.is_ready(cx, mender) && (blocks_apply || allowance.spend(cx, cost)) {
                let name = match kind {
                    ChoreKind::Chapter => "write chapter",
                    ChoreKind::Merge => "merge",
                    ChoreKind::Roster => "write roster",
                    ChoreKind::Checkpoint => "checkpoint",
                };
                self.last = number;
                stepper.step(cx, name, edition, move |stepped| BooksFinished::Chore(number, stepped));
            }
        }
    }

    /// Gives the manifest, if that finished a checkpoint.
    pub fn on_stepped(
        &mut self,
        cx: &mut Context,
        number: u64,
        stepped: Stepped<Option<Manifest>>,
        shelf: &Shelf,
        mender: &mut Mender,
    ) -> Option<Manifest> {
        let output = self.running.get_mut(&number)?.1.on_stepped(cx, stepped, shelf, mender)?;
        self.running.remove(&number);
        self.collect(shelf.books()?);
        output
    }
}
