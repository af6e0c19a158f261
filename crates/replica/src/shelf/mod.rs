//! What this replica holds that was computed from the log: its checkpoints, and the books on top of them.
//!
//! The [`Shelf`] only knows; the [`Keeper`] acts. It opens the books, feeds them the log, does their
//! chores, fills gaps, and starts over from another checkpoint when that is the way out of a difficulty.

mod catch_up;
mod chores;
mod keeper;
mod pipeline;
mod remedy;
mod stepper;
mod tidy;

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_books::{Books, Chapter, Checkpoint, Manifest};
use mendlog_store::{Address, Damage, Store, Volume, VolumeKind, VolumeName};

pub(crate) use keeper::Keeper;
pub(crate) use pipeline::{Applied, Need, Progress};
pub(crate) use remedy::{Remedies, Remedy, Situation};
pub(crate) use stepper::Stepped;

use crate::context::Context;
use crate::log::Log;
use crate::mend::{Cause, Mender, Piece};

/// What a replica that took a peer's checkpoint has yet to fetch. It is never called damaged, nor absent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gap {
    /// The checkpoint's own manifest, snapshot, runs and rosters.
    pub checkpoint: bool,
    /// Chapters `from..until`, and their log.
    pub from: u32,
    pub until: u32,
    /// Log blocks after the checkpoint and before this one, if it has gone back past a gap to recompute.
    pub tail: u64,
}

impl Gap {
    pub fn has_chapter(&self, chapter: &Chapter) -> bool {
        (self.from..self.until).contains(&chapter.volume.name.first)
    }
}

#[derive(Default)]
pub(crate) struct Manifests {
    pub current: Option<Manifest>,
    /// `None` too if it cannot be read, since nothing needs it.
    pub previous: Option<Manifest>,
}

impl Manifests {
    fn read(
        store: &Store,
        current: Option<Checkpoint>,
        previous: Option<Checkpoint>,
    ) -> Result<Self, Vec<Damage>> {
        let read =
            |checkpoint: Option<Checkpoint>| checkpoint.map(|it| Manifest::read(store, it)).transpose();
        let current = read(current).map_err(|first| Self::all_damage(store, current, first))?;
        Ok(Self { current, previous: read(previous).unwrap_or(None) })
    }

    /// All the damage that can be seen in the tables of a checkpoint's epochs, after the `first` that was met. A
    /// replica that has adopted the checkpoint lacks them all, and would otherwise fetch one block at a time.
    fn all_damage(store: &Store, checkpoint: Option<Checkpoint>, first: Damage) -> Vec<Damage> {
        let mut found = vec![first];
        if let Some(Ok(manifest)) = checkpoint.map(|it| Manifest::read_listing(store, it)) {
            for epoch in manifest.local_epochs(store) {
                let checked = Piece::Volume(epoch.table).check(store, 0..epoch.table.blocks());
                found.extend(checked.unwrap_or_else(|damage| vec![damage]));
            }
        }
        found
    }
}

/// A checkpoint's volumes, chapters aside. Those that peers will drop soonest come first.
pub(crate) fn volumes_of(manifest: &Manifest) -> impl Iterator<Item = Volume> {
    let tables = manifest.epochs.iter().map(|epoch| &epoch.table);
    let older = manifest.runs.iter().rev().chain(&manifest.rosters).chain(tables).copied();
    [manifest.checkpoint.manifest, manifest.snapshot].into_iter().chain(older)
}

fn lists(manifest: &Manifest, name: VolumeName) -> bool {
    match name.kind {
        VolumeKind::Chapter | VolumeKind::Epoch => name.end <= chapters_in(Some(manifest.checkpoint)),
        _ => volumes_of(manifest).any(|volume| volume.name == name),
    }
}

fn chapters_in(checkpoint: Option<Checkpoint>) -> u32 {
    checkpoint.map_or(0, |checkpoint| checkpoint.manifest.name.end)
}

pub(crate) struct Shelf {
    /// `None` stands for the empty log.
    pub current: Option<Checkpoint>,
    /// Kept for peers that are fetching it, and to recompute the current one from.
    pub previous: Option<Checkpoint>,
    pub gap: Option<Gap>,
    /// `None` until they have been read.
    manifests: Option<Manifests>,
    books: Option<Books>,
    /// Whether the log has been checked back to the checkpoint, as far as it can be.
    log_checked: bool,
}

impl Shelf {
    fn unread(current: Option<Checkpoint>, previous: Option<Checkpoint>, gap: Option<Gap>) -> Self {
        Self { current, previous, gap, manifests: None, books: None, log_checked: false }
    }

    pub fn books(&self) -> Option<&Books> {
        self.books.as_ref()
    }

    pub fn manifest(&self) -> Option<&Manifest> {
        self.manifests.as_ref()?.current.as_ref()
    }

    pub fn chapters(&self) -> u32 {
        chapters_in(self.current)
    }

    pub fn has_whole_checkpoint(&self) -> bool {
        self.gap.is_none_or(|gap| !gap.checkpoint)
    }

    /// Whether it is known what there is to scrub.
    pub fn can_list(&self) -> bool {
        self.log_checked && self.manifests.is_some()
    }

    /// Whether the hashes of the log after the checkpoint have been learned, as far as they can be.
    pub fn knows_tail(&self) -> bool {
        self.log_checked
    }

    /// The rule on history: a whole checkpoint, and the log from there on.
    pub fn is_checked(&self) -> bool {
        self.log_checked && self.has_whole_checkpoint()
    }

    /// Whether a volume is in use.
    pub fn keeps(&self, name: VolumeName) -> bool {
        self.current.is_some_and(|checkpoint| checkpoint.manifest.name == name)
            || name.kind == VolumeKind::Epoch && name.end <= self.chapters()
            || self.manifest().is_some_and(|manifest| lists(manifest, name))
            || self.books().is_some_and(|books| books.needs(name))
    }

    /// Tells damage from a gap, for a committed or derived block. `None` if it no longer matters.
    pub fn cause(&self, address: Address, urgent: bool) -> Option<Cause> {
        let in_gap = |gap: Gap| match address {
            Address::Log(index) => self.chapter_of(index).map_or(index < gap.tail, |it| gap.has_chapter(it)),
            Address::Volume(name, _) if name.kind == VolumeKind::Chapter => {
                (gap.from..gap.until).contains(&name.first)
            }
            Address::Volume(..) => gap.checkpoint,
        };
        match address {
            Address::Volume(name, _) if !self.keeps(name) => None,
            _ if self.gap.is_some_and(in_gap) => Some(Cause::Gap { urgent }),
            _ => Some(Cause::Damage),
        }
    }

    /// Has a block mended that something is waiting for.
    pub fn report(&self, cx: &mut Context, mender: &mut Mender, damage: Damage) {
        if let Some(cause) = self.cause(damage.block.address, true) {
            mender.want(cx, damage, cause, 0);
        }
    }

    /// The checkpoint's chapters from this one on, with their log, but for those in the gap.
    pub fn chapter_pieces(&self, from: u32) -> Vec<Piece> {
        let held = |chapter: &&Chapter| self.gap.is_none_or(|gap| !gap.has_chapter(chapter));
        self.history().iter().skip(from as usize).filter(held).copied().flat_map(Piece::of_chapter).collect()
    }

    /// Everything else.
    pub fn other_pieces(&self, log: &Log) -> Vec<Piece> {
        let mut pieces: Vec<Piece> = self.other_volumes().into_iter().map(Piece::Volume).collect();
        pieces.push(tail_piece(log, 0..u64::MAX));
        pieces
    }

    /// The piece that a block is in. Of the tail, only the blocks `around` it.
    pub fn piece_around(&self, address: Address, around: Range<u64>, log: &Log) -> Option<Piece> {
        match address {
            Address::Log(index) if index >= log.tail().base() => Some(tail_piece(log, around)),
            Address::Log(index) => self.chapter_of(index).copied().map(Piece::History),
            Address::Volume(name, _) => {
                let chapter = self.history().get(name.first as usize).map(|chapter| chapter.volume);
                chapter
                    .into_iter()
                    .chain(self.other_volumes())
                    .find(|volume| volume.name == name)
                    .map(Piece::Volume)
            }
        }
    }

    /// In the checkpoint's volumes. The log is not counted.
    pub fn stored_blocks(&self) -> u64 {
        let chapters = self.history().iter().map(|chapter| chapter.volume);
        chapters.chain(self.manifest().into_iter().flat_map(volumes_of)).map(|volume| volume.blocks()).sum()
    }

    fn history(&self) -> &[Chapter] {
        self.manifest().map_or(&[], |manifest| &manifest.chapters)
    }

    fn chapter_of(&self, index: u64) -> Option<&Chapter> {
        self.history().get(self.history().partition_point(|chapter| chapter.end.blocks <= index))
    }

    fn other_volumes(&self) -> Vec<Volume> {
        let whole = self.manifest().filter(|_| self.has_whole_checkpoint());
        let mut volumes: Vec<Volume> = whole.into_iter().flat_map(volumes_of).collect();
        if let Some((chapters, others)) = self.books().map(Books::volumes) {
            volumes.extend(chapters.iter().skip(self.chapters() as usize).map(|chapter| chapter.volume));
            volumes.extend(others);
        }
        volumes.sort_by_key(|volume| volume.name);
        volumes.dedup();
        volumes
    }
}

/// Those of these blocks that are in the tail, committed, and on the disk.
fn tail_piece(log: &Log, indexes: Range<u64>) -> Piece {
    let indexes =
        indexes.start.max(log.tail().base())..indexes.end.min(log.commit().min(log.flushed()).blocks);
    Piece::Tail(log.tail().known(indexes).collect())
}
