//! The runs that hold undated transfer IDs for good, once their epochs have left the ID window.
//!
//! In the window, such an ID is an ordinary key of the index, with a mark. The marked keys of each
//! epoch that leaves are *copied* to a run of their own, and neighbouring runs of one size are merged.
//! Look-ups use a merged run at once. Checkpoints list it later, at a point that depends only on the log
//! ([`schedule::kept_runs`]), so all replicas have the same ones. A run that would be empty is not
//! written, and a ledger whose IDs are all dated has none.

use mendlog_store::{Geometry, Table, TableKind, TableName};

use crate::index::Run;
use crate::index::schedule::{self, Span};

/// The runs of kept IDs that this replica has written and may still need.
#[derive(Clone)]
pub(crate) struct KeptIds {
    geometry: Geometry,
    /// How many epochs have been copied.
    copied: u32,
    /// The runs that are in memory, oldest first. No two overlap.
    live: Vec<Run>,
    /// The runs that a merge has replaced, and that a checkpoint may still list.
    retired: Vec<Table>,
}

impl KeptIds {
    /// Starts with a checkpoint's runs, which cover the first `epochs` epochs.
    pub fn new(geometry: Geometry, epochs: u32, runs: Vec<Run>) -> Self {
        Self {
            geometry,
            copied: epochs,
            live: runs,
            retired: Vec::new(),
        }
    }

    /// How many epochs have been copied. That can be one more than have left the ID window.
    pub fn copied(&self) -> u32 {
        self.copied
    }

    /// The runs that are in memory.
    pub fn live(&self) -> &[Run] {
        &self.live
    }

    /// The runs to search when `horizon` epochs have left the ID window, and how many epochs they cover.
    pub fn before(&self, horizon: u32) -> (u32, &[Run]) {
        let end = horizon * self.geometry.epoch_segments();
        (self.copied.min(horizon), self.within(&(0..end)))
    }

    /// Every table that is on the disk and in use.
    pub fn tables(&self) -> impl Iterator<Item = Table> {
        let live = self.live.iter().map(Run::table);
        live.chain(self.retired.iter().copied())
    }

    /// The tables for a checkpoint with these arguments of [`schedule::kept_runs`]. Returns `None`
    /// until they have all been written.
    pub fn listed(&self, horizon: u32, undelayed: u32) -> Option<Vec<Table>> {
        let spans = schedule::kept_runs(horizon, undelayed, self.geometry);
        let table = |span: &Span| self.tables().find(|it| it.name == table_name(span));
        (self.copied >= horizon && spans.iter().all(|it| self.is_merged(it)))
            .then(|| spans.iter().filter_map(table).collect())
    }

    /// The merges that can start, oldest first, each as its output and its inputs. A merge takes in no
    /// epoch that is still in the ID window, since look-ups could not leave that part out.
    pub fn merges(&self, horizon: u32) -> impl Iterator<Item = (Span, &[Run])> {
        let (epochs, runs) = self.before(horizon);
        let end = u64::from(epochs * self.geometry.epoch_segments());
        runs.iter().filter_map(move |run| {
            let half = run.segments().len() as u64;
            let first = u64::from(run.segments().start) / (2 * half) * (2 * half);
            let bounds =
                (first + 2 * half <= end).then_some([first, first + half, first + 2 * half])?;
            let [first, middle, last] = bounds.map(|it| it as u32);
            let is_ready = self.is_merged(&(first..middle)) && self.is_merged(&(middle..last));
            is_ready.then(|| (first..last, self.within(&(first..last))))
        })
    }

    /// Adds the next epoch's run, which is `None` if it keeps no ID.
    pub fn add_copy(&mut self, run: Option<Run>) {
        self.copied += 1;
        self.live.extend(run);
    }

    /// Replaces the inputs of one of the [merges](Self::merges) with its output.
    pub fn add_merged(&mut self, merged: Run) {
        let span = merged.segments();
        let place = |segment| {
            self.live
                .partition_point(|it| it.segments().start < segment)
        };
        let inputs = place(span.start)..place(span.end);
        let replaced = self.live.splice(inputs, [merged]);
        self.retired.extend(replaced.map(|it| it.table()));
    }

    /// Forgets the replaced runs that no checkpoint can list once `horizon` epochs have left the window.
    pub fn forget_retired(&mut self, horizon: u32) {
        self.retired.retain(|it| {
            schedule::is_kept_run_needed(&(it.name.first..it.name.end), horizon, self.geometry)
        });
    }

    /// Whether no run of only a part of `span` is in memory. Its run has then been written, or is empty.
    fn is_merged(&self, span: &Span) -> bool {
        self.within(span).iter().all(|it| it.segments() == *span)
    }

    fn within(&self, span: &Span) -> &[Run] {
        let first = self
            .live
            .partition_point(|it| it.segments().start < span.start);
        let end = self
            .live
            .partition_point(|it| it.segments().end <= span.end);
        &self.live[first..end.max(first)]
    }
}

/// The name of the run of the kept IDs of these segments.
pub(crate) fn table_name(span: &Span) -> TableName {
    TableName {
        kind: TableKind::KeptIds,
        first: span.start,
        end: span.end,
    }
}
