//! A homogeneous ribbon filter (Dillinger and Walzer, 2021), for one shard of a run.
//!
//! A key's hash selects a window of 64 consecutive slots, and a subset of the slots in it. The
//! filter consists of several columns, each with one bit for every slot. The bits are chosen so
//! that, for each key in the set, the selected bits of every column have even parity. For any other
//! key, each column is even only half of the time. All zeros is always a solution, so building
//! cannot fail; a random solution is used.
//!
//! Columns are grouped in *planes* of four, and a plane is stored in *tiles* of 64 slots. Testing
//! the first plane reads two adjacent tiles, and rejects 15 of every 16 absent keys.

use super::key::{mix, scale};

/// The most planes (groups of four columns) in a filter.
pub(super) const MAX_PLANES: usize = 4;
const COLUMNS: usize = 4;
const TILE_SLOTS: usize = 64;

/// 64 slots of one plane: one word for each of its four columns.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
pub(super) struct Tile(pub(super) [u64; COLUMNS]);

/// Returns how many tiles each plane of the filter needs for `keys` keys. The result includes some
/// spare slots. With fewer, parts of the filter would be overloaded, which would raise the false
/// positive rate.
pub(super) const fn tiles_for(keys: usize, planes: usize) -> usize {
    let slots_in_hundredths = keys * (102 + 3 * planes);
    slots_in_hundredths.div_ceil(100 * TILE_SLOTS) + 1
}

/// The slots that a key's hash selects: one row of the linear system.
#[derive(Clone, Copy)]
pub(super) struct Row {
    first: usize,
    /// Bit `n` selects slot `first + n`. Bit 0 is always set.
    picks: u64,
}

impl Row {
    /// Derives the row for a hash, in a plane of `tiles` tiles.
    #[inline]
    pub(super) fn new(hash: u64, tiles: usize) -> Self {
        Self {
            first: scale(hash, ((tiles - 1) * TILE_SLOTS) as u64) as usize,
            picks: mix(hash) | 1,
        }
    }

    /// Returns the first of the two tiles that the row covers.
    #[inline]
    pub(super) fn tile(self) -> usize {
        self.first / TILE_SLOTS
    }

    /// Returns whether the selected bits have even parity in all four columns of a plane.
    #[inline]
    pub(super) fn is_even(self, first: &Tile, second: &Tile) -> bool {
        let shift = self.first % TILE_SLOTS;
        let early = self.picks << shift;
        let late = self.picks >> 1 >> (63 - shift);
        parities(std::array::from_fn(|column| {
            (first.0[column] & early) ^ (second.0[column] & late)
        })) == 0
    }
}

/// Returns the parities of four words, in bits 0, 16, 32 and 48. The words are XOR-folded together
/// in one register, because baseline x86-64 has no population count instruction.
#[inline]
fn parities([a, b, c, d]: [u64; COLUMNS]) -> u64 {
    let fold = |low: u64, high: u64, by: u32, mask: u64| {
        ((low ^ low >> by) & mask) | ((high ^ high << by) & !mask)
    };
    let ac = fold(a, c, 32, 0x0000_0000_ffff_ffff);
    let bd = fold(b, d, 32, 0x0000_0000_ffff_ffff);
    let all = fold(ac, bd, 16, 0x0000_ffff_0000_ffff);
    [8, 4, 2, 1].iter().fold(all, |all, by| all ^ all >> by) & 0x0001_0001_0001_0001
}

/// Builds the filter for `hashes` by solving their linear system with back substitution. Fills
/// `out`, one plane after another, so that the bits that each hash selects have even parity in
/// every column.
pub(super) fn solve(hashes: impl Iterator<Item = u64>, planes: usize, out: &mut [Tile]) {
    let tiles = out.len() / planes;
    let pivots = eliminate(hashes, tiles);

    // Bit `n` of a column's window is the solution for the slot `n` places after the current one.
    let mut windows = [[0u64; COLUMNS]; MAX_PLANES];
    for (tile, pivots) in pivots.chunks(TILE_SLOTS).enumerate().rev() {
        for (slot, &picks) in pivots.iter().enumerate().rev() {
            let free = if picks == 0 {
                mix(mix((tile * TILE_SLOTS + slot) as u64))
            } else {
                0
            };
            for (plane, windows) in windows[..planes].iter_mut().enumerate() {
                let bits = parities(windows.map(|window| window << 1 & picks)) | free >> plane;
                *windows =
                    std::array::from_fn(|column| windows[column] << 1 | bits >> (16 * column) & 1);
            }
        }
        for (plane, &windows) in windows[..planes].iter().enumerate() {
            out[plane * tiles + tile] = Tile(windows);
        }
    }
}

/// Performs Gaussian elimination on the hashes' rows. Returns, for each slot, the reduced row whose
/// first selected slot is that slot, or zero if there is no such row.
fn eliminate(hashes: impl Iterator<Item = u64>, tiles: usize) -> Vec<u64> {
    let mut pivots = vec![0; tiles * TILE_SLOTS];
    for hash in hashes {
        let Row {
            mut first,
            mut picks,
        } = Row::new(hash, tiles);
        while pivots[first] != 0 {
            picks ^= pivots[first];
            if picks == 0 {
                break; // This row is a sum of earlier rows.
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
