//! The [`Store`]: reads blocks by address and hash, verifies and caches them, and writes them to
//! their files.

mod write;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::cache::Cache;
use crate::meter;
use crate::{
    Address, BLOCK_SIZE, Batch, Block, BlockRef, Damage, Disk, EndMark, FileName, Flaw, Geometry,
    LedgerId, PruneFloor, TableKind, TableName,
};

/// The most blocks in one read or write call to the disk.
const STRIDE: usize = 256;
/// The most scattered blocks that one reader requests at once. More would queue on the device ahead
/// of the log's flushes.
const PARALLEL_READS: usize = 8;
/// How the cache is divided. Tables' leaf blocks get `1 / CACHE_PARTS` of it, and so do directory
/// blocks (those that point to other blocks). Log blocks get the rest.
const CACHE_PARTS: usize = 6;

/// Turns bytes from the disk into a block.
type Parse = fn(Bytes) -> Result<Block, Flaw>;

/// Somewhere other than the local disk that blocks can be read from, such as the archive.
pub trait BlockSource: Send + Sync {
    /// Returns, for each name, the block with exactly that address and hash. [`Flaw::Unreachable`]
    /// means that the source did not answer, and any other flaw that it has no intact copy.
    fn fetch(&self, names: &[BlockRef]) -> Vec<Result<Block, Flaw>>;

    /// Returns whatever self-consistent blocks the source has at these addresses. Their expected
    /// hashes need not be known yet, so a block and the Merkle tree above it can be fetched in one
    /// round trip.
    fn fetch_unverified(&self, _addresses: &[Address]) -> Vec<Block> {
        Vec::new()
    }
}

/// A handle to one replica's blocks. Clones share the disk and the caches.
#[derive(Clone)]
pub struct Store(Arc<Shared>, Option<Interrupt>, Hints);

/// When a handle tells the disk of reads before it makes them.
#[derive(Clone, Copy, PartialEq)]
enum Hints {
    /// Always, and the disk may fetch the neighboring blocks too.
    WithNeighbors,
    /// Only if that lets several reads run at once.
    ToOverlap,
}

/// A flag with which one thread stops another's reads of a [`BlockSource`]. Clones share the flag.
#[derive(Clone, Default)]
pub struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    /// Makes later reads of the source fail.
    pub fn raise(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    /// Whether the flag has been raised.
    pub fn is_raised(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// Where a disk's log files may still hold blocks of an *unknown log*: one that was found with no
/// usable superblock.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UnknownLog {
    /// A random number in the names of this log's set-aside files.
    pub id: u64,
    /// The indexes of the blocks.
    pub blocks: Range<u64>,
}

/// The extra state of a [read-through](Store::read_through) store.
struct Fallback {
    /// The source that is asked for blocks which the disk does not have intact.
    source: Arc<dyn BlockSource>,
    /// The ordinary store on the same disk. Its cache has blocks that are not on the disk yet.
    local: Store,
}

struct Shared {
    disk: Arc<dyn Disk>,
    fallback: Option<Fallback>,
    ledger: LedgerId,
    geometry: Geometry,
    /// The cache for log blocks. Each kind of block has its own cache. Log blocks are replaced
    /// within seconds, and table leaves even faster under a load of statements. In a shared cache,
    /// either would evict the few directory blocks that every reader needs.
    log: Cache,
    /// Its usual size, in blocks.
    log_cache_blocks: usize,
    leaves: Cache,
    /// The cache for blocks that point to other blocks: tables' Merkle trees, and segments' block
    /// lists.
    directories: Cache,
    /// The cache for index runs that have been merged at most once, filled as they are written.
    fresh_runs: Cache,
    written: AtomicU64,
    floor: Mutex<PruneFloor>,
    unknown_log: Mutex<UnknownLog>,
}

impl Store {
    /// Creates a store on `disk`, with caches of `cache_blocks` blocks in total.
    pub fn new(
        disk: Arc<dyn Disk>,
        ledger: LedgerId,
        geometry: Geometry,
        cache_blocks: usize,
    ) -> Self {
        Self::with_fallback(disk, None, ledger, geometry, cache_blocks)
    }

    /// Creates a store on the same disk, with caches of its own, that asks `source` for any
    /// requested block that the disk does not have intact. It does not write such blocks to the
    /// disk. Its reads may wait for the network, so it must not be used on the path of a payment.
    pub fn read_through(&self, source: Arc<dyn BlockSource>, cache_blocks: usize) -> Self {
        let fallback = Fallback {
            source,
            local: self.clone(),
        };
        Self::with_fallback(
            self.0.disk.clone(),
            Some(fallback),
            self.0.ledger,
            self.0.geometry,
            cache_blocks,
        )
    }

    /// Returns a handle to this [read-through](Self::read_through) store that stops asking the
    /// source once `interrupt` is raised, and reports [`Flaw::Unreachable`] instead. It caches every
    /// block that it fetches, so that an interrupted reader gets further the next time.
    pub fn interruptible(&self, interrupt: Interrupt) -> Self {
        Self(self.0.clone(), Some(interrupt), self.2)
    }

    /// Returns a handle for scans, such as statements, which between them come to want most blocks of
    /// a recent file. The disk may fetch the neighbors of the blocks that it reads.
    pub fn for_scans(&self) -> Self {
        Self(self.0.clone(), self.1.clone(), Hints::WithNeighbors)
    }

    /// Tells the disk of the blocks that are about to be read.
    fn hint(&self, names: &[BlockRef]) {
        if names.len() > 1 || self.2 == Hints::WithNeighbors {
            names.iter().for_each(|name| self.prefetch(name.address));
        }
    }

    fn is_interrupted(&self) -> bool {
        self.1.as_ref().is_some_and(Interrupt::is_raised)
    }

    fn fetch(&self, source: &dyn BlockSource, names: &[BlockRef]) -> Vec<Result<Block, Flaw>> {
        if self.is_interrupted() {
            return vec![Err(Flaw::Unreachable); names.len()];
        }
        let fetched = source.fetch(names);
        for block in fetched.iter().flatten().filter(|_| self.1.is_some()) {
            self.cache_for(block.address()).insert(block.detached());
        }
        fetched
    }

    /// Whether this store was made by [`read_through`](Self::read_through).
    pub fn is_read_through(&self) -> bool {
        self.0.fallback.is_some()
    }

    fn with_fallback(
        disk: Arc<dyn Disk>,
        fallback: Option<Fallback>,
        ledger: LedgerId,
        geometry: Geometry,
        cache_blocks: usize,
    ) -> Self {
        let part = cache_blocks / CACHE_PARTS;
        let shared = Shared {
            disk,
            fallback,
            ledger,
            geometry,
            log: Cache::new(cache_blocks - 2 * part),
            log_cache_blocks: cache_blocks - 2 * part,
            leaves: Cache::new(part),
            directories: Cache::new(part),
            fresh_runs: Cache::new(0),
            written: AtomicU64::new(0),
            floor: Mutex::default(),
            unknown_log: Mutex::default(),
        };
        Self(Arc::new(shared), None, Hints::ToOverlap)
    }

    /// A store on the same disk for a replica that has just learned its ledger ID. Its cache starts
    /// empty.
    pub fn for_ledger(&self, ledger: LedgerId, cache_blocks: usize) -> Self {
        let store = Self::new(self.0.disk.clone(), ledger, self.0.geometry, cache_blocks);
        store.set_unknown_log(self.unknown_log());
        store
    }

    /// Where the log's files may hold blocks that must be set aside before they are replaced.
    pub fn unknown_log(&self) -> UnknownLog {
        self.0.unknown_log.lock().clone()
    }

    /// Changes the [`unknown_log`](Self::unknown_log).
    pub fn set_unknown_log(&self, log: UnknownLog) {
        *self.0.unknown_log.lock() = log;
    }

    /// Sets how many bytes of the newest index runs are kept in memory.
    pub fn keep_fresh_runs(&self, bytes: usize) {
        self.0.fresh_runs.resize(bytes / BLOCK_SIZE);
    }

    /// Enlarges the cache, if it must, so that a log block stays there until this many more have been
    /// added. A store that has no cache gets none.
    pub fn keep_recent_log(&self, blocks: usize) {
        let usual = self.0.log_cache_blocks;
        // A cache drops half of its blocks at once.
        self.0.log.resize((2 * blocks).clamp(usual, 4 * usual));
    }

    /// Evicts the cached blocks of tables whose files have been removed. Otherwise those blocks
    /// would hold memory until the caches filled, which on a quiet replica takes hours.
    pub fn evict_tables(&self, removed: &BTreeSet<FileName>) {
        let is_removed =
            |block: &Block| removed.contains(&self.0.geometry.place(block.address()).0);
        self.0.leaves.evict_if(is_removed);
        self.0.directories.evict_if(is_removed);
    }

    /// Returns the underlying disk.
    pub fn disk(&self) -> &dyn Disk {
        &*self.0.disk
    }

    /// Returns another handle on the underlying disk.
    pub fn shared_disk(&self) -> Arc<dyn Disk> {
        self.0.disk.clone()
    }

    /// Returns the ledger ID that every block must carry.
    pub fn ledger(&self) -> LedgerId {
        self.0.ledger
    }

    /// Returns the cluster's geometry.
    pub fn geometry(&self) -> Geometry {
        self.0.geometry
    }

    /// The prune floor: where this disk's copy of the history begins.
    pub fn floor(&self) -> PruneFloor {
        *self.0.floor.lock()
    }

    /// Moves the [floor](Self::floor). It removes no files.
    pub fn set_floor(&self, floor: PruneFloor) {
        *self.0.floor.lock() = floor;
    }

    /// Returns the total size of the cached blocks, in bytes.
    pub fn cached_bytes(&self) -> u64 {
        let caches = [
            &self.0.log,
            &self.0.leaves,
            &self.0.directories,
            &self.0.fresh_runs,
        ];
        caches
            .iter()
            .map(|cache| (cache.blocks() * BLOCK_SIZE) as u64)
            .sum()
    }

    /// Returns how many bytes of log and table blocks have been submitted for writing since the
    /// store was created.
    pub fn written_bytes(&self) -> u64 {
        self.0.written.load(Ordering::Relaxed)
    }

    /// Reads one block, and keeps it in the cache.
    pub fn read(&self, name: BlockRef) -> Result<Block, Damage> {
        if let Some(block) = self.cached(name) {
            return Ok(block);
        }
        self.hint(&[name]);
        let block = self.read_prefetched(name)?;
        self.cache_for(name.address).insert(block.clone());
        Ok(block)
    }

    /// Like [`read`](Self::read), but keeps the block in the directory cache.
    pub(crate) fn read_directory(&self, name: BlockRef) -> Result<Block, Damage> {
        if let Some(block) = self.cached(name) {
            return Ok(block);
        }
        self.hint(&[name]);
        let block = self.read_prefetched(name)?;
        self.0.directories.insert(block.clone());
        Ok(block)
    }

    /// Reads non-adjacent blocks, several in parallel. Blocks that are read from the disk are not
    /// added to the store's caches, though the operating system may cache them.
    pub fn read_scattered(&self, names: &[BlockRef]) -> Result<Vec<Block>, Damage> {
        let mut blocks = Vec::with_capacity(names.len());
        let at_once = if self.is_read_through() {
            STRIDE
        } else {
            PARALLEL_READS
        };
        for names in names.chunks(at_once) {
            let found = self.read_each_with(names, |missing| {
                self.hint(missing);
                let buffered = missing
                    .iter()
                    .map(|&name| self.read_buffered(name))
                    .collect();
                fill_gaps(missing, buffered, |failed| self.check(failed))
            });
            for block in found {
                blocks.push(block?);
            }
        }
        Ok(blocks)
    }

    /// Starts reading a block that will soon be needed, perhaps before its hash is known.
    pub(crate) fn prefetch(&self, address: Address) {
        let (file, offset) = self.0.geometry.place(address);
        match self.2 {
            Hints::WithNeighbors => self.0.disk.prefetch_with_neighbors(file, offset),
            Hints::ToOverlap => self.0.disk.prefetch(file, offset),
        }
    }

    /// Starts reading some blocks that will soon be needed, perhaps before their hashes are known.
    ///
    /// A read-through store also fetches from the archive, in one request, all the blocks that are
    /// not on the disk. It waits for them and caches them unverified. That is safe because the
    /// cache is keyed by hash, so a wrong block is never returned.
    pub fn prefetch_all(&self, mut addresses: Vec<Address>) {
        let Some(Fallback { source, .. }) = &self.0.fallback else {
            return addresses
                .into_iter()
                .for_each(|address| self.prefetch(address));
        };
        if self.is_interrupted() {
            return;
        }
        addresses.sort_unstable();
        addresses.dedup();
        addresses.retain(|&address| self.survey_row(address, 1, Block::verify)[0].is_err());
        for block in source.fetch_unverified(&addresses) {
            self.cache_for(block.address()).insert(block.detached());
        }
    }

    /// Reads a block through the operating system's page cache, and from the device if that fails.
    /// Only a failed read of the device is reported as damage.
    fn read_prefetched(&self, name: BlockRef) -> Result<Block, Damage> {
        self.read_buffered(name)
            .map_or_else(|| self.check(&[name]).remove(0), Ok)
    }

    /// Reads through the page cache. Returns `None` unless the block has the expected hash.
    fn read_buffered(&self, name: BlockRef) -> Option<Block> {
        let (file, offset) = self.0.geometry.place(name.address);
        let buffered = self
            .verify(name.address, self.0.disk.read_buffered(file, offset)?)
            .ok()?;
        (buffered.hash() == name.hash).then_some(buffered)
    }

    /// Reads many blocks, merging adjacent reads, and returns a result for each. They are not added
    /// to the cache, so a scan does not evict other blocks.
    pub fn read_each(&self, names: &[BlockRef]) -> Vec<Result<Block, Damage>> {
        self.read_each_with(names, |missing| {
            fill_gaps(missing, self.read_back(missing), |rest| self.check(rest))
        })
    }

    /// The blocks that the page cache has kept since they were written, if they have the expected hashes.
    fn read_back(&self, names: &[BlockRef]) -> Vec<Option<Block>> {
        let mut found = Vec::with_capacity(names.len());
        let runs = names.chunk_by(|a, b| is_next(a.address, b.address));
        for run in runs.flat_map(|run| run.chunks(STRIDE)) {
            let (file, offset) = self.0.geometry.place(run[0].address);
            let bytes = matches!(file, FileName::Table(_))
                .then(|| self.0.disk.read_back(file, offset, run.len()));
            let bytes = bytes.flatten().unwrap_or_default();
            // The work is paced as if it had needed the device, since the cache may have lost the blocks.
            meter::count_read(bytes.len() / BLOCK_SIZE);
            found.extend(run.iter().enumerate().map(|(nth, &name)| {
                let block = bytes.get(nth * BLOCK_SIZE..(nth + 1) * BLOCK_SIZE)?;
                let block = self.verify(name.address, bytes.slice_ref(block)).ok()?;
                (block.hash() == name.hash).then_some(block)
            }));
        }
        found
    }

    fn read_each_with(
        &self,
        names: &[BlockRef],
        read_missing: impl FnOnce(&[BlockRef]) -> Vec<Result<Block, Damage>>,
    ) -> Vec<Result<Block, Damage>> {
        fill_gaps(
            names,
            names.iter().map(|&name| self.cached(name)).collect(),
            read_missing,
        )
    }

    /// Like [`read_each`](Self::read_each), but fails if any block is damaged.
    pub fn read_all(&self, names: &[BlockRef]) -> Result<Vec<Block>, Damage> {
        self.read_each(names).into_iter().collect()
    }

    /// Like [`read_scattered`](Self::read_scattered), but also caches the blocks, because other
    /// readers will want them soon.
    pub fn read_scattered_and_cache(&self, names: &[BlockRef]) -> Result<Vec<Block>, Damage> {
        let blocks = self.read_scattered(names)?;
        for block in blocks
            .iter()
            .filter(|block| self.cached(block.name()).is_none())
        {
            self.cache_for(block.address()).insert(block.detached());
        }
        Ok(blocks)
    }

    /// Reads consecutive log blocks. Returns the whole batches before the first damaged block, and
    /// that damage if there is any.
    pub fn read_batches(&self, names: &[BlockRef]) -> (Vec<Batch>, Option<Damage>) {
        let found = self.read_each(names);
        let damage = found.iter().find_map(|block| block.as_ref().err().copied());
        (
            Batch::split(found.into_iter().map_while(Result::ok)),
            damage,
        )
    }

    /// Reads and verifies blocks from the device, bypassing the caches. A read-through store asks
    /// its source for any block that is not intact on the device.
    pub fn check(&self, names: &[BlockRef]) -> Vec<Result<Block, Damage>> {
        let mut results = Vec::with_capacity(names.len());
        for run in names.chunk_by(|a, b| is_next(a.address, b.address)) {
            results.extend(run.iter().zip(self.survey(run[0].address, run.len())).map(
                |(&name, found)| {
                    let right = found.and_then(|block| {
                        if block.name() == name {
                            Ok(block)
                        } else {
                            Err(Flaw::Stale)
                        }
                    });
                    right.map_err(|flaw| Damage { block: name, flaw })
                },
            ));
        }
        match &self.0.fallback {
            Some(Fallback { source, .. }) => fill_gaps(
                names,
                results.into_iter().map(Result::ok).collect(),
                |missing| {
                    let fetched = self.fetch(&**source, missing).into_iter().zip(missing);
                    fetched
                        .map(|(found, &block)| found.map_err(|flaw| Damage { block, flaw }))
                        .collect()
                },
            ),
            None => results,
        }
    }

    /// Like [`check`](Self::check), but also flushes the blocks' files, because a killed process
    /// may have written them without flushing. A block whose file cannot be flushed is reported as
    /// unreadable.
    pub fn check_durable(&self, names: &[BlockRef]) -> Vec<Result<Block, Damage>> {
        let mut results = self.check(names);
        let mut flushed = None;
        for (result, &block) in results
            .iter_mut()
            .zip(names)
            .filter(|(result, _)| result.is_ok())
        {
            let file = self.0.geometry.place(block.address).0;
            flushed.take_if(|&mut (other, _)| other != file);
            if !flushed
                .get_or_insert_with(|| (file, self.0.disk.flush(file).is_ok()))
                .1
            {
                *result = Err(Damage {
                    block,
                    flaw: Flaw::Unreadable,
                });
            }
        }
        results
    }

    /// Reads `count` blocks from `first` on, without expected hashes. Each returned block is valid
    /// and has the right address, but may be stale.
    pub fn survey(&self, first: Address, count: usize) -> Vec<Result<Block, Flaw>> {
        self.survey_with(first, count, Block::verify)
    }

    /// Like [`survey`](Self::survey), but returns [`EndMark`]s as blocks, and not as absent.
    pub fn survey_with_marks(&self, first: Address, count: usize) -> Vec<Result<Block, Flaw>> {
        self.survey_with(first, count, Block::verify_block_or_mark)
    }

    fn survey_with(&self, first: Address, count: usize, parse: Parse) -> Vec<Result<Block, Flaw>> {
        let mut found = Vec::with_capacity(count);
        while found.len() < count {
            let address = first.at(first.index().saturating_add(found.len() as u64));
            let stride = (count - found.len()).min(self.stride_from(address));
            let mut row = self.survey_row(address, stride, parse);
            // Read absent blocks a second time: a misdirected read may have returned zeros, or hit
            // the end of a file.
            if row.iter().any(|block| matches!(block, Err(Flaw::Absent))) {
                let again = self.survey_row(address, stride, parse);
                for (first, second) in row.iter_mut().zip(again) {
                    if matches!(first, Err(Flaw::Absent)) {
                        *first = second;
                    }
                }
            }
            found.extend(row);
        }
        found
    }

    /// Like [`survey`](Self::survey), for blocks that are all in one file. It does not read absent
    /// blocks a second time.
    fn survey_row(&self, first: Address, count: usize, parse: Parse) -> Vec<Result<Block, Flaw>> {
        let (file, offset) = self.0.geometry.place(first);
        meter::count_read(count);
        let bytes = self.0.disk.read(file, offset, count);
        let nth_block = |nth: usize| {
            let address = first.at(first.index().saturating_add(nth as u64));
            let block = bytes
                .as_ref()
                .map_err(|_| Flaw::Unreadable)
                .and_then(|bytes| {
                    let span = nth * BLOCK_SIZE..(nth + 1) * BLOCK_SIZE;
                    let bytes = bytes.slice_ref(bytes.get(span).ok_or(Flaw::Absent)?);
                    self.expect_at(address, parse(bytes)?)
                });
            match block {
                Ok(_) | Err(Flaw::Absent) => block,
                // Read this block again by itself. The failure may have been transient, or caused
                // by a neighbouring block.
                Err(_) => {
                    let bytes = self.0.disk.read(file, offset + nth as u64, 1);
                    self.expect_at(address, parse(bytes.map_err(|_| Flaw::Unreadable)?)?)
                }
            }
        };
        (0..count).map(nth_block).collect()
    }

    /// Returns the raw, unverified bytes at an address, for splicing, or `None` if the read fails.
    /// A short read is padded with zeros.
    pub fn raw_block(&self, address: Address) -> Option<Bytes> {
        let (file, offset) = self.0.geometry.place(address);
        Some(padded(&self.0.disk.read(file, offset, 1).ok()?))
    }

    /// Returns the raw bytes of log block `index` and of the `reach` blocks before it, with their
    /// indexes. At most `most` blocks are returned, starting from the earliest. Blocks that cannot
    /// be read are left out. If the overflow area has other bytes for a block, they are returned too.
    pub fn raw_blocks_through(
        &self,
        index: u64,
        reach: u64,
        most: u64,
    ) -> impl Iterator<Item = (u64, Bytes)> {
        let mut next = index.saturating_sub(reach);
        let mut found = Vec::new();
        let end = index.saturating_add(1).min(next.saturating_add(most));
        while next < end {
            let (file, offset) = self.0.geometry.place(Address::Log(next));
            let stride = (end - next).min(self.stride_from(Address::Log(next)) as u64);
            let row = self.0.disk.read(file, offset, stride as usize).ok();
            found.extend((0..stride).filter_map(|nth| {
                let copy = match &row {
                    Some(row) => padded(row.get(nth as usize * BLOCK_SIZE..).unwrap_or_default()),
                    // Read the blocks one at a time, so that one unreadable sector does not hide
                    // its neighbours.
                    None => self.raw_block(Address::Log(next + nth))?,
                };
                // A peer of an earlier release would take an end mark for a copy of the block.
                let copy = if EndMark::is_in(&copy) {
                    padded(&[])
                } else {
                    copy
                };
                Some((next + nth, copy))
            }));
            for index in next..next + stride {
                let overflowed = self.raw_overflow(index).map(|copy| (index, copy));
                found.extend(overflowed.filter(|it| !found.contains(it)));
            }
            next += stride;
        }
        found.into_iter()
    }

    /// Returns the block if it is in any of the caches. It never reads the disk.
    pub fn cached(&self, name: BlockRef) -> Option<Block> {
        let fresh = || {
            self.is_in_short_run(name.address)
                .then(|| self.0.fresh_runs.get(name.hash))?
        };
        let found = match name.address {
            Address::Log(_) => self.0.log.get(name.hash),
            Address::Table(..) => self
                .0
                .directories
                .get(name.hash)
                .or_else(|| self.0.leaves.get(name.hash))
                .or_else(fresh),
        };
        found
            .filter(|block| block.name() == name)
            .or_else(|| self.0.fallback.as_ref()?.local.cached(name))
    }

    /// Returns the cache for an ordinary block, as opposed to a directory block.
    fn cache_for(&self, address: Address) -> &Cache {
        match address {
            Address::Log(_) => &self.0.log,
            Address::Table(..) => &self.0.leaves,
        }
    }

    /// Returns whether the block is in an index run that has been merged at most once. Such runs
    /// hold the recent IDs, which are the likeliest to be looked up.
    fn is_in_short_run(&self, address: Address) -> bool {
        let Address::Table(
            TableName {
                kind: TableKind::Run | TableKind::Keys,
                first,
                end,
            },
            _,
        ) = address
        else {
            return false;
        };
        end.saturating_sub(first) <= self.0.geometry.merge_width.into()
    }

    /// Makes a block readable from the cache before it has reached the disk. It is not evicted
    /// until [`unpin`](Self::unpin).
    pub fn pin(&self, block: &Block) {
        self.cache_for(block.address()).pin(block.clone());
    }

    /// Makes a block an ordinary cache entry, whether or not it was pinned.
    pub fn unpin(&self, block: &Block) {
        self.cache_for(block.address()).unpin(block);
    }

    fn verify(&self, address: Address, bytes: Bytes) -> Result<Block, Flaw> {
        self.expect_at(address, Block::verify(bytes)?)
    }

    fn expect_at(&self, address: Address, block: Block) -> Result<Block, Flaw> {
        if block.ledger() != self.0.ledger {
            Err(Flaw::Foreign)
        } else if block.address() != address {
            Err(Flaw::Misplaced)
        } else {
            Ok(block)
        }
    }

    /// Returns how many blocks from `address` on can be covered by one disk call, which has at most
    /// [`STRIDE`] blocks and cannot cross into the next file.
    pub(crate) fn stride_from(&self, address: Address) -> usize {
        let log_file = u64::from(self.0.geometry.log_file_blocks);
        match address {
            Address::Log(index) => STRIDE.min((log_file - index % log_file) as usize),
            Address::Table(..) => STRIDE,
        }
    }
}

/// Returns a result for each name: the block in `found` if there is one, and otherwise the result
/// of `read_missing`.
fn fill_gaps(
    names: &[BlockRef],
    found: Vec<Option<Block>>,
    read_missing: impl FnOnce(&[BlockRef]) -> Vec<Result<Block, Damage>>,
) -> Vec<Result<Block, Damage>> {
    let missing: Vec<BlockRef> = names
        .iter()
        .zip(&found)
        .filter(|(_, block)| block.is_none())
        .map(|(&name, _)| name)
        .collect();
    let mut read = read_missing(&missing).into_iter();
    found
        .into_iter()
        .filter_map(|block| block.map(Ok).or_else(|| read.next()))
        .collect()
}

/// Returns the first block of `bytes`, padded with zeros if it is short.
fn padded(bytes: &[u8]) -> Bytes {
    let mut block = bytes[..bytes.len().min(BLOCK_SIZE)].to_vec();
    block.resize(BLOCK_SIZE, 0);
    block.into()
}

/// Returns whether `second` directly follows `first` in the same log or table.
pub(crate) fn is_next(first: Address, second: Address) -> bool {
    first
        .index()
        .checked_add(1)
        .is_some_and(|next| first.at(next) == second)
}
