//! The [`Bucket`] trait: the operations that the archive needs from an object store. The server
//! implements it for real stores, and the simulator for stores with injected faults.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;

/// The most keys to ask for in one listing call, which is the most that S3 returns.
pub(crate) const LIST_PAGE: usize = 1000;

/// A closure that makes calls to a bucket, for [`Bucket::run_concurrently`].
pub type Task<'a> = Box<dyn FnOnce() + Send + 'a>;

/// An object store: a flat set of objects, named by keys. Any call may fail, or may report success
/// and return wrong data.
///
/// Calls block, and an implementation must time them out. It need not retry, since the callers do.
/// The trait has no way to delete an object, so the credentials need no permission to delete.
pub trait Bucket: Send + Sync {
    /// The bucket's URL, for logs and the status. It must not contain credentials.
    fn name(&self) -> &str;

    /// Runs tasks that call this bucket, concurrently if that would be quicker, and returns when
    /// all have ended. The replica's deterministic code cannot start threads, so it uses this
    /// method to overlap the round trips of one large read.
    fn run_concurrently(&self, tasks: Vec<Task<'_>>) {
        tasks.into_iter().for_each(|task| task());
    }

    /// Stores an object atomically and durably.
    fn put(&self, key: &str, bytes: Bytes, mode: PutMode) -> Result<(), BucketError>;

    /// Reads an object, or a range of its bytes. The result is short, or empty, if the object ends
    /// before the range does.
    fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError>;

    /// The first `limit` keys, in byte order, that begin with `prefix` and are greater than
    /// `after`. The prefix is empty or ends in `/`, and keys at any depth below it are included. A
    /// result with fewer than `limit` keys means that there are no more.
    fn list(&self, prefix: &str, after: &str, limit: usize) -> Result<Vec<String>, BucketError>;
}

impl fmt::Debug for dyn Bucket {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// What a put does if an object with its key already exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PutMode {
    /// Fails with [`BucketError::AlreadyExists`].
    Create,
    /// Replaces the existing object. This is used only to repair an object that has been read and
    /// found damaged.
    Overwrite,
}

/// Why a call to a bucket failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BucketError {
    /// The bucket answered, and has no such object. If the bucket itself does not exist, that is
    /// reported as an outage instead.
    #[error("no such object")]
    NotFound,
    /// A create-only put found the key taken.
    #[error("the object already exists")]
    AlreadyExists,
    /// The bucket answered a get with an error, which may concern only this object. The outage is
    /// what to report if other objects cannot be read either.
    #[error(transparent)]
    Unreadable(Outage),
    /// The call failed without showing whether the object exists.
    #[error(transparent)]
    Unavailable(#[from] Outage),
}

impl BucketError {
    /// Converts any error to an outage. This is for calls such as listing, for which "not found"
    /// and "already exists" are not valid answers.
    pub fn into_outage(self) -> Outage {
        match self {
            Self::Unavailable(outage) | Self::Unreadable(outage) => outage,
            other => Outage::new(OutageCause::Unreliable, other.to_string()),
        }
    }
}

/// A failure to use a bucket, which does not show whether an object exists. It is never a reason to
/// think that data is lost.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}: {detail}", cause.label())]
pub struct Outage {
    /// The kind of failure.
    pub cause: OutageCause,
    /// What the bucket or the network said. It must not contain credentials.
    pub detail: String,
}

impl Outage {
    /// An outage with this cause and explanation.
    pub fn new(cause: OutageCause, detail: impl Into<String>) -> Self {
        Self {
            cause,
            detail: detail.into(),
        }
    }
}

/// The kinds of [`Outage`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutageCause {
    /// A timeout, a network error, a server error, or a bucket that does not exist.
    Unreachable,
    /// The bucket asked for fewer calls.
    Throttled,
    /// The credentials were refused.
    Refused,
    /// The bucket has no room, or is over its quota.
    Full,
    /// The bucket contradicted itself, for example by acknowledging a put and then not having the
    /// object.
    Unreliable,
    /// One object cannot be read, although others can. The detail names its key.
    Unreadable,
    /// The bucket answers, but lacks some of the history that it should have.
    Incomplete,
    /// The bucket holds another ledger, or was written in another format version.
    Foreign,
    /// The other replicas use a different bucket in its place, as when a directory is not mounted
    /// or a URL is mistyped.
    Unshared,
    /// The bucket holds entries of this ledger that are not in this cluster's log.
    Forked,
    /// The bucket is the replica's other bucket, under another URL.
    Duplicate,
}

impl OutageCause {
    /// One word, for metric labels and logs.
    pub fn label(self) -> &'static str {
        match self {
            Self::Unreachable => "unreachable",
            Self::Throttled => "throttled",
            Self::Refused => "refused",
            Self::Full => "full",
            Self::Unreliable => "unreliable",
            Self::Unreadable => "unreadable",
            Self::Incomplete => "incomplete",
            Self::Foreign => "foreign",
            Self::Unshared => "unshared",
            Self::Forked => "forked",
            Self::Duplicate => "duplicate",
        }
    }
}

/// All the keys under `prefix` that are greater than `after`, however many pages that takes.
pub(crate) fn list_all(
    bucket: &dyn Bucket,
    prefix: &str,
    after: &str,
) -> Result<Vec<String>, Outage> {
    list_keys(bucket, prefix.to_owned(), after.to_owned()).collect()
}

/// Iterates over the keys under `prefix` that are greater than `after`. Each page is requested only
/// when the caller reaches it. The iteration ends after the first error.
pub(crate) fn list_keys(
    bucket: &dyn Bucket,
    prefix: String,
    after: String,
) -> impl Iterator<Item = Result<String, Outage>> {
    let mut next_after = Some(after);
    let pages = std::iter::from_fn(move || {
        let after = next_after.take()?;
        let page = match bucket.list(&prefix, &after, LIST_PAGE) {
            Ok(page) => page,
            Err(error) => return Some(vec![Err(error.into_outage())]),
        };
        // Stop after a short page, which is the last. Also stop if a page does not advance past
        // `after`, since a faulty bucket could otherwise be asked for the same page forever.
        next_after = page
            .last()
            .filter(|last| page.len() >= LIST_PAGE && **last > after)
            .cloned();
        Some(page.into_iter().map(Ok).collect())
    });
    pages.flatten()
}
