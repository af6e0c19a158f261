//! Flushes finished segments: each becomes a table and an index run on the disk.

use std::collections::BTreeMap;

use mendlog_store::TableKind;

use super::{Maintainer, Maintenance, MaintenanceKind, MaintenanceTask};
use crate::index::Run;
use crate::{Manifest, SegmentIndex};

/// How many segments may be flushed at the same time. Each needs memory for a sorted copy of its
/// keys.
const SEGMENTS_AT_ONCE: usize = 2;

/// The flushes that are under way.
pub(super) struct Flushes {
    /// How many flush tasks have been handed out. Each segment has two: one for its run and one for
    /// its table.
    tasks_begun: u32,
    /// The tables and runs that have been written for segments that are not in the catalog yet, by
    /// segment number.
    written: BTreeMap<u32, FlushResults>,
}

impl Flushes {
    /// Starts with the first `segments` segments on the disk.
    pub fn after(segments: u32) -> Self {
        Self {
            tasks_begun: 2 * segments,
            written: BTreeMap::new(),
        }
    }
}

#[derive(Default)]
struct FlushResults {
    segment: Option<SegmentIndex>,
    run: Option<Run>,
}

impl Maintainer {
    /// Returns the next task for flushing a segment. A task waits for the disk at every step, so a
    /// single task at a time could not keep up with peak load. Each segment's table and index run
    /// are therefore separate tasks that run in parallel, and the next segment's tasks may start
    /// before they finish.
    pub(super) fn segment_task(&self, maintenance: &mut Maintenance) -> Option<MaintenanceTask> {
        let number = maintenance.flushes.tasks_begun / 2;
        let is_run = maintenance.flushes.tasks_begun.is_multiple_of(2);
        if !is_run && !maintenance.tree.has_hashed(number) {
            return None;
        }
        let mut open_segments = maintenance.catalog.finished().iter().take(SEGMENTS_AT_ONCE);
        let open_segment = open_segments
            .find(|open_segment| open_segment.number == number)?
            .clone();
        maintenance.flushes.tasks_begun += 1;
        let deadline = self.flush_deadline(maintenance, number, is_run);
        let task = if is_run {
            let flush = open_segment.flush();
            let directories = maintenance.catalog.directories.clone();
            let writing = self.lazily(move |maintainer| {
                Run::write(&maintainer.shared.store, &directories, flush)
            });
            self.task(
                MaintenanceKind::SegmentIndex,
                writing,
                move |maintainer, run| {
                    maintainer.record_flush(number, |flushed| flushed.run = Some(run))
                },
            )
        } else {
            let writing =
                self.lazily(|maintainer| open_segment.write_table(&maintainer.shared.store));
            self.task(
                MaintenanceKind::SegmentIndex,
                writing,
                move |maintainer, segment| {
                    maintainer.record_flush(number, |flushed| flushed.segment = Some(segment))
                },
            )
        };
        Some(task.with_deadline(deadline))
    }

    /// Records that one of a segment's two flush tasks has finished. A segment enters the catalog
    /// only when both its table and its run are written, and only after all earlier segments have
    /// entered.
    fn record_flush(&self, number: u32, put: impl FnOnce(&mut FlushResults)) -> Option<Manifest> {
        put(self
            .shared
            .maintenance
            .lock()
            .flushes
            .written
            .entry(number)
            .or_default());
        loop {
            let (segment, run) = self.shared.maintenance.lock().take_next_segment()?;
            let catalog = self.shared.catalog();
            // Drop pruned segments from the catalog, provided that they can be found through an
            // epoch's table.
            let listed = catalog.epochs.last().map_or(0, |epoch| epoch.span().end);
            let kept =
                catalog.segments_in(self.shared.store.floor().segments.min(listed)..u32::MAX);
            let segments = kept.iter().copied().chain([segment]).collect();
            let _old = self.shared.maintenance.lock().revise_catalog(|catalog| {
                catalog.segments = segments;
                catalog.runs.push(run);
                catalog.open_segments.remove(0);
                catalog.drop_forgotten_runs();
                let written = catalog.written();
                for run in &mut catalog.runs {
                    run.unload_if_old(written, catalog.geometry);
                }
            });
        }
    }
}

impl Maintenance {
    /// Takes the oldest in-memory segment's table and run, if both are written. The next segment's
    /// cannot be taken until the caller has added this segment to the catalog.
    fn take_next_segment(&mut self) -> Option<(SegmentIndex, Run)> {
        let number = self.catalog.written();
        let flushed = self.flushes.written.get(&number)?;
        let (mut segment, run) = flushed.segment.zip(flushed.run.clone())?;
        self.flushes.written.remove(&number);
        segment.keys = Some(run.table()).filter(|it| it.name.kind == TableKind::Keys);
        self.add_key_table(segment.keys);
        Some((segment, run))
    }
}
