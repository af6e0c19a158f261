//! Chooses the parts that a snapshot merges. The choice depends only on the log.

use super::Part;

/// A snapshot merges this many bytes of old patches for each byte of new balances. At 2, it writes
/// about twice what has changed, the tables come to twice the state, and a load reads three quarters
/// of them.
const MERGE_RATIO: u64 = 2;
/// However little has changed, a snapshot merges enough that a checkpoint has at most about this
/// many tables.
const MAX_TABLES: u64 = 128;

/// A part as the last snapshot left it, and what the next does to it.
pub(super) struct Planned {
    pub part: Part,
    pub patch: Vec<u8>,
    /// Whether all its patches become one, in the new table.
    pub must_merge: bool,
}

/// Marks the parts to merge: those that cost little more to write whole than to patch, and then
/// those that reach furthest back. Merging up to `cheap` bytes is not worth avoiding.
pub(super) fn choose_merges(parts: &mut [Planned], cheap: u64) {
    // A new hold replaces nothing, so it leaves nothing to merge away.
    let new: u64 = parts
        .iter()
        .filter(|it| it.part.holds == 0)
        .map(|it| it.patch.len() as u64)
        .sum();
    let old: u64 = parts.iter().map(|it| it.part.bytes()).sum();
    let mut budget = (new * MERGE_RATIO).max(old / (MAX_TABLES / 2)).max(cheap);
    let mut parts = Vec::from_iter(parts.iter_mut().filter(|it| !it.part.extents.is_empty()));
    parts.sort_by_key(|it| it.part.extents[0].segments);
    for planned in parts {
        let bytes = planned.part.bytes();
        planned.must_merge = budget > 0 || bytes <= planned.patch.len() as u64;
        budget = budget.saturating_sub(bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::super::Extent;
    use super::*;

    /// Patches 500 parts of 10,000 bytes at each of 400 checkpoints. Returns the most tables, the
    /// most bytes in them, and the largest table, after the first has dropped out.
    fn steady_state(patch: u32) -> (usize, u64, u64) {
        let extent = |segments, length| Extent {
            segments,
            offset: 0,
            length,
        };
        let mut parts = Vec::from_iter((0..500).map(|key| Planned {
            part: Part {
                key,
                holds: 0,
                extents: vec![extent(0, 10_000)],
            },
            patch: vec![0; patch as usize],
            must_merge: false,
        }));
        let mut tables = BTreeMap::from([(0, 5_000_000)]);
        let mut most = (0, 0, 0);
        for segments in 1..400 {
            choose_merges(&mut parts, 1);
            for Planned {
                part, must_merge, ..
            } in &mut parts
            {
                part.extents.retain(|_| !*must_merge);
                let length = if *must_merge { 10_000 } else { patch };
                part.extents.push(extent(segments, length));
                *tables.entry(segments).or_default() += u64::from(length);
            }
            let oldest = parts.iter().map(|it| it.part.extents[0].segments).min();
            tables = tables.split_off(&oldest.unwrap());
            if segments > 200 {
                most.0 = tables.len().max(most.0);
                most.1 = tables.values().sum::<u64>().max(most.1);
                most.2 = tables[&segments].max(most.2);
            }
        }
        most
    }

    #[test]
    fn the_tables_and_the_writes_are_bounded_however_much_changes() {
        for patch in [1, 100, 1000, 5000] {
            let (tables, bytes, largest) = steady_state(patch);
            assert!(tables <= MAX_TABLES as usize, "{patch}: {tables}");
            assert!(bytes <= 5_000_000 * 5 / 2, "{patch}: {bytes}");
            let changed = 500 * u64::from(patch);
            assert!(largest <= changed * 5 / 2 + 100_000, "{patch}: {largest}");
        }
    }
}
