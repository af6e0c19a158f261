//! Work that blocks. A job owns all that it needs, and gives back a value; it never calls the replica.

use std::{fmt, io};

use mendlog_base::{Hash, Position, View};
use mendlog_books::feed::TailChunk;
use mendlog_books::{Books, Manifest};
use mendlog_ledger::Transfer;
use mendlog_store::record::{Reading, Writer};
use mendlog_store::{BlockRef, Damage, FileName};

use crate::Ticket;
use crate::divergence::Comparison;
use crate::log::{Served, Walked};
use crate::mend::{Examined, StepId, Swept};
use crate::replica::Attempt;
use crate::service::Looked;
use crate::shelf::{Manifests, Progress, Stepped};

/// Jobs of one lane should never have to wait for a thread behind jobs of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// One at a time.
    Log,
    /// One at a time.
    Record,
    /// One at a time.
    Apply,
    /// Up to 8 at a time.
    Resolve,
    /// Clients' reads, and repairs. Up to 30 or so at a time.
    Read,
    /// Chores, scrubbing and catch-up. Up to 12 or so at a time.
    Background,
}

pub struct Job {
    lane: Lane,
    name: &'static str,
    pace: Option<f64>,
    work: Box<dyn FnOnce() -> Finished + Send>,
}

impl Job {
    pub(crate) fn new(
        lane: Lane,
        name: &'static str,
        work: impl FnOnce() -> Finished + Send + 'static,
    ) -> Self {
        Self { lane, name, pace: None, work: Box::new(work) }
    }

    pub(crate) fn paced(self, pace: Option<f64>) -> Self {
        Self { pace, ..self }
    }

    /// How many bytes a second are fast enough for its reads and writes, if it is in no hurry.
    pub fn pace(&self) -> Option<f64> {
        self.pace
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

/// What came of a job, for [`Replica::finish`](crate::Replica::finish).
pub struct Done(pub(crate) Finished);

/// Counts the times that the books have been put away and opened afresh. A job that was begun for
/// earlier books carries an earlier edition, and its result is dropped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Edition(pub u64);

pub(crate) enum Finished {
    Nothing,
    FreeSpace(io::Result<u64>),
    Recovered(Box<Attempt>),
    RecordWritten(Writer, io::Result<()>),
    RecordChecked(Writer, Reading),

    /// The batches with these hashes were written.
    Appended(io::Result<Vec<Hash>>),
    TailChecked(Walked<Hash>),
    Fetched(BlockRef, Walked<mendlog_store::Block>),
    Served(Served),
    HashLookedUp(Comparison, Option<BlockRef>),

    Examined(Examined),
    Mended(Vec<BlockRef>, io::Result<()>),
    Swept(StepId, Swept),

    Looked(Edition, Looked),
    TailRead(Edition, Ticket, Result<TailChunk, Damage>),
    Expiries(View, Vec<Transfer>),
    Listed(io::Result<Vec<FileName>>),
    Removed,
    Books(Edition, BooksFinished),
}

pub(crate) enum BooksFinished {
    LogChecked(Walked<Hash>),
    Manifests(Result<Manifests, Damage>),
    Opening(Stepped<Books>),
    Pipeline(Progress),
    Chore(u64, Stepped<Option<Manifest>>),
    Hashing(Stepped<(Position, Hash)>),
}
