//! Work that blocks. A job owns all that it needs, and gives back a value; it never calls the
//! replica.
//!
//! The two writes of a commit are not jobs but [`Write`]s, which say what is to be written and
//! leave open how.

use std::any::Any;
use std::{fmt, io};

use mendlog_base::{Hash, View};
use mendlog_ledger::Transfer;
use mendlog_state::feed::TailChunk;
use mendlog_store::superblock::{Reading, Writer};
use mendlog_store::{BlockRef, Damage, DurableWrite, FileName};

use crate::CallToken;
use crate::walk::Walked;

/// Jobs of one lane should never have to wait for a thread behind jobs of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// One at a time.
    Log,
    /// One at a time.
    Superblock,
    /// One at a time.
    Apply,
    /// Up to 8 at a time.
    Resolve,
    /// Clients' reads, and repairs. Up to 30 or so at a time.
    Read,
    /// Maintenance tasks, scrubbing and catch-up. Up to 12 or so at a time.
    Background,
    /// Calls to the archive's buckets. Up to 24 at a time. They may hang for as long as a bucket's
    /// timeout.
    Archive,
    /// Clients' reads of pruned history. Up to 24 at a time. They too may wait for a bucket's
    /// timeout.
    OldRead,
}

pub struct Job {
    lane: Lane,
    name: &'static str,
    work: Box<dyn FnOnce() -> Finished + Send>,
    inline: Option<Box<dyn FnOnce() -> Option<Finished> + Send>>,
}

impl Job {
    pub(crate) fn new(
        lane: Lane,
        name: &'static str,
        work: impl FnOnce() -> Finished + Send + 'static,
    ) -> Self {
        Self {
            lane,
            name,
            work: Box::new(work),
            inline: None,
        }
    }

    /// Adds another way to do the same work, which is brief and gives up rather than block.
    pub(crate) fn with_inline(
        self,
        attempt: impl FnOnce() -> Option<Finished> + Send + 'static,
    ) -> Self {
        Self {
            inline: Some(Box::new(attempt)),
            ..self
        }
    }

    /// Whether [`try_inline`](Self::try_inline) may succeed.
    pub fn may_run_inline(&self) -> bool {
        self.inline.is_some()
    }

    /// Runs the job if that takes well under a millisecond, with no call to the disk and no wait
    /// for a lock that is held for long. So the replica's own thread may call it, and save waking
    /// another. Otherwise it gives the job back, to be [run](Self::run).
    pub fn try_inline(mut self) -> Result<Done, Self> {
        self.inline
            .take()
            .and_then(|attempt| attempt())
            .map(Done)
            .ok_or(self)
    }

    pub fn lane(&self) -> Lane {
        self.lane
    }

    pub fn name(&self) -> &'static str {
        self.name
    }

    /// Blocks on the disk.
    pub fn run(self) -> Done {
        Done((self.work)())
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name)
    }
}

/// An append to the log, or a superblock that only says that the log has grown.
///
/// A replica has at most one under way, because the log and the superblock take turns.
#[derive(Debug)]
pub struct Write {
    pub(crate) data: DurableWrite,
    pub(crate) purpose: Purpose,
}

#[derive(Debug)]
pub(crate) enum Purpose {
    /// It holds the batches with these hashes.
    Append(Vec<Hash>),
    /// With the superblock's writer as it is while the write is in flight.
    Superblock(Writer),
}

impl Write {
    /// What must be made durable.
    pub fn data(&self) -> &DurableWrite {
        &self.data
    }

    /// Gives the result to hand back. `Ok` promises that all the data would now survive a power
    /// cut, and any result promises that none of it is still being written.
    pub fn finish(self, result: io::Result<()>) -> Done {
        Done(match self.purpose {
            Purpose::Append(hashes) => Finished::Appended(result.map(|()| hashes)),
            Purpose::Superblock(mut writer) => {
                if result.is_ok() {
                    writer.end_growth();
                }
                Finished::SuperblockWritten(writer, result)
            }
        })
    }

    /// Makes it a job that calls `perform`, for a caller that schedules all disk work alike.
    pub fn into_job(
        self,
        perform: impl FnOnce(&DurableWrite) -> io::Result<()> + Send + 'static,
    ) -> Job {
        let (lane, name) = match self.purpose {
            Purpose::Append(_) => (Lane::Log, "append"),
            Purpose::Superblock(_) => (Lane::Superblock, "write record"),
        };
        Job::new(lane, name, move || {
            let result = perform(&self.data);
            self.finish(result).0
        })
    }
}

/// What came of a job or a write, for [`Replica::finish`](crate::Replica::finish).
pub struct Done(pub(crate) Finished);

/// Counts the times that the state machine has been put away and opened afresh. A job that was
/// begun for earlier state machine carries an earlier edition, and its result is dropped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Generation(pub u64);

pub(crate) enum Finished {
    Nothing,
    FreeSpace(io::Result<u64>),
    Recovered(Payload),
    SuperblockWritten(Writer, io::Result<()>),
    SuperblockChecked(Writer, Reading),

    /// The batches with these hashes were written.
    Appended(io::Result<Vec<Hash>>),
    TailChecked(Walked<Hash>),
    Fetched(BlockRef, Walked<mendlog_store::Block>),
    Served(Payload),
    HashLookedUp(Payload, Option<BlockRef>),

    Examined(Payload),
    Mended(Vec<BlockRef>, io::Result<()>),
    Swept(Payload),
    FetchedFromArchive(Payload),
    Archive(Payload),

    LookupResult(Generation, Payload),
    TailRead(Generation, CallToken, Result<TailChunk, Damage>),
    Expiries(View, Vec<Transfer>),
    Listed(io::Result<Vec<FileName>>),
    Removed,
    StateMachine(Generation, Payload),
}

/// A job's result whose type belongs to the module that started the job.
///
/// Every module uses this one to start jobs, so this one cannot import their types without an
/// import cycle. Each variant of [`Finished`] is always built from the same type, and
/// `Replica::finish` unpacks it as that type.
pub(crate) struct Payload(Box<dyn Any + Send>);

impl Payload {
    pub fn new(result: impl Any + Send) -> Self {
        Self(Box::new(result))
    }

    /// Returns the result. It panics if that was of another type.
    pub fn unpack<T: Any>(self) -> T {
        *self.0.downcast().expect("a job's result keeps its type")
    }
}
