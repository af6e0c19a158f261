//! One queue of holds in order of deadline, kept as sorted chunks.
//!
//! A sender usually gives all its holds the same timeout, so holds arrive in order of deadline, and
//! most are closed soon after they are opened. The last chunk is therefore kept outside the B-tree
//! of earlier chunks, and opening or closing a hold usually touches only the last chunk. A hold in
//! an earlier chunk costs a search of the B-tree.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use mendlog_base::hash_table::Slot;
use mendlog_base::{Position, Timestamp};

/// A hold's deadline, and the position of the entry that opened it.
pub(super) type Key = (Timestamp, Position);

type Chunk = VecDeque<(Key, Slot)>;

/// The most holds in a chunk. Inserting or removing a hold shifts at most half this many in memory.
const CHUNK_HOLDS: usize = 32;
/// The minimum capacity of the last chunk, in holds, so that a queue which is often empty does not
/// allocate for each new hold.
const SPARE_HOLDS: usize = 8;

/// An ordered map from [`Key`] to [`Slot`].
#[derive(Default)]
pub(super) struct Queue {
    /// All chunks but the last. No chunk is empty. Each chunk is stored under an upper bound for
    /// its holds' keys, and that bound is below every key in the next chunk.
    earlier: BTreeMap<Key, Chunk>,
    /// Every key in `earlier` is at or below this key, and every key in `last` is above this key.
    boundary: Key,
    last: Chunk,
    len: usize,
}

impl Queue {
    /// Returns the number of holds in the queue.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Returns the lowest key.
    pub fn first(&self) -> Option<Key> {
        let chunk = self
            .earlier
            .first_key_value()
            .map_or(&self.last, |(_, chunk)| chunk);
        chunk.front().map(|&(key, _)| key)
    }

    /// The holds above `key`, in order.
    pub fn after(&self, key: Key) -> impl Iterator<Item = &(Key, Slot)> {
        let chunks = self
            .earlier
            .range((Excluded(key), Unbounded))
            .map(|(_, chunk)| chunk);
        chunks
            .chain([&self.last])
            .flatten()
            .skip_while(move |(other, _)| *other <= key)
    }

    /// Adds a hold. Its key must not be in the queue.
    #[inline]
    pub fn insert(&mut self, key: Key, slot: Slot) {
        self.len += 1;
        let chunk = if key > self.boundary {
            &mut self.last
        } else if let Some((_, chunk)) = self.earlier.range_mut(key..).next() {
            chunk
        } else {
            self.earlier.entry(self.boundary).or_default()
        };
        let is_append = chunk.back().is_none_or(|&(other, _)| other < key);
        let index = if is_append {
            chunk.len()
        } else {
            chunk.partition_point(|&(other, _)| other < key)
        };
        chunk.insert(index, (key, slot));
        if chunk.len() == CHUNK_HOLDS {
            // Split the full chunk in half. But if the new hold is the chunk's last, split just
            // before it, so that holds which arrive in order leave their chunks almost full.
            let upper = chunk.split_off(if is_append {
                CHUNK_HOLDS - 1
            } else {
                CHUNK_HOLDS / 2
            });
            let lower = std::mem::replace(chunk, upper);
            let (bound, _) = lower[lower.len() - 1];
            if bound > self.boundary {
                self.boundary = bound;
                self.last.reserve_exact(CHUNK_HOLDS - self.last.len());
            }
            self.earlier.insert(bound, lower);
        }
    }

    /// Removes a hold. Its key must be in the queue.
    #[inline]
    pub fn remove(&mut self, key: Key) {
        self.len -= 1;
        if key > self.boundary {
            return remove_from(&mut self.last, key, SPARE_HOLDS);
        }
        let (&bound, chunk) = self
            .earlier
            .range_mut(key..)
            .next()
            .expect("an open hold is in its queue");
        remove_from(chunk, key, 1);
        if chunk.is_empty() {
            self.earlier.remove(&bound);
        }
        if self.earlier.is_empty() {
            self.boundary = Key::default();
        }
    }
}

/// Removes `key` from a chunk, and shrinks the chunk if it is mostly empty, keeping room for
/// `spare` holds. Without shrinking, a bank could leave one hold open in each chunk, and so use a
/// full chunk's memory for each open hold.
#[inline]
fn remove_from(chunk: &mut Chunk, key: Key, spare: usize) {
    if chunk.pop_front_if(|(first, _)| *first == key).is_none() {
        // Search linearly. An old chunk is not in the processor's cache. A linear scan lets the
        // processor prefetch the chunk, whereas a binary search would wait for each cache miss in
        // turn.
        let index = chunk
            .iter()
            .rposition(|&(other, _)| other == key)
            .expect("an open hold is in its queue");
        chunk.remove(index);
    }
    let wanted = chunk.len().max(spare);
    if chunk.capacity() >= 4 * wanted {
        chunk.shrink_to(wanted);
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    fn capacity(queue: &Queue) -> usize {
        queue
            .earlier
            .values()
            .chain([&queue.last])
            .map(Chunk::capacity)
            .sum()
    }

    #[test]
    fn agrees_with_an_ordered_map_whatever_the_order_of_deadlines() {
        for seed in 0..24 {
            let mut rng = Rng::with_seed(seed);
            let mut queue = Queue::default();
            let mut model = BTreeMap::new();
            for step in 1..6000 {
                let is_growing = step / 1500 % 2 == 0;
                if model.is_empty() || rng.u8(..10) < if is_growing { 8 } else { 1 } {
                    let deadline = match seed % 4 {
                        0 => step,
                        1 => 6000 - step,
                        2 => step + [0, 0, 0, 10_000][rng.usize(..4)],
                        _ => rng.u64(..500),
                    };
                    let key = (Timestamp(deadline), Position(step));
                    queue.insert(key, step as Slot);
                    model.insert(key, step as Slot);
                } else {
                    let nth = [0, model.len() - 1, rng.usize(..model.len())][seed as usize % 3];
                    let key = *model.keys().nth(nth).unwrap();
                    queue.remove(key);
                    model.remove(&key);
                }
                assert_eq!(
                    (queue.len(), queue.first()),
                    (model.len(), model.keys().next().copied())
                );
                if step % 20 == 0 {
                    let from = model
                        .keys()
                        .nth(rng.usize(..=model.len()))
                        .copied()
                        .unwrap_or_default();
                    let expected = model
                        .range((Excluded(from), Unbounded))
                        .map(|(&key, &slot)| (key, slot));
                    assert!(
                        queue.after(from).copied().eq(expected),
                        "seed {seed}, step {step}"
                    );
                }
            }
        }
    }

    #[test]
    fn memory_follows_the_holds_that_are_open() {
        let key = |number| (Timestamp(number), Position(number));
        let mut queue = Queue::default();
        (1..=10_000).for_each(|number| queue.insert(key(number), 0));
        assert!(capacity(&queue) < 10_500, "{}", capacity(&queue));

        (1..=10_000)
            .filter(|number| number % 50 != 0)
            .for_each(|number| queue.remove(key(number)));
        assert!(capacity(&queue) < 4 * queue.len(), "{}", capacity(&queue));
    }
}
