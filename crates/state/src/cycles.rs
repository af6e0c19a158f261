//! The storage of closed settlement cycles. Each cycle is stored in the last leaves of the table of
//! the segment in which the cycle was closed.
//!
//! Cycles are therefore verified, repaired, archived and pruned with the rest of history, and take
//! no memory once their segment is written. The leaves hold one stream of bytes: the offset at
//! which each cycle ends, and then the cycles. Reading one cycle takes a leaf of offsets and the
//! few leaves that hold the cycle.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_ledger::Cycle;
use mendlog_store::{BODY_SIZE, Damage, Store, Table};

use crate::work::malformed;

const OFFSET_SIZE: u64 = 8;

/// Which closed settlement cycles a segment's table holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CycleSpan {
    /// The number of the cycle that was open when the segment began.
    first: u64,
    count: u32,
    /// How many leaves the cycles take up, at the end of the table.
    pub(crate) leaves: u32,
}

impl CycleSpan {
    /// The size of an encoded `CycleSpan`, in bytes.
    pub(crate) const SIZE: usize = 8 + 4 + 4;

    /// The numbers of the cycles that were closed in the segment.
    pub(crate) fn numbers(self) -> Range<u64> {
        self.first..self.first.saturating_add(self.count.into())
    }

    /// Reads cycle `number` from the segment's table.
    pub(crate) fn read(self, store: &Store, table: Table, number: u64) -> Result<Cycle, Damage> {
        let offset_of = |nth: u64| {
            let bytes = self.bytes(store, table, nth * OFFSET_SIZE..(nth + 1) * OFFSET_SIZE)?;
            Ok(u64::from_le_bytes(
                bytes.try_into().expect("eight were read"),
            ))
        };
        let nth = number - self.first;
        let start = nth.checked_sub(1).map_or(Ok(0), offset_of)?;
        let end = offset_of(nth)?;
        let offsets_size = u64::from(self.count) * OFFSET_SIZE;
        let wanted = start.saturating_add(offsets_size)..end.saturating_add(offsets_size);
        Cycle::decode(&self.bytes(store, table, wanted)?)
            .filter(|cycle| cycle.start.number == number)
            .ok_or_else(|| malformed(table))
    }

    /// Reads a range of the byte stream that the cycles' leaves hold.
    fn bytes(self, store: &Store, table: Table, wanted: Range<u64>) -> Result<Vec<u8>, Damage> {
        let size = BODY_SIZE as u64;
        let first_leaf = table.leaves.checked_sub(self.leaves);
        let is_sound = !wanted.is_empty() && wanted.end <= u64::from(self.leaves) * size;
        let first_leaf = u64::from(
            first_leaf
                .filter(|_| is_sound)
                .ok_or_else(|| malformed(table))?,
        );
        let leaves: Vec<u64> =
            (first_leaf + wanted.start / size..first_leaf + wanted.end.div_ceil(size)).collect();
        table.prefetch(store, &leaves);
        let mut bytes = Vec::new();
        for leaf in leaves {
            bytes.extend_from_slice(table.block(store, leaf)?.body());
        }
        let skipped = (wanted.start % size) as usize;
        let found = bytes.get(skipped..skipped + (wanted.end - wanted.start) as usize);
        found.map(<[u8]>::to_vec).ok_or_else(|| malformed(table))
    }
}

/// The settlement cycles that were closed in a segment that is still in memory. Their memory is
/// bounded by the segment's size, because a cycle has totals only for banks that made or received a
/// payment during the cycle.
pub(crate) struct ClosedCycles {
    first: u64,
    encoded: Vec<Vec<u8>>,
}

impl ClosedCycles {
    /// Creates the list for a segment that begins while cycle `first` is open.
    pub fn new(first: u64) -> Self {
        Self {
            first,
            encoded: Vec::new(),
        }
    }

    /// Appends the next cycle.
    pub fn push(&mut self, cycle: &Cycle) {
        assert_eq!(cycle.start.number, self.numbers().end);
        let mut bytes = Vec::new();
        cycle.encode(&mut bytes);
        self.encoded.push(bytes);
    }

    /// The numbers of the cycles in this list.
    pub fn numbers(&self) -> Range<u64> {
        self.first..self.first + self.encoded.len() as u64
    }

    /// Returns cycle `number`, if it is in this list.
    pub fn get(&self, number: u64) -> Option<Cycle> {
        Cycle::decode(self.encoded.get(number.checked_sub(self.first)? as usize)?)
    }

    /// Describes the leaves that [`Self::leaves`] returns.
    pub fn span(&self) -> CycleSpan {
        let sizes = self
            .encoded
            .iter()
            .map(|bytes| OFFSET_SIZE as usize + bytes.len());
        CycleSpan {
            first: self.first,
            count: self.encoded.len() as u32,
            leaves: sizes.sum::<usize>().div_ceil(BODY_SIZE) as u32,
        }
    }

    /// Encodes the cycles as leaf bodies. There are none if no cycle was closed.
    pub fn leaves(&self) -> Vec<Vec<u8>> {
        let mut stream = Vec::new();
        let mut end = 0;
        for bytes in &self.encoded {
            end += bytes.len() as u64;
            stream.extend_from_slice(&end.to_le_bytes());
        }
        stream.extend(self.encoded.iter().flatten());
        stream.chunks(BODY_SIZE).map(<[u8]>::to_vec).collect()
    }
}
