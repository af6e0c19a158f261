//! The real stores of the archive: S3 buckets and directories, as [`Bucket`]s.
//!
//! Neither parsing an [`ArchiveUrl`] nor [opening](ArchiveUrl::open) it contacts the store, so a
//! store that is down cannot delay a replica's start. Every call gives up after a timeout, and runs
//! at a low priority. Nothing that is logged, shown or returned as an error contains an access key.

mod credentials;
mod directory;
mod exclusive;
mod failure;
mod helpers;
mod http;
mod proxy;
mod response;
mod retrying;
mod roots;
mod s3;
mod url;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mendlog_archive::{Bucket, BucketError, Outage, OutageCause};
use parking_lot::Mutex;
pub use retrying::with_retries;
use tokio::runtime;
pub use url::{ArchiveUrl, ArchiveUrlError};

use crate::threads::{ThreadPriority, spawn_runtime_that_blocks};
use directory::DirectoryBucket;
pub(crate) use helpers::note_serves_callers;
use helpers::run_on_threads;
use s3::S3Bucket;
use url::Location;

/// The timeout of a call that transfers few bytes. A working store answers in well under a second.
/// The timeout is kept short because a hanging call delays the uploads behind it.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// The slowest transfer rate that a call's timeout allows for: the timeout grows by one second for
/// every this many bytes. The largest object therefore gets 26 s.
const SLOWEST_BYTES_PER_SECOND: u64 = 256 << 10;

/// What to do if the directory of a `file://` store does not exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfAbsent {
    /// Treat it as an empty store, and create it at the first put. If it vanishes later, that is an
    /// outage.
    Create,
    /// Fail every call to the store.
    Fail,
}

/// Why a store could not be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenStoreError {
    /// The URL, or a setting in the environment, is wrong.
    #[error(transparent)]
    Url(#[from] ArchiveUrlError),
    /// The store's thread could not be started. A later attempt may succeed.
    #[error(transparent)]
    System(#[from] io::Error),
}

impl ArchiveUrl {
    /// Prepares to use the store. It reads the local files that the URL names, and makes no call to
    /// the store.
    ///
    /// Calls to the result block, so they must not be made from an asynchronous task.
    pub fn open(&self, if_absent: IfAbsent) -> Result<Arc<dyn Bucket>, OpenStoreError> {
        let caller = Caller::start()?;
        let name = self.to_string();
        Ok(match &self.location {
            Location::Directory(root) => {
                Arc::new(DirectoryBucket::new(name, root.clone(), if_absent, caller))
            }
            Location::S3(location) => Arc::new(exclusive::Exclusive::new(S3Bucket::new(
                name, location, caller,
            )?)),
        })
    }
}

/// Runs one store's calls with a timeout. Each store has its own thread, so that a slow store
/// cannot delay calls to another store.
struct Caller {
    runtime: runtime::Handle,
    /// When a call last succeeded.
    answered_at: Mutex<Option<Instant>>,
}

impl Caller {
    fn start() -> io::Result<Self> {
        helpers::start();
        Ok(Self {
            runtime: spawn_runtime_that_blocks("archive-io".into(), ThreadPriority::Archive)?,
            answered_at: Mutex::default(),
        })
    }

    /// Blocks until `call` has finished or timed out. `bytes` is about how much it transfers, which
    /// extends the timeout.
    fn wait<T>(
        &self,
        kind: Call,
        bytes: u64,
        call: impl Future<Output = Result<T, BucketError>>,
    ) -> Result<T, BucketError> {
        let timeout = CALL_TIMEOUT + Duration::from_secs(bytes / SLOWEST_BYTES_PER_SECOND);
        let result = self
            .runtime
            .block_on(async { tokio::time::timeout(timeout, call).await });
        let Ok(result) = result else {
            let error = unreachable(format!("it did not answer within {timeout:?}"));
            // If other calls are being answered, one object may be hanging, as on a bad sector.
            let answered_at = *self.answered_at.lock();
            let is_answering = answered_at.is_some_and(|at| at.elapsed() < CALL_TIMEOUT / 2);
            return Err(match kind {
                Call::Get if is_answering => BucketError::Unreadable(error.into_outage()),
                _ => error,
            });
        };
        result.inspect(|_| *self.answered_at.lock() = Some(Instant::now()))
    }
}

/// The kinds of call to a store.
#[derive(Clone, Copy)]
enum Call {
    Put,
    Get,
    List,
}

fn unreachable(detail: impl Into<String>) -> BucketError {
    Outage::new(OutageCause::Unreachable, detail).into()
}
