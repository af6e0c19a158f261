//! A map for what the ledger looks up about a bank on every request.
//!
//! Thousands of banks take turns, so a bank's entry is seldom in the processor's cache. A B-tree
//! would then cost three or four cache misses. This flat hash table costs one, which can be
//! prefetched. Its hash needs no secret, because the operator numbers the banks.

use mendlog_base::memory::prefetch;

/// The key of an unused entry. Keys are derived from 32-bit bank numbers, so none is this large.
const UNUSED: u64 = u64::MAX;
const MIN_ENTRIES: usize = 4;

/// A map from a number to `V`, from which nothing is removed.
#[derive(Debug)]
pub(crate) struct BankMap<V> {
    /// A power of two of entries, at most half of them used, searched by linear probing.
    entries: Vec<(u64, V)>,
    len: usize,
}

impl<V: Default> Default for BankMap<V> {
    fn default() -> Self {
        Self {
            entries: unused_entries(MIN_ENTRIES),
            len: 0,
        }
    }
}

impl<V: PartialEq> PartialEq for BankMap<V> {
    fn eq(&self, other: &Self) -> bool {
        self.len == other.len && self.sorted().eq(other.sorted())
    }
}

impl<V: Eq> Eq for BankMap<V> {}

impl<V> BankMap<V> {
    /// Returns the number of keys.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Returns a key's value.
    #[inline]
    pub fn get(&self, key: u64) -> Option<&V> {
        let (found, value) = &self.entries[self.place_of(key)];
        (*found == key).then_some(value)
    }

    /// Returns a key's value, after giving it the default value if it has none.
    #[inline]
    pub fn get_or_default(&mut self, key: u64) -> &mut V
    where
        V: Default,
    {
        let mut place = self.place_of(key);
        if self.entries[place].0 == UNUSED {
            place = self.add(key);
        }
        &mut self.entries[place].1
    }

    /// Prefetches the entry that a key most likely has.
    #[inline]
    pub fn prefetch(&self, key: u64) {
        // An entry may reach into the cache line in which the next one begins.
        self.entries[self.home(key)..]
            .iter()
            .take(2)
            .for_each(prefetch);
    }

    /// Iterates over the keys and values, in order of key.
    pub fn sorted(&self) -> impl Iterator<Item = (u64, &V)> {
        let used = self.entries.iter().filter(|entry| entry.0 != UNUSED);
        let mut entries: Vec<_> = used.map(|(key, value)| (*key, value)).collect();
        entries.sort_unstable_by_key(|&(key, _)| key);
        entries.into_iter()
    }

    /// Iterates over the values, in no particular order.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        let used = self.entries.iter_mut().filter(|entry| entry.0 != UNUSED);
        used.map(|(_, value)| value)
    }

    #[cold]
    fn add(&mut self, key: u64) -> usize
    where
        V: Default,
    {
        assert_ne!(key, UNUSED);
        self.len += 1;
        if 2 * self.len > self.entries.len() {
            let larger = unused_entries(2 * self.entries.len());
            let old = std::mem::replace(&mut self.entries, larger);
            for entry in old.into_iter().filter(|entry| entry.0 != UNUSED) {
                let place = self.place_of(entry.0);
                self.entries[place] = entry;
            }
        }
        let place = self.place_of(key);
        self.entries[place].0 = key;
        place
    }

    /// The entry that has `key`, or else the unused entry where it belongs.
    #[inline]
    fn place_of(&self, key: u64) -> usize {
        let mut place = self.home(key);
        while ![key, UNUSED].contains(&self.entries[place].0) {
            place = (place + 1) & (self.entries.len() - 1);
        }
        place
    }

    /// Fibonacci hashing, which spreads consecutive numbers with almost no collisions.
    #[inline]
    fn home(&self, key: u64) -> usize {
        let shift = u64::BITS - self.entries.len().trailing_zeros();
        (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> shift) as usize
    }
}

fn unused_entries<V: Default>(count: usize) -> Vec<(u64, V)> {
    (0..count).map(|_| (UNUSED, V::default())).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn agrees_with_an_ordered_map_as_it_grows() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut map = BankMap::<u64>::default();
        let mut model = BTreeMap::<u64, u64>::new();
        for step in 0..5000 {
            let key = rng.u64(..300) << rng.u32(..24);
            assert_eq!(map.get(key), model.get(&key));
            *map.get_or_default(key) += step;
            *model.entry(key).or_default() += step;
        }
        assert_eq!(map.len(), model.len());
        assert!(map.sorted().eq(model.iter().map(|(&key, sum)| (key, sum))));
    }
}
