//! The bank index: for each bank, the entries of one segment that are in the bank's feed.
//!
//! The index is stored as part of the segment's table, so it is verified, scrubbed and repaired
//! with the rest of the table. It is one sorted, delta-encoded list of [`BankKey`]s, at about two
//! bytes each. A directory of each leaf's first key precedes the list, so a look-up reads one
//! directory leaf and then only the bank's own leaves. From level 6, consecutive accepted entries are only
//! counted, as most of a request's are for its sender.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use mendlog_base::{Position, radix, varint};
use mendlog_ledger::{Applied, BankId};
use mendlog_store::{BODY_SIZE, Damage, Store, Table};
use parking_lot::Mutex;

use crate::work::malformed;

/// How many leaves of keys one directory leaf describes.
const DIRECTORY_WIDTH: usize = BODY_SIZE / size_of::<u64>();

/// Banks with numbers below this have their keys gathered without a search.
const LISTED_BANKS: u32 = 1 << 14;

/// The difference between the keys of consecutive entries that were both accepted, or both refused.
const STEP: u64 = 2;
/// From level 6, at least this many such steps are stored as a 0 and their count.
const LEAST_STEPS: usize = 3;
/// A count is one byte.
const MOST_STEPS: usize = 255;

/// The banks whose feeds include an entry. They are the banks that owned the entry's accounts when
/// the entry was applied.
///
/// A refused transfer may name an account that is opened later. The transfer is not added to the
/// new owner's feed at that point, because a feed must be the same whenever it is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Recipients([Option<NonZeroU32>; 2]);

impl Recipients {
    /// No recipients, for a placeholder entry.
    pub const NONE: Self = Self([None; 2]);

    /// Computes the recipients of an operation that has just been applied.
    #[inline(always)]
    pub fn of(applied: &Applied) -> Self {
        let [first, second] = applied.owners;
        let second = second.filter(|_| second != first);
        let number = |bank: Option<BankId>| NonZeroU32::new(bank?.0);
        Self([number(first), number(second)])
    }

    /// Adds a bank, and returns false if there are two already.
    #[inline]
    pub fn add(&mut self, bank: BankId) -> bool {
        let free = self.0.iter_mut().find(|it| it.is_none());
        free.map(|it| *it = NonZeroU32::new(bank.0)).is_some()
    }

    /// Iterates over the recipient banks, without repeats.
    pub fn banks(self) -> impl Iterator<Item = BankId> {
        self.0.into_iter().flatten().map(|bank| BankId(bank.get()))
    }

    /// Returns whether the entry is in `bank`'s feed.
    pub fn contains(self, bank: BankId) -> bool {
        self.banks().any(|recipient| recipient == bank)
    }
}

/// The recipients of the last few segments that were read from the disk for all banks at once. A
/// segment is read in many chunks, and each would otherwise read its whole bank index.
#[derive(Default)]
pub(crate) struct RecipientsCache(Mutex<Vec<(Position, Arc<CacheSlot>)>>);

type CacheSlot = Mutex<Option<Arc<Vec<Recipients>>>>;

/// How many segments a [`RecipientsCache`] holds, at 4 MB each. Every group of followers that is
/// catching up needs its own, or each chunk would cost a whole segment's index.
const CACHED_SEGMENTS: usize = 8;

impl RecipientsCache {
    /// Returns the recipients in the segment that starts after `start`, which `read` can fetch.
    pub fn get(
        &self,
        start: Position,
        read: impl FnOnce() -> Result<Vec<Recipients>, Damage>,
    ) -> Result<Arc<Vec<Recipients>>, Damage> {
        let slot = {
            let mut cached = self.0.lock();
            let known = cached.iter().position(|it| it.0 == start);
            let slot = known.map(|nth| cached.remove(nth).1).unwrap_or_default();
            cached.insert(0, (start, slot.clone()));
            cached.truncate(CACHED_SEGMENTS);
            slot
        };
        // Jobs that need the same segment wait for one read of it.
        let mut slot = slot.lock();
        let recipients = match &*slot {
            Some(known) => known.clone(),
            None => slot.insert(Arc::new(read()?)).clone(),
        };
        Ok(recipients)
    }
}

/// One entry of one bank's feed, packed so that keys sort by bank and then in log order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BankKey(u64);

impl BankKey {
    /// The highest offset of an entry that fits in a key. It is ample, since a segment has under a
    /// million entries.
    pub const MAX_OFFSET: u64 = (1 << 31) - 1;

    /// A range that holds the keys of every bank.
    pub const ALL: Range<Self> = Self(0)..Self(u64::MAX);

    /// Creates a key. `offset` counts entries from the start of the segment or chunk. The key also
    /// records whether the entry was `accepted`. Nearly all entries are accepted, so a reader
    /// seldom has to fetch the outcome from another block.
    pub fn new(bank: BankId, offset: u64, accepted: bool) -> Self {
        assert!(offset <= Self::MAX_OFFSET);
        Self(u64::from(bank.0) << 32 | offset << 1 | u64::from(accepted))
    }

    /// Returns the lowest possible key for `bank` at `offset`, for use as the bound of a search.
    pub fn lower_bound(bank: BankId, offset: u64) -> Self {
        Self::new(bank, offset, false)
    }

    /// Returns the bank whose feed has the entry.
    pub fn bank(self) -> BankId {
        BankId((self.0 >> 32) as u32)
    }

    /// Returns the entry's offset in its segment or chunk.
    pub fn offset(self) -> u64 {
        u64::from(self.0 as u32 >> 1)
    }

    /// Returns whether the entry was accepted.
    pub fn is_accepted(self) -> bool {
        self.0 & 1 == 1
    }
}

/// Sorts keys that are in log order.
pub(crate) fn sort(keys: &mut Vec<BankKey>) {
    radix::sort_by_key(keys, |key| key.bank().0);
    assert!(keys.is_sorted(), "the keys were not in log order");
}

/// Gathers a segment's keys by bank, which sorts them in one pass.
#[derive(Default)]
pub(crate) struct BankIndexBuilder {
    /// The low half of each key, for each bank whose number is below [`LISTED_BANKS`].
    listed: Vec<Vec<u32>>,
    others: BTreeMap<u32, Vec<u32>>,
}

impl BankIndexBuilder {
    /// Adds a key. Each bank's must come in log order.
    #[inline(always)]
    pub fn add(&mut self, key: BankKey) {
        let bank = key.bank().0;
        let keys = match self.listed.get_mut(bank as usize) {
            Some(keys) => keys,
            None => self.keys_of_another(bank),
        };
        keys.push(key.0 as u32);
    }

    #[cold]
    fn keys_of_another(&mut self, bank: u32) -> &mut Vec<u32> {
        if bank >= LISTED_BANKS {
            return self.others.entry(bank).or_default();
        }
        self.listed.resize_with(bank as usize + 1, Vec::new);
        &mut self.listed[bank as usize]
    }

    /// Encodes the index as leaf bodies: the directory first, and then the keys. The result is empty
    /// if there are no keys.
    pub fn encode(self, is_packed: bool) -> Vec<Vec<u8>> {
        let mut directory = Vec::new();
        let mut leaves = Vec::new();
        let mut leaf = Vec::new();
        let mut previous = 0;
        for (bank, keys) in (0..).zip(self.listed).chain(self.others) {
            assert!(keys.is_sorted(), "the keys were not in log order");
            let high = u64::from(bank) << 32;
            let mut rest = &keys[..];
            while let Some(&low) = rest.first() {
                let key = high | u64::from(low);
                if leaf.len() + varint::MAX_SIZE > BODY_SIZE || directory.is_empty() {
                    let full = std::mem::replace(&mut leaf, Vec::with_capacity(BODY_SIZE + 8));
                    leaves.extend(Some(full).filter(|it| !it.is_empty()));
                    directory.extend(key.to_le_bytes());
                    previous = 0;
                }
                let mut count = 1;
                if is_packed && let Some(steps) = steps_from(previous, high, rest) {
                    leaf.extend([0, steps as u8]);
                    count = steps;
                } else {
                    varint::put_branchless(&mut leaf, key - previous);
                }
                previous = high | u64::from(rest[count - 1]);
                rest = &rest[count..];
            }
        }
        leaves.extend(Some(leaf).filter(|it| !it.is_empty()));
        directory
            .chunks(DIRECTORY_WIDTH * size_of::<u64>())
            .map(<[u8]>::to_vec)
            .chain(leaves)
            .collect()
    }
}

/// How many of a bank's keys follow `previous` by one [`STEP`] each, if they are enough to be counted.
#[inline(always)]
fn steps_from(previous: u64, high: u64, lows: &[u32]) -> Option<usize> {
    let is_step = |nth: usize| (high | u64::from(lows[nth])) - previous == STEP * (nth as u64 + 1);
    if lows.len() < LEAST_STEPS || !is_step(LEAST_STEPS - 1) {
        return None;
    }
    let steps = (0..lows.len().min(MOST_STEPS)).take_while(|&nth| is_step(nth));
    Some(steps.count()).filter(|&it| it >= LEAST_STEPS)
}

/// Calls `visit` for each key in `wanted`, in order, until `visit` returns `Break`. `leaves` is the
/// part of `table` that holds the bank index.
pub(crate) fn scan<B>(
    store: &Store,
    table: Table,
    leaves: Range<u64>,
    wanted: Range<BankKey>,
    mut visit: impl FnMut(BankKey) -> ControlFlow<B>,
) -> Result<ControlFlow<B>, Damage> {
    let first_leaf = leaves.start;
    let end = leaves.end;
    let directory_leaves = end
        .saturating_sub(first_leaf)
        .div_ceil(DIRECTORY_WIDTH as u64 + 1);
    let first_key_leaf = first_leaf + directory_leaves;

    // Use the directory to find where to start: the last leaf whose first key is at or below
    // `wanted.start`, or the first leaf if there is no such leaf.
    let mut leaves_at_or_below = 0;
    for leaf in first_leaf..first_key_leaf {
        let block = table.block(store, leaf)?;
        let first_keys = block.body().as_chunks().0;
        let count =
            first_keys.partition_point(|&key| BankKey(u64::from_le_bytes(key)) <= wanted.start);
        leaves_at_or_below += count as u64;
        if count < first_keys.len() {
            break;
        }
    }

    for leaf in first_key_leaf + leaves_at_or_below.saturating_sub(1)..end {
        let block = table.block(store, leaf)?;
        let mut bytes = block.body();
        let mut key = BankKey(0);
        let mut steps = 0;
        while steps > 0 || !bytes.is_empty() {
            if steps == 0
                && let [0, count @ 1..=u8::MAX, rest @ ..] = bytes
            {
                steps = *count;
                bytes = rest;
            }
            let difference = match steps {
                0 => varint::take(&mut bytes),
                _ => Some(STEP),
            };
            steps = steps.saturating_sub(1);
            let next = difference.and_then(|difference| key.0.checked_add(difference));
            key = BankKey(next.ok_or_else(|| malformed(table))?);
            if key >= wanted.end {
                return Ok(ControlFlow::Continue(()));
            }
            if key >= wanted.start
                && let stop @ ControlFlow::Break(_) = visit(key)
            {
                return Ok(stop);
            }
        }
    }
    Ok(ControlFlow::Continue(()))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use mendlog_store::{Geometry, LedgerId, MemoryDisk, TableWriter};

    use super::*;
    use crate::SegmentIndex;

    #[test]
    fn every_range_is_found_in_an_index_whose_directory_has_several_leaves() {
        assert_every_range_is_found(false);
        assert_every_range_is_found(true);
    }

    fn assert_every_range_is_found(is_packed: bool) {
        let rng = &mut fastrand::Rng::with_seed(1);
        // Use widely spaced bank numbers. The keys are delta-encoded, so each then takes many
        // bytes, and a small number of keys is enough to fill several leaves.
        let mut keys = vec![BankKey::new(BankId(u32::MAX), 0, true)];
        keys.extend(
            (0..350_000).map(|offset| BankKey::new(BankId(rng.u32(1..)), offset, rng.bool())),
        );
        keys.extend(
            (0..20_000).map(|offset| BankKey::new(BankId(1 << 31), offset * 3, rng.bool())),
        );
        let mostly_accepted = |offset| BankKey::new(BankId(7), offset, rng.u64(..offset + 9) > 3);
        keys.extend((0..20_000).filter(|it| it % 997 > 0).map(mostly_accepted));
        let mut builder = BankIndexBuilder::default();
        keys.iter().for_each(|&key| builder.add(key));
        let leaves = builder.encode(is_packed);
        assert!(leaves.len() > DIRECTORY_WIDTH + 2);
        keys.sort_unstable();

        let store = Store::new(
            Arc::new(MemoryDisk::default()),
            LedgerId(1),
            Geometry::default(),
            2048,
        );
        let mut writer = TableWriter::new(&store, SegmentIndex::table_name(0));
        writer.push(b"another part of the table");
        leaves.iter().for_each(|leaf| writer.push(leaf));
        let table = writer.finish().unwrap();

        let check = |range: Range<BankKey>| {
            let mut found = Vec::new();
            let collect = |key| {
                found.push(key);
                ControlFlow::<()>::Continue(())
            };
            assert!(
                scan(
                    &store,
                    table,
                    1..table.leaves.into(),
                    range.clone(),
                    collect
                )
                .unwrap()
                .is_continue()
            );
            let [start, end] =
                [range.start, range.end].map(|bound| keys.partition_point(|&key| key < bound));
            assert_eq!(found, keys[start..end]);
        };
        check(BankKey::lower_bound(BankId(7), 9000)..BankKey::lower_bound(BankId(7), 9003));
        check(BankKey(0)..BankKey(u64::MAX));
        check(
            BankKey::lower_bound(BankId(1 << 31), 7)..BankKey::lower_bound(BankId(1 << 31), 50_000),
        );
        for leaf in &leaves[2..] {
            let first = varint::take(&mut &leaf[..]).unwrap();
            check(BankKey(first)..BankKey(first + 1));
            check(BankKey(first - (1 << 32))..BankKey(first));
        }
    }
}
