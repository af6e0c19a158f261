//! The catalog: the current set of segments and index runs, like a "version" in LevelDB.
//!
//! A catalog is immutable, and is replaced as a whole. A reader that holds one can keep using it
//! while segments are written and runs are compacted, with no lock held across I/O.

use std::ops::Range;
use std::sync::Arc;

use mendlog_base::Position;
use mendlog_store::{Damage, Store};

use crate::index::{self, Key, Run};
use crate::open_segment::OpenSegment;
use crate::{Epoch, SegmentIndex};

/// The segments, epochs and runs that make up history at one moment.
#[derive(Clone)]
pub(crate) struct Catalog {
    /// The epochs whose base checkpoints have been made, from the first.
    pub epochs: Arc<[Epoch]>,
    /// The newest written segments, without gaps. Earlier ones are found through `epochs`.
    pub segments: Arc<[SegmentIndex]>,
    /// The runs, oldest first. Together they index every written segment.
    pub runs: Vec<Run>,
    /// The segments that are still in memory. The last one is being appended to.
    pub open_segments: Vec<Arc<OpenSegment>>,
}

impl Catalog {
    /// How many segments have been written.
    pub fn written(&self) -> u32 {
        self.open_segments[0].number
    }

    /// Returns the part of [`segments`](Self::segments) with these numbers.
    pub fn segments_in(&self, numbers: Range<u32>) -> &[SegmentIndex] {
        let place = |number| {
            self.segments
                .partition_point(|segment| segment.number() < number)
        };
        &self.segments[place(numbers.start)..place(numbers.end)]
    }

    /// Gives each epoch its run, once that has been merged.
    pub fn note_merged_epochs(&mut self) {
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

    /// Returns the segment that is being appended to.
    pub fn open(&self) -> &OpenSegment {
        self.open_segments
            .last()
            .expect("one chapter is always open")
    }

    /// Returns the finished segments that are waiting to be written.
    pub fn finished(&self) -> &[Arc<OpenSegment>] {
        &self.open_segments[..self.open_segments.len() - 1]
    }

    /// Looks keys up in all the segments before the open one.
    pub fn look_up_finished(
        &self,
        store: &Store,
        keys: &[Key],
    ) -> Result<Vec<Option<Position>>, Damage> {
        let mut found = index::look_up(store, &self.runs, keys)?;
        self.finished()
            .iter()
            .for_each(|open_segment| open_segment.look_up(keys, &mut found));
        Ok(found)
    }

    /// Like [`look_up_finished`](Self::look_up_finished), but returns `None` instead of reading the
    /// disk.
    pub fn look_up_finished_cached(
        &self,
        store: &Store,
        keys: &[Key],
    ) -> Option<Vec<Option<Position>>> {
        let mut found = index::look_up_cached(store, &self.runs, keys)?;
        self.finished()
            .iter()
            .for_each(|open_segment| open_segment.look_up(keys, &mut found));
        Some(found)
    }
}
