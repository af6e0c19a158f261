//! Runs the state machine's maintenance tasks: flushing finished segments, compacting the ID index
//! (merging its runs), and writing checkpoints.
//!
//! `mendlog_state` decides which tasks there are. This module runs them a step at a time, at the
//! rate that the [`Budget`] allows. The rate is multiplied by four for each finished segment that
//! is still waiting to be flushed.

use std::collections::BTreeMap;

use mendlog_state::{Maintainer, MaintenanceKind, MaintenanceTask, Manifest, StateMachine};
use mendlog_store::{BLOCK_SIZE, TableName};

use super::stepper::Stepper;
use super::{CheckpointSet, StateMachineFinished, Stepped};
use crate::budget::{Budget, RateLimit};
use crate::config::{MAINTENANCE_STEP_BLOCKS, MAX_UNFLUSHED_SEGMENTS};
use crate::context::Context;
use crate::job::Generation;
use crate::repair::Repairer;

/// The maintenance tasks that are running, by number.
pub(super) struct MaintenanceRunner {
    maintainer: Maintainer,
    running: BTreeMap<u64, (MaintenanceKind, Stepper<Option<Manifest>>)>,
    numbered: u64,
    /// The number of the task that ran the last step. Tasks are stepped round-robin from there.
    last: u64,
}

impl MaintenanceRunner {
    /// Creates a runner with the tasks that `maintainer` already has.
    pub fn new(maintainer: Maintainer) -> Self {
        let mut runner = Self {
            maintainer,
            running: BTreeMap::new(),
            numbered: 0,
            last: 0,
        };
        runner.collect();
        runner
    }

    /// How many tasks are running.
    pub fn count(&self) -> usize {
        self.running.len()
    }

    /// Adds to the running tasks any new ones that the state machine has for them.
    pub fn collect(&mut self) {
        while let Some(task) = self.maintainer.next_task() {
            self.add(task);
        }
    }

    /// Starts to rewrite a lost account table. Returns false if no such table has been written.
    pub fn write_again(&mut self, account_table: TableName) -> bool {
        let task = self.maintainer.write_again(account_table);
        task.map(|task| self.add(task)).is_some()
    }

    /// Adds a task to the running ones. Its first step starts at a later poll.
    fn add(&mut self, task: MaintenanceTask) {
        self.numbered += 1;
        self.running
            .insert(self.numbered, (task.kind, Stepper::new(task.work)));
    }

    /// Starts the next step of each task that is ready and within its budget. The receipt tree's
    /// task is left to [`Self::poll_receipt_tree`].
    pub fn poll(
        &mut self,
        cx: &mut Context,
        state_machine: &StateMachine,
        generation: Generation,
        repairer: &Repairer,
        budget: &mut Budget,
    ) {
        self.poll_kinds(cx, state_machine, generation, repairer, budget, |_| true);
    }

    /// Like [`Self::poll`], but only while applying is stalled, and only for the tasks that can end
    /// the stall. Flushes go first, since they are usually enough.
    pub fn poll_stalling(
        &mut self,
        cx: &mut Context,
        state_machine: &StateMachine,
        generation: Generation,
        repairer: &Repairer,
        budget: &mut Budget,
    ) {
        if state_machine.backlog() < MAX_UNFLUSHED_SEGMENTS {
            return;
        }
        let mut kinds = self.running.values().map(|(kind, _)| *kind);
        let is_flushing = kinds.any(|kind| kind == MaintenanceKind::SegmentIndex);
        let ends_stall = |kind| match kind {
            MaintenanceKind::SegmentIndex | MaintenanceKind::Packing => true,
            MaintenanceKind::ClientTable | MaintenanceKind::Checkpoint => !is_flushing,
            _ => false,
        };
        self.poll_kinds(cx, state_machine, generation, repairer, budget, ends_stall);
    }

    fn poll_kinds(
        &mut self,
        cx: &mut Context,
        state_machine: &StateMachine,
        generation: Generation,
        repairer: &Repairer,
        budget: &mut Budget,
        is_wanted: impl Fn(MaintenanceKind) -> bool,
    ) {
        if self.running.is_empty() {
            return;
        }
        let step_bytes = MAINTENANCE_STEP_BLOCKS.min(cx.store.geometry().segment_blocks.into())
            * BLOCK_SIZE as u64;
        let compactions = self
            .running
            .values()
            .filter(|(kind, _)| *kind == MaintenanceKind::Compaction)
            .count() as u64;
        let numbers = self
            .running
            .range(self.last + 1..)
            .chain(self.running.range(..=self.last))
            .map(|(&number, _)| number);
        for number in numbers.collect::<Vec<_>>() {
            let Some((kind, stepper)) = self.running.get_mut(&number) else {
                continue;
            };
            if !is_wanted(*kind) {
                continue;
            }
            let (pacer, cost) = match kind {
                MaintenanceKind::SegmentIndex
                | MaintenanceKind::AccountTable
                | MaintenanceKind::ClientTable => (&mut budget.segments, step_bytes),
                MaintenanceKind::Compaction => (&mut budget.compactions, step_bytes / compactions),
                MaintenanceKind::ReceiptTree => continue,
                MaintenanceKind::Checkpoint => (&mut budget.snapshots, step_bytes),
                MaintenanceKind::Packing => (&mut RateLimit::default(), 0),
            };
            let backlog = state_machine.backlog();
            let cost = cost >> (2 * backlog).min(8);
            // Ignore the rate limit when the apply pipeline is blocked on this flush. The limit
            // exists to protect payments, and here it would only delay them.
            let blocks_apply =
                *kind == MaintenanceKind::SegmentIndex && backlog >= MAX_UNFLUSHED_SEGMENTS;
            if !stepper.is_ready(cx, repairer) {
                continue;
            }
            if blocks_apply || pacer.spend(cx, cost) {
                self.last = number;
                stepper.step(cx, job_name(*kind), generation, move |stepped| {
                    StateMachineFinished::MaintenanceTask(number, stepped)
                });
            } else if backlog == 0 && !budget.is_load_heavy {
                stepper.note_ahead_of_schedule();
            }
        }
    }

    /// Starts the task that hashes the receipt tree, if there is work for one. The task does no
    /// I/O, so the limits on background I/O do not apply to it.
    pub fn poll_receipt_tree(
        &mut self,
        cx: &mut Context,
        generation: Generation,
        repairer: &Repairer,
    ) {
        if let Some(task) = self.maintainer.next_tree_task() {
            self.add(task);
        }
        for (&number, (kind, stepper)) in &mut self.running {
            if *kind == MaintenanceKind::ReceiptTree && stepper.is_ready(cx, repairer) {
                stepper.step(cx, job_name(*kind), generation, move |stepped| {
                    StateMachineFinished::MaintenanceTask(number, stepped)
                });
            }
        }
    }

    /// Handles the result of a step. Returns the new checkpoint's manifest if the step finished
    /// writing a checkpoint.
    pub fn on_stepped(
        &mut self,
        cx: &mut Context,
        number: u64,
        stepped: Stepped<Option<Manifest>>,
        checkpoints: &CheckpointSet,
        repairer: &mut Repairer,
    ) -> Option<Manifest> {
        let output =
            self.running
                .get_mut(&number)?
                .1
                .on_stepped(cx, stepped, checkpoints, repairer)?;
        self.running.remove(&number);
        self.collect();
        output
    }
}

/// The name of the jobs that run a kind of task, for traces.
fn job_name(kind: MaintenanceKind) -> &'static str {
    match kind {
        MaintenanceKind::SegmentIndex => "write segment index",
        MaintenanceKind::Compaction => "compaction",
        MaintenanceKind::AccountTable => "write account table",
        MaintenanceKind::ClientTable => "write client table",
        MaintenanceKind::Checkpoint => "checkpoint",
        MaintenanceKind::Packing => "pack changes",
        MaintenanceKind::ReceiptTree => "hash receipt tree",
    }
}
