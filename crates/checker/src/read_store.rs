//! Reads whatever a store holds of a ledger. Incarnations are found by their keys alone, so none is
//! missed because its origin is lost, or because a marker says that it does not matter.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use mendlog_archive::{
    Archive, Bucket, BucketError, ListedEpochMarker, MetadataError, Object, Outage, OutageCause,
    Task,
};
use mendlog_base::{Hash, ReplicaId, ReplicaSet};
use mendlog_state::Checkpoint;
use mendlog_store::{BLOCK_SIZE, Geometry, LedgerId};
use parking_lot::Mutex;

use crate::list::parse_hash;
use crate::read_disk::{Found, log_block};
use crate::sources::{CheckError, Sources};

/// The most keys that a store returns for one call.
const PAGE: usize = 1000;
/// How many parts share a directory, which is called a *group*.
pub(crate) const GROUP_PARTS: u64 = 1000;
/// How many digits a block's index has in a key.
const INDEX_DIGITS: usize = 13;
/// How many calls to one store may be in flight.
const CONCURRENT_CALLS: usize = 128;
/// How often a read is made before its blocks count as damaged.
pub(crate) const READ_ATTEMPTS: usize = 3;

/// The keys of one incarnation in one store.
pub(crate) struct Prefix {
    pub archive: Archive,
    pub incarnation: u64,
    pub markers: Vec<Marker>,
    pub geometry: Geometry,
    bucket: Arc<dyn Bucket>,
    ledger: LedgerId,
    /// The text with which the keys of its log begin.
    log: String,
}

/// An epoch marker.
pub(crate) struct Marker {
    /// The root hash of the checkpoint's manifest, from the key.
    pub root: Hash,
    pub is_read_back: bool,
    /// The marker's contents, unless no copy of them is intact.
    pub checkpoint: Option<Checkpoint>,
}

impl Prefix {
    /// Every prefix of the ledger in a store.
    pub fn all(bucket: &Arc<dyn Bucket>, sources: &Sources) -> Result<Vec<Self>, CheckError> {
        let ours = format!("{}-", sources.ledger);
        let mut prefixes = Vec::new();
        let mut after = ours.clone();
        loop {
            let keys = list(&**bucket, "", &after, 1)?;
            let Some(key) = keys.first().filter(|it| it.starts_with(&ours)) else {
                return Ok(prefixes);
            };
            let Some((directory, _)) = key.split_once('/') else {
                after.clone_from(key);
                continue;
            };
            // `0` is the character after `/`, so this passes over all the keys in the directory.
            after = format!("{directory}0");
            let number = u64::from_str_radix(&directory[ours.len()..], 16).ok();
            if let Some(number) = number.filter(|it| directory == format!("{ours}{it:016x}")) {
                let mut prefix = Self {
                    archive: Archive::new(bucket.clone(), sources.ledger, number, sources.geometry)
                        .tolerating_lost_identity(),
                    incarnation: number,
                    markers: Vec::new(),
                    bucket: bucket.clone(),
                    geometry: sources.geometry,
                    ledger: sources.ledger,
                    log: format!("{directory}/log/"),
                };
                prefix.markers = prefix.read_markers(&format!("{directory}/epochs/"))?;
                prefixes.push(prefix);
            }
        }
    }

    /// The store's name.
    pub fn store(&self) -> &str {
        self.archive.bucket().name()
    }

    /// The same store's handle on another incarnation, which need have no keys of its own yet.
    pub fn archive_of(&self, incarnation: u64) -> Archive {
        Archive::new(self.bucket.clone(), self.ledger, incarnation, self.geometry)
    }

    /// Fails unless the outage is of one object only, which then counts as damaged.
    pub fn allow_damage(&self, outage: Outage) -> Result<(), CheckError> {
        if outage.cause == OutageCause::Unreadable {
            return Ok(());
        }
        Err(CheckError::of_store(self.archive.bucket())(outage))
    }

    fn read_markers(&self, directory: &str) -> Result<Vec<Marker>, CheckError> {
        let mut listed = BTreeMap::new();
        for key in self.keys(directory.to_owned(), String::new()) {
            if let Some((segments, root, reader)) = parse_marker(&key?[directory.len()..]) {
                let readers = listed.entry((segments, root)).or_insert(ReplicaSet::NONE);
                *readers = reader.map_or(*readers, |it| readers.with(it));
            }
        }
        self.concurrently(&Vec::from_iter(listed), |&((segments, root), readers)| {
            let listed = ListedEpochMarker {
                incarnation: self.incarnation,
                segments,
                root,
                readers,
            };
            let marker = match self.archive.read_epoch_marker(&listed) {
                Err(MetadataError::Unavailable(outage)) => {
                    self.allow_damage(outage)?;
                    None
                }
                other => other.ok(),
            };
            Ok(Marker {
                root,
                is_read_back: readers != ReplicaSet::NONE,
                checkpoint: marker.map(|it| Checkpoint {
                    head: it.head,
                    manifest: it.manifest,
                }),
            })
        })
    }

    /// The log objects from the start of a part on, in order of their blocks.
    pub fn objects_from(&self, part: u64) -> impl Iterator<Item = Result<Object, CheckError>> {
        let keys = self.keys(self.log.clone(), self.directory(part));
        keys.filter_map(|key| key.map(|it| self.parse_object(it)).transpose())
    }

    /// The log objects of one part, in order of their blocks.
    pub fn objects_in(&self, part: u64) -> Result<Vec<Object>, CheckError> {
        let keys = self.keys(self.directory(part), String::new());
        let objects = keys.filter_map(|key| key.map(|it| self.parse_object(it)).transpose());
        objects.collect()
    }

    /// What every log object has in the places of the blocks at `indexes`.
    pub fn read_log(&self, indexes: Range<u64>) -> Result<Vec<Found>, CheckError> {
        let size = self.archive.part_blocks();
        let parts = Vec::from_iter(indexes.start / size..indexes.end.div_ceil(size));
        let within =
            |it: &Object| it.blocks.start.max(indexes.start)..it.blocks.end.min(indexes.end);
        let mut objects = self
            .concurrently(&parts, |&it| self.objects_in(it))?
            .concat();
        objects.retain(|it| !within(it).is_empty());
        let found = self.concurrently(&objects, |it| self.read(it, within(it)))?;
        Ok(found.into_iter().flatten().collect())
    }

    /// What an object has in the place of each block at `indexes`.
    pub fn read(&self, object: &Object, indexes: Range<u64>) -> Result<Vec<Found>, CheckError> {
        let blank = |index| Found::Damaged(index, Bytes::new());
        let mut found: Vec<Found> = indexes.clone().map(blank).collect();
        for _ in 0..READ_ATTEMPTS {
            let bytes = match object.read(self.archive.bucket(), indexes.clone()) {
                Ok(bytes) => bytes,
                Err(BucketError::NotFound) => continue,
                Err(error) => {
                    self.allow_damage(error.into_outage())?;
                    break;
                }
            };
            for (slot, chunk) in found.iter_mut().zip(bytes.chunks_exact(BLOCK_SIZE)) {
                if let Found::Damaged(index, _) = *slot {
                    let chunk = bytes.slice_ref(chunk);
                    let block = log_block(self.ledger, chunk.clone());
                    let block = block.filter(|it| it.index() == index);
                    *slot = block.map_or(Found::Damaged(index, chunk), Found::Intact);
                }
            }
            if found.iter().all(|it| matches!(it, Found::Intact(_))) {
                break;
            }
        }
        Ok(found)
    }

    /// Maps `items` with up to [`CONCURRENT_CALLS`] calls in flight.
    pub fn concurrently<T: Sync, R: Send>(
        &self,
        items: &[T],
        call: impl Fn(&T) -> Result<R, CheckError> + Sync,
    ) -> Result<Vec<R>, CheckError> {
        let failure = Mutex::new(None);
        let mut results: Vec<Option<R>> = items.iter().map(|_| None).collect();
        let queue = Mutex::new(items.iter().zip(&mut results));
        // After one failure, each further call to a store that is down could cost a timeout.
        let next = || queue.lock().next().filter(|_| failure.lock().is_none());
        let work = || {
            while let Some((item, result)) = next() {
                *result = call(item).map_err(|it| *failure.lock() = Some(it)).ok();
            }
        };
        let tasks = (0..items.len().min(CONCURRENT_CALLS)).map(|_| Box::new(work) as Task);
        self.archive.bucket().run_concurrently(tasks.collect());
        match failure.into_inner() {
            Some(error) => Err(error),
            None => Ok(results.into_iter().flatten().collect()),
        }
    }

    fn directory(&self, part: u64) -> String {
        let group = part / GROUP_PARTS;
        format!("{}{group:010}/{:03}/", self.log, part % GROUP_PARTS)
    }

    /// Parses a log object's key. Returns `None` for a key that mendlog would not have written.
    fn parse_object(&self, key: String) -> Option<Object> {
        let (directory, name) = key.split_at(key.rfind('/')? + 1);
        let (first, rest) = name.split_once('-')?;
        let (end, root) = rest.split_once('-')?;
        // A number with other padding would sort out of order.
        let index = |text: &str| {
            text.parse()
                .ok()
                .filter(|it: &u64| format!("{it:0INDEX_DIGITS$}") == text)
        };
        let blocks: Range<u64> = index(first)?..index(end)?;
        let root = parse_hash(root.strip_suffix(".packed").unwrap_or(root))?;
        let size = self.archive.part_blocks();
        let part = blocks.start / size;
        let is_in_place = !blocks.is_empty()
            && (blocks.end - 1) / size == part
            && directory == self.directory(part);
        is_in_place.then_some(Object { key, blocks, root })
    }

    /// The keys under `directory` that follow `after`. A page is asked for only when it is reached.
    fn keys(
        &self,
        directory: String,
        after: String,
    ) -> impl Iterator<Item = Result<String, CheckError>> {
        let mut next = Some(after);
        let pages = std::iter::from_fn(move || {
            Some(
                match list(self.archive.bucket(), &directory, &next.take()?, PAGE) {
                    Ok(page) => {
                        next = page.last().filter(|_| page.len() >= PAGE).cloned();
                        page.into_iter().map(Ok).collect()
                    }
                    Err(error) => vec![Err(error)],
                },
            )
        });
        pages.flatten()
    }
}

/// One page of keys. It fails if the store returns keys that were not asked for, since a caller that
/// believed them might never end.
fn list(
    bucket: &dyn Bucket,
    directory: &str,
    after: &str,
    limit: usize,
) -> Result<Vec<String>, CheckError> {
    let keys = bucket.list(directory, after, limit);
    let keys = keys.map_err(|it| CheckError::of_store(bucket)(it.into_outage()))?;
    if keys
        .iter()
        .all(|it| it.starts_with(directory) && **it > *after)
    {
        return Ok(keys);
    }
    let cause = OutageCause::Unreliable;
    let outage = Outage::new(cause, "it lists keys that were not asked for");
    Err(CheckError::of_store(bucket)(outage))
}

/// Parses the name of an epoch marker or of a read-back statement, which also names a replica.
fn parse_marker(name: &str) -> Option<(u32, Hash, Option<ReplicaId>)> {
    let (marker, reader) = name.split_once("-read-by-").unwrap_or((name, ""));
    let (segments, root) = marker.split_once('-')?;
    let reader = reader.parse().ok().filter(|&it| it < ReplicaId::LIMIT);
    Some((
        segments.parse().ok()?,
        parse_hash(root)?,
        reader.map(ReplicaId),
    ))
}
