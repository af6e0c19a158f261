//! The reasons for which a replica refuses a call.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Level, ReplicaSet};
use mendlog_ledger::Caller;

/// Why a [`Call`](crate::Call) failed.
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
        "the cluster is overloaded: {0}; if the call was a write, it may or may not have run, so send the same request again later"
    )]
    Overloaded(Overload),
    /// Too few replicas have disk space to commit a write. Clients get `RESOURCE_EXHAUSTED`.
    #[error("the cluster's disks are full; send the same request again once there is room")]
    DisksFull,
    /// The call could not be answered, and a write may or may not have run. Clients get
    /// `UNAVAILABLE`.
    #[error(
        "no answer could be had, as {0}; if the call was a write, it may or may not have run, so send the same request again, to any replica"
    )]
    Unavailable(Unavailability),
    /// Committed data is lost, so writes are halted or a read cannot be answered. Clients get
    /// `DATA_LOSS`.
    #[error(
        "no replica in reach holds an intact copy of some committed data; the replicas' status says which; if the call was a write, it may or may not have run"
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
    /// A transfer of the request must wait until this sender is marked as reconciled with this incarnation,
    /// which is the present one. Clients get `FAILED_PRECONDITION`. No replica sends this to another.
    #[error(
        "nothing ran: the ledger is in incarnation {0}, and a transfer must wait until {who} has cancelled its failed transfers and marked itself as reconciled with that incarnation; keep the IDs, and send it again then",
        who = name_of(*.1)
    )]
    Unreconciled(u64, Caller),
}

fn name_of(sender: Caller) -> String {
    match sender {
        Caller::Operator => "the operator".to_owned(),
        Caller::Bank(bank) => format!("bank {}", bank.0),
    }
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
    /// The ledger is in its loading phase, or that could still begin. It is sent only from level 6.
    #[error(
        "the ledger has no account yet or is being loaded, and takes no payments until the operator has set it up"
    )]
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
            | Self::Unreconciled(..)
            | Self::HoldTooLong
            | Self::ForgedReturn => false,
        }
    }

    /// Every possible rejection, so that each one's counter can be exported as zero before it first
    /// occurs.
    pub const ALL: [Self; 37] = [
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
        Self::Unreconciled(0, Caller::Operator),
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
            Self::Unreconciled(..) => "unreconciled",
        }
    }
}
