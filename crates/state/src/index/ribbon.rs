//! A homogeneous ribbon filter (Dillinger and Walzer, 2021), for one shard of a run.
//!
//! A key's hash picks 64 consecutive slots, and some of those. The filter is several columns, each
//! a bit for every slot, so chosen that for each key the picked bits of each column have even
//! parity. For any other key a column is even half of the time. All zeros would do, so there is
//! always a solution, and building cannot fail: we take a random one.
//!
//! Columns are kept in planes of four, and a plane in tiles of 64 slots. The first plane turns away
//! 15 strangers in 16, on reading two tiles that lie side by side.

use super::key::{scale, stir};

pub(super) const MAX_PLANES: usize = 4;
const COLUMNS: usize = 4;
const TILE_SLOTS: usize = 64;

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
pub(super) struct Tile(pub(super) [u64; COLUMNS]);

/// The tiles in each plane. With fewer spare slots, crowded stretches let too many strangers
/// through.
pub(super) const fn tiles_for(keys: usize, planes: usize) -> usize {
    let slots_in_hundredths = keys * (102 + 3 * planes);
    slots_in_hundredths.div_ceil(100 * TILE_SLOTS) + 1
}

/// The slots that a hash picks.
#[derive(Clone, Copy)]
pub(super) struct Row {
    first: usize,
    /// Bit `n` stands for slot `first + n`. Bit 0 is set.
    picks: u64,
}

impl Row {
    #[inline]
    pub(super) fn new(hash: u64, tiles: usize) -> Self {
        Self {
            first: scale(hash, ((tiles - 1) * TILE_SLOTS) as u64) as usize,
            picks: stir(hash) | 1,
        }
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
        parities(std::array::from_fn(|column| {
            (first.0[column] & early) ^ (second.0[column] & late)
        })) == 0
    }
}

/// The parities of four words, in bits 0, 16, 32 and 48. They are folded side by side, as a build
/// for any x86-64 processor may not count bits in one instruction.
#[inline]
fn parities([a, b, c, d]: [u64; COLUMNS]) -> u64 {
    let fold = |low: u64, high: u64, by: u32, mask: u64| {
        ((low ^ low >> by) & mask) | ((high ^ high << by) & !mask)
    };
    let (ac, bd) = (
        fold(a, c, 32, 0x0000_0000_ffff_ffff),
        fold(b, d, 32, 0x0000_0000_ffff_ffff),
    );
    let all = fold(ac, bd, 16, 0x0000_ffff_0000_ffff);
    [8, 4, 2, 1].iter().fold(all, |all, by| all ^ all >> by) & 0x0001_0001_0001_0001
}

/// Fills `out`, one plane after another, so that every hash's row is even in all of them.
pub(super) fn solve(hashes: impl Iterator<Item = u64>, planes: usize, out: &mut [Tile]) {
    let tiles = out.len() / planes;
    let pivots = eliminate(hashes, tiles);

    // Bit `n` of a column's window is its solution for the slot `n` after the one in hand.
    let mut windows = [[0u64; COLUMNS]; MAX_PLANES];
    for (tile, pivots) in pivots.chunks(TILE_SLOTS).enumerate().rev() {
        for (slot, &picks) in pivots.iter().enumerate().rev() {
            let free = if picks == 0 {
                stir(stir((tile * TILE_SLOTS + slot) as u64))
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

/// Gaussian elimination: gives, for each slot, the picks of the one row that now starts there, or
/// zero.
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
