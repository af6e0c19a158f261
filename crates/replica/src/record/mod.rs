//! The persist record: what it says, and how it is recovered at a start.
//!
//! Rule 13: blocks are flushed, then the record that speaks of them, and only then is anything
//! acknowledged. So a bad block beyond the record's head was never acknowledged and is simply absent,
//! while a bad block within it is damage, and is still reported.

mod recorder;

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Head, ReplicaId, View};
use mendlog_books::Checkpoint;
use mendlog_store::record::{self, Change, Doubt, Reading};
use mendlog_store::{Address, BlockRef, Disk, FORMAT_VERSION, Flaw, LogBlock, MAX_BATCH_BLOCKS, Store};
use mendlog_vsr::Oath;

pub(crate) use recorder::Recorder;

use crate::Cluster;
use crate::founding::Membership;
use crate::shelf::Gap;

/// A start gives up on a disk whose flushes fail this many times in a row.
pub(crate) const FLUSH_ATTEMPTS: u32 = 5;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    pub cluster: Cluster,
    pub me: ReplicaId,
    pub state: State,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct State {
    pub terms: Terms,
    pub head: Head,
    pub hints: Hints,
}

/// What could not be worked out again from the log, and so goes to the spare file whenever it changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Terms {
    pub oath: Oath,
    /// Counts the times that the head has moved other than by growing.
    pub cuts: u64,
    pub checkpoint: Option<Checkpoint>,
    pub previous: Option<Checkpoint>,
    pub gap: Option<Gap>,
    pub loss: Option<Loss>,
    pub membership: Membership,
}

/// What only saves work, and can be written at leisure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Hints {
    /// At least this much is committed. It is never short of the checkpoint.
    pub commit: Head,
    /// The chapter that the background scrubber has reached.
    pub scrubbed: u32,
}

/// A committed log block of which no copy could be had. A restart must not forget it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Loss {
    pub block: BlockRef,
    /// There are others, which only a scrub will find again.
    pub more: bool,
}

/// What one record says about the log. The simulator's durability checker reads this from each flushed record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordedLog {
    /// The highest view promised or followed.
    pub view: View,
    /// The latest view whose starting log the replica has wholly held.
    pub log_view: View,
    /// The end of the log.
    pub head: Head,
}

impl RecordedLog {
    /// Reads a block of the record file. `None` if its first copy is not intact.
    pub fn decode(block: &[u8]) -> Option<Self> {
        let copy = record::decode_first_copy(block)?;
        let state = Record::deserialize(&mut &copy.contents[..]).ok()?.state;
        Some(Self { view: state.terms.oath.view, log_view: state.terms.oath.log_view, head: state.head })
    }
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("it belongs to replica {replica} of {:?}, a cluster of {}", cluster.name, cluster.replicas)]
    Mismatch { cluster: Cluster, replica: ReplicaId },
    #[error("it has format version {0}, and this mendlog reads only version {FORMAT_VERSION}")]
    Version(u8),
    #[error("it holds no readable record")]
    NoRecord,
    #[error("it already holds a replica's files")]
    NotEmpty,
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Record {
    pub fn write(&self, disk: &dyn Disk, sequence: u64, change: Change) -> io::Result<()> {
        record::write(disk, sequence, &borsh::to_vec(self)?, change)
    }

    /// The newest record that can be read, and its number.
    pub fn decode(reading: &Reading) -> Result<(Self, u64), OpenError> {
        let copy = reading.newest.as_ref().ok_or(OpenError::NoRecord)?;
        if copy.version != FORMAT_VERSION {
            return Err(OpenError::Version(copy.version));
        }
        let record = Self::deserialize(&mut &copy.contents[..]).ok().filter(Self::is_sane);
        Ok((record.ok_or(OpenError::NoRecord)?, copy.sequence))
    }

    fn is_sane(&self) -> bool {
        let State { terms, head, hints } = self.state;
        let mut checkpoints = terms.checkpoint.iter().chain(&terms.previous);
        self.cluster.geometry.is_sane()
            && self.me.0 < self.cluster.replicas
            && self.cluster.replicas <= ReplicaId::LIMIT
            && terms.oath.log_view <= terms.oath.view
            && checkpoints.all(|checkpoint| checkpoint.head.blocks <= hints.commit.blocks)
            && hints.commit.blocks <= head.blocks
            && (terms.membership.founding().is_some() || head == Head::GENESIS)
    }
}

impl State {
    /// Rule 14: makes up for a later record that may have been lost.
    ///
    /// | The lost record could have said | The log beyond our head | So |
    /// |---|---|---|
    /// | only that the log grew | ends cleanly | take the head from the log |
    /// | only that the log grew | ends in damage | we may have acknowledged that too: report where it ends |
    /// | only that the log grew | is gone, and our head's block with it | any amount may be gone: count as empty |
    /// | anything | | we may have promised anything: count as empty |
    ///
    /// A replica that counts as empty keeps its blocks, and serves them to anyone who knows their hashes.
    pub fn resolve(&mut self, doubt: Doubt, store: &Store) {
        let ceiling = match doubt {
            Doubt::None => return,
            Doubt::Growth => self.regrow(store).filter(|_| !self.is_cut_short(store)),
            Doubt::Anything => None,
        };
        // An empty replica acknowledges nothing, so what it was unsure of before is still all.
        let oath = &mut self.terms.oath;
        if ceiling.is_none() || !oath.empty && ceiling != Some(self.head.blocks) {
            oath.empty = true;
            oath.ceiling = ceiling;
        }
    }

    /// [`resolve`](Self::resolve)s, and flushes the blocks that this adds, which a kill may have left
    /// unflushed. A flush that fails may have dropped them, so then the log is read again.
    pub fn recover(self, doubt: Doubt, store: &Store) -> io::Result<Self> {
        let attempt = || {
            let mut state = self;
            state.resolve(doubt, store);
            store.flush_log(self.head.blocks..state.head.blocks).map(|()| state)
        };
        (1..FLUSH_ATTEMPTS).find_map(|_| attempt().ok()).map_or_else(attempt, Ok)
    }

    /// If the log has been cut off before our head, it proves nothing that there is none beyond.
    fn is_cut_short(&self, store: &Store) -> bool {
        let last = self.head.blocks.checked_sub(1).map(|index| store.survey(Address::Log(index), 1));
        matches!(last.as_deref(), Some([Err(Flaw::Absent)]))
    }

    /// Moves the head to the last batch of the log view, and gives the most blocks that the log can have
    /// had, or `None` if the damage has no end in sight.
    ///
    /// Since the log view was raised, all growth has been that view's, and a view has only one log. So a
    /// block that bears its stamp vouches for itself, whatever damage lies before. Any other is a leftover.
    fn regrow(&mut self, store: &Store) -> Option<u64> {
        let (mut from, mut ceiling) = (self.head.blocks, 0);
        loop {
            let (before, end) = (self.head, from + MAX_BATCH_BLOCKS as u64);
            for (found, index) in store.survey(Address::Log(from), MAX_BATCH_BLOCKS).into_iter().zip(from..) {
                match found.map(LogBlock::parse) {
                    Ok(Some(block))
                        if block.ends_batch() && block.stamp().view == self.terms.oath.log_view =>
                    {
                        self.head = block.head();
                    }
                    Ok(_) | Err(Flaw::Absent) => {}
                    Err(_) => ceiling = index + 1,
                }
            }
            if self.head == before {
                return (ceiling < end).then_some(ceiling.max(self.head.blocks));
            }
            from = self.head.blocks;
        }
    }
}

#[cfg(test)]
mod tests {
    use mendlog_base::Hash;
    use mendlog_store::{Geometry, MemoryDisk, Volume, VolumeKind, VolumeName};

    use super::*;

    #[test]
    fn a_record_that_contradicts_itself_is_no_record_however_good_its_checksum() {
        let reads_back = |change: fn(&mut Record)| {
            let cluster = Cluster { name: "test".into(), replicas: 6, geometry: Geometry::default() };
            let mut record = Record { cluster, me: ReplicaId(5), state: State::default() };
            change(&mut record);
            let disk = MemoryDisk::default();
            record.write(&disk, 1, Change::Other).unwrap();
            Record::decode(&record::read(&disk)).is_ok()
        };
        assert!(reads_back(|_| {}));
        assert!(!reads_back(|record| record.me = ReplicaId(6)));
        assert!(!reads_back(|record| record.state.head = one_block()));
        assert!(!reads_back(|record| record.cluster.replicas = ReplicaId::LIMIT + 1));
        assert!(!reads_back(|record| record.cluster.geometry.segment_blocks = 0));
        assert!(!reads_back(|record| record.state.terms.oath.log_view = View(1)));
        assert!(!reads_back(|record| record.state.hints.commit = one_block()));
        assert!(!reads_back(|record| {
            let name = VolumeName { kind: VolumeKind::Manifest, first: 0, end: 1 };
            let manifest = Volume { name, leaves: 1, root: Hash::ZERO };
            record.state.terms.previous = Some(Checkpoint { head: one_block(), manifest });
        }));
    }

    fn one_block() -> Head {
        Head { blocks: 1, position: mendlog_base::Position(1), hash: Hash::of(b"block"), ..Head::GENESIS }
    }
}
