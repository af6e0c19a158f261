//! Decodes side records by the layout in `docs/design/format.md`. It uses none of the product's code
//! for them, so that the checkers do not share its mistakes.

use mendlog_base::{Hash, Head, Position, Timestamp};

use crate::disk::SECTOR_SIZE;

const MAGIC: &[u8] = b"mendrec";
/// The heads follow the magic, the format version, the slot, a number and the founding.
const HEADS_AT: usize = MAGIC.len() + 1 + 1 + 8 + 16;
const HEAD_SIZE: usize = 40;

/// A commit point that is stored beside the superblock.
pub(crate) struct SideRecord {
    /// The heads of the superblocks that it was made for.
    pub heads: [Head; 2],
    pub commit: Head,
}

impl SideRecord {
    /// The records in a block's intact sectors.
    pub fn all_in(block: &[u8]) -> impl Iterator<Item = Self> {
        block.chunks_exact(SECTOR_SIZE).filter_map(|sector| {
            let (hash, rest) = sector.split_first_chunk()?;
            let head = |nth| head_at(&rest[HEADS_AT + nth * HEAD_SIZE..]);
            (rest.starts_with(MAGIC) && Hash::of(rest) == Hash(*hash)).then(|| Self {
                heads: [head(0), head(1)],
                commit: head(2),
            })
        })
    }
}

fn head_at(bytes: &[u8]) -> Head {
    let number = |nth: usize| u64::from_le_bytes(bytes.as_chunks().0[nth]);
    Head {
        blocks: number(0),
        position: Position(number(1)),
        time: Timestamp(number(2)),
        hash: Hash(
            *bytes[24..]
                .first_chunk()
                .expect("a sector holds every head"),
        ),
    }
}
