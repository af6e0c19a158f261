//! Refuses to create objects in a store that would overwrite them.
//!
//! Only one of two plans, or of two sites, may win a claim. A store that speaks S3 need not obey
//! `If-None-Match`, so each process repeats its first successful put, which must then be refused.

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use mendlog_archive::{Bucket, BucketError, Outage, OutageCause, PutMode, Task};

pub(super) struct Exclusive<B> {
    bucket: B,
    overwrites: OnceLock<bool>,
}

impl<B: Bucket> Exclusive<B> {
    pub fn new(bucket: B) -> Self {
        Self {
            bucket,
            overwrites: OnceLock::new(),
        }
    }

    /// Creates an object again. It tries twice, in case somebody has just deleted it.
    fn takes_again(&self, key: &str, bytes: &Bytes) -> Result<bool, BucketError> {
        let put = || self.bucket.put(key, bytes.clone(), PutMode::Create);
        match put().and_then(|()| put()) {
            Err(BucketError::AlreadyExists) => Ok(false),
            result => result.map(|()| true),
        }
    }
}

impl<B: Bucket> Bucket for Exclusive<B> {
    fn name(&self) -> &str {
        self.bucket.name()
    }

    fn run_concurrently(&self, tasks: Vec<Task<'_>>) {
        self.bucket.run_concurrently(tasks);
    }

    fn put(&self, key: &str, bytes: Bytes, mode: PutMode) -> Result<(), BucketError> {
        match self.overwrites.get() {
            Some(false) => return self.bucket.put(key, bytes, mode),
            _ if mode == PutMode::Overwrite => return self.bucket.put(key, bytes, mode),
            Some(true) => {}
            None => {
                self.bucket.put(key, bytes.clone(), mode)?;
                let overwrites = self.takes_again(key, &bytes)?;
                if !*self.overwrites.get_or_init(|| overwrites) {
                    return Ok(());
                }
            }
        }
        let detail = "it ignores If-None-Match, so two ledgers could both claim it; use a store with conditional writes. \
            For `restore` or `recover`, copy every object to such a store, give that with --archive, and give this one only with --gone";
        Err(Outage::new(OutageCause::Refused, detail).into())
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.bucket.get(key, range)
    }

    fn list(&self, prefix: &str, after: &str, limit: usize) -> Result<Vec<String>, BucketError> {
        self.bucket.list(prefix, after, limit)
    }
}

#[cfg(test)]
mod tests {
    use mendlog_archive::MemoryBucket;

    use super::*;

    struct Overwriting(MemoryBucket);

    impl Bucket for Overwriting {
        fn name(&self) -> &str {
            self.0.name()
        }

        fn put(&self, key: &str, bytes: Bytes, _: PutMode) -> Result<(), BucketError> {
            self.0.put(key, bytes, PutMode::Overwrite)
        }

        fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
            self.0.get(key, range)
        }

        fn list(
            &self,
            prefix: &str,
            after: &str,
            limit: usize,
        ) -> Result<Vec<String>, BucketError> {
            self.0.list(prefix, after, limit)
        }
    }

    #[test]
    fn no_store_lets_two_claims_win() {
        let claim =
            |store: &dyn Bucket| ["a", "b"].map(|it| store.put("key", it.into(), PutMode::Create));
        let sound = Exclusive::new(MemoryBucket::default());
        assert_eq!(claim(&sound), [Ok(()), Err(BucketError::AlreadyExists)]);

        let faulty = Exclusive::new(Overwriting(MemoryBucket::default()));
        for result in claim(&faulty) {
            assert!(result.unwrap_err().to_string().contains("If-None-Match"));
        }
        assert_eq!(faulty.get("key", None).unwrap(), "a");
    }
}
