//! Everything that is computed from the log: balances, outcomes, the index and checkpoints.
//!
//! All of it is a function of the log, cut at positions and never by time, so replicas hold identical
//! blocks and can mend one another. Calls block, and are made from jobs on many threads at once. A call
//! that meets damage changes nothing and names the block; the replica mends it and calls again.

pub mod index;

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Hash, Head, Position, Timestamp, View};
use mendlog_ledger::{
    AccountId, AccountState, Caller, Operation, Outcome, Request, RequestId, Transfer, TransferId,
};
use mendlog_store::{Batch, BlockRef, ClusterId, Damage, Fault, Store, Volume};

/// Lays requests out as entries, in order, followed by one entry for each expiry. There must be at least
/// one entry, and the sum of their `weight` at most `MAX_BATCH_WEIGHT`.
pub fn seal(
    _cluster: ClusterId,
    _parent: Head,
    _view: View,
    _now: Timestamp,
    _requests: &[Request],
    _expiries: &[Transfer],
) -> Batch {
    todo!()
}

/// No more than this is sure to fit in `MAX_BATCH_BLOCKS`, even with `MAX_EXPIRIES` besides. Any one request does.
pub const MAX_BATCH_WEIGHT: usize = 1_500_000;
pub const MAX_EXPIRIES: usize = 2_000;

/// An upper bound on the bytes of log that a request takes.
pub fn weight(request: &Request) -> usize {
    request.size() + 8 * request.count() + 40
}

/// The books as they stood at the end of a chapter. Identical on every replica that makes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub head: Head,
    /// Its name's `end` is the number of chapters.
    pub manifest: Volume,
}

/// A stretch of the log, and the volume that holds its blocks' hashes and its entries' outcomes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Chapter {
    pub start: Head,
    pub end: Head,
    pub volume: Volume,
}

impl Chapter {
    /// Names those of these log blocks that are in this chapter.
    pub fn log_blocks(&self, _store: &Store, _indexes: Range<u64>) -> Result<Vec<BlockRef>, Damage> {
        todo!()
    }

    /// The log block that holds a position of this chapter.
    pub fn locate(&self, _store: &Store, _position: Position) -> Result<BlockRef, Damage> {
        todo!()
    }
}

/// What a checkpoint consists of.
#[derive(Clone, Debug)]
pub struct Manifest {
    pub checkpoint: Checkpoint,
    /// From the first, without a gap.
    pub chapters: Vec<Chapter>,
    /// Oldest first.
    pub runs: Vec<Volume>,
    pub snapshot: Volume,
}

impl Manifest {
    pub fn read(_store: &Store, _checkpoint: Checkpoint) -> Result<Self, Damage> {
        todo!()
    }
}

/// Long work, done a bounded step (a megabyte or so) at a time so that the replica can pace it. A step
/// that fails can be made again. Dropping it abandons it.
pub trait Work: Send {
    type Output;

    /// `Ok(None)` means that there is more to do.
    fn step(&mut self) -> Result<Option<Self::Output>, Fault>;
}

pub type BoxedWork<T> = Box<dyn Work<Output = T>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChoreKind {
    /// Writing a finished chapter's volume and its run.
    Chapter,
    Merge,
    Checkpoint,
}

/// Background work that the books need done. It installs its own result; a checkpoint also gives its
/// manifest, once every volume in that is durable.
pub struct Chore {
    pub kind: ChoreKind,
    pub work: BoxedWork<Option<Manifest>>,
}

/// A batch, decoded, with all that must be looked up on disk already looked up.
pub struct Resolved {}

impl Resolved {
    pub fn batch(&self) -> &Batch {
        todo!()
    }
}

/// Where a request's entries are, and what came of them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub first: Position,
    pub outcomes: Vec<Outcome>,
}

/// What came of one request in a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Ran(Receipt),
    /// Its number had been used, so its entries only hold their places. See [`Books::recall`].
    Repeated,
}

/// What became of the request that first had some name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Recall {
    Same(Receipt),
    OtherContents,
    NeverRan,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub position: Position,
    pub time: Timestamp,
    /// `None` for what the cluster wrote itself.
    pub request: Option<RequestId>,
    /// `None` where it only holds a place.
    pub result: Option<(Operation, Outcome)>,
}

/// Sizes have been checked against the API's limits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Query {
    Accounts(Vec<AccountId>),
    Transfers(Vec<TransferId>),
    Statement {
        account: AccountId,
        before: Option<Position>,
        limit: usize,
    },
    /// One page of at most `limit` positions. It may be shorter.
    Log {
        after: Position,
        limit: usize,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    /// The ledger stood here, between two requests.
    pub position: Position,
    pub found: Found,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    Accounts(Vec<AccountState>),
    Transfers(Vec<Entry>),
    Statement(AccountState, Vec<Entry>),
    /// For a statement of an account that does not exist, or that the caller may not see.
    NoAccount,
    /// The next page is the one after `through`. A bank is shown only what touches its accounts, so
    /// there may be fewer entries than positions.
    Log {
        entries: Vec<Entry>,
        through: Position,
    },
}

/// Remembers which expiries a primary has already put in the log.
#[derive(Clone, Copy, Debug, Default)]
pub struct ExpiryCursor {}

/// A handle on the books. Clones share them.
#[derive(Clone)]
pub struct Books {}

impl Books {
    /// Loads a checkpoint, or with `None` starts from an empty log. `seed` keys the tables in memory
    /// against hostile IDs, and has no effect on any result.
    pub fn open(_store: &Store, _manifest: Option<Manifest>, _seed: u64) -> BoxedWork<Self> {
        todo!()
    }

    /// Decodes a batch and looks its IDs up on disk. It changes nothing, so it can run for many batches at
    /// once, well ahead of `apply`, even for one that is never committed.
    pub fn resolve(&self, _batch: Batch) -> Result<Resolved, Damage> {
        todo!()
    }

    /// Runs the next committed batch, and gives a verdict for each of its requests. One call at a time.
    pub fn apply(&self, _batch: &Resolved) -> Result<Vec<Verdict>, Damage> {
        todo!()
    }

    /// Quick, and never waits for a batch to be applied. True is certain; false may be out of date or unsure.
    pub fn has_run(&self, _id: RequestId) -> bool {
        todo!()
    }

    pub fn recall(&self, _request: &Request) -> Result<Recall, Damage> {
        todo!()
    }

    pub fn query(&self, _caller: Caller, _query: &Query) -> Result<Answer, Damage> {
        todo!()
    }

    /// Quick. The earliest deadline of any open hold, as of the last batch applied.
    pub fn next_deadline(&self) -> Option<Timestamp> {
        todo!()
    }

    /// At most `MAX_EXPIRIES` expiries that are due and past the cursor, which it moves.
    pub fn expiries(&self, _cursor: &mut ExpiryCursor, _now: Timestamp) -> Vec<Transfer> {
        todo!()
    }

    /// Hashes the accounts, holds and clients as they stand when its first step is made.
    pub fn state_hash(&self) -> BoxedWork<(Position, Hash)> {
        todo!()
    }

    /// Quick. Each chore is handed out once; call until `None` after each batch and each finished chore.
    pub fn next_chore(&self) -> Option<Chore> {
        todo!()
    }

    /// Quick. How far behind the chores are, in chapters: 0 while they keep up. From 1 the replica stops
    /// pacing them, and from 3 it stops applying, which bounds memory. So chores never wait for `apply`.
    pub fn backlog(&self) -> usize {
        todo!()
    }

    /// Quick. The chapters and runs that are whole on disk and in use, for the scrubber.
    pub fn volumes(&self) -> (Vec<Chapter>, Vec<Volume>) {
        todo!()
    }

    /// Quick. Whether a file is in use, or being written, or yet to be. The replica removes those that are
    /// not and are in none of its checkpoints. Once false for a name, it stays false.
    pub fn needs(&self, _name: mendlog_store::VolumeName) -> bool {
        todo!()
    }
}
