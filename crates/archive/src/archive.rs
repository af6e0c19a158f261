//! Reads and writes the objects of one incarnation (one restored or recovered copy of a ledger) in
//! one bucket. Blocks and epoch markers are written under the incarnation's own key prefix. They
//! are read from that prefix, and from the prefixes of the incarnations that it descends from.
//!
//! Replicas upload without coordination, so objects may overlap. A reader tries each object that
//! covers a block until one gives the expected hash.

mod audit;
mod epochs;
mod inventory;
mod lineage;
mod loss_notes;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use mendlog_base::{Level, View};
use mendlog_store::{Address, BLOCK_SIZE, Block, BlockRef, Geometry, LedgerId, LogBlock, packed};
use parking_lot::Mutex;

pub use audit::ListedLog;
pub use epochs::ListedEpochMarker;
pub use inventory::Stock;

use crate::bucket::{list_all, list_keys};
use crate::key::Prefix;
use crate::metadata::MetadataError;
use crate::{Bucket, BucketError, Identity, Object, Outage, OutageCause, PutMode, Task};

/// The most keys to keep in cached listings. This many take about 10 MB. Once the cache has
/// exceeded the limit, the next new listing empties it.
const CACHED_KEYS: usize = 50_000;

/// How many requests to the bucket one read may have in flight at once.
const CONCURRENT_READS: usize = 32;

/// The most unreadable objects that are remembered until they are reported.
const REMEMBERED_UNREADABLE: usize = 1000;

/// Why a block could not be read from the archive.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Miss {
    /// The bucket is answering and belongs to this ledger, and it has no intact copy of the block.
    #[error("the archive has no intact copy")]
    Missing,
    /// The bucket could not be used, or an object that covers the block cannot be read. So it is
    /// not known whether the bucket has a copy.
    #[error(transparent)]
    Unavailable(#[from] Outage),
}

/// A handle on one incarnation's objects in one bucket. Clones share a cache of listings.
#[derive(Clone)]
pub struct Archive {
    bucket: Arc<dyn Bucket>,
    prefix: Prefix,
    geometry: Geometry,
    /// Whether to trust the bucket's "not found" answers even if its identity object is lost. See
    /// [`Self::tolerating_lost_identity`].
    tolerates_lost_identity: bool,
    cache: Arc<Mutex<Cache>>,
}

#[derive(Default)]
struct Cache {
    /// The objects in each directory that has been listed, by directory.
    listings: BTreeMap<String, Arc<[Object]>>,
    keys: usize,
    /// This incarnation and its ancestors, newest first. It is set once all their origin objects
    /// have been read.
    ancestry: Option<Vec<Ancestor>>,
    /// The other incarnations in the bucket, newest first, as of the last listing.
    others: Vec<Prefix>,
    /// The objects that could not be read, by key. See [`Archive::take_unreadable`].
    unreadable: BTreeMap<String, (Address, Outage)>,
}

/// An incarnation whose log is the same as this incarnation's for the first `shared_blocks` blocks.
/// The first item in a list of ancestors is this incarnation itself, with `shared_blocks` set to
/// `u64::MAX`.
#[derive(Clone, Copy)]
struct Ancestor {
    prefix: Prefix,
    shared_blocks: u64,
}

/// Whether a cached listing may be used, or the bucket must be listed again.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Listing {
    Cached,
    Fresh,
}

impl Archive {
    /// Makes a handle. It does not call the bucket.
    pub fn new(
        bucket: Arc<dyn Bucket>,
        ledger: LedgerId,
        incarnation: u64,
        geometry: Geometry,
    ) -> Self {
        Self {
            bucket,
            prefix: Prefix {
                ledger,
                incarnation,
            },
            geometry,
            tolerates_lost_identity: false,
            cache: Arc::default(),
        }
    }

    /// Makes this handle trust the bucket's "not found" answers even if its identity object is
    /// damaged, or is missing while the bucket still lists this ledger's incarnations. Normally the
    /// identity object is what proves that the right bucket is answering.
    ///
    /// This is for restores. A running replica would rewrite a lost identity object, but a restore
    /// that only reads cannot.
    pub fn tolerating_lost_identity(self) -> Self {
        Self {
            tolerates_lost_identity: true,
            ..self
        }
    }

    /// A handle on another incarnation of the same ledger, in the same bucket.
    pub fn for_incarnation(&self, incarnation: u64) -> Self {
        Self::new(
            self.bucket.clone(),
            self.prefix.ledger,
            incarnation,
            self.geometry,
        )
    }

    /// The key prefix of this incarnation's objects.
    pub(crate) fn prefix(&self) -> Prefix {
        self.prefix
    }

    /// The bucket that this handle reads and writes.
    pub fn bucket(&self) -> &dyn Bucket {
        &*self.bucket
    }

    /// Another handle on that bucket.
    pub fn shared_bucket(&self) -> Arc<dyn Bucket> {
        self.bucket.clone()
    }

    /// The size of a *part*, in blocks. Parts are aligned ranges of blocks, and no object spans two
    /// of them.
    pub fn part_blocks(&self) -> u64 {
        crate::part_blocks(self.geometry)
    }

    /// Drops all cached listings, because the bucket has been emptied or replaced.
    pub fn clear_cache(&self) {
        *self.cache.lock() = Cache::default();
    }

    /// The objects that reads by hash have found unreadable since the last call, by key. Each
    /// comes with a block that was wanted from it.
    ///
    /// This does not block. If a read holds the lock, the objects are left for a later call.
    pub fn take_unreadable(&self) -> BTreeMap<String, (Address, Outage)> {
        let cache = self.cache.try_lock();
        cache.map_or_else(BTreeMap::new, |mut it| std::mem::take(&mut it.unreadable))
    }

    /// Whether one of this incarnation's own log objects ends with a block that was written in a
    /// view later than `view`.
    pub fn has_log_after(&self, view: View) -> Result<bool, Outage> {
        for object in self.log_objects(self.prefix, 0) {
            let object = object?;
            let last = self.get_blocks(&object, object.blocks.end - 1..object.blocks.end)?;
            let mut last = last.into_iter().filter_map(LogBlock::parse);
            if last.any(|block| block.stamp().view > view) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Uploads consecutive blocks of one part as one object. If an object with the same key already
    /// exists, it is left alone.
    ///
    /// The last block is then read back, in case the bucket acknowledged the upload but dropped it.
    /// If that block is wrong, the upload is repeated with
    /// [`put_and_verify`](Self::put_and_verify).
    pub fn put_blocks(&self, blocks: &[Block]) -> Result<(), Outage> {
        let object = self.put(blocks, false, PutMode::Create)?;
        let last = &blocks[blocks.len() - 1..];
        if self.holds(&object, last)? {
            Ok(())
        } else {
            self.put_and_verify(blocks)
        }
    }

    /// Like [`put_blocks`](Self::put_blocks), but reads every block back. If a damaged object
    /// already has the same key, it is overwritten.
    pub fn put_and_verify(&self, blocks: &[Block]) -> Result<(), Outage> {
        self.verify_put(&self.put(blocks, false, PutMode::Create)?, blocks)
    }

    /// Uploads log blocks of a ledger that has reached `level`, and does not read them back. They are
    /// packed if they are mostly padding.
    pub fn put_log(&self, blocks: &[Block], level: Level) -> Result<Object, Outage> {
        self.put(
            blocks,
            crate::object::should_pack(blocks, level),
            PutMode::Create,
        )
    }

    /// Reads back an object that has just been put with these blocks, and replaces it if it is damaged.
    pub fn verify_put(&self, object: &Object, blocks: &[Block]) -> Result<(), Outage> {
        if self.holds(object, blocks)? {
            return Ok(());
        }
        self.put(blocks, object.is_packed(), PutMode::Overwrite)?;
        if self.holds(object, blocks)? {
            return Ok(());
        }
        Err(Outage::new(
            OutageCause::Unreliable,
            "an object that it accepted cannot be read back",
        ))
    }

    /// Uploads consecutive blocks of one part as one object, without reading them back. It is not
    /// an error if the object already exists.
    fn put(&self, blocks: &[Block], is_packed: bool, mode: PutMode) -> Result<Object, Outage> {
        let first = blocks[0].address();
        assert!(first.index() % self.part_blocks() + blocks.len() as u64 <= self.part_blocks());
        assert!(
            blocks
                .windows(2)
                .all(|pair| pair[1].parent() == pair[0].hash())
        );
        let object = Object::of(
            &self.prefix.directory(self.geometry, first),
            blocks,
            is_packed,
        );
        let bytes = match is_packed {
            true => packed::pack(blocks),
            false => Vec::from_iter(blocks.iter().map(|it| &it.bytes()[..])).concat(),
        };
        match self.bucket.put(&object.key, bytes.into(), mode) {
            Err(BucketError::Unavailable(outage)) => Err(outage),
            _ => Ok(object),
        }
    }

    /// Whether each of these consecutive blocks is intact at its offset in `object`. The object's
    /// other blocks are not checked.
    fn holds(&self, object: &Object, blocks: &[Block]) -> Result<bool, Outage> {
        let first = blocks[0].address().index();
        let found = self.readable_blocks(object, first..first + blocks.len() as u64)?;
        Ok(found
            .iter()
            .map(Block::name)
            .eq(blocks.iter().map(Block::name)))
    }

    /// Reads blocks by address and hash, from whichever incarnation uploaded them. A run of
    /// consecutive blocks costs one ranged read for each object that holds some of them, plus one
    /// listing if the directory's listing is not cached.
    pub fn read(&self, names: &[BlockRef]) -> Vec<Result<Block, Miss>> {
        let mut results = Vec::with_capacity(names.len());
        let mut outage = None;
        for run in names.chunk_by(|a, b| self.are_neighbors(a.address, b.address)) {
            let mut found = vec![None; run.len()];
            // After one outage, make no more calls. Each further call to a bucket that is down
            // could cost another timeout.
            if outage.is_none() {
                outage = self.search(run, &mut found).err();
            }
            let miss = outage.clone().map_or(Miss::Missing, Miss::Unavailable);
            outage.take_if(|it| it.cause == OutageCause::Unreadable);
            results.extend(
                found
                    .into_iter()
                    .map(|block| block.ok_or_else(|| miss.clone())),
            );
        }
        results
    }

    /// Reads self-consistent blocks at these addresses, without comparing them with expected
    /// hashes. Each run of consecutive blocks is read from only the first object that covers any of
    /// it, so some blocks may be left out. This is for prefetching, so errors are ignored: the
    /// caller will later [`read`](Self::read) the blocks by hash.
    pub fn read_unverified(&self, addresses: &[Address]) -> Vec<Block> {
        let mut found = Vec::new();
        let others = self.cache.lock().others.clone();
        for run in addresses.chunk_by(|&a, &b| self.are_neighbors(a, b)) {
            let wanted = run[0].index()..run[0].index() + run.len() as u64;
            let covered = |object: &Object| {
                object.blocks.start.max(wanted.start)..object.blocks.end.min(wanted.end)
            };
            for prefix in [self.prefix].iter().chain(&others) {
                let Ok(objects) = self.objects(*prefix, run[0], Listing::Cached) else {
                    return found;
                };
                let Some(object) = objects.iter().find(|object| !covered(object).is_empty()) else {
                    continue;
                };
                let Ok(blocks) = self.get_blocks(object, covered(object)) else {
                    return found;
                };
                found.extend(blocks);
                break;
            }
        }
        found
    }

    /// The bytes that this bucket has in the places of these log blocks, which a [`read`](Self::read)
    /// has just failed to find, each with its index. They are unverified, and good only for splicing.
    pub fn damaged_copies(&self, names: &[BlockRef]) -> Result<Vec<(u64, Bytes)>, Outage> {
        let mut copies = Vec::new();
        let others = self.cache.lock().others.clone();
        for run in names.chunk_by(|a, b| self.are_neighbors(a.address, b.address)) {
            let Address::Log(start) = run[0].address else {
                continue;
            };
            for &prefix in [self.prefix].iter().chain(&others) {
                let objects = self.objects(prefix, run[0].address, Listing::Cached)?;
                for object in objects.iter() {
                    let end = object.blocks.end.min(start + run.len() as u64);
                    let covered = object.blocks.start.max(start)..end;
                    if !covered.is_empty() {
                        let bytes = self.get_bytes(object, covered.clone())?;
                        let chunks = bytes.chunks_exact(BLOCK_SIZE);
                        copies.extend(covered.zip(chunks.map(|it| bytes.slice_ref(it))));
                    }
                }
            }
        }
        Ok(copies)
    }

    /// Divides sorted `items` between up to [`CONCURRENT_READS`] concurrent calls of `read`,
    /// keeping consecutive blocks together. Returns the results in order.
    pub(crate) fn concurrently<T: Sync, R: Send>(
        &self,
        items: &[T],
        address: impl Fn(&T) -> Address,
        read: impl Fn(&[T]) -> Vec<R> + Sync,
    ) -> Vec<R> {
        let runs: Vec<&[T]> = items
            .chunk_by(|a, b| self.are_neighbors(address(a), address(b)))
            .collect();
        if runs.len() <= 1 {
            return read(items);
        }
        let shares = runs.chunks(runs.len().div_ceil(CONCURRENT_READS));
        let mut results: Vec<Vec<R>> = shares.clone().map(|_| Vec::new()).collect();
        let mut rest = items;
        let mut tasks: Vec<Task> = Vec::new();
        for (share, result) in shares.zip(&mut results) {
            let share = rest
                .split_off(..share.iter().map(|run| run.len()).sum())
                .expect("the runs add up");
            let read = &read;
            tasks.push(Box::new(move || *result = read(share)));
        }
        self.bucket.run_concurrently(tasks);
        results.into_iter().flatten().collect()
    }

    /// Searches every incarnation for the blocks in `run`, and stores those that it finds in
    /// `found`. `Ok` means that the search was complete, so any block still missing is not in the
    /// bucket.
    fn search(&self, run: &[BlockRef], found: &mut [Option<Block>]) -> Result<(), Outage> {
        let mut unreadable = BTreeMap::new();
        for listing in [Listing::Cached, Listing::Fresh] {
            if listing == Listing::Fresh {
                self.list_others()?;
            }
            let others = self.cache.lock().others.clone();
            for prefix in [self.prefix].into_iter().chain(others) {
                let objects = self.objects(prefix, run[0].address, listing)?;
                self.read_from(&objects, run, found, &mut unreadable)?;
                if found.iter().all(Option::is_some) {
                    return Ok(());
                }
            }
        }
        if let Some((_, outage)) = unreadable.pop_first() {
            return Err(outage);
        }
        // Before reporting blocks as missing, check that this is really the ledger's bucket. An
        // unmounted directory or a misrouted request also says "not found".
        self.check_identity()
    }

    /// Fails unless the bucket can be shown to belong to this ledger.
    fn check_identity(&self) -> Result<(), Outage> {
        match Identity::read(self.bucket()) {
            Err(MetadataError::Damaged) if self.tolerates_lost_identity => Ok(()),
            Err(MetadataError::Absent)
                if self.tolerates_lost_identity && self.lists_ledger()? =>
            {
                Ok(())
            }
            identity => identity?.require(self.prefix.ledger).map(drop),
        }
    }

    /// Whether the bucket lists any incarnation of this ledger, or holds its objects.
    fn lists_ledger(&self) -> Result<bool, Outage> {
        let listed = crate::incarnations(self.bucket())?;
        Ok(listed.iter().any(|it| it.ledger == self.prefix.ledger)
            || Identity::ledger_of_objects(self.bucket())? == Some(self.prefix.ledger))
    }

    /// Refreshes the cached list of this ledger's other incarnations.
    fn list_others(&self) -> Result<(), Outage> {
        let listed = crate::incarnations(self.bucket())?.into_iter().rev();
        let prefixes = listed.map(|it| Prefix {
            ledger: it.ledger,
            incarnation: it.incarnation,
        });
        let mut others: Vec<Prefix> = prefixes
            .filter(|it| it.ledger == self.prefix.ledger && *it != self.prefix)
            .collect();
        // An ancestor that has lost its origin object is not listed, but still has its blocks.
        if self.prefix.incarnation != 0 {
            for ancestor in self.ancestry()?.into_iter().skip(1) {
                if !others.contains(&ancestor.prefix) {
                    others.push(ancestor.prefix);
                }
            }
        }
        self.cache.lock().others = others;
        Ok(())
    }

    /// Fills in `found` for the blocks of `run` that are still missing, by reading each of the
    /// `objects` that covers any of them. An object that cannot be read is added to `unreadable`, by
    /// its key, and is not tried again.
    fn read_from(
        &self,
        objects: &[Object],
        run: &[BlockRef],
        found: &mut [Option<Block>],
        unreadable: &mut BTreeMap<String, Outage>,
    ) -> Result<(), Outage> {
        let start = run[0].address.index();
        for object in objects {
            let covered =
                object.blocks.start.max(start)..object.blocks.end.min(start + run.len() as u64);
            let mut wanted = covered.filter(|index| found[(index - start) as usize].is_none());
            let Some(first) = wanted.next() else { continue };
            let last = wanted.next_back().unwrap_or(first);
            if unreadable.contains_key(&object.key) {
                continue;
            }
            let blocks = match self.get_blocks(object, first..last + 1) {
                Err(outage) if outage.cause == OutageCause::Unreadable => {
                    let known = &mut self.cache.lock().unreadable;
                    if known.len() < REMEMBERED_UNREADABLE {
                        known.insert(
                            object.key.clone(),
                            (run[0].address.at(first), outage.clone()),
                        );
                    }
                    unreadable.insert(object.key.clone(), outage);
                    continue;
                }
                other => other?,
            };
            for block in blocks {
                let nth = (block.address().index() - start) as usize;
                if block.name() == run[nth] {
                    found[nth] = Some(block);
                }
            }
        }
        Ok(())
    }

    /// Downloads whatever an object has in the places of the blocks at `indexes`.
    fn get_bytes(&self, object: &Object, indexes: Range<u64>) -> Result<Bytes, Outage> {
        match object.read(self.bucket(), indexes) {
            Err(BucketError::NotFound) => Ok(Bytes::new()),
            other => other.map_err(BucketError::into_outage),
        }
    }

    /// Downloads the blocks at `indexes` from an object. Returns only those that match the hash in
    /// their own header, belong to this ledger, and have the expected index.
    fn get_blocks(&self, object: &Object, indexes: Range<u64>) -> Result<Vec<Block>, Outage> {
        let bytes = self.get_bytes(object, indexes.clone())?;
        let sound = bytes
            .chunks(BLOCK_SIZE)
            .zip(indexes)
            .filter_map(|(chunk, index)| {
                let block = Block::verify(bytes.slice_ref(chunk)).ok()?;
                (block.ledger() == self.prefix.ledger && block.address().index() == index)
                    .then_some(block)
            });
        Ok(sound.collect())
    }

    /// Like [`get_blocks`](Self::get_blocks), but an unreadable object gives no blocks, as a damaged
    /// one does.
    fn readable_blocks(&self, object: &Object, indexes: Range<u64>) -> Result<Vec<Block>, Outage> {
        match self.get_blocks(object, indexes) {
            Err(outage) if outage.cause == OutageCause::Unreadable => Ok(Vec::new()),
            other => other,
        }
    }

    /// For each block in `run`, whether this incarnation or an ancestor has uploaded it. The blocks
    /// must be consecutive and in one part. This uses only the keys in a fresh listing, and reads
    /// no object.
    pub fn listed(&self, run: &[BlockRef]) -> Result<Vec<bool>, Outage> {
        let start = run[0].address.index();
        let mut listed = vec![false; run.len()];
        for object in self.inherited_objects(run[0].address)? {
            // Reject an object whose key shows that it holds different blocks. A key includes the
            // hash of its object's last block, so this check is possible only if that block is in
            // `run`. Any other object is accepted for now, and is verified when the epoch is read
            // back.
            let last = (object.blocks.end - 1)
                .checked_sub(start)
                .and_then(|nth| run.get(nth as usize));
            if last.is_none_or(|last| last.hash == object.root) {
                let covered =
                    object.blocks.start.max(start)..object.blocks.end.min(start + run.len() as u64);
                covered.for_each(|index| listed[(index - start) as usize] = true);
            }
        }
        Ok(listed)
    }

    /// For each block in `run`, whether this incarnation or an ancestor has an intact copy. The
    /// blocks must be consecutive and in one part. This downloads and verifies them.
    pub fn intact(&self, run: &[BlockRef]) -> Result<Vec<bool>, Outage> {
        let mut found = vec![None; run.len()];
        let objects = self.inherited_objects(run[0].address)?;
        self.read_from(&objects, run, &mut found, &mut BTreeMap::new())?;
        Ok(found.iter().map(Option::is_some).collect())
    }

    /// The blocks of this incarnation's log in one part that match the hashes in their own headers,
    /// in order, with no duplicates. They have not been compared with trusted hashes, so the caller
    /// must check that each block follows the one before. An unreadable object is left out, as a
    /// damaged one is.
    pub fn log_part(&self, part: u64) -> Result<Vec<Block>, Outage> {
        let mut blocks = Vec::new();
        for object in
            self.inherited_objects(Address::Log(part.saturating_mul(self.part_blocks())))?
        {
            blocks.extend(self.readable_blocks(&object, object.blocks.clone())?);
        }
        blocks.retain(|block| matches!(block.address(), Address::Log(_)));
        blocks.sort_by_key(Block::name);
        blocks.dedup_by_key(|block| block.name());
        Ok(blocks)
    }

    /// Reads the parts that hold the log blocks at `indexes`, each like [`log_part`](Self::log_part),
    /// and returns their blocks in order. Only the last `CONCURRENT_READS` parts are read, all at
    /// once, so this takes about as long as reading one. A part that cannot be read is left out.
    pub fn last_log_parts(&self, indexes: Range<u64>) -> Vec<Block> {
        if indexes.is_empty() {
            return Vec::new();
        }
        let size = self.part_blocks();
        let end = indexes.end.div_ceil(size);
        let first = (indexes.start / size).max(end.saturating_sub(CONCURRENT_READS as u64));
        let parts: Vec<u64> = (first..end).collect();
        let read = |parts: &[u64]| {
            let readable = parts.iter().filter_map(|&part| self.log_part(part).ok());
            readable.flatten().collect()
        };
        self.concurrently(&parts, |part| Address::Log(part * size), read)
    }

    /// How far the log goes without a hole, starting at block `from`, judging only by the objects'
    /// keys. Returns the index of the first block that no object covers.
    pub fn log_end(&self, from: u64) -> Result<u64, Outage> {
        let mut end = from;
        for ancestor in self.ancestry()?.iter().rev() {
            if end < ancestor.shared_blocks {
                end = self
                    .listed_log_end(ancestor.prefix, end)?
                    .min(ancestor.shared_blocks);
            }
        }
        Ok(end)
    }

    /// The furthest end index of any log object that begins before `blocks.end`, even if there are
    /// holes before that object. Returns `blocks.start` if no object reaches beyond `blocks.start`.
    pub fn last_listed(&self, blocks: Range<u64>) -> Result<u64, Outage> {
        let mut end = blocks.start;
        for Ancestor {
            prefix,
            shared_blocks,
        } in self.ancestry()?
        {
            let limit = blocks.end.min(shared_blocks);
            if limit <= blocks.start {
                continue;
            }
            for object in self.log_objects(prefix, blocks.start) {
                let object = object?;
                if object.blocks.start >= limit {
                    break;
                }
                end = end.max(object.blocks.end.min(shared_blocks));
            }
        }
        Ok(end)
    }

    /// Like [`log_end`](Self::log_end), but only for the objects under one incarnation's `prefix`,
    /// starting at block `end`.
    fn listed_log_end(&self, prefix: Prefix, mut end: u64) -> Result<u64, Outage> {
        for object in self.log_objects(prefix, end) {
            let object = object?;
            if object.blocks.start > end {
                break;
            }
            end = end.max(object.blocks.end);
        }
        Ok(end)
    }

    /// The log objects under one incarnation's `prefix`, in order of their first blocks, starting
    /// with the part that holds block `from`.
    fn log_objects(
        &self,
        prefix: Prefix,
        from: u64,
    ) -> impl Iterator<Item = Result<Object, Outage>> {
        let after = prefix.directory(self.geometry, Address::Log(from));
        let geometry = self.geometry;
        let parse = move |key| prefix.log_object(geometry, key);
        list_keys(self.bucket(), prefix.log(), after)
            .filter_map(move |key| key.map(parse).transpose())
    }

    /// How many of this incarnation's first `limit` log keys are where this geometry puts them.
    pub fn log_keys_in_place(&self, limit: usize) -> Result<usize, Outage> {
        let mut count = 0;
        for key in list_keys(self.bucket(), self.prefix.log(), String::new()).take(limit) {
            count += usize::from(self.prefix.log_object(self.geometry, key?).is_some());
        }
        Ok(count)
    }

    /// A fresh listing of the objects in the directory for `address`, under this incarnation and
    /// its ancestors. An ancestor's log objects are included only up to the point where this
    /// incarnation's log forked from the ancestor's.
    fn inherited_objects(&self, address: Address) -> Result<Vec<Object>, Outage> {
        let mut objects = Vec::new();
        for ancestor in self.ancestry()? {
            let limit = if let Address::Log(_) = address {
                ancestor.shared_blocks
            } else {
                u64::MAX
            };
            let listed = self.objects(ancestor.prefix, address, Listing::Fresh)?;
            let shared = listed
                .iter()
                .filter(|object| object.blocks.start < limit)
                .cloned();
            objects.extend(shared.map(|it| Object {
                blocks: it.blocks.start..it.blocks.end.min(limit),
                ..it
            }));
        }
        Ok(objects)
    }

    /// The objects in a block's directory, in order of their first blocks.
    fn objects(
        &self,
        prefix: Prefix,
        address: Address,
        listing: Listing,
    ) -> Result<Arc<[Object]>, Outage> {
        let directory = prefix.directory(self.geometry, address);
        if listing == Listing::Cached
            && let Some(cached) = self.cache.lock().listings.get(&directory)
        {
            return Ok(cached.clone());
        }
        let keys = list_all(self.bucket(), &directory, "")?;
        let objects: Arc<[Object]> = keys.into_iter().filter_map(Object::parse).collect();
        let mut cache = self.cache.lock();
        if cache.keys > CACHED_KEYS {
            cache.listings.clear();
            cache.keys = 0;
        }
        cache.keys += 1 + objects.len();
        cache.listings.insert(directory, objects.clone());
        Ok(objects)
    }

    /// Whether the second block comes just after the first, in the same part.
    fn are_neighbors(&self, first: Address, second: Address) -> bool {
        first.at(first.index().wrapping_add(1)) == second
            && !second.index().is_multiple_of(self.part_blocks())
    }
}
