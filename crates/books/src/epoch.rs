//! Epochs: the units in which history is archived and deleted.
//!
//! An epoch is a fixed number of chapters ([`Geometry::epoch_chapters`]), as many as the longest index run covers.
//! It ends in a *base checkpoint*, which no replica skips, so that a restore or a replay can begin at any epoch.
//! Its chapters are then listed in a volume of its own. A manifest names only that volume, so it grows by one small
//! item for each epoch, and a replica keeps nothing else in memory for the epochs that it has pruned.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Hash, Head};
use mendlog_store::{BODY_SIZE, Damage, Floor, Geometry, Store, Volume, VolumeKind, VolumeName};

use crate::work::{self, BoxedWork, nonsense};
use crate::{Chapter, Checkpoint};

/// An epoch that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Epoch {
    /// Epochs are numbered from 0.
    pub number: u32,
    /// The end of the epoch before.
    pub start: Head,
    pub end: Head,
    /// The list of its chapters.
    pub table: Volume,
    /// The checkpoint at its end.
    pub base: Checkpoint,
    /// The one index run that covers it, once its smaller runs have been merged.
    pub run: Option<Volume>,
}

impl Epoch {
    /// The name of an epoch's table.
    pub fn table_name(number: u32, geometry: Geometry) -> VolumeName {
        let first = number.saturating_mul(geometry.epoch_chapters());
        VolumeName { kind: VolumeKind::Epoch, first, end: first.saturating_add(geometry.epoch_chapters()) }
    }

    /// The numbers of its chapters.
    pub fn span(&self) -> Range<u32> {
        self.table.name.first..self.table.name.end
    }

    /// The floor of a replica that has pruned this epoch and no later one.
    pub fn floor_after(&self) -> Floor {
        Floor { chapters: self.table.name.end, blocks: self.end.blocks }
    }

    /// Reads its chapters, through the cache.
    pub fn chapters(&self, store: &Store) -> Result<Vec<Chapter>, Damage> {
        let leaves: Vec<u64> = (0..u64::from(self.table.leaves)).collect();
        if !self.table.is_name_cached(store, 0) {
            self.table.prefetch(store, &leaves);
        }
        let mut bytes = Vec::new();
        for leaf in leaves {
            bytes.extend_from_slice(self.table.directory_block(store, leaf)?.body());
        }
        let rows = bytes.chunks(ChapterRow::SIZE).map(|row| ChapterRow::try_from_slice(row).ok());
        let chapters = rows
            .collect::<Option<Vec<_>>>()
            .and_then(|rows| ChapterRow::link(self.start, self.span(), &rows));
        chapters
            .filter(|all| all.last().is_some_and(|last| last.end == self.end))
            .ok_or_else(|| nonsense(self.table))
    }

    /// Writes an epoch's table.
    pub(crate) fn write_table(store: &Store, number: u32, chapters: &[Chapter]) -> BoxedWork<Volume> {
        let rows = chapters.iter().map(|chapter| borsh::to_vec(&ChapterRow::of(chapter)));
        let bytes: Vec<u8> = rows.flat_map(|row| row.expect("a Vec takes any write")).collect();
        let leaves = bytes.chunks(BODY_SIZE).map(<[u8]>::to_vec).collect();
        work::write_leaves(store, Self::table_name(number, store.geometry()), leaves)
    }
}

/// How an epoch's table or a manifest lists a chapter. It starts where the one before it ends.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChapterRow {
    end: Head,
    volume: Volume,
}

impl ChapterRow {
    /// A head is three numbers and a hash. A volume is a kind, three shorter numbers and a hash.
    const SIZE: usize = (3 * 8 + Hash::SIZE) + (1 + 3 * 4 + Hash::SIZE);

    pub fn of(chapter: &Chapter) -> Self {
        Self { end: chapter.end, volume: chapter.volume }
    }

    /// The chapters that some rows describe, if they have these numbers and each one advances the log.
    pub fn link(mut start: Head, numbers: Range<u32>, rows: &[Self]) -> Option<Vec<Chapter>> {
        if rows.len() != numbers.len() {
            return None;
        }
        let chapter = |(&Self { end, volume }, number): (&Self, u32)| {
            let start = std::mem::replace(&mut start, end);
            let is_sound = advances(start, end) && volume.name == Chapter::volume_name(number);
            is_sound.then_some(Chapter { start, end, volume })
        };
        rows.iter().zip(numbers).map(chapter).collect()
    }
}

/// Whether there are some blocks and some entries between two heads.
pub(crate) fn advances(start: Head, end: Head) -> bool {
    start.blocks < end.blocks && start.position < end.position
}
