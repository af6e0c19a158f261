//! The hash of each block of the kept log, derived from its head alone.
//!
//! The chain of parent hashes is followed back from the head until it meets a checkpoint. That
//! checkpoint's segment indexes have all the earlier hashes, and are read only when one is needed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use mendlog_archive::part_blocks;
use mendlog_base::{Hash, Head, Roster};
use mendlog_state::{Checkpoint, Epoch, Manifest, SegmentIndex};
use mendlog_store::{Damage, LogBlock, MemoryDisk, Store};
use parking_lot::Mutex;

use crate::pool::{Copies, Pool};
use crate::read_disk::DiskReader;
use crate::read_store::Prefix;
use crate::sources::{CheckError, KeptLog, Sources};

/// How many parts of the log are read at once while following it (128 MiB).
pub(crate) const WINDOW_PARTS: u64 = 32;
/// The size of the cache of table blocks (64 MiB).
const CACHE_BLOCKS: usize = 16_384;
/// How many segments' hashes are kept in memory (100 MiB).
const CACHED_SEGMENTS: usize = 512;

/// Whether a block is in the kept log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    Kept,
    NotKept,
    /// The kept log's own hash at that index cannot be read.
    Unknown,
}

/// The hashes of consecutive blocks, newest first, as far as they are known.
type Hashes = Vec<Option<Hash>>;

/// The kept log.
pub(crate) struct Kept {
    pub head: Head,
    pool: Arc<Pool>,
    /// Reads tables by hash from any source.
    tables: Store,
    /// The hashes after `base`.
    tail: Hashes,
    holes: Vec<Range<u64>>,
    /// The newest checkpoint on the log whose manifest can be read.
    base: Option<Manifest>,
    /// The hashes of some of the segments in `base`, by where each ends.
    history: Mutex<BTreeMap<u64, Arc<Hashes>>>,
}

impl Kept {
    /// Opens the sources, and follows the log back to a checkpoint or to its start.
    pub fn follow(sources: &Sources, log: &KeptLog) -> Result<Self, CheckError> {
        Self::follow_and(sources, log, |_| {})
    }

    /// Like [`follow`](Self::follow), but calls `visit` with each block that it passes.
    pub fn follow_and(
        sources: &Sources,
        log: &KeptLog,
        mut visit: impl FnMut(&LogBlock),
    ) -> Result<Self, CheckError> {
        let pool = Arc::new(Pool::open(sources, log)?);
        let no_disk = Arc::new(MemoryDisk::default());
        let tables = Store::new(no_disk, sources.ledger, sources.geometry, 0);
        let mut kept = Self {
            head: log.head,
            tables: tables.read_through(pool.clone(), CACHE_BLOCKS),
            pool: pool.clone(),
            tail: Vec::new(),
            holes: Vec::new(),
            base: None,
            history: Mutex::default(),
        };
        let checkpoints = pool.checkpoints();
        let mut copies = Copies::new(&pool, 0..0);
        let mut expected = Some(log.head.hash);
        for index in (0..log.head.blocks).rev() {
            if let Some(candidates) = checkpoints.get(&(index + 1)) {
                kept.base = kept.manifest_among(candidates, expected)?;
                if kept.base.is_some() {
                    break;
                }
            }
            if !copies.indexes.contains(&index) {
                let floor = checkpoints.range(..=index).next_back();
                copies = Copies::new(&pool, kept.window(floor.map_or(0, |it| *it.0), index));
            }
            // Nothing names the block before a hole. The hole is on the list, which says so.
            if expected.is_none() {
                expected = copies.undisputed(index)?;
            }
            kept.tail.push(expected);
            let block = expected.map(|it| copies.get(index, it)).transpose()?;
            expected = block
                .flatten()
                .inspect(&mut visit)
                .map(|it| it.block().parent());
            if expected.is_none() {
                match kept.holes.last_mut() {
                    Some(hole) if hole.start == index + 1 => hole.start = index,
                    _ => kept.holes.push(index..index + 1),
                }
            }
        }
        Ok(kept)
    }

    /// The checkpoint to which the log was followed.
    pub fn base(&self) -> Option<&Manifest> {
        self.base.as_ref()
    }

    /// The ranges of blocks through which the log could not be followed.
    pub fn holes(&self) -> &[Range<u64>] {
        &self.holes
    }

    /// The disks, beginning with those of [`Sources::disks`].
    pub fn disks(&self) -> impl Iterator<Item = &DiskReader> {
        self.pool.disks.iter().map(|(_, disk)| disk)
    }

    /// Every incarnation in every store.
    pub fn prefixes(&self) -> &[Prefix] {
        &self.pool.prefixes
    }

    /// Compares the log of `blocks` blocks that ends with `hash`. If that block is kept, so are all
    /// the blocks before it.
    pub fn compare(&self, blocks: u64, hash: Hash) -> Result<Verdict, CheckError> {
        if blocks > self.head.blocks {
            return Ok(Verdict::NotKept);
        }
        let Some(index) = blocks.checked_sub(1) else {
            return Ok(Verdict::Kept);
        };
        Ok(match self.hash(index)? {
            Some(own) if own == hash => Verdict::Kept,
            Some(_) => Verdict::NotKept,
            None => Verdict::Unknown,
        })
    }

    /// Whether [`compare`](Self::compare) shows that log to be kept.
    pub fn has(&self, blocks: u64, hash: Hash) -> Result<bool, CheckError> {
        Ok(self.compare(blocks, hash)? == Verdict::Kept)
    }

    /// Whether one of the log's base checkpoints has a manifest with this root hash.
    pub fn has_base(&self, root: Hash) -> bool {
        let mut epochs = self.base.iter().flat_map(|it| &it.epochs);
        epochs.any(|it| it.base.manifest.root == root)
    }

    /// Reads the log's block at `index`, if any source has it.
    pub fn block(&self, index: u64) -> Result<Option<LogBlock>, CheckError> {
        match self.hash(index)? {
            Some(hash) => Copies::new(&self.pool, index..index + 1).get(index, hash),
            None => Ok(None),
        }
    }

    /// The segments of an epoch of any log, or none if no source has its table.
    pub fn segments(&self, epoch: &Epoch) -> Result<Vec<SegmentIndex>, CheckError> {
        let segments = self.unless_damaged(epoch.segments(&self.tables))?;
        Ok(segments.unwrap_or_default())
    }

    /// The manifest of a checkpoint of any log, if some source has it.
    pub fn manifest(&self, checkpoint: Checkpoint) -> Result<Option<Manifest>, CheckError> {
        self.unless_damaged(Manifest::read_listing(&self.tables, checkpoint))
    }

    /// The roster in a checkpoint of any log, if it has one and some source has its snapshot.
    pub fn roster(&self, manifest: &Manifest) -> Result<Option<Roster>, CheckError> {
        Ok(self
            .unless_damaged(manifest.roster(&self.tables))?
            .flatten())
    }

    /// The manifest of the candidate that ends with `expected`, or below a hole, of the only one.
    fn manifest_among(
        &self,
        candidates: &[Checkpoint],
        expected: Option<Hash>,
    ) -> Result<Option<Manifest>, CheckError> {
        for &candidate in candidates {
            let fits = expected.map_or(candidates.len() == 1, |it| it == candidate.head.hash);
            if fits && let Some(manifest) = self.manifest(candidate)? {
                return Ok(Some(manifest));
            }
        }
        Ok(None)
    }

    /// The hash of the block at `index`, unless the log is shorter or that hash cannot be read.
    fn hash(&self, index: u64) -> Result<Option<Hash>, CheckError> {
        if index >= self.head.blocks {
            return Ok(None);
        }
        let within = |end: u64, hashes: &Hashes| hashes.get((end - 1 - index) as usize).copied();
        if let Some(hash) = within(self.head.blocks, &self.tail) {
            return Ok(hash);
        }
        let cached = |history: &BTreeMap<u64, Arc<Hashes>>| {
            let (&end, hashes) = history.range(index + 1..).next()?;
            within(end, hashes)
        };
        if let Some(hash) = cached(&self.history.lock()) {
            return Ok(hash);
        }
        let Some(base) = &self.base else {
            return Ok(None);
        };
        let nth = base.epochs.partition_point(|it| it.end.blocks <= index);
        let epoch = base.epochs.get(nth);
        let segments = match epoch {
            Some(epoch) if epoch.end.blocks == index + 1 => return Ok(Some(epoch.end.hash)),
            Some(epoch) => &self.segments(epoch)?,
            None => &base.segments,
        };
        let (end, hashes) = match (segments.iter().find(|it| index < it.end.blocks), epoch) {
            (Some(it), _) if it.end.blocks == index + 1 => return Ok(Some(it.end.hash)),
            (Some(segment), _) => (segment.end, self.segment_hashes(segment)?),
            (None, Some(epoch)) => (epoch.end, self.walk(epoch.start, epoch.end)?),
            (None, None) => return Ok(None),
        };
        let mut history = self.history.lock();
        if history.len() >= CACHED_SEGMENTS {
            history.clear();
        }
        history.insert(end.blocks, Arc::new(hashes));
        Ok(cached(&history).flatten())
    }

    fn segment_hashes(&self, segment: &SegmentIndex) -> Result<Hashes, CheckError> {
        let names = segment.log_blocks(&self.tables, segment.start.blocks..segment.end.blocks);
        match self.unless_damaged(names)? {
            Some(names) => Ok(names.iter().rev().map(|it| Some(it.hash)).collect()),
            None => self.walk(segment.start, segment.end),
        }
    }

    /// Takes the hashes between two heads from the log itself, because their index is lost.
    fn walk(&self, start: Head, end: Head) -> Result<Hashes, CheckError> {
        let mut hashes = Vec::new();
        let mut copies = Copies::new(&self.pool, 0..0);
        let mut expected = Some(end.hash);
        for index in (start.blocks..end.blocks).rev() {
            hashes.push(expected);
            let Some(hash) = expected else { continue };
            if !copies.indexes.contains(&index) {
                copies = Copies::new(&self.pool, self.window(start.blocks, index));
            }
            expected = copies.get(index, hash)?.map(|it| it.block().parent());
        }
        Ok(hashes)
    }

    /// The blocks to read at once on the way back from `index` to `floor`.
    fn window(&self, floor: u64, index: u64) -> Range<u64> {
        let size = WINDOW_PARTS * part_blocks(self.tables.geometry());
        floor.max(index / size * size)..index + 1
    }

    fn unless_damaged<T>(&self, read: Result<T, Damage>) -> Result<Option<T>, CheckError> {
        self.pool.expect_no_outage()?;
        Ok(read.ok())
    }
}
