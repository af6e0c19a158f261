//! Jobs and writes: the blocking work that the host does for the replica.
//!
//! A [`Job`] owns everything that it needs and returns a value, so it can run on any thread. The
//! disk writes of a commit are [`Write`]s instead. A `Write` only describes the data, so that the
//! host can use asynchronous I/O for it.

use std::any::Any;
use std::sync::Arc;
use std::{fmt, io};

use mendlog_base::{Hash, View};
use mendlog_datadir::walk::Walked;
use mendlog_ledger::{QueueId, Transfer};
use mendlog_state::KnownDuplicates;
use mendlog_state::feed::TailChunk;
use mendlog_store::superblock::{Reading, Writer};
use mendlog_store::{BlockRef, Damage, DurableWrite, FileName};

use crate::CallToken;

/// The class of a job. The host should give each lane its own threads, so that a job never waits
/// behind those of another lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Writes to the log, and the check of the log's last blocks at startup, one job at a time.
    Log,
    /// Writes and checks of the superblock, one at a time.
    Superblock,
    /// Applying batches to the state machine, one job at a time.
    Apply,
    /// Loading batches and looking up their IDs before they are applied, up to 8 jobs at a time.
    Resolve,
    /// Clients' reads and urgent repairs, up to about 30 at a time.
    Read,
    /// Maintenance, scrubbing and state transfer, up to about 12 at a time.
    Background,
    /// Calls to the archive's buckets, up to 24 at a time. Each may block until the bucket's
    /// request timeout.
    Archive,
    /// Clients' reads of pruned history, up to about 200 at a time. Each may block until a bucket's
    /// request timeout.
    OldRead,
}

/// A piece of blocking work for the host to run.
pub struct Job {
    pub ticket: Ticket,
    lane: Lane,
    name: &'static str,
    work: Box<dyn FnOnce() -> Finished + Send>,
    inline: Option<Box<dyn FnOnce() -> Option<Finished> + Send>>,
    has_time_to_spare: bool,
}

impl Job {
    /// A job that runs `work`. Its `name` appears in traces.
    pub fn new(
        lane: Lane,
        name: &'static str,
        work: impl FnOnce() -> Finished + Send + 'static,
    ) -> Self {
        Self {
            lane,
            name,
            work: Box::new(work),
            inline: None,
            has_time_to_spare: false,
            ticket: Ticket::default(),
        }
    }

    /// Adds a non-blocking way to do the same work. `attempt` returns `None` if it would have to
    /// block.
    pub fn with_inline(self, attempt: impl FnOnce() -> Option<Finished> + Send + 'static) -> Self {
        Self {
            inline: Some(Box::new(attempt)),
            ..self
        }
    }

    /// Sets what [`has_time_to_spare`](Self::has_time_to_spare) returns.
    pub fn with_time_to_spare(self, has_time_to_spare: bool) -> Self {
        Self {
            has_time_to_spare,
            ..self
        }
    }

    /// Whether the job belongs to work that is ahead of its schedule. The host may slow the job's
    /// reads and writes, so that they delay commits less.
    pub fn has_time_to_spare(&self) -> bool {
        self.has_time_to_spare
    }

    /// Whether [`try_inline`](Self::try_inline) may succeed.
    pub fn may_run_inline(&self) -> bool {
        self.inline.is_some()
    }

    /// Runs the job if it can finish in well under a millisecond, without disk I/O or a long wait
    /// for a lock. If it cannot, the job is returned as the error, and must then be
    /// [run](Self::run) normally.
    ///
    /// The replica's own thread may call this, to avoid waking another thread.
    pub fn try_inline(mut self) -> Result<Done, Self> {
        self.inline
            .take()
            .and_then(|attempt| attempt())
            .map(|finished| Done(finished, self.ticket))
            .ok_or(self)
    }

    /// The lane that the job must run in.
    pub fn lane(&self) -> Lane {
        self.lane
    }

    /// The job's name, for traces.
    pub fn name(&self) -> &'static str {
        self.name
    }

    /// Does the work, blocking as long as the disk does.
    pub fn run(self) -> Done {
        Done((self.work)(), self.ticket)
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name)
    }
}

/// One of the writes of a commit: an append to the log, a superblock that records only a new head, or
/// a side record of the commit point.
///
/// A replica has at most one of the first two kinds in flight (rule 13), and one side record.
#[derive(Debug)]
pub struct Write {
    pub data: DurableWrite,
    pub(crate) purpose: Purpose,
    pub ticket: Ticket,
}

/// What a [`Write`] is for, which decides where its result goes.
#[derive(Debug)]
pub enum Purpose {
    /// The write appends the batches with these hashes to the log.
    Append(Vec<Hash>),
    /// The write updates the superblock. The superblock writer's state is moved here for the
    /// duration, and is handed back with the result.
    Superblock(Writer),
    /// The write stores a side record.
    SideRecord,
}

impl Write {
    /// The data to write and flush.
    pub fn data(&self) -> &DurableWrite {
        &self.data
    }

    /// Whether this is a side record, which should neither wait for the other writes nor delay them.
    pub fn is_side_record(&self) -> bool {
        matches!(self.purpose, Purpose::SideRecord)
    }

    /// Turns the outcome of the write into a result for the replica. Pass `Ok` only if all the data
    /// would now survive a power cut. Even after an error, call this only once no part of the write
    /// is still in flight.
    pub fn finish(self, result: io::Result<()>) -> Done {
        let finished = match self.purpose {
            Purpose::Append(hashes) => Finished::Appended(result.map(|()| hashes)),
            Purpose::Superblock(mut writer) => {
                if result.is_ok() {
                    writer.end_append_only();
                }
                Finished::SuperblockWritten(writer, result)
            }
            Purpose::SideRecord => Finished::SideRecordWritten(result),
        };
        Done(finished, self.ticket)
    }

    /// Wraps the write in a job that calls `perform`, for a host without asynchronous I/O.
    pub fn into_job(
        self,
        perform: impl FnOnce(&DurableWrite) -> io::Result<()> + Send + 'static,
    ) -> Job {
        let (lane, name) = match self.purpose {
            Purpose::Append(_) => (Lane::Log, "append"),
            Purpose::Superblock(_) => (Lane::Superblock, "write superblock"),
            Purpose::SideRecord => (Lane::Superblock, "write side record"),
        };
        let ticket = self.ticket;
        let job = Job::new(lane, name, move || {
            let result = perform(&self.data);
            self.finish(result).0
        });
        Job { ticket, ..job }
    }
}

/// The result of a job or a write, to be passed to [`Replica::finish`](crate::Replica::finish).
pub struct Done(pub Finished, pub Ticket);

/// What a job or a write is given as it leaves the replica, and brings back with its result.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ticket {
    /// The boot ID under which it was started.
    pub boot: u64,
    /// Whether it must end before the disk is opened again.
    pub is_awaited: bool,
}

/// Counts how often the state machine has been closed and reopened. Each state machine job carries
/// the generation that it was started in, and its result is dropped if the generation has changed
/// since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Generation(pub u64);

/// The result of each kind of job. `Replica::finish` routes it to the module that started the job.
pub enum Finished {
    Nothing,
    FreeSpace(io::Result<u64>),
    /// The seed of the key that signs receipts, or the error from loading it.
    KeyLoaded(io::Result<[u8; 32]>),
    Recovered(Payload),
    SuperblockWritten(Writer, io::Result<()>),
    SuperblockChecked(Writer, Reading),
    SideRecordWritten(io::Result<()>),

    /// The hashes of the batches that were appended to the log, or the error from the write.
    Appended(io::Result<Vec<Hash>>),
    TailChecked(Walked<Hash>),
    Fetched(
        BlockRef,
        Walked<mendlog_store::Block>,
        Vec<mendlog_store::Block>,
    ),
    Overflowed(View, io::Result<()>),
    Served(Payload),
    HashLookedUp(Payload, Result<BlockRef, Option<Damage>>),

    Examined(Payload),
    Repaired(Vec<BlockRef>, io::Result<()>),
    Swept(Payload),
    FetchedFromArchive(Payload),
    Archive(Payload),
    MarkedSuperseded(io::Result<()>),
    NoteWritten(mendlog_store::NoteKind, io::Result<()>),
    NotesScrubbed(crate::ScrubReport),
    /// The hashes to keep when the log is pruned up to this block.
    HashesCollected(u64, Vec<BlockRef>),

    LookupResult(Generation, Payload),
    TailRead(Generation, CallToken, Result<TailChunk, Damage>),
    Expiries(View, Vec<(QueueId, Transfer)>),
    Screened(View, Option<Arc<KnownDuplicates>>),
    Listed(io::Result<Vec<FileName>>),
    Removed,
    StatementsIndexed(Payload),
    StateMachine(Generation, Payload),
}

/// A job's result whose type belongs to the module that started the job.
///
/// Every module imports `job` to start jobs, so `job` cannot import those modules' types without an
/// import cycle. The type is erased instead. Each variant of [`Finished`] is always built from the
/// same type, and `Replica::finish` unpacks it as that type.
pub struct Payload(Box<dyn Any + Send>);

impl Payload {
    /// Wraps a job's result.
    pub fn new(result: impl Any + Send) -> Self {
        Self(Box::new(result))
    }

    /// Returns the wrapped result. Panics if the result is not a `T`.
    pub fn unpack<T: Any>(self) -> T {
        *self.0.downcast().expect("a job's result keeps its type")
    }
}
