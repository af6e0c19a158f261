//! The catalog: the current set of segments and index runs, like a "version" in LevelDB.
//!
//! A catalog is immutable, and is replaced as a whole. A reader can keep using its catalog while
//! segments are written and runs are compacted, so no lock is held across I/O.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use mendlog_base::{Head, Level, Position, Timestamp};
use mendlog_ledger::{Caller, Ledger, SpentNames};
use mendlog_store::{Damage, Geometry, Store, Table};

use crate::annotations::NEAR_SEGMENTS;
use crate::client_table::ClientTables;
use crate::index::{self, Directories, KeptKeys, Key, Run};
use crate::kept_ids::KeptIds;
use crate::open_segment::OpenSegment;
use crate::{Epoch, SegmentIndex};

/// The segments, epochs and index runs that hold the log's history at one moment.
#[derive(Clone)]
pub(crate) struct Catalog {
    pub geometry: Geometry,
    /// How many epochs have left the ID window.
    pub horizon_epochs: u32,
    pub clients: ClientTables,
    /// The epochs that have ended and whose final (base) checkpoints have been written, in order
    /// from epoch 0.
    pub epochs: Arc<[Epoch]>,
    /// The newest written segments, without gaps. Earlier segments are found through the tables of
    /// `epochs`.
    pub segments: Arc<[SegmentIndex]>,
    /// The index runs, oldest first. Together they cover every written segment in the ID window.
    /// Runs from before the window stay here until their epoch has been compacted into a single
    /// run, and its undated IDs are in `kept_ids`.
    pub runs: Vec<Run>,
    /// The directories that list these runs, and those of `kept_ids`. Every catalog has the same.
    pub directories: Directories,
    pub kept_ids: KeptIds,
    /// Which keys from before the ID window are still in use.
    pub kept_keys: KeptKeys,
    /// Bounds on the names that duplicates had spent when the horizon last moved.
    pub spent_names: Arc<BTreeMap<Caller, SpentNames>>,
    /// The ledger's level.
    pub level: Level,
    /// How many epochs left the ID window below level 6: see [`kept_runs`](index::schedule::kept_runs).
    pub undelayed_epochs: u32,
    /// The kept part of each run of `kept_ids`, and of each of `runs` that is before the ID window
    /// and not yet copied to those.
    pub kept_parts: Vec<Run>,
    /// The segments that are still in memory. The last one is being appended to.
    pub open_segments: Vec<Arc<OpenSegment>>,
}

/// The part of the ID index that covers some consecutive epochs. Its runs and its in-memory
/// segments are each listed oldest first.
pub(crate) struct IndexPart<'a> {
    /// The runs of epochs that have left the ID window. These runs are stored only in the archive,
    /// and their filters are not in memory.
    pub unloaded: Vec<Table>,
    pub runs: &'a [Run],
    pub open_segments: &'a [Arc<OpenSegment>],
}

impl IndexPart<'_> {
    /// The in-memory segments that are full and waiting to be written to the disk. This assumes
    /// that the last of `open_segments` is still being appended to, so the `IndexPart` must extend
    /// to the end of the log.
    fn finished(&self) -> &[Arc<OpenSegment>] {
        &self.open_segments[..self.open_segments.len() - 1]
    }
}

impl Catalog {
    /// How many segments have been written.
    pub fn written(&self) -> u32 {
        self.open_segments[0].number
    }

    /// Returns the segments in [`segments`](Self::segments) whose numbers are in `numbers`.
    pub fn segments_in(&self, numbers: Range<u32>) -> &[SegmentIndex] {
        let place = |number| {
            self.segments
                .partition_point(|segment| segment.number() < number)
        };
        &self.segments[place(numbers.start)..place(numbers.end)]
    }

    /// Sets [`Epoch::run`] for each epoch whose index runs have now been compacted into a single
    /// run.
    pub fn note_compacted_epochs(&mut self) {
        for run in self.runs.iter().rev() {
            let number = self
                .epochs
                .partition_point(|epoch| epoch.span().start < run.segments().start);
            if self
                .epochs
                .get(number)
                .is_some_and(|epoch| epoch.span() == run.segments() && epoch.run.is_none())
            {
                Arc::make_mut(&mut self.epochs)[number].run = Some(run.table());
            }
        }
    }

    /// Drops from `runs` the index runs of epochs that have left the ID window. A run is dropped
    /// only once it has been recorded in [`Epoch::run`], which is how it will later be found in the
    /// archive.
    pub fn drop_forgotten_runs(&mut self) {
        let (copied, _) = self.kept_ids.before(self.horizon_epochs);
        let is_forgotten = |run: &&Run| {
            let number = run.segments().start / self.geometry.epoch_segments();
            number < copied && self.epoch_run(number) == Some(run.table())
        };
        let count = self.runs.iter().take_while(is_forgotten).count();
        self.runs.drain(..count);
    }

    /// The run that covers the whole of epoch `number`, or `None` if compaction has not produced it
    /// yet.
    pub fn epoch_run(&self, number: u32) -> Option<Table> {
        self.epochs.get(number as usize)?.run
    }

    /// The head of the log at the end of the first `count` epochs, or `None` if the log is not that
    /// long yet.
    pub fn end_of_epochs(&self, count: u32) -> Option<Head> {
        let Some(last) = count.checked_sub(1) else {
            return Some(Head::GENESIS);
        };
        if let Some(epoch) = self.epochs.get(last as usize) {
            return Some(epoch.end);
        }
        let next = count.checked_mul(self.geometry.epoch_segments())?;
        let written = self.segments_in(next - 1..next).first();
        let open = self.open_segments.iter().find(|it| it.number == next);
        written.map(|it| it.end).or(open.map(|it| it.start))
    }

    /// Returns the head of the log at the latest segment or epoch boundary whose time is at or
    /// before `time`. Only the boundaries that the catalog lists are considered, so no I/O is
    /// needed.
    pub fn last_boundary_at(&self, time: Timestamp) -> Head {
        let open = self.open_segments.iter().rfind(|it| it.start.time <= time);
        let written = &self.segments[..self.segments.partition_point(|it| it.start.time <= time)];
        let epochs = &self.epochs[..self.epochs.partition_point(|it| it.start.time <= time)];
        open.map(|it| it.start)
            .or(written.last().map(|it| it.start))
            .or(epochs.last().map(|it| it.start))
            .unwrap_or(Head::GENESIS)
    }

    /// The part of the ID index that covers the epochs in this range.
    pub fn index_of(&self, epochs: Range<u32>) -> IndexPart<'_> {
        let size = self.geometry.epoch_segments();
        let run_at = |epoch: u32| {
            let runs = &self.runs;
            runs.partition_point(|run| run.segments().start / size < epoch)
        };
        let open_at = |epoch: u32| {
            let open = &self.open_segments;
            open.partition_point(|it| it.number / size < epoch)
        };
        let first_loaded = self
            .runs
            .first()
            .map_or(self.written(), |run| run.segments().start);
        let forgotten = epochs.start..epochs.end.min(first_loaded / size);
        IndexPart {
            unloaded: forgotten.filter_map(|it| self.epoch_run(it)).collect(),
            runs: &self.runs[run_at(epochs.start)..run_at(epochs.end)],
            open_segments: &self.open_segments[open_at(epochs.start)..open_at(epochs.end)],
        }
    }

    /// The part of the ID index that covers the ID window. All of its runs have their filters in
    /// memory.
    pub fn window(&self) -> IndexPart<'_> {
        self.index_of(self.horizon_epochs..u32::MAX)
    }

    /// The runs that have the IDs which are kept for good, of the epochs before the ID
    /// window. Until an epoch's have been copied, they are found in the epoch's own runs.
    pub fn kept(&self) -> impl Iterator<Item = &Run> {
        self.kept_parts.iter()
    }

    /// The [kept part](Run::kept_part) of a run whose epochs have ended.
    pub fn kept_part(&self, run: &Run) -> Option<Run> {
        let size = self.geometry.epoch_segments();
        let end_of = |epochs| {
            let end = self.end_of_epochs(epochs);
            end.expect("the run's epochs have ended").position
        };
        let after = end_of(run.segments().start / size);
        let through = end_of(run.segments().end.div_ceil(size));
        run.kept_part(&self.kept_keys, after, through)
    }

    /// The segments that have left the ID window and are still in memory, whose kept IDs are in no
    /// run yet. There are some only if epochs are very short, and flushing is far behind.
    pub fn unwritten_before_window(&self) -> &[Arc<OpenSegment>] {
        let count = self.open_segments.len() - self.window().open_segments.len();
        &self.open_segments[..count]
    }

    /// Brings [`Self::kept_parts`] up to date.
    pub fn note_kept_parts(&mut self) {
        let (copied, kept) = self.kept_ids.before(self.horizon_epochs);
        let uncopied = self.index_of(copied..self.horizon_epochs).runs;
        let runs = kept.iter().chain(uncopied);
        self.kept_parts = runs.filter_map(|run| self.kept_part(run)).collect();
    }

    /// Whether the catalog has the ledger's horizon and level.
    pub fn follows(&self, ledger: &Ledger, level: Level) -> bool {
        self.horizon_epochs == ledger.window().horizon.epochs && self.level == level
    }

    /// The position of the raise to level 5, if the ledger was founded below that and has reached it.
    pub fn raise_to_level_5(&self) -> Option<Position> {
        self.kept_keys.carried.as_ref().map(|it| *it.end())
    }

    /// Takes from the ledger which IDs are in use.
    pub fn follow(&mut self, ledger: &Ledger, level: Level) {
        let horizon = ledger.window().horizon;
        self.horizon_epochs = horizon.epochs;
        self.level = level;
        self.undelayed_epochs = match level >= Level::V6 {
            true => ledger.epochs_at_level_6(),
            false => horizon.epochs,
        };
        self.kept_keys = KeptKeys {
            carried: ledger.carried_ids(),
            too_old: horizon.time,
        };
        self.spent_names = Arc::new(ledger.spent_names());
        self.note_kept_parts();
    }

    /// Every run whose keys are still in use.
    pub fn live_runs(&self) -> impl Iterator<Item = &Run> {
        let runs = self.kept().chain(self.window().runs);
        #[cfg(feature = "aged-window")]
        let runs = index::aged::installed().iter().chain(runs);
        runs
    }

    /// Returns the segment that is being appended to.
    pub fn open(&self) -> &Arc<OpenSegment> {
        self.open_segments
            .last()
            .expect("one segment is always open")
    }

    /// The position after which a hold's closing in the open segment is an annotation, and no key.
    pub fn annotates_holds_after(&self) -> Position {
        let open = self.open();
        let reach = if open.is_packed { NEAR_SEGMENTS } else { 0 };
        let first = open.number - reach.min(open.number % self.geometry.epoch_segments());
        let start = match first.checked_sub(self.written()) {
            Some(nth) => self.open_segments[nth as usize].start,
            None => self.segments_in(first..first + 1)[0].start,
        };
        start.position
    }

    /// Returns the segments that are finished but not yet written, and so are still in memory.
    /// Finished segments that have been written are not included.
    pub fn finished(&self) -> &[Arc<OpenSegment>] {
        &self.open_segments[..self.open_segments.len() - 1]
    }

    /// Looks keys up in every finished segment of the ID window: the written segments, through
    /// their index runs, as well as the unwritten ones that [`finished`](Self::finished) returns.
    /// The IDs that are kept for good are searched too, but not the segment being appended to.
    pub fn look_up_finished(
        &self,
        store: &Store,
        keys: &[Key],
    ) -> Result<Vec<Option<Position>>, Damage> {
        let mut found = index::look_up(store, self.live_runs(), keys)?;
        self.look_up_unwritten(keys, &mut found);
        Ok(found)
    }

    /// Like [`look_up_finished`](Self::look_up_finished), but returns `None` instead of reading the
    /// disk.
    pub fn look_up_finished_cached(
        &self,
        store: &Store,
        keys: &[Key],
    ) -> Option<Vec<Option<Position>>> {
        let mut found = index::look_up_cached(store, self.live_runs(), keys)?;
        self.look_up_unwritten(keys, &mut found);
        Some(found)
    }

    /// Like [`look_up_finished`](Self::look_up_finished), but finds only the transfer IDs that are kept for
    /// good, whether or not they have left the ID window.
    pub fn look_up_lasting(
        &self,
        store: &Store,
        keys: &[Key],
    ) -> Result<Vec<Option<Position>>, Damage> {
        let in_window = self.window().runs.iter();
        let in_window =
            in_window.filter_map(|it| it.kept_part(&self.kept_keys, Position(0), Position::LIMIT));
        let in_window = Vec::from_iter(in_window);
        let mut found = index::look_up(store, self.kept().chain(&in_window), keys)?;
        for segment in self.finished() {
            segment
                .flush()
                .look_up_kept(&self.kept_keys, self.geometry, keys, &mut found);
        }
        Ok(found)
    }

    fn look_up_unwritten(&self, keys: &[Key], found: &mut [Option<Position>]) {
        for segment in self.unwritten_before_window() {
            segment
                .flush()
                .look_up_kept(&self.kept_keys, self.geometry, keys, found);
        }
        for segment in self.window().finished() {
            segment.look_up(keys, found);
        }
    }
}
