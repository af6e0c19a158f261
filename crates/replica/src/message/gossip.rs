//! The contents of the gossip that each replica sends to every peer ten times a second.
//! `cluster/gossip.rs` sends it and keeps the latest from each peer.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_archive::BucketId;
use mendlog_base::{Head, Position, ReplicaId, ReplicaSet, Timestamp, View};
use mendlog_state::Checkpoint;
use mendlog_store::Address;
use mendlog_vsr::{BootId, TrustLevel};

use crate::{ArchiveConfig, Role};

/// A replica's account of its own condition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gossip {
    pub boot: BootId,
    pub view: View,
    pub role: Role,
    pub trust_level: TrustLevel,
    pub alarms: Alarms,
    /// The peers that are reachable from it.
    pub hears: ReplicaSet,
    /// The peers whose committed log it has found to differ from its own.
    pub diverged: ReplicaSet,
    pub commit: Head,
    /// Its log view and the length of its log, by which a view change would rank it.
    pub rank: (View, u64),
    /// Whether a view has shown that its committed log has not forked (rule 17).
    pub may_be_copied: bool,
    pub applied: Position,
    /// The complete checkpoints that it holds, newest first.
    pub checkpoints: [Option<Checkpoint>; 2],
    /// How many blocks must be read to load the newest.
    pub load_blocks: u64,
    /// How many epochs it has pruned.
    pub pruned_epochs: u32,
    pub damaged_blocks: u64,
    pub missing_blocks: u64,
    pub clock_sample: ClockSample,
    /// From a primary: the latency of its slowest batch in the last gossip period.
    pub latency_micros: u64,
    /// How long it would wait for a silent peer.
    pub timeouts: WantedTimeouts,
    pub archive: ArchiveGossip,
}

/// The conditions that are gossiped at once when they change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Alarms {
    /// It can get no intact copy of a committed entry.
    pub lost: bool,
    /// No replica that it can reach has a committed entry, and it is waiting for the archive to
    /// answer.
    pub awaiting_archive: bool,
    /// It has found archived entries to be lost, and the operator has not accepted that.
    pub archive_lost: bool,
    /// Its disk is full.
    pub full: bool,
    /// It is replaying the log to recreate a table that no replica has.
    pub recomputing: bool,
    /// It is fetching the checkpoint with this many segments, which peers should keep until it is
    /// done.
    pub fetching: Option<u32>,
    /// It would make a poor primary.
    pub unfit_to_lead: bool,
    /// It is loading its state machine after a start, and will not campaign until that is done.
    pub loading: bool,
}

impl Alarms {
    /// Whether it needs an entry that none of the replicas in its reach has.
    pub fn lacks_entries(&self) -> bool {
        self.lost || self.awaiting_archive
    }
}

/// A reading of the sender's clock, in its gossip.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ClockSample {
    pub ping: Ping,
    /// The sender's wall clock.
    pub wall: Timestamp,
    /// The last ping from each peer, and the sender's wall clock when it arrived.
    pub echoes: [Option<(Ping, Timestamp)>; ReplicaId::LIMIT as usize],
}

/// A time on the sender's monotonic clock, which peers echo back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ping {
    pub boot: BootId,
    pub sent: u64,
}

/// The timeouts that one replica asks for in its gossip, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct WantedTimeouts {
    /// The timeout that its peers' silences call for. It takes effect once every majority includes
    /// a replica that asks for as much.
    pub as_observer: u64,
    /// The timeout that a majority's round trip calls for, which only a primary can measure. One
    /// replica's request is enough.
    pub as_primary: u64,
}

/// What a replica tells its peers about the archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ArchiveGossip {
    /// How many buckets it has been given.
    pub configured: u8,
    /// The buckets whose identity it knows.
    pub buckets: [Option<BucketGossip>; ArchiveConfig::MAX_BUCKETS],
    /// How many epochs it has seen verified in all of its buckets.
    pub verified_epochs: u32,
    /// A block that it has deleted and cannot find in any bucket, with its epoch.
    pub missing: Option<(u32, Address)>,
}

/// What a replica says about one bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BucketGossip {
    pub id: BucketId,
    /// How far it knows the bucket's log to go.
    pub log_end: LogEnd,
    /// Whether it can take its turn: it has the data, and its calls to the bucket succeed promptly.
    pub is_fit: bool,
    /// The seal that it is making progress towards writing, by its number of epochs.
    pub sealing: Option<u32>,
    /// The seal that it is reading back, by its number of epochs.
    pub reading: Option<u32>,
    /// How many seals and read-back statements it has written. A change tells its peers to list
    /// them again.
    pub markers: u32,
}

/// How far a bucket's log goes without a hole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogEnd {
    /// The index of the first block that it lacks.
    pub blocks: u64,
    /// The last entry that it has. This and the time are only for the status, and may be
    /// understated.
    pub position: Position,
    /// No entry that it lacks is older than this.
    pub time: Timestamp,
}

impl LogEnd {
    /// A log that goes up to this head.
    pub fn at(head: Head) -> Self {
        Self {
            blocks: head.blocks,
            position: head.position,
            time: head.time,
        }
    }
}
