//! The pool of blocks: every store, under every incarnation, and every disk.
//!
//! No source is trusted. A block is taken from any source whose copy has the expected hash.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use mendlog_archive::{
    Archive, Bucket, Identity, MetadataError, Miss, Outage, OutageCause, Reader, incarnations,
    part_blocks,
};
use mendlog_base::{Hash, Head};
use mendlog_ledger::StoreName;
use mendlog_state::{Checkpoint, Epoch, Manifest};
use mendlog_store::{
    Address, Block, BlockRef, BlockSource, ChainSplicer, Damage, Disk, Flaw, Geometry, LedgerId,
    LogBlock, MemoryDisk, RepairOverlay, Store, overflowed_blocks,
};
use parking_lot::Mutex;

use super::watched_disk::WatchedDisk;
use super::{PARTS_IN_FLIGHT, RestoreError, Survey, marker, unless_missing};

/// How many times a bucket is asked for an object or listing before the object counts as absent,
/// since a single read or listing may be wrong.
pub(super) const ATTEMPTS: usize = 3;

/// The size of the block cache, in blocks. It is enough for the Merkle trees and directories of the
/// tables being read.
const CACHE_BLOCKS: usize = 6 * 1024;

/// How many of the blocks just before a damaged log block are read to help splice it. If the
/// damaged block's header is destroyed in every copy, the header is rebuilt from those earlier
/// blocks.
const SPLICE_REACH: u64 = 24;

/// If that is not enough, earlier blocks are read in pieces of this many, and as many are spliced.
const SPLICE_PIECE: u64 = 1024;

/// The most blocks that are kept from such splicing. That is a piece for each part in flight.
const MAX_SPLICED_BLOCKS: usize = 2 * PARTS_IN_FLIGHT * SPLICE_PIECE as usize;

/// How many of an incarnation's log keys are compared with a geometry. They span several parts.
const KEYS_TO_FIT: usize = 10_000;

/// What the operator has given a restore to read from.
#[derive(Clone, Default)]
pub struct Sources {
    /// The archive's buckets.
    pub buckets: Vec<Arc<dyn Bucket>>,
    /// The third anchor, which holds no data, if the operator has given it.
    pub anchor: Option<Arc<dyn Bucket>>,
    /// The disks of stopped replicas of the old cluster. They are never written to.
    pub disks: Vec<Arc<dyn Disk>>,
    /// The disks that a recovery in place takes over, which are sources too.
    pub surveys: Vec<Survey>,
    /// The names of the stores and anchors that the operator has declared gone.
    pub gone: Vec<String>,
    /// The names of the buckets that are read only because a disk names them.
    pub unnamed: Vec<String>,
}

impl Sources {
    /// Whether the operator has declared the store or anchor with this name gone.
    pub fn is_gone(&self, name: &str) -> bool {
        let mut gone = self.gone.iter();
        gone.any(|it| StoreName::of(it) == StoreName::of(name))
    }

    /// Leaves out any bucket that holds nothing. A [`Reader`] treats an empty bucket as
    /// unavailable, in case it is an unmounted directory, and reports a block as missing only if
    /// every bucket is available. So with an empty bucket included, no block could ever be reported
    /// as missing.
    pub fn without_unused_stores(&self) -> Result<Self, RestoreError> {
        let mut buckets = Vec::new();
        for bucket in &self.buckets {
            let has_identity = !matches!(Identity::read(&**bucket), Err(MetadataError::Absent));
            if has_identity
                || !incarnations(&**bucket)?.is_empty()
                || Identity::ledger_of_objects(&**bucket)?.is_some()
            {
                buckets.push(bucket.clone());
            }
        }
        Ok(Self {
            buckets,
            ..self.clone()
        })
    }

    /// One of `others` that fits the ledger's objects better than `given`, if any does. With the
    /// wrong geometry, a restore looks for the log in the wrong places, and takes it to end early.
    pub fn better_geometry(
        &self,
        ledger: LedgerId,
        given: Geometry,
        others: &[Geometry],
    ) -> Result<Option<Geometry>, RestoreError> {
        let mut best = (self.fit(ledger, given)?, None);
        if let ((true, _), _) = best {
            return Ok(None);
        }
        for &other in others.iter().filter(|&&it| it != given) {
            let fit = self.fit(ledger, other)?;
            if fit > best.0 {
                best = (fit, Some(other));
            }
        }
        Ok(best.1)
    }

    /// Whether a base checkpoint can be read with this geometry, and how many log keys it explains.
    fn fit(&self, ledger: LedgerId, geometry: Geometry) -> Result<(bool, usize), RestoreError> {
        let (mut has_epoch, mut keys) = (false, 0);
        for bucket in &self.buckets {
            let mut next = Some(0);
            while let Some(incarnation) = next {
                let archive = Archive::new(bucket.clone(), ledger, incarnation, geometry);
                let source = Source::new(self, ledger, geometry, &[incarnation])?;
                has_epoch = has_epoch || !source.epochs()?.readable.is_empty();
                keys += archive.log_keys_in_place(KEYS_TO_FIT)?;
                next = archive.next_incarnation()?;
            }
        }
        Ok((has_epoch, keys))
    }
}

/// Reads one ledger's blocks from disks and buckets.
#[derive(Clone)]
pub(super) struct Source {
    fetcher: Arc<Fetcher>,
    /// A block store that gets its blocks from `fetcher`, so that manifests and tables can be read
    /// with the same code that a replica uses.
    store: Store,
    /// Whether a table in an object that cannot be read is an error, and does not count as missing.
    reports_unreadable_tables: bool,
}

/// What an incarnation's epoch markers show.
#[derive(Default)]
pub(super) struct Epochs {
    /// All the epochs that the newest readable base checkpoint lists.
    pub readable: Vec<Epoch>,
    /// The later base checkpoints, whose manifests have no intact copy.
    pub lost: Vec<(Checkpoint, Address)>,
    /// The segment counts of the later epoch markers that cannot be read themselves.
    pub unreadable_markers: Vec<u32>,
}

impl Epochs {
    /// How many blocks the log has had at least, by the markers that could be read.
    pub fn marked_end(&self) -> u64 {
        let lost = self.lost.iter().map(|(base, _)| base.head.blocks);
        let readable = self.readable.last().map(|epoch| epoch.end.blocks);
        lost.chain(readable).max().unwrap_or(0)
    }
}

/// For each requested block, either the block or the reason why it could not be fetched.
type Fetched = Vec<Result<Block, Flaw>>;

struct Fetcher {
    disks: Vec<Store>,
    watched: Vec<Arc<WatchedDisk>>,
    reader: Reader,
    /// The last failure of a bucket. A `Store` reports only that a block was unreachable, so the
    /// details are kept here for the error message.
    last_outage: Mutex<Option<Outage>>,
    /// Blocks that were spliced along with a later one. Each would otherwise read its whole row.
    spliced: Mutex<BTreeMap<BlockRef, Block>>,
    /// The log blocks that are not in their places: overflowed, set aside or rebuilt.
    loose: Mutex<BTreeMap<BlockRef, Block>>,
}

impl Source {
    /// Creates a source that looks for a block on the disks first, and then under each of these
    /// incarnations in each bucket.
    pub fn new(
        sources: &Sources,
        ledger: LedgerId,
        geometry: Geometry,
        incarnations: &[u64],
    ) -> Result<Self, RestoreError> {
        RestoreError::expect_level(ledger.founding_level())?;
        let mut disks = Vec::new();
        let watch = |disk: &Arc<dyn Disk>| Arc::new(WatchedDisk::new(disk.clone()));
        let surveyed = sources.surveys.iter().map(|it| &it.disk);
        let watched: Vec<_> = surveyed.chain(&sources.disks).map(watch).collect();
        let mut loose = Vec::new();
        for disk in &watched {
            loose.extend(overflowed_blocks(&**disk));
            let copies = marker::set_aside_copies(&**disk)?.into_iter();
            loose.extend(copies.filter_map(|(_, bytes)| Block::verify(bytes).ok()));
            disks.push(Store::new(
                RepairOverlay::over(disk.clone(), ledger, geometry)?,
                ledger,
                geometry,
                0,
            ));
        }
        let archives = incarnations.iter().flat_map(|&incarnation| {
            let open = move |bucket: &Arc<dyn Bucket>| {
                Archive::new(bucket.clone(), ledger, incarnation, geometry)
                    .tolerating_lost_identity()
            };
            sources.buckets.iter().map(open)
        });
        let reader = Reader::new(archives.collect());
        let fetcher = Arc::new(Fetcher {
            disks,
            watched,
            reader,
            last_outage: Mutex::default(),
            spliced: Mutex::default(),
            loose: Mutex::new(loose.into_iter().map(|it| (it.name(), it)).collect()),
        });
        let nothing = Store::new(Arc::new(MemoryDisk::default()), ledger, geometry, 0);
        Ok(Self {
            store: nothing.read_through(fetcher.clone(), CACHE_BLOCKS),
            fetcher,
            reports_unreadable_tables: false,
        })
    }

    /// Makes errors name the object of an unreadable table. A restore instead does without the table,
    /// as it does without a damaged one, since tables can be recomputed from the log.
    pub fn reporting_unreadable_tables(mut self) -> Self {
        self.reports_unreadable_tables = true;
        self
    }

    /// If a replica has found two logs in some bucket, the block from which to look for the fork.
    pub fn forked_from(&self) -> Result<Option<u64>, Outage> {
        let mut recorded = Vec::new();
        for archive in self.archives() {
            recorded.extend(archive.forked_from_with_ancestors()?);
        }
        Ok(recorded.into_iter().min())
    }

    /// See [`Archive::other_log_within`].
    pub fn other_log_within(&self, run: &[BlockRef]) -> Result<Option<u64>, Outage> {
        let mut found = Vec::new();
        for archive in self.archives() {
            found.extend(archive.other_log_within(run)?);
        }
        Ok(found.into_iter().min())
    }

    /// Adds blocks that were put together from damaged copies.
    pub fn add(&self, blocks: impl IntoIterator<Item = Block>) {
        let named = blocks.into_iter().map(|it| (it.name(), it));
        self.fetcher.loose.lock().extend(named);
    }

    /// The blocks that have been spliced in long rows with no header, which the checker does not attempt.
    pub fn spliced_rows(&self) -> Vec<Block> {
        self.fetcher.spliced.lock().values().cloned().collect()
    }

    /// Reads a block from the stores alone, if they have it.
    pub fn read_archived(&self, name: BlockRef) -> Result<Option<Block>, RestoreError> {
        let read = self.fetcher.read_archives(&[name]).remove(0);
        unless_missing(read.map_err(|flaw| self.explain(Damage { block: name, flaw })))
    }

    /// Reads a checkpoint's manifest, if some source has it.
    pub fn manifest(&self, checkpoint: Checkpoint) -> Result<Option<Manifest>, RestoreError> {
        let manifest = Manifest::read_listing(&self.store, checkpoint);
        unless_missing(manifest.map_err(|it| self.explain(it)))
    }

    /// Reads the last block of a log of `blocks` blocks, if some source has it.
    pub fn last_block(&self, blocks: u64, hash: Hash) -> Result<Option<LogBlock>, RestoreError> {
        let Some(address) = blocks.checked_sub(1).map(Address::Log) else {
            return Ok(None);
        };
        let read = self.store.read(BlockRef { address, hash });
        Ok(unless_missing(read.map_err(|it| self.explain(it)))?.and_then(LogBlock::parse))
    }

    /// A block store that reads through to all the sources.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// A block store on `disk` that gets any block which the disk lacks from this source.
    pub fn as_fallback_for(&self, disk: Arc<dyn Disk>) -> Store {
        let local = Store::new(disk, self.store.ledger(), self.store.geometry(), 0);
        local.read_through(self.fetcher.clone(), CACHE_BLOCKS)
    }

    /// The archives that this source reads from, one for each incarnation in each bucket.
    pub fn archives(&self) -> &[Archive] {
        self.fetcher.reader.archives()
    }

    /// The surviving disks that this source reads from.
    pub fn disks(&self) -> &[Store] {
        &self.fetcher.disks
    }

    /// How many blocks one part has. A part is the aligned range of blocks that one archive object
    /// can hold.
    pub fn part_blocks(&self) -> u64 {
        part_blocks(self.store.geometry())
    }

    /// Converts a failed read through [`store`](Self::store) to a restore error, which tells a
    /// bucket's outage apart from a missing block.
    pub fn explain(&self, damage: Damage) -> RestoreError {
        if let Flaw::NewerLevel(level) = damage.flaw {
            return RestoreError::NewerLevel(level);
        }
        if damage.flaw == Flaw::Unparsable {
            return RestoreError::Unparsable(damage.block.address);
        }
        if let Err(error) = self.expect_all_opened() {
            return error;
        }
        let is_outage = damage.flaw == Flaw::Unreachable
            || damage.flaw == Flaw::Unreadable && self.reports_unreadable_tables;
        match self.fetcher.last_outage.lock().clone() {
            Some(outage) if is_outage => outage.into(),
            _ => RestoreError::Missing(damage.block.address),
        }
    }

    /// Fails if a file on one of the disks could not be opened. Its blocks may be intact, so
    /// nothing may be concluded from their absence.
    pub fn expect_all_opened(&self) -> Result<(), RestoreError> {
        let mut disks = self.fetcher.watched.iter();
        Ok(disks.try_for_each(|disk| disk.expect_all_opened())?)
    }

    /// Finds the newest readable base checkpoint in the archive, and what had to be passed over.
    pub fn epochs(&self) -> Result<Epochs, RestoreError> {
        self.epochs_without(|_| Ok(false))
    }

    /// Like [`epochs`](Self::epochs), as if the checkpoints of another log were not there.
    pub fn epochs_without(
        &self,
        is_of_another_log: impl Fn(Checkpoint) -> Result<bool, RestoreError>,
    ) -> Result<Epochs, RestoreError> {
        let mut epochs = Epochs::default();
        let mut read = Vec::new();
        let mut epoch_markers = Vec::new();
        for archive in self.archives() {
            epoch_markers.extend(
                archive
                    .epoch_markers(0)?
                    .into_iter()
                    .map(|marker| (marker, archive)),
            );
        }
        epoch_markers.sort_by_key(|(marker, _)| marker.segments);
        for (listed, archive) in epoch_markers.into_iter().rev() {
            let checkpoint = match archive.read_epoch_marker(&listed) {
                Ok(marker) => Checkpoint {
                    head: marker.head,
                    manifest: marker.manifest,
                },
                Err(MetadataError::Unavailable(outage)) => return Err(outage.into()),
                Err(_) => {
                    epochs.unreadable_markers.push(listed.segments);
                    continue;
                }
            };
            if is_of_another_log(checkpoint)? {
                continue;
            }
            read.push(listed.segments);
            match Manifest::read_listing(&self.store, checkpoint).map_err(|it| self.explain(it)) {
                Err(RestoreError::Missing(address)) => epochs.lost.push((checkpoint, address)),
                result => {
                    epochs.readable = result?.epochs;
                    break;
                }
            }
        }
        // Another store may have had an intact copy of the same marker.
        epochs.unreadable_markers.retain(|it| !read.contains(it));
        Ok(epochs)
    }

    /// The log blocks at `indexes`, which must lie in one part, as far as two buckets' damaged copies
    /// give them. Each object is read backward from the hash in its key. The disks are not used,
    /// since a plan counts these blocks as archived.
    pub fn splice_archived(&self, indexes: Range<u64>) -> Result<Vec<Block>, RestoreError> {
        if self.archives().len() < 2 {
            return Ok(Vec::new());
        }
        let mut known = BTreeMap::new();
        let mut listed = Vec::new();
        for archive in self.archives() {
            let blocks = archive.log_part(indexes.start / self.part_blocks())?;
            known.extend(blocks.into_iter().map(|it| (it.name(), it)));
            listed.extend(archive.list_log(indexes.start)?);
        }
        let mut found = Vec::new();
        for it in listed
            .iter()
            .filter(|it| it.object.blocks.start < indexes.end)
        {
            let blocks = &it.object.blocks;
            let mut hash = it.object.root;
            for index in (blocks.start.max(indexes.start)..blocks.end).rev() {
                let address = Address::Log(index);
                let name = BlockRef { address, hash };
                let read = || self.fetcher.reader.read(&[name]).remove(0);
                let block = match known.get(&name).cloned().map_or_else(read, Ok) {
                    Ok(block) => block,
                    Err(Miss::Missing) => break,
                    Err(Miss::Unavailable(outage)) => return Err(outage.into()),
                };
                hash = block.parent();
                if indexes.contains(&index) && it.shared_blocks.is_none_or(|end| index < end) {
                    found.push(block.clone());
                }
                known.insert(name, block);
            }
        }
        found.sort_by_key(Block::name);
        found.dedup_by_key(|it| it.name());
        Ok(found)
    }

    /// Reads the log from block `first` to `end`, which must lie in one part. The hash in `end`
    /// verifies all the blocks, since each block holds its parent's hash.
    pub fn log_run(&self, first: u64, end: Head) -> Result<Vec<Block>, RestoreError> {
        let blocks = self.log_suffix(first..end.blocks, end.hash, Vec::new())?;
        match end.blocks - blocks.len() as u64 {
            reached if reached > first => Err(RestoreError::Missing(Address::Log(reached - 1))),
            _ => Ok(blocks),
        }
    }

    /// Like [`log_run`](Self::log_run), but only as far back as there is an intact copy. `hash` is
    /// the last block's. The `prefetched` blocks are tried first.
    pub fn log_suffix(
        &self,
        indexes: Range<u64>,
        mut hash: Hash,
        prefetched: Vec<Block>,
    ) -> Result<Vec<Block>, RestoreError> {
        let mut copies = [prefetched].into_iter().chain(self.copies(indexes.clone()));
        let mut candidates = BTreeMap::<BlockRef, Block>::new();
        let mut blocks = Vec::new();
        for index in indexes.rev() {
            let address = Address::Log(index);
            let name = BlockRef { address, hash };
            while !candidates.contains_key(&name)
                && let Some(found) = copies.next()
            {
                candidates.extend(found.into_iter().map(|it| (it.name(), it)));
            }
            let block = match candidates.remove(&name) {
                Some(block) => block,
                None => match self.last_block(index + 1, hash)? {
                    Some(block) => block.block().clone(),
                    None => break,
                },
            };
            hash = block.parent();
            blocks.push(block);
        }
        blocks.reverse();
        Ok(blocks)
    }

    /// What each source in turn has in the places of some log blocks of one part. An outage is
    /// ignored here, since the read by hash that follows reports it.
    pub fn copies(&self, indexes: Range<u64>) -> impl Iterator<Item = Vec<Block>> {
        let first = indexes.start;
        let count = (indexes.end - first) as usize;
        let from_disks = self.disks().iter().map(move |disk| {
            let found = disk.survey(Address::Log(first), count);
            found.into_iter().flatten().collect()
        });
        let part = first / self.part_blocks();
        let archives = self.archives().iter();
        from_disks.chain(archives.map(move |it| it.log_part(part).unwrap_or_default()))
    }
}

impl Fetcher {
    /// Puts a log block together from the disks' damaged copies, as a running replica would.
    fn splice(&self, name: BlockRef) -> Option<Block> {
        let Address::Log(index) = name.address else {
            return None;
        };
        if let Some(block) = self.spliced.lock().get(&name) {
            return Some(block.clone());
        }
        let mut splicer = ChainSplicer::of(self.disks.first()?.ledger(), name);
        for disk in &self.disks {
            for (index, copy) in disk.raw_blocks_through(index, SPLICE_REACH, u64::MAX) {
                splicer.add(index, copy);
            }
        }
        let spliced = |splicer: &ChainSplicer| {
            let blocks = splicer.splice();
            blocks.into_iter().find(|block| block.name() == name)
        };
        // Without an intact header, splicing needs the hash of an earlier block. The disks may have
        // pruned every earlier block, so look for the nearest one in the archive.
        let spliced_from = |archive: &Archive| {
            let mut earlier = (index.saturating_sub(SPLICE_REACH)..index).rev();
            let nearest =
                earlier.find_map(|it| archive.read_unverified(&[Address::Log(it)]).pop())?;
            let mut splicer = splicer.clone();
            splicer.add(nearest.address().index(), nearest.bytes().clone());
            spliced(&splicer)
        };
        // Try every archive, each by itself. A plan is carried out with more archives than it was
        // made with, some of them empty, and must still get every block that the planner spliced.
        let mut archives = self.reader.archives().iter();
        let block = spliced(&splicer).or_else(|| archives.find_map(spliced_from));
        if block.is_none() && splicer.needs_more_than(SPLICE_REACH) {
            return self.splice_long_row(splicer, index);
        }
        block
    }

    /// Splices the block at `index`, however many blocks before it have lost their headers too.
    fn splice_long_row(&self, mut splicer: ChainSplicer, index: u64) -> Option<Block> {
        self.add_copies(&mut splicer, index.saturating_sub(SPLICE_PIECE)..index);
        if splicer.needs_more_than(SPLICE_PIECE) {
            splicer.next_piece(SPLICE_PIECE, SPLICE_PIECE);
        }
        while let Some(piece) = splicer.piece() {
            self.add_copies(&mut splicer, piece);
            splicer.next_piece(SPLICE_PIECE, SPLICE_PIECE);
        }
        let blocks = splicer.splice();
        let mut spliced = self.spliced.lock();
        if spliced.len() > MAX_SPLICED_BLOCKS {
            spliced.clear();
        }
        spliced.extend(blocks.iter().map(|it| (it.name(), it.clone())));
        blocks.into_iter().next()
    }

    /// Gives a splicer whatever the disks and archives have of the log blocks at `indexes`.
    fn add_copies(&self, splicer: &mut ChainSplicer, indexes: Range<u64>) {
        let Some(last) = indexes.clone().next_back() else {
            return;
        };
        for archive in self.reader.archives() {
            let size = archive.part_blocks();
            let parts = indexes.start / size..=last / size;
            for block in parts.flat_map(|it| archive.log_part(it).unwrap_or_default()) {
                if indexes.contains(&block.address().index()) {
                    splicer.add(block.address().index(), block.bytes().clone());
                }
            }
        }
        for disk in &self.disks {
            for (index, copy) in disk.raw_blocks_through(last, last - indexes.start, u64::MAX) {
                splicer.add(index, copy);
            }
        }
    }

    fn read_archives(&self, names: &[BlockRef]) -> Fetched {
        let flaw = |miss, name: &BlockRef| match miss {
            Miss::Missing => Flaw::Absent,
            Miss::Unavailable(outage) => {
                let flaw = match (outage.cause, name.address) {
                    (OutageCause::Unreadable, Address::Table(..)) => Flaw::Unreadable,
                    _ => Flaw::Unreachable,
                };
                *self.last_outage.lock() = Some(outage);
                flaw
            }
        };
        self.reader
            .read(names)
            .into_iter()
            .zip(names)
            .map(|(result, name)| result.map_err(|miss| flaw(miss, name)))
            .collect()
    }
}

impl BlockSource for Fetcher {
    fn fetch(&self, names: &[BlockRef]) -> Fetched {
        let mut results = vec![Err(Flaw::Absent); names.len()];
        let mut fill_from = |read: &dyn Fn(&[BlockRef]) -> Fetched| {
            let open: Vec<usize> = (0..names.len())
                .filter(|&nth| results[nth].is_err())
                .collect();
            let wanted: Vec<BlockRef> = open.iter().map(|&nth| names[nth]).collect();
            for (nth, result) in open.into_iter().zip(read(&wanted)) {
                results[nth] = result;
            }
        };
        for disk in &self.disks {
            fill_from(&|wanted| {
                disk.check(wanted)
                    .into_iter()
                    .map(|it| it.map_err(|it| it.flaw))
                    .collect()
            });
        }
        fill_from(&|wanted| self.read_archives(wanted));
        // Go backward, since splicing a block also splices those before it.
        for (result, &name) in results.iter_mut().zip(names).rev() {
            let last_resort = || {
                let loose = self.loose.lock().get(&name).cloned();
                let overflowed = || self.disks.iter().find_map(|it| it.read_overflow(name));
                loose.or_else(overflowed).or_else(|| self.splice(name))
            };
            if let Some(block) = result.is_err().then(last_resort).flatten() {
                *result = Ok(block);
            }
        }
        results
    }
}
