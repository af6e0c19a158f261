//! Which of a [chunk](super::TailChunk)'s entries are in each bank's feed.
//!
//! Every follower looks itself up in every chunk, and most find only an entry or two. So a look-up
//! reads one line of a table and one of a list, and searches nothing.

use mendlog_base::memory::{Line, prefetch};
use mendlog_ledger::BankId;

use crate::bank_index::{self, BankKey};

/// The table is indexed by the banks' numbers if that gives it at most this many rows for each key.
const ROWS_PER_KEY: usize = 2;

/// The offsets of each bank's entries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct ChunkIndex {
    /// The bank of each row, in order. It is `None` if a bank's number is its row.
    banks: Option<Vec<BankId>>,
    /// Where each row begins in `offsets`, and where the last one ends.
    starts: Vec<u32>,
    offsets: Vec<u32>,
}

impl ChunkIndex {
    /// Indexes keys that are in log order.
    pub fn new(keys: &[BankKey]) -> Self {
        let Some(highest) = keys.iter().map(|key| key.bank().0 as usize).max() else {
            return Self::default();
        };
        if highest >= ROWS_PER_KEY * keys.len() {
            return Self::sparse(keys.to_vec());
        }
        // Each row's cursor is in the place after its own, and ends as the next row's start.
        let mut starts = vec![0; highest + 2];
        for key in keys {
            starts[key.bank().0 as usize + 1] += 1;
        }
        let mut start = 0;
        for cursor in &mut starts {
            start += std::mem::replace(cursor, start);
        }
        let mut offsets = vec![0; keys.len()];
        for key in keys {
            let cursor = &mut starts[key.bank().0 as usize + 1];
            offsets[*cursor as usize] = key.offset() as u32;
            *cursor += 1;
        }
        Self {
            banks: None,
            starts,
            offsets,
        }
    }

    fn sparse(mut keys: Vec<BankKey>) -> Self {
        bank_index::sort(&mut keys);
        let rows = keys.chunk_by(|a, b| a.bank() == b.bank());
        let mut starts = vec![0];
        for row in rows.clone() {
            starts.push(starts[starts.len() - 1] + row.len() as u32);
        }
        Self {
            banks: Some(rows.map(|row| row[0].bank()).collect()),
            starts,
            offsets: keys.iter().map(|key| key.offset() as u32).collect(),
        }
    }

    /// Starts fetching what [`Self::offsets_of`] reads.
    #[inline]
    pub fn prefetch(&self, bank: BankId) {
        match &self.banks {
            None => Line::of(self.starts.as_ptr().wrapping_add(bank.0 as usize)).fetch(),
            Some(banks) => prefetch(&banks[banks.len() / 2]),
        }
    }

    /// The offsets of the bank's entries, in order.
    #[inline]
    pub fn offsets_of(&self, bank: BankId) -> &[u32] {
        let row = match &self.banks {
            None => Some(bank.0 as usize),
            Some(banks) => banks.binary_search(&bank).ok(),
        };
        match row.and_then(|row| self.starts.get(row..)?.first_chunk()) {
            Some(&[start, end]) => &self.offsets[start as usize..end as usize],
            None => &[],
        }
    }

    /// About how many bytes of memory the index takes.
    pub fn bytes(&self) -> usize {
        let banks = self.banks.as_deref().map_or(0, size_of_val);
        banks + size_of_val(&self.starts[..]) + size_of_val(&self.offsets[..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_bank_finds_its_own_entries_however_the_banks_are_numbered() {
        for (count, spacing) in [(0, 1), (1, 1), (5, 40), (900, 1), (900, 100_000_000)] {
            let bank_at = |offset: u32| BankId(1 + offset * offset % 37 * spacing);
            let keys = (0..count).map(|it| BankKey::lower_bound(bank_at(it), it.into()));
            let index = ChunkIndex::new(&Vec::from_iter(keys));
            let numbers = (0..40).map(|it| 1 + it * spacing).chain([0, 2, u32::MAX]);
            for bank in numbers.map(BankId) {
                let expected = Vec::from_iter((0..count).filter(|&it| bank_at(it) == bank));
                assert_eq!(index.offsets_of(bank), expected);
            }
        }
    }
}
