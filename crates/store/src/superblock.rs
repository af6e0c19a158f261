//! The superblock: the few hundred bytes in which a replica says what it has promised and how far
//! its log goes. It is written after the blocks that it speaks of, and apart from them.
//!
//! No peer can mend it, so it is kept many times over. Each 512-byte sector of a block is a whole
//! copy, which makes torn writes and flipped bits harmless. Each block has a twin a megabyte away.
//! Odd and even records take turns, so a write never endangers the last. And a superblock that
//! changes more than the head also goes to a second file, before anything is done on the strength
//! of it.
//!
//! A power cut may destroy the blocks that are being written. So a [`Writer`] has one pair of twins
//! in flight at a time, and starts with any pair that is already bad. Power cuts alone then never
//! cost more than one pair.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use mendlog_base::Hash;

use crate::{BLOCK_SIZE, Disk, DurableWrite, Extent, FORMAT_VERSION, FileName};

const SECTOR_SIZE: usize = 512;
const SECTORS: usize = BLOCK_SIZE / SECTOR_SIZE;
const MAGIC: [u8; 7] = *b"mendlog";
const PREAMBLE_SIZE: usize = Hash::SIZE + MAGIC.len() + 1 + 1 + 8;
/// The directory ID ends the sector, so that the preamble of an older format still parses and gives
/// its version.
const TRAILER_SIZE: usize = 8;

/// Shorter contents are padded with zeros.
pub const CONTENTS_SIZE: usize = SECTOR_SIZE - PREAMBLE_SIZE - TRAILER_SIZE;

/// Twins of even records, twins of odd records, and the spare twins.
const SLOTS: [(FileName, u64); 6] = [
    (FileName::Superblock, 0),
    (FileName::Superblock, 256),
    (FileName::Superblock, 1),
    (FileName::Superblock, 257),
    (FileName::SpareSuperblock, 0),
    (FileName::SpareSuperblock, 256),
];
/// Pair `n` is slots `2n` and `2n + 1`.
const PAIRS: usize = SLOTS.len() / 2;
const SPARES: usize = 2;

/// A block that no slot uses, for [`probe`].
const PROBE: (FileName, u64) = (FileName::Superblock, 128);

/// How far the numbering skips when later superblocks may be hidden in slots that cannot be read.
/// If those become readable again, they must not outrank what has been written since. It is even,
/// so the turns are kept.
const SEQUENCE_SKIP: u64 = 1 << 32;

/// The pair whose turn it is to hold this record.
fn turn(sequence: u64) -> usize {
    (sequence % 2) as usize
}

/// Drawn at random when a directory gets its first record, and kept in every copy. A sector that
/// has strayed here from another replica, or from an earlier use of the same disk, has another ID
/// and so counts as damage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct DirectoryId(pub u64);

/// How a superblock differs from the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// The log grew, which the log itself can show if this record is lost.
    Growth,
    /// The log could not show it, so the superblock goes to the spare file too.
    Other,
}

/// Numbers one directory's superblocks, and writes them in an order that no power cut can make
/// harmful.
#[derive(Clone, Copy, Debug)]
pub struct Writer {
    directory: DirectoryId,
    next: u64,
    /// The pairs that may hold no intact copy: they were found so, or a write to them failed.
    bad: [bool; PAIRS],
}

impl Writer {
    /// For a directory with no superblock.
    pub fn new(directory: DirectoryId) -> Self {
        Self {
            directory,
            next: 1,
            bad: [false; PAIRS],
        }
    }

    /// Goes on from what was read. `fresh` is used if that was nothing.
    pub fn resume(reading: &Reading, fresh: DirectoryId) -> Self {
        let Some(newest) = &reading.newest else {
            return Self::new(fresh);
        };
        let skip = if reading.doubt == Doubt::None {
            0
        } else {
            SEQUENCE_SKIP
        };
        Self {
            directory: newest.directory,
            next: newest.sequence + skip + 1,
            bad: reading.illegible,
        }
    }

    /// The number of the last superblock that it wrote.
    pub fn sequence(&self) -> u64 {
        self.next.wrapping_sub(1)
    }

    /// Writes the next record durably. After a failure, the same record must be written again.
    ///
    /// The spares come before the twins. A superblock that is destroyed in flight then leaves no
    /// [`Doubt`]: either the twins still show that it was never finished, or the spares have it.
    pub fn write(&mut self, disk: &dyn Disk, contents: &[u8], change: Change) -> io::Result<()> {
        let (own, other) = (turn(self.next), turn(self.next.wrapping_add(1)));
        let mut pairs = match change {
            Change::Growth => vec![own],
            Change::Other if self.bad[other] => vec![other, SPARES, own],
            Change::Other => vec![SPARES, own],
        };
        pairs.sort_by_key(|&pair| !self.bad[pair]);
        for pair in pairs {
            self.begin_pair(pair, contents).perform(disk)?;
            self.bad[pair] = false;
        }
        self.next = self.next.wrapping_add(1);
        Ok(())
    }

    /// Begins a superblock of [`Change::Growth`], which takes a single write. The caller makes that
    /// write, and calls [`end_growth`](Self::end_growth) if it succeeds. Otherwise the same record
    /// must be written again.
    pub fn begin_growth(&mut self, contents: &[u8]) -> DurableWrite {
        self.begin_pair(turn(self.next), contents)
    }

    /// Notes that the write from [`begin_growth`](Self::begin_growth) is durable.
    pub fn end_growth(&mut self) {
        self.bad[turn(self.next)] = false;
        self.next = self.next.wrapping_add(1);
    }

    /// The write of both twins of a pair, which counts as bad until that has succeeded.
    fn begin_pair(&mut self, pair: usize, contents: &[u8]) -> DurableWrite {
        self.bad[pair] = true;
        let extent = |slot: usize| {
            let (file, first_block) = SLOTS[slot];
            Extent {
                file,
                first_block,
                blocks: vec![self.encode(slot, contents)],
            }
        };
        DurableWrite {
            extents: vec![extent(2 * pair), extent(2 * pair + 1)],
        }
    }

    /// Reads the slots back, and notes which pairs have gone bad. Only its own directory's copies
    /// count as intact.
    pub fn check(&mut self, disk: &dyn Disk) -> Reading {
        let reading = Reading::of(read_slots(disk), Some((FORMAT_VERSION, self.directory)));
        self.bad = reading.illegible;
        reading
    }

    fn encode(&self, slot: usize, contents: &[u8]) -> Bytes {
        assert!(contents.len() <= CONTENTS_SIZE);
        let (mut sector, mut end) = ([0; SECTOR_SIZE], Hash::SIZE);
        for field in [
            &MAGIC[..],
            &[FORMAT_VERSION, slot as u8],
            &self.next.to_le_bytes(),
            contents,
        ] {
            sector[end..][..field.len()].copy_from_slice(field);
            end += field.len();
        }
        sector[SECTOR_SIZE - TRAILER_SIZE..].copy_from_slice(&self.directory.0.to_le_bytes());
        let hash = Hash::of(&sector[Hash::SIZE..]);
        sector[..Hash::SIZE].copy_from_slice(&hash.0);
        sector.repeat(SECTORS).into()
    }
}

/// Writes one superblock with a given number, under the ID that the directory has. It is for tools
/// and tests that edit a stopped replica's superblock. A replica keeps a [`Writer`].
pub fn write(disk: &dyn Disk, sequence: u64, contents: &[u8], change: Change) -> io::Result<()> {
    let writer = Writer::resume(&read(disk), DirectoryId::default());
    Writer {
        next: sequence,
        ..writer
    }
    .write(disk, contents, change)
}

/// Makes durable whatever a killed process left unflushed in the superblock's files.
pub fn flush(disk: &dyn Disk) -> io::Result<()> {
    disk.flush(FileName::Superblock)?;
    disk.flush(FileName::SpareSuperblock)
}

/// Writes zeros to an unused block. It tells bad sectors, which a write can mend, from a disk that
/// is out of order.
pub fn probe(disk: &dyn Disk) -> io::Result<()> {
    disk.write(PROBE.0, PROBE.1, &[vec![0; BLOCK_SIZE].into()])?;
    disk.flush(PROBE.0)
}

/// One intact copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Copy {
    pub version: u8,
    pub directory: DirectoryId,
    pub sequence: u64,
    pub contents: Vec<u8>,
}

/// A format version and a directory ID. Copies that differ in either were not written by the same
/// replica.
type Origin = (u8, DirectoryId);

impl Copy {
    fn origin(&self) -> Origin {
        (self.version, self.directory)
    }
}

/// Decodes the first copy in a block of the superblock, whichever slot it was written to.
pub fn decode_first_copy(block: &[u8]) -> Option<Copy> {
    let sector = block.get(..SECTOR_SIZE)?;
    let slot = sector[Hash::SIZE + MAGIC.len() + 1];
    decode(slot.into(), sector)
}

fn decode(slot: usize, sector: &[u8]) -> Option<Copy> {
    let (hash, covered) = sector.split_first_chunk()?;
    let (&[version, written_to], rest) = covered.strip_prefix(&MAGIC)?.split_first_chunk()?;
    let (sequence, rest) = rest.split_first_chunk()?;
    let (contents, directory) = rest.split_last_chunk()?;
    let (sequence, directory) = (
        u64::from_le_bytes(*sequence),
        DirectoryId(u64::from_le_bytes(*directory)),
    );
    let intact =
        Hash(*hash) == Hash::of(covered) && usize::from(written_to) == slot && sequence < 1 << 63;
    intact.then(|| Copy {
        version,
        directory,
        sequence,
        contents: contents.to_vec(),
    })
}

/// What a later superblock, written and then destroyed, could have said.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// There was none: its place holds an earlier one.
    None,
    /// Only that the log grew, or the spare file would have it.
    Growth,
    Anything,
}

/// What the six slots hold.
#[derive(Clone, Debug)]
pub struct Reading {
    /// The newest copy of the directory that has the most intact sectors here.
    pub newest: Option<Copy>,
    pub doubt: Doubt,
    /// The blocks in which any copy is bad, by file and number.
    pub damaged: Vec<(FileName, u64)>,
    /// Those of them whose reads failed, with the error. They are not known to be blank, and may be
    /// intact.
    pub unreadable: Vec<(FileName, String)>,
    /// How many slots hold a copy of that directory's.
    pub owned_slots: usize,
    /// Whether some sectors are another directory's.
    pub has_strays: bool,
    /// Whether another directory could have the most sectors, if the unreadable ones were its own.
    pub could_be_outvoted: bool,
    /// Whether some twins hold different records. A crash does that harmlessly, and so does a lost
    /// write.
    pub uneven: bool,
    /// The number of the newest superblock in the spare file.
    pub spare: Option<u64>,
    /// The pairs with no intact copy.
    illegible: [bool; PAIRS],
}

/// That of a blank disk.
impl Default for Reading {
    fn default() -> Self {
        Self::of(SLOTS.iter().map(|_| Ok(Vec::new())).collect(), None)
    }
}

impl Reading {
    pub const BLOCKS: u64 = SLOTS.len() as u64;

    /// Whether both pairs of twins are gone. Any number of records may then be lost, and no power
    /// cut is to blame.
    pub fn has_only_spares(&self) -> bool {
        self.illegible == [true, true, false]
    }

    /// The slots as the given owner's, or else as those of whoever has the most sectors in them.
    fn of(slots: Vec<io::Result<Vec<Copy>>>, owner: Option<Origin>) -> Self {
        let errors = SLOTS
            .iter()
            .zip(&slots)
            .filter_map(|(place, slot)| Some((place.0, slot.as_ref().err()?)));
        let unreadable: Vec<_> = errors
            .map(|(file, error)| (file, error.to_string()))
            .collect();
        let mut slots: Vec<Vec<Copy>> = slots.into_iter().map(Result::unwrap_or_default).collect();

        let mut votes = BTreeMap::<Origin, usize>::new();
        slots
            .iter()
            .flatten()
            .for_each(|copy| *votes.entry(copy.origin()).or_default() += 1);
        let owner = owner.or_else(|| {
            votes
                .iter()
                .max_by_key(|&(_, count)| count)
                .map(|(&origin, _)| origin)
        });
        let own_votes = owner.and_then(|owner| votes.remove(&owner)).unwrap_or(0);
        let rival_votes = votes.into_values().max().unwrap_or(0);
        slots
            .iter_mut()
            .for_each(|copies| copies.retain(|copy| Some(copy.origin()) == owner));

        let sequence = |copies: &[Copy]| copies.iter().map(|copy| copy.sequence).max();
        let illegible = std::array::from_fn(|pair| {
            slots[2 * pair].is_empty() && slots[2 * pair + 1].is_empty()
        });
        let newest = slots
            .iter()
            .flatten()
            .max_by_key(|copy| copy.sequence)
            .cloned();
        let doubt = match &newest {
            Some(newest) if !illegible[turn(newest.sequence + 1)] => Doubt::None,
            Some(_) if !illegible[SPARES] => Doubt::Growth,
            _ => Doubt::Anything,
        };
        let damaged = SLOTS
            .iter()
            .zip(&slots)
            .filter(|(_, copies)| copies.len() < SECTORS);
        Self {
            newest,
            doubt,
            damaged: damaged.map(|(&place, _)| place).collect(),
            owned_slots: slots.iter().filter(|copies| !copies.is_empty()).count(),
            has_strays: rival_votes > 0,
            could_be_outvoted: !unreadable.is_empty()
                && rival_votes + unreadable.len() * SECTORS >= own_votes,
            unreadable,
            uneven: slots
                .chunks(2)
                .any(|pair| sequence(&pair[0]) != sequence(&pair[1])),
            spare: slots[2 * SPARES..]
                .iter()
                .filter_map(|copies| sequence(copies))
                .max(),
            illegible,
        }
    }
}

/// Reads every slot. The caller must look at [`Reading::unreadable`] before it takes anything for
/// lost.
pub fn read(disk: &dyn Disk) -> Reading {
    Reading::of(read_slots(disk), None)
}

/// [`read`], with the sectors of one directory taken for damage however many they are.
pub fn read_without(disk: &dyn Disk, stray: DirectoryId) -> Reading {
    let mut slots = read_slots(disk);
    slots
        .iter_mut()
        .flatten()
        .for_each(|copies| copies.retain(|copy| copy.directory != stray));
    Reading::of(slots, None)
}

fn read_slots(disk: &dyn Disk) -> Vec<io::Result<Vec<Copy>>> {
    (0..SLOTS.len()).map(|slot| read_slot(disk, slot)).collect()
}

/// A slot that gives no copy is read again. It counts as holding none only if both reads succeed.
fn read_slot(disk: &dyn Disk, slot: usize) -> io::Result<Vec<Copy>> {
    let attempt = || -> io::Result<Vec<Copy>> {
        let block = disk.read(SLOTS[slot].0, SLOTS[slot].1, 1)?;
        Ok(block
            .chunks_exact(SECTOR_SIZE)
            .filter_map(|sector| decode(slot, sector))
            .collect())
    };
    let first = attempt();
    if first.as_ref().is_ok_and(|copies| !copies.is_empty()) {
        return first;
    }
    let second = attempt()?;
    if second.is_empty() { first } else { Ok(second) }
}
