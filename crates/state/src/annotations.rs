//! Annotations: extra facts about a few of a segment's entries, for which the fixed-size outcome
//! records have no room.
//!
//! There are two kinds:
//!
//! - A transfer that has a skip key (an index entry from which a [statement](crate::statement) can
//!   start) is annotated with the account's balance. Statements compute their running balances from
//!   these annotations.
//! - A hold that closes within its own segment, as most do, is annotated with the position of the
//!   entry that closed it. The annotation takes about four bytes, whereas an index key would take
//!   twenty and be rewritten by every compaction.
//!
//! Annotations are stored in the segment's table, sorted by key and delta-encoded. From level 6 the
//! closings' distances are delta-encoded too, since neighbouring holds tend to close together.

use std::ops::Range;

use mendlog_base::{Position, varint};
use mendlog_ledger::{Link, Side};
use mendlog_store::{BODY_SIZE, Damage, Store, Table};

use crate::work::malformed;

/// The most interpolation steps in a search for a key's leaf. If all of these steps miss, the keys
/// are not spread evenly, and the search switches to bisection.
const GUESSES: usize = 3;

/// Identifies an annotation. The high bits are an entry's position. The two low bits give the kind:
/// 0 for the debit account's balance, 1 for the credit account's, and 2 for the closing of a hold.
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

/// The annotations of a batch, or of a segment that is in memory. Both lists are in the order in
/// which their entries were applied.
#[derive(Default)]
pub(crate) struct Annotations {
    pub balances: Vec<(AnnotationKey, i64)>,
    pub closings: Vec<Closing>,
}

impl Annotations {
    /// Appends the annotations of the next batch.
    pub fn extend(&mut self, later: &Self) {
        self.balances.extend_from_slice(&later.balances);
        self.closings.extend_from_slice(&later.closings);
    }

    /// Returns the balance after a transfer, if it is annotated.
    pub fn balance(&self, link: Link) -> Option<i64> {
        let wanted = AnnotationKey::balance(link);
        let found = self.balances.binary_search_by_key(&wanted, |&(key, _)| key);
        found.ok().map(|nth| self.balances[nth].1)
    }

    /// Encodes the annotations of the segment with these positions as leaf bodies. The result is empty
    /// if there are none.
    pub fn encode(&self, positions: Range<Position>, is_packed: bool) -> Vec<Vec<u8>> {
        // A hold closes once, so placing the closings by their holds sorts them.
        let entries = (positions.end - positions.start) as usize;
        let mut distances = vec![0_u32; if self.closings.is_empty() { 0 } else { entries }];
        let mut holds = vec![0_u64; distances.len().div_ceil(64)];
        for &Closing { hold, closed_by } in &self.closings {
            let offset = (hold - positions.start) as usize;
            distances[offset] = (closed_by - hold) as u32;
            holds[offset / 64] |= 1 << (offset % 64);
        }

        let mut writer = RowWriter::default();
        let mut balances = self.balances.iter().peekable();
        for (index, mut word) in holds.into_iter().enumerate() {
            while word != 0 {
                let offset = 64 * index + word.trailing_zeros() as usize;
                word &= word - 1;
                let key = AnnotationKey::closing(positions.start + offset as u64);
                while let Some(&(key, balance)) = balances.next_if(|it| it.0 < key) {
                    writer.put(key, balance, false);
                }
                writer.put(key, distances[offset].into(), is_packed);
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
        self.find(store, AnnotationKey::balance(link))
    }

    /// Returns the position of the entry that closed a hold, if that entry is in the same segment
    /// as the hold.
    pub fn closed_by(&self, store: &Store, hold: Position) -> Result<Option<Position>, Damage> {
        let Some(distance) = self.find(store, AnnotationKey::closing(hold))? else {
            return Ok(None);
        };
        let closed_by = hold.0.checked_add_signed(distance).map(Position);
        let closed_by = closed_by.filter(|position| self.positions.contains(position));
        closed_by.map(Some).ok_or_else(|| malformed(self.table))
    }

    /// Finds an annotation's value by interpolation search. The search reads one or two leaves if
    /// the annotations are spread evenly over the segment.
    fn find(
        &self,
        store: &Store,
        AnnotationKey(wanted): AnnotationKey,
    ) -> Result<Option<i64>, Damage> {
        let mut leaves = self.leaves.clone();
        let mut keys = self.positions.start.0 << 2..self.positions.end.0 << 2;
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
            let rows = decode(block.body(), self.is_packed).ok_or_else(|| malformed(self.table))?;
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
fn decode(mut bytes: &[u8], is_packed: bool) -> Option<Vec<(u64, i64)>> {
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
        let positions = Position(1001)..Position(1_000_000);
        let leaves = annotations.encode(positions.clone(), is_packed);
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
            assert!(annotations.balance(credit).is_some());
            assert_eq!(
                stored.balance(&store, credit),
                Ok(annotations.balance(credit))
            );
        }
        assert_eq!(stored.closed_by(&store, Position(999_999)), Ok(None));
    }
}
