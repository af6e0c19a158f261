//! Background maintenance, which keeps memory bounded and restarts short: flushing segments,
//! compacting the index, and writing account tables and checkpoints. The [`Maintainer`] decides
//! which task comes next, and installs each result.
//!
//! *What* is written depends only on the log, and *when* is up to the replica: tasks may run at any
//! pace, and finish in any order. A running task never waits for another task. Instead, a task is
//! not handed out until all its inputs exist.

mod checkpoint;
mod deadlines;
mod index;
mod kept_ids;
mod segments;
mod snapshots;
mod tables;

use std::sync::Arc;
use std::time::Duration;

use mendlog_base::Head;
use mendlog_store::{Geometry, Table, TableKind, TableName};

pub(super) use self::checkpoint::Capture;
use self::checkpoint::Checkpoints;
pub use self::deadlines::Deadline;
use self::index::IndexWork;
use self::kept_ids::KeptIdsWork;
use self::segments::Flushes;
use self::snapshots::Snapshots;
pub(super) use self::snapshots::{Cut, Unpacked};
use self::tables::TableWork;
use super::Shared;
use crate::catalog::Catalog;
use crate::receipt_tree::{TreeQueue, TreeState};
use crate::snapshot::Snapshot;
use crate::work::{self, BoxedWork};
use crate::{Manifest, SegmentIndex, StateMachine};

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
    /// Sorting and encoding a segment's changes for a snapshot. It neither reads nor writes the disk.
    Packing,
    /// Adding applied batches to the receipt tree. It neither reads nor writes the disk.
    ReceiptTree,
}

/// A piece of background work for the replica to run. It installs its own result in the state
/// machine.
pub struct MaintenanceTask {
    /// What the task does.
    pub kind: MaintenanceKind,
    /// How large it is and when it is due, if that is known.
    pub deadline: Option<Deadline>,
    /// The work itself. The task that completes a checkpoint returns the checkpoint's manifest,
    /// once every table that the manifest lists is durable. Other tasks return `None`.
    pub work: BoxedWork<Option<Manifest>>,
}

/// The handle that gives out a state machine's background tasks.
pub struct Maintainer {
    pub(super) shared: Arc<Shared>,
}

/// The scheduler's state: what has been written, and what is in progress.
pub(crate) struct Maintenance {
    pub catalog: Arc<Catalog>,
    /// The applied batches that have yet to be added to the receipt tree.
    pub tree: TreeQueue,
    geometry: Geometry,
    flushes: Flushes,
    index: IndexWork,
    kept_ids: KeptIdsWork,
    tables: TableWork,
    pub snapshots: Snapshots,
    checkpoints: Checkpoints,
    checkpointed: Checkpointed,
}

/// The newest complete checkpoint.
struct Checkpointed {
    segments: u32,
    /// How many epochs had left the ID window.
    horizon_epochs: u32,
    client_tables: Vec<Table>,
    snapshots: Vec<Table>,
}

impl Maintainer {
    /// Returns the next task that is ready, without blocking. Each task is handed out once. Call
    /// this until it returns `None`, after each batch and after each finished task.
    pub fn next_task(&self) -> Option<MaintenanceTask> {
        let maintenance = &mut *self.shared.maintenance.lock();
        self.tree_task(maintenance)
            .or_else(|| self.segment_task(maintenance))
            .or_else(|| self.account_table_task(maintenance))
            .or_else(|| self.client_table_task(maintenance))
            .or_else(|| self.packing_task(maintenance))
            .or_else(|| self.snapshot_task(maintenance))
            // This notes the epochs that have nothing to copy, for which a checkpoint may be waiting.
            .or_else(|| self.copying_task(maintenance))
            .or_else(|| self.checkpoint_task(maintenance))
            .or_else(|| self.compaction_task(maintenance))
            .or_else(|| self.merging_task(maintenance))
    }

    /// Like [`next_task`](Self::next_task), but only for the task that hashes
    /// the receipt tree. Call this after [`request_tree_head`](StateMachine::request_tree_head).
    pub fn next_tree_task(&self) -> Option<MaintenanceTask> {
        self.tree_task(&mut self.shared.maintenance.lock())
    }

    /// Returns the task that hashes the next applied batches into the receipt tree. Returns `None`
    /// if too little is queued, or if such a task is already running.
    fn tree_task(&self, maintenance: &mut Maintenance) -> Option<MaintenanceTask> {
        let mut task = Some(maintenance.tree.next_task()?);
        let hashing = work::steps(move || Ok(task.take().map(|task| task.run())));
        Some(self.task(
            MaintenanceKind::ReceiptTree,
            hashing,
            |maintainer, hashed| {
                let mut maintenance = maintainer.shared.maintenance.lock();
                let ended = maintenance.tree.finish(hashed);
                maintenance.checkpoints.note_trees(&ended);
                None
            },
        ))
    }

    /// Wraps `work` as a task that passes its result to `install` when it finishes.
    fn task<T: 'static>(
        &self,
        kind: MaintenanceKind,
        work: BoxedWork<T>,
        install: impl FnOnce(&Self, T) -> Option<Manifest> + Send + 'static,
    ) -> MaintenanceTask {
        let maintainer = self.for_task();
        MaintenanceTask {
            kind,
            deadline: None,
            work: work::map(work, move |result| install(&maintainer, result)),
        }
    }

    /// Defers `set_up` to the work's first step, so that it runs on a job's thread and not on the
    /// caller's.
    fn lazily<T: 'static>(
        &self,
        set_up: impl FnOnce(&Self) -> BoxedWork<T> + Send + 'static,
    ) -> BoxedWork<T> {
        let maintainer = self.for_task();
        work::lazily(move || set_up(&maintainer))
    }

    /// A copy of this handle, for a task to install its result with.
    fn for_task(&self) -> Self {
        Self {
            shared: self.shared.clone(),
        }
    }
}

impl StateMachine {
    /// Returns how far behind maintenance is, in segments, without blocking. The result is 0 while
    /// the tasks keep up. At 1 or more, the replica speeds the tasks up. At 2 or more, the replica
    /// stops applying batches, which bounds memory (a write stall, in LSM terms). A maintenance
    /// task must therefore never wait for `apply`, or the two would deadlock.
    pub fn backlog(&self) -> usize {
        let maintenance = self.shared.maintenance.lock();
        // An overdue compaction, account table or checkpoint raises the backlog to 1, which speeds
        // the tasks up. It never raises the backlog to 2, which would stop payments, because those
        // tasks hold little memory while they wait.
        let late = maintenance.is_compaction_overdue()
            || maintenance.tables.is_overdue()
            || maintenance.checkpoints.is_overdue();
        let flushes = maintenance.catalog.clients.pending.len();
        let late = late || flushes > 1;
        let must_wait = maintenance.checkpoints.is_full() || flushes >= MAX_PENDING_FLUSHES;
        let waiting = maintenance.catalog.finished().len().saturating_sub(1);
        let has_large_compaction = waiting > 0 && maintenance.has_large_compaction();
        (waiting + usize::from(has_large_compaction))
            .max(usize::from(late) + usize::from(must_wait))
    }

    /// For how long, by the log's time, the oldest unfinished checkpoint has been due. It is zero if
    /// there is none. This does not block.
    pub fn checkpoint_delay(&self) -> Duration {
        let maintenance = self.shared.maintenance.lock();
        let due = maintenance.checkpoints.oldest_due();
        due.map_or(Duration::ZERO, |it| {
            maintenance.catalog.open().end().time - it
        })
    }

    /// Whether at least `blocks` applied blocks wait in memory to be added to the receipt tree. If
    /// so, a task for them is due or running, so applying may wait for it. This does not block.
    pub fn has_tree_backlog(&self, blocks: u64) -> bool {
        self.shared.maintenance.lock().tree.has_backlog(blocks)
    }

    /// How many blocks of the open segment a log that ends at `head` leaves, if that is at most a
    /// quarter, and applying will stop at its end unless a flush finishes first. This does not block.
    pub fn blocks_before_stall(&self, head: Head) -> Option<u64> {
        let maintenance = self.shared.maintenance.lock();
        let has_large_compaction = maintenance.has_large_compaction();
        let unflushed = maintenance.catalog.finished().len();
        let open = maintenance.catalog.open();
        let used = head.blocks.saturating_sub(open.start.blocks);
        let size = self.shared.segment_blocks(open);
        (unflushed + usize::from(has_large_compaction) >= 2 && used >= size * 3 / 4)
            .then(|| size.saturating_sub(used))
    }

    /// How many blocks fill the open segment. A ledger's first ones are short. This does not block.
    pub fn open_segment_blocks(&self) -> u64 {
        self.shared
            .segment_blocks(self.shared.maintenance.lock().catalog.open())
    }

    /// Returns the segments, and separately the runs, key tables, account tables and client tables, that are
    /// complete on disk and in use. This is for the scrubber, and does not block.
    pub fn tables(&self) -> (Vec<SegmentIndex>, Vec<Table>) {
        let maintenance = self.shared.maintenance.lock();
        let segments = maintenance.catalog.segments.clone();
        let others = maintenance
            .index_tables_in_use()
            .chain(maintenance.catalog.kept_ids.tables())
            .chain(maintenance.tables.account_tables.iter().copied())
            .chain(maintenance.catalog.clients.tables.iter().copied())
            .collect();
        drop(maintenance);
        (segments.to_vec(), others)
    }

    /// Returns whether a table is in use, being written, or still to be written, without blocking.
    /// The replica deletes a table if this returns false and none of the replica's checkpoints
    /// lists the table. Once this returns false for a name, it stays false.
    pub fn needs(&self, name: TableName) -> bool {
        let maintenance = self.shared.maintenance.lock();
        match name.kind {
            TableKind::SegmentIndex | TableKind::Epoch | TableKind::AccountTable => true,
            TableKind::Run => maintenance.needs_run(name),
            TableKind::Keys => maintenance.needs_key_table(name),
            TableKind::KeptIds => maintenance.needs_kept_ids(name),
            TableKind::Clients => {
                let mut listed = maintenance.checkpointed.client_tables.iter();
                name.end > maintenance.checkpointed.segments
                    || listed.any(|table| table.name == name)
            }
            TableKind::Snapshot | TableKind::Manifest => {
                let mut listed = maintenance.checkpointed.snapshots.iter();
                name.end >= maintenance.checkpointed.segments
                    || listed.any(|table| table.name == name)
            }
        }
    }
}

impl Maintenance {
    /// Creates the scheduler for a state machine that is at a checkpoint, or at the start of the
    /// log.
    pub fn new(
        geometry: Geometry,
        catalog: Catalog,
        account_tables: Vec<Table>,
        key_tables: Vec<Table>,
        snapshot: Snapshot,
        tree: Option<TreeState>,
    ) -> Self {
        let segments = catalog.written();
        Self {
            tree: TreeQueue::new(tree, segments),
            geometry,
            flushes: Flushes::after(segments),
            index: IndexWork::after(segments, key_tables),
            kept_ids: KeptIdsWork::default(),
            tables: TableWork::after(account_tables),
            checkpoints: Checkpoints::default(),
            checkpointed: Checkpointed {
                segments,
                horizon_epochs: catalog.horizon_epochs,
                client_tables: catalog.clients.tables.clone(),
                snapshots: snapshot.tables.clone(),
            },
            snapshots: Snapshots::after(snapshot),
            catalog: Arc::new(catalog),
        }
    }

    /// Follows a move of the horizon, or a raise of the level. If epochs have left the window, the runs of
    /// those epochs are dropped later, when the next segment has been written, so that `apply` does
    /// not spend time freeing their memory.
    pub fn follow(&mut self, ledger: &mendlog_ledger::Ledger, level: mendlog_base::Level) {
        self.revise_catalog(|catalog| catalog.follow(ledger, level));
    }

    /// Replaces the catalog with a changed copy. Returns the old one, for the caller to drop after
    /// unlocking, because freeing a segment's memory takes a while.
    fn revise_catalog(&mut self, change: impl FnOnce(&mut Catalog)) -> Arc<Catalog> {
        let mut catalog = Catalog::clone(&self.catalog);
        change(&mut catalog);
        catalog.note_compacted_epochs();
        catalog.note_kept_parts();
        let old = std::mem::replace(&mut self.catalog, Arc::new(catalog));
        self.note_runs();
        old
    }
}
