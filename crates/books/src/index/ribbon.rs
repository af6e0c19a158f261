//! A homogeneous ribbon filter (Dillinger and Walzer, 2021), for one shard of a run.
//!
//! A key's hash picks 64 consecutive slots, and some of those. The filter is several columns, each a bit
//! for every slot, so chosen that for each key the picked bits of each column have even parity. For any
//! other key a column is even half of the time. All zeros would do, so there is always a solution, and
//! building cannot fail: we take a random one.
//!
//! Columns are kept in planes of four, and a plane in tiles of 64 slots. The first plane turns away 15
//! strangers in 16, on reading two tiles that lie side by side.

use super::key::{scale, stir};

pub(super) const MAX_PLANES: usize = 4;
const COLUMNS: usize = 4;
const TILE_SLOTS: usize = 64;

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
pub(super) struct Tile(pub(super) [u64; COLUMNS]);

/// The tiles in each plane. With fewer spare slots, crowded stretches let too many strangers through.
pub(super) const fn tiles_for(keys: usize, planes: usize) -> usize {
    let slots_in_hundredths = keys * (102 + 3 * planes);
    slots_in_hundredths.div_ceil(100 * TILE_SLOTS) + 1
}

/// The slots that a hash picks.
#[derive(Clone, Copy, Default)]
pub(super) struct Row {
    first: usize,
    /// Bit `n` stands for slot `first + n`. Bit 0 is set.
    picks: u64,
}

impl Row {
    #[inline]
    pub(super) fn new(hash: u64, tiles: usize) -> Self {
        Self { first: scale(hash, ((tiles - 1) * TILE_SLOTS) as u64) as usize, picks: stir(hash) | 1 }
    }

    /// The first of the two tiles that it covers.
    #[inline]
    pub(super) fn tile(self) -> usize {
        self.first / TILE_SLOTS
    }

    #[inline]
    pub(super) fn is_even(self, first: &Tile, second: &Tile) -> bool {
        let shift = self.first % TILE_SLOTS;
        let (early, late) = (self.picks << shift, self.picks >> 1 >> (63 - shift));
        let parity = |column: usize| ((first.0[column] & early) ^ (second.0[column] & late)).count_ones();
        (parity(0) | parity(1) | parity(2) | parity(3)) & 1 == 0
    }
}

/// Fills `out`, one plane after another, so that every hash's row is even in all of them.
pub(super) fn solve(hashes: impl Iterator<Item = u64>, planes: usize, out: &mut [Tile]) {
    let tiles = out.len() / planes;
    let pivots = eliminate(hashes, tiles);

    // Bit `n` of a column's window is its solution for the slot `n` after the one in hand.
    let mut windows = [0u64; MAX_PLANES * COLUMNS];
    let windows = &mut windows[..planes * COLUMNS];
    for (tile, pivots) in pivots.chunks(TILE_SLOTS).enumerate().rev() {
        for (slot, &picks) in pivots.iter().enumerate().rev() {
            if picks == 0 {
                let free = stir(stir((tile * TILE_SLOTS + slot) as u64));
                windows.iter_mut().zip(0..).for_each(|(window, n)| *window = *window << 1 | free >> n & 1);
            } else {
                for window in windows.iter_mut() {
                    *window = *window << 1 | u64::from((*window << 1 & picks).count_ones() & 1);
                }
            }
        }
        for (plane, &columns) in windows.as_chunks().0.iter().enumerate() {
            out[plane * tiles + tile] = Tile(columns);
        }
    }
}

/// Gaussian elimination: gives, for each slot, the picks of the one row that now starts there, or zero.
fn eliminate(hashes: impl Iterator<Item = u64>, tiles: usize) -> Vec<u64> {
    let mut pivots = vec![0; tiles * TILE_SLOTS];
    for hash in hashes {
        let Row { mut first, mut picks } = Row::new(hash, tiles);
        while pivots[first] != 0 {
            picks ^= pivots[first];
            if picks == 0 {
                break; // It follows from the others.
            }
            first += picks.trailing_zeros() as usize;
            picks >>= picks.trailing_zeros();
        }
        if picks != 0 {
            pivots[first] = picks;
        }
    }
    pivots
}
