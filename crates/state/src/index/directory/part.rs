//! One run's fingerprints in one shard, in the form that the run stores.

use std::sync::Arc;

use super::Grid;

/// A bitmap notes where every this many buckets begin, so that counting one reads a few words.
const SAMPLED_BUCKETS: usize = 512;

/// The bucket of each of a part's fingerprints, in order.
///
/// It is a bitmap in which each bucket has a one for each fingerprint and then a zero, as in
/// Elias-Fano coding. If that would be longer, it is a list of 32-bit numbers instead.
#[derive(Clone)]
pub(super) struct Buckets {
    len: usize,
    words: Arc<[u64]>,
    /// The first bit of every [`SAMPLED_BUCKETS`]th bucket. `None` for a list.
    samples: Option<Arc<[u32]>>,
}

fn is_list(len: usize, grid: Grid) -> bool {
    31 * len < grid.buckets()
}

impl Buckets {
    fn word_count(len: usize, grid: Grid) -> usize {
        match is_list(len, grid) {
            true => len.div_ceil(2),
            false => (len + grid.buckets()).div_ceil(64),
        }
    }

    /// Returns `None` unless `words` has `len` buckets of the grid, in order.
    fn new(len: usize, grid: Grid, words: Arc<[u64]>) -> Option<Self> {
        let mut buckets = Self {
            len,
            words,
            samples: None,
        };
        if is_list(len, grid) {
            let listed = (0..len).map(|nth| buckets.listed(nth));
            return listed
                .chain([grid.buckets() - 1])
                .is_sorted()
                .then_some(buckets);
        }
        let mut samples = vec![0];
        let mut zeros = 0;
        for (nth, &word) in buckets.words.iter().enumerate() {
            let wanted = samples.len() * SAMPLED_BUCKETS - zeros;
            let count = word.count_zeros() as usize;
            if wanted <= count {
                samples.push((nth * 64 + after_ones(!word, wanted)) as u32);
            }
            zeros += count;
        }
        let last_bit = len + grid.buckets() - 1;
        let ends_with_zero = buckets.words[last_bit / 64] >> (last_bit % 64) == 0;
        buckets.samples = Some(samples.into());
        (ends_with_zero && zeros + len == buckets.words.len() * 64).then_some(buckets)
    }

    /// How many fingerprints there are.
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    fn listed(&self, nth: usize) -> usize {
        (self.words[nth / 2] >> (nth % 2 * 32)) as u32 as usize
    }

    /// Calls `visit` with the index and the bucket of each fingerprint.
    #[inline]
    pub fn for_each(&self, mut visit: impl FnMut(usize, usize)) {
        if self.samples.is_none() {
            return (0..self.len).for_each(|nth| visit(nth, self.listed(nth)));
        }
        let mut nth = 0;
        for (index, mut word) in self.words.iter().copied().enumerate() {
            while word != 0 {
                visit(nth, index * 64 + word.trailing_zeros() as usize - nth);
                word &= word - 1;
                nth += 1;
            }
        }
    }

    /// How many fingerprints are in `bucket`.
    pub fn count_in(&self, bucket: usize) -> usize {
        let Some(samples) = &self.samples else {
            let before = self
                .words
                .partition_point(|&it| (it as u32 as usize) < bucket);
            let listed = ((2 * before).saturating_sub(1)..self.len).map(|nth| self.listed(nth));
            return listed
                .skip_while(|&it| it < bucket)
                .take_while(|&it| it == bucket)
                .count();
        };
        let sampled = samples[bucket / SAMPLED_BUCKETS] as usize;
        let start = self.after_zeros(sampled, bucket % SAMPLED_BUCKETS);
        self.after_zeros(start, 1) - 1 - start
    }

    /// The bit that follows the first `count` zeros from `bit` on.
    fn after_zeros(&self, mut bit: usize, mut count: usize) -> usize {
        while count > 0 {
            let zeros = !self.words[bit / 64] >> (bit % 64);
            if count <= zeros.count_ones() as usize {
                return bit + after_ones(zeros, count);
            }
            count -= zeros.count_ones() as usize;
            bit += 64 - bit % 64;
        }
        bit
    }

    /// The bytes of memory used.
    pub fn memory(&self) -> usize {
        size_of_val(&self.words[..]) + self.samples.as_deref().map_or(0, size_of_val)
    }
}

/// The bit that follows the first `count` ones of `word`. `count` is at least 1.
fn after_ones(word: u64, count: usize) -> usize {
    let rest = (1..count).fold(word, |word, _| word & (word - 1));
    rest.trailing_zeros() as usize + 1
}

/// One run's fingerprints in one shard, in order.
#[derive(Clone)]
pub(in crate::index) struct Part {
    pub(super) buckets: Buckets,
    /// The remainders, four to a word.
    remainders: Arc<[u64]>,
}

impl Part {
    /// Joins buckets with their remainders.
    pub(super) fn new(buckets: Buckets, remainders: &[u16]) -> Self {
        let pack = |four: &[u16]| four.iter().rfold(0, |word, &it| word << 16 | u64::from(it));
        let (whole, rest) = remainders.as_chunks::<4>();
        let word = |nth| {
            whole
                .get(nth)
                .map_or_else(|| pack(rest), |four: &[u16; 4]| pack(four))
        };
        Self {
            buckets,
            remainders: (0..remainders.len().div_ceil(4)).map(word).collect(),
        }
    }

    /// How many words a part of `len` fingerprints is stored in.
    pub fn word_count(len: usize, grid: Grid) -> usize {
        Buckets::word_count(len, grid) + len.div_ceil(4)
    }

    /// Decodes a part from that many words. Returns `None` if they are malformed.
    pub fn decode(len: usize, grid: Grid, words: &[u64]) -> Option<Self> {
        let (buckets, remainders) = words.split_at(Buckets::word_count(len, grid));
        Some(Self {
            buckets: Buckets::new(len, grid, buckets.into())?,
            remainders: remainders.into(),
        })
    }

    /// The words to store, in two pieces.
    pub fn encode(&self) -> [Arc<[u64]>; 2] {
        [self.buckets.words.clone(), self.remainders.clone()]
    }

    /// How many fingerprints there are.
    pub fn len(&self) -> usize {
        self.buckets.len
    }

    /// The remainder of the `nth` fingerprint.
    #[inline]
    pub(super) fn remainder(&self, nth: usize) -> u16 {
        (self.remainders[nth / 4] >> (nth % 4 * 16)) as u16
    }
}

/// Builds a run's parts from its keys, in ascending order.
pub(in crate::index) struct PartsBuilder {
    grid: Grid,
    /// How many bits of a high word are not in its fingerprint.
    unused_bits: u32,
    parts: Vec<Part>,
    /// The open part's fingerprints, each as one number, and the first that is beyond that part.
    prints: Vec<u64>,
    end: u64,
}

impl PartsBuilder {
    /// Starts with no keys.
    pub fn new(grid: Grid) -> Self {
        Self {
            grid,
            unused_bits: u64::BITS - grid.fingerprint_bits(),
            parts: Vec::new(),
            prints: Vec::new(),
            end: (grid.buckets() as u64) << u16::BITS,
        }
    }

    /// Adds the key with this high word. Keys with one fingerprint are stored once, which bounds
    /// how long chosen keys can make a bucket.
    #[inline]
    pub fn push(&mut self, high: u64) {
        let print = high >> self.unused_bits;
        while print >= self.end {
            self.close_part();
        }
        if self.prints.last() != Some(&print) {
            self.prints.push(print);
        }
    }

    /// Returns a part for each shard.
    pub fn finish(mut self) -> Vec<Part> {
        while self.parts.len() < self.grid.shards() {
            self.close_part();
        }
        self.parts
    }

    #[cold]
    fn close_part(&mut self) {
        let len = self.prints.len();
        let mut words = vec![0; Buckets::word_count(len, self.grid)];
        let last_bucket = self.grid.buckets() as u32 - 1;
        let bucket = |print: &u64| (print >> u16::BITS) as u32 & last_bucket;
        let numbered = self.prints.iter().map(bucket).enumerate();
        if is_list(len, self.grid) {
            numbered
                .for_each(|(nth, bucket)| words[nth / 2] |= u64::from(bucket) << (nth % 2 * 32));
        } else {
            // The word stays in a register, so that no bit waits for the previous one's store.
            let mut word = 0;
            let mut index = 0;
            for bit in numbered.map(|(nth, bucket)| nth + bucket as usize) {
                word =
                    std::hint::select_unpredictable(bit / 64 == index, word, 0) | 1 << (bit % 64);
                index = bit / 64;
                words[index] = word;
            }
        }
        let buckets = Buckets::new(len, self.grid, words.into()).expect("the keys are in order");
        let remainders = Vec::from_iter(self.prints.drain(..).map(|it| it as u16));
        self.parts.push(Part::new(buckets, &remainders));
        self.end += (self.grid.buckets() as u64) << u16::BITS;
    }
}
