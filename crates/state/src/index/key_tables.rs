//! Key tables, and the list of them in a run of [hints](super::hint).
//!
//! From level 6 a segment's run is a *key table*. It is written once, and stays until its epoch leaves
//! the ID window. The log cannot serve in its place, because it may be pruned sooner than that.

use std::sync::Arc;

use mendlog_base::Hash;
use mendlog_store::{Table, TableKind, TableName};

use super::fences::Fences;
use super::layout::{Form, Shape};
use super::sorted::Sorted;
use super::timely::bloom::LINE_WORDS;

/// How many words describe a key table. Like a line of the Bloom filter, they never span two leaves.
pub(super) const ROW_WORDS: usize = LINE_WORDS;

/// The name of a segment's key table.
pub fn key_table_name(segment: u32) -> TableName {
    TableName {
        kind: TableKind::Keys,
        first: segment,
        end: segment.saturating_add(1),
    }
}

/// The words that list `tables` in a summary: a row for each, and then their fences. A restart then
/// need not open the tables, of which a window has thousands.
pub(super) fn encode(tables: &[Sorted]) -> Vec<u64> {
    let mut words = Vec::new();
    for Sorted { table, shape, .. } in tables {
        let root = u128::from_le_bytes(table.root.0);
        words.extend([table.leaves.into(), root as u64, (root >> 64) as u64]);
        words.extend(shape.to_words());
        words.extend([shape.packing_word(), 0]);
    }
    for fences in tables.iter().filter_map(|it| it.fences.as_deref()) {
        let rounded = Vec::from_iter(fences.rounded());
        let pack = |two: &[u32]| two.iter().rfold(0, |word, &it| word << 32 | u64::from(it));
        words.extend(rounded.chunks(2).map(pack));
    }
    words.resize(words.len().next_multiple_of(ROW_WORDS), 0);
    words
}

/// Decodes the row of a segment's key table. The result has no fences.
pub(super) fn decode_row(segment: u32, row: &[u64]) -> Option<Sorted> {
    let &[leaves, low, high, keys, earliest, latest, packing, _] = row else {
        return None;
    };
    let table = Table {
        name: key_table_name(segment),
        leaves: leaves.try_into().ok()?,
        root: Hash((u128::from(high) << 64 | u128::from(low)).to_le_bytes()),
    };
    let shape = Shape::from_words([keys, earliest, latest], packing)?;
    (shape.form == Form::KeyTable && shape.pair_leaves() < leaves as usize).then_some(Sorted {
        table,
        shape,
        fences: None,
    })
}

/// The inverse of [`encode`], for the run `name`.
pub(super) fn decode(name: TableName, words: &[u64]) -> Option<Vec<Sorted>> {
    let count = name.end.checked_sub(name.first)? as usize;
    let (rows, mut rest) = words.split_at_checked(count * ROW_WORDS)?;
    let table = |(row, segment)| {
        let mut table = decode_row(segment, row)?;
        let leaves = table.shape.pair_leaves();
        let words = rest.split_off(..leaves.div_ceil(2))?;
        let halves = words.iter().flat_map(|&it| [it as u32, (it >> 32) as u32]);
        let rounded = Vec::from_iter(halves.take(leaves));
        table.fences = Some(Arc::new(Fences::from_rounded(&rounded)));
        Some(table)
    };
    rows.chunks(ROW_WORDS)
        .zip(name.first..)
        .map(table)
        .collect()
}
