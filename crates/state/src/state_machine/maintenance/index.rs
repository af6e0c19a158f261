//! Maintains the ID index by compacting its runs.

use mendlog_store::{Table, TableKind, TableName};

use super::{Maintainer, Maintenance, MaintenanceKind, MaintenanceTask};
use crate::index::Run;
use crate::index::schedule::{self, Span};

/// A compaction whose output covers at least this many segments counts as large. The
/// filter that it builds takes more memory than an in-memory segment does.
const LARGE_COMPACTION: usize = 64;

/// The work on the index that is under way.
pub(super) struct IndexWork {
    /// Index runs that a compaction has replaced, but that a checkpoint which is still being
    /// written may list.
    retired: Vec<Table>,
    /// The key tables from the newest checkpoint's horizon on, in order, whether or not they are merged.
    key_tables: Vec<Table>,
    /// The output run of each compaction that is under way.
    compacting: Vec<Span>,
    /// The highest segment count at which a checkpoint would need no index run that is still
    /// unwritten. If this is below the number of written segments, a compaction is overdue.
    compacted_through: u32,
}

impl IndexWork {
    /// Starts from a checkpoint of the first `segments` segments.
    pub fn after(segments: u32, key_tables: Vec<Table>) -> Self {
        Self {
            key_tables,
            retired: Vec::new(),
            compacting: Vec::new(),
            compacted_through: segments,
        }
    }
}

/// The tables of the index that one checkpoint lists.
pub(super) struct IndexTables {
    pub runs: Vec<Table>,
    pub kept_ids: Vec<Table>,
    /// The key tables of the window's epochs that have ended.
    pub key_tables: Vec<Table>,
}

impl Maintainer {
    pub(super) fn compaction_task(&self, maintenance: &mut Maintenance) -> Option<MaintenanceTask> {
        let (output, inputs) = maintenance.next_compaction()?;
        let deadline = self.compaction_deadline(maintenance, &output, &inputs);
        maintenance.index.compacting.push(output);
        let directories = maintenance.catalog.directories.clone();
        let compacting = self
            .lazily(move |maintainer| Run::compact(&maintainer.shared.store, &directories, inputs));
        let task = self.task(
            MaintenanceKind::Compaction,
            compacting,
            |maintainer, compacted| {
                let mut maintenance = maintainer.shared.maintenance.lock();
                let span = compacted.segments();
                maintenance.index.compacting.retain(|other| *other != span);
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
                maintenance.index.retired.extend(retiring);
                let _old = maintenance
                    .revise_catalog(|catalog| drop(catalog.runs.splice(inputs, [compacted])));
                drop(maintenance);
                None
            },
        );
        Some(task.with_deadline(Some(deadline)))
    }
}

impl Maintenance {
    /// Whether a checkpoint of all the written segments would have to wait for a compaction.
    pub(super) fn is_compaction_overdue(&self) -> bool {
        self.index.compacted_through < self.catalog.written()
    }

    /// Whether a compaction is under way that takes more memory than an in-memory segment.
    pub(super) fn has_large_compaction(&self) -> bool {
        let mut outputs = self.index.compacting.iter();
        outputs.any(|output| output.len() >= LARGE_COMPACTION)
    }

    /// The tables for a checkpoint of the first `segments` segments, at which `horizon_epochs` had
    /// left the ID window. Returns `None` until they have all been written.
    pub(super) fn index_tables(&self, segments: u32, horizon_epochs: u32) -> Option<IndexTables> {
        // The runs of epochs that have left the ID window must exist too, because the manifest
        // names each epoch's run.
        let geometry = self.geometry;
        let mut runs = schedule::runs_after(self.checkpointed.horizon_epochs, segments, geometry)
            .iter()
            .map(|span| self.run(span))
            .collect::<Option<Vec<_>>>()?;
        runs.retain(|run| run.name.first / geometry.epoch_segments() >= horizon_epochs);
        let kept_ids =
            (self.catalog.kept_ids).listed(horizon_epochs, self.catalog.undelayed_epochs)?;
        let epoch = geometry.epoch_segments();
        let key_tables = self.key_tables_in(horizon_epochs * epoch..segments - segments % epoch);
        Some(IndexTables {
            runs,
            kept_ids,
            key_tables: key_tables.to_vec(),
        })
    }

    /// Records the key table of the segment that is about to enter the catalog, if it has one.
    pub(super) fn add_key_table(&mut self, table: Option<Table>) {
        self.index.key_tables.extend(table);
    }

    fn key_tables_in(&self, segments: Span) -> &[Table] {
        let tables = &self.index.key_tables;
        let place = |segment| tables.partition_point(|it| it.name.first < segment);
        &tables[place(segments.start)..place(segments.end)]
    }

    /// Whether a key table is in use, being written, or still to be written.
    pub(super) fn needs_key_table(&self, name: TableName) -> bool {
        name.first / self.geometry.epoch_segments() >= self.checkpointed.horizon_epochs
    }

    /// Takes account of a new catalog's runs.
    pub(super) fn note_runs(&mut self) {
        while self.has_runs_for(self.index.compacted_through + 1) {
            self.index.compacted_through += 1;
        }
    }

    /// Forgets the replaced runs and the key tables that no checkpoint can list any more.
    pub(super) fn forget_retired_runs(&mut self) {
        let mut retired = std::mem::take(&mut self.index.retired);
        retired.retain(|run| self.needs_run(run.name));
        self.index.retired = retired;
        let tables = &self.index.key_tables;
        let forgotten = tables.partition_point(|it| !self.needs_key_table(it.name));
        self.index.key_tables.drain(..forgotten);
    }

    /// Whether an index run is in use, being written, or still to be written.
    pub(super) fn needs_run(&self, name: TableName) -> bool {
        name.first / self.geometry.epoch_segments() >= self.checkpointed.horizon_epochs
            && schedule::is_needed(
                &(name.first..name.end),
                self.checkpointed.segments,
                self.geometry,
            )
    }

    /// The runs and key tables that are on the disk and in use.
    pub(super) fn index_tables_in_use(&self) -> impl Iterator<Item = Table> {
        let runs = self.runs().filter(|it| it.name.kind != TableKind::Keys);
        runs.chain(self.index.key_tables.iter().copied())
    }

    fn runs(&self) -> impl Iterator<Item = Table> {
        self.catalog
            .runs
            .iter()
            .map(Run::table)
            .chain(self.index.retired.iter().copied())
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
        (self.index.compacted_through..=self.catalog.written())
            .flat_map(|segments| schedule::compactions(segments, self.geometry))
            .filter(|compaction| {
                self.index
                    .compacting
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
        schedule::runs_after(self.checkpointed.horizon_epochs, segments, self.geometry)
            .iter()
            .all(|span| self.run(span).is_some())
    }

    fn run(&self, span: &Span) -> Option<Table> {
        let of_epoch = self
            .catalog
            .epoch_run(span.start / self.geometry.epoch_segments());
        self.runs()
            .chain(of_epoch)
            .find(|run| (run.name.first..run.name.end) == *span)
    }
}
