//! Where a restore gets its blocks: the archive's buckets, and the disks of stopped replicas.
//!
//! No source is trusted. A block is taken from any source whose copy has the expected hash.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use mendlog_archive::{
    Archive, Bucket, Identity, Incarnation, MetadataError, Miss, Outage, Reader, incarnations,
    part_blocks,
};
use mendlog_base::{Hash, Head};
use mendlog_datadir::Founding;
use mendlog_state::{Checkpoint, Epoch, Manifest};
use mendlog_store::{
    Address, Block, BlockRef, BlockSource, ChainSplicer, Damage, Disk, Flaw, Geometry, LedgerId,
    MemoryDisk, RepairOverlay, Store, overflowed_blocks,
};
use parking_lot::Mutex;

use super::watched_disk::WatchedDisk;
use super::{PARTS_AT_ONCE, RestoreError};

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
const MAX_SPLICED_BLOCKS: usize = 2 * PARTS_AT_ONCE * SPLICE_PIECE as usize;

/// How many of an incarnation's log keys are compared with a geometry. They span several parts.
const KEYS_TO_FIT: usize = 10_000;

/// What the operator has given a restore to read from.
#[derive(Clone, Default)]
pub struct Sources {
    /// The archive's buckets.
    pub buckets: Vec<Arc<dyn Bucket>>,
    /// The disks of stopped replicas of the old cluster. They are never written to.
    pub disks: Vec<Arc<dyn Disk>>,
    /// Where the buckets hold two logs, the [`Branch::hash`](super::Branch::hash) of the one to
    /// follow.
    pub branches: Vec<Hash>,
}

impl Sources {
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

/// The ledger in the archive, and its incarnations.
pub(super) struct Contents {
    pub identity: Identity,
    /// The ledger's incarnations, oldest first.
    pub incarnations: Vec<Incarnation>,
    /// For each bucket's index and each incarnation that it lists, whether it says that a restore
    /// has replaced that incarnation.
    superseded_in: BTreeMap<(usize, u64), bool>,
}

/// Another incarnation, whose entries a plan must keep or warn of.
#[derive(Clone)]
pub(super) struct Rival {
    pub founding: Founding,
    /// The buckets in which no restore has replaced it. A restore that was not given a bucket has
    /// not seen the entries there, and has not stopped a cluster that reaches only that one.
    pub standing_in: Vec<Arc<dyn Bucket>>,
    /// The buckets in which a restore has given up its entries.
    pub replaced_in: Vec<Arc<dyn Bucket>>,
}

impl Contents {
    /// Reads the buckets' identity objects and lists their incarnations. It is not an error if one
    /// of two buckets is empty.
    pub fn read(buckets: &[Arc<dyn Bucket>]) -> Result<Self, RestoreError> {
        let mut identities = Vec::new();
        let mut listed = BTreeMap::<_, Incarnation>::new();
        let mut superseded_in = BTreeMap::new();
        for (nth, bucket) in buckets.iter().enumerate() {
            identities.extend(Identity::read_any_copy(&**bucket)?);
            for _ in 0..ATTEMPTS {
                for found in incarnations(&**bucket)? {
                    let known = listed
                        .entry((found.ledger, found.incarnation))
                        .or_insert(found);
                    known.is_superseded |= found.is_superseded;
                    *superseded_in.entry((nth, found.incarnation)).or_default() |=
                        found.is_superseded;
                }
            }
        }
        let Some(identity) = identities.first().cloned() else {
            for bucket in buckets {
                if Identity::ledger_of_objects(&**bucket)?.is_some() {
                    return Err(RestoreError::LostIdentity);
                }
            }
            return Err(RestoreError::EmptyArchive);
        };
        let mut ledgers = identities
            .iter()
            .map(|it| it.ledger)
            .chain(listed.keys().map(|it| it.0));
        if ledgers.any(|ledger| ledger != identity.ledger) {
            return Err(RestoreError::MixedLedgers);
        }
        // With the wrong one, a restore would look for the log in the wrong places.
        if identities.iter().any(|it| it.geometry != identity.geometry) {
            return Err(RestoreError::MixedGeometries);
        }
        let mut incarnations: Vec<_> = listed.into_values().collect();
        // A ledger's first incarnation has no parent, so it can be restored without its origin
        // object. `expect_no_later_log` detects a later incarnation that has lost its origin too.
        for bucket in buckets {
            let first = Archive::new(bucket.clone(), identity.ledger, 0, identity.geometry);
            if incarnations.is_empty() && first.last_listed(0..1)? > 0 {
                incarnations.push(Incarnation {
                    ledger: identity.ledger,
                    incarnation: 0,
                    is_superseded: false,
                });
            }
        }
        while let Some(hidden) = unlisted_successor(buckets, &identity, &incarnations)? {
            incarnations.push(hidden);
        }
        add_unlisted_rivals(buckets, &identity, &mut incarnations)?;
        incarnations.sort_by_key(|it| it.incarnation);
        forget_unfinished_restore(buckets, &identity, &mut incarnations)?;
        Ok(Self {
            identity,
            incarnations,
            superseded_in,
        })
    }

    /// The identity of each incarnation, and whether it has been superseded.
    pub fn foundings(&self) -> impl Iterator<Item = (Founding, bool)> + Clone {
        let founding = |it: &Incarnation| Founding {
            ledger: it.ledger,
            incarnation: it.incarnation,
        };
        self.incarnations
            .iter()
            .map(move |it| (founding(it), it.is_superseded))
    }

    /// The incarnations besides `chosen` that may have entries which no confirmed restore has given
    /// up. A rehearsal is never compared with a real incarnation. `buckets` are those that were read.
    pub fn rivals(&self, buckets: &[Arc<dyn Bucket>], chosen: Founding) -> Vec<Rival> {
        let mut rivals = Vec::new();
        for (founding, is_superseded) in self.foundings() {
            let mut rival = Rival {
                founding,
                standing_in: Vec::new(),
                replaced_in: Vec::new(),
            };
            for (nth, bucket) in buckets.iter().enumerate() {
                let listed = self.superseded_in.get(&(nth, founding.incarnation));
                match listed {
                    Some(true) if is_superseded => rival.replaced_in.push(bucket.clone()),
                    _ => rival.standing_in.push(bucket.clone()),
                }
            }
            let is_real = !founding.is_rehearsal() && !chosen.is_rehearsal();
            if founding != chosen && is_real && !rival.standing_in.is_empty() {
                rivals.push(rival);
            }
        }
        rivals
    }

    /// The incarnations that `chosen` may have been recovered from, newest first.
    pub fn predecessors(&self, chosen: Founding) -> Vec<Founding> {
        let was_replaced = self.foundings().any(|it| it == (chosen, true));
        let may_precede = |&(other, is_superseded): &(Founding, bool)| {
            other.generation() < chosen.generation()
                && other.is_rehearsal() == chosen.is_rehearsal()
                && (was_replaced || !is_superseded)
        };
        let mut found: Vec<_> = self
            .foundings()
            .filter(may_precede)
            .map(|it| it.0)
            .collect();
        found.reverse();
        found
    }

    /// The incarnation that was asked for, or else the newest. A rehearsal ranks below every real
    /// incarnation, so a drill that wrote to the real archive by mistake is never chosen in place
    /// of the ledger.
    pub fn choose(&self, wanted: Option<u64>) -> Result<Founding, RestoreError> {
        if let Some(wanted) = wanted {
            let mut all = self.foundings().map(|(founding, _)| founding);
            return all
                .find(|it| it.incarnation == wanted)
                .ok_or(RestoreError::UnknownIncarnation(wanted));
        }
        let rank = |&(founding, is_superseded): &(Founding, bool)| {
            (
                !founding.is_rehearsal(),
                founding.generation(),
                !is_superseded,
            )
        };
        let best = self.foundings().map(|it| rank(&it)).max();
        let newest: Vec<_> = self
            .foundings()
            .filter(|it| Some(rank(it)) == best)
            .collect();
        match newest[..] {
            [] => Err(RestoreError::EmptyArchive),
            [(only, _)] => Ok(only),
            _ => Err(RestoreError::Ambiguous(
                newest.iter().map(|it| it.0.incarnation).collect(),
            )),
        }
    }
}

/// Looks for an incarnation that has replaced one of the `known` ones, and that the listings left
/// out. A listing can be stale, and a restore from the replaced incarnation would lose every entry
/// that its successor committed.
fn unlisted_successor(
    buckets: &[Arc<dyn Bucket>],
    identity: &Identity,
    known: &[Incarnation],
) -> Result<Option<Incarnation>, Outage> {
    let Identity {
        ledger, geometry, ..
    } = *identity;
    for bucket in buckets {
        let open = |incarnation| Archive::new(bucket.clone(), ledger, incarnation, geometry);
        for parent in known {
            let successor = MetadataError::allow_lost(open(parent.incarnation).superseded_by())?;
            // A restore that was interrupted before it wrote its origin has made no incarnation.
            if let Some(incarnation) = successor.flatten()
                && known.iter().all(|it| it.incarnation != incarnation)
                && MetadataError::allow_lost(open(incarnation).origin())?.is_some()
            {
                return Ok(Some(Incarnation {
                    ledger,
                    incarnation,
                    is_superseded: false,
                }));
            }
        }
    }
    Ok(None)
}

/// Adds each incarnation whose origin is lost, but whose cluster has written a log, unless it is of
/// a later generation than all the `known` ones. Its log may be the real one.
fn add_unlisted_rivals(
    buckets: &[Arc<dyn Bucket>],
    identity: &Identity,
    known: &mut Vec<Incarnation>,
) -> Result<(), Outage> {
    let ledger = identity.ledger;
    let founding = |incarnation| Founding {
        ledger,
        incarnation,
    };
    let all = known.iter().map(|it| founding(it.incarnation));
    let real = all.filter(|it| !it.is_rehearsal());
    let newest = real.map(|it| it.generation()).max();
    for bucket in buckets {
        let mut next = Some(0);
        while let Some(incarnation) = next {
            let archive = Archive::new(bucket.clone(), ledger, incarnation, identity.geometry);
            let found = founding(incarnation);
            if known.iter().all(|it| it.incarnation != incarnation)
                && !found.is_rehearsal()
                && Some(found.generation()) <= newest
                && archive.has_log_after(found.first_view())?
            {
                known.push(Incarnation {
                    ledger,
                    incarnation,
                    is_superseded: false,
                });
            }
            next = archive.next_incarnation()?;
        }
    }
    Ok(())
}

/// Clears `is_superseded` where it was set by a restore that never wrote its origin, and that no
/// other has followed. Such a restore has given up no entry, so none may be passed over for it.
fn forget_unfinished_restore(
    buckets: &[Arc<dyn Bucket>],
    identity: &Identity,
    known: &mut [Incarnation],
) -> Result<(), Outage> {
    let ledger = identity.ledger;
    let founding = |incarnation| Founding {
        ledger,
        incarnation,
    };
    let all: Vec<_> = known.iter().map(|it| founding(it.incarnation)).collect();
    let is_finished = |by: Founding| {
        all.iter()
            .any(|it| it.is_rehearsal() == by.is_rehearsal() && it.generation() >= by.generation())
    };
    for it in known.iter_mut().filter(|it| it.is_superseded) {
        let mut successors = Vec::new();
        for bucket in buckets {
            let archive = Archive::new(bucket.clone(), ledger, it.incarnation, identity.geometry);
            successors.extend(MetadataError::allow_lost(archive.superseded_by())?.flatten());
        }
        it.is_superseded =
            successors.is_empty() || successors.into_iter().map(founding).any(is_finished);
    }
    Ok(())
}

/// Fails if a bucket holds a log that was written by the cluster of a later generation than
/// `newest`, the newest incarnation that was found. That cluster's origin object must have been
/// lost, and a restore from `newest` would drop every entry that the cluster committed.
pub(super) fn expect_no_later_log(
    buckets: &[Arc<dyn Bucket>],
    newest: Founding,
    geometry: Geometry,
) -> Result<(), RestoreError> {
    for bucket in buckets {
        let mut archive = Archive::new(bucket.clone(), newest.ledger, newest.incarnation, geometry);
        while let Some(incarnation) = archive.next_incarnation()? {
            archive = archive.for_incarnation(incarnation);
            let later = Founding {
                incarnation,
                ..newest
            };
            // An interrupted restore leaves blocks and no origin too, but none of those blocks is
            // from a view that the restored cluster started.
            if !later.is_rehearsal()
                && later.generation() > newest.generation()
                && archive.has_log_after(later.first_view())?
            {
                return Err(RestoreError::MissingOrigin(incarnation));
            }
        }
    }
    Ok(())
}

/// Reads one ledger's blocks from disks and buckets.
#[derive(Clone)]
pub(super) struct Source {
    fetcher: Arc<Fetcher>,
    /// A block store that gets its blocks from `fetcher`, so that manifests and tables can be read
    /// with the same code that a replica uses.
    store: Store,
    /// See [`Sources::branches`].
    pub branches: Vec<Hash>,
    /// Whether the buckets are known to hold two logs, so that none may be left unread.
    pub has_two_logs: bool,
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
    /// The blocks of the disks' overflow areas, once a block has been found nowhere else.
    overflowed: OnceLock<BTreeMap<BlockRef, Block>>,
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
        let watched: Vec<_> = sources.disks.iter().map(watch).collect();
        for disk in &watched {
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
            overflowed: OnceLock::new(),
        });
        let nothing = Store::new(Arc::new(MemoryDisk::default()), ledger, geometry, 0);
        Ok(Self {
            store: nothing.read_through(fetcher.clone(), CACHE_BLOCKS),
            fetcher,
            branches: sources.branches.clone(),
            has_two_logs: false,
        })
    }

    /// A name for the first store that has the incarnation's origin, or else for the first store. It
    /// stays the same while a plan is being published, even to a store that was empty.
    pub fn home_store(&self) -> Result<String, Outage> {
        for archive in (0..ATTEMPTS).flat_map(|_| self.archives()) {
            if let Some(origin) = MetadataError::allow_lost(archive.origin())? {
                let id = origin.identity.bucket.0;
                return Ok(format!("{} {id}", archive.bucket().name()));
            }
        }
        let first = self.archives().first();
        Ok(first.map_or("", |it| it.bucket().name()).into())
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

    /// Whether some bucket has another log block in the place of the last block of `head`.
    pub fn has_other_block(&self, head: Head) -> Result<bool, Outage> {
        let index = head.blocks.saturating_sub(1);
        let is_other = |it: &Block| it.address().index() == index && it.hash() != head.hash;
        for archive in (0..ATTEMPTS).flat_map(|_| self.archives()) {
            let blocks = archive.log_part(index / self.part_blocks())?;
            if blocks.iter().any(is_other) {
                return Ok(true);
            }
        }
        Ok(false)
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
        if let Err(error) = self.expect_all_opened() {
            return error;
        }
        match self.fetcher.last_outage.lock().clone() {
            Some(outage) if damage.flaw == Flaw::Unreachable => outage.into(),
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
        let count = (end.blocks - first) as usize;
        let from_disks = self.disks().iter().map(|disk| {
            Ok(disk
                .survey(Address::Log(first), count)
                .into_iter()
                .flatten()
                .collect())
        });
        let from_archives = self
            .archives()
            .iter()
            .map(|it| it.log_part(first / self.part_blocks()));
        // The run may also be under an incarnation that the log was recovered from.
        let from_others = self.archives().iter().flat_map(|archive| {
            let listed = incarnations(archive.bucket()).unwrap_or_default();
            let others = listed.into_iter().rev();
            others.map(|it| {
                let other = archive.for_incarnation(it.incarnation);
                other.log_part(first / self.part_blocks())
            })
        });
        let mut guesses = from_disks.chain(from_archives).chain(from_others);

        let mut candidates = BTreeMap::<BlockRef, Block>::new();
        let mut blocks = Vec::with_capacity(count);
        let mut hash = end.hash;
        for index in (first..end.blocks).rev() {
            let name = BlockRef {
                address: Address::Log(index),
                hash,
            };
            while !candidates.contains_key(&name) {
                // Try the next source's bulk read, and ignore an outage there. If no bulk read
                // supplies the block, it is read by address and hash, and that read reports any
                // outage.
                let found = match guesses.next() {
                    Some(found) => found.unwrap_or_default(),
                    None => self
                        .store
                        .read_all(&[name])
                        .map_err(|it| self.explain(it))?,
                };
                candidates.extend(found.into_iter().map(|block: Block| (block.name(), block)));
            }
            hash = candidates[&name].parent();
            blocks.extend(candidates.remove(&name));
        }
        blocks.reverse();
        Ok(blocks)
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

    /// Looks for a block in every place of the overflow areas, and not only in its own.
    fn misdirected(&self, name: BlockRef) -> Option<Block> {
        let all = self.overflowed.get_or_init(|| {
            let blocks = (self.disks.iter()).flat_map(|it| overflowed_blocks(it.disk()));
            blocks.map(|block| (block.name(), block)).collect()
        });
        all.get(&name).cloned()
    }

    fn read_archives(&self, names: &[BlockRef]) -> Fetched {
        let flaw = |miss| match miss {
            Miss::Missing => Flaw::Absent,
            Miss::Unavailable(outage) => {
                *self.last_outage.lock() = Some(outage);
                Flaw::Unreachable
            }
        };
        self.reader
            .read(names)
            .into_iter()
            .map(|result| result.map_err(flaw))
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
                let overflowed = self.disks.iter().find_map(|it| it.read_overflow(name));
                (overflowed.or_else(|| self.splice(name))).or_else(|| self.misdirected(name))
            };
            if let Some(block) = result.is_err().then(last_resort).flatten() {
                *result = Ok(block);
            }
        }
        results
    }
}
