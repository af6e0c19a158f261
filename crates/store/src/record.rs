//! The persist record: the few hundred bytes in which a replica says what it has promised and how far
//! its log goes. It is written after the blocks that it speaks of, and apart from them.
//!
//! No peer can mend it, so it is kept many times over. Each 512-byte sector of a block is a whole
//! copy, which makes torn writes and flipped bits harmless. Each block has a twin a megabyte away.
//! Odd and even records take turns, so a write never endangers the last. And a record that changes
//! more than the head also goes to a second file, before anything is done on the strength of it.

use std::io;

use bytes::Bytes;
use mendlog_base::Hash;

use crate::{BLOCK_SIZE, Disk, FORMAT_VERSION, FileName};

const SECTOR_SIZE: usize = 512;
const MAGIC: [u8; 7] = *b"mendlog";
const PREAMBLE_SIZE: usize = Hash::SIZE + MAGIC.len() + 1 + 1 + 8;

/// Shorter contents are padded with zeros.
pub const CONTENTS_SIZE: usize = SECTOR_SIZE - PREAMBLE_SIZE;

/// Twins of even records, twins of odd records, and the spare twins.
const SLOTS: [(FileName, u64); 6] = [
    (FileName::Record, 0),
    (FileName::Record, 256),
    (FileName::Record, 1),
    (FileName::Record, 257),
    (FileName::SpareRecord, 0),
    (FileName::SpareRecord, 256),
];
const SPARES: [usize; 2] = [4, 5];

fn twins(sequence: u64) -> [usize; 2] {
    if sequence.is_multiple_of(2) { [0, 1] } else { [2, 3] }
}

/// How a record differs from the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// The log grew, which the log itself can show if this record is lost.
    Growth,
    Other,
}

/// Writes record number `sequence` durably. Numbers must rise by one, and a failed write keeps its number.
pub fn write(disk: &dyn Disk, sequence: u64, contents: &[u8], change: Change) -> io::Result<()> {
    let write_twins = |slots: [usize; 2]| {
        for slot in slots {
            disk.write(SLOTS[slot].0, SLOTS[slot].1, &[encode(slot, sequence, contents)])?;
        }
        disk.flush(SLOTS[slots[0]].0)
    };
    write_twins(twins(sequence))?;
    if change == Change::Other { write_twins(SPARES) } else { Ok(()) }
}

fn encode(slot: usize, sequence: u64, contents: &[u8]) -> Bytes {
    assert!(contents.len() <= CONTENTS_SIZE);
    let (mut sector, mut end) = ([0; SECTOR_SIZE], Hash::SIZE);
    for field in [&MAGIC[..], &[FORMAT_VERSION, slot as u8], &sequence.to_le_bytes(), contents] {
        sector[end..][..field.len()].copy_from_slice(field);
        end += field.len();
    }
    let hash = Hash::of(&sector[Hash::SIZE..]);
    sector[..Hash::SIZE].copy_from_slice(&hash.0);
    sector.repeat(BLOCK_SIZE / SECTOR_SIZE).into()
}

/// One intact copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Copy {
    pub version: u8,
    pub sequence: u64,
    pub contents: Vec<u8>,
}

/// Decodes the first copy in a block of the record, whichever slot it was written to.
pub fn decode_first_copy(block: &[u8]) -> Option<Copy> {
    let sector = block.get(..SECTOR_SIZE)?;
    let slot = sector[Hash::SIZE + MAGIC.len() + 1];
    decode(slot.into(), sector)
}

fn decode(slot: usize, sector: &[u8]) -> Option<Copy> {
    let (hash, covered) = sector.split_first_chunk()?;
    let (&[version, written_to], rest) = covered.strip_prefix(&MAGIC)?.split_first_chunk()?;
    let (sequence, contents) = rest.split_first_chunk()?;
    let sequence = u64::from_le_bytes(*sequence);
    let intact = Hash(*hash) == Hash::of(covered) && usize::from(written_to) == slot && sequence < 1 << 63;
    intact.then(|| Copy { version, sequence, contents: contents.to_vec() })
}

/// What a later record, written and then destroyed, could have said.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// There was none: its place holds an earlier one.
    None,
    /// Only that the log grew, or the spare file would have it.
    Growth,
    Anything,
}

#[derive(Clone, Debug)]
pub struct Reading {
    pub newest: Option<Copy>,
    pub doubt: Doubt,
    /// The blocks in which any copy is bad, by file and number.
    pub damaged: Vec<(FileName, u64)>,
    /// Whether some twins hold different records. A crash does that harmlessly, and so does a lost write.
    pub uneven: bool,
    /// The number of the newest record in the spare file.
    pub spare: Option<u64>,
}

impl Reading {
    pub const BLOCKS: u64 = SLOTS.len() as u64;
}

pub fn read(disk: &dyn Disk) -> Reading {
    let slots: Vec<Vec<Copy>> = (0..SLOTS.len()).map(|slot| read_slot(disk, slot)).collect();
    let newest = slots.iter().flatten().max_by_key(|copy| copy.sequence).cloned();
    let legible = |twins: [usize; 2]| twins.iter().any(|&slot| !slots[slot].is_empty());
    let doubt = match &newest {
        Some(newest) if legible(twins(newest.sequence + 1)) => Doubt::None,
        Some(_) if legible(SPARES) => Doubt::Growth,
        _ => Doubt::Anything,
    };
    let damaged = SLOTS.iter().zip(&slots).filter(|(_, copies)| copies.len() < BLOCK_SIZE / SECTOR_SIZE);
    let sequence = |copies: &[Copy]| copies.iter().map(|copy| copy.sequence).max();
    let uneven = slots.chunks(2).any(|twins| sequence(&twins[0]) != sequence(&twins[1]));
    let spare = SPARES.iter().filter_map(|&slot| sequence(&slots[slot])).max();
    Reading { newest, doubt, uneven, spare, damaged: damaged.map(|(&place, _)| place).collect() }
}

fn read_slot(disk: &dyn Disk, slot: usize) -> Vec<Copy> {
    let attempt = || {
        let block = disk.read(SLOTS[slot].0, SLOTS[slot].1, 1).unwrap_or_default();
        block.chunks_exact(SECTOR_SIZE).filter_map(|sector| decode(slot, sector)).collect::<Vec<_>>()
    };
    Some(attempt()).filter(|copies| !copies.is_empty()).unwrap_or_else(attempt)
}
