//! What a world says to a replica, and what it hears back.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_archive::Outage;
use mendlog_base::{Hash, Head, Instant, Position, ReplicaId, ReplicaSet, Timestamp, View};
use mendlog_ledger::{Caller, Request};
use mendlog_state::feed::TailChunk;
use mendlog_state::{Answer, Query, Receipt};
use mendlog_store::{Address, Damage, FileName};

use crate::{Founding, Reason};

/// Both clocks, read together. The wall clock may jump either way; the other only goes forward.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    pub instant: Instant,
    pub wall: Timestamp,
}

/// The world's name for a call, never used twice in one boot.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct CallToken(pub u64);

/// Each call gets exactly one reply: within [`Tuning::patience`](crate::Tuning), but for the last
/// two.
#[derive(Clone, Debug)]
pub enum Call {
    Write(Request),
    /// Linearizable.
    Read(Caller, Query),
    /// The entries after a position, once this replica has applied any; see
    /// [`StateMachine::read_tail`](mendlog_state::StateMachine::read_tail). They are committed, but
    /// may not be the newest.
    Tail(Option<Position>),
    StateHash,
    Scrub,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Written(Receipt),
    Read(Answer),
    /// `None` if there was nothing new for a second.
    Tail(Option<TailChunk>),
    StateHash(Position, Hash),
    Scrubbed(ScrubReport),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubReport {
    pub checked: u64,
    pub damaged: u64,
    pub repaired: u64,
}

impl std::ops::AddAssign for ScrubReport {
    fn add_assign(&mut self, other: Self) {
        self.checked += other.checked;
        self.damaged += other.damaged;
        self.repaired += other.repaired;
    }
}

impl std::ops::Sub for ScrubReport {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            checked: self.checked - earlier.checked,
            damaged: self.damaged - earlier.damaged,
            repaired: self.repaired - earlier.repaired,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Rejection {
    /// ALREADY_EXISTS.
    #[error(
        "this client_id and request_number were used for other contents, or the number has lapsed; nothing ran"
    )]
    NumberUsed,
    /// RESOURCE_EXHAUSTED.
    #[error("the cluster is overloaded: {0}; send the same request again later")]
    Overloaded(Overload),
    /// RESOURCE_EXHAUSTED.
    #[error("the cluster's disks are full; send the same request again once there is room")]
    DisksFull,
    /// UNAVAILABLE.
    #[error(
        "no answer could be had, as {0}; a write may or may not have run, so send the same request again, to any replica"
    )]
    Unavailable(Unavailability),
    /// DATA_LOSS.
    #[error(
        "no replica in reach holds an intact copy of some committed data; the replicas' status says which"
    )]
    DataLoss,
    /// RESOURCE_EXHAUSTED.
    #[error("the bank is over its limit of transfers a second; send the same request again later")]
    TransferRateLimit,
    /// RESOURCE_EXHAUSTED.
    #[error(
        "the bank is over its limit of new client IDs an hour; send the same request again later, and reuse client IDs"
    )]
    NewClientLimit,
    /// RESOURCE_EXHAUSTED.
    #[error("the log has used all its positions, and takes no more entries")]
    LogFull,
}

/// Where a call that was refused as overloaded found no room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Overload {
    #[error("the sender has more than its share of transfers waiting at this replica")]
    Admission,
    #[error("the request waited too long for its turn at the primary")]
    Sequencer,
    #[error("the look-up waited too long for its turn")]
    PointReads,
    #[error("the statement or large read waited too long for its turn")]
    Scans,
    /// Only the server gives this, since only it knows what a connection holds.
    #[error("the caller's open calls hold all the memory that it may use at this replica")]
    Memory,
}

/// Why a call could not be answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Unavailability {
    #[error("this replica has a primary, but the call ran out of time")]
    Deadline,
    #[error("this replica has no primary")]
    NoPrimary,
    #[error("this replica is cut off from the others")]
    CutOff,
    #[error("this replica is not taking part in the cluster, and its status says why")]
    Standby,
    #[error("this replica is reloading its state")]
    Reloading,
    #[error("the replicas' clocks disagree, so holds cannot be timed")]
    ClockInDoubt,
    #[error("the ledger has been restored, and is closed to writes until the operator opens it")]
    Closed,
    #[error("the answer is in the archive, which is too slow or out of reach")]
    Archive,
    /// The caller has gone, its connection broke, or the process is ending. A replica gives it only
    /// for the first.
    #[error("the replica has stopped")]
    Disconnected,
}

impl Rejection {
    /// Every refusal that there is, so that each one's metric can start at zero.
    pub const ALL: [Self; 20] = [
        Self::NumberUsed,
        Self::Overloaded(Overload::Admission),
        Self::Overloaded(Overload::Sequencer),
        Self::Overloaded(Overload::PointReads),
        Self::Overloaded(Overload::Scans),
        Self::Overloaded(Overload::Memory),
        Self::DisksFull,
        Self::Unavailable(Unavailability::Deadline),
        Self::Unavailable(Unavailability::NoPrimary),
        Self::Unavailable(Unavailability::CutOff),
        Self::Unavailable(Unavailability::Standby),
        Self::Unavailable(Unavailability::Reloading),
        Self::Unavailable(Unavailability::ClockInDoubt),
        Self::Unavailable(Unavailability::Closed),
        Self::Unavailable(Unavailability::Archive),
        Self::Unavailable(Unavailability::Disconnected),
        Self::DataLoss,
        Self::TransferRateLimit,
        Self::NewClientLimit,
        Self::LogFull,
    ];

    /// Its `reason` in metrics and log lines.
    pub fn reason(self) -> &'static str {
        match self {
            Self::NumberUsed => "number_used",
            Self::Overloaded(Overload::Admission) => "overloaded_admission",
            Self::Overloaded(Overload::Sequencer) => "overloaded_sequencer",
            Self::Overloaded(Overload::PointReads) => "overloaded_point_reads",
            Self::Overloaded(Overload::Scans) => "overloaded_scans",
            Self::Overloaded(Overload::Memory) => "overloaded_memory",
            Self::DisksFull => "disks_full",
            Self::Unavailable(Unavailability::Deadline) => "unavailable_deadline",
            Self::Unavailable(Unavailability::NoPrimary) => "unavailable_no_primary",
            Self::Unavailable(Unavailability::CutOff) => "unavailable_cut_off",
            Self::Unavailable(Unavailability::Standby) => "unavailable_standby",
            Self::Unavailable(Unavailability::Reloading) => "unavailable_reloading",
            Self::Unavailable(Unavailability::ClockInDoubt) => "unavailable_clock_in_doubt",
            Self::Unavailable(Unavailability::Closed) => "unavailable_closed",
            Self::Unavailable(Unavailability::Disconnected) => "unavailable_disconnected",
            Self::Unavailable(Unavailability::Archive) => "unavailable_archive",
            Self::DataLoss => "data_loss",
            Self::TransferRateLimit => "transfer_rate_limit",
            Self::NewClientLimit => "new_client_limit",
            Self::LogFull => "log_full",
        }
    }
}

/// Something that an operator would want in a log, and a test may want to have seen.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Event {
    #[error("became the primary of view {view}, from position {}", start.position)]
    Leading {
        view: View,
        start: Head,
        cold_start: bool,
    },
    #[error("became a backup of replica {primary} in view {view}")]
    Following { view: View, primary: ReplicaId },
    #[error("no longer the primary of view {view}: {reason}")]
    Resigned { view: View, reason: Reason },
    #[error("abandoned the view change to view {view}: {reason}")]
    Withdrew { view: View, reason: Reason },
    #[error("confirmed in view {0}: this replica now counts in quorums")]
    Confirmed(View),
    #[error(
        "ignored the DoViewChange of replica {0}, as no intact copy of its log could be fetched"
    )]
    SetAside(ReplicaId),
    #[error("dropped the uncommitted entries after position {0}")]
    Truncated(Position),
    #[error("{0}")]
    Damaged(Damage),
    #[error("repaired {0} from a peer")]
    Mended(Address),
    #[error("repaired {0} by splicing entries from damaged copies")]
    Spliced(Address),
    #[error("no replica in reach has an intact copy of {0}")]
    Lost(Address),
    #[error("block {1} of {0} is damaged, and is being rewritten")]
    SuperblockDamaged(FileName, u64),
    #[error("the newest superblock was lost, and has been rebuilt from the log")]
    SuperblockRebuilt,
    #[error("waiting to read this replica's disk, and changing nothing: {0}")]
    Unreadable(String),
    #[error(
        "this disk is empty or has lost its superblock, and will not count in quorums until it has caught up"
    )]
    Empty,
    #[error("made a checkpoint at position {0}")]
    Checkpointed(Position),
    #[error("history through position {through} is now only in the archive, as {reason}")]
    Pruned {
        through: Position,
        epochs: u32,
        reason: crate::PruneReason,
    },
    #[error("starting state transfer of the checkpoint at position {0}")]
    Adopting(Position),
    #[error("rebuilding the state by replaying the log from position {0}")]
    Recomputing(Position),
    #[error("writing {0} again, from the accounts in memory")]
    Rewriting(FileName),
    #[error("the checkpoint at position {0} differs from the other replicas'; rebuilding")]
    Diverged(Position),
    #[error("all history has been fetched, after {0:.1?}")]
    CaughtUp(Duration),
    #[error("a write failed, and will be tried again: {0}")]
    WriteFailed(String),
    #[error(
        "holds are refused, as the clocks in reach disagree about the time; set them right, or bring back another replica"
    )]
    TimeInDoubt,
    #[error("machines or links keep stalling, so the timeout for a silent primary has been raised")]
    Unsteady,
    #[error("the stalls have stopped, and the timeout is back to normal")]
    Steady,
    #[error("the disk is nearly full")]
    DiskFull,
    #[error("the disk has room again")]
    DiskHasRoom,
    #[error("all replicas were newly formatted, and have founded the cluster as {0}")]
    Founded(Founding),
    #[error("joined founding {0}, and will rebuild from its replicas")]
    Joined(Founding),
    #[error("this disk was formatted after the cluster was founded, so it counts as empty")]
    FormattedTooLate,
    #[error(
        "replica {peer} is ignored, as its disk is of founding {theirs} and this one's is of {ours}; \
         `mendlog status` shows which is the odd one out"
    )]
    ForeignPeer {
        peer: ReplicaId,
        theirs: Founding,
        ours: Founding,
    },
    #[error(
        "replica {peer} is ignored, as its committed log differs from this one's at or before block {block}; one of \
         the two disks is from a copy of the cluster"
    )]
    DivergedPeer { peer: ReplicaId, block: u64 },
    #[error(
        "the archive's store {bucket} cannot be used ({outage}); payments go on, and it will catch up"
    )]
    BucketFailing { bucket: String, outage: Outage },
    #[error("the archive's store {0} can be used again")]
    BucketRecovered(String),
    #[error("the archive's store {0} no longer has what it had, and will be filled again")]
    BucketEmptied(String),
    #[error(
        "{bucket} lacked an intact copy of {blocks} blocks, from {first} on; they have been uploaded again"
    )]
    BucketRepaired {
        bucket: String,
        first: Address,
        blocks: u64,
    },
    #[error("the first {epochs} epochs have been uploaded to {bucket}")]
    EpochSealed { bucket: String, epochs: u32 },
    #[error("the first {epochs} epochs have been read back from {bucket}")]
    EpochReadBack { bucket: String, epochs: u32 },
    #[error(
        "no replica in reach has an intact copy of {0}; the archive may have one, but is not answering"
    )]
    AwaitingArchive(Address),
    #[error("no replica in reach and no store has an intact copy of {0}")]
    ArchivedEntriesLost(ArchiveLoss),
    #[error("no store has an intact copy of {0}, and the archive goes on without it")]
    ArchivedBlockGivenUp(Address),
    #[error("stopped: {0}")]
    Stopped(StopReason),
}

/// Why a replica has stopped for good. From then on it acknowledges, answers and writes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StopReason {
    /// A majority of the cluster belongs to another founding than this disk.
    #[error(
        "this disk is of founding {ours}, but replicas {peers:?} are of founding {theirs}, either another cluster \
         with the same name or one that was recovered without this disk"
    )]
    Foreign {
        ours: Founding,
        theirs: Founding,
        peers: ReplicaSet,
    },
    /// A committed entry is of a kind that only a newer version can apply.
    #[error("the entry at position {0} is of a kind that this version of mendlog does not know")]
    UnknownEntry(Position),
    /// The disk could not be read at first, and then turned out to be one that a start refuses.
    #[error(
        "it is another replica's or another cluster's directory, or has another format version"
    )]
    WrongDirectory,
    /// The archive says that the ledger has been restored as the incarnation of this number.
    #[error("the archive says that this ledger has been restored elsewhere, as incarnation {0}")]
    Superseded(u64),
    /// Every majority has a replica whose committed log differs from this disk's.
    #[error(
        "replicas {peers:?} have committed other entries than this disk has, at or before block {block} of the log, \
         so it is from a copy of the cluster that has run on its own"
    )]
    Diverged { peers: ReplicaSet, block: u64 },
}

impl StopReason {
    /// What an operator should do about it.
    pub fn advice(self) -> &'static str {
        match self {
            Self::UnknownEntry(_) => {
                "start this replica again on the same directory, with the version of mendlog that the other \
                 replicas run; its data is intact"
            }
            Self::Superseded(_) => {
                "send clients to the restored cluster. Keep this directory: it may hold payments that the restore \
                 did not have"
            }
            _ => {
                "check that the right disk is mounted, and that --peers names the right cluster. If the other \
                 replicas have the right ledger, move this directory aside, keep it, and start this replica on an \
                 empty one"
            }
        }
    }
}

impl Event {
    /// The label of its cause, if it tells of a resignation, an abandoned candidacy or a failing
    /// bucket.
    pub fn reason(&self) -> Option<&'static str> {
        match self {
            Self::Resigned { reason, .. } | Self::Withdrew { reason, .. } => Some(reason.label()),
            Self::Pruned { reason, .. } => Some(reason.label()),
            Self::BucketFailing { outage, .. } => Some(outage.cause.label()),
            _ => None,
        }
    }

    /// Whether it tells of something wrong, rather than of ordinary life.
    pub fn is_warning(&self) -> bool {
        use Event::*;
        !matches!(
            self,
            Leading { .. }
                | Following { .. }
                | Confirmed(_)
                | Checkpointed(_)
                | Pruned { .. }
                | CaughtUp(_)
                | Steady
                | DiskHasRoom
                | Founded(_)
                | Joined(_)
                | BucketRecovered(_)
                | EpochSealed { .. }
                | EpochReadBack { .. }
        )
    }
}

/// Some entries of an archived epoch have no intact copy on any replica in reach or in any bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "some archived entries between positions {first} and {last} (epoch {epoch}; first missing: {block})"
)]
pub struct ArchiveLoss {
    /// The epoch's number, from 0.
    pub epoch: u32,
    /// Its first position.
    pub first: Position,
    /// Its last position.
    pub last: Position,
    /// The first block that was found to be missing.
    pub block: Address,
}

/// Why a replica raised its floor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PruneReason {
    /// The epochs are older than `--keep`.
    #[error("it is older than --keep")]
    Age,
    /// The disk is short of room.
    #[error("the disk is short of room")]
    Room,
    /// It had yet to fetch them, and no peer has them any more.
    #[error("the peers have pruned it too")]
    Peers,
}

impl PruneReason {
    /// One word, for log lines.
    pub fn label(self) -> &'static str {
        match self {
            Self::Age => "age",
            Self::Room => "room",
            Self::Peers => "peers",
        }
    }
}
