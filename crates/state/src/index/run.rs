//! A run: the sorted keys of some consecutive segments, stored in a table. It corresponds to an
//! SSTable in other LSM trees.

use std::fmt;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use mendlog_base::Position;
use mendlog_store::{Geometry, Table, TableName};

use super::fences::Fences;
use super::hint::filter_key;
use super::kept::KeptKeys;
use super::key::{Key, Pair};
use super::layout::{Form, Shape};
use super::sorted::Sorted;
use super::summary::{Bloom, Summary};

/// How many leaves one step reads or writes: a megabyte.
pub(super) const STEP_LEAVES: usize = 256;

/// The memory that the ID index's runs take.
#[derive(Clone, Copy, Debug, Default)]
pub struct IndexFootprint {
    /// How many of the ID window's entries the runs cover.
    pub entries: u64,
    /// Their bytes, together with those of the IDs that are kept from before the window.
    pub bytes: u64,
}

/// An open run, with its summary in memory. Clones share that memory.
#[derive(Clone)]
pub struct Run {
    pub(super) table: Table,
    pub(super) summary: Arc<Summary>,
    /// The filter of the run's timely keys, while the run [is recent](is_recent).
    pub(super) bloom: Option<Bloom>,
    /// Set if this value stands only for the run's [kept part](Self::kept_part).
    pub(super) only_kept: Option<KeptKeys>,
}

/// Whether a run ends within the last half epoch of a log with `segments` segments. IDs that were
/// delayed on their way often fall within such a run's ranges.
pub(super) fn is_recent(name: TableName, segments: u32, geometry: Geometry) -> bool {
    segments.saturating_sub(name.end) < geometry.epoch_segments() / 2
}

impl Run {
    /// Frees the filter of the run's timely keys, once a log of `segments` segments has left the run
    /// far enough behind. A key table has no copy of it on the disk.
    pub fn unload_if_old(&mut self, segments: u32, geometry: Geometry) {
        if self.shape().form != Form::KeyTable && !is_recent(self.table.name, segments, geometry) {
            self.bloom = None;
        }
    }

    /// The shape of the run's leaves of pairs.
    #[inline]
    pub(super) fn shape(&self) -> Shape {
        self.summary.header.shape
    }

    /// Whether the run has hints, and so refers to key tables.
    #[inline]
    pub(super) fn has_hints(&self) -> bool {
        self.shape().form == Form::Hints
    }

    /// The run's own sorted leaves.
    pub(super) fn sorted(&self) -> Sorted {
        Sorted {
            table: self.table,
            shape: self.shape(),
            fences: Some(self.summary.fences.clone()),
        }
    }

    /// The tables that have the run's pairs, oldest first: its key tables, or else its own.
    pub(super) fn pair_tables(&self) -> Vec<Sorted> {
        match self.has_hints() {
            true => self.summary.key_tables.clone(),
            false => vec![self.sorted()],
        }
    }

    /// What the run's Bloom and ribbon filters would have for `key`.
    #[inline]
    pub(super) fn filter_key(&self, key: Key) -> Key {
        match self.has_hints() {
            true => filter_key(key.high & self.summary.hint_format.prefix_mask()),
            false => key,
        }
    }

    /// The bits of a key's high word from which the run's fingerprints are made. It has all of them
    /// unless the run's hints are shorter than fingerprints.
    pub(super) fn fingerprint_mask(&self) -> u64 {
        let prefix = self.summary.hint_format.prefix_mask();
        let grid = self.summary.membership.directory.grid;
        match self.has_hints() && prefix.leading_ones() < grid.fingerprint_bits() {
            true => prefix,
            false => u64::MAX,
        }
    }

    /// Returns a view of the run that has only the transfer IDs which are kept for good, or `None`
    /// if there can be none. The run's entries are all after position `after`, and none is after
    /// `through`.
    ///
    /// For epochs that left the ID window before the raise, the answer must not depend on whether the
    /// raise has been applied. Replicas copy those at different times, and must write the same runs.
    pub(crate) fn kept_part(
        &self,
        kept: &KeptKeys,
        after: Position,
        through: Position,
    ) -> Option<Self> {
        let overlaps = |it: &RangeInclusive<Position>| after < *it.end() && *it.start() <= through;
        let may_carry = kept.carried.as_ref().is_some_and(overlaps);
        (self.shape().has_kept || may_carry).then(|| Self {
            only_kept: Some(kept.clone()),
            ..self.clone()
        })
    }

    /// Whether a look-up of `wanted` in this view of the run finds a matching pair of its table.
    #[inline]
    pub(super) fn shows(&self, pair: &Pair, wanted: Key) -> bool {
        self.only_kept
            .as_ref()
            .is_none_or(|kept| kept.shows(pair, wanted))
    }

    /// Returns the table that stores the run.
    pub fn table(&self) -> Table {
        self.table
    }

    /// About how many blocks the run adds to a compaction's output.
    pub(crate) fn blocks_when_merged(&self) -> u64 {
        match self.shape().form {
            // A hint and its part of the summary take 7 bytes, where a pair took 17.
            Form::KeyTable => (self.table.blocks() * 7).div_ceil(17),
            Form::Plain | Form::Hints => self.table.blocks(),
        }
    }

    /// Returns the numbers of the segments whose keys the run holds.
    pub fn segments(&self) -> Range<u32> {
        self.table.name.first..self.table.name.end
    }

    /// Returns the number of keys.
    pub fn keys(&self) -> usize {
        self.shape().keys
    }

    /// The bytes of memory used by the run, apart from its directory.
    pub fn memory(&self) -> usize {
        let Summary {
            fences,
            filter,
            ranges,
            key_tables,
            ..
        } = &*self.summary;
        let of_key_tables = key_tables.iter().filter_map(|it| it.fences.as_deref());
        fences.memory()
            + of_key_tables.map(Fences::memory).sum::<usize>()
            + size_of_val(&key_tables[..])
            + size_of_val(&filter.shards[..])
            + size_of_val(&filter.tiles[..])
            + size_of_val(&ranges.by_series[..])
            + self.passing_memory()
    }

    /// The bytes of memory that the run uses once it is old, with its fingerprints in the directory.
    pub fn lasting_memory(&self) -> usize {
        self.memory() - self.passing_memory() + self.summary.header.part_words * size_of::<u64>()
    }

    fn passing_memory(&self) -> usize {
        let hints = self.summary.fresh_hints.as_ref();
        self.bloom.as_ref().map_or(0, |it| size_of_val(&it[..])) + hints.map_or(0, |it| it.memory())
    }
}

impl fmt::Debug for Run {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "run of {} keys from segments {:?}",
            self.keys(),
            self.segments()
        )
    }
}
