//! Schedules the snapshots of level 4. One task packs each segment's changes, and another writes
//! each snapshot once the one before it is on disk. None can be skipped, since later ones refer to it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use mendlog_ledger::ClientsScan;
use mendlog_ledger::parts::{Changes, Delta, Rest};
use mendlog_store::Table;

use super::super::account_table;
use super::super::snapshot::Scan;
use super::{Deadline, Maintainer, Maintenance, MaintenanceKind, MaintenanceTask};
use crate::snapshot::{self, Contents, Snapshot, Streams};
use crate::work::{self, BoxedWork};

/// What a segment has changed.
pub(crate) enum Unpacked {
    Changes(Box<Changes>),
    /// The whole ledger, at its first checkpoint of level 4.
    Everything(Scan),
}

/// What a snapshot takes from the state machine at its position, apart from the changes.
pub(crate) struct Cut {
    pub accounts: u32,
    pub rest: Rest,
    pub clients: ClientsScan,
}

/// The snapshots that are under way. Each key is a count of segments.
#[derive(Default)]
pub(crate) struct Snapshots {
    /// The newest that is on disk.
    newest: Arc<Snapshot>,
    unpacked: VecDeque<(u32, Unpacked)>,
    /// The changes of each segment that no snapshot has taken. They are `None` until they are packed.
    deltas: BTreeMap<u32, Option<Delta>>,
    /// Each has a flag that is set if an earlier snapshot was unwritten when it fell due.
    cuts: VecDeque<(u32, Cut, bool)>,
    is_writing: bool,
    /// The deadline of the snapshot that is being written.
    deadline: Option<Deadline>,
    /// Work that merges parts ahead of the writer, until it is handed out.
    merging: Option<BoxedWork<()>>,
}

impl Snapshots {
    /// Starts from the snapshot that was loaded.
    pub fn after(snapshot: Snapshot) -> Self {
        Self {
            newest: Arc::new(snapshot),
            ..Self::default()
        }
    }

    /// The table that the newest snapshot added, if there is a snapshot.
    pub(super) fn newest_table(&self) -> Option<Table> {
        self.newest.tables.last().copied()
    }

    /// Queues the changes of the segment that has just ended, and its snapshot if one is due.
    pub(super) fn add(&mut self, segments: u32, changes: Unpacked, cut: Option<Cut>) {
        self.unpacked.push_back((segments, changes));
        self.deltas.insert(segments, None);
        let is_late = self.is_writing || !self.cuts.is_empty();
        self.cuts.extend(cut.map(|it| (segments, it, is_late)));
    }
}

impl Maintainer {
    pub(super) fn packing_task(&self, maintenance: &mut Maintenance) -> Option<MaintenanceTask> {
        let (segments, unpacked) = maintenance.snapshots.unpacked.pop_front()?;
        let size = maintenance.geometry.account_table_accounts;
        let packing = match unpacked {
            Unpacked::Everything(scan) => scan.pack(size),
            Unpacked::Changes(mut changes) => work::steps(move || Ok(Some(changes.pack(size)))),
        };
        let install = move |maintainer: &Self, delta| {
            let mut maintenance = maintainer.shared.maintenance.lock();
            maintenance.snapshots.deltas.insert(segments, Some(delta));
            None
        };
        Some(self.task(MaintenanceKind::Packing, packing, install))
    }

    pub(super) fn snapshot_task(&self, maintenance: &mut Maintenance) -> Option<MaintenanceTask> {
        let snapshots = &mut maintenance.snapshots;
        if let Some(merging) = snapshots.merging.take() {
            let task = self.task(MaintenanceKind::Checkpoint, merging, |_, ()| None);
            return Some(task.with_deadline(snapshots.deadline.clone()));
        }
        let segments = snapshots.cuts.front()?.0;
        let mut deltas = snapshots.deltas.range(..=segments);
        if snapshots.is_writing || deltas.any(|it| it.1.is_none()) {
            return None;
        }
        snapshots.is_writing = true;
        let (_, cut, is_late) = snapshots.cuts.pop_front()?;
        let later = snapshots.deltas.split_off(&(segments + 1));
        let deltas = std::mem::replace(&mut snapshots.deltas, later);
        let previous = snapshots.newest.clone();
        let writing = self.lazily(move |maintainer| {
            let mut delta = Delta::default();
            deltas
                .into_values()
                .flatten()
                .for_each(|it| delta.append(it));
            maintainer.write_snapshot(segments, previous, delta, cut, is_late)
        });
        let install = move |maintainer: &Self, snapshot| {
            let mut snapshot = Arc::new(snapshot);
            let mut maintenance = maintainer.shared.maintenance.lock();
            maintenance.checkpoints.note_snapshot(segments, &snapshot);
            maintenance.snapshots.is_writing = false;
            std::mem::swap(&mut maintenance.snapshots.newest, &mut snapshot);
            drop(maintenance);
            None
        };
        maintenance.snapshots.deadline = self.snapshot_deadline(maintenance, segments);
        let task = self.task(MaintenanceKind::Checkpoint, writing, install);
        Some(task.with_deadline(maintenance.snapshots.deadline.clone()))
    }

    fn write_snapshot(
        &self,
        segments: u32,
        previous: Arc<Snapshot>,
        delta: Delta,
        cut: Cut,
        is_late: bool,
    ) -> BoxedWork<Snapshot> {
        let contents = Contents {
            accounts: cut.accounts,
            delta,
            is_late,
            streams: Streams {
                new_accounts: account_table::untabled(&self.shared, cut.accounts),
                ledger: cut.rest.pieces(),
                clients: cut.clients.pieces(),
            },
        };
        let (writing, merging) = snapshot::write(&self.shared.store, segments, previous, contents);
        self.shared.maintenance.lock().snapshots.merging = merging;
        writing
    }
}
