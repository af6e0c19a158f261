//! What this replica holds that was computed from the log: its checkpoints, and the state machine
//! on top of them.
//!
//! The [`CheckpointSet`] only knows; the [`Applier`] acts. It opens the state machine, feeds them
//! the log, does their maintenance tasks, fills gaps, and starts over from another checkpoint when
//! that is the way out of a difficulty.

mod applier;
mod file_gc;
mod maintenance;
mod pipeline;
mod recovery_action;
mod state_sync;
mod stepper;

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_state::{Checkpoint, Manifest, SegmentIndex, StateMachine};
use mendlog_store::{Address, Damage, Store, Table, TableKind, TableName};

pub(crate) use applier::Applier;
pub(crate) use pipeline::{Applied, Need, Progress};
pub(crate) use recovery_action::{RecoveryAction, RecoveryActions, Situation};
pub(crate) use stepper::Stepped;

use crate::context::Context;
use crate::log::Log;
use crate::repair::{Cause, Repairer, ScanRange};

/// What a replica that took a peer's checkpoint has yet to fetch. It is never called damaged, nor
/// absent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gap {
    /// The checkpoint's own manifest, snapshot, runs and account tables.
    pub checkpoint: bool,
    /// Segments `from..until`, and their log.
    pub from: u32,
    pub until: u32,
    /// Log blocks after the checkpoint and before this one, if it has gone back past a gap to
    /// recompute.
    pub tail: u64,
}

impl Gap {
    pub fn has_segment(&self, segment: &SegmentIndex) -> bool {
        (self.from..self.until).contains(&segment.table.name.first)
    }
}

#[derive(Default)]
pub(crate) struct Manifests {
    pub current: Option<Manifest>,
    /// `None` too if it cannot be read, since nothing needs it.
    pub previous: Option<Manifest>,
}

impl Manifests {
    fn read(
        store: &Store,
        current: Option<Checkpoint>,
        previous: Option<Checkpoint>,
    ) -> Result<Self, Vec<Damage>> {
        let read = |checkpoint: Option<Checkpoint>| {
            checkpoint.map(|it| Manifest::read(store, it)).transpose()
        };
        let current = read(current).map_err(|first| Self::all_damage(store, current, first))?;
        Ok(Self {
            current,
            previous: read(previous).unwrap_or(None),
        })
    }

    /// All the damage that can be seen in the tables of a checkpoint's epochs, after the `first`
    /// that was met. A replica that has adopted the checkpoint lacks them all, and would otherwise
    /// fetch one block at a time.
    fn all_damage(store: &Store, checkpoint: Option<Checkpoint>, first: Damage) -> Vec<Damage> {
        let mut found = vec![first];
        if let Some(Ok(manifest)) = checkpoint.map(|it| Manifest::read_listing(store, it)) {
            for epoch in manifest.local_epochs(store) {
                let checked = ScanRange::Table(epoch.table).check(store, 0..epoch.table.blocks());
                found.extend(checked.unwrap_or_else(|damage| vec![damage]));
            }
        }
        found
    }
}

/// A checkpoint's tables, segments aside. Those that peers will drop soonest come first.
pub(crate) fn tables_of(manifest: &Manifest) -> impl Iterator<Item = Table> {
    let tables = manifest.epochs.iter().map(|epoch| &epoch.table);
    let older = manifest
        .runs
        .iter()
        .rev()
        .chain(&manifest.account_tables)
        .chain(tables)
        .copied();
    [manifest.checkpoint.manifest, manifest.snapshot]
        .into_iter()
        .chain(older)
}

fn lists(manifest: &Manifest, name: TableName) -> bool {
    match name.kind {
        TableKind::SegmentIndex | TableKind::Epoch => {
            name.end <= segments_in(Some(manifest.checkpoint))
        }
        _ => tables_of(manifest).any(|table| table.name == name),
    }
}

fn segments_in(checkpoint: Option<Checkpoint>) -> u32 {
    checkpoint.map_or(0, |checkpoint| checkpoint.manifest.name.end)
}

pub(crate) struct CheckpointSet {
    /// `None` stands for the empty log.
    pub current: Option<Checkpoint>,
    /// Kept for peers that are fetching it, and to recompute the current one from.
    pub previous: Option<Checkpoint>,
    pub gap: Option<Gap>,
    /// `None` until they have been read.
    manifests: Option<Manifests>,
    state_machine: Option<StateMachine>,
    /// Whether the log has been checked back to the checkpoint, as far as it can be.
    log_checked: bool,
}

impl CheckpointSet {
    fn unread(current: Option<Checkpoint>, previous: Option<Checkpoint>, gap: Option<Gap>) -> Self {
        Self {
            current,
            previous,
            gap,
            manifests: None,
            state_machine: None,
            log_checked: false,
        }
    }

    pub fn state_machine(&self) -> Option<&StateMachine> {
        self.state_machine.as_ref()
    }

    pub fn manifest(&self) -> Option<&Manifest> {
        self.manifests.as_ref()?.current.as_ref()
    }

    pub fn segments(&self) -> u32 {
        segments_in(self.current)
    }

    pub fn has_whole_checkpoint(&self) -> bool {
        self.gap.is_none_or(|gap| !gap.checkpoint)
    }

    /// Whether it is known what there is to scrub.
    pub fn can_list(&self) -> bool {
        self.log_checked && self.manifests.is_some()
    }

    /// Whether the hashes of the log after the checkpoint have been learned, as far as they can be.
    pub fn knows_tail(&self) -> bool {
        self.log_checked
    }

    /// The rule on history: a whole checkpoint, and the log from there on.
    pub fn is_checked(&self) -> bool {
        self.log_checked && self.has_whole_checkpoint()
    }

    /// Whether a table is in use.
    pub fn keeps(&self, name: TableName) -> bool {
        self.current
            .is_some_and(|checkpoint| checkpoint.manifest.name == name)
            || name.kind == TableKind::Epoch && name.end <= self.segments()
            || self
                .manifest()
                .is_some_and(|manifest| lists(manifest, name))
            || self
                .state_machine()
                .is_some_and(|state_machine| state_machine.needs(name))
    }

    /// Tells damage from a gap, for a committed or derived block. `None` if it no longer matters.
    pub fn cause(&self, address: Address, urgent: bool) -> Option<Cause> {
        let in_gap = |gap: Gap| match address {
            Address::Log(index) => self
                .segment_of(index)
                .map_or(index < gap.tail, |it| gap.has_segment(it)),
            Address::Table(name, _) if name.kind == TableKind::SegmentIndex => {
                (gap.from..gap.until).contains(&name.first)
            }
            Address::Table(..) => gap.checkpoint,
        };
        match address {
            Address::Table(name, _) if !self.keeps(name) => None,
            _ if self.gap.is_some_and(in_gap) => Some(Cause::Gap { urgent }),
            _ => Some(Cause::Damage),
        }
    }

    /// Has a block mended that something is waiting for.
    pub fn report(&self, cx: &mut Context, repairer: &mut Repairer, damage: Damage) {
        if let Some(cause) = self.cause(damage.block.address, true) {
            repairer.want(cx, damage, cause, 0);
        }
    }

    /// The checkpoint's segments from this one on, with their log, but for those in the gap.
    pub fn segment_pieces(&self, from: u32) -> Vec<ScanRange> {
        let held = |segment: &&SegmentIndex| self.gap.is_none_or(|gap| !gap.has_segment(segment));
        self.history()
            .iter()
            .skip(from as usize)
            .filter(held)
            .copied()
            .flat_map(ScanRange::of_segment)
            .collect()
    }

    /// Everything else.
    pub fn other_pieces(&self, log: &Log) -> Vec<ScanRange> {
        let mut pieces: Vec<ScanRange> = self
            .other_tables()
            .into_iter()
            .map(ScanRange::Table)
            .collect();
        pieces.push(tail_piece(log, 0..u64::MAX));
        pieces
    }

    /// The piece that a block is in. Of the tail, only the blocks `around` it.
    pub fn piece_around(
        &self,
        address: Address,
        around: Range<u64>,
        log: &Log,
    ) -> Option<ScanRange> {
        match address {
            Address::Log(index) if index >= log.tail().base() => Some(tail_piece(log, around)),
            Address::Log(index) => self.segment_of(index).copied().map(ScanRange::History),
            Address::Table(name, _) => {
                let segment = self
                    .history()
                    .get(name.first as usize)
                    .map(|segment| segment.table);
                segment
                    .into_iter()
                    .chain(self.other_tables())
                    .find(|table| table.name == name)
                    .map(ScanRange::Table)
            }
        }
    }

    /// In the checkpoint's tables. The log is not counted.
    pub fn stored_blocks(&self) -> u64 {
        let segments = self.history().iter().map(|segment| segment.table);
        segments
            .chain(self.manifest().into_iter().flat_map(tables_of))
            .map(|table| table.blocks())
            .sum()
    }

    fn history(&self) -> &[SegmentIndex] {
        self.manifest().map_or(&[], |manifest| &manifest.segments)
    }

    fn segment_of(&self, index: u64) -> Option<&SegmentIndex> {
        self.history().get(
            self.history()
                .partition_point(|segment| segment.end.blocks <= index),
        )
    }

    fn other_tables(&self) -> Vec<Table> {
        let whole = self.manifest().filter(|_| self.has_whole_checkpoint());
        let mut tables: Vec<Table> = whole.into_iter().flat_map(tables_of).collect();
        if let Some((segments, others)) = self.state_machine().map(StateMachine::tables) {
            tables.extend(
                segments
                    .iter()
                    .skip(self.segments() as usize)
                    .map(|segment| segment.table),
            );
            tables.extend(others);
        }
        tables.sort_by_key(|table| table.name);
        tables.dedup();
        tables
    }
}

/// Those of these blocks that are in the tail, committed, and on the disk.
fn tail_piece(log: &Log, indexes: Range<u64>) -> ScanRange {
    let indexes = indexes.start.max(log.tail().base())
        ..indexes.end.min(log.commit().min(log.flushed()).blocks);
    ScanRange::Tail(log.tail().known(indexes).collect())
}
