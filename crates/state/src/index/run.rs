//! A run: the sorted keys of some consecutive segments, stored in a table. It corresponds to an
//! SSTable in other LSM trees.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use mendlog_store::{Damage, Fault, Store, Table};

use super::key::Pair;
use super::layout::{Shape, Summary, garbled};
use crate::{BoxedWork, Work};

/// How many leaves one step reads or writes: a megabyte.
pub(super) const STEP_LEAVES: usize = 256;

/// An open run, with its filter and fence pointers in memory. Clones share that memory.
#[derive(Clone)]
pub struct Run {
    pub(super) table: Table,
    pub(super) summary: Arc<Summary>,
    /// Whether this value stands only for the run's [kept part](Self::kept_part).
    pub(super) only_kept: bool,
}

impl Run {
    /// Loads the filter and fences of a run that is on disk.
    pub fn open(store: &Store, table: Table) -> BoxedWork<Self> {
        Box::new(Opening {
            store: store.clone(),
            table,
            summary: None,
            unread: 0..0,
        })
    }

    /// Returns a view of the run that has only the transfer IDs which are kept for good, or `None`
    /// if there are none.
    pub(crate) fn kept_part(&self) -> Option<Self> {
        self.summary.shape.has_kept.then(|| Self {
            only_kept: true,
            ..self.clone()
        })
    }

    /// Whether a pair of the run's table belongs to this view of it.
    #[inline]
    pub(super) fn shows(&self, pair: &Pair) -> bool {
        pair.is_kept() || !self.only_kept
    }

    /// Returns the table that stores the run.
    pub fn table(&self) -> Table {
        self.table
    }

    /// Returns the numbers of the segments whose keys the run holds.
    pub fn segments(&self) -> Range<u32> {
        self.table.name.first..self.table.name.end
    }

    /// Returns the number of keys.
    pub fn keys(&self) -> usize {
        self.summary.shape.keys
    }

    /// The bytes of memory used by the run's filter and fence pointers.
    pub fn memory(&self) -> usize {
        let Summary { fences, filter, .. } = &*self.summary;
        size_of_val(&fences[..]) + size_of_val(&filter.shards[..]) + size_of_val(&filter.tiles[..])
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

struct Opening {
    store: Store,
    table: Table,
    summary: Option<Summary>,
    unread: Range<usize>,
}

impl Opening {
    /// Reads the run's shape from its last leaf, and allocates an empty summary of that shape.
    fn begin(&mut self) -> Result<Summary, Damage> {
        let last = self
            .table
            .block(&self.store, u64::from(self.table.leaves.saturating_sub(1)))?;
        let mut summary = Summary::new(Shape::read(&last)?, self.table.name);
        self.unread = summary.leaves();
        if self.unread.end != self.table.leaves as usize {
            return Err(garbled(&last));
        }
        summary.filter.reserve();
        // A failure to reserve is harmless: the vector then grows as the fences are read.
        let _ = summary
            .fences
            .try_reserve_exact(summary.shape.pair_leaves());
        Ok(summary)
    }
}

impl Work for Opening {
    type Output = Run;

    fn step(&mut self) -> Result<Option<Run>, Fault> {
        let summary = match self.summary.take() {
            Some(summary) => summary,
            None => self.begin()?,
        };
        let summary = self.summary.insert(summary);
        let next = self.unread.start as u64;
        for leaf in self
            .table
            .read_leaves(&self.store, next..next + STEP_LEAVES as u64)?
        {
            summary.load_leaf(&leaf)?;
            self.unread.start += 1;
        }
        let whole = self.summary.take_if(|_| self.unread.is_empty());
        Ok(whole.map(|summary| Run {
            table: self.table,
            summary: Arc::new(summary),
            only_kept: false,
        }))
    }
}
