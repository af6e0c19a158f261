//! A patch of balances: a count, and then each account's place in its part and its balances.

use mendlog_base::hash_table::Slot;
use mendlog_base::memory::prefetch;
use mendlog_base::varint;

use super::super::records::{put_balances, take_balances};
use crate::accounts::Balances;
use crate::codec::take_u32;
use crate::{BadSnapshot, PackedLink};

/// How many balances are prefetched at once, as a merged patch is written.
const FETCHED_TOGETHER: usize = 32;

/// Appends a patch of `count` accounts, which must come in order of place.
#[inline]
pub(super) fn put_patch(
    out: &mut Vec<u8>,
    count: usize,
    accounts: impl Iterator<Item = (Slot, Balances)>,
) {
    varint::put(out, count as u64);
    let mut next = 0;
    let mut newest = PackedLink::default();
    for (place, balances) in accounts {
        varint::put_branchless(out, (place - next).into());
        put_balances(out, &balances, &mut newest);
        next = place + 1;
    }
}

/// Shows each account in some patches to `visit`. The part has `size` accounts.
#[inline]
pub(super) fn read_patches(
    mut patches: &[u8],
    size: Slot,
    mut visit: impl FnMut(Slot, Balances),
) -> Result<(), BadSnapshot> {
    let bytes = &mut patches;
    let mut read_one = |bytes: &mut &[u8]| {
        let mut next: Slot = 0;
        let mut newest = PackedLink::default();
        for _ in 0..take_u32(bytes)? {
            let place = next
                .checked_add(varint::take_branchless(bytes)?.try_into().ok()?)
                .filter(|&it| it < size)?;
            visit(place, take_balances(bytes, &mut newest)?);
            next = place + 1;
        }
        Some(())
    };
    while !bytes.is_empty() {
        read_one(bytes).ok_or(BadSnapshot::UNREADABLE)?;
    }
    Ok(())
}

/// Keeps the last of the balances that each account of one part is given. It keeps its memory from one
/// part to the next.
#[derive(Default)]
pub struct BalanceMerger {
    /// Every balance, as it came. An array by place would be too large for the processor's cache.
    given: Vec<Balances>,
    /// For each place that has been named, the index of its last balances in `given`.
    latest: Vec<u32>,
    /// A bit for each such place.
    named: Vec<u64>,
}

impl BalanceMerger {
    /// Merges the patches of a part of up to `size` accounts into one.
    pub fn merge(&mut self, patches: &[u8], size: u32) -> Result<Vec<u8>, BadSnapshot> {
        self.clear();
        read_patches(
            patches,
            size,
            #[inline(always)]
            |place, balances| self.add(place, balances),
        )?;
        Ok(self.patch(patches.len()))
    }

    /// Begins another part.
    pub(super) fn clear(&mut self) {
        self.given.clear();
        self.named.fill(0);
    }

    /// Gives the account at `place` new balances.
    #[inline(always)]
    pub(super) fn add(&mut self, place: Slot, balances: Balances) {
        let place = place as usize;
        if place >= self.latest.len() {
            self.grow((place + 1).next_power_of_two());
        }
        self.latest[place] = self.given.len() as u32;
        self.named[place / 64] |= 1 << (place % 64);
        self.given.push(balances);
    }

    #[cold]
    fn grow(&mut self, places: usize) {
        self.latest.resize(places, 0);
        self.named.resize(places.div_ceil(64), 0);
    }

    /// Encodes the part's last balances as one patch, in room for about `bytes`.
    pub(super) fn patch(&self, bytes: usize) -> Vec<u8> {
        let mut places = Vec::with_capacity(self.given.len());
        for (mut word, nth) in self.named.iter().copied().zip(0..) {
            while word != 0 {
                places.push(nth * 64 + word.trailing_zeros());
                word &= word - 1;
            }
        }
        let latest = |place: Slot| &self.given[self.latest[place as usize] as usize];
        let last = |(nth, &place): (usize, &Slot)| {
            if nth % FETCHED_TOGETHER == 0 {
                let later = places.iter().skip(nth + FETCHED_TOGETHER);
                (later.take(FETCHED_TOGETHER)).for_each(|&it| prefetch(latest(it)));
            }
            (place, *latest(place))
        };
        let mut patch = Vec::with_capacity(bytes);
        put_patch(
            &mut patch,
            places.len(),
            places.iter().enumerate().map(last),
        );
        patch
    }
}
