//! Reads blocks from whichever of the archive's buckets has them.

use std::sync::atomic::{AtomicUsize, Ordering};

use mendlog_store::{Address, Block, BlockRef, BlockSource, Flaw};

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
    /// answered that it lacks the block.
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
        results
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
