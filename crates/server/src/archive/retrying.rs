//! Retries for long tasks that cannot do without a store, such as a restore.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mendlog_archive::{Bucket, BucketError, OutageCause, PutMode, Task};

/// The delays between a command's attempts to reach a store. Together they are long enough to
/// outlast a brief outage, and short enough that a wrong URL is reported quickly.
const RETRY_PAUSES: [Duration; 3] = [
    Duration::from_millis(100),
    Duration::from_millis(500),
    Duration::from_secs(2),
];

/// Makes each call to a store try again for a few seconds if the store cannot be reached.
pub fn with_retries(bucket: Arc<dyn Bucket>) -> Arc<dyn Bucket> {
    Arc::new(Retrying(bucket))
}

/// A store whose calls are retried if it is unreachable, so that one dropped connection does not
/// end a long command. The store's name is added to each `Unavailable` error.
struct Retrying(Arc<dyn Bucket>);

impl Retrying {
    fn retry<T>(&self, call: impl Fn() -> Result<T, BucketError>) -> Result<T, BucketError> {
        let mut pauses = RETRY_PAUSES.into_iter();
        loop {
            let mut answer = call();
            let Err(BucketError::Unavailable(outage) | BucketError::Unreadable(outage)) =
                &mut answer
            else {
                return answer;
            };
            let Some(pause) = pauses
                .next()
                .filter(|_| outage.cause == OutageCause::Unreachable)
            else {
                outage.detail = format!("{}: {}", self.name(), outage.detail);
                return answer;
            };
            std::thread::sleep(pause);
        }
    }
}

impl Bucket for Retrying {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn run_concurrently(&self, tasks: Vec<Task<'_>>) {
        self.0.run_concurrently(tasks);
    }

    fn put(&self, key: &str, bytes: Bytes, mode: PutMode) -> Result<(), BucketError> {
        self.retry(|| self.0.put(key, bytes.clone(), mode))
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.retry(|| self.0.get(key, range.clone()))
    }

    fn list(&self, prefix: &str, after: &str, limit: usize) -> Result<Vec<String>, BucketError> {
        self.retry(|| self.0.list(prefix, after, limit))
    }
}
