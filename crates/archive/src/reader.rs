//! Reads blocks from whichever of the archive's buckets has them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use mendlog_store::{Address, Block, BlockRef, BlockSource, Flaw, splice};

use crate::{Archive, Miss};

/// Reads from several buckets as if they were one. As a [`BlockSource`], it lets a `Store` read
/// archived history.
pub struct Reader {
    archives: Vec<Archive>,
    /// The index of the bucket to ask first, modulo the number of buckets. After an outage it moves
    /// to the next bucket, so that one hung bucket does not delay every read.
    preferred: AtomicUsize,
}

impl Reader {
    /// A reader of these buckets.
    pub fn new(archives: Vec<Archive>) -> Self {
        Self {
            archives,
            preferred: AtomicUsize::new(0),
        }
    }

    /// The reader's buckets, in the order in which they were given.
    pub fn archives(&self) -> &[Archive] {
        &self.archives
    }

    /// Makes later reads ask the bucket at index `nth` first.
    pub fn prefer(&self, nth: usize) {
        self.preferred.store(nth, Ordering::Relaxed);
    }

    /// Reads blocks by address and hash. A block's result is [`Miss::Missing`] only if every bucket
    /// answered that it lacks the block, and their damaged copies cannot be spliced.
    pub fn read(&self, names: &[BlockRef]) -> Vec<Result<Block, Miss>> {
        let mut results = vec![Err(Miss::Missing); names.len()];
        let first = self.preferred.load(Ordering::Relaxed);
        for nth in (first..first + self.archives.len()).map(|nth| nth % self.archives.len()) {
            let open: Vec<usize> = (0..names.len())
                .filter(|&slot| results[slot].is_err())
                .collect();
            let wanted: Vec<BlockRef> = open.iter().map(|&slot| names[slot]).collect();
            let archive = &self.archives[nth];
            let found =
                archive.concurrently(&wanted, |name| name.address, |names| archive.read(names));
            for (slot, result) in open.into_iter().zip(found) {
                match result {
                    Ok(block) => results[slot] = Ok(block),
                    Err(Miss::Missing) => {}
                    Err(outage) => {
                        self.prefer(nth + 1);
                        results[slot] = Err(outage);
                    }
                }
            }
        }
        self.splice_missing(names, &mut results);
        results
    }

    /// Rebuilds each missing log block whose every entry is intact in some bucket. One bucket alone
    /// is not spliced, so that a check of it reports all its damage.
    fn splice_missing(&self, names: &[BlockRef], results: &mut [Result<Block, Miss>]) {
        let mut buckets = self.archives.iter().map(|it| it.bucket().name());
        let first = buckets.next();
        if buckets.all(|name| Some(name) == first) {
            return;
        }
        let is_open = |&slot: &usize| {
            matches!(results[slot], Err(Miss::Missing))
                && matches!(names[slot].address, Address::Log(_))
        };
        let open: Vec<usize> = (0..names.len()).filter(is_open).collect();
        let wanted: Vec<BlockRef> = open.iter().map(|&slot| names[slot]).collect();
        let mut copies = BTreeMap::<u64, Vec<Bytes>>::new();
        let mut miss = Miss::Missing;
        for archive in self.archives.iter().filter(|_| !open.is_empty()) {
            match archive.damaged_copies(&wanted) {
                Ok(found) => {
                    for (index, copy) in found {
                        copies.entry(index).or_default().push(copy);
                    }
                }
                Err(outage) => miss = outage.into(),
            }
        }
        for slot in open {
            let ledger = self.archives[0].prefix().ledger;
            let copies = copies.get(&names[slot].address.index());
            // If no header is intact, the block that was asked for before this may be its parent.
            let parents = Vec::from_iter(names[..slot].last().map(|it| it.hash));
            let spliced = copies.and_then(|it| splice(ledger, names[slot], it, &parents));
            results[slot] = spliced.ok_or_else(|| miss.clone());
        }
    }
}

impl BlockSource for Reader {
    fn fetch(&self, names: &[BlockRef]) -> Vec<Result<Block, Flaw>> {
        let flaw = |miss| match miss {
            Miss::Missing => Flaw::Absent,
            Miss::Unavailable(_) => Flaw::Unreachable,
        };
        self.read(names)
            .into_iter()
            .map(|result| result.map_err(flaw))
            .collect()
    }

    fn fetch_unverified(&self, addresses: &[Address]) -> Vec<Block> {
        let preferred = self.preferred.load(Ordering::Relaxed) % self.archives.len().max(1);
        let Some(archive) = self.archives.get(preferred) else {
            return Vec::new();
        };
        archive.concurrently(
            addresses,
            |&address| address,
            |addresses| archive.read_unverified(addresses),
        )
    }
}
