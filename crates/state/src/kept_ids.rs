//! The runs that hold undated transfer IDs for good, once their epochs have left the ID window.
//!
//! In the window, such an ID is an ordinary key of the index, with a mark. The marked keys of each
//! epoch that leaves are copied to a run of kept IDs, together with those of the newest such runs.
//! Which runs exist depends only on how many epochs have left ([`schedule::kept_runs`]), and one
//! that would be empty is not written. So all replicas have the same ones, and a ledger whose IDs
//! are all dated has none.

use std::collections::BTreeMap;

use mendlog_store::{Store, TableKind, TableName};

use crate::index::{Directories, Run, schedule};
use crate::work::{self, BoxedWork};

/// The sets of runs that this replica has written and may still need, by how many epochs they cover.
#[derive(Clone)]
pub(crate) struct KeptIds(BTreeMap<u32, Vec<Run>>);

impl KeptIds {
    /// Starts with a checkpoint's runs, which cover the first `epochs` epochs.
    pub fn new(epochs: u32, runs: Vec<Run>) -> Self {
        Self([(epochs, runs)].into())
    }

    /// The set that covers the most epochs but no more than `epochs`, and how many it covers.
    pub fn at_most(&self, epochs: u32) -> (u32, &[Run]) {
        let newest = self.0.range(..=epochs).next_back();
        let (&covered, runs) = newest.expect("the checkpoint's set is kept");
        (covered, runs)
    }

    /// Every set's runs, each once.
    pub fn all(&self) -> impl Iterator<Item = &Run> {
        let runs = self.0.values().flatten();
        let by_name: BTreeMap<_, _> = runs.map(|run| (run.table().name, run)).collect();
        by_name.into_values()
    }

    /// Adds a set that [`Self::write`] has produced.
    pub fn insert(&mut self, epochs: u32, runs: Vec<Run>) {
        self.0.insert(epochs, runs);
    }

    /// Drops the sets that cover fewer than `epochs` epochs.
    pub fn drop_before(&mut self, epochs: u32) {
        self.0 = self.0.split_off(&epochs);
    }

    /// Writes the set that covers `epochs` epochs, from the newest set and the index's runs. Returns
    /// `None` while an epoch that it adds has not been compacted into one run.
    pub fn write(
        &self,
        store: &Store,
        directories: &Directories,
        epochs: u32,
        index: &[Run],
        kept_part: impl Fn(&Run) -> Option<Run>,
    ) -> Option<BoxedWork<Vec<Run>>> {
        let geometry = store.geometry();
        let size = geometry.epoch_segments();
        let (covered, newest) = self.at_most(epochs);
        let mut inputs = newest.to_vec();
        for epoch in covered..epochs {
            let span = epoch * size..(epoch + 1) * size;
            inputs.extend(kept_part(index.iter().find(|run| run.segments() == span)?));
        }
        let write_run = |span: schedule::Span| {
            let name = TableName {
                kind: TableKind::KeptIds,
                first: span.start,
                end: span.end,
            };
            let is_within = |run: &&Run| span.contains(&run.segments().start);
            let mut parts: Vec<Run> = inputs.iter().filter(is_within).cloned().collect();
            if parts.first()?.table().name == name {
                return Some(work::steps(move || Ok(parts.pop())));
            }
            let store = store.clone();
            let directories = directories.clone();
            Some(work::lazily(move || {
                Run::merge(&store, &directories, name, parts)
            }))
        };
        let runs = schedule::kept_runs(epochs, geometry).filter_map(write_run);
        Some(work::each(runs.collect()))
    }
}
