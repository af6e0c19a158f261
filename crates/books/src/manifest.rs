//! A checkpoint, and the list of the volumes that make it up.
//!
//! The list holds each volume's hash, each epoch's table holds those of its chapters, and each chapter's volume holds
//! those of its log blocks. So the one hash in a [`Checkpoint`] vouches for everything before it, and replicas that
//! agree on it agree on all.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::Head;
use mendlog_store::{Address, BODY_SIZE, Damage, Geometry, Store, Volume, VolumeKind, VolumeName};

use crate::epoch::{ChapterRow, advances};
use crate::work::{self, BoxedWork, STEP_BLOCKS, nonsense};
use crate::{Chapter, Epoch, roster};

/// The books as they stood at the end of a chapter. Identical on every replica that makes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub head: Head,
    /// Its name's `end` is the number of chapters.
    pub manifest: Volume,
}

/// What a checkpoint consists of.
#[derive(Clone, Debug)]
pub struct Manifest {
    pub checkpoint: Checkpoint,
    /// All the epochs that have ended, from the first.
    pub epochs: Vec<Epoch>,
    /// The newest chapters, without a gap: all since the last epoch, and those of the epochs that were above the
    /// store's floor when this was read.
    pub chapters: Vec<Chapter>,
    /// Oldest first.
    pub runs: Vec<Volume>,
    /// All that the accounts fill, from the first.
    pub rosters: Vec<Volume>,
    pub snapshot: Volume,
}

/// A manifest's bytes.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Listing {
    pub epochs: Vec<EpochRow>,
    /// Those since the last epoch.
    pub chapters: Vec<ChapterRow>,
    pub runs: Vec<Volume>,
    pub rosters: Vec<Volume>,
    pub snapshot: Volume,
}

/// How a manifest lists an [`Epoch`].
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct EpochRow {
    pub end: Head,
    pub table: Volume,
    /// The manifest of its base checkpoint. `None` in that manifest itself, which cannot hold its own hash.
    pub base: Option<Volume>,
    pub run: Option<Volume>,
}

impl Manifest {
    /// Reads a manifest, and the tables of its epochs that are above the store's floor.
    pub fn read(store: &Store, checkpoint: Checkpoint) -> Result<Self, Damage> {
        let mut manifest = Self::read_listing(store, checkpoint)?;
        let mut chapters = Vec::new();
        for epoch in manifest.local_epochs(store) {
            chapters.extend(epoch.chapters(store)?);
        }
        manifest.chapters.splice(..0, chapters);
        Ok(manifest)
    }

    /// Reads only the manifest's own file, so the result has only the chapters since the last epoch.
    pub fn read_listing(store: &Store, checkpoint: Checkpoint) -> Result<Self, Damage> {
        let (volume, mut bytes) = (checkpoint.manifest, Vec::new());
        for first in (0..u64::from(volume.leaves)).step_by(STEP_BLOCKS) {
            let leaves = volume.read_leaves(store, first..first + STEP_BLOCKS as u64)?;
            leaves.iter().for_each(|leaf| bytes.extend_from_slice(leaf.body()));
        }
        let listing = Listing::try_from_slice(&bytes).ok();
        let manifest = listing.and_then(|listing| listing.into_manifest(volume, store.geometry()));
        manifest.filter(|it| it.checkpoint == checkpoint && it.is_whole()).ok_or_else(|| nonsense(volume))
    }

    /// The checkpoint that a manifest's file describes, if the file is whole. It is for a disk whose record is lost,
    /// so nothing vouches for the file but its own hashes.
    pub fn find(store: &Store, name: VolumeName) -> Option<Checkpoint> {
        let blocks = (0..).map_while(|index| store.survey(Address::Volume(name, index), 1).remove(0).ok());
        let blocks: Vec<_> = blocks.collect();
        let root = blocks.last()?.hash();
        let mut shapes = (1..=blocks.len() as u32).rev().map(|leaves| Volume { name, leaves, root });
        let volume = shapes.find(|volume| volume.blocks() == blocks.len() as u64)?;
        let bytes: Vec<u8> =
            blocks[..volume.leaves as usize].iter().flat_map(|leaf| leaf.body()).copied().collect();
        let listing = Listing::try_from_slice(&bytes).ok()?;
        let checkpoint = listing.into_manifest(volume, store.geometry())?.checkpoint;
        Self::read_listing(store, checkpoint).ok().map(|manifest| manifest.checkpoint)
    }

    /// The epochs that are above the store's floor.
    pub fn local_epochs(&self, store: &Store) -> &[Epoch] {
        self.epochs.get(store.floor().epochs(store.geometry()) as usize..).unwrap_or_default()
    }

    /// The chapter with this number, if it is among [`chapters`](Self::chapters).
    pub fn chapter(&self, number: u32) -> Option<&Chapter> {
        self.chapters.get(number.checked_sub(self.chapters.first()?.number())? as usize)
    }

    /// About how many blocks the ledger is loaded from. A roster's last leaf is left out, as it may be nearly empty.
    pub fn load_blocks(&self) -> u64 {
        self.snapshot.blocks()
            + self.rosters.iter().map(|roster| u64::from(roster.leaves.saturating_sub(1))).sum::<u64>()
    }

    /// Whether the rosters follow one another, and the runs cover exactly the chapters.
    fn is_whole(&self) -> bool {
        let covered =
            self.runs.iter().try_fold(0, |end, run| (run.name.first == end).then_some(run.name.end));
        covered == Some(self.checkpoint.manifest.name.end)
            && self.rosters.iter().zip(0..).all(|(it, number)| it.name == roster::name(number))
    }
}

impl Listing {
    /// Writes the manifest of the checkpoint that follows so many chapters.
    pub fn write(self, store: &Store, chapters: u32) -> BoxedWork<Manifest> {
        let name = VolumeName { kind: VolumeKind::Manifest, first: 0, end: chapters };
        let bytes = borsh::to_vec(&self).expect("a Vec takes any write");
        let writing = work::write_leaves(store, name, bytes.chunks(BODY_SIZE).map(<[u8]>::to_vec).collect());
        let geometry = store.geometry();
        work::map(writing, move |volume| {
            self.into_manifest(volume, geometry).expect("our own listing is in order")
        })
    }

    /// `None` unless the epochs and chapters follow one another, and are as many as the manifest's name says.
    fn into_manifest(self, manifest: Volume, geometry: Geometry) -> Option<Manifest> {
        let count = manifest.name.end;
        if self.epochs.len() != (count / geometry.epoch_chapters()) as usize {
            return None;
        }
        let mut head = Head::GENESIS;
        let mut epochs = Vec::with_capacity(self.epochs.len());
        for (EpochRow { end, table, base, run }, number) in self.epochs.into_iter().zip(0..) {
            let start = std::mem::replace(&mut head, end);
            let base = Checkpoint { head: end, manifest: base.unwrap_or(manifest) };
            let name = Epoch::table_name(number, geometry);
            if !advances(start, end) || table.name != name || base.manifest.name.end != name.end {
                return None;
            }
            epochs.push(Epoch { number, start, end, table, base, run });
        }
        let chapters =
            ChapterRow::link(head, count - count % geometry.epoch_chapters()..count, &self.chapters)?;
        Some(Manifest {
            checkpoint: Checkpoint { head: chapters.last().map_or(head, |chapter| chapter.end), manifest },
            epochs,
            chapters,
            runs: self.runs,
            rosters: self.rosters,
            snapshot: self.snapshot,
        })
    }
}
