//! Copies the IDs that are [kept for good](crate::kept_ids) out of the epochs that leave the ID window,
//! and merges their runs. A long merge delays neither the copies nor the shorter merges.

use mendlog_base::Level;
use mendlog_store::TableName;

use super::{Maintainer, Maintenance, MaintenanceKind, MaintenanceTask};
use crate::index::Run;
use crate::index::schedule::{self, Span};
use crate::kept_ids::table_name;
use crate::work::BoxedWork;

/// The work on the runs of kept IDs that is under way.
#[derive(Default)]
pub(super) struct KeptIdsWork {
    is_copying: bool,
    /// The output of each merge.
    merging: Vec<Span>,
    /// Whether some epoch has been archived, without which none will leave the ID window.
    pub has_archive: bool,
}

impl Maintainer {
    /// Returns the task that copies the next epoch's kept IDs.
    pub(super) fn copying_task(&self, maintenance: &mut Maintenance) -> Option<MaintenanceTask> {
        let (span, input) = loop {
            match maintenance.next_copy()? {
                (span, Some(input)) => break (span, input),
                (_, None) => drop(maintenance.revise_catalog(|it| it.kept_ids.add_copy(None))),
            }
        };
        maintenance.kept_ids.is_copying = true;
        let copying = self.write_kept_ids(maintenance, &span, vec![input]);
        let install = |maintainer: &Self, run| {
            let mut maintenance = maintainer.shared.maintenance.lock();
            maintenance.kept_ids.is_copying = false;
            maintenance.revise_catalog(|it| it.kept_ids.add_copy(Some(run)));
            None
        };
        Some(self.task(MaintenanceKind::Compaction, copying, install))
    }

    /// Returns the task that merges two runs of kept IDs. Only one of each size runs at a time.
    pub(super) fn merging_task(&self, maintenance: &mut Maintenance) -> Option<MaintenanceTask> {
        let catalog = maintenance.catalog.clone();
        let merging = &mut maintenance.kept_ids.merging;
        let mut merges = catalog.kept_ids.merges(catalog.horizon_epochs);
        let (span, inputs) =
            merges.find(|it| merging.iter().all(|other| other.len() != it.0.len()))?;
        merging.push(span.clone());
        let writing = self.write_kept_ids(maintenance, &span, inputs.to_vec());
        let install = move |maintainer: &Self, run| {
            let mut maintenance = maintainer.shared.maintenance.lock();
            maintenance.kept_ids.merging.retain(|it| *it != span);
            let _old = maintenance.revise_catalog(|it| it.kept_ids.add_merged(run));
            drop(maintenance);
            None
        };
        Some(self.task(MaintenanceKind::Compaction, writing, install))
    }

    fn write_kept_ids(
        &self,
        maintenance: &Maintenance,
        span: &Span,
        inputs: Vec<Run>,
    ) -> BoxedWork<Run> {
        let directories = maintenance.catalog.directories.clone();
        let name = table_name(span);
        self.lazily(move |maintainer| {
            Run::merge(&maintainer.shared.store, &directories, name, inputs)
        })
    }
}

impl Maintenance {
    /// The segments of the epoch to copy next, and the kept part of its run if it has one.
    fn next_copy(&self) -> Option<(Span, Option<Run>)> {
        let catalog = &self.catalog;
        // Copying reads an epoch's whole run. So work one epoch ahead of the horizon, and the next
        // checkpoint after it moves need not wait. But below level 5, a raise could still add to
        // what that epoch keeps.
        let works_ahead = catalog.level >= Level::V5 && self.kept_ids.has_archive;
        let epoch = catalog.kept_ids.copied();
        if self.kept_ids.is_copying || epoch >= catalog.horizon_epochs + u32::from(works_ahead) {
            return None;
        }
        let size = self.geometry.epoch_segments();
        let span = epoch * size..(epoch + 1) * size;
        let run = catalog.runs.iter().find(|run| run.segments() == span)?;
        Some((span, catalog.kept_part(run)))
    }

    /// Like [`Self::needs_run`], for a run of kept IDs.
    pub(super) fn needs_kept_ids(&self, name: TableName) -> bool {
        schedule::is_kept_run_needed(
            &(name.first..name.end),
            self.checkpointed.horizon_epochs,
            self.geometry,
        )
    }
}
