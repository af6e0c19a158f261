//! The contents of the gossip that each replica sends to every peer ten times a second.
//! `cluster/gossip.rs` sends it and keeps the latest from each peer.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_archive::BucketId;
use mendlog_base::{Head, Level, Position, ReplicaId, ReplicaSet, Timestamp, View};
use mendlog_state::Checkpoint;
use mendlog_store::Address;
use mendlog_vsr::{BootId, TrustLevel};

use crate::{ArchiveConfig, Role};

/// A replica's account of its own condition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Gossip {
    pub boot: BootId,
    pub view: View,
    pub role: Role,
    pub trust_level: TrustLevel,
    pub alarms: Alarms,
    /// The peers that the sender has heard from recently.
    pub hears: ReplicaSet,
    /// The peers whose committed log the sender has found to differ from its own.
    pub diverged: ReplicaSet,
    pub commit: Head,
    /// The sender's log view (the last view whose log it installed) and its log's length in blocks.
    /// A view change ranks logs by this pair.
    pub rank: (View, u64),
    /// Whether the sender has proved, by comparing hashes with a view's log, that its committed log
    /// has not forked (rule 17).
    pub is_proven_unforked: bool,
    pub applied: Position,
    /// The complete checkpoints that the sender holds, newest first.
    pub checkpoints: [Option<Checkpoint>; 2],
    /// How many blocks must be read to load the sender's newest checkpoint.
    pub load_blocks: u64,
    /// How many epochs the sender has pruned.
    pub pruned_epochs: u32,
    pub damaged_blocks: u64,
    pub missing_blocks: u64,
    pub clock_sample: ClockSample,
    /// The latency of the sender's slowest batch in the last gossip period, in microseconds. It is
    /// zero unless the sender is the primary.
    pub latency_micros: u64,
    /// The timeouts for a silent primary that the sender asks the cluster to use.
    pub timeouts: WantedTimeouts,
    pub archive: ArchiveGossip,
    /// The ledger's level as far as the sender knows. None of `checkpoints` is at a higher level.
    pub level: Level,
}

/// The urgent conditions in a replica's gossip. When one changes, the replica sends gossip at once
/// instead of waiting for the next period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Alarms {
    /// The sender has a damaged committed entry, and cannot find an intact copy anywhere.
    pub lost: bool,
    /// A committed entry is missing from every replica that the sender can reach, and the sender is
    /// waiting for the archive to answer.
    pub awaiting_archive: bool,
    /// The sender has found archived entries to be lost, and the operator has not accepted the
    /// loss. Or it has found that the archive continues the log from which the cluster started.
    pub archive_lost: bool,
    /// The sender's free disk space is below its reserve.
    pub full: bool,
    /// The sender is replaying the log to recreate a table that no replica has.
    pub recomputing: bool,
    /// The checkpoint that the sender is fetching in a state transfer, identified by its segment
    /// count. Peers do not delete that checkpoint's tables until the sender has finished.
    pub fetching: Option<u32>,
    /// The sender would make a poor primary.
    pub unfit_to_lead: bool,
    /// The sender is loading its state machine after a restart, and will not campaign until it has
    /// finished loading.
    pub loading: bool,
}

impl Alarms {
    /// Whether the sender needs an entry that none of the replicas it can reach has.
    pub fn lacks_entries(&self) -> bool {
        self.lost || self.awaiting_archive
    }
}

/// A reading of the sender's clock, in its gossip.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockSample {
    pub ping: Ping,
    /// The time on the sender's wall clock when it sent the gossip.
    pub wall: Timestamp,
    /// For each peer: the last [`Ping`] received from that peer, and the sender's wall clock at the
    /// time that it arrived.
    pub echoes: [Option<(Ping, Timestamp)>; ReplicaId::LIMIT as usize],
}

/// A time on the sender's monotonic clock, which peers echo back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ping {
    pub boot: BootId,
    pub sent: u64,
}

/// The timeouts that one replica asks for in its gossip, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WantedTimeouts {
    /// The timeout for a silent primary that the sender needs, given the silences that it has seen
    /// from replicas that turned out to be alive. A few replicas with bad links must not raise the
    /// timeout for everyone. So the cluster adopts a value only if the replicas that ask for at
    /// least that much overlap every majority.
    pub as_observer: u64,
    /// The timeout that the sender needs, given its round trip to a majority, which only a primary
    /// can measure. The cluster adopts this value even if only one replica asks for it.
    pub as_primary: u64,
}

/// What a replica tells its peers about the archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveGossip {
    /// How many buckets the sender is configured with.
    pub configured: u8,
    /// The sender's state for each bucket whose identity it has read.
    pub buckets: [Option<BucketGossip>; ArchiveConfig::MAX_BUCKETS],
    /// How many epochs the sender has seen verified in all of its buckets.
    pub verified_epochs: u32,
    /// The epoch number and address of a block that the sender has pruned and cannot find in any
    /// bucket.
    pub missing: Option<(u32, Address)>,
}

impl ArchiveGossip {
    /// Which stores the sender has.
    pub fn store_ids(&self) -> StoreIds {
        StoreIds {
            configured: self.configured,
            known: self.buckets.iter().flatten().map(|it| it.id).collect(),
            urls: Vec::new(),
        }
    }

    /// Whether the sender can use all of its buckets, and is not looking for any block in them.
    pub fn misses_nothing(&self) -> bool {
        self.missing.is_none() && self.can_use_all()
    }

    /// Whether the sender misses a block, and could not tell if it had been put back.
    pub fn has_unchecked_loss(&self) -> bool {
        self.missing.is_some() && !self.can_use_all()
    }

    fn can_use_all(&self) -> bool {
        let fit = self.buckets.iter().flatten().filter(|it| it.is_fit).count();
        fit >= self.configured.max(1).into()
    }
}

/// Which stores a member has.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoreIds {
    /// How many stores its settings name.
    pub configured: u8,
    /// The IDs of those that it has reached.
    pub known: Vec<BucketId>,
    /// A hash of each store's URL. Gossip does not give these, so the list may be empty.
    pub urls: Vec<u64>,
}

impl StoreIds {
    /// How many of the stores have not shown their IDs.
    pub fn unidentified(&self) -> usize {
        usize::from(self.configured).saturating_sub(self.known.len())
    }

    /// Whether `other` has more stores, or has one that is not known to be among these. A store that
    /// has not shown its ID is known only by its URL.
    pub fn may_lack_one_of(&self, other: &Self) -> bool {
        other.configured > self.configured
            || self.unmatched_in(other) > 0
            || other.unidentified() > 0 && self.lacks_a_url_of(other)
    }

    /// Whether the settings of `other` name a URL that these do not.
    pub fn lacks_a_url_of(&self, other: &Self) -> bool {
        other.urls.iter().any(|url| !self.urls.contains(url))
    }

    fn unmatched_in(&self, other: &Self) -> usize {
        let theirs = other.known.iter();
        theirs.filter(|id| !self.known.contains(id)).count()
    }
}

/// What a replica says about one bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketGossip {
    pub id: BucketId,
    /// How far the sender knows the bucket's log to go.
    pub log_end: LogEnd,
    /// Whether the sender can take its turn to upload: it has the data, and its calls to the bucket
    /// succeed promptly.
    pub is_fit: bool,
    /// If the sender is uploading a whole epoch to this bucket, the number of epochs that the
    /// bucket will then hold. It is `None` if there is no such upload, or the upload has stalled.
    pub uploading_up_to: Option<u32>,
    /// If the sender is reading an uploaded epoch back to verify it, the number of epochs that will
    /// then have been read back. It is 0 while the sender recomputes an archived index.
    pub reading: Option<u32>,
    /// How many epoch markers and read-back statements the sender has written. A change tells its
    /// peers to list the bucket's epoch markers again.
    pub marker_writes: u32,
}

/// Something that a replica tells its peers about a bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BucketNews {
    /// The bucket lacks history, or has not been found whole since it did.
    Incomplete,
    /// The sender is downloading the epoch with this number before it prunes it, or has finished.
    Recheck { epoch: u32, is_finished: bool },
    /// The sender has found the epoch whole, in the bucket that has the twin object with this number.
    /// The bucket's ID does not tell it from a copy.
    Whole { epoch: u32, twin: u64 },
    /// The bucket has a later home for the sender's member than the sender's. Who is at home there?
    Overtaken,
    /// The answer: the bucket's latest home for the sender's member is the sender's.
    AtHome,
}

/// The end of the log in a bucket, counting only the blocks before the first missing one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogEnd {
    /// The index of the first log block that the bucket lacks.
    pub blocks: u64,
    /// The position of the last entry in the bucket. It is used only for the status, and may be too
    /// low.
    pub position: Position,
    /// The entries that the bucket lacks were all logged at or after this time. It is used only for
    /// the status.
    pub time: Timestamp,
}

impl LogEnd {
    /// The end of a bucket's log that has every block up to `head`.
    pub fn at(head: Head) -> Self {
        Self {
            blocks: head.blocks,
            position: head.position,
            time: head.time,
        }
    }
}
