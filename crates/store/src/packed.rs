//! Consecutive log blocks without their padding, and without the headers that follow from the first.
//!
//! At a low rate each block holds one entry, so this is a thirtieth of the size. Damage stays as
//! local as it is in whole blocks: the bytes that say where each block begins are stored twice, and
//! any other byte belongs to one block's body, or is the hash of one and the parent of the next.

use std::ops::Range;

use mendlog_base::Hash;

use crate::block::HEADER_SIZE;
use crate::{BLOCK_SIZE, BODY_SIZE, Block};

/// Where a header has the size of the body, and the block's index.
const SIZE_FIELD: Range<usize> = 42..44;
const INDEX_FIELD: Range<usize> = 56..64;

/// Packs blocks of which each is the parent of the next.
pub fn pack(blocks: &[Block]) -> Vec<u8> {
    let mut guide = blocks[0].bytes()[..HEADER_SIZE].to_vec();
    for block in blocks {
        guide.extend_from_slice(&block.bytes()[SIZE_FIELD]);
    }
    guide.extend(Hash::of(&guide).0);
    let mut packed = guide.clone();
    for block in blocks {
        packed.extend(block.hash().0);
        packed.extend_from_slice(block.body());
    }
    packed.append(&mut guide);
    packed
}

/// Unpacks the `wanted` ones of `count` packed blocks, unverified. The result stops short at the
/// first block of which nothing is left.
pub fn unpack(packed: &[u8], count: usize, wanted: Range<usize>) -> Vec<u8> {
    let guide_size = HEADER_SIZE + 2 * count + Hash::SIZE;
    let intact = |start: usize| {
        let (guide, hash) = packed.get(start..start + guide_size)?.split_last_chunk()?;
        (Hash::of(guide).0 == *hash).then_some(guide)
    };
    let Some(guide) = intact(0).or_else(|| intact(packed.len().checked_sub(guide_size)?)) else {
        return Vec::new();
    };
    let (header, sizes) = guide.split_at(HEADER_SIZE);
    let first = u64::from_le_bytes(header[INDEX_FIELD].try_into().expect("eight bytes"));
    let mut parent = &header[Hash::SIZE..2 * Hash::SIZE];
    let mut rest = &packed[guide_size..];
    let mut blocks = Vec::with_capacity(wanted.len() * BLOCK_SIZE);
    for (nth, size) in sizes.as_chunks().0.iter().enumerate().take(wanted.end) {
        let Some(hash) = rest.split_off(..Hash::SIZE) else {
            break;
        };
        let body;
        (body, rest) = rest.split_at(
            rest.len()
                .min(BODY_SIZE)
                .min(u16::from_le_bytes(*size).into()),
        );
        if wanted.contains(&nth) {
            let mut block = [hash, parent, &header[2 * Hash::SIZE..], body].concat();
            block[SIZE_FIELD].copy_from_slice(size);
            block[INDEX_FIELD].copy_from_slice(&first.wrapping_add(nth as u64).to_le_bytes());
            blocks.append(&mut block);
            blocks.resize(blocks.len().next_multiple_of(BLOCK_SIZE), 0);
        }
        parent = hash;
    }
    blocks
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Address, LedgerId};

    fn chain() -> Vec<Block> {
        let mut parent = Hash::of(b"earlier");
        let seal = |(size, index)| {
            let block = Block::seal(LedgerId(9), Address::Log(index), parent, &vec![7; size]);
            parent = block.hash();
            block
        };
        [90, 0, BODY_SIZE, 100, 1]
            .into_iter()
            .zip(254..)
            .map(seal)
            .collect()
    }

    /// How many of the blocks come back as they were.
    fn survivors(packed: &[u8], blocks: &[Block]) -> usize {
        let unpacked = unpack(packed, blocks.len(), 0..blocks.len());
        let pairs = unpacked.chunks(BLOCK_SIZE).zip(blocks);
        pairs
            .filter(|(bytes, block)| block.bytes()[..] == **bytes)
            .count()
    }

    #[test]
    fn any_range_comes_back_byte_for_byte() {
        let blocks = chain();
        for wanted in [0..5, 0..1, 2..4, 4..5] {
            let expected = blocks[wanted.clone()]
                .iter()
                .flat_map(|it| it.bytes().to_vec());
            assert!(expected.eq(unpack(&pack(&blocks), 5, wanted)));
        }
    }

    #[test]
    fn a_damaged_byte_spoils_at_most_two_blocks_and_a_cut_none_before_it() {
        let blocks = chain();
        let packed = pack(&blocks);
        let mut before_cut = 0;
        for nth in 0..packed.len() {
            let mut damaged = packed.clone();
            damaged[nth] ^= 0x10;
            assert!(survivors(&damaged, &blocks) >= 3, "byte {nth}");
            let left = survivors(&packed[..nth], &blocks);
            assert!(left >= std::mem::replace(&mut before_cut, left));
        }
        assert_eq!(before_cut, 5);
    }
}
