//! Directories, which say in one probe which of a whole tier's runs may have a key.
//!
//! A run stores a sorted list of its keys' fingerprints. A directory interleaves the lists of all
//! the runs of one size, so a probe costs two dependent memory accesses however many runs there are.
//!
//! A directory is never saved: it is built from the runs' verified blocks. It also cannot be stale.
//! A [`Run`](super::Run) comes into being only after its fingerprints are in, and they are taken out
//! only after its last clone has been dropped.

mod grid;
mod part;
mod shard;

use std::sync::{Arc, Weak};

use mendlog_base::memory::{CACHE_LINE, load_all};
use mendlog_base::x86_v3;
use mendlog_store::{Geometry, TableName};
use parking_lot::Mutex;

pub(super) use self::grid::Grid;
pub(super) use self::part::{Part, PartsBuilder};
use self::shard::{BucketLines, Shard};
use super::Key;

/// How many keys go through each stage of a probe together, so that their cache misses overlap.
const PROBES_IN_FLIGHT: usize = 128;

/// The directory of each tier of one index. Clones share them.
#[derive(Clone)]
pub struct Directories {
    geometry: Geometry,
    tiers: Arc<[Arc<Directory>]>,
}

impl Directories {
    /// Creates the directories of an index that has no runs.
    pub fn new(geometry: Geometry) -> Self {
        let tier = |tier| Arc::new(Directory::new(Grid::of_tier(tier, geometry)));
        Self {
            geometry,
            tiers: (0..=geometry.epoch_tiers).map(tier).collect(),
        }
    }

    /// The bytes of memory used.
    pub fn memory(&self) -> usize {
        self.tiers.iter().map(|it| it.current().memory).sum()
    }

    /// Makes a run a member of its tier's directory, as yet with no fingerprints.
    pub(super) fn admit(&self, name: TableName) -> Membership {
        let tier = grid::tier_of(name, self.geometry);
        Membership {
            directory: self.tiers[usize::from(tier)].clone(),
            alive: Arc::new(()),
        }
    }
}

/// Keeps a run's fingerprints in its directory, until all clones are dropped.
#[derive(Clone)]
pub(super) struct Membership {
    pub directory: Arc<Directory>,
    alive: Arc<()>,
}

impl Membership {
    /// What a probe calls this run.
    pub fn id(&self) -> MemberId {
        MemberId(Arc::as_ptr(&self.alive).addr())
    }
}

/// Tells a directory's members apart. It is an address, so nothing may depend on its order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct MemberId(usize);

impl MemberId {
    fn of(run: &Weak<()>) -> Self {
        Self(run.as_ptr().addr())
    }
}

/// The fingerprints of one tier's runs.
pub(super) struct Directory {
    pub grid: Grid,
    /// It is replaced as a whole, so a probe holds no lock while it reads.
    current: Mutex<Arc<Shards>>,
    /// For each shard, a lock that is held while it is rewritten.
    rewriting: Vec<Mutex<()>>,
    /// Held while `current` is copied and replaced.
    replacing: Mutex<()>,
}

#[derive(Clone)]
struct Shards {
    /// `None` for a shard that has no fingerprints.
    shards: Vec<Option<Arc<Shard>>>,
    memory: usize,
}

impl Directory {
    fn new(grid: Grid) -> Self {
        let empty = Shards {
            shards: vec![None; grid.shards()],
            memory: 0,
        };
        Self {
            grid,
            current: Mutex::new(Arc::new(empty)),
            rewriting: (0..grid.shards()).map(|_| Mutex::new(())).collect(),
            replacing: Mutex::new(()),
        }
    }

    fn current(&self) -> Arc<Shards> {
        self.current.lock().clone()
    }

    /// Adds these members' parts to one shard, and takes out those of runs that have been dropped.
    /// Returns whether that changed anything.
    pub fn insert<'a>(
        &self,
        shard: usize,
        parts: impl IntoIterator<Item = (&'a Membership, Part)>,
    ) -> bool {
        let parts = parts.into_iter().filter(|(_, part)| part.len() > 0);
        let added: Vec<_> = parts
            .map(|(run, part)| (Arc::downgrade(&run.alive), part))
            .collect();
        let _rewriting = self.rewriting[shard].lock();
        let old = self.current().shards[shard].clone();
        if added.is_empty() && old.as_deref().is_none_or(|it| it.members_to_cut() == 0) {
            return false;
        }
        let new = match &old {
            Some(old) => old.rewritten(added),
            None => Shard::empty(self.grid).rewritten(added),
        };

        let _replacing = self.replacing.lock();
        let before = self.current();
        let mut after = Shards::clone(&before);
        after.memory += new.as_ref().map_or(0, Shard::memory);
        after.memory -= old.as_deref().map_or(0, Shard::memory);
        after.shards[shard] = new.map(Arc::new);
        let after = Arc::new(after);
        *self.current.lock() = after;
        true
    }

    /// Calls `perhaps` with the index of a key and a member, for each member that may have that key.
    /// Only the bits of the high word that are in `mask` count.
    pub fn probe_all(&self, keys: &[Key], mask: u64, mut perhaps: impl FnMut(usize, MemberId)) {
        let current = self.current();
        if current.memory > 0 {
            x86_v3!(current.probe_all(self.grid, keys, mask, &mut perhaps));
        }
    }
}

impl Shards {
    #[inline(always)]
    fn probe_all(
        &self,
        grid: Grid,
        keys: &[Key],
        mask: u64,
        perhaps: &mut impl FnMut(usize, MemberId),
    ) {
        let print_of = |key: &Key| grid.fingerprint(key.high & mask);
        let shard_of = |key: &Key| self.shards[print_of(key).shard].as_deref();
        let mut lines = LinesToLoad {
            cells: [&0; _],
            len: 0,
        };
        let mut buckets = [BucketLines::NONE; PROBES_IN_FLIGHT];
        for (chunk, keys) in keys.chunks(PROBES_IN_FLIGHT).enumerate() {
            for key in keys {
                if let Some(shard) = shard_of(key) {
                    lines.add(shard.ends_of(print_of(key).bucket));
                }
            }
            lines.load();
            for (key, bucket) in keys.iter().zip(&mut buckets) {
                *bucket = match shard_of(key) {
                    Some(shard) => shard.lines_of(print_of(key).bucket),
                    None => BucketLines::NONE,
                };
                lines.add(bucket.outer_lines());
            }
            lines.load();
            for (nth, (key, bucket)) in keys.iter().zip(&buckets).enumerate() {
                if bucket.may_have(print_of(key).remainder)
                    && let Some(shard) = shard_of(key)
                {
                    let perhaps = |member| perhaps(chunk * PROBES_IN_FLIGHT + nth, member);
                    shard.members_with(print_of(key), perhaps);
                }
            }
        }
    }
}

/// A cell of each cache line that one stage of some probes will read.
struct LinesToLoad<'a> {
    cells: [&'a u16; 2 * PROBES_IN_FLIGHT],
    len: usize,
}

impl<'a> LinesToLoad<'a> {
    /// Adds the lines of two cells, which are often the same line.
    #[inline(always)]
    fn add(&mut self, cells: [&'a u16; 2]) {
        self.cells[self.len..self.len + 2].copy_from_slice(&cells);
        let [first, second] = cells.map(|it| std::ptr::from_ref(it).addr() / CACHE_LINE);
        self.len += 1 + usize::from(first != second);
    }

    #[inline(always)]
    fn load(&mut self) {
        load_all(&self.cells[..std::mem::take(&mut self.len)], |&cell| cell);
    }
}
