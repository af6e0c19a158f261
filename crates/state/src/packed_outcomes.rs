//! The outcome records of a segment in their packed form, from level 6.
//!
//! A record is mostly its two links. Each is stored as its distance back, in as few bytes as that takes.
//! A post's links usually both lead to its hold, so a distance that repeats takes no bytes.
//!
//! Records are packed in *groups*, each of which can be decoded by itself, and a leaf has whole groups.
//! A directory with each leaf's count of groups comes before the leaves.

use std::ops::Range;

use mendlog_base::memory::prefetch_later;
use mendlog_base::{Position, x86_v3};
use mendlog_ledger::PackedLink;
use mendlog_store::{BODY_SIZE, Block, Damage, Store, Table};

use crate::outcome::OutcomeRecord;
use crate::work::malformed;

/// How many records a group has, unless it is the segment's last. Reading one decodes half as many.
pub(crate) const GROUP_RECORDS: usize = 32;

/// A record begins with a byte that has four bits for each link: its side in the top one, and a code.
/// Codes 1 to 5 are how many bytes of distance follow, and 0 is for no link.
const MOST_DISTANCE_BYTES: u64 = 5;
/// The code for the last distance that was written out in the group. The next is for the one before.
const REPEAT: u64 = 6;
const CREDIT_SIDE: u64 = 8;
/// With these low bits, the high bits count how many of the record's own bytes follow. The others are 0.
const VERBATIM: u8 = CREDIT_SIDE as u8;
/// The most bytes of a packed record, with room to write a whole word at its end.
const RECORD_ROOM: usize = 1 + OutcomeRecord::SIZE + 1 + 8;

/// The last two distances that were written out, newest first.
#[derive(Default)]
struct Recent([u64; 2]);

impl Recent {
    /// Writes a link's bytes at `out[*end..]`, and returns its four bits. Distances vary at random, so
    /// this has no branch on them.
    #[inline(always)]
    fn put(&mut self, link: PackedLink, distance: u64, out: &mut [u8], end: &mut usize) -> u8 {
        use std::hint::select_unpredictable as select;
        let [last, earlier] = self.0;
        let bytes = u64::from(8 - (distance | 1).leading_zeros() / 8);
        let code = select(distance == earlier, REPEAT + 1, bytes);
        let code = select(distance == last, REPEAT, code);
        let code = select(link.0 == 0, 0, code);
        let is_written = code == bytes;
        out[*end..*end + 8].copy_from_slice(&distance.to_le_bytes());
        *end += select(is_written, bytes as usize, 0);
        self.0 = [
            select(is_written, distance, last),
            select(is_written, last, earlier),
        ];
        (code + (link.0 & 1) * CREDIT_SIDE) as u8
    }

    /// The inverse of [`Self::put`], for the entry at `position`.
    #[inline]
    fn take(&mut self, bits: u8, position: Position, bytes: &mut &[u8]) -> Option<PackedLink> {
        let code = u64::from(bits) % CREDIT_SIDE;
        let distance = match code {
            0 => return (bits == 0).then_some(PackedLink(0)),
            REPEAT.. => self.0[(code - REPEAT) as usize],
            _ => {
                let written = bytes.split_off(..code as usize)?.iter();
                let distance = written.rfold(0, |number, &it| number << 8 | u64::from(it));
                self.0 = [distance, self.0[0]];
                distance
            }
        };
        let previous = position.0.checked_sub(distance)?;
        Some(PackedLink(previous * 2 + u64::from(bits) / CREDIT_SIDE))
    }
}

/// Packs a group whose first entry is at `first`, and returns its length.
#[inline(always)]
fn put_group(records: &[OutcomeRecord], first: Position, out: &mut [u8]) -> usize {
    let mut recent = Recent::default();
    let mut end = 0;
    for (record, position) in records.iter().zip(first.0..) {
        let start = end;
        end += 1;
        let distance = |link: PackedLink| {
            let distance = position.wrapping_sub(link.position().0);
            std::hint::select_unpredictable(link.0 == 0, 1, distance)
        };
        let is_near = |links: &[PackedLink; 2]| {
            (distance(links[0]) | distance(links[1])) >> (8 * MOST_DISTANCE_BYTES) == 0
        };
        out[start] = if let Some([debit, credit]) = record.links().filter(is_near) {
            let low = recent.put(debit, distance(debit), out, &mut end);
            low | recent.put(credit, distance(credit), out, &mut end) << 4
        } else {
            let bytes = &mut out[end..][..=OutcomeRecord::SIZE];
            bytes[..OutcomeRecord::SIZE].copy_from_slice(&record.0);
            bytes[OutcomeRecord::SIZE] = record.1;
            let length = bytes.iter().rposition(|&it| it != 0).map_or(0, |it| it + 1);
            end += length;
            VERBATIM | (length as u8) << 4
        };
    }
    end
}

/// Unpacks the next record of a group.
#[inline]
fn take_record(
    recent: &mut Recent,
    position: Position,
    bytes: &mut &[u8],
) -> Option<OutcomeRecord> {
    let first = *bytes.split_off_first()?;
    if first & 15 != VERBATIM {
        let debit = recent.take(first & 15, position, bytes)?;
        let credit = recent.take(first >> 4, position, bytes)?;
        return Some(OutcomeRecord::accepted([debit, credit]));
    }
    let written = bytes.split_off(..usize::from(first >> 4))?;
    let mut all = [0; OutcomeRecord::SIZE + 1];
    all.get_mut(..written.len())?.copy_from_slice(written);
    let [low @ .., high] = all;
    Some(OutcomeRecord(low, high))
}

/// Encodes a segment's groups as leaf bodies, beginning with the directory. Its first entry is at `first`.
pub(crate) fn encode<'a>(
    groups: impl Iterator<Item = &'a [OutcomeRecord]>,
    first: Position,
) -> Vec<Vec<u8>> {
    let mut leaves = Vec::new();
    let mut directory = Vec::new();
    // A leaf is its count of groups, where each group ends, and the groups.
    let mut ends: Vec<[u8; 2]> = Vec::new();
    let mut bytes = [0; BODY_SIZE + GROUP_RECORDS * RECORD_ROOM];
    let mut used = 0;
    let mut close = |ends: &mut Vec<[u8; 2]>, bytes: &[u8]| {
        directory.push(ends.len() as u8);
        leaves.push([&[ends.len() as u8], ends.as_flattened(), bytes].concat());
        ends.clear();
    };
    for (group, position) in groups.zip((first.0..).step_by(GROUP_RECORDS)) {
        prefetch_later(group);
        let length = x86_v3!(put_group(group, Position(position), &mut bytes[used..]));
        if 1 + 2 * (ends.len() + 1) + used + length > BODY_SIZE {
            close(&mut ends, &bytes[..used]);
            bytes.copy_within(used..used + length, 0);
            used = 0;
        }
        used += length;
        ends.push((used as u16).to_le_bytes());
    }
    close(&mut ends, &bytes[..used]);
    let directory = directory.chunks(BODY_SIZE).map(<[u8]>::to_vec);
    directory.chain(leaves).collect()
}

/// The packed outcomes of a segment that has been written.
pub(crate) struct PackedOutcomes {
    pub table: Table,
    /// The leaves of the segment's table that hold the directory and the groups.
    pub leaves: Range<u64>,
    /// The positions of the segment's entries.
    pub positions: Range<Position>,
}

impl PackedOutcomes {
    /// The leaves of the directory. There is one, unless the segment has millions of entries.
    pub fn directory(&self) -> Range<u64> {
        let count = (self.leaves.end - self.leaves.start).div_ceil(BODY_SIZE as u64 + 1);
        self.leaves.start..self.leaves.start + count
    }

    /// The leaves within `reach` of the one that would have an entry if all records were equally long.
    pub fn likely_leaves(&self, position: Position, reach: u64) -> Range<u64> {
        let all = self.directory().end..self.leaves.end;
        let entries = self.positions.end - self.positions.start;
        let offset = (position - self.positions.start).saturating_mul(all.end - all.start);
        let guess = all.start + offset / entries.max(1);
        guess.saturating_sub(reach).max(all.start)..all.end.min(guess + reach + 1)
    }

    /// The leaf that has an entry's record, and the index there of the record's group. `read`
    /// gives a leaf of the directory.
    pub fn place_of(
        &self,
        position: Position,
        read: impl Fn(u64) -> Result<Block, Damage>,
    ) -> Result<(u64, usize), Damage> {
        let mut group = (position - self.positions.start) as usize / GROUP_RECORDS;
        let mut leaf = self.directory().end;
        for index in self.directory() {
            for counts in read(index)?.body().chunks(64) {
                let sum = usize::from(counts.iter().map(|&it| u16::from(it)).sum::<u16>());
                if sum <= group {
                    group -= sum;
                    leaf += counts.len() as u64;
                    continue;
                }
                for &count in counts {
                    match group.checked_sub(count.into()) {
                        Some(rest) => group = rest,
                        None => return Ok((leaf, group)),
                    }
                    leaf += 1;
                }
            }
        }
        Err(malformed(self.table))
    }

    /// Calls `visit` with each record of `wanted` that is in `leaf`, and takes those out of `wanted`.
    /// `group` is the index there of the first one's group.
    pub fn unpack(
        &self,
        leaf: &Block,
        group: usize,
        wanted: &mut Range<Position>,
        visit: impl FnMut(OutcomeRecord),
    ) -> Result<(), Damage> {
        let skipped = (wanted.start - self.positions.start) % GROUP_RECORDS as u64;
        let first = Position(wanted.start.0 - skipped);
        unpack(leaf.body(), group, first, wanted, visit).ok_or_else(|| malformed(self.table))
    }

    /// Returns the records of a range of the segment's entries.
    pub fn records(
        &self,
        store: &Store,
        mut wanted: Range<Position>,
    ) -> Result<Vec<OutcomeRecord>, Damage> {
        let mut records = Vec::new();
        if wanted.is_empty() {
            return Ok(records);
        }
        let read = |index| self.table.directory_block(store, index);
        let (mut leaf, mut group) = self.place_of(wanted.start, read)?;
        if store.is_read_through() {
            let (last, _) = self.place_of(Position(wanted.end.0 - 1), read)?;
            self.table.prefetch(store, &Vec::from_iter(leaf..=last));
        }
        while !wanted.is_empty() {
            let block = self.table.block(store, leaf)?;
            self.unpack(&block, group, &mut wanted, |it| records.push(it))?;
            leaf += 1;
            group = 0;
        }
        Ok(records)
    }
}

/// Unpacks a leaf from the group with index `group`, which begins at `position`. Returns `None` if the
/// leaf is malformed, or lacks that group.
fn unpack(
    mut body: &[u8],
    group: usize,
    mut position: Position,
    wanted: &mut Range<Position>,
    mut visit: impl FnMut(OutcomeRecord),
) -> Option<()> {
    let count = usize::from(*body.split_off_first()?);
    let ends = body.split_off(..2 * count)?.as_chunks().0;
    let start = match group.checked_sub(1) {
        Some(before) => u16::from_le_bytes(*ends.get(before)?),
        None => 0,
    };
    let mut bytes = body.get(start.into()..).filter(|_| group < count)?;
    for _ in group..count {
        let mut recent = Recent::default();
        for _ in 0..GROUP_RECORDS {
            if position >= wanted.end {
                break;
            }
            let record = take_record(&mut recent, position, &mut bytes)?;
            if position >= wanted.start {
                visit(record);
            }
            position = position + 1;
        }
    }
    wanted.start = position;
    Some(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use mendlog_ledger::Outcome;
    use mendlog_store::{Geometry, LedgerId, MemoryDisk, TableWriter};

    use super::*;
    use crate::SegmentIndex;

    fn stored(leaves: &[Vec<u8>], positions: Range<Position>) -> (Store, PackedOutcomes) {
        let disk = Arc::new(MemoryDisk::default());
        let store = Store::new(disk, LedgerId(1), Geometry::default(), 2048);
        let mut writer = TableWriter::new(&store, SegmentIndex::table_name(0));
        writer.push(b"another part of the table");
        leaves.iter().for_each(|leaf| writer.push(leaf));
        let outcomes = PackedOutcomes {
            table: writer.finish().unwrap(),
            leaves: 1..1 + leaves.len() as u64,
            positions,
        };
        (store, outcomes)
    }

    fn any_records(positions: Range<u64>, rng: &mut fastrand::Rng) -> Vec<OutcomeRecord> {
        let mut distances = [1; 3];
        let record = |position: u64| {
            distances[rng.usize(..3)] = (rng.u64(..position) >> rng.u32(..50)).max(1);
            let mut link = || match rng.u8(..8) {
                0 => PackedLink(0),
                _ => PackedLink((position - distances[rng.usize(..3)]) << 1 | rng.u64(..2)),
            };
            let links = [link(), link()];
            match rng.u8(..10) {
                0 => OutcomeRecord::PLACEHOLDER,
                1 => OutcomeRecord::of(&Outcome::DuplicateId.into()),
                2 => OutcomeRecord([2; OutcomeRecord::SIZE], rng.u8(..)),
                _ => OutcomeRecord::accepted(links),
            }
        };
        positions.map(record).collect()
    }

    #[test]
    fn any_range_of_any_records_comes_back() {
        let rng = &mut fastrand::Rng::with_seed(1);
        let last = Position::LIMIT.0;
        for positions in [2..3, 2..34, 90..5000, last - 2_600_000..last] {
            let records = any_records(positions.clone(), rng);
            let first = Position(positions.start);
            let leaves = encode(records.chunks(GROUP_RECORDS), first);
            let (store, outcomes) = stored(&leaves, first..Position(positions.end));
            assert_eq!(outcomes.directory().count(), 1 + records.len() / 2_600_000);

            assert!(
                outcomes
                    .records(&store, outcomes.positions.clone())
                    .unwrap()
                    == records
            );
            for _ in 0..500 {
                let start = rng.usize(..records.len());
                let end = records
                    .len()
                    .min(start + (rng.usize(..2000) >> rng.u32(..11)));
                let found = outcomes.records(&store, first + start as u64..first + end as u64);
                assert_eq!(found.unwrap(), records[start..end]);
            }
        }
    }

    #[test]
    fn malformed_leaves_are_damage_and_never_a_panic() {
        let rng = &mut fastrand::Rng::with_seed(2);
        let positions = Position(1 << 20)..Position((1 << 20) + 2000);
        let records = any_records(positions.start.0..positions.end.0, rng);
        let honest = encode(records.chunks(GROUP_RECORDS), positions.start);
        let mut refused = 0;
        for _ in 0..2000 {
            let mut leaves = honest.clone();
            let leaf = &mut leaves[rng.usize(..honest.len())];
            let at = rng.usize(..leaf.len()) >> rng.u32(..10);
            match rng.u8(..3) {
                0 => leaf.truncate(at),
                1 => leaf[at..].fill(rng.u8(..)),
                _ => leaf[at] = rng.u8(..),
            }
            let (store, outcomes) = stored(&leaves, positions.clone());
            let wanted = positions.start + rng.u64(..2000)..positions.end;
            match outcomes.records(&store, wanted.clone()) {
                Ok(found) => assert_eq!(found.len() as u64, wanted.end - wanted.start),
                Err(_) => refused += 1,
            }
        }
        assert!(refused > 500);
    }
}
