//! Annotations: extra facts about a few of a segment's entries, for which the fixed-size outcome
//! records have no room.
//!
//! There are three kinds:
//!
//! - A transfer that has a skip key (an index entry from which a [statement](crate::statement) can
//!   start) is annotated with the account's balance. Statements compute their running balances from
//!   these annotations.
//! - An accepted sweep is annotated with what it moved, since the log has only the most that it could.
//! - A hold that closes soon, as most do, is annotated with the position of the entry that closed it,
//!   in that entry's segment. The annotation takes two to four bytes, whereas an index key would take
//!   twenty and be rewritten by every compaction.
//!
//! Annotations are stored in the segment's table, sorted by key and delta-encoded. From level 6 the
//! closings' distances are delta-encoded too, since neighbouring holds tend to close together.

use std::collections::VecDeque;
use std::ops::Range;

use mendlog_base::{Position, varint};
use mendlog_ledger::{Link, Side};
use mendlog_store::{BODY_SIZE, Damage, Store, Table};

use crate::work::malformed;

/// The most interpolation steps in a search for a key's leaf. If all of these steps miss, the keys
/// are not spread evenly, and the search switches to bisection.
const GUESSES: usize = 3;
/// From level 6, a closing is an annotation if its hold is up to this many segments earlier in the same
/// epoch. At the highest rates that is a few seconds. Below level 6 it must be in the same segment.
pub(crate) const NEAR_SEGMENTS: u32 = 3;
/// How many holds' places a page of [`SegmentAnnotations::distances`] has.
const PAGE_HOLDS: u64 = 1024;

/// Identifies an annotation. The high bits are an entry's position. The two low bits give the kind:
/// 0 for the debit account's balance, 1 for the credit account's, 2 for the closing of a hold, and 3
/// for what a sweep moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct AnnotationKey(u64);

impl AnnotationKey {
    /// The key of an account's balance after one of its transfers.
    pub fn balance(link: Link) -> Self {
        Self(link.position.0 << 2 | u64::from(link.side == Side::Credit))
    }

    /// The key of the annotation that gives the distance, in positions, from a hold to the entry
    /// that closed it.
    fn closing(hold: Position) -> Self {
        Self(hold.0 << 2 | 2)
    }

    /// The key of what a sweep moved.
    pub fn moved(sweep: Position) -> Self {
        Self(sweep.0 << 2 | 3)
    }

    fn is_closing(self) -> bool {
        self.0 & 3 == 2
    }
}

/// An accepted post, void or expiry, and the hold that it closed.
#[derive(Clone, Copy)]
pub(crate) struct Closing {
    pub hold: Position,
    pub closed_by: Position,
}

/// The annotations of a batch. Both lists are in the order in which their entries were applied.
#[derive(Default)]
pub(crate) struct Annotations {
    /// The balances, and what sweeps moved.
    pub balances: Vec<(AnnotationKey, i64)>,
    pub closings: Vec<Closing>,
}

/// The annotations of a segment that is in memory.
#[derive(Default)]
pub(crate) struct SegmentAnnotations {
    balances: Vec<(AnnotationKey, i64)>,
    /// For each position, the distance to the entry that closed a hold there, or 0. A page is absent
    /// if it would be all zeros.
    distances: VecDeque<Option<Box<[u32; PAGE_HOLDS as usize]>>>,
    first_page: u64,
}

impl SegmentAnnotations {
    /// Adds the annotations of the next batch.
    pub fn extend(&mut self, later: &Annotations) {
        self.balances.extend_from_slice(&later.balances);
        for &Closing { hold, closed_by } in &later.closings {
            let number = hold.0 / PAGE_HOLDS;
            if number.wrapping_sub(self.first_page) >= self.distances.len() as u64 {
                self.reach(number);
            }
            let page = &mut self.distances[(number - self.first_page) as usize];
            let page = page.get_or_insert_with(|| Box::new([0; _]));
            page[(hold.0 % PAGE_HOLDS) as usize] = (closed_by - hold) as u32;
        }
    }

    /// Makes a place for the page with this number.
    #[cold]
    fn reach(&mut self, page: u64) {
        if self.distances.is_empty() {
            self.first_page = page;
        }
        while page < self.first_page {
            self.distances.push_front(None);
            self.first_page -= 1;
        }
        let count = (page - self.first_page) as usize + 1;
        self.distances.resize(count.max(self.distances.len()), None);
    }

    /// Returns the balance after a transfer, if it is annotated.
    pub fn balance(&self, link: Link) -> Option<i64> {
        self.amount(AnnotationKey::balance(link))
    }

    /// Returns what the entry at a position moved, if it is an accepted sweep.
    pub fn moved(&self, sweep: Position) -> Option<u64> {
        self.amount(AnnotationKey::moved(sweep))
            .map(i64::cast_unsigned)
    }

    fn amount(&self, wanted: AnnotationKey) -> Option<i64> {
        let found = self.balances.binary_search_by_key(&wanted, |&(key, _)| key);
        found.ok().map(|nth| self.balances[nth].1)
    }

    /// Returns the position of the entry that closed a hold, if it is annotated.
    pub fn closed_by(&self, hold: Position) -> Option<Position> {
        let nth = (hold.0 / PAGE_HOLDS).checked_sub(self.first_page)?;
        let page = self.distances.get(nth as usize)?.as_ref()?;
        let distance = page[(hold.0 % PAGE_HOLDS) as usize];
        (distance > 0).then(|| hold + u64::from(distance))
    }

    /// Encodes the annotations as leaf bodies. The result is empty if there are none.
    #[inline(always)]
    pub fn encode(&self, is_packed: bool) -> Vec<Vec<u8>> {
        let mut writer = RowWriter::default();
        let mut balances = self.balances.iter().peekable();
        for (page, number) in self.distances.iter().zip(self.first_page..) {
            let Some(page) = page else { continue };
            let firsts = (number * PAGE_HOLDS..).step_by(32);
            for (distances, first) in page.as_chunks::<32>().0.iter().zip(firsts) {
                // A bitmap saves a branch on each entry.
                let bit = |nth: usize| u32::from(distances[nth] > 0) << nth;
                let mut holds = (0..32).fold(0, |bits, nth| bits | bit(nth));
                while holds != 0 {
                    let nth = holds.trailing_zeros();
                    holds &= holds - 1;
                    let key = AnnotationKey::closing(Position(first + u64::from(nth)));
                    while let Some(&(key, balance)) = balances.next_if(|it| it.0 < key) {
                        writer.put(key, balance, false);
                    }
                    writer.put(key, distances[nth as usize].into(), is_packed);
                }
            }
        }
        balances.for_each(|&(key, balance)| writer.put(key, balance, false));
        writer.finish()
    }
}

/// Fills leaves with rows, in order of key.
#[derive(Default)]
struct RowWriter {
    full: Vec<Vec<u8>>,
    leaf: Vec<u8>,
    /// The leaf's last key, and its last value that was stored as a difference.
    key: u64,
    value: i64,
}

impl RowWriter {
    #[inline(always)]
    fn put(&mut self, AnnotationKey(key): AnnotationKey, mut value: i64, is_difference: bool) {
        if self.leaf.len() + 2 * varint::MAX_SIZE > BODY_SIZE {
            let next = Vec::with_capacity(BODY_SIZE + 8);
            self.full.push(std::mem::replace(&mut self.leaf, next));
            self.key = 0;
            self.value = 0;
        }
        varint::put(&mut self.leaf, key - std::mem::replace(&mut self.key, key));
        if is_difference {
            value -= std::mem::replace(&mut self.value, value);
        }
        varint::put_signed(&mut self.leaf, value);
    }

    fn finish(mut self) -> Vec<Vec<u8>> {
        self.full
            .extend(Some(self.leaf).filter(|it| !it.is_empty()));
        self.full
    }
}

/// The keys and values of one leaf.
pub(crate) type Rows = Vec<(u64, i64)>;

/// The annotations of a segment that has been written.
pub(crate) struct StoredAnnotations {
    pub table: Table,
    /// The leaves of the segment's table that hold the annotations.
    pub leaves: Range<u64>,
    /// The positions of the segment's entries.
    pub positions: Range<Position>,
    /// Whether the segment has the layout of level 6.
    pub is_packed: bool,
}

impl StoredAnnotations {
    /// Returns the balance after a transfer, if it is annotated.
    pub fn balance(&self, store: &Store, link: Link) -> Result<Option<i64>, Damage> {
        self.find(store, AnnotationKey::balance(link), &mut Vec::new())
    }

    /// Returns what an accepted sweep of this segment moved. A page may have many sweeps, so `last` keeps
    /// the rows of the leaf that was read last.
    pub fn moved(&self, store: &Store, sweep: Position, last: &mut Rows) -> Result<u64, Damage> {
        let key = AnnotationKey::moved(sweep);
        let found = match last.binary_search_by_key(&key.0, |row| row.0) {
            Ok(nth) => Some(last[nth].1),
            Err(_) => self.find(store, key, last)?,
        };
        let amount = found.filter(|&amount| amount > 0).map(i64::cast_unsigned);
        amount.ok_or_else(|| malformed(self.table))
    }

    /// Returns the position of the entry that closed a hold, if this segment has that annotation.
    pub fn closed_by(&self, store: &Store, hold: Position) -> Result<Option<Position>, Damage> {
        let Some(distance) = self.find(store, AnnotationKey::closing(hold), &mut Vec::new())?
        else {
            return Ok(None);
        };
        let closed_by = hold.0.checked_add_signed(distance).map(Position);
        let closed_by = closed_by.filter(|position| self.positions.contains(position));
        closed_by.map(Some).ok_or_else(|| malformed(self.table))
    }

    /// Finds an annotation's value by interpolation search. The search reads one or two leaves if
    /// the annotations are spread evenly over the segment. It leaves the last leaf in `rows`.
    fn find(
        &self,
        store: &Store,
        AnnotationKey(wanted): AnnotationKey,
        rows: &mut Rows,
    ) -> Result<Option<i64>, Damage> {
        let mut leaves = self.leaves.clone();
        // For a hold of an earlier segment, the first guess is the first leaf, which usually rules it out.
        let mut keys = wanted.min(self.positions.start.0 << 2)..self.positions.end.0 << 2;
        let mut guesses = 0;
        while !leaves.is_empty() && keys.contains(&wanted) {
            let count = leaves.end - leaves.start;
            let offset = if guesses < GUESSES {
                (wanted - keys.start).saturating_mul(count) / (keys.end - keys.start)
            } else {
                count / 2
            };
            guesses += 1;
            let leaf = leaves.start + offset;
            let block = self.table.block(store, leaf)?;
            *rows = decode(block.body(), self.is_packed).ok_or_else(|| malformed(self.table))?;
            match rows.binary_search_by_key(&wanted, |&(key, _)| key) {
                Ok(nth) => return Ok(Some(rows[nth].1)),
                Err(0) => {
                    leaves.end = leaf;
                    keys.end = rows[0].0;
                }
                Err(nth) if nth == rows.len() => {
                    leaves.start = leaf + 1;
                    keys.start = rows[nth - 1].0;
                }
                Err(_) => break,
            }
        }
        Ok(None)
    }
}

/// Decodes a leaf's annotations, as pairs of a key and a value. Returns `None` if the leaf is empty
/// or malformed.
fn decode(mut bytes: &[u8], is_packed: bool) -> Option<Rows> {
    let mut rows = Vec::new();
    let mut key = 0u64;
    let mut distance = 0_i64;
    while rows.is_empty() || !bytes.is_empty() {
        key = key.checked_add(varint::take(&mut bytes)?)?;
        let mut value = varint::take_signed(&mut bytes)?;
        if is_packed && AnnotationKey(key).is_closing() {
            distance = distance.checked_add(value)?;
            value = distance;
        }
        rows.push((key, value));
    }
    Some(rows)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use mendlog_store::{Geometry, LedgerId, MemoryDisk, TableWriter};

    use super::*;
    use crate::SegmentIndex;

    #[test]
    fn every_annotation_is_found_and_no_other_however_unevenly_they_are_spread() {
        assert_annotations_are_found(false);
        assert_annotations_are_found(true);
    }

    fn assert_annotations_are_found(is_packed: bool) {
        let rng = &mut fastrand::Rng::with_seed(1);
        let annotated = (1001..6000).chain((6000..900_000).step_by(9973));
        let link = |position, side| Link { position, side };
        let mut annotations = Annotations::default();
        for position in annotated.map(Position) {
            let key = AnnotationKey::balance(link(position, Side::Credit));
            annotations.balances.push((key, rng.i64(..)));
            annotations.closings.push(Closing {
                hold: position,
                closed_by: position + rng.u64(1..100_000),
            });
        }
        for hold in (1..1000).step_by(3).map(Position) {
            let closed_by = Position(rng.u64(1001..5000));
            annotations.closings.push(Closing { hold, closed_by });
        }
        annotations.closings.reverse();
        let mut in_memory = SegmentAnnotations::default();
        in_memory.extend(&annotations);
        let positions = Position(1001)..Position(1_000_000);
        let leaves = in_memory.encode(is_packed);
        assert!(leaves.len() > 15);

        let disk = Arc::new(MemoryDisk::default());
        let store = Store::new(disk, LedgerId(1), Geometry::default(), 2048);
        let mut writer = TableWriter::new(&store, SegmentIndex::table_name(0));
        writer.push(b"another part of the table");
        leaves.iter().for_each(|leaf| writer.push(leaf));
        let stored = StoredAnnotations {
            table: writer.finish().unwrap(),
            leaves: 1..1 + leaves.len() as u64,
            positions,
            is_packed,
        };

        for &Closing { hold, closed_by } in &annotations.closings {
            assert_eq!(stored.closed_by(&store, hold), Ok(Some(closed_by)));
            assert_eq!(stored.balance(&store, link(hold, Side::Debit)), Ok(None));
            let credit = link(hold, Side::Credit);
            assert_eq!(in_memory.closed_by(hold), Some(closed_by));
            assert_eq!(in_memory.balance(credit).is_some(), hold.0 > 1000);
            assert_eq!(
                stored.balance(&store, credit),
                Ok(in_memory.balance(credit))
            );
        }
        for hold in [0, 2, 7000, 999_999].map(Position) {
            assert_eq!(stored.closed_by(&store, hold), Ok(None));
            assert_eq!(in_memory.closed_by(hold), None);
        }
    }
}
