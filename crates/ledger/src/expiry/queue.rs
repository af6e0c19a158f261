//! Queues of holds in order of deadline, from which a hold is removed without a search.
//!
//! A queue is a linked list of chunks, each covering a range of keys. The holds within a chunk are
//! unsorted, and each hold's place is recorded, so closing a hold only clears a bit. A sender
//! usually gives its holds the same timeout, so opening one usually adds it to the last chunk.
//! Each queue also has a sorted directory of its chunks, for a hold that arrives out of order, and
//! for a listing that starts in the middle.

use std::collections::BTreeMap;

use mendlog_base::hash_table::{Pages, Slab, Slot};
use mendlog_base::memory::{Line, prefetch, prefetch_all};
use mendlog_base::{Position, Timestamp};

/// A hold's deadline, and the position of the entry that opened it.
pub(super) type Key = (Timestamp, Position);

type ChunkId = u32;

/// The most holds in a chunk: one for each bit of [`Header::used`].
const LANES: u32 = u32::BITS;
/// Two neighbouring chunks are merged if together they have at most this many holds. Otherwise a
/// bank could leave one hold open in each chunk, and so use a chunk's memory for each hold.
const MERGED_HOLDS: u32 = 24;
/// A chunk that is at most half full looks at its neighbours each time that it loses this many holds.
const MERGE_CHECK_INTERVAL: u32 = 4;
/// Marks either end of a list of chunks.
const NO_CHUNK: ChunkId = ChunkId::MAX;

/// The part of a chunk that closing a hold touches.
#[derive(Clone, Copy)]
#[repr(align(32))]
struct Header {
    /// Which lanes of the chunk's body have a hold. Only a queue's last chunk may have none.
    used: u32,
    queue: u32,
    previous: ChunkId,
    next: ChunkId,
    /// The chunk covers the keys from this one up to the next chunk's.
    lowest: Key,
}

impl Header {
    fn len(&self) -> u32 {
        self.used.count_ones()
    }
}

#[derive(Default)]
#[repr(align(64))]
struct Body {
    keys: [Key; LANES as usize],
    slots: [Slot; LANES as usize],
}

#[repr(align(64))]
struct Queue {
    first: ChunkId,
    last: ChunkId,
    /// The chunk that the directory last gave. It serves a bank with two usual timeouts.
    recent: ChunkId,
    /// Every chunk, under its [`Header::lowest`].
    directory: BTreeMap<Key, ChunkId>,
}

/// Numbered queues, each an ordered map from [`Key`] to [`Slot`]. A slot is in one queue at most.
pub(super) struct Queues {
    queues: Vec<Queue>,
    headers: Slab<Header>,
    bodies: Slab<Body>,
    vacant: Vec<ChunkId>,
    /// For each slot, its chunk's number times [`LANES`], plus its lane.
    places: Slab<u32>,
}

impl Queues {
    /// Creates a set with no queues.
    pub fn new() -> Self {
        Self {
            queues: Vec::new(),
            headers: Slab::new(Pages::Huge),
            bodies: Slab::new(Pages::Huge),
            vacant: Vec::new(),
            places: Slab::new(Pages::Huge),
        }
    }

    /// Adds an empty queue, and returns its number.
    pub fn add_queue(&mut self) -> usize {
        let number = self.queues.len();
        let chunk = self.add_chunk(Header {
            used: 0,
            queue: number as u32,
            previous: NO_CHUNK,
            next: NO_CHUNK,
            lowest: Key::default(),
        });
        self.queues.push(Queue {
            first: chunk,
            last: chunk,
            recent: chunk,
            directory: BTreeMap::from([(Key::default(), chunk)]),
        });
        number
    }

    /// Returns the earliest deadline in a queue.
    pub fn first_deadline(&self, queue: usize) -> Option<Timestamp> {
        let holds = self.holds_in(self.queues[queue].first);
        holds.map(|((deadline, _), _)| deadline).min()
    }

    /// The holds of a queue that are above `key`, in order.
    pub fn after(&self, queue: usize, key: Key) -> impl Iterator<Item = (Key, Slot)> {
        self.between(queue, key, Timestamp(u64::MAX))
    }

    /// Like [`Self::after`], for the holds whose deadlines are at or before `until`.
    pub fn between(
        &self,
        queue: usize,
        key: Key,
        until: Timestamp,
    ) -> impl Iterator<Item = (Key, Slot)> {
        let first = match key == Key::default() {
            true => self.queues[queue].first,
            false => self.queues[queue].chunk_for(key),
        };
        let is_wanted = move |&it: &ChunkId| it != NO_CHUNK && self.headers[it].lowest.0 <= until;
        let next = move |&chunk: &ChunkId| Some(self.headers[chunk].next).filter(is_wanted);
        std::iter::successors(Some(first), next).flat_map(move |chunk| {
            let mut holds = Vec::from_iter(self.holds_in(chunk));
            holds.retain(|&(other, _)| key < other && other.0 <= until);
            holds.sort_unstable_by_key(|&(key, _)| key);
            holds
        })
    }

    /// Adds a hold. Its key must not be in the queue.
    #[inline]
    pub fn insert(&mut self, queue: usize, key: Key, slot: Slot) {
        while self.places.len() <= slot {
            self.places.push(0);
        }
        let mut chunk = self.queues[queue].last;
        if key < self.headers[chunk].lowest {
            chunk = self.earlier_chunk_for(queue, key);
        }
        if self.headers[chunk].used == u32::MAX {
            chunk = self.split(chunk, key);
        }
        self.put(chunk, key, slot);
    }

    /// Removes the hold in `slot`, and returns the number of the queue that it was in.
    #[inline]
    pub fn remove(&mut self, slot: Slot) -> usize {
        let chunk = self.take(slot);
        let header = &self.headers[chunk];
        let queue = header.queue as usize;
        if header.len() <= LANES / 2 && header.len().is_multiple_of(MERGE_CHECK_INTERVAL) {
            self.merge_if_sparse(chunk);
        }
        queue
    }

    /// Prefetches a queue's ends.
    #[inline]
    pub fn prefetch_queue(&self, queue: usize) {
        prefetch(&self.queues[queue]);
    }

    /// Prefetches the chunk that a new hold usually joins. Call [`Self::prefetch_queue`] well before it.
    #[inline]
    pub fn prefetch_last_chunk(&self, queue: usize) {
        self.prefetch_chunk(self.queues[queue].last);
    }

    /// Likewise prefetches the chunk with the earliest deadline.
    #[inline]
    pub fn prefetch_first_chunk(&self, queue: usize) {
        self.prefetch_chunk(self.queues[queue].first);
    }

    #[inline]
    fn prefetch_chunk(&self, chunk: ChunkId) {
        prefetch(&self.headers[chunk]);
        prefetch_all(&self.bodies[chunk]);
    }

    /// The first thing that [`Self::remove`] reads.
    #[inline]
    pub fn place_line(&self, slot: Slot) -> Line {
        self.places.line(slot)
    }

    /// The second. This reads the first.
    #[inline]
    pub fn chunk_line(&self, slot: Slot) -> Line {
        self.headers.line(self.places[slot] / LANES)
    }

    fn holds_in(&self, chunk: ChunkId) -> impl ExactSizeIterator<Item = (Key, Slot)> {
        let body = &self.bodies[chunk];
        let mut left = self.headers[chunk].used;
        (0..left.count_ones()).map(move |_| {
            let lane = left.trailing_zeros() as usize;
            left &= left - 1;
            (body.keys[lane], body.slots[lane])
        })
    }

    fn sorted_holds_in(&self, chunk: ChunkId) -> Vec<(Key, Slot)> {
        let mut holds: Vec<_> = self.holds_in(chunk).collect();
        holds.sort_unstable_by_key(|&(key, _)| key);
        holds
    }

    #[inline]
    fn put(&mut self, chunk: ChunkId, key: Key, slot: Slot) {
        let used = &mut self.headers[chunk].used;
        let lane = used.trailing_ones();
        let body = &mut self.bodies[chunk];
        body.keys[lane as usize] = key;
        body.slots[lane as usize] = slot;
        *used |= 1 << lane;
        self.places[slot] = chunk * LANES + lane;
    }

    /// Takes a hold out of its chunk, and returns that chunk.
    #[inline]
    fn take(&mut self, slot: Slot) -> ChunkId {
        let place = self.places[slot];
        let used = &mut self.headers[place / LANES].used;
        let bit = 1 << (place % LANES);
        assert!(*used & bit != 0, "an open hold is in its queue");
        *used ^= bit;
        place / LANES
    }

    /// Finds the chunk for a key that is below those of the queue's last chunk.
    fn earlier_chunk_for(&mut self, queue: usize, key: Key) -> ChunkId {
        let queue = &mut self.queues[queue];
        let recent = &self.headers[queue.recent];
        if key < recent.lowest || key >= self.headers[recent.next].lowest {
            queue.recent = queue.chunk_for(key);
        }
        queue.recent
    }

    /// Splits a full chunk, and returns the part that covers `key`.
    #[inline(never)]
    fn split(&mut self, chunk: ChunkId, key: Key) -> ChunkId {
        let mut moving: Vec<_> = self.holds_in(chunk).filter(|it| it.0 > key).collect();
        // Holds that arrive in order must leave their chunks almost full. So split at `key` if it
        // is near the chunk's end, and otherwise in the middle.
        if moving.len() > LANES as usize / 4 {
            moving = self.sorted_holds_in(chunk).split_off(LANES as usize / 2);
        }
        let lowest = moving.iter().map(|&(key, _)| key).min().unwrap_or_else(|| {
            let keys = self.bodies[chunk].keys.iter();
            let &(deadline, position) = keys.max().expect("the chunk is full");
            (deadline, position + 1)
        });
        let header = self.headers[chunk];
        let upper = self.add_chunk(Header {
            used: 0,
            lowest,
            ..header
        });
        self.link(header.queue, chunk, upper);
        self.link(header.queue, upper, header.next);
        self.queues[header.queue as usize]
            .directory
            .insert(lowest, upper);
        self.move_holds(moving, upper);
        if key < lowest { chunk } else { upper }
    }

    #[inline(never)]
    fn merge_if_sparse(&mut self, chunk: ChunkId) {
        let header = self.headers[chunk];
        // An empty last chunk is worth keeping, since the next hold would need a new one.
        let must_go = header.used == 0 && header.next != NO_CHUNK;
        let fits =
            |other| other != NO_CHUNK && self.headers[other].len() + header.len() <= MERGED_HOLDS;
        if must_go || fits(header.next) {
            self.merge(chunk, header.next);
        } else if fits(header.previous) {
            self.merge(header.previous, chunk);
        }
    }

    /// Merges two neighbouring chunks, by moving the holds of the emptier one.
    fn merge(&mut self, lower: ChunkId, upper: ChunkId) {
        let below = self.headers[lower];
        let above = self.headers[upper];
        let (kept, freed) = if below.len() >= above.len() {
            (lower, upper)
        } else {
            (upper, lower)
        };
        self.move_holds(self.holds_in(freed).collect(), kept);
        self.headers[kept].lowest = below.lowest;
        self.link(below.queue, below.previous, kept);
        self.link(below.queue, kept, above.next);
        let queue = &mut self.queues[below.queue as usize];
        queue.directory.remove(&above.lowest);
        if kept == upper {
            queue.directory.insert(below.lowest, kept);
        }
        if queue.recent == freed {
            queue.recent = kept;
        }
        self.vacant.push(freed);
    }

    fn move_holds(&mut self, holds: Vec<(Key, Slot)>, to: ChunkId) {
        for (key, slot) in holds {
            self.take(slot);
            self.put(to, key, slot);
        }
    }

    /// Makes `upper` follow `lower`. Either may be [`NO_CHUNK`].
    fn link(&mut self, queue: u32, lower: ChunkId, upper: ChunkId) {
        let queue = &mut self.queues[queue as usize];
        match lower {
            NO_CHUNK => queue.first = upper,
            _ => self.headers[lower].next = upper,
        }
        match upper {
            NO_CHUNK => queue.last = lower,
            _ => self.headers[upper].previous = lower,
        }
    }

    fn add_chunk(&mut self, header: Header) -> ChunkId {
        if let Some(chunk) = self.vacant.pop() {
            self.headers[chunk] = header;
            return chunk;
        }
        assert!(
            self.headers.len() < u32::MAX / LANES,
            "a place fits in 32 bits"
        );
        self.bodies.push(Body::default());
        self.headers.push(header)
    }
}

impl Queue {
    fn chunk_for(&self, key: Key) -> ChunkId {
        let found = self.directory.range(..=key).next_back();
        *found.expect("the first chunk covers the lowest key").1
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Bound::{Excluded, Unbounded};

    use fastrand::Rng;

    use super::*;

    fn count(queues: &Queues, queue: usize) -> usize {
        queues.after(queue, Key::default()).count()
    }

    fn capacity(queues: &Queues) -> usize {
        (queues.headers.len() as usize - queues.vacant.len()) * LANES as usize
    }

    fn key(number: Slot) -> Key {
        (Timestamp(number.into()), Position(number.into()))
    }

    #[test]
    fn agrees_with_an_ordered_map_whatever_the_order_of_deadlines() {
        for seed in 0..24 {
            let mut rng = Rng::with_seed(seed);
            let mut queues = Queues::new();
            let mut models = [(); 2].map(|()| (queues.add_queue(), BTreeMap::new()));
            for step in 1..6000 {
                let (queue, ref mut model) = models[rng.usize(..2)];
                let is_growing = step / 1500 % 2 == 0;
                if model.is_empty() || rng.u8(..10) < if is_growing { 8 } else { 1 } {
                    let deadline = match seed % 4 {
                        0 => step,
                        1 => 6000 - step,
                        2 => step + [0, 0, 0, 10_000][rng.usize(..4)],
                        _ => rng.u64(..500),
                    };
                    let key = (Timestamp(deadline), Position(step));
                    queues.insert(queue, key, step as Slot);
                    model.insert(key, step as Slot);
                } else {
                    let nth = [0, model.len() - 1, rng.usize(..model.len())][seed as usize % 3];
                    let key = *model.keys().nth(nth).unwrap();
                    assert_eq!(queues.remove(model.remove(&key).unwrap()), queue);
                }
                assert_eq!(count(&queues, queue), model.len());
                assert_eq!(
                    queues.first_deadline(queue),
                    model.keys().next().map(|key| key.0)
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
                        queues.after(queue, from).eq(expected),
                        "seed {seed}, step {step}"
                    );
                }
            }
        }
    }

    #[test]
    fn memory_follows_the_holds_that_are_open() {
        for order in 0..3 {
            let mut queues = Queues::new();
            let queue = queues.add_queue();
            (1..=10_000).for_each(|number| queues.insert(queue, key(number), number));
            assert!(capacity(&queues) < 10_500, "{}", capacity(&queues));

            let mut closing: Vec<_> = (1..=10_000).filter(|number| number % 50 != 0).collect();
            match order {
                0 => closing.reverse(),
                1 => Rng::with_seed(1).shuffle(&mut closing),
                _ => {}
            }
            closing.into_iter().for_each(|slot| _ = queues.remove(slot));
            assert!(
                capacity(&queues) < 4 * count(&queues, queue),
                "{}",
                capacity(&queues)
            );
        }
    }

    #[test]
    fn falling_deadlines_above_a_full_chunk_do_not_get_a_chunk_each() {
        let mut queues = Queues::new();
        let queue = queues.add_queue();
        for number in (1..=LANES).chain((100..10_000).rev()) {
            queues.insert(queue, key(number), number);
        }
        assert!(capacity(&queues) < 3 * count(&queues, queue));
    }
}
