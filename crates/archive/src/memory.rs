//! A bucket in memory, for tests. The simulator wraps it to inject faults.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::{Bucket, BucketError, PutMode};

/// A [`Bucket`] that keeps its objects in memory and never fails.
#[derive(Default)]
pub struct MemoryBucket {
    objects: Mutex<BTreeMap<String, Bytes>>,
}

impl MemoryBucket {
    /// Gives direct access to the objects, so that a test can inspect, damage or remove them.
    pub fn with_objects<T>(&self, access: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T) -> T {
        access(&mut self.objects.lock())
    }
}

impl Bucket for MemoryBucket {
    fn name(&self) -> &str {
        "memory://"
    }

    fn put(&self, key: &str, bytes: Bytes, mode: PutMode) -> Result<(), BucketError> {
        let mut objects = self.objects.lock();
        if mode == PutMode::Create && objects.contains_key(key) {
            return Err(BucketError::AlreadyExists);
        }
        objects.insert(key.to_owned(), bytes);
        Ok(())
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let bytes = self
            .objects
            .lock()
            .get(key)
            .cloned()
            .ok_or(BucketError::NotFound)?;
        let Some(range) = range else { return Ok(bytes) };
        let end = range.end.min(bytes.len() as u64);
        Ok(bytes.slice(range.start.min(end) as usize..end as usize))
    }

    fn list(&self, prefix: &str, after: &str, limit: usize) -> Result<Vec<String>, BucketError> {
        let objects = self.objects.lock();
        let later = objects.range::<str, _>((Bound::Excluded(after.max(prefix)), Bound::Unbounded));
        let keys = later
            .map(|(key, _)| key)
            .take_while(|key| key.starts_with(prefix));
        Ok(keys.take(limit).cloned().collect())
    }
}
