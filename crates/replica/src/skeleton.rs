//! The signatures of what is being built.
#![allow(unused_variables)]

use std::sync::Arc;

use mendlog_base::{Instant, Position, ReplicaId};
use mendlog_store::{ClusterId, Disk, FileName};

use crate::{Call, Cluster, Config, Effect, Now, Status, Ticket};

#[derive(Clone, Debug)]
pub struct Message {}

#[derive(Debug, thiserror::Error)]
#[error("not a message of this cluster")]
pub struct Malformed;

impl Message {
    /// No encoding is longer.
    pub const MAX_SIZE: usize = 8 << 20;

    /// Appends its bytes, which end in a checksum keyed by the cluster.
    pub fn encode(&self, cluster: ClusterId, out: &mut Vec<u8>) {
        todo!()
    }

    /// Checks everything, blocks' hashes included, so it is best called where the bytes arrive.
    pub fn decode(cluster: ClusterId, bytes: &[u8]) -> Result<Self, Malformed> {
        todo!()
    }

    /// Whether it is catch-up or repair, which should travel apart from live traffic.
    pub fn is_bulk(&self) -> bool {
        todo!()
    }

    /// A short name, for traces, metrics and tests that drop one kind.
    pub fn kind(&self) -> &'static str {
        todo!()
    }
}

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
    /// Clients' reads, and repairs. Up to 16 or so at a time.
    Read,
    /// Chores, scrubbing and catch-up. Up to 12 or so at a time.
    Background,
}

#[derive(Debug)]
pub struct Job {}

pub struct Done {}

impl Job {
    pub fn lane(&self) -> Lane {
        todo!()
    }

    pub fn name(&self) -> &'static str {
        todo!()
    }

    /// Blocks on the disk.
    pub fn run(self) -> Done {
        todo!()
    }
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("it belongs to replica {replica} of {:?}, a cluster of {}", cluster.name, cluster.replicas)]
    Mismatch { cluster: Cluster, replica: ReplicaId },
    #[error("its record is unreadable, and its log is another cluster's")]
    ForeignLog,
    #[error("it has format version {0}, which this mendlog does not know")]
    Version(u8),
    #[error("it holds no readable record")]
    NoRecord,
    #[error("it is not empty")]
    NotEmpty,
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// Makes a blank disk a founding member of a cluster.
pub fn format(disk: &dyn Disk, cluster: &Cluster, me: ReplicaId) -> Result<(), OpenError> {
    todo!()
}

#[derive(Clone, Debug, Default)]
pub struct Verification {
    pub checked_blocks: u64,
    /// Not yet fetched after a late start: a gap, not damage.
    pub missing_blocks: u64,
    pub damage: Vec<Finding>,
}

#[derive(Clone, Debug)]
pub struct Finding {
    pub file: FileName,
    /// In bytes.
    pub offset: u64,
    pub what: String,
}

/// Checks all that a stopped replica needs. It writes nothing.
pub fn verify(disk: Arc<dyn Disk>) -> Result<Verification, OpenError> {
    todo!()
}

/// An entry's own bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub file: FileName,
    pub offset: u64,
    pub length: u64,
}

/// Where a stopped replica holds an entry, if it does. It writes nothing.
pub fn inspect(disk: Arc<dyn Disk>, position: Position) -> Result<Option<Place>, OpenError> {
    todo!()
}

pub struct Replica {}

impl Replica {
    /// Reads the record, briefly blocking, and writes nothing; all else happens in jobs. On a blank disk it
    /// rebuilds from its peers. `seed` must be fresh randomness: it gives the boot ID.
    pub fn open(config: Config, disk: Arc<dyn Disk>, seed: u64, now: Now) -> Result<Self, OpenError> {
        todo!()
    }

    pub fn call(&mut self, now: Now, ticket: Ticket, call: Call) {
        todo!()
    }

    /// `from` is who the connection was found to be from.
    pub fn receive(&mut self, now: Now, from: ReplicaId, message: Message) {
        todo!()
    }

    pub fn finish(&mut self, now: Now, done: Done) {
        todo!()
    }

    /// A hint that a peer's live connection has closed, which saves waiting for a timeout.
    pub fn disconnected(&mut self, now: Now, peer: ReplicaId) {
        todo!()
    }

    /// Before a stop: gives up being primary, and stands no more.
    pub fn retire(&mut self, now: Now) {
        todo!()
    }

    /// Whether, after `retire`, another replica leads and no call is waiting here.
    pub fn has_retired(&self) -> bool {
        todo!()
    }

    /// Does all that can be done now. Call it after any number of the other methods, and again by the
    /// time that it gives.
    pub fn poll(&mut self, now: Now, effects: &mut Vec<Effect>) -> Instant {
        todo!()
    }

    /// The most of the log that this replica knows to be committed.
    pub fn committed(&self) -> mendlog_base::Head {
        todo!()
    }

    pub fn status(&self) -> Status {
        todo!()
    }
}
