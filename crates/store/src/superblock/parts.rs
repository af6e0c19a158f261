//! Splits contents that are too long for one sector into two or four *parts*, and joins them again.
//!
//! Each part fills the contents of one sector. It ends with the hash of the whole contents, so that
//! a torn write cannot mix two versions, and then one byte. In the first part that byte is the
//! number of parts, and in each other it is the part's index.

use mendlog_base::Hash;

use super::{CONTENTS_SIZE, SuperblockCopy};

/// How many bytes of the contents each part holds.
const PART_SIZE: usize = CONTENTS_SIZE - Hash::SIZE - 1;
/// With more parts a slot would hold only one copy, which a flipped bit could destroy.
const MAX_PARTS: usize = 4;

/// The most bytes of contents in a superblock.
pub const MAX_CONTENTS_SIZE: usize = MAX_PARTS * PART_SIZE;

/// Returns how many parts there are, given the contents of the first sector.
pub(super) fn count(first: &[u8]) -> usize {
    let last_byte = first.get(CONTENTS_SIZE - 1).copied().unwrap_or(0);
    usize::from(last_byte.max(1))
}

/// Returns the contents of each sector of one copy.
pub(super) fn split(contents: &[u8]) -> Vec<Vec<u8>> {
    assert!(contents.len() <= MAX_CONTENTS_SIZE);
    let mut whole = contents.to_vec();
    if whole.len() <= CONTENTS_SIZE && count(&whole) == 1 {
        return vec![whole];
    }
    let parts = whole.len().div_ceil(PART_SIZE).next_power_of_two();
    whole.resize(parts * PART_SIZE, 0);
    let hash = Hash::of(&whole);
    let last_bytes = [parts as u8].into_iter().chain(1..);
    let chunks = whole.chunks(PART_SIZE).zip(last_bytes);
    chunks
        .map(|(bytes, last)| [bytes, &hash.0, &[last]].concat())
        .collect()
}

/// Completes the copy whose first sector is `first`, with parts that it takes out of `others`.
/// Returns `None` if a part is missing.
pub(super) fn join(
    first: SuperblockCopy,
    others: &mut Vec<SuperblockCopy>,
) -> Option<SuperblockCopy> {
    let parts = count(&first.contents);
    if parts == 1 {
        return Some(first);
    }
    let mut contents = first.contents[..PART_SIZE].to_vec();
    for index in 1..parts {
        let is_next = |it: &SuperblockCopy| {
            usize::from(it.contents[CONTENTS_SIZE - 1]) == index && belong_together(it, &first)
        };
        let part = others.swap_remove(others.iter().position(is_next)?);
        contents.extend(&part.contents[..PART_SIZE]);
    }
    Some(SuperblockCopy { contents, ..first })
}

fn belong_together(one: &SuperblockCopy, other: &SuperblockCopy) -> bool {
    let write = |it: &SuperblockCopy| (it.origin(), it.sequence, it.is_misplaced);
    let hash = PART_SIZE..PART_SIZE + Hash::SIZE;
    write(one) == write(other) && one.contents[hash.clone()] == other.contents[hash]
}
