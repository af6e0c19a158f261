//! Filling the gap that taking a peer's checkpoint leaves: the checkpoint first, and then history.

use mendlog_base::Instant;
use mendlog_state::Manifest;
use mendlog_store::{Floor, Table, TableKind};

use super::{CheckpointSet, ScanRange, Sweep, Swept, tables_of};
use crate::budget::TokenBudget;
use crate::config::MAX_STATE_SYNC_JOBS;
use crate::context::Context;
use crate::repair::{Repairer, StepId};
use crate::superblock::Gap;
use crate::{CatchUp, Event};

#[derive(Default)]
pub(super) struct StateSync {
    sweep: Option<Sweep>,
    /// Tables of the checkpoint that have yet to be swept.
    tables: Vec<Table>,
    /// Tables fetched whole since the gap opened. A newer checkpoint lists many of them again.
    whole: Vec<Table>,
    began: Option<Instant>,
    fetched: u64,
    /// Blocks that are in no sweep yet.
    unswept: u64,
}

impl StateSync {
    pub fn restart(&mut self, has_gap: bool) {
        if !has_gap {
            *self = Self::default();
        }
        self.sweep = None;
        self.tables = Vec::new();
        self.unswept = 0;
    }

    pub fn missing_blocks(&self, checkpoints: &CheckpointSet) -> u64 {
        let left = self.unswept + self.sweep.as_ref().map_or(0, Sweep::blocks_left);
        checkpoints.gap.map_or(0, |_| left.max(1))
    }

    pub fn status(&self, cx: &Context, checkpoints: &CheckpointSet) -> Option<CatchUp> {
        let done = (self.fetched + self.sweep.as_ref().map_or(0, Sweep::blocks_passed)) as f64;
        let (left, spent) = (
            self.missing_blocks(checkpoints) as f64,
            cx.now - self.began?,
        );
        Some(CatchUp {
            progress: done / (done + left).max(1.0),
            time_left: (done > 0.0).then(|| spent.mul_f64(left / done)),
        })
    }

    pub fn poll(
        &mut self,
        cx: &mut Context,
        checkpoints: &mut CheckpointSet,
        repairer: &Repairer,
        allowance: &mut TokenBudget,
    ) {
        let (Some(mut gap), Some(manifest)) = (checkpoints.gap, checkpoints.manifest()) else {
            return;
        };
        let began = *self.began.get_or_insert(cx.now);
        if self.sweep.is_none() {
            self.plan(gap, manifest, checkpoints.floor);
        }
        let Some(sweep) = &mut self.sweep else { return };
        sweep.poll(cx, repairer, checkpoints, MAX_STATE_SYNC_JOBS, allowance);
        // The check of the log fetches the tail.
        if !sweep.is_done() || gap.tail > 0 {
            gap.from = sweep
                .segment()
                .filter(|_| !gap.checkpoint)
                .unwrap_or(gap.from);
            checkpoints.gap = Some(gap.above(checkpoints.floor));
            return;
        }
        self.fetched += sweep.blocks_passed();
        self.sweep = None;
        cx.wake = cx.now;
        if gap.checkpoint {
            self.whole.extend(self.tables.drain(self.unplanned()..));
            checkpoints.gap = Some(Gap {
                checkpoint: !self.tables.is_empty(),
                ..gap
            });
        } else {
            cx.event(Event::CaughtUp(cx.now - began));
            checkpoints.gap = None;
            *self = Self::default();
        }
    }

    pub fn on_swept(
        &mut self,
        cx: &mut Context,
        id: StepId,
        swept: &Swept,
        repairer: &mut Repairer,
        checkpoints: &CheckpointSet,
    ) {
        if let Some(sweep) = &mut self.sweep {
            sweep.on_swept(cx, id, swept, repairer, checkpoints);
        }
    }

    /// One sweep for each table of the checkpoint, one for all its account tables, and then one for
    /// all the history.
    fn plan(&mut self, gap: Gap, manifest: &Manifest, floor: Floor) {
        let history = manifest
            .segments
            .iter()
            .filter(|segment| gap.has_segment(segment))
            .copied()
            .flat_map(ScanRange::of_segment);
        let history = Sweep::over(history).insisting();
        if !gap.checkpoint {
            self.sweep = Some(history);
            self.unswept = 0;
            return;
        }
        if self.tables.is_empty() {
            let is_wanted =
                |table: &Table| !floor.covers_table(table.name) && !self.whole.contains(table);
            self.tables = tables_of(manifest).filter(is_wanted).collect();
            self.tables.reverse();
        }
        let (later, now) = self.tables.split_at(self.unplanned());
        self.unswept = history.blocks_left() + later.iter().map(Table::blocks).sum::<u64>();
        self.sweep = Some(Sweep::over(now.iter().rev().copied().map(ScanRange::Table)).insisting());
    }

    /// How many of the tables are left for later sweeps. Account tables and epochs' tables are
    /// many, and too small to keep the source peers busy.
    fn unplanned(&self) -> usize {
        let is_next_alone = self.tables.last().is_some_and(|next| {
            !matches!(next.name.kind, TableKind::AccountTable | TableKind::Epoch)
        });
        if is_next_alone {
            self.tables.len() - 1
        } else {
            0
        }
    }
}
