//! Writes checkpoints.
//!
//! A checkpoint is two tasks: writing the snapshot, which starts at once, and writing the manifest,
//! which starts when everything that it lists is on disk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::StoreSet;
use mendlog_store::Table;

use super::super::snapshot::Scan;
use super::{Maintainer, Maintenance, MaintenanceKind, MaintenanceTask};
use crate::epoch::SegmentRow;
use crate::index::schedule;
use crate::manifest::{EpochRow, Listing};
use crate::open_segment::OpenSegment;
use crate::receipt_tree::TreeState;
use crate::snapshot::Snapshot;
use crate::work::{self, BoxedWork};
use crate::{ArchiveMarks, Epoch, Manifest};

/// Below level 4, the replica stops applying batches while this many snapshots are unwritten. Each
/// keeps in memory the old balances of the accounts that have changed since it began. They can pile
/// up because the checkpoint at the end of an epoch is never skipped.
const MAX_OPEN_SCANS: usize = 4;
/// The same from level 4, when each keeps only its packed changes. This bounds a restart's replay.
const MAX_UNWRITTEN_SNAPSHOTS: usize = 5;

/// How the next snapshot will be made.
pub(crate) enum Capture {
    /// By a scan of the whole state, below level 4.
    Scan(Scan),
    /// From each segment's changes. These are the last one's, and a checkpoint begins only with a cut.
    Changes(super::Unpacked, Option<Box<super::Cut>>),
}

/// The checkpoints that are under way.
#[derive(Default)]
pub(super) struct Checkpoints {
    /// The checkpoints in progress, oldest first. Below level 4, only an end-of-epoch (base)
    /// checkpoint may begin while another is in progress.
    pending: VecDeque<PendingCheckpoint>,
    /// The next checkpoint to fall due is skipped if it is before this position. See
    /// [`Maintainer::skip_checkpoint_before`].
    skip_before: Position,
}

/// A checkpoint in progress.
struct PendingCheckpoint {
    segments: u32,
    /// The time of its last entry.
    time: Timestamp,
    account_tables: u32,
    archive: ArchiveMarks,
    stores: Arc<StoreSet>,
    level: Level,
    /// How many epochs had left the ID window at this checkpoint.
    horizon_epochs: u32,
    /// The client tables that the manifest will list. `None` until every flush of the client table
    /// up to this checkpoint has been written.
    client_tables: Option<Vec<Table>>,
    /// The receipt tree at this checkpoint. It is set when the last segment has been hashed, which is
    /// before that segment is flushed. It stays `None` if the tree has not begun.
    tree: Option<TreeState>,
    /// The consistent view of the state that the snapshot is written from. `None` once the task
    /// that writes the snapshot has been handed out.
    scan: Option<Scan>,
    /// The snapshot's table, once it is on disk. The manifest can be written when the segments,
    /// runs and account tables that it lists are on disk too.
    snapshot: Option<Table>,
    /// See [`Listing::parts`].
    parts: (Vec<Table>, u64),
    /// Whether the task that writes the manifest has been handed out.
    is_listing: bool,
    /// Whether this checkpoint is taking so long that the next one has already fallen due.
    late: bool,
}

impl Checkpoints {
    /// Whether a checkpoint is taking so long that the next one has fallen due.
    pub fn is_overdue(&self) -> bool {
        self.pending.front().is_some_and(|pending| pending.late)
    }

    /// Whether so many snapshots are unwritten that applying must wait.
    pub fn is_full(&self) -> bool {
        let unwritten = self.pending.iter().filter(|it| it.snapshot.is_none());
        let scans = unwritten.clone().filter(|it| it.level < Level::V4);
        scans.count() >= MAX_OPEN_SCANS || unwritten.count() >= MAX_UNWRITTEN_SNAPSHOTS
    }

    /// Gives the checkpoint after `segments` segments its snapshot, which is on disk.
    pub fn note_snapshot(&mut self, segments: u32, snapshot: &Snapshot) {
        let pending = self.pending.iter_mut().find(|it| it.segments == segments);
        let pending = pending.expect("a checkpoint waits for its snapshot");
        let mut tables = snapshot.tables.clone();
        pending.snapshot = tables.pop();
        pending.parts = (tables, snapshot.directory_offset);
    }

    /// When the oldest checkpoint in progress fell due.
    pub fn oldest_due(&self) -> Option<Timestamp> {
        self.pending.front().map(|pending| pending.time)
    }

    /// How many segments that checkpoint covers.
    pub fn oldest_segments(&self) -> Option<u32> {
        self.pending.front().map(|pending| pending.segments)
    }

    /// Gives each checkpoint its receipt tree, if `ended` has it. The keys are segment counts.
    pub fn note_trees(&mut self, ended: &BTreeMap<u32, TreeState>) {
        for pending in &mut self.pending {
            if let Some(tree) = ended.get(&pending.segments) {
                pending.tree = Some(tree.clone());
            }
        }
    }
}

impl Maintainer {
    /// Skips the next checkpoint if it falls due before `position`, below level 4. This speeds up a
    /// replay of the log, which runs at half speed during a scan. Only one checkpoint is
    /// skipped, so repeated crashes cannot make replays longer and longer.
    pub fn skip_checkpoint_before(&self, position: Position) {
        self.shared.maintenance.lock().checkpoints.skip_before = position;
    }

    /// Returns the next checkpoint task. A snapshot can be written as soon as its checkpoint
    /// begins. Manifests are written in order, since each manifest refers to the final checkpoints
    /// of all earlier epochs.
    pub(super) fn checkpoint_task(&self, maintenance: &mut Maintenance) -> Option<MaintenanceTask> {
        if let Some((segments, scan)) = maintenance
            .checkpoints
            .pending
            .iter_mut()
            .find_map(|it| Some((it.segments, it.scan.take()?)))
        {
            return Some(self.scan_task(segments, scan));
        }
        let pending = maintenance
            .checkpoints
            .pending
            .front()
            .filter(|pending| !pending.is_listing)?;
        let segments = pending.segments;
        let snapshot = pending.snapshot?;
        let index = maintenance.index_tables(segments, pending.horizon_epochs)?;
        let client_tables = pending.client_tables.clone()?;
        let account_tables = maintenance
            .tables
            .account_tables
            .get(..pending.account_tables as usize)?
            .to_vec();
        let pending = maintenance.checkpoints.pending.front_mut()?;
        pending.is_listing = true;
        let listing = Listing {
            level: pending.level,
            epochs: Vec::new(),
            segments: Vec::new(),
            runs: index.runs,
            kept_ids: index.kept_ids,
            key_tables: index.key_tables,
            account_tables,
            client_tables,
            snapshot,
            parts: std::mem::take(&mut pending.parts),
            archive: pending.archive,
            stores: pending.stores.clone(),
            tree: pending.tree.take(),
        };
        Some(self.manifest_task(segments, listing))
    }

    fn scan_task(&self, segments: u32, scan: Scan) -> MaintenanceTask {
        self.task(
            MaintenanceKind::Checkpoint,
            scan.write(&self.shared.store, segments),
            move |maintainer, snapshot| {
                maintainer
                    .shared
                    .maintenance
                    .lock()
                    .checkpoints
                    .pending
                    .iter_mut()
                    .find(|it| it.segments == segments)?
                    .snapshot = Some(snapshot);
                None
            },
        )
    }

    fn manifest_task(&self, count: u32, listing: Listing) -> MaintenanceTask {
        let writing = self.lazily(move |maintainer| maintainer.write_manifest(count, listing));
        self.task(
            MaintenanceKind::Checkpoint,
            writing,
            move |maintainer, mut manifest| {
                let mut maintenance = maintainer.shared.maintenance.lock();
                maintenance.checkpoints.pending.pop_front();
                maintenance.checkpointed.segments = count;
                let horizon = manifest.horizon_epochs(maintenance.geometry);
                maintenance.checkpointed.horizon_epochs = horizon;
                let _old = maintenance.revise_catalog(|it| it.kept_ids.forget_retired(horizon));
                maintenance.checkpointed.client_tables = manifest.client_tables.clone();
                maintenance.checkpointed.snapshots = manifest.snapshots().collect();
                if manifest.epochs.len() > maintenance.catalog.epochs.len() {
                    let epochs = maintenance
                        .catalog
                        .epochs
                        .iter()
                        .chain(manifest.epochs.last())
                        .copied()
                        .collect();
                    maintenance.revise_catalog(|catalog| catalog.epochs = epochs);
                }
                maintenance.forget_retired_runs();
                let catalog = maintenance.catalog.clone();
                drop(maintenance);
                manifest.segments = catalog.segments_in(0..count).to_vec();
                Some(manifest)
            },
        )
    }

    /// Adds the epochs and segments to a manifest's listing, and writes the manifest. If the
    /// checkpoint ends an epoch, the epoch's table of segments is written first.
    fn write_manifest(&self, count: u32, mut listing: Listing) -> BoxedWork<Manifest> {
        let store = self.shared.store.clone();
        let catalog = self.shared.catalog();
        let geometry = store.geometry();
        // List an epoch's single compacted run only from the point at which the compaction schedule
        // calls for it, even if this replica finished the run earlier. Replicas finish compactions
        // at different times, and their manifests must be identical.
        let row = |epoch: &Epoch| EpochRow {
            end: epoch.end,
            table: epoch.table,
            base: Some(epoch.base.manifest),
            run: epoch
                .run
                .filter(|_| schedule::is_listed(&epoch.span(), count, geometry)),
        };
        listing.epochs = catalog.epochs.iter().map(row).collect();
        let number = catalog.epochs.len() as u32;
        let segments = catalog.segments_in(number * geometry.epoch_segments()..count);
        if segments.len() < geometry.epoch_segments() as usize {
            listing.segments = segments.iter().map(SegmentRow::of).collect();
            return listing.write(&store, count);
        }
        let end = segments[segments.len() - 1].end;
        work::then(Epoch::write_table(&store, number, segments), move |table| {
            listing.epochs.push(EpochRow {
                end,
                table,
                base: None,
                run: None,
            });
            listing.write(&store, count)
        })
    }
}

impl Maintenance {
    /// Decides whether to begin a checkpoint that has fallen due. One that `is_required`
    /// always begins. Any other is skipped if an earlier checkpoint is unfinished, or
    /// if [`Maintainer::skip_checkpoint_before`] applies.
    pub fn admit_checkpoint(&mut self, position: Position, is_required: bool) -> bool {
        let is_replaying = position < std::mem::take(&mut self.checkpoints.skip_before);
        self.checkpoints
            .pending
            .iter_mut()
            .for_each(|pending| pending.late = true);
        is_required || self.checkpoints.pending.is_empty() && !is_replaying
    }

    /// Finishes the open segment, and opens `next`. `capture` is given if a checkpoint begins here.
    pub fn begin_segment(
        &mut self,
        next: OpenSegment,
        capture: Option<Capture>,
        archive: ArchiveMarks,
        stores: Arc<StoreSet>,
        level: Level,
    ) {
        // A cut and its checkpoint must appear together. Other threads could otherwise write the
        // snapshot first, and find no checkpoint for it.
        let (begins, scan) = match capture {
            None => (false, None),
            Some(Capture::Scan(scan)) => (true, Some(scan)),
            Some(Capture::Changes(changes, cut)) => {
                let begins = cut.is_some();
                self.snapshots.add(next.number, changes, cut.map(|it| *it));
                (begins, None)
            }
        };
        self.kept_ids.has_archive |= archive.archived_epochs > 0;
        if begins {
            self.checkpoints.pending.push_back(PendingCheckpoint {
                segments: next.number,
                time: next.start.time,
                account_tables: self.tables.account_tables_full,
                archive,
                stores,
                level,
                horizon_epochs: self.catalog.horizon_epochs,
                client_tables: None,
                tree: None,
                scan,
                snapshot: None,
                parts: Default::default(),
                is_listing: false,
                late: false,
            });
        }
        self.catalog.open().finish(level);
        self.tree.end_segment(next.number - 1);
        self.note_client_tables();
        self.revise_catalog(|catalog| catalog.open_segments.push(Arc::new(next)));
    }

    /// Gives the current list of client tables to each checkpoint in progress that does not have
    /// its list yet, once every flush of the client table that the checkpoint covers has been
    /// written.
    pub(super) fn note_client_tables(&mut self) {
        let clients = &self.catalog.clients;
        let next_flush = clients.pending.front().map(|flush| flush.segments);
        for pending in &mut self.checkpoints.pending {
            if next_flush.is_none_or(|segments| segments > pending.segments) {
                pending
                    .client_tables
                    .get_or_insert_with(|| clients.tables.clone());
            }
        }
    }
}
