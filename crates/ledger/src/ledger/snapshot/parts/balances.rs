//! A patch of balances: a count, and then each account's place in its part and its balances.

use mendlog_base::hash_table::Slot;
use mendlog_base::memory::prefetch_unaligned;
use mendlog_base::{varint, x86_v3};

use super::super::records::{BALANCES_ROOM, EncodedBalances, take_balances};
use crate::accounts::Balances;
use crate::codec::take_u32;
use crate::{BadSnapshot, PackedLink};

/// How many accounts ahead their balances are prefetched, as a merged patch is written.
const PREFETCH_AHEAD: usize = 16;
/// The most bytes that one account takes in a patch.
const ACCOUNT_ROOM: usize = varint::MAX_SIZE + BALANCES_ROOM;
/// How many bytes of room a patch is given at a time.
const GROWTH: usize = 512;

/// Appends a patch of `count` accounts, which must come in order of place. `write` is, or acts as,
/// [`write_balances`](super::super::records::write_balances).
#[inline(always)]
pub(super) fn put_patch<'a, T: 'a>(
    out: &mut Vec<u8>,
    count: usize,
    accounts: impl Iterator<Item = (Slot, &'a T)>,
    write: impl Fn(&mut [u8; BALANCES_ROOM], &T, &mut PackedLink) -> usize,
) {
    varint::put(out, count as u64);
    let mut length = out.len();
    let mut next = 0;
    let mut newest = PackedLink::default();
    for (place, balances) in accounts {
        if out.len() < length + ACCOUNT_ROOM {
            out.resize(length + GROWTH, 0);
        }
        let room = &mut out[length..][..ACCOUNT_ROOM];
        let gap = (place - next).into();
        let size = varint::write_small(room.first_chunk_mut().expect("there is room"), gap);
        let room = room[size..].first_chunk_mut().expect("there is room");
        length += size + write(room, balances, &mut newest);
        next = place + 1;
    }
    out.truncate(length);
}

/// Shows each account in some patches to `visit`. The part has `size` accounts.
#[inline]
pub(super) fn read_patches(
    patches: &[u8],
    size: Slot,
    mut visit: impl FnMut(Slot, Balances),
) -> Result<(), BadSnapshot> {
    let read = read_places(
        patches,
        size,
        #[inline(always)]
        |place, bytes, newest| take_balances(bytes, newest).map(|it| visit(place, it)),
    );
    read.ok_or(BadSnapshot::UNREADABLE)
}

/// Calls `take` with each account's place, to take its balances.
#[inline(always)]
fn read_places(
    mut patches: &[u8],
    size: Slot,
    mut take: impl FnMut(Slot, &mut &[u8], &mut PackedLink) -> Option<()>,
) -> Option<()> {
    let bytes = &mut patches;
    while !bytes.is_empty() {
        let mut next: Slot = 0;
        let mut newest = PackedLink::default();
        for _ in 0..take_u32(bytes)? {
            let place = next
                .checked_add(varint::take_small(bytes)?.try_into().ok()?)
                .filter(|&it| it < size)?;
            take(place, bytes, &mut newest)?;
            next = place + 1;
        }
    }
    Some(())
}

/// Merges the patches of parts. It keeps its memory from one part to the next.
#[derive(Default)]
pub struct BalanceMerger {
    /// Every balance, as it came. An array by place would be too large for the processor's cache.
    given: Vec<EncodedBalances>,
    latest: LatestBalances,
}

impl BalanceMerger {
    /// Merges the patches of a part of up to `size` accounts into one.
    pub fn merge(&mut self, patches: &[u8], size: u32) -> Result<Vec<u8>, BadSnapshot> {
        let Self { given, latest } = self;
        given.clear();
        latest.clear();
        assert!(
            u32::try_from(patches.len()).is_ok(),
            "a part is far below 4 GiB"
        );
        let read = x86_v3!(read_places(
            patches,
            size,
            #[inline(always)]
            |place, bytes, newest| {
                latest.set(place, given.len() as u32);
                EncodedBalances::take(bytes, newest).map(|it| given.push(it))
            },
        ));
        read.ok_or(BadSnapshot::UNREADABLE)?;
        Ok(latest.patch(
            patches.len(),
            |index| &given[index as usize],
            #[inline(always)]
            |out, balances, newest| balances.write(patches, out, newest),
        ))
    }
}

/// Where the last balances of each account of one part are, in a list that its owner keeps.
#[derive(Default)]
pub(super) struct LatestBalances {
    /// For each place that has been named, an index in that list.
    indexes: Vec<u32>,
    /// A bit for each such place.
    named: Vec<u64>,
    /// Room for those places in order, each with its index.
    sorted: Vec<(Slot, u32)>,
}

impl LatestBalances {
    /// Begins another part.
    pub fn clear(&mut self) {
        self.named.fill(0);
    }

    /// Notes that the account at `place` has newer balances at `index`.
    #[inline(always)]
    pub fn set(&mut self, place: Slot, index: u32) {
        let place = place as usize;
        if place >= self.indexes.len() {
            self.grow((place + 1).next_power_of_two());
        }
        self.indexes[place] = index;
        self.named[place / 64] |= 1 << (place % 64);
    }

    #[cold]
    fn grow(&mut self, places: usize) {
        self.indexes.resize(places, 0);
        self.named.resize(places.div_ceil(64), 0);
    }

    /// Encodes the part's last balances as one patch, in room for about `bytes`. `at` gives those at an
    /// index, and `write` is as for [`put_patch`].
    pub fn patch<'a, T: 'a>(
        &mut self,
        bytes: usize,
        at: impl Fn(u32) -> &'a T,
        write: impl Fn(&mut [u8; BALANCES_ROOM], &T, &mut PackedLink) -> usize,
    ) -> Vec<u8> {
        let mut patch = Vec::with_capacity(bytes + GROWTH);
        x86_v3!({
            let sorted = self.sort();
            let mut later = sorted.iter().skip(PREFETCH_AHEAD);
            let accounts = sorted.iter().map(|&(place, index)| {
                if let Some(&(_, later)) = later.next() {
                    prefetch_unaligned(at(later));
                }
                (place, at(index))
            });
            put_patch(&mut patch, sorted.len(), accounts, write);
        });
        patch
    }

    #[inline(always)]
    fn sort(&mut self) -> &[(Slot, u32)] {
        self.sorted.clear();
        for (mut word, nth) in self.named.iter().copied().zip(0..) {
            while word != 0 {
                let place = nth * 64 + word.trailing_zeros();
                self.sorted.push((place, self.indexes[place as usize]));
                word &= word - 1;
            }
        }
        &self.sorted
    }
}
