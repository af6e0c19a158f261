//! The memtable: the index keys of one segment, in memory.
//!
//! The apply thread inserts every key, so an insert must be cheap, and must not pause. Pairs are
//! appended to chunks that never move, and are found through a flat hash table of four bytes an
//! entry. That table is sized from the previous segment's, so it seldom has to grow, and its memory
//! is reused, so that it takes no page faults.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use mendlog_base::memory::{
    Line, prefer_huge_pages, prefetch_all, prefetch_beyond, prefetch_later,
};
use mendlog_base::{Position, lanes, x86_v3};
use parking_lot::Mutex;

use super::key::{AnyBankKey, Key, Pair, mix};
use super::stamp::Stamp;

const CHUNK_PAIRS: usize = 4096;
/// How many keys have their entries prefetched at once.
const WINDOW: usize = 48;

/// A probe begins at a multiple of this many entries, and compares that many at once.
const GROUP: usize = 8;

/// The size of [`Memtable::kept_keys_filter`].
const FILTER_BITS: usize = 1 << 19;

/// The size of the smallest hash table.
const MIN_ENTRIES: usize = 64;
/// A table that needs this many entries gets enough for a full segment.
/// Growing through the range would stop applying for tens of milliseconds.
const SKIPPED_ENTRIES: Range<usize> = 1 << 17..1 << 21;

/// A map from a [`Key`] to the position of the first entry that used the key.
pub struct Memtable {
    seed: u64,
    /// The pairs, in insertion order, each with its key's stamp.
    chunks: Vec<Vec<(Pair, Stamp)>>,
    len: usize,
    /// A power of two of entries, searched by linear probing, a [`GROUP`] at a time. An unused entry is 0.
    /// Any other has a pair's index plus 1 in its low bits, and bits of the key's hash in the rest.
    table: Vec<u32>,
    /// All the banks that use one transfer ID have keys with the same hash, so `table` has only
    /// the first of them. This has the others, by the first one's index and their own low words.
    shared_ids: BTreeMap<(usize, u64), Position>,
    /// The cleared table of an earlier segment, for a later one to use.
    spare: Arc<Mutex<Vec<u32>>>,
    /// A bitmap of the entries whose transfer IDs are kept for good. Its first bit stands for the
    /// position `first_kept`.
    kept: Vec<u64>,
    first_kept: Position,
    /// The keys that are kept for good whether or not their entries' IDs are. A position stands for each
    /// key's bank, which a search among all banks does not know.
    kept_keys: BTreeSet<(Key, Position)>,
    /// A bitmap of their positions modulo [`FILTER_BITS`], or nothing if there are none. A flush would
    /// otherwise search `kept_keys` for every pair.
    kept_keys_filter: Vec<u64>,
}

/// The result of searching [`Memtable::table`].
enum Probe {
    /// The index of the first pair whose key is the wanted one, or differs only in its bank,
    /// and that pair's entry.
    Found { first: usize, place: usize },
    /// There is no such pair. One would go in entry `place`, with these bits of its hash.
    Vacant { place: usize, hash_bits: u32 },
}

impl Drop for Memtable {
    fn drop(&mut self) {
        self.table.fill(0);
        *self.spare.lock() = std::mem::take(&mut self.table);
    }
}

/// The size of a table that has at least `entries`.
fn table_size(entries: usize) -> usize {
    match entries.next_power_of_two() {
        size if SKIPPED_ENTRIES.contains(&size) => SKIPPED_ENTRIES.end,
        size => size.max(MIN_ENTRIES),
    }
}

fn empty_table(entries: usize) -> Vec<u32> {
    let mut table = Vec::with_capacity(entries);
    prefer_huge_pages(table.spare_capacity_mut());
    table.resize(entries, 0);
    table
}

impl Memtable {
    /// Creates an empty memtable. The seed prevents an attacker from choosing IDs whose hashes
    /// collide, and has no effect on any result.
    pub fn new(seed: u64) -> Self {
        Self::with_table(mix(seed), empty_table(MIN_ENTRIES), Arc::default())
    }

    /// Creates an empty memtable for the next segment, with room for half as many keys again.
    pub fn successor(&self, seed: u64) -> Self {
        let entries = table_size(2 * self.len);
        let mut table = std::mem::take(&mut *self.spare.lock());
        if !(entries..=2 * entries).contains(&table.len()) {
            table = empty_table(entries);
        }
        Self::with_table(mix(seed), table, self.spare.clone())
    }

    fn with_table(seed: u64, table: Vec<u32>, spare: Arc<Mutex<Vec<u32>>>) -> Self {
        Self {
            seed,
            chunks: Vec::new(),
            len: 0,
            table,
            shared_ids: BTreeMap::new(),
            spare,
            kept: Vec::new(),
            first_kept: Position(0),
            kept_keys: BTreeSet::new(),
            kept_keys_filter: Vec::new(),
        }
    }

    /// Returns the number of keys.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Returns whether there are no keys.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Returns the hashes of up to a [`WINDOW`] of keys, and prefetches their entries.
    #[inline(always)]
    fn prefetch(&self, keys: impl Iterator<Item = Key>) -> [u64; WINDOW] {
        let mut hashes = [0; WINDOW];
        let mut lines = [Line::of(self); WINDOW];
        let mut count = 0;
        for ((hash, line), key) in hashes.iter_mut().zip(&mut lines).zip(keys) {
            *hash = self.hash(key);
            *line = Line::of(self.table.as_ptr().wrapping_add(self.first_place(*hash)));
            count += 1;
        }
        Line::fetch_all(&lines[..count]);
        hashes
    }

    /// Returns the position of the first entry that used `key`.
    #[inline]
    pub fn get(&self, key: Key) -> Option<Position> {
        self.get_hashed(key, self.hash(key))
    }

    #[inline(always)]
    fn get_hashed(&self, key: Key, hash: u64) -> Option<Position> {
        let Probe::Found { first, .. } = self.probe_hashed(key, hash) else {
            return None;
        };
        let pair = self.pair(first);
        if pair.key() == key {
            return Some(pair.position());
        }
        self.shared_ids.get(&(first, key.low)).copied()
    }

    /// Sets each item of `found` to its key's position, if that is here and the item is not set yet.
    pub fn get_all(&self, keys: &[Key], found: &mut [Option<Position>]) {
        x86_v3!({
            let mut unfetched = keys.iter().copied();
            let mut next = self.prefetch(unfetched.by_ref());
            for (keys, found) in keys.chunks(WINDOW).zip(found.chunks_mut(WINDOW)) {
                let hashes = std::mem::replace(&mut next, self.prefetch(unfetched.by_ref()));
                for ((&key, &hash), found) in keys.iter().zip(&hashes).zip(found) {
                    if let Some(position) = self.get_hashed(key, hash) {
                        found.get_or_insert(position);
                    }
                }
            }
        });
    }

    /// Appends to `found` the position of every key that matches `wanted`, in order.
    pub fn get_any_bank(&self, wanted: AnyBankKey, found: &mut Vec<Position>) {
        if let Probe::Found { first, .. } = self.probe(wanted.last) {
            let start = found.len();
            found.push(self.pair(first).position());
            let others = self.shared_ids.range((first, 0)..=(first, u64::MAX));
            found.extend(others.map(|(_, position)| position));
            found[start..].sort_unstable();
        }
    }

    /// Maps `key` to `position`, unless it is already in the table. Returns whether it was
    /// inserted.
    #[inline]
    pub fn claim(&mut self, key: Key, position: Position) -> bool {
        self.claim_hashed(key, self.hash(key), position)
    }

    #[inline(always)]
    fn claim_hashed(&mut self, key: Key, hash: u64, position: Position) -> bool {
        if self.len >= self.table.len() / 4 * 3 {
            self.grow();
        }
        match self.probe_hashed(key, hash) {
            Probe::Vacant { place, hash_bits } => {
                self.table[place] = hash_bits | (self.len as u32 + 1)
            }
            Probe::Found { .. } if self.get(key).is_some() => return false,
            Probe::Found { first, .. } => _ = self.shared_ids.insert((first, key.low), position),
        }
        if self.len.is_multiple_of(CHUNK_PAIRS) {
            self.chunks
                .push(Vec::with_capacity(self.len.min(CHUNK_PAIRS)));
        }
        let chunk = &mut self.chunks[self.len / CHUNK_PAIRS];
        prefetch_beyond(chunk);
        chunk.push((Pair::new(key, position), key.stamp()));
        self.len += 1;
        true
    }

    /// Makes each claim in turn, and returns the positions of those whose keys had other owners.
    pub fn claim_all(&mut self, claims: &[(Key, Position)]) -> Vec<Position> {
        let mut lost = Vec::new();
        x86_v3!({
            let mut unread = claims.chunks(WINDOW).skip(2);
            let mut unfetched = claims.iter().map(|&(key, _)| key);
            let mut next = self.prefetch(unfetched.by_ref());
            for claims in claims.chunks(WINDOW) {
                let hashes = std::mem::replace(&mut next, self.prefetch(unfetched.by_ref()));
                prefetch_all(unread.next().unwrap_or_default());
                for (&(key, position), &hash) in claims.iter().zip(&hashes) {
                    if !self.claim_hashed(key, hash, position) {
                        lost.push(position);
                    }
                }
            }
        });
        lost
    }

    /// Removes the keys of the positions from `first` on. None may be among the first `mark` keys.
    pub fn take_back(&mut self, mark: usize, first: Position) {
        let mut later = Vec::from_iter((mark..self.len).map(|_| self.pop()));
        later.retain(|&(_, position)| position < first);
        later.reverse();
        self.claim_all(&later);
    }

    /// Removes the last key. No other key's probe passes over its entry, since that was free when
    /// they were inserted.
    fn pop(&mut self) -> (Key, Position) {
        let index = self.len - 1;
        let (pair, stamp) = self.chunks[index / CHUNK_PAIRS][index % CHUNK_PAIRS];
        let key = pair.key();
        match self.probe(key) {
            Probe::Found { first, place } if first == index => self.table[place] = 0,
            Probe::Found { first, .. } => _ = self.shared_ids.remove(&(first, key.low)),
            Probe::Vacant { .. } => unreachable!("the key was inserted"),
        }
        self.chunks[index / CHUNK_PAIRS].pop();
        self.chunks.truncate(index.div_ceil(CHUNK_PAIRS));
        self.len = index;
        (key.stamped(stamp), pair.position())
    }

    /// Marks the transfer ID that the entry at `position` has claimed as kept for good. Positions
    /// must be given in order.
    #[inline]
    pub fn keep(&mut self, position: Position) {
        if self.kept.is_empty() {
            self.first_kept = position;
        }
        let bit = (position - self.first_kept) as usize;
        self.kept.resize(bit / 64 + 1, 0);
        self.kept[bit / 64] |= 1 << (bit % 64);
    }

    /// Inserts a key that is kept for good, unlike the other keys of its entry.
    pub fn claim_for_good(&mut self, key: Key, position: Position) {
        self.claim(key, position);
        self.kept_keys.insert((key.without_bank(), position));
        let bit = position.0 as usize % FILTER_BITS;
        self.kept_keys_filter.resize(FILTER_BITS / 64, 0);
        self.kept_keys_filter[bit / 64] |= 1 << (bit % 64);
    }

    /// Whether `key`, which maps to `position`, is a transfer ID that is kept for good.
    #[inline(always)]
    pub fn is_kept(&self, key: Key, position: Position) -> bool {
        let bit = position.0 as usize % FILTER_BITS;
        let word = self.kept_keys_filter.get(bit / 64).unwrap_or(&0);
        let is_listed =
            word >> (bit % 64) & 1 == 1 && self.kept_keys.contains(&(key.without_bank(), position));
        key.is_transfer() & (is_listed | self.keeps_id_at(position))
    }

    /// Whether the entry at `position` owns its transfer ID for good.
    #[inline]
    pub fn keeps_id_at(&self, position: Position) -> bool {
        let bit = position.0.wrapping_sub(self.first_kept.0) as usize;
        let word = self.kept.get(bit / 64).unwrap_or(&0);
        word >> (bit % 64) & 1 == 1
    }

    /// How many chunks hold the pairs.
    pub(super) fn chunk_count(&self) -> usize {
        self.chunks.len()
    }

    /// Returns the pairs of one chunk, in insertion order, each with its key's stamp.
    pub(super) fn chunk(&self, nth: usize) -> impl Iterator<Item = (Pair, Stamp)> {
        let pairs = self.chunks[nth].iter();
        pairs
            .inspect(|it| prefetch_later(*it))
            .map(|&(pair, stamp)| {
                (
                    pair.kept_if(self.is_kept(pair.key(), pair.position())),
                    stamp,
                )
            })
    }

    #[inline]
    fn hash(&self, key: Key) -> u64 {
        mix(key.hash(self.seed))
    }

    #[inline]
    fn pair(&self, index: usize) -> Pair {
        self.chunks[index / CHUNK_PAIRS][index % CHUNK_PAIRS].0
    }

    #[inline]
    fn probe(&self, key: Key) -> Probe {
        self.probe_hashed(key, self.hash(key))
    }

    #[inline(always)]
    fn probe_hashed(&self, key: Key, hash: u64) -> Probe {
        let mask = (self.table.len() - 1) as u32;
        let hash_bits = (hash >> 32) as u32 & !mask;
        let is_same_id = |other: Key| {
            other.high == key.high && other.kind() == key.kind() && self.hash(other) == hash
        };
        let mut start = self.first_place(hash);
        loop {
            let group: [u32; GROUP] = *self.table[start..].first_chunk().expect("groups are whole");
            let unused = lanes::equal(group, 0);
            let mut alike = lanes::equal(group.map(|it| it & !mask), hash_bits) & !unused;
            while alike != 0 {
                let place = start + alike.trailing_zeros() as usize;
                let first = (self.table[place] & mask) as usize - 1;
                if is_same_id(self.pair(first).key()) {
                    return Probe::Found { first, place };
                }
                alike &= alike - 1;
            }
            if unused != 0 {
                let place = start + unused.trailing_zeros() as usize;
                return Probe::Vacant { place, hash_bits };
            }
            start = (start + GROUP) & mask as usize;
        }
    }

    #[inline(always)]
    fn first_place(&self, hash: u64) -> usize {
        hash as usize & (self.table.len() - GROUP)
    }

    #[cold]
    fn grow(&mut self) {
        self.table = empty_table(table_size(2 * self.table.len()));
        for start in (0..self.len).step_by(WINDOW) {
            let indexes = start..self.len.min(start + WINDOW);
            let hashes = self.prefetch(indexes.clone().map(|index| self.pair(index).key()));
            for (index, hash) in indexes.zip(hashes) {
                let probe = self.probe_hashed(self.pair(index).key(), hash);
                if let Probe::Vacant { place, hash_bits } = probe {
                    self.table[place] = hash_bits | (index as u32 + 1);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use mendlog_ledger::{BankId, Caller, TransferId};

    use super::*;

    #[test]
    fn taking_keys_back_leaves_the_others_as_if_those_had_never_been_claimed() {
        use mendlog_ledger::{BankId, Caller, TransferId};

        let transfer = |nth: u64| {
            let bank = Caller::Bank(BankId(1 + nth as u32 % 3));
            (
                Key::transfer(bank, TransferId(1 + u128::from(nth % 4999))),
                Position(nth),
            )
        };
        let closing = |nth| (Key::closing(Position(nth)), Position(0));
        for mark in [1, 40, CHUNK_PAIRS as u64, 6000] {
            let early = Vec::from_iter((mark..mark + 7000).map(transfer));
            let closings = Vec::from_iter((1..500).map(closing));
            let [mut memtable, mut expected] = [(); 2].map(|()| {
                let mut memtable = Memtable::new(7);
                memtable.claim_all(&Vec::from_iter((0..mark).map(transfer)));
                memtable
            });
            memtable.claim_all(&[&early[..3000], &closings, &early[3000..]].concat());
            memtable.take_back(mark as usize, Position(mark));
            expected.claim_all(&closings);

            let pairs =
                |it: &Memtable| Vec::from_iter((0..it.chunk_count()).flat_map(|nth| it.chunk(nth)));
            assert_eq!(pairs(&memtable), pairs(&expected));
            for (key, _) in (0..mark + 7000).map(transfer).chain(closings) {
                assert_eq!(memtable.get(key), expected.get(key));
            }
            assert_eq!(memtable.claim_all(&early), []);
        }
    }

    #[test]
    fn a_reused_table_has_none_of_the_earlier_keys() {
        let key = |id: u64| Key::transfer(Caller::Operator, TransferId(id.into()));
        let mut memtable = Memtable::new(1);
        for count in [1000, 1000, 1000, 5000, 10, 10, 1000] {
            for id in 1..=count {
                assert!(memtable.claim(key(id), Position(id)));
            }
            assert!((1..=count).all(|id| memtable.get(key(id)) == Some(Position(id))));
            assert_eq!(memtable.get(key(count + 1)), None);
            memtable = memtable.successor(1);
        }
    }

    #[test]
    fn more_banks_than_fit_in_a_page_may_use_one_id() {
        let id = TransferId(7);
        let key = |bank: u32| Key::transfer(Caller::Bank(BankId(bank)), id);
        let mut memtable = Memtable::new(1);
        for bank in 1..=4000 {
            assert!(memtable.claim(key(bank), Position(bank.into())));
        }

        assert!(!memtable.claim(key(4000), Position(4001)));
        assert_eq!(memtable.get(key(4000)), Some(Position(4000)));
        assert_eq!(memtable.get(key(4001)), None);
        let mut found = Vec::new();
        memtable.get_any_bank(AnyBankKey::new(id), &mut found);
        assert_eq!(found, (1..=4000).map(Position).collect::<Vec<_>>());
    }
}
