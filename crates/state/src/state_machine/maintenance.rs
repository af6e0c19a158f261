//! Background maintenance, which keeps memory bounded and restarts short: flushing segments,
//! compacting the index, and writing account tables and
//! checkpoints. This module decides which task comes next, and installs each result.
//!
//! *What* is written depends only on the log, and *when* is up to the replica: tasks may run at any
//! pace, and finish in any order. A running task never waits for another task. Instead, a task is
//! not handed out until all its inputs exist. A checkpoint is therefore two tasks: writing the
//! snapshot, which starts at once, and writing the manifest, which starts when everything that it
//! lists is on disk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use mendlog_base::{Head, Level, Position};
use mendlog_ledger::StoreSet;
use mendlog_store::{Geometry, Table, TableKind, TableName};

use super::account_table;
use super::snapshot::Scan;
use crate::catalog::Catalog;
use crate::client_table::Flush;
use crate::epoch::SegmentRow;
use crate::index::Run;
use crate::index::schedule::{self, Span};
use crate::manifest::{EpochRow, Listing};
use crate::open_segment::OpenSegment;
use crate::receipt_tree::{TreeQueue, TreeState};
use crate::work::{self, BoxedWork};
use crate::{ArchiveMarks, Epoch, Manifest, SegmentIndex, StateMachine};

/// How many segments may be flushed at the same time. Each needs memory for a sorted copy of its
/// keys.
const SEGMENTS_AT_ONCE: usize = 2;
/// A compaction whose output covers at least this many segments counts as large. The
/// filter that it builds takes more memory than an in-memory segment does.
const LARGE_COMPACTION: usize = 64;
/// The replica stops applying batches while this many snapshots are unwritten. Each unwritten
/// snapshot keeps in memory the old balances of the accounts that have changed since it began.
/// Snapshots can pile up because the checkpoint at the end of an epoch is never skipped.
const MAX_OPEN_SNAPSHOTS: usize = 4;
/// The replica stops applying batches while this many flushes of the client table are unwritten,
/// since each flush is held in memory.
const MAX_PENDING_FLUSHES: usize = 4;

/// The kinds of [`MaintenanceTask`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MaintenanceKind {
    /// Flushing a finished segment: either its table or its index run.
    SegmentIndex,
    /// A compaction, which merges several index runs into one.
    Compaction,
    /// Writing an account table.
    AccountTable,
    /// Writing the rows flushed from the in-memory client table, merged with the newest client
    /// tables on disk.
    ClientTable,
    /// Writing a checkpoint's snapshot or manifest.
    Checkpoint,
    /// Adding applied batches to the receipt tree. It neither reads nor writes the disk.
    ReceiptTree,
}

/// A piece of background work for the replica to run. It installs its own result in the state
/// machine.
pub struct MaintenanceTask {
    /// What the task does.
    pub kind: MaintenanceKind,
    /// The work itself. The task that completes a checkpoint returns the checkpoint's manifest,
    /// once every table that the manifest lists is durable. Other tasks return `None`.
    pub work: BoxedWork<Option<Manifest>>,
}

/// The scheduler's state: what has been written, and what is in progress.
pub(crate) struct Maintenance {
    pub catalog: Arc<Catalog>,
    /// The applied batches that have yet to be added to the receipt tree.
    pub tree: TreeQueue,
    geometry: Geometry,
    /// Index runs that a compaction has replaced, but that a checkpoint which is still being
    /// written may list.
    retired: Vec<Table>,
    /// How many flush tasks have been handed out. Each segment has two: one for its run and one for
    /// its table.
    flush_tasks_begun: u32,
    /// The tables and runs that have been written for segments that are not in the catalog yet, by
    /// segment number.
    flushed: BTreeMap<u32, FlushResults>,
    /// The output run of each compaction that is under way.
    compacting: Vec<Span>,
    /// The highest segment count at which a checkpoint would need no index run that is still
    /// unwritten. If this is below the number of written segments, a compaction is overdue.
    compacted_through: u32,
    /// The account tables that are on disk.
    account_tables: Vec<Table>,
    /// How many account tables the ledger has enough accounts to fill, written or not.
    pub account_tables_full: u32,
    /// Whether the next account table is being written.
    writing_account_table: bool,
    /// The segment count of the newest complete checkpoint.
    checkpointed: u32,
    /// How many epochs had left the ID window at the newest complete checkpoint.
    checkpointed_horizon_epochs: u32,
    /// The client tables that the newest complete checkpoint lists.
    checkpointed_clients: Vec<Table>,
    /// Whether the next client table is being written.
    is_writing_clients: bool,
    /// Whether the next runs of kept IDs are being written.
    is_writing_kept_ids: bool,
    /// The checkpoints in progress, oldest first. Only an end-of-epoch (base) checkpoint may begin
    /// while another checkpoint is in progress.
    checkpoints: VecDeque<PendingCheckpoint>,
    /// The next checkpoint to fall due is skipped if it is before this position. See
    /// [`StateMachine::skip_checkpoint_before`].
    skip_checkpoint_before: Position,
}

#[derive(Default)]
struct FlushResults {
    segment: Option<SegmentIndex>,
    run: Option<Run>,
}

/// A checkpoint in progress.
struct PendingCheckpoint {
    segments: u32,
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
    /// Whether the task that writes the manifest has been handed out.
    is_listing: bool,
    /// Whether this checkpoint is taking so long that the next one has already fallen due.
    late: bool,
}

impl StateMachine {
    /// Returns the next task that is ready, without blocking. Each task is handed out once. Call
    /// this until it returns `None`, after each batch and after each finished task.
    pub fn next_maintenance_task(&self) -> Option<MaintenanceTask> {
        let maintenance = &mut *self.0.maintenance.lock();
        self.tree_task(maintenance)
            .or_else(|| self.segment_task(maintenance))
            .or_else(|| self.account_table_task(maintenance))
            .or_else(|| self.client_table_task(maintenance))
            .or_else(|| self.checkpoint_task(maintenance))
            .or_else(|| self.compaction_task(maintenance))
            .or_else(|| self.kept_ids_task(maintenance))
    }

    /// Like [`next_maintenance_task`](Self::next_maintenance_task), but only for the task that hashes
    /// the receipt tree. Call this after [`request_tree_head`](Self::request_tree_head).
    pub fn next_tree_task(&self) -> Option<MaintenanceTask> {
        self.tree_task(&mut self.0.maintenance.lock())
    }

    /// Skips the next checkpoint if it falls due before `position`. This speeds up a replay of the
    /// log, which runs at half speed while a snapshot is being written. Only one checkpoint is
    /// skipped, so repeated crashes cannot make replays longer and longer.
    pub fn skip_checkpoint_before(&self, position: Position) {
        self.0.maintenance.lock().skip_checkpoint_before = position;
    }

    /// Returns how far behind maintenance is, in segments, without blocking. The result is 0 while
    /// the tasks keep up. At 1 or more, the replica speeds the tasks up. At 2 or more, the replica
    /// stops applying batches, which bounds memory (a write stall, in LSM terms). A maintenance
    /// task must therefore never wait for `apply`, or the two would deadlock.
    pub fn backlog(&self) -> usize {
        let maintenance = self.0.maintenance.lock();
        // An overdue compaction, account table or checkpoint raises the backlog to 1, which speeds
        // the tasks up. It never raises the backlog to 2, which would stop payments, because those
        // tasks hold little memory while they wait.
        let late = maintenance.compacted_through < maintenance.catalog.written()
            || maintenance.account_tables.len() + 1 < maintenance.account_tables_full as usize
            || maintenance
                .checkpoints
                .front()
                .is_some_and(|pending| pending.late);
        let open_snapshots = maintenance
            .checkpoints
            .iter()
            .filter(|pending| pending.snapshot.is_none())
            .count();
        let flushes = maintenance.catalog.clients.pending.len();
        let late = late || flushes > 1;
        let must_wait = open_snapshots >= MAX_OPEN_SNAPSHOTS || flushes >= MAX_PENDING_FLUSHES;
        let waiting = maintenance.catalog.finished().len().saturating_sub(1);
        let has_large_compaction = waiting > 0
            && maintenance
                .compacting
                .iter()
                .any(|output| output.len() >= LARGE_COMPACTION);
        (waiting + usize::from(has_large_compaction))
            .max(usize::from(late) + usize::from(must_wait))
    }

    /// Whether at least `blocks` applied blocks wait in memory to be added to the receipt tree. If
    /// so, a task for them is due or running, so applying may wait for it. This does not block.
    pub fn has_tree_backlog(&self, blocks: u64) -> bool {
        self.0.maintenance.lock().tree.has_backlog(blocks)
    }

    /// How many blocks of the open segment a log that ends at `head` leaves, if that is at most a
    /// quarter, and applying will stop at its end unless a flush finishes first. This does not block.
    pub fn blocks_before_stall(&self, head: Head) -> Option<u64> {
        let maintenance = self.0.maintenance.lock();
        let is_large = |output: &Span| output.len() >= LARGE_COMPACTION;
        let has_large_compaction = maintenance.compacting.iter().any(is_large);
        let unflushed = maintenance.catalog.finished().len();
        let open = maintenance.catalog.open();
        let used = head.blocks.saturating_sub(open.start.blocks);
        let size = self.segment_blocks(open);
        (unflushed + usize::from(has_large_compaction) >= 2 && used >= size * 3 / 4)
            .then(|| size.saturating_sub(used))
    }

    /// How many blocks fill the open segment. A ledger's first ones are short. This does not block.
    pub fn open_segment_blocks(&self) -> u64 {
        self.segment_blocks(self.0.maintenance.lock().catalog.open())
    }

    /// Returns the segments, and separately the runs, account tables and client tables, that are
    /// complete on disk and in use. This is for the scrubber, and does not block.
    pub fn tables(&self) -> (Vec<SegmentIndex>, Vec<Table>) {
        let maintenance = self.0.maintenance.lock();
        let segments = maintenance.catalog.segments.clone();
        let others = maintenance
            .runs()
            .chain(maintenance.catalog.kept_ids.all().map(Run::table))
            .chain(maintenance.account_tables.iter().copied())
            .chain(maintenance.catalog.clients.tables.iter().copied())
            .collect();
        drop(maintenance);
        (segments.to_vec(), others)
    }

    /// Returns whether a table is in use, being written, or still to be written, without blocking.
    /// The replica deletes a table if this returns false and none of the replica's checkpoints
    /// lists the table. Once this returns false for a name, it stays false.
    pub fn needs(&self, name: TableName) -> bool {
        let maintenance = self.0.maintenance.lock();
        match name.kind {
            TableKind::SegmentIndex | TableKind::Epoch | TableKind::AccountTable => true,
            TableKind::Run => maintenance.needs_run(name),
            TableKind::KeptIds => schedule::is_kept_run_needed(
                &(name.first..name.end),
                maintenance.checkpointed_horizon_epochs,
                maintenance.geometry,
            ),
            TableKind::Clients => {
                let mut listed = maintenance.checkpointed_clients.iter();
                name.end > maintenance.checkpointed || listed.any(|table| table.name == name)
            }
            TableKind::Snapshot | TableKind::Manifest => name.end >= maintenance.checkpointed,
        }
    }

    /// Returns a task that rewrites a lost account table from the accounts in memory, or `None` if
    /// no such table has been written.
    pub fn write_again(&self, account_table: TableName) -> Option<MaintenanceTask> {
        let is_written = self
            .0
            .maintenance
            .lock()
            .account_tables
            .iter()
            .any(|it| it.name == account_table);
        is_written.then(|| {
            self.task(
                MaintenanceKind::AccountTable,
                account_table::write(&self.0, account_table.first),
                |_, _| None,
            )
        })
    }

    /// Returns the task that hashes the next applied batches into the receipt tree. Returns `None`
    /// if too little is queued, or if such a task is already running.
    fn tree_task(&self, maintenance: &mut Maintenance) -> Option<MaintenanceTask> {
        let mut task = Some(maintenance.tree.next_task()?);
        let hashing = work::steps(move || Ok(task.take().map(|task| task.run())));
        Some(self.task(
            MaintenanceKind::ReceiptTree,
            hashing,
            |state_machine, hashed| {
                let mut maintenance = state_machine.0.maintenance.lock();
                for pending in &mut maintenance.checkpoints {
                    if let Some(tree) = hashed.ended.get(&pending.segments) {
                        pending.tree = Some(tree.clone());
                    }
                }
                maintenance.tree.finish(hashed);
                None
            },
        ))
    }

    /// Returns the next task for flushing a segment. A task waits for the disk at every step, so a
    /// single task at a time could not keep up with peak load. Each segment's table and index run
    /// are therefore separate tasks that run in parallel, and the next segment's tasks may start
    /// before they finish.
    fn segment_task(&self, maintenance: &mut Maintenance) -> Option<MaintenanceTask> {
        let number = maintenance.flush_tasks_begun / 2;
        let is_run = maintenance.flush_tasks_begun.is_multiple_of(2);
        if !is_run && !maintenance.tree.has_hashed(number) {
            return None;
        }
        let mut open_segments = maintenance.catalog.finished().iter().take(SEGMENTS_AT_ONCE);
        let open_segment = open_segments
            .find(|open_segment| open_segment.number == number)?
            .clone();
        maintenance.flush_tasks_begun += 1;
        Some(if is_run {
            let writing =
                self.lazily(move |state_machine| open_segment.write_run(&state_machine.0.store));
            self.task(
                MaintenanceKind::SegmentIndex,
                writing,
                move |state_machine, run| {
                    state_machine.record_flush(number, |flushed| flushed.run = Some(run))
                },
            )
        } else {
            let writing =
                self.lazily(|state_machine| open_segment.write_table(&state_machine.0.store));
            self.task(
                MaintenanceKind::SegmentIndex,
                writing,
                move |state_machine, segment| {
                    state_machine.record_flush(number, |flushed| flushed.segment = Some(segment))
                },
            )
        })
    }

    /// Records that one of a segment's two flush tasks has finished. A segment enters the catalog
    /// only when both its table and its run are written, and only after all earlier segments have
    /// entered.
    fn record_flush(&self, number: u32, put: impl FnOnce(&mut FlushResults)) -> Option<Manifest> {
        put(self.0.maintenance.lock().flushed.entry(number).or_default());
        loop {
            let (segment, run) = self.0.maintenance.lock().take_next_segment()?;
            let catalog = self.catalog();
            // Drop pruned segments from the catalog, provided that they can be found through an
            // epoch's table.
            let listed = catalog.epochs.last().map_or(0, |epoch| epoch.span().end);
            let kept = catalog.segments_in(self.0.store.floor().segments.min(listed)..u32::MAX);
            let segments = kept.iter().copied().chain([segment]).collect();
            let _old = self.0.maintenance.lock().revise_catalog(|catalog| {
                catalog.segments = segments;
                catalog.runs.push(run);
                catalog.open_segments.remove(0);
                catalog.drop_forgotten_runs();
            });
        }
    }

    fn compaction_task(&self, maintenance: &mut Maintenance) -> Option<MaintenanceTask> {
        let (output, inputs) = maintenance.next_compaction()?;
        maintenance.compacting.push(output);
        let compacting = self.lazily(|state_machine| Run::compact(&state_machine.0.store, inputs));
        Some(self.task(
            MaintenanceKind::Compaction,
            compacting,
            |state_machine, compacted| {
                let mut maintenance = state_machine.0.maintenance.lock();
                let span = compacted.segments();
                maintenance.compacting.retain(|other| *other != span);
                let place = |segment| {
                    maintenance
                        .catalog
                        .runs
                        .partition_point(|run| run.segments().start < segment)
                };
                let inputs = place(span.start)..place(span.end);
                let retiring: Vec<Table> = maintenance.catalog.runs[inputs.clone()]
                    .iter()
                    .map(Run::table)
                    .collect();
                maintenance.retired.extend(retiring);
                let _old = maintenance
                    .revise_catalog(|catalog| drop(catalog.runs.splice(inputs, [compacted])));
                drop(maintenance);
                None
            },
        ))
    }

    /// Returns the task that copies undated IDs out of epochs that leave the ID window. Only one
    /// runs at a time, since each one's output is an input of the next.
    fn kept_ids_task(&self, maintenance: &mut Maintenance) -> Option<MaintenanceTask> {
        let catalog = &maintenance.catalog;
        let horizon = catalog.horizon_epochs;
        if maintenance.is_writing_kept_ids || horizon == 0 {
            return None;
        }
        // Copying reads an epoch's whole run. So work one epoch ahead of the horizon, and the next
        // checkpoint after it moves need not wait.
        let (written, _) = catalog.kept_ids.at_most(u32::MAX);
        let of_checkpoints = maintenance.checkpoints.iter().map(|it| it.horizon_epochs);
        let mut wanted = of_checkpoints.chain([horizon, horizon + 1]);
        let epochs = wanted.find(|&epochs| epochs > written)?;
        let writing = catalog
            .kept_ids
            .write(&self.0.store, epochs, &catalog.runs)?;
        maintenance.is_writing_kept_ids = true;
        let install = move |state_machine: &Self, runs| {
            let mut maintenance = state_machine.0.maintenance.lock();
            maintenance.is_writing_kept_ids = false;
            maintenance.revise_catalog(|catalog| catalog.kept_ids.insert(epochs, runs));
            None
        };
        Some(self.task(MaintenanceKind::Compaction, writing, install))
    }

    fn account_table_task(&self, maintenance: &mut Maintenance) -> Option<MaintenanceTask> {
        let number = maintenance.account_tables.len() as u32;
        if number >= maintenance.account_tables_full
            || std::mem::replace(&mut maintenance.writing_account_table, true)
        {
            return None;
        }
        Some(self.task(
            MaintenanceKind::AccountTable,
            account_table::write(&self.0, number),
            |state_machine, account_table| {
                let mut maintenance = state_machine.0.maintenance.lock();
                maintenance.account_tables.push(account_table);
                maintenance.writing_account_table = false;
                None
            },
        ))
    }

    /// Returns the task that writes the next client table. Only one runs at a time, since each
    /// table may be an input of the next.
    fn client_table_task(&self, maintenance: &mut Maintenance) -> Option<MaintenanceTask> {
        if maintenance.is_writing_clients {
            return None;
        }
        let writing = maintenance.catalog.clients.write_next(&self.0.store)?;
        maintenance.is_writing_clients = true;
        let install = |state_machine: &Self, table| {
            let mut maintenance = state_machine.0.maintenance.lock();
            maintenance.is_writing_clients = false;
            maintenance.revise_catalog(|catalog| catalog.clients.install(table));
            maintenance.note_client_tables();
            None
        };
        Some(self.task(MaintenanceKind::ClientTable, writing, install))
    }

    /// Returns the next checkpoint task. A snapshot can be written as soon as its checkpoint
    /// begins. Manifests are written in order, since each manifest refers to the final checkpoints
    /// of all earlier epochs.
    fn checkpoint_task(&self, maintenance: &mut Maintenance) -> Option<MaintenanceTask> {
        if let Some((segments, scan)) = maintenance
            .checkpoints
            .iter_mut()
            .find_map(|it| Some((it.segments, it.scan.take()?)))
        {
            return Some(self.snapshot_task(segments, scan));
        }
        let pending = maintenance
            .checkpoints
            .front()
            .filter(|pending| !pending.is_listing)?;
        let segments = pending.segments;
        let snapshot = pending.snapshot?;
        // The manifest can be written only when all its index runs exist. That includes the runs of
        // epochs that have left the ID window, because the manifest names each epoch's run.
        let geometry = maintenance.geometry;
        let mut runs =
            schedule::runs_after(maintenance.checkpointed_horizon_epochs, segments, geometry)
                .iter()
                .map(|span| maintenance.run(span))
                .collect::<Option<Vec<_>>>()?;
        runs.retain(|run| run.name.first / geometry.epoch_segments() >= pending.horizon_epochs);
        let (copied, kept_ids) = maintenance.catalog.kept_ids.at_most(pending.horizon_epochs);
        if copied < pending.horizon_epochs {
            return None;
        }
        let kept_ids = kept_ids.iter().map(Run::table).collect();
        let client_tables = pending.client_tables.clone()?;
        let account_tables = maintenance
            .account_tables
            .get(..pending.account_tables as usize)?
            .to_vec();
        let pending = maintenance.checkpoints.front_mut()?;
        pending.is_listing = true;
        let listing = Listing {
            level: pending.level,
            epochs: Vec::new(),
            segments: Vec::new(),
            runs,
            kept_ids,
            account_tables,
            client_tables,
            snapshot,
            archive: pending.archive,
            stores: pending.stores.clone(),
            tree: pending.tree.take(),
        };
        Some(self.manifest_task(segments, listing))
    }

    fn snapshot_task(&self, segments: u32, scan: Scan) -> MaintenanceTask {
        self.task(
            MaintenanceKind::Checkpoint,
            scan.write(&self.0.store, segments),
            move |state_machine, snapshot| {
                state_machine
                    .0
                    .maintenance
                    .lock()
                    .checkpoints
                    .iter_mut()
                    .find(|it| it.segments == segments)?
                    .snapshot = Some(snapshot);
                None
            },
        )
    }

    fn manifest_task(&self, count: u32, listing: Listing) -> MaintenanceTask {
        let writing =
            self.lazily(move |state_machine| state_machine.write_manifest(count, listing));
        self.task(
            MaintenanceKind::Checkpoint,
            writing,
            move |state_machine, mut manifest| {
                let mut maintenance = state_machine.0.maintenance.lock();
                maintenance.checkpoints.pop_front();
                maintenance.checkpointed = count;
                let horizon = manifest.horizon_epochs(maintenance.geometry);
                maintenance.checkpointed_horizon_epochs = horizon;
                let _old = maintenance.revise_catalog(|it| it.kept_ids.drop_before(horizon));
                maintenance.checkpointed_clients = manifest.client_tables.clone();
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
                maintenance.retired = maintenance
                    .retired
                    .iter()
                    .copied()
                    .filter(|run| maintenance.needs_run(run.name))
                    .collect();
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
        let store = self.0.store.clone();
        let catalog = self.catalog();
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

    /// Wraps `work` as a task that passes its result to `install` when it finishes.
    fn task<T: 'static>(
        &self,
        kind: MaintenanceKind,
        work: BoxedWork<T>,
        install: impl FnOnce(&Self, T) -> Option<Manifest> + Send + 'static,
    ) -> MaintenanceTask {
        let state_machine = self.clone();
        MaintenanceTask {
            kind,
            work: work::map(work, move |result| install(&state_machine, result)),
        }
    }

    /// Defers `set_up` to the work's first step, so that it runs on a job's thread and not on the
    /// caller's.
    pub(crate) fn lazily<T: 'static>(
        &self,
        set_up: impl FnOnce(&Self) -> BoxedWork<T> + Send + 'static,
    ) -> BoxedWork<T> {
        let state_machine = self.clone();
        work::lazily(move || set_up(&state_machine))
    }
}

impl Maintenance {
    /// Creates the scheduler for a state machine that is at a checkpoint, or at the start of the
    /// log.
    pub fn new(
        geometry: Geometry,
        catalog: Catalog,
        account_tables: Vec<Table>,
        tree: Option<TreeState>,
    ) -> Self {
        Self {
            tree: TreeQueue::new(tree, catalog.written()),
            checkpointed: catalog.written(),
            checkpointed_horizon_epochs: catalog.horizon_epochs,
            checkpointed_clients: catalog.clients.tables.clone(),
            is_writing_clients: false,
            is_writing_kept_ids: false,
            compacted_through: catalog.written(),
            flush_tasks_begun: 2 * catalog.written(),
            catalog: Arc::new(catalog),
            geometry,
            retired: Vec::new(),
            flushed: BTreeMap::new(),
            compacting: Vec::new(),
            account_tables_full: account_tables.len() as u32,
            account_tables,
            writing_account_table: false,
            checkpoints: VecDeque::new(),
            skip_checkpoint_before: Position(0),
        }
    }

    /// Decides whether to begin a checkpoint that has fallen due. A checkpoint that ends an epoch
    /// (`is_base`) always begins. Any other is skipped if an earlier checkpoint is unfinished, or
    /// if [`StateMachine::skip_checkpoint_before`] applies.
    pub fn admit_checkpoint(&mut self, position: Position, is_base: bool) -> bool {
        let is_replaying = position < std::mem::take(&mut self.skip_checkpoint_before);
        self.checkpoints
            .iter_mut()
            .for_each(|pending| pending.late = true);
        is_base || self.checkpoints.is_empty() && !is_replaying
    }

    /// Finishes the open segment, and opens `next`. `scan` is given if a checkpoint begins here.
    pub fn begin_segment(
        &mut self,
        next: OpenSegment,
        scan: Option<Scan>,
        archive: ArchiveMarks,
        stores: Arc<StoreSet>,
        level: Level,
    ) {
        if scan.is_some() {
            self.checkpoints.push_back(PendingCheckpoint {
                segments: next.number,
                account_tables: self.account_tables_full,
                archive,
                stores,
                level,
                horizon_epochs: self.catalog.horizon_epochs,
                client_tables: None,
                tree: None,
                scan,
                snapshot: None,

                is_listing: false,
                late: false,
            });
        }
        self.tree.end_segment(next.number - 1);
        self.note_client_tables();
        self.revise_catalog(|catalog| catalog.open_segments.push(Arc::new(next)));
    }

    /// Moves the start of the ID window to the end of the first `epochs` epochs. The index runs of
    /// those epochs are dropped later, when the next segment has been written, so that `apply` does
    /// not spend time freeing their memory.
    pub fn move_horizon(&mut self, epochs: u32) {
        self.revise_catalog(|catalog| catalog.horizon_epochs = epochs);
    }

    /// Queues the rows from a flush of the in-memory client table, to be written to disk.
    pub fn add_client_flush(&mut self, flush: Flush) {
        self.revise_catalog(|catalog| catalog.clients.pending.push_back(Arc::new(flush)));
    }

    /// Gives the current list of client tables to each checkpoint in progress that does not have
    /// its list yet, once every flush of the client table that the checkpoint covers has been
    /// written.
    fn note_client_tables(&mut self) {
        let clients = &self.catalog.clients;
        let next_flush = clients.pending.front().map(|flush| flush.segments);
        for pending in &mut self.checkpoints {
            if next_flush.is_none_or(|segments| segments > pending.segments) {
                pending
                    .client_tables
                    .get_or_insert_with(|| clients.tables.clone());
            }
        }
    }

    /// Takes the oldest in-memory segment's table and run, if both are written. The next segment's
    /// cannot be taken until the caller has added this segment to the catalog.
    fn take_next_segment(&mut self) -> Option<(SegmentIndex, Run)> {
        let number = self.catalog.written();
        let flushed = self.flushed.get(&number)?;
        let whole = flushed.segment.zip(flushed.run.clone())?;
        self.flushed.remove(&number);
        Some(whole)
    }

    /// Replaces the catalog with a changed copy. Returns the old one, for the caller to drop after
    /// unlocking, because freeing a segment's memory takes a while.
    fn revise_catalog(&mut self, change: impl FnOnce(&mut Catalog)) -> Arc<Catalog> {
        let mut catalog = Catalog::clone(&self.catalog);
        change(&mut catalog);
        catalog.note_compacted_epochs();
        catalog.note_uncopied();
        let old = std::mem::replace(&mut self.catalog, Arc::new(catalog));
        while self.has_runs_for(self.compacted_through + 1) {
            self.compacted_through += 1;
        }
        old
    }

    /// Chooses the next compaction. Compactions of different sizes may run at the same time, but
    /// only one of each size, so that a long compaction does not delay short compactions.
    fn next_compaction(&self) -> Option<(Span, Vec<Run>)> {
        // Check the schedule for every segment count since `compacted_through`, not only the
        // current count. An overdue compaction no longer appears in the schedule for the current
        // count.
        let live = |span: &Span| {
            self.catalog
                .runs
                .iter()
                .find(|run| run.segments() == *span)
                .cloned()
        };
        (self.compacted_through..=self.catalog.written())
            .flat_map(|segments| schedule::compactions(segments, self.geometry))
            .filter(|compaction| {
                self.compacting
                    .iter()
                    .all(|other| other.len() != compaction.output.len())
            })
            .find_map(|compaction| {
                Some((
                    compaction.output,
                    compaction.inputs.iter().map(live).collect::<Option<_>>()?,
                ))
            })
    }

    /// Whether every run has been written that a checkpoint of the first `segments` segments would
    /// list.
    fn has_runs_for(&self, segments: u32) -> bool {
        schedule::runs_after(self.checkpointed_horizon_epochs, segments, self.geometry)
            .iter()
            .all(|span| self.run(span).is_some())
    }

    fn runs(&self) -> impl Iterator<Item = Table> {
        self.catalog
            .runs
            .iter()
            .map(Run::table)
            .chain(self.retired.iter().copied())
    }

    fn run(&self, span: &Span) -> Option<Table> {
        let of_epoch = self
            .catalog
            .epoch_run(span.start / self.geometry.epoch_segments());
        self.runs()
            .chain(of_epoch)
            .find(|run| (run.name.first..run.name.end) == *span)
    }

    fn needs_run(&self, name: TableName) -> bool {
        name.first / self.geometry.epoch_segments() >= self.checkpointed_horizon_epochs
            && schedule::is_needed(&(name.first..name.end), self.checkpointed, self.geometry)
    }
}
