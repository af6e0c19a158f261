//! What a replica needs to compare a bucket's log with its own, and the record that it leaves if
//! the bucket holds two logs.
//!
//! A log object's key has the hash of its last block, which covers the whole log up to there. So a
//! listing shows whose log each object belongs to. Anyone with a key to the bucket can make up such
//! a name, so an object counts as evidence of another log only once that block has been read.

use std::ops::Range;

use mendlog_base::Hash;
use mendlog_store::{Address, Block, BlockRef};

use super::{Archive, Listing};
use crate::metadata::{self, MetadataError};
use crate::{BucketId, Identity, Object, Outage, OutageCause};

/// A log object that an incarnation has uploaded or inherited.
#[derive(Clone, Debug)]
pub struct ListedLog {
    /// The object, as its key describes it.
    pub object: Object,
    /// If the object is an ancestor's, how many blocks that ancestor's log shares with this one.
    pub shared_blocks: Option<u64>,
}

impl Archive {
    /// Fails unless the bucket still has the ID `id`. If it does not, the calls before this one may
    /// have gone to a bare mount point, or to a bucket that has since been emptied.
    pub fn expect_bucket(&self, id: BucketId) -> Result<(), Outage> {
        let found = MetadataError::allow_lost(Identity::read(self.bucket()))?;
        if found.is_some_and(|it| (it.ledger, it.bucket) == (self.prefix.ledger, id)) {
            return Ok(());
        }
        Err(Outage::new(
            OutageCause::Unreliable,
            "it has been emptied, unmounted or replaced",
        ))
    }

    /// Whether `other` leads to this very bucket. Equal IDs do not show that, since a copy of a
    /// bucket has its ID too. So this writes an object here, and looks for it there. `number` must
    /// be freshly random.
    pub fn is_same_bucket(&self, other: &Self, number: u64) -> Result<bool, Outage> {
        self.put_twin(number)?;
        other.has_twin(number)
    }

    /// Writes an object that no existing copy of this bucket has, if `number` is freshly random.
    pub fn put_twin(&self, number: u64) -> Result<(), Outage> {
        metadata::write(self.bucket(), &self.prefix.twin(number), &number).map(drop)
    }

    /// Whether this is the bucket to which [`Self::put_twin`] wrote `number`.
    pub fn has_twin(&self, number: u64) -> Result<bool, Outage> {
        let key = self.prefix.twin(number);
        let found = MetadataError::allow_lost(metadata::read::<u64>(self.bucket(), &key))?;
        Ok(found.is_some())
    }

    /// Whether the bucket's listings show what [`Self::put_twin`] wrote.
    pub fn lists_twin(&self, number: u64) -> Result<bool, Outage> {
        let key = self.prefix.twin(number);
        let directory = self.prefix.name() + "/";
        // Only the keys that differ from it in its last digit or later can come first.
        let listed = self.bucket.list(&directory, &key[..key.len() - 1], 16);
        Ok(listed
            .map_err(crate::BucketError::into_outage)?
            .contains(&key))
    }

    /// Records that this incarnation has compared its log with the earlier ones in this bucket, when
    /// those had these [`ends`](Self::log_ends).
    pub fn put_compared(&self, ends: Hash) -> Result<(), Outage> {
        metadata::write(self.bucket(), &self.prefix.compared(ends), &0u64).map(drop)
    }

    /// Whether the bucket has what [`Self::put_compared`] writes.
    pub fn has_compared(&self, ends: Hash) -> Result<bool, Outage> {
        let found = metadata::read::<u64>(self.bucket(), &self.prefix.compared(ends));
        Ok(MetadataError::allow_lost(found)?.is_some())
    }

    /// Whether [`Self::put_compared`] has been called at all, whatever the ends were then.
    pub fn has_ever_compared(&self) -> Result<bool, Outage> {
        let directory = self.prefix.name() + "/";
        let start = format!("{directory}compared-");
        let listed = self.bucket.list(&directory, &start, 1);
        let keys = listed.map_err(crate::BucketError::into_outage)?;
        Ok(keys.iter().any(|it| it.starts_with(&start)))
    }

    /// A digest of the objects with which these incarnations' logs end. It changes if any log grows.
    pub fn log_ends(&self, incarnations: &[u64]) -> Result<Hash, Outage> {
        let mut names = Vec::new();
        for &incarnation in incarnations {
            let theirs = self.for_incarnation(incarnation);
            names.extend(incarnation.to_le_bytes());
            let listed = theirs.list_log(theirs.last_marked_block()?)?;
            names.extend(listed.iter().flat_map(|it| it.object.root.0));
        }
        Ok(Hash::of(&names))
    }

    /// The last block that the newest epoch marker covers, or 0.
    pub fn last_marked_block(&self) -> Result<u64, Outage> {
        let Some(listed) = self.epoch_markers(0)?.pop() else {
            return Ok(0);
        };
        let marker = MetadataError::allow_lost(self.read_epoch_marker(&listed))?;
        Ok(marker.map_or(0, |it| it.head.blocks.saturating_sub(1)))
    }

    /// The ledger's incarnations that have any object under their own prefixes.
    pub fn incarnations_with_objects(&self) -> Result<Vec<u64>, Outage> {
        let ours = format!("{}-", self.prefix.ledger);
        let mut after = ours.clone();
        let mut found = Vec::new();
        loop {
            let keys = self.bucket.list("", &after, 1);
            let key = keys.map_err(crate::BucketError::into_outage)?.pop();
            let Some(key) = key.filter(|it| it.starts_with(&ours) && *it > after) else {
                return Ok(found);
            };
            let prefix =
                crate::key::Prefix::of_object(&key).filter(|it| key.starts_with(&it.name()));
            found.extend(prefix.map(|it| it.incarnation));
            after = prefix.map_or(key, |it| it.end());
        }
    }

    /// The log objects that have blocks at or after index `from`, in order of their first blocks.
    pub fn list_log(&self, from: u64) -> Result<Vec<ListedLog>, Outage> {
        let mut listed = Vec::new();
        for ancestor in self.ancestry()? {
            if ancestor.shared_blocks <= from {
                continue;
            }
            let shared_blocks = (ancestor.prefix != self.prefix).then_some(ancestor.shared_blocks);
            for object in self.log_objects(ancestor.prefix, from) {
                let object = object?;
                if object.blocks.start >= ancestor.shared_blocks {
                    break;
                }
                if object.blocks.end > from {
                    listed.push(ListedLog {
                        object,
                        shared_blocks,
                    });
                }
            }
        }
        listed.sort_by_key(|it| it.object.blocks.start);
        Ok(listed)
    }

    /// All the log objects that this incarnation has uploaded itself, listed a page at a time.
    pub fn own_log(&self) -> impl Iterator<Item = Result<Object, Outage>> {
        self.log_objects(self.prefix, 0)
    }

    /// Whether an object really ends with the block of this ledger that its key names.
    pub fn is_genuine(&self, object: &Object) -> Result<bool, Outage> {
        let last = self.get_blocks(object, object.blocks.end - 1..object.blocks.end)?;
        Ok(last.iter().any(|block| block.hash() == object.root))
    }

    /// The hash of the block before block `index`, according to the log that `object` belongs to.
    pub fn parent_in(&self, object: &Object, index: u64) -> Result<Option<Hash>, Outage> {
        let blocks = self.get_blocks(object, index..index + 1)?;
        let block = blocks.iter().find(|it| it.address() == Address::Log(index));
        Ok(block.map(|block| block.parent()))
    }

    /// The blocks of an object that lie within `indexes`, and match the hashes in their own headers.
    pub fn blocks_within(
        &self,
        object: &Object,
        indexes: Range<u64>,
    ) -> Result<Vec<Block>, Outage> {
        let within = indexes.start.max(object.blocks.start)..indexes.end.min(object.blocks.end);
        self.get_blocks(object, within)
    }

    /// The hashes of the log blocks at `index` among this incarnation's own objects. If a `parent`
    /// is given, only the blocks that follow it count.
    pub fn blocks_at(&self, index: u64, parent: Option<Hash>) -> Result<Vec<Hash>, Outage> {
        let address = Address::Log(index);
        let mut hashes = Vec::new();
        for object in self.objects(self.prefix, address, Listing::Fresh)?.iter() {
            if object.blocks.contains(&index) {
                let blocks = self.get_blocks(object, index..index + 1)?;
                let follow = blocks
                    .iter()
                    .filter(|block| block.address() == address)
                    .filter(|block| parent.is_none_or(|it| it == block.parent()));
                hashes.extend(follow.map(|block| block.hash()));
            }
        }
        Ok(hashes)
    }

    /// The index of an intact block among this incarnation's own objects that is in the place of one
    /// of `run`, and differs from it. The blocks of `run` must be consecutive and in one part. An
    /// object is not read if its key shows that it ends with one of them.
    pub fn other_log_within(&self, run: &[BlockRef]) -> Result<Option<u64>, Outage> {
        let Some(Address::Log(start)) = run.first().map(|it| it.address) else {
            return Ok(None);
        };
        let end = start + run.len() as u64;
        let name = |index: u64| run[(index - start) as usize];
        let objects = self.objects(self.prefix, run[0].address, Listing::Cached)?;
        for object in objects.iter() {
            let to_read = match object.blocks.end {
                own_end if own_end <= start || object.blocks.start >= end => continue,
                own_end if own_end > end => end - 1..end,
                own_end if name(own_end - 1).hash == object.root => continue,
                _ => start..end,
            };
            for block in self.blocks_within(object, to_read)? {
                let own = name(block.address().index());
                if block.address() == own.address && block.hash() != own.hash {
                    return Ok(Some(own.address.index()));
                }
            }
        }
        Ok(None)
    }

    /// Records that two clusters have written different logs under this incarnation, and that the
    /// difference was found at or after block `from`.
    pub fn put_forked(&self, from: u64) -> Result<(), Outage> {
        metadata::write(self.bucket(), &self.prefix.forked(), &from).map(drop)
    }

    /// The value that was given to [`put_forked`](Self::put_forked) for this incarnation, if any.
    pub fn forked_from(&self) -> Result<Option<u64>, Outage> {
        MetadataError::allow_lost(metadata::read(self.bucket(), &self.prefix.forked()))
    }

    /// Whether this incarnation has a record of a fork, even a damaged one.
    pub fn has_record_of_fork(&self) -> Result<bool, Outage> {
        match metadata::read::<u64>(self.bucket(), &self.prefix.forked()) {
            Err(MetadataError::Damaged) => Ok(true),
            record => Ok(MetadataError::allow_lost(record)?.is_some()),
        }
    }

    /// Like [`forked_from`](Self::forked_from), but also for the ancestors while this incarnation
    /// has no epoch marker of its own. The newest that it inherits may be from the other log. A
    /// damaged record still shows that there is a fork, and counts as one at block 0.
    pub fn forked_from_with_ancestors(&self) -> Result<Option<u64>, Outage> {
        let mut recorded: Vec<u64> = Vec::new();
        let mut ancestry = self.ancestry()?;
        if ancestry.len() == 1 || !self.listed_epoch_markers(self.prefix, 0)?.is_empty() {
            ancestry.truncate(1);
        }
        for ancestor in ancestry {
            match metadata::read::<u64>(self.bucket(), &ancestor.prefix.forked()) {
                Err(MetadataError::Damaged) => recorded.push(0),
                record => recorded.extend(MetadataError::allow_lost(record)?),
            }
        }
        Ok(recorded.into_iter().min())
    }
}
