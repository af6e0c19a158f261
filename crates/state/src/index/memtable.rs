//! The memtable: the index keys of one segment, in memory.
//!
//! The apply thread inserts every key, so no insert may take long. An ordinary hash table is
//! unsuitable, because it rehashes everything when it grows. Instead, key-position pairs are
//! appended to chunks that never move, and are found through [`Index`], which grows one page at a
//! time.

use std::collections::BTreeMap;

use mendlog_base::Position;
use mendlog_base::hash_table::{Index, Pages, Slot, Tag};
use mendlog_base::memory::Burst;

use super::key::{AnyBankKey, Key, Pair, mix};
use super::stamp::Stamp;

const CHUNK_PAIRS: usize = 4096;

/// An insert-only map from a [`Key`] to the position of the first entry that used the key.
pub struct Memtable {
    seed: u64,
    /// The pairs, in insertion order.
    chunks: Vec<Vec<Pair>>,
    /// The stamp of each pair's key, in chunks of the same size.
    stamps: Vec<Vec<Stamp>>,
    len: usize,
    /// A hash index from a tag, which is a short hash of a key, to the first pair with that tag.
    index: Index,
    /// The second and later pairs whose keys have the same tag (short hash). They are kept outside
    /// `index` because [`Index`] limits how many slots may share a tag. There is no such limit
    /// here, since all the banks that use one transfer ID get the same tag.
    collisions: BTreeMap<Tag, Vec<Slot>>,
    /// A bitmap of the entries whose transfer IDs are kept for good. Its first bit stands for the
    /// position `first_kept`.
    kept: Vec<u64>,
    first_kept: Position,
}

impl Memtable {
    /// Creates an empty memtable. The seed prevents an attacker from choosing IDs whose hashes
    /// collide, and has no effect on any result.
    pub fn new(seed: u64) -> Self {
        Self {
            seed: mix(seed),
            chunks: Vec::new(),
            stamps: Vec::new(),
            len: 0,
            index: Index::new(Pages::Small),
            collisions: BTreeMap::new(),
            kept: Vec::new(),
            first_kept: Position(0),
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

    /// Prefetches the buckets of these keys, to speed up a `claim` or `get` that follows soon.
    #[inline]
    pub fn prefetch(&self, keys: impl Iterator<Item = Key>) {
        Burst::of(|burst| {
            for key in keys {
                self.index.prefetch(self.tag(key), burst);
            }
        });
    }

    /// Returns the position of the first entry that used `key`.
    #[inline]
    pub fn get(&self, key: Key) -> Option<Position> {
        let mut pairs = self.pairs_with(self.tag(key))?;
        let pair = pairs.find(|pair| pair.key() == key)?;
        Some(pair.position())
    }

    /// Appends to `found` the position of every key that matches `wanted`.
    pub fn get_any_bank(&self, wanted: AnyBankKey, found: &mut Vec<Position>) {
        if let Some(pairs) = self.pairs_with(self.tag(wanted.last)) {
            let matching = pairs.filter(|pair| wanted.matches(pair.key()));
            found.extend(matching.map(|pair| pair.position()));
        }
    }

    /// Maps `key` to `position`, unless it is already in the table. Returns whether it was
    /// inserted.
    #[inline]
    pub fn claim(&mut self, key: Key, position: Position) -> bool {
        let tag = self.tag(key);
        let slot = Slot::try_from(self.len).expect("a segment has far fewer than 2^32 keys");
        let has_key = self
            .pairs_with(tag)
            .map(|mut pairs| pairs.any(|pair| pair.key() == key));
        match has_key {
            Some(true) => return false,
            Some(false) => self.collisions.entry(tag).or_default().push(slot),
            None => self.index.insert(tag, slot),
        }

        if self.len.is_multiple_of(CHUNK_PAIRS) {
            self.chunks
                .push(Vec::with_capacity(self.len.min(CHUNK_PAIRS)));
            self.stamps
                .push(Vec::with_capacity(self.len.min(CHUNK_PAIRS)));
        }
        self.stamps[self.len / CHUNK_PAIRS].push(key.stamp());
        self.chunks[self.len / CHUNK_PAIRS].push(Pair::new(key, position));
        self.len += 1;
        true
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

    /// Whether `key`, which maps to `position`, is a transfer ID that is kept for good.
    #[inline]
    pub fn is_kept(&self, key: Key, position: Position) -> bool {
        key.is_transfer() && self.keeps_id_at(position)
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
            .map(|pair| pair.kept_if(self.is_kept(pair.key(), pair.position())))
            .zip(self.stamps[nth].iter().copied())
    }

    #[inline]
    fn tag(&self, key: Key) -> Tag {
        mix(key.hash(self.seed)) as Tag
    }

    /// Returns the pairs whose keys have this tag, in insertion order, or `None` if there are none.
    #[inline]
    fn pairs_with(&self, tag: Tag) -> Option<impl Iterator<Item = &Pair>> {
        let first = self.index.find(tag, |_| true)?;
        let later = self.collisions.get(&tag).into_iter().flatten().copied();
        let slots = std::iter::once(first).chain(later);
        Some(
            slots
                .map(|slot| &self.chunks[slot as usize / CHUNK_PAIRS][slot as usize % CHUNK_PAIRS]),
        )
    }
}

#[cfg(test)]
mod tests {
    use mendlog_ledger::{BankId, Caller, TransferId};

    use super::*;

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
