//! A checkpoint, and the list of the volumes that make it up.
//!
//! The list holds each volume's hash, and each chapter's volume holds those of its log blocks. So the one
//! hash in a [`Checkpoint`] vouches for everything before it, and replicas that agree on it agree on all.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::Head;
use mendlog_store::{Address, BODY_SIZE, Damage, Store, Volume, VolumeKind, VolumeName};

use crate::work::{self, BoxedWork, STEP_BLOCKS, nonsense};
use crate::{Chapter, roster};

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
    /// From the first, without a gap.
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
    /// Each one's end, and its volume.
    pub chapters: Vec<(Head, Volume)>,
    pub runs: Vec<Volume>,
    pub rosters: Vec<Volume>,
    pub snapshot: Volume,
}

impl Manifest {
    pub fn read(store: &Store, checkpoint: Checkpoint) -> Result<Self, Damage> {
        let (volume, mut bytes) = (checkpoint.manifest, Vec::new());
        for first in (0..u64::from(volume.leaves)).step_by(STEP_BLOCKS) {
            let leaves = volume.read_leaves(store, first..first + STEP_BLOCKS as u64)?;
            leaves.iter().for_each(|leaf| bytes.extend_from_slice(leaf.body()));
        }
        let manifest = Listing::try_from_slice(&bytes).ok().map(|listing| listing.into_manifest(volume));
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
        let checkpoint = Listing::try_from_slice(&bytes).ok()?.into_manifest(volume).checkpoint;
        Self::read(store, checkpoint).ok().map(|manifest| manifest.checkpoint)
    }

    /// About how many blocks the ledger is loaded from. A roster's last leaf is left out, as it may be nearly empty.
    pub fn load_blocks(&self) -> u64 {
        self.snapshot.blocks()
            + self.rosters.iter().map(|roster| u64::from(roster.leaves.saturating_sub(1))).sum::<u64>()
    }

    /// Whether the chapters follow one another, as do the rosters, and the runs cover exactly the chapters.
    fn is_whole(&self) -> bool {
        let advances = |it: &Chapter| it.start.blocks < it.end.blocks && it.start.position < it.end.position;
        let covered =
            self.runs.iter().try_fold(0, |end, run| (run.name.first == end).then_some(run.name.end));
        let chapters = self.checkpoint.manifest.name.end;
        self.chapters.iter().all(advances)
            && self.chapters.len() == chapters as usize
            && covered == Some(chapters)
            && self.rosters.iter().zip(0..).all(|(it, number)| it.name == roster::name(number))
    }
}

impl Listing {
    pub fn write(self, store: &Store) -> BoxedWork<Manifest> {
        let name = VolumeName { kind: VolumeKind::Manifest, first: 0, end: self.chapters.len() as u32 };
        let bytes = borsh::to_vec(&self).expect("a Vec takes any write");
        let writing = work::write_volume(store, name, move |writer| {
            let leaves = bytes.chunks(BODY_SIZE);
            leaves
                .clone()
                .skip(writer.leaves() as usize)
                .take(STEP_BLOCKS)
                .for_each(|leaf| writer.push(leaf));
            writer.leaves() as usize == leaves.len()
        });
        work::map(writing, |volume| self.into_manifest(volume))
    }

    fn into_manifest(self, manifest: Volume) -> Manifest {
        let mut head = Head::GENESIS;
        let chapter = |(end, volume)| Chapter { start: std::mem::replace(&mut head, end), end, volume };
        let chapters = self.chapters.into_iter().map(chapter).collect();
        Manifest {
            checkpoint: Checkpoint { head, manifest },
            chapters,
            runs: self.runs,
            rosters: self.rosters,
            snapshot: self.snapshot,
        }
    }
}
