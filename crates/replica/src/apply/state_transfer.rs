//! State transfer: fetching a peer's checkpoint and the history before it, instead of replaying the
//! whole log.
//!
//! The decision to begin a transfer is made in `reload_action.rs`. There, a replica that is empty
//! or far behind chooses the newest checkpoint that a peer gossips (`ReloadActions::for_lag`). The
//! replica moves its head to that checkpoint (`Log::skip_to_checkpoint`), and records what it has
//! yet to fetch in its superblock, as a [`Gap`]. This module then fills the gap: first the
//! checkpoint's tables, so that the state machine can open, and then the history.
//!
//! The transfer is implemented as a [`Sweep`], which finds the blocks missing from the disk and has
//! the repairer fetch them. So every block is verified by hash, any peer can supply it, and the
//! transfer resumes after a crash.
//!
//! A block can be asked for only once the block that has its hash has arrived. So a second sweep runs
//! ahead, and fetches the tables' Merkle trees. It only saves round trips: the first checks every block.

use mendlog_base::Instant;
use mendlog_datadir::superblock::Gap;
use mendlog_replica_api::config::{
    GROUPED_TABLE_SEGMENTS, MAX_STATE_TRANSFER_JOBS, MIN_GROUPED_TABLE_BLOCKS,
};
use mendlog_replica_api::context::Context;
use mendlog_replication::repair::{Repairer, StepId};
use mendlog_state::Manifest;
use mendlog_store::{PruneFloor, Table, TableKind};

use super::{CheckpointSet, ScanRange, Sweep, Swept, tables_of};
use crate::budget::RateLimit;
use crate::{Event, StateTransferProgress};

/// How many full-sized steps of the sweep over trees run at once.
const TREE_JOBS: usize = 1;

/// The progress of a state transfer.
#[derive(Default)]
pub(super) struct StateTransfer {
    sweep: Option<Sweep>,
    /// The sweep that runs ahead, over the trees of the checkpoint's tables or of the history's.
    trees: Sweep,
    /// The checkpoint's tables that have yet to be fetched, with the next one last.
    tables: Vec<Table>,
    /// The tables that have been fetched completely. A newer checkpoint shares many tables with an
    /// older one, so if the transfer restarts with a newer checkpoint, these are not checked again.
    whole: Vec<Table>,
    began: Option<Instant>,
    fetched: u64,
    /// How many blocks remain to be fetched after the current sweep.
    unswept: u64,
    /// How many log blocks after the checkpoint remain to be fetched.
    tail_left: u64,
}

impl StateTransfer {
    /// Drops the current sweep, because the state machine is being reloaded from another
    /// checkpoint.
    pub fn restart(&mut self, has_gap: bool) {
        if !has_gap {
            *self = Self::default();
        }
        self.sweep = None;
        self.trees = Sweep::default();
        self.tables = Vec::new();
        self.unswept = 0;
    }

    /// Notes how many blocks the log check has yet to fetch.
    pub fn observe_tail(&mut self, left: u64) {
        self.fetched += self.tail_left.saturating_sub(left);
        self.tail_left = left;
    }

    /// How many blocks have yet to be fetched. The count is at least 1 until the transfer has
    /// finished.
    pub fn missing_blocks(&self, checkpoints: &CheckpointSet) -> u64 {
        let sweeping = self.sweep.as_ref().map_or(0, Sweep::blocks_left);
        let left = self.unswept + sweeping + self.tail_left;
        checkpoints.gap.map_or(0, |_| left.max(1))
    }

    /// The fraction of the transfer that is done, and an estimate of the time left. Returns `None`
    /// if no transfer has begun.
    pub fn status(
        &self,
        cx: &Context,
        checkpoints: &CheckpointSet,
    ) -> Option<StateTransferProgress> {
        let done = (self.fetched + self.sweep.as_ref().map_or(0, Sweep::blocks_passed)) as f64;
        let left = self.missing_blocks(checkpoints) as f64;
        let spent = cx.now - self.began?;
        Some(StateTransferProgress {
            progress: done / (done + left).max(1.0),
            time_left: (done > 0.0).then(|| spent.mul_f64(left / done)),
        })
    }

    /// Advances the transfer, and shrinks the recorded [`Gap`] as tables and segments are
    /// completed.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        checkpoints: &mut CheckpointSet,
        repairer: &Repairer,
        pacer: &mut RateLimit,
    ) {
        let is_listed = checkpoints.current.is_none() || checkpoints.manifest().is_some();
        let Some(mut gap) = checkpoints.gap.filter(|_| is_listed) else {
            return;
        };
        let began = *self.began.get_or_insert(cx.now);
        if self.sweep.is_none() {
            match checkpoints.manifest() {
                Some(manifest) => self.plan(cx, gap, manifest, checkpoints.floor),
                // Before the first checkpoint, a gap is only of skipped log blocks.
                None => self.sweep = Some(Sweep::over([])),
            }
        }
        let Some(sweep) = &mut self.sweep else { return };
        self.trees.poll(cx, repairer, checkpoints, TREE_JOBS, pacer);
        // A step also takes time to check the disk and to write, so a request needs more than one.
        let width = MAX_STATE_TRANSFER_JOBS + repairer.earned_requests() * 3 / 2;
        sweep.poll(cx, repairer, checkpoints, width, pacer);
        // The transfer is not finished until the sweep is, and until any missing log blocks after
        // the checkpoint (`gap.tail`) have arrived. `log_check` fetches those blocks, not this
        // module.
        if !sweep.is_done() || gap.tail > 0 {
            gap.from = sweep
                .segment()
                .filter(|_| !gap.lacks_checkpoint_tables)
                .unwrap_or(gap.from);
            checkpoints.gap = Some(gap.above(checkpoints.floor));
            return;
        }
        self.fetched += sweep.blocks_passed();
        self.sweep = None;
        cx.wake = cx.now;
        if gap.lacks_checkpoint_tables {
            let later = self.tables_for_later_sweeps(cx);
            self.whole.extend(self.tables.drain(later..));
            checkpoints.gap = Some(Gap {
                lacks_checkpoint_tables: !self.tables.is_empty(),
                ..gap
            });
        } else {
            cx.event(Event::HistoryFetched(cx.now - began));
            checkpoints.gap = None;
            *self = Self::default();
        }
    }

    /// Handles the result of one of the sweep's jobs.
    pub fn on_swept(
        &mut self,
        cx: &mut Context,
        id: StepId,
        swept: &Swept,
        repairer: &mut Repairer,
        checkpoints: &CheckpointSet,
    ) {
        for sweep in self.sweep.iter_mut().chain([&mut self.trees]) {
            sweep.on_swept(cx, id, swept, repairer, checkpoints);
        }
    }

    /// Starts the next sweep. There is one for each large table or group of small ones, then one
    /// for the remaining account and epoch tables, and then one for all the history.
    fn plan(&mut self, cx: &Context, gap: Gap, manifest: &Manifest, floor: PruneFloor) {
        let segments = manifest.segments.iter().filter(|it| gap.has_segment(it));
        let history = segments.clone().copied().flat_map(ScanRange::of_segment);
        let history = Sweep::over(history).waiting_for_lost_blocks();
        if !gap.lacks_checkpoint_tables {
            self.sweep = Some(history);
            self.trees = Sweep::over_trees(segments.map(|it| it.table));
            self.unswept = 0;
            return;
        }
        if self.tables.is_empty() {
            self.whole.sort_by_key(|it| (it.name, it.root.0));
            let is_whole = |table: &Table| {
                let wanted = (table.name, table.root.0);
                let found = self
                    .whole
                    .binary_search_by_key(&wanted, |it| (it.name, it.root.0));
                found.is_ok()
            };
            let is_wanted = |table: &Table| !floor.covers_table(table.name) && !is_whole(table);
            self.tables = tables_of(manifest).filter(is_wanted).collect();
            self.trees = Sweep::over_trees(self.tables.clone());
            self.tables.reverse();
        }
        let (later, now) = self.tables.split_at(self.tables_for_later_sweeps(cx));
        self.unswept = history.blocks_left() + later.iter().map(Table::blocks).sum::<u64>();
        self.sweep = Some(
            Sweep::over(now.iter().rev().copied().map(ScanRange::Table)).waiting_for_lost_blocks(),
        );
    }

    /// How many of `self.tables` are left out of the current sweep. Account and epoch tables are
    /// swept together, since one alone is too small to keep the peers busy. So are other small
    /// tables, of which there may be one for every epoch.
    fn tables_for_later_sweeps(&self, cx: &Context) -> usize {
        let is_last_sweep = self.tables.last().is_none_or(|next| {
            matches!(next.name.kind, TableKind::AccountTable | TableKind::Epoch)
        });
        if is_last_sweep {
            return 0;
        }
        let segment_blocks = u64::from(cx.store.geometry().segment_blocks);
        let most = MIN_GROUPED_TABLE_BLOCKS.max(GROUPED_TABLE_SEGMENTS * segment_blocks);
        let mut blocks = 0;
        let fits = |table: &&Table| {
            blocks += table.blocks();
            blocks <= most
        };
        let grouped = self.tables.iter().rev().take_while(fits).count();
        self.tables.len() - grouped.max(1)
    }
}
