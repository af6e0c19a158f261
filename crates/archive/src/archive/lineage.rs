//! The objects that say where an incarnation came from, and which one has replaced it.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Ancestor, Archive};
use crate::key::Prefix;
use crate::metadata::{self, MetadataError};
use crate::{BucketError, Origin, Outage};

impl Archive {
    /// Records which incarnation this one descends from, unless an origin is already recorded.
    /// Returns the origin that the bucket then holds.
    pub fn put_origin(&self, origin: Origin) -> Result<Origin, Outage> {
        metadata::write(self.bucket(), &self.prefix.origin(), &origin)
    }

    /// Writes the origin or its copy if only the other is intact. Returns whether the bucket
    /// has an intact origin.
    pub fn mend_origin(&self) -> Result<bool, Outage> {
        let read =
            |key: String| MetadataError::allow_lost(metadata::read::<Origin>(self.bucket(), &key));
        match read(self.prefix.origin())? {
            None => match read(self.prefix.origin_copy())? {
                Some(copy) => _ = self.put_origin(copy)?,
                None => return Ok(false),
            },
            Some(origin)
                if origin.parent.is_some() && read(self.prefix.origin_copy())?.is_none() =>
            {
                // A bucket that refuses writes can still be read, so this failure is no outage.
                _ = metadata::write(self.bucket(), &self.prefix.origin_copy(), &origin);
            }
            Some(_) => {}
        }
        Ok(true)
    }

    /// Reads an incarnation's origin, or its copy if the origin is absent or damaged.
    fn any_origin(&self, prefix: Prefix) -> Result<Option<Origin>, Outage> {
        let read = |key: String| MetadataError::allow_lost(metadata::read(self.bucket(), &key));
        match read(prefix.origin())? {
            None if prefix.incarnation != 0 => read(prefix.origin_copy()),
            found => Ok(found),
        }
    }

    /// Reads which incarnation this one descends from.
    pub fn origin(&self) -> Result<Origin, MetadataError> {
        metadata::read(self.bucket(), &self.prefix.origin())
    }

    /// Stores the plan of the restore that makes this incarnation, unless one is stored already.
    pub fn put_plan<P: BorshSerialize + BorshDeserialize>(&self, plan: &P) -> Result<(), Outage> {
        metadata::write_sized(
            self.bucket(),
            &self.prefix.plan(),
            plan,
            metadata::Size::Large,
        )
        .map(drop)
    }

    /// Reads the plan of the restore that made this incarnation.
    pub fn plan<P: BorshDeserialize>(&self) -> Result<P, MetadataError> {
        metadata::read_sized(self.bucket(), &self.prefix.plan(), metadata::Size::Large)
    }

    /// Tells this incarnation's cluster to stop, by writing an object which says that incarnation
    /// `by` replaces it.
    pub fn supersede(&self, by: u64) -> Result<(), Outage> {
        metadata::write(self.bucket(), &self.prefix.superseded(), &by).map(drop)
    }

    /// The incarnation that has replaced this one, if any has.
    pub fn superseded_by(&self) -> Result<Option<u64>, MetadataError> {
        match metadata::read(self.bucket(), &self.prefix.superseded()) {
            Err(MetadataError::Absent) => Ok(None),
            result => result.map(Some),
        }
    }

    /// The lowest incarnation above this one that has any blocks or epoch markers in the bucket,
    /// whether or not it has an origin object.
    pub fn next_incarnation(&self) -> Result<Option<u64>, Outage> {
        let keys = self.bucket.list("", &self.prefix.end(), 1);
        let first = keys.map_err(BucketError::into_outage)?.into_iter().next();
        let next = first.and_then(|key| Prefix::of_object(&key));
        let is_later = |it: &Prefix| it.ledger == self.prefix.ledger && *it > self.prefix;
        Ok(next.filter(is_later).map(|it| it.incarnation))
    }

    /// This incarnation of the ledger, followed by the earlier incarnations that it was restored or
    /// recovered from, newest first. The list ends early at an incarnation whose origin object is
    /// lost.
    pub(super) fn ancestry(&self) -> Result<Vec<Ancestor>, Outage> {
        if let Some(known) = &self.cache.lock().ancestry {
            return Ok(known.clone());
        }
        let mut child = Ancestor {
            prefix: self.prefix,
            shared_blocks: u64::MAX,
        };
        let mut ancestry = vec![child];
        loop {
            let Some(origin) = self.any_origin(child.prefix)? else {
                return Ok(ancestry);
            };
            let Some(fork) = origin.parent else { break };
            let prefix = Prefix {
                incarnation: fork.incarnation,
                ..self.prefix
            };
            if ancestry.iter().any(|known| known.prefix == prefix) {
                break;
            }
            child = Ancestor {
                prefix,
                shared_blocks: child.shared_blocks.min(fork.head.blocks),
            };
            ancestry.push(child);
        }
        self.cache.lock().ancestry = Some(ancestry.clone());
        Ok(ancestry)
    }
}
