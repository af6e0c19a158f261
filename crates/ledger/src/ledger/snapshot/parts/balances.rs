//! A patch of balances: a count, and then each account's place in its part and its balances.

use mendlog_base::hash_table::Slot;
use mendlog_base::varint;

use super::super::records::{put_balances, take_balances};
use crate::accounts::Balances;
use crate::codec::take_u32;
use crate::{BadSnapshot, PackedLink};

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
        varint::put(out, (place - next).into());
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
            let place = next.checked_add(take_u32(bytes)?).filter(|&it| it < size)?;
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

/// Merges parts of balances. It keeps its memory from one part to the next.
#[derive(Default)]
pub struct BalanceMerger {
    latest: Vec<Balances>,
    /// A bit for each place that a patch has named.
    named: Vec<u64>,
}

impl BalanceMerger {
    /// Merges the patches of a part of up to `size` accounts into one.
    pub fn merge(&mut self, patches: &[u8], size: u32) -> Result<Vec<u8>, BadSnapshot> {
        let Self { latest, named } = self;
        named.fill(0);
        read_patches(patches, size, |place, balances| {
            let place = place as usize;
            if place >= latest.len() {
                latest.resize((place + 1).next_power_of_two(), Balances::default());
                named.resize(latest.len().div_ceil(64), 0);
            }
            latest[place] = balances;
            named[place / 64] |= 1 << (place % 64);
        })?;
        let count = named.iter().map(|it| it.count_ones() as usize).sum();
        let places = named.iter().zip(0..).flat_map(|(&word, nth): (_, Slot)| {
            let words = std::iter::successors(Some(word), |it| Some(it & it.wrapping_sub(1)));
            (words.take_while(|&it| it != 0)).map(move |it| nth * 64 + it.trailing_zeros())
        });
        let mut merged = Vec::with_capacity(patches.len());
        put_patch(
            &mut merged,
            count,
            places.map(|it| (it, latest[it as usize])),
        );
        Ok(merged)
    }
}
