//! Retries for long tasks that cannot do without a store, such as a restore.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mendlog_archive::{Bucket, BucketError, OutageCause, PutMode, Task};

/// The delays between a command's attempts to reach a store. Together they are long enough to
/// outlast a brief outage, and short enough that a wrong URL is reported quickly.
const RETRY_PAUSES: [Duration; 3] = [
    Duration::from_millis(100),
    Duration::from_millis(500),
    Duration::from_secs(2),
];

/// How long a store may throttle one call. Amazon takes some tens of seconds to give a prefix more
/// capacity.
const THROTTLING_PATIENCE: Duration = Duration::from_secs(120);

/// How long an error that may mean damage must last before it is believed. Only the first damaged
/// object gets that long, so that a thousand of them do not take hours.
const DAMAGE_PATIENCE: Duration = Duration::from_secs(30);

/// The length of each pause after [`RETRY_PAUSES`].
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

/// Makes each call to a store try again if the store cannot be reached, or throttles it.
pub fn with_retries(bucket: Arc<dyn Bucket>) -> Arc<dyn Bucket> {
    Arc::new(Retrying::new(bucket, std::thread::sleep))
}

/// A store whose calls are retried, so that one dropped connection does not end a long command. The
/// store's name is added to each `Unavailable` error.
struct Retrying {
    bucket: Arc<dyn Bucket>,
    /// Whether a get has failed for all of [`DAMAGE_PATIENCE`].
    has_found_damage: AtomicBool,
    /// Whether the store has answered any call. Until then its URL may be wrong.
    has_answered: AtomicBool,
    sleep: fn(Duration),
}

impl Retrying {
    fn new(bucket: Arc<dyn Bucket>, sleep: fn(Duration)) -> Self {
        Self {
            bucket,
            has_found_damage: AtomicBool::new(false),
            has_answered: AtomicBool::new(false),
            sleep,
        }
    }

    /// How long to keep trying a call that has failed in this way.
    fn patience(&self, error: &BucketError) -> Duration {
        let (BucketError::Unavailable(outage) | BucketError::Unreadable(outage)) = error else {
            return Duration::ZERO;
        };
        let may_be_new_damage = matches!(error, BucketError::Unreadable(_))
            && self.has_answered.load(Relaxed)
            && !self.has_found_damage.load(Relaxed);
        match outage.cause {
            OutageCause::Throttled => THROTTLING_PATIENCE,
            OutageCause::Unreachable if may_be_new_damage => DAMAGE_PATIENCE,
            OutageCause::Unreachable => RETRY_PAUSES.iter().sum(),
            _ => Duration::ZERO,
        }
    }

    fn retry<T>(&self, call: impl Fn() -> Result<T, BucketError>) -> Result<T, BucketError> {
        let mut pauses = RETRY_PAUSES.into_iter();
        let began = Instant::now();
        let mut paused = Duration::ZERO;
        let mut error = loop {
            let error = match call() {
                Ok(answer) => {
                    self.has_answered.store(true, Relaxed);
                    return Ok(answer);
                }
                Err(error) => error,
            };
            let pause = pauses.next();
            // Calls that time out count against the patience, once each has had its first retries.
            let spent = if pause.is_some() {
                paused
            } else {
                paused.max(began.elapsed())
            };
            if spent >= self.patience(&error) {
                break error;
            }
            let pause = pause.unwrap_or(LONGEST_PAUSE);
            (self.sleep)(pause);
            paused += pause;
        };
        if matches!(&error, BucketError::Unreadable(it) if it.cause == OutageCause::Unreachable) {
            self.has_found_damage.store(true, Relaxed);
        }
        if let BucketError::Unavailable(outage) | BucketError::Unreadable(outage) = &mut error {
            outage.detail = format!("{}: {}", self.name(), outage.detail);
        }
        Err(error)
    }
}

impl Bucket for Retrying {
    fn name(&self) -> &str {
        self.bucket.name()
    }

    fn run_concurrently(&self, tasks: Vec<Task<'_>>) {
        self.bucket.run_concurrently(tasks);
    }

    fn put(&self, key: &str, bytes: Bytes, mode: PutMode) -> Result<(), BucketError> {
        self.retry(|| self.bucket.put(key, bytes.clone(), mode))
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.retry(|| self.bucket.get(key, range.clone()))
    }

    fn list(&self, prefix: &str, after: &str, limit: usize) -> Result<Vec<String>, BucketError> {
        self.retry(|| self.bucket.list(prefix, after, limit))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use mendlog_archive::{MemoryBucket, Outage};

    use super::*;

    thread_local!(static SLEPT: Cell<Duration> = const { Cell::new(Duration::ZERO) });

    /// Whether a call succeeds if it fails with `error` for that many seconds.
    fn outlasts(store: &Retrying, error: &BucketError, seconds: u64) -> bool {
        SLEPT.set(Duration::ZERO);
        let is_over = || SLEPT.get() >= Duration::from_secs(seconds);
        store
            .retry(|| is_over().then_some(()).ok_or(error.clone()))
            .is_ok()
    }

    #[test]
    fn a_command_waits_long_for_throttling_and_once_for_what_looks_like_damage() {
        let sleep = |pause| SLEPT.set(SLEPT.get() + pause);
        let store = Retrying::new(Arc::new(MemoryBucket::default()), sleep);
        let throttled = Outage::new(OutageCause::Throttled, "").into();
        let down = Outage::new(OutageCause::Unreachable, "");
        let damaged = BucketError::Unreadable(down.clone());

        assert!(outlasts(&store, &throttled, 100));
        assert!(!outlasts(&store, &throttled, 200));
        assert!(outlasts(&store, &down.clone().into(), 2));
        assert!(!outlasts(&store, &down.into(), 3));
        assert!(outlasts(&store, &damaged, 25));
        assert!(outlasts(&store, &damaged, 25));
        assert!(!outlasts(&store, &damaged, 40));
        assert!(!outlasts(&store, &damaged, 3));
    }
}
