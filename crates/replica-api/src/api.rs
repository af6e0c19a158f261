//! The calls that a host passes to a replica, and the replies and events that come back.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_archive::Outage;
use mendlog_base::{Hash, Head, Instant, Level, Position, ReplicaId, ReplicaSet, Timestamp, View};
use mendlog_ledger::{Caller, IdWindow, Request};
use mendlog_state::feed::TailChunk;
use mendlog_state::{Answer, Query, Repeat, WriteAnswer};
use mendlog_store::{Address, Damage, FileName};

use crate::{Founding, Reason};

/// The host's two clocks, read at the same moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// The monotonic clock, which never goes back.
    pub instant: Instant,
    /// The wall clock, which may jump either way.
    pub wall: Timestamp,
}

/// The machine's monotonic clock, which keeps running between one process and the next.
#[derive(Clone, Copy, Debug)]
pub struct Uptime {
    /// Identifies the clock. It must differ between machines, and change at every reboot.
    pub clock: u64,
    /// How many nanoseconds that clock is ahead of [`Now::instant`].
    pub offset: i64,
}

impl Uptime {
    /// What the machine's clock reads at `instant`, in nanoseconds.
    pub fn at(self, instant: Instant) -> u64 {
        instant.0.saturating_add_signed(self.offset)
    }
}

/// The host's ID for a call. It must not be reused while the process runs.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct CallToken(pub u64);

/// A request from a client. Each call gets exactly one reply. The reply comes within
/// [`Tuning::call_timeout`](crate::Tuning::call_timeout), except for `StateHash` and `Scrub`, which
/// may take longer.
#[derive(Clone, Debug)]
pub enum Call {
    /// Logs and applies a request, at most once however often it is sent.
    Write(Request),
    /// Like `Write`, from a caller that names an incarnation, so as to pass a restore's fence.
    WriteInIncarnation(Request, u64),
    /// Like `Write`, for a request that denies certificates. It gets [`Reply::NoQuorum`] unless enough
    /// voters present others. If the denials change before it is logged, it is no longer forwarded, and
    /// gets [`Reply::DenialsChanged`].
    Deny(Request, crate::Presented),
    /// Looks up a request's first answer, linearizably, and logs nothing.
    FirstAnswer(Request),
    /// Runs a linearizable query.
    Read(Caller, Query),
    /// Waits for applied entries after a position, to serve a feed. The entries returned are
    /// committed, but this replica may be behind the primary. See
    /// [`StateMachine::read_tail`](mendlog_state::StateMachine::read_tail).
    Tail(Option<Position>),
    /// Hashes this replica's state, so that it can be compared with another's.
    StateHash,
    /// Verifies every block on this replica's disk now, and repairs the damaged ones.
    Scrub,
    /// Gives this replica the operator's decision on a [`Wait`](crate::Wait). It needs no view.
    EndWait(crate::Decision),
    /// Has the primary hand over to this backup, or else to the best placed one.
    HandOver(Option<ReplicaId>),
    /// Has the primary log a change of the members.
    ChangeMembers(crate::MemberChange),
}

/// The successful result of a [`Call`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The position and outcomes of a write.
    Written(WriteAnswer),
    /// Like `Written`, for transfers with outcomes that [hide their first ones](WriteAnswer::repeats).
    /// Each of those is explained.
    /// The last field has what the repeated sweeps moved then.
    Repeated(WriteAnswer, Vec<Repeat>, mendlog_state::Moved),
    /// An answer to [`Call::Deny`]. The request itself may have made the change.
    DenialsChanged,
    /// An answer to [`Call::Deny`]. This call has logged nothing, but an earlier one may have.
    NoQuorum(crate::NoQuorum),
    /// The answer to [`Call::FirstAnswer`] if the request had not run when the call began.
    NeverRan,
    /// The result of a query.
    Read(Answer),
    /// The next entries, or `None` if none were applied before the wait ended, normally after a
    /// second.
    Tail(Option<TailChunk>),
    /// The hash of the state after the entry at this position.
    StateHash(Position, Hash),
    /// What a scrub found.
    Scrubbed(ScrubReport),
    /// The answer to [`Call::HandOver`]: the successor, or `None` if nothing has changed.
    HandedOver(Option<ReplicaId>),
    /// The answer to [`Call::ChangeMembers`]: the roster that will be logged, unless the view ends first.
    MembersProposed(Result<mendlog_base::Roster, crate::MemberRefusal>),
    /// The answer to [`Call::EndWait`].
    WaitEnded {
        /// False if this replica had no such wait, so that nothing has changed.
        was_waiting: bool,
    },
}

impl Reply {
    /// The position and outcomes, if this answers a write.
    #[inline]
    pub fn receipt(&self) -> Option<&WriteAnswer> {
        match self {
            Self::Written(receipt) | Self::Repeated(receipt, ..) => Some(receipt),
            _ => None,
        }
    }
}

/// How many blocks a scrub checked, found damaged and repaired.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubReport {
    /// How many blocks were read and checked against their hashes.
    pub checked: u64,
    /// How many blocks were found to be damaged.
    pub damaged: u64,
    /// How many damaged blocks were repaired.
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

/// Why a [`Call`] failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Rejection {
    /// The request's ID was already used for different contents, or its number has lapsed. Clients
    /// get `ALREADY_EXISTS`.
    #[error(
        "this client_id and request_number were used for other contents, or the number has lapsed; nothing ran"
    )]
    NumberUsed,
    /// A queue or a quota had no room for the call. Clients get `RESOURCE_EXHAUSTED`.
    #[error(
        "the cluster is overloaded: {0}; a write may or may not have run, so send the same request again later"
    )]
    Overloaded(Overload),
    /// Too few replicas have disk space to commit a write. Clients get `RESOURCE_EXHAUSTED`.
    #[error("the cluster's disks are full; send the same request again once there is room")]
    DisksFull,
    /// The call could not be answered, and a write may or may not have run. Clients get
    /// `UNAVAILABLE`.
    #[error(
        "no answer could be had, as {0}; a write may or may not have run, so send the same request again, to any replica"
    )]
    Unavailable(Unavailability),
    /// Committed data is lost, so writes are halted or a read cannot be answered. Clients get
    /// `DATA_LOSS`.
    #[error(
        "no replica in reach holds an intact copy of some committed data; the replicas' status says which; a write may or may not have run"
    )]
    DataLoss,
    /// The bank has exceeded its rate of transfers, of refused transfers, or of repeated old
    /// transfer IDs. It gets `RESOURCE_EXHAUSTED`.
    #[error(
        "the bank is over its limit of transfers a second, or sends too many that are refused or are old duplicates; send the same request again later"
    )]
    TransferRateLimit,
    /// The bank has exceeded its rate of new client IDs. It gets `RESOURCE_EXHAUSTED`.
    #[error(
        "the bank is over its limit of new client IDs an hour; send the same request again later, and reuse client IDs"
    )]
    NewClientLimit,
    /// The log has used up all its entry positions. Clients get `RESOURCE_EXHAUSTED`.
    #[error("the log has used all its positions, and takes no more entries")]
    LogFull,
    /// The level cannot be raised, because these replicas are unreachable or run an older release.
    /// Clients get `FAILED_PRECONDITION`.
    #[error(
        "replicas {0:?} are out of reach or do not offer that level; start every replica with a release that offers it, and try again"
    )]
    LevelNotOffered(ReplicaSet),
    /// The request needs a higher level than the ledger's. Clients get
    /// `FAILED_PRECONDITION`. No replica sends this to another.
    #[error(
        "this request needs level {0}, and nothing ran; once every replica runs a release that offers it, run `mendlog level raise`"
    )]
    LevelTooLow(Level),
    /// The ID window is nearly full, and the bank has used its share. Or the request has undated IDs,
    /// for which the memory has no room. It gets `RESOURCE_EXHAUSTED`.
    /// This is sent only from level 3, when every replica can decode it.
    #[error(
        "the ID window is nearly full, and the bank has used its share of it, or the memory holds no more undated IDs; tell the operator, and send the same request again later"
    )]
    IdWindowFull,
    /// The bank has exceeded its rate of attachments and notes. It gets `RESOURCE_EXHAUSTED`. This
    /// is sent only from level 4.
    #[error(
        "the bank is over its limit of bytes a second in attachments and notes; send the same request again later"
    )]
    AttachmentRateLimit,
    /// A return has a valid seal, but quotes a payment that the log does not have. Clients get
    /// `INVALID_ARGUMENT`. No replica sends this to another.
    #[error(
        "a return's original is not a payment that the ledger has logged, and nothing ran; send what GetReturnable gives, unchanged"
    )]
    ForgedReturn,
    /// The level cannot be raised to 6, because the anchors could not vouch for a cold start, or a store
    /// would halt the cluster. Clients get `FAILED_PRECONDITION`. It is sent only when every replica offers level 6.
    #[error(
        "level 6 needs every store and anchor to be healthy, and no store to hold another log; mend or drop those that `mendlog status` names, and try again"
    )]
    NotAnchored,
    /// The request may be a retry from before a restore, and does not name this incarnation, which is
    /// the present one. Clients get `FAILED_PRECONDITION`. No replica sends this to another.
    #[error(
        "nothing ran: the ledger is in incarnation {0}, which this request does not name, and a restore may have given up a refusal of one of its transfers; send it again, naming the incarnation, only if it was never refused"
    )]
    Fenced(u64),
    /// The level cannot be raised to 6 by this request, which does not say that the IDs from below level 4 have been
    /// checked. Clients get `FAILED_PRECONDITION`. It is sent only when every replica offers level 6.
    #[error(
        "the ledger has forgotten history from below level 4, whose IDs must be checked before level 6; run `mendlog level raise 6`, which does that"
    )]
    EarlyIdsUnchecked,
    /// The request has loaded transfers, and its client is not the one that is loading. Clients get
    /// `FAILED_PRECONDITION`. It is sent only from level 6.
    #[error(
        "nothing ran: this client is not loading the ledger, because a transfer was refused, another load has begun, or the loading phase is over"
    )]
    NotLoading,
    /// The request has a hold of over 30 days that is not a repeat. Clients get `INVALID_ARGUMENT`. No replica
    /// sends this to another.
    #[error(
        "timeout_seconds of a hold must be from 1 to 2592000, which is 30 days, unless it repeats a loaded hold; nothing ran"
    )]
    HoldTooLong,
}

/// Which queue or quota had no room for a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Overload {
    /// The queue of writes that wait at this replica to be forwarded.
    #[error("the sender has more than its share of transfers waiting at this replica")]
    Admission,
    /// The queue of writes that wait at the primary to be put in a batch.
    #[error("the request waited too long for its turn at the primary")]
    Sequencer,
    /// The queue of small look-ups.
    #[error("the look-up waited too long for its turn")]
    PointReads,
    /// The queue of statements and large reads.
    #[error("the statement or large read waited too long for its turn")]
    Scans,
    /// The caller's memory quota. This rejection comes from the server rather than the replica,
    /// since only the server knows how much memory a connection holds.
    #[error("the caller's open calls hold all the memory that it may use at this replica")]
    Memory,
}

/// Why a call could not be answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Unavailability {
    /// There is a primary, but the call reached its deadline.
    #[error("this replica has a primary, but the call ran out of time")]
    Deadline,
    /// The cluster has no working primary that this replica knows of.
    #[error("this replica has no primary")]
    NoPrimary,
    /// This replica cannot hear a majority of the replicas. Those replicas may still be serving
    /// clients without it.
    #[error("this replica is cut off from the others")]
    CutOff,
    /// This replica has not joined its cluster yet, has stopped, or has no room to keep up.
    #[error("this replica is not taking part in the cluster, and its status says why")]
    Joining,
    /// This replica is loading or rebuilding its state machine, or may not answer from it yet.
    #[error("this replica is loading its state, or has yet to confirm that it is up to date")]
    Reloading,
    /// The request places or posts a hold, and the replicas' clocks disagree too much to compute
    /// its deadline, or to tell whether that has passed.
    #[error("the replicas' clocks disagree, so holds cannot be timed")]
    ClockInDoubt,
    /// The ledger has been restored from the archive, and the operator has not yet opened it for
    /// writes.
    #[error("the ledger has been restored, and is closed to writes until the operator opens it")]
    Closed,
    /// The call needs pruned history, and the archive cannot supply it at present.
    #[error("the answer is in the archive, which is too slow or out of reach")]
    Archive,
    /// The caller has gone, its connection broke, or the process is exiting. This reason usually
    /// comes from the server. The replica uses it only for a cancelled read.
    #[error("the replica has stopped")]
    Disconnected,
    /// The replica has a [`Wait`](crate::Wait). No replica sends this to another.
    #[error(
        "the cluster has started, and waits because something is in doubt; the operator's status says what"
    )]
    Waiting,
    /// The caller or its certificate has been denied access. A write that this replica had already
    /// forwarded may have been logged before the denial.
    #[error("the caller has been denied access")]
    Denied,
    /// Other replicas are serving, and this one lags behind them or has no primary.
    #[error("this replica has fallen behind the others, so call another")]
    LeftBehind,
    /// A statement or a look-up reached its deadline while the archive was answering. The same call
    /// will go on from where this one stopped. No replica sends this to another.
    #[error("the read of the archive has not finished, so send it again")]
    Unfinished,
    /// Committed data is damaged on every replica that has read its disk, and another has yet to. No
    /// replica sends this to another.
    #[error(
        "some committed data is damaged, and a replica that may have a copy has yet to read its disk"
    )]
    UnreadDisk,
    /// The ledger is in its loading phase. It is sent only from level 6.
    #[error("the ledger is being loaded, and is closed to payments until the operator opens it")]
    Loading,
}

impl Rejection {
    /// Whether this is how a new write is refused, so that a caller may conclude that its request
    /// has not run. It may be given only after a linearizable look-up has shown that.
    pub fn needs_look_up(self) -> bool {
        match self {
            Self::DisksFull
            | Self::LogFull
            | Self::TransferRateLimit
            | Self::NewClientLimit
            | Self::IdWindowFull
            | Self::NotLoading
            | Self::AttachmentRateLimit => true,
            // These say that the write may have run.
            Self::Overloaded(_) | Self::Unavailable(_) | Self::DataLoss => false,
            // These are themselves the results of look-ups.
            Self::NumberUsed
            | Self::LevelNotOffered(_)
            | Self::LevelTooLow(_)
            | Self::NotAnchored
            | Self::EarlyIdsUnchecked
            | Self::Fenced(_)
            | Self::HoldTooLong
            | Self::ForgedReturn => false,
        }
    }

    /// Every possible rejection, so that each one's counter can be exported as zero before it first
    /// occurs.
    pub const ALL: [Self; 36] = [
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
        Self::Unavailable(Unavailability::LeftBehind),
        Self::Unavailable(Unavailability::Joining),
        Self::Unavailable(Unavailability::Reloading),
        Self::Unavailable(Unavailability::ClockInDoubt),
        Self::Unavailable(Unavailability::Closed),
        Self::Unavailable(Unavailability::Loading),
        Self::Unavailable(Unavailability::Denied),
        Self::Unavailable(Unavailability::Archive),
        Self::Unavailable(Unavailability::Unfinished),
        Self::Unavailable(Unavailability::UnreadDisk),
        Self::Unavailable(Unavailability::Disconnected),
        Self::Unavailable(Unavailability::Waiting),
        Self::DataLoss,
        Self::TransferRateLimit,
        Self::NewClientLimit,
        Self::LogFull,
        Self::LevelNotOffered(ReplicaSet::NONE),
        Self::LevelTooLow(Level::SAFEGUARDS),
        Self::IdWindowFull,
        Self::AttachmentRateLimit,
        Self::ForgedReturn,
        Self::NotAnchored,
        Self::EarlyIdsUnchecked,
        Self::Fenced(0),
        Self::NotLoading,
        Self::HoldTooLong,
    ];

    /// The value of the `reason` label in metrics and log lines.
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
            Self::Unavailable(Unavailability::LeftBehind) => "unavailable_left_behind",
            Self::Unavailable(Unavailability::Unfinished) => "unavailable_unfinished",
            Self::Unavailable(Unavailability::UnreadDisk) => "unavailable_unread_disk",
            Self::Unavailable(Unavailability::Joining) => "unavailable_standby",
            Self::Unavailable(Unavailability::Reloading) => "unavailable_reloading",
            Self::Unavailable(Unavailability::ClockInDoubt) => "unavailable_clock_in_doubt",
            Self::Unavailable(Unavailability::Closed) => "unavailable_closed",
            Self::Unavailable(Unavailability::Loading) => "unavailable_loading",
            Self::Unavailable(Unavailability::Denied) => "unavailable_denied",
            Self::Unavailable(Unavailability::Disconnected) => "unavailable_disconnected",
            Self::Unavailable(Unavailability::Archive) => "unavailable_archive",
            Self::Unavailable(Unavailability::Waiting) => "unavailable_waiting",
            Self::DataLoss => "data_loss",
            Self::TransferRateLimit => "transfer_rate_limit",
            Self::NewClientLimit => "new_client_limit",
            Self::LogFull => "log_full",
            Self::LevelNotOffered(_) => "level_not_offered",
            Self::LevelTooLow(_) => "level_too_low",
            Self::IdWindowFull => "id_window_full",
            Self::AttachmentRateLimit => "attachment_rate_limit",
            Self::ForgedReturn => "forged_return",
            Self::NotAnchored => "not_anchored",
            Self::EarlyIdsUnchecked => "early_ids_unchecked",
            Self::Fenced(_) => "fenced",
            Self::NotLoading => "not_loading",
            Self::HoldTooLong => "hold_too_long",
        }
    }
}

/// Something that has happened, for the operator's log and for tests.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Event {
    /// The replica has learnt of a change in the cluster's members.
    #[error("the members are now {0}")]
    RosterChanged(mendlog_base::Roster),
    /// This replica has become the primary.
    #[error("became the primary of view {view}, from position {}", start.position)]
    Leading {
        /// The new view.
        view: View,
        /// The log that the view starts from.
        start: Head,
        /// Whether the view change's quorum included *suspect* replicas: those that had restarted
        /// and not yet caught up. That happens after a power cut to the whole cluster.
        cold_start: bool,
    },
    /// This replica has become a backup.
    #[error("became a backup of replica {primary} in view {view}")]
    Following {
        /// The view in which this replica is now a backup.
        view: View,
        /// The primary of the new view.
        primary: ReplicaId,
    },
    /// This replica has stopped being the primary.
    #[error("no longer the primary of view {view}: {reason}")]
    Resigned {
        /// The view in which this replica was the primary.
        view: View,
        /// Why it resigned.
        reason: Reason,
    },
    /// This replica has abandoned a view change in which it was the candidate.
    #[error("abandoned the view change to view {view}: {reason}")]
    Withdrew {
        /// The view in which this replica would have become the primary.
        view: View,
        /// Why it gave up.
        reason: Reason,
    },
    /// This replica has caught up in this view after a restart. It is no longer suspect, so it
    /// counts in quorums again.
    #[error("caught up in view {0}: this replica now counts in quorums")]
    Rejoined(View),
    /// A view change is ignoring a replica's log, because no intact copy of it could be fetched.
    #[error(
        "ignored the DoViewChange of replica {0}, as no intact copy of its log could be fetched"
    )]
    SetAside(ReplicaId),
    /// Uncommitted entries after this position were dropped, because a new view does not have them.
    #[error("dropped the uncommitted entries after position {0}")]
    Truncated(Position),
    /// A damaged block was found.
    #[error("{0}")]
    Damaged(Damage),
    /// A damaged block was replaced with an intact copy.
    #[error("repaired {0} from a peer")]
    Repaired(Address),
    /// A block was rebuilt from the intact entries of several damaged copies.
    #[error("repaired {0} by splicing entries from damaged copies")]
    Spliced(Address),
    /// No reachable replica has an intact copy of a block.
    #[error("no replica in reach has an intact copy of {0}")]
    Lost(Address),
    /// A copy of the superblock, in this file and block, is damaged.
    #[error("block {1} of {0} is damaged, and is being rewritten")]
    SuperblockDamaged(FileName, u64),
    /// The newest superblock was missing at startup, so the log's head was recovered by scanning
    /// the log.
    #[error("the newest superblock was lost, and has been rebuilt from the log")]
    SuperblockRebuilt,
    /// The disk cannot be read at startup, because of this error. The replica keeps retrying.
    #[error("waiting to read this replica's disk, and changing nothing: {0}")]
    Unreadable(String),
    /// The disk is blank or has lost its superblock, so the replica must rebuild from its peers
    /// before it counts in quorums.
    #[error(
        "this disk is empty or has lost its superblock, and will not count in quorums until it has caught up"
    )]
    Empty,
    /// The key that signs receipts has been loaded, or has changed. This is its public key.
    #[error("signing receipts with the key {0}")]
    ReceiptKeyLoaded(String),
    /// The file of the key that signs receipts cannot be used, because of this error.
    #[error("cannot use the file of the receipt key, and will keep trying; payments continue: {0}")]
    ReceiptKeyUnusable(String),
    /// A peer has computed a receipt tree that has the same size as this replica's, but another root.
    #[error(
        "replica {peer} has another receipt tree at position {position}, so the memory of one of the two has gone wrong"
    )]
    ReceiptRootDiffers {
        /// The peer.
        peer: ReplicaId,
        /// The last entry in both trees.
        position: Position,
    },
    /// A checkpoint was completed at this position.
    #[error("made a checkpoint at position {0}")]
    Checkpointed(Position),
    /// The entries through this position have left the ID window, so their transfer IDs are no
    /// longer checked for duplicates.
    #[error("the entries through position {0} have left the ID window")]
    HorizonMoved(Position),
    /// The ID window that the log records differs from the one that this disk was formatted with.
    #[error(
        "this disk was formatted with an ID window of {formatted}, but the ledger's is {logged}, and that applies"
    )]
    IdWindowDiffers {
        /// The window that was given to `mendlog format`.
        formatted: IdWindow,
        /// The window that the log records, which is the one in force.
        logged: IdWindow,
    },
    /// This replica has pruned history that is in the archive, and will delete its local copy.
    #[error("history through position {through} is now only in the archive, as {reason}")]
    Pruned {
        /// The last position that is pruned.
        through: Position,
        /// How many epochs are pruned in all.
        epochs: u32,
        /// Why the epochs were pruned.
        reason: crate::PruneReason,
    },
    /// A state transfer has begun, to the peers' checkpoint at this position.
    #[error("starting state transfer of the checkpoint at position {0}")]
    StateTransferStarted(Position),
    /// Commits were waiting for this backup, so it has skipped the committed log up to this position.
    #[error("commits need this replica, so it will fetch the log up to position {0} afterwards")]
    SkippedAhead(Position),
    /// The log is being replayed from this position, to recreate a lost table.
    #[error("rebuilding the state by replaying the log from position {0}")]
    Recomputing(Position),
    /// A lost account table is being written again from memory.
    #[error("writing {0} again, from the accounts in memory")]
    Rewriting(FileName),
    /// This replica's checkpoint at this position differs from a majority's, and is being replaced.
    #[error("the checkpoint at position {0} differs from the other replicas'; rebuilding")]
    Diverged(Position),
    /// A state transfer has finished, including its fetch of the history. The value is how long it
    /// took.
    #[error("all history has been fetched, after {0:.1?}")]
    HistoryFetched(Duration),
    /// A write to the disk failed with this error, and will be retried.
    #[error("a write failed, and will be tried again: {0}")]
    WriteFailed(String),
    /// The clocks disagree, so requests with holds are being rejected.
    #[error(
        "holds are refused, as the clocks in reach disagree about the time; set them right, or bring back another replica"
    )]
    TimeInDoubt,
    /// The timeout for a silent primary has been raised, because many replicas keep stalling.
    #[error("machines or links keep stalling, so the timeout for a silent primary has been raised")]
    Unsteady,
    /// The timeout for a silent primary is back to its configured value.
    #[error("the stalls have stopped, and the timeout is back to normal")]
    Steady,
    /// Free disk space has fallen below [`Tuning::reserve_bytes`](crate::Tuning::reserve_bytes).
    #[error("the disk is nearly full")]
    DiskFull,
    /// Free disk space is above [`Tuning::reserve_bytes`](crate::Tuning::reserve_bytes) again.
    #[error("the disk has room again")]
    DiskHasRoom,
    /// Appends to the log have become slow. The value is how long they usually take.
    #[error("appends to the log take {0:.1?}, so compactions, scrubs and uploads yield the disk")]
    DiskStrained(Duration),
    /// This replica took part in founding a new cluster, which has the given identity.
    #[error("all replicas were newly formatted, and have founded the cluster as {0}")]
    Founded(Founding),
    /// This replica has joined an existing cluster, with an empty disk.
    #[error("joined founding {0}, and will rebuild from its replicas")]
    Joined(Founding),
    /// This disk was newly formatted, but the cluster already exists.
    #[error("this disk was formatted after the cluster was founded, so it counts as empty")]
    FormattedTooLate,
    /// A peer's disk holds another ledger, so its messages are ignored.
    #[error(
        "replica {peer} is ignored, as its disk is of founding {theirs} and this one's is of {ours}; \
         `mendlog status` shows which is the odd one out"
    )]
    ForeignPeer {
        /// The peer.
        peer: ReplicaId,
        /// The founding (ledger ID and incarnation) that the peer's disk belongs to.
        theirs: Founding,
        /// The founding (ledger ID and incarnation) that this replica's disk belongs to.
        ours: Founding,
    },
    /// A process calls as a member whose machine it is not on, so its messages are ignored.
    #[error(
        "a process that calls as member {member} is ignored, as it is not on that member's machine, {listed}"
    )]
    OtherMachine {
        /// The member.
        member: mendlog_base::MemberId,
        /// The machine that the log has for it.
        listed: mendlog_base::MachineId,
    },
    /// A peer's committed log has forked from this replica's, so its messages are ignored.
    #[error(
        "replica {peer} is ignored, as its committed log differs from this one's at or before block {block}; one of \
         the two disks is from a copy of the cluster"
    )]
    DivergedPeer {
        /// The replica whose log differs.
        peer: ReplicaId,
        /// The index of a block at which the logs differ.
        block: u64,
    },
    /// Calls to one of the archive's buckets are failing.
    #[error(
        "the archive's store {bucket} cannot be used ({outage}); payments go on, and it will catch up"
    )]
    BucketFailing {
        /// The bucket's name.
        bucket: String,
        /// The error that the calls fail with.
        outage: Outage,
    },
    /// The bucket with this name is answering again.
    #[error("the archive's store {0} can be used again")]
    BucketRecovered(String),
    /// The bucket with this name has lost its contents.
    #[error("the archive's store {0} no longer has what it had, and will be filled again")]
    BucketEmptied(String),
    /// Missing or damaged blocks were written to a bucket again.
    #[error(
        "{bucket} lacked an intact copy of {blocks} blocks, from {first} on; they have been uploaded again"
    )]
    BucketRepaired {
        /// The bucket's name.
        bucket: String,
        /// The address of the first block that was uploaded again.
        first: Address,
        /// How many blocks were uploaded again.
        blocks: u64,
    },
    /// One object of a bucket cannot be read, although others can.
    #[error("in {bucket}, {}; its blocks will be uploaded again from another copy", outage.detail)]
    ObjectUnreadable {
        /// The bucket's name.
        bucket: String,
        /// The failure, whose detail names the object.
        outage: Outage,
    },
    /// A bucket now holds the checkpoint at the end of an epoch (a base checkpoint), and all
    /// history before it.
    #[error("the first {epochs} epochs have been uploaded to {bucket}")]
    EpochUploaded {
        /// The bucket's name.
        bucket: String,
        /// How many epochs the bucket now holds completely, counted from the start of the log.
        epochs: u32,
    },
    /// This replica has read uploaded history back from a bucket, and verified it.
    #[error("the first {epochs} epochs have been read back from {bucket}")]
    EpochReadBack {
        /// The bucket's name.
        bucket: String,
        /// How many epochs were verified, counted from the start of the log.
        epochs: u32,
    },
    /// No reachable replica has this block, and a bucket that may have it is not answering.
    #[error(
        "no replica in reach has an intact copy of {0}; the archive may have one, but is not answering"
    )]
    AwaitingArchive(Address),
    /// Archived entries have no intact copy on any replica or in any bucket.
    #[error("no replica in reach and no store has an intact copy of {0}")]
    ArchivedEntriesLost(ArchiveLoss),
    /// This archived block has no intact copy anywhere, and the replica has stopped searching for
    /// it.
    #[error("no store has an intact copy of {0}, and the archive goes on without it")]
    ArchivedBlockGivenUp(Address),
    /// This replica has learned that the ledger is at a higher level than before.
    #[error(
        "the ledger is now at level {0}; releases that do not offer that level can no longer run it"
    )]
    LevelRaised(Level),
    /// This replica has cleared a cold start to serve, from the log that ends at this position.
    #[error("nothing is left in doubt about the start from position {0}, so the cluster may serve")]
    ColdStartCleared(Position),
    /// The operator has ended a wait.
    #[error("the operator has decided to go on, with `{}`", .0.command())]
    WaitEnded(crate::Decision),
    /// A write has taken long.
    #[error("{0}")]
    SlowWrite(Box<crate::SlowWrite>),
    /// This replica has stopped permanently.
    #[error("stopped: {0}")]
    Stopped(StopReason),
}

/// Why a replica has stopped permanently. A stopped replica sends no acks, answers no calls and
/// writes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StopReason {
    /// The operator has removed this member.
    #[error("this member has been removed from the cluster")]
    Removed,
    /// The cluster has another machine for this member.
    #[error("member {member} is machine {listed}, and this is machine {own}")]
    OtherMachine {
        /// This member.
        member: mendlog_base::MemberId,
        /// The machine that the log has for it.
        listed: mendlog_base::MachineId,
        /// The machine that this process runs on.
        own: mendlog_base::MachineId,
    },
    /// The cluster knows its members by their machines, and this process has no state directory.
    #[error(
        "each member of this cluster is one machine, and this replica has no founding file to show which it is on"
    )]
    NoMachine,
    /// A plan wrote this disk for no machine in particular, and no anchor need hear of its cluster's start.
    #[error(
        "a restore or a recovery wrote it away from this machine and left it needing no store, so nothing would stop a copy of it from serving too"
    )]
    Unbound,
    /// The operator has sealed this machine for this founding, or for a later one.
    #[error("this machine has been sealed, and never runs founding {0} again")]
    Sealed(Founding),
    /// A majority of the replicas belong to another founding (another ledger, or another
    /// incarnation of this one) than this disk does.
    #[error(
        "this disk is of founding {ours}, but replicas {peers:?} are of founding {theirs}, either another cluster \
         with the same name or one that was recovered without this disk"
    )]
    Foreign {
        /// The founding (ledger ID and incarnation) that this disk belongs to.
        ours: Founding,
        /// The founding that the majority of replicas belong to.
        theirs: Founding,
        /// The replicas in that majority.
        peers: ReplicaSet,
    },
    /// The disk belongs to another founding than the one that the host expects.
    #[error("this disk is of founding {ours}, but this replica's founding file names {expected}")]
    Unexpected {
        /// The founding that this disk belongs to.
        ours: Founding,
        /// The founding that this replica last served.
        expected: Founding,
    },
    /// A committed entry is of a kind that only a newer version can apply.
    #[error("the entry at position {0} is of a kind that this version of mendlog does not know")]
    UnknownEntry(Position),
    /// The cluster has moved, or is moving, to a level that this process does not offer.
    #[error(
        "the cluster needs a mendlog that offers level {level}, and this one offers only level {offered}"
    )]
    LevelNotOffered {
        /// The level that the cluster needs.
        level: Level,
        /// The highest level that this process offers.
        offered: Level,
    },
    /// The disk was unreadable at startup. Once readable, it turned out to belong to another
    /// replica or cluster, or to have another format version.
    #[error(
        "it is another replica's or another cluster's directory, or has another format version"
    )]
    WrongDirectory,
    /// The archive says that the ledger has been restored elsewhere. The value is the new
    /// incarnation's number.
    #[error("the archive says that this ledger has been restored elsewhere, as incarnation {0}")]
    Superseded(u64),
    /// The disk has pruned history that no peer has reached, and that the archive does not have.
    #[error(
        "this disk has pruned history that no other replica has reached and that the archive does not have, so it \
         is from a copy of the cluster that has run on its own"
    )]
    PrunedElsewhere,
    /// So many peers have committed a different log that this replica could never be in a majority.
    #[error(
        "replicas {peers:?} have committed other entries than this disk has, at or before block {block} of the log, \
         so it is from a copy of the cluster that has run on its own"
    )]
    Diverged {
        /// The peers whose logs differ.
        peers: ReplicaSet,
        /// The index of a log block at which their logs differ from this replica's.
        block: u64,
    },
}

impl StopReason {
    /// What an operator should do about the stopped replica.
    pub fn advice(self) -> &'static str {
        match self {
            Self::UnknownEntry(_) | Self::LevelNotOffered { .. } => {
                "start this replica again on the same directory, with the version of mendlog that the other \
                 replicas run; its data is intact"
            }
            Self::Unexpected { .. } => {
                "check that the right disk is mounted. Only if this replica is meant to leave its ledger for the one \
                 on this disk, delete the file that --founding-file names, which by default lies beside --tls-key"
            }
            Self::OtherMachine { .. } | Self::NoMachine => {
                "a copy of a member's files never serves. If this is the member's own machine, mount its state \
                 volume, and check --founding-file and the data disk. If that machine is gone, give this one the \
                 next member's number and an empty directory, and run `mendlog member replace`; see docs/operations.md. \
                 To move a stopped cluster, or to rehearse on a copy, see docs/disaster-recovery.md"
            }
            Self::Unbound => {
                "bind the directories to their machines: run `mendlog recover` on each, with its own --config, as \
                 \"Recover in place\" in docs/disaster-recovery.md describes"
            }
            Self::Sealed(_) => {
                "finish the recovery or restore, as docs/disaster-recovery.md describes. If the rest of the cluster \
                 is to go on instead, replace this member, as docs/operations.md describes"
            }
            Self::Removed => {
                "its machine and its disk are no longer needed, and its number cannot be used again"
            }
            Self::Superseded(_) => {
                "send clients to the restored cluster. Keep this directory: it may hold payments that the restore \
                 did not have. If the restore was a mistake, see \"Undoing a restore\" in docs/disaster-recovery.md"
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
    /// The label of the event's cause, for a resignation, an abandoned view change, a pruning or a
    /// failing bucket. Other events have none.
    pub fn reason(&self) -> Option<&'static str> {
        match self {
            Self::Resigned { reason, .. } | Self::Withdrew { reason, .. } => Some(reason.label()),
            Self::Pruned { reason, .. } => Some(reason.label()),
            Self::BucketFailing { outage, .. } => Some(outage.cause.label()),
            _ => None,
        }
    }

    /// Whether this event reports a problem, rather than normal operation.
    pub fn is_warning(&self) -> bool {
        use Event::*;
        !matches!(
            self,
            Leading { .. }
                | Following { .. }
                | Rejoined(_)
                | ColdStartCleared(_)
                | Checkpointed(_)
                | ReceiptKeyLoaded(_)
                | HorizonMoved(_)
                | Pruned { .. }
                | HistoryFetched(_)
                | Steady
                | SlowWrite(_)
                | DiskHasRoom
                | DiskStrained(_)
                | Founded(_)
                | Joined(_)
                | BucketRecovered(_)
                | EpochUploaded { .. }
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
    /// The position of the epoch's first entry.
    pub first: Position,
    /// The position of the epoch's last entry.
    pub last: Position,
    /// The first block that was found to be missing.
    pub block: Address,
}

/// Why a replica has pruned history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PruneReason {
    /// The epochs are older than `--keep`.
    #[error("it is older than --keep")]
    Age,
    /// The disk is short of room.
    #[error("the disk is short of room")]
    Room,
    /// The replica had not fetched the epochs yet, and every peer has already pruned them.
    #[error("the peers have pruned it too")]
    Peers,
    /// An entry of the last of these epochs is lost everywhere, and the operator has accepted that.
    #[error("the operator has accepted a loss in it")]
    Loss,
    /// The epochs' files were missing at startup, although the superblock did not record them as
    /// pruned. Either the superblock is an old copy, or the files have been lost and were due to be
    /// pruned anyway.
    #[error("its files were missing at startup")]
    Absent,
}

impl PruneReason {
    /// A one-word name for the reason, for log lines.
    pub fn label(self) -> &'static str {
        match self {
            Self::Age => "age",
            Self::Room => "room",
            Self::Peers => "peers",
            Self::Loss => "loss",
            Self::Absent => "absent",
        }
    }
}
