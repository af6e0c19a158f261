//! A copy-on-write ordered map, so that a snapshot can cheaply keep an unchanging version of the
//! map.
//!
//! The keys are grouped into chunks. Cloning the map copies one pointer for each chunk, and a later
//! change copies only the chunk that it touches.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

/// A key of a [`ChunkedMap`].
pub(crate) trait ChunkedKey: Copy + Ord {
    /// The number of the chunk that holds this key. A higher key must never have a lower chunk
    /// number.
    fn chunk(self) -> u64;
}

/// An ordered, copy-on-write map. No chunk is empty.
#[derive(Clone)]
pub(crate) struct ChunkedMap<K, V> {
    chunks: BTreeMap<u64, Arc<BTreeMap<K, V>>>,
    len: usize,
}

impl<K, V> Default for ChunkedMap<K, V> {
    fn default() -> Self {
        Self {
            chunks: BTreeMap::new(),
            len: 0,
        }
    }
}

impl<K: ChunkedKey, V: Copy> ChunkedMap<K, V> {
    /// Returns the number of keys.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Returns the value of a key.
    pub fn get(&self, key: K) -> Option<V> {
        self.chunks.get(&key.chunk())?.get(&key).copied()
    }

    /// Sets the value of a key, and returns its previous value.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let old = Arc::make_mut(self.chunks.entry(key.chunk()).or_default()).insert(key, value);
        self.len += usize::from(old.is_none());
        old
    }

    /// Removes a key, and returns its value.
    pub fn remove(&mut self, key: K) -> Option<V> {
        let chunk = self.chunks.get_mut(&key.chunk())?;
        let old = Arc::make_mut(chunk).remove(&key)?;
        if chunk.is_empty() {
            self.chunks.remove(&key.chunk());
        }
        self.len -= 1;
        Some(old)
    }

    /// Returns the lowest key.
    #[inline]
    pub fn first_key(&self) -> Option<K> {
        let (_, chunk) = self.chunks.first_key_value()?;
        chunk.first_key_value().map(|(&key, _)| key)
    }

    /// Iterates in key order over the entries whose keys are above `key`, or over all entries if
    /// `key` is `None`.
    pub fn after(&self, key: Option<K>) -> impl Iterator<Item = (K, V)> {
        let start = key.map_or(Bound::Unbounded, Bound::Excluded);
        self.chunks
            .range(key.map_or(0, K::chunk)..)
            .flat_map(move |(_, chunk)| chunk.range((start, Bound::Unbounded)))
            .map(|(&key, &value)| (key, value))
    }
}
