//! Runs the state machine's maintenance tasks: flushing finished segments, compacting the ID index
//! (merging its runs), and writing checkpoints.
//!
//! `mendlog_state` decides which tasks there are. This module runs them a step at a time, at the
//! [`Pace`] that each needs.

use std::collections::BTreeMap;

use mendlog_base::Head;
use mendlog_replica_api::config::MAX_UNFLUSHED_SEGMENTS;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::Generation;
use mendlog_replication::repair::Repairer;
use mendlog_state::{Maintainer, MaintenanceKind, MaintenanceTask, Manifest, StateMachine};
use mendlog_store::TableName;

use super::pace::{Pace, Pressure};
use super::stepper::Stepper;
use super::{CheckpointSet, StateMachineFinished, Stepped};
use crate::budget::Budget;

/// The maintenance tasks that are running, by number.
pub(super) struct MaintenanceRunner {
    maintainer: Maintainer,
    running: BTreeMap<u64, Running>,
    numbered: u64,
}

/// A state machine, and the end of the log that it has applied.
#[derive(Clone, Copy)]
pub(super) struct Progress<'a> {
    pub state_machine: &'a StateMachine,
    pub head: Head,
}

struct Running {
    kind: MaintenanceKind,
    stepper: Stepper<Option<Manifest>>,
    pace: Pace,
}

impl Running {
    fn step(&mut self, cx: &mut Context, number: u64, generation: Generation) {
        self.pace.on_step_began(cx.now);
        let wrap = move |stepped| StateMachineFinished::MaintenanceTask(number, stepped);
        self.stepper.step(cx, job_name(self.kind), generation, wrap);
    }
}

impl MaintenanceRunner {
    /// Creates a runner with the tasks that `maintainer` already has.
    pub fn new(maintainer: Maintainer) -> Self {
        let mut runner = Self {
            maintainer,
            running: BTreeMap::new(),
            numbered: 0,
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
        let running = Running {
            kind: task.kind,
            stepper: Stepper::new(task.work),
            pace: Pace::new(task.kind, task.deadline),
        };
        self.running.insert(self.numbered, running);
    }

    /// Starts the next step of each task that is ready and within its budget. The receipt tree's
    /// task is left to [`Self::poll_receipt_tree`].
    pub fn poll(
        &mut self,
        cx: &mut Context,
        applied: Progress,
        generation: Generation,
        repairer: &Repairer,
        budget: &Budget,
    ) {
        self.poll_kinds(cx, applied, generation, repairer, budget, |_| true);
    }

    /// Like [`Self::poll`], but only while applying is stalled, and only for the tasks that can end
    /// the stall. Flushes go first, since they are usually enough.
    pub fn poll_stalling(
        &mut self,
        cx: &mut Context,
        applied: Progress,
        generation: Generation,
        repairer: &Repairer,
        budget: &Budget,
    ) {
        if applied.state_machine.backlog() < MAX_UNFLUSHED_SEGMENTS {
            return;
        }
        let mut kinds = self.running.values().map(|it| it.kind);
        let is_flushing = kinds.any(|kind| kind == MaintenanceKind::SegmentIndex);
        let ends_stall = |kind| match kind {
            MaintenanceKind::SegmentIndex | MaintenanceKind::Packing => true,
            MaintenanceKind::ClientTable | MaintenanceKind::Checkpoint => !is_flushing,
            _ => false,
        };
        self.poll_kinds(cx, applied, generation, repairer, budget, ends_stall);
    }

    fn poll_kinds(
        &mut self,
        cx: &mut Context,
        applied: Progress,
        generation: Generation,
        repairer: &Repairer,
        budget: &Budget,
        is_wanted: impl Fn(MaintenanceKind) -> bool,
    ) {
        let mut pressure = None;
        for (&number, task) in &mut self.running {
            let kind = task.kind;
            if kind == MaintenanceKind::ReceiptTree
                || !is_wanted(kind)
                || !task.stepper.is_ready(cx, repairer)
            {
                continue;
            }
            let pressure = *pressure.get_or_insert_with(|| Pressure {
                log_blocks: applied.head.blocks,
                segment_blocks: cx.store.geometry().segment_blocks.into(),
                is_strained: budget.is_strained(),
                backlog: applied.state_machine.backlog(),
                checkpoint_lag: applied.state_machine.checkpoint_lag_segments(),
            });
            task.pace.yield_if_strained(pressure);
            let need = task.pace.need(pressure);
            // Ignore the rate limit when the apply pipeline is blocked on this flush. The limit
            // exists to protect payments, and here it would only delay them.
            let blocks_apply =
                kind == MaintenanceKind::SegmentIndex && pressure.backlog >= MAX_UNFLUSHED_SEGMENTS;
            let rate = budget
                .maintenance_rate(kind, need.ratio)
                .filter(|_| !blocks_apply && kind != MaintenanceKind::Packing);
            if rate.is_none_or(|rate| cx.due(task.pace.next_step_at(rate * need.haste))) {
                task.stepper.has_time_to_spare =
                    rate.is_some() && need.has_time_to_spare && !budget.is_load_heavy();
                task.step(cx, number, generation);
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
        for (&number, task) in &mut self.running {
            if task.kind == MaintenanceKind::ReceiptTree && task.stepper.is_ready(cx, repairer) {
                task.step(cx, number, generation);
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
        let task = self.running.get_mut(&number)?;
        let segment_blocks = cx.store.geometry().segment_blocks.into();
        task.pace.on_step_ended(stepped.traffic(), segment_blocks);
        let output = (task.stepper).on_stepped(cx, stepped, checkpoints, repairer)?;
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
