//! The protocol's messages. Log blocks travel in the caller's own messages, such as its `Prepare`.
//!
//! Every reply except `Refuse` carries the boot ID of the process that asked, so that a reply to an
//! earlier process is never mistaken for a reply to the current one (rule 4). Acks carry a view
//! instead of a boot ID. That is enough, because only one process ever leads a given view.
//!
//! The numbered rules are in `docs/design/protocol.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Head, ReplicaId, View};

/// Identifies a request for a read index. Each read is given the ID of the next request to be sent,
/// so reads that arrive between two requests share an ID.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct ReadId(pub(crate) u64);

/// A random number that identifies one start of a replica, and so one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BootId(pub u64);

/// How far a replica's account of its own log can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TrustLevel {
    /// The replica's disk was blank. It may have acknowledged anything, and remembers none of it.
    Empty,
    /// The replica has lost its newest superblock, so it may have acknowledged blocks beyond the
    /// head that it reports (rule 14).
    Unsure {
        /// The most blocks that the replica can have acknowledged.
        max_acked_blocks: u64,
    },
    /// The replica has restarted, and its disk may have been rolled back to an earlier state.
    Suspect,
    /// The replica has caught up since it last started. It holds every entry that it ever
    /// acknowledged, and any promise that it has forgotten is for a view that is now out of date.
    CaughtUp,
}

impl TrustLevel {
    /// Whether the replica knows where its log ends, though its disk may be old.
    pub fn is_sound(self) -> bool {
        matches!(self, Self::Suspect | Self::CaughtUp)
    }
}

/// What a voter tells a candidate about its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// The voter's boot ID.
    pub boot: BootId,
    /// How far this report can be trusted.
    pub trust_level: TrustLevel,
    /// The voter's log view: the latest view that the voter has installed.
    pub log_view: View,
    /// The end of the voter's log. It is reported even if some blocks are damaged, since they may
    /// have been acknowledged.
    pub head: Head,
    /// The voter's commit point.
    pub commit: Head,
}

impl Report {
    /// The key by which logs are compared: log view first, and then length (rule 8).
    pub(crate) fn rank(&self) -> (View, u64) {
        (self.log_view, self.head.blocks)
    }

    /// The trust level that this report counts as, when `best` is the highest-ranking report. An
    /// `Unsure` replica may have acked more blocks than it reports. If its log would not outrank
    /// `best` even at a length of `max_acked_blocks`, the uncertainty cannot affect the choice of
    /// log, so the replica counts as `Suspect` (rule 14). Any other trust level is unchanged.
    pub(crate) fn trust_level_beside(&self, best: &Self) -> TrustLevel {
        match self.trust_level {
            TrustLevel::Unsure { max_acked_blocks }
                if (self.log_view, max_acked_blocks) <= best.rank() =>
            {
                TrustLevel::Suspect
            }
            other => other,
        }
    }
}

/// What a backup reports in [`Message::PrepareOk`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Progress {
    /// The backup is still suspect after a restart, so it does not ack (rule 1).
    Suspect {
        /// The backup's boot ID.
        boot: BootId,
        /// The round number of the latest heartbeat that the backup has received.
        round: u64,
    },
    /// The backup has caught up since its last restart, and was still in this view when heartbeat
    /// `round` arrived.
    CaughtUp {
        /// The round number of the latest heartbeat that the backup has received.
        round: u64,
        /// How much of the view's log the backup has flushed. It is `None` until the backup has
        /// installed the view.
        ack: Option<Head>,
    },
}

/// A message of the protocol.
///
/// | Here | In *Viewstamped Replication Revisited* | Difference |
/// |---|---|---|
/// | `PreVote`, `PreVoteOk` | | Added, as in Raft |
/// | `StartViewChange` | StartViewChange | Only the new primary sends it, like a Paxos prepare |
/// | `DoViewChange` | DoViewChange | Follows a flushed promise, and names the log by hash instead of carrying it |
/// | `ConfirmViewChange`, `ConfirmViewChangeOk` | | Added, since a voter can lose its promise with its disk |
/// | `Heartbeat` | StartView, Commit | One message, repeated for the whole view |
/// | `PrepareOk` | PrepareOk | Cumulative, sent only after a flush, and also answers heartbeats |
/// | `Recovery`, `RecoveryResponse` | The same | The nonce is the boot ID, and the log is pulled separately |
/// | `ReadIndex`, `ReadIndexOk` | | Added, as in Raft |
/// | `ReadRecords`, `ReadRecordsOk`, `CheckRecord`, `CheckRecordOk` | | Added, for reads from a distant site |
/// | `Refuse`, `Resign`, `Sent`, `Successor`, `Reached`, `RecordWithAck` | | Added |
///
/// The paper's Prepare, GetState and NewState are the caller's `Prepare`, `Pull` and `Pulled`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Asks whether the receiver has lost the primary too. It changes no state.
    PreVote {
        /// The sender's boot ID.
        asker: BootId,
        /// The time on the sender's monotonic clock, in nanoseconds. The reply echoes it, so that a
        /// late reply can be ignored.
        sent: u64,
    },
    /// Grants a pre-vote.
    PreVoteOk {
        /// The boot ID of the process that sent the `PreVote`.
        asker: BootId,
        /// The `sent` field of the `PreVote` that this answers.
        sent: u64,
        /// The sender's view.
        view: View,
        /// The sender's commit point.
        commit: Head,
    },

    /// From a candidate: asks the receiver to promise to follow no lower view (rule 5).
    StartViewChange {
        /// The candidate's boot ID.
        asker: BootId,
        /// The view that the candidate campaigns for.
        view: View,
    },
    /// From a voter to the candidate: promises the view and reports the voter's log. It is sent
    /// once the promise is flushed.
    DoViewChange {
        /// The candidate's boot ID.
        asker: BootId,
        /// The promised view.
        view: View,
        /// The voter's log.
        report: Report,
    },
    /// The view change's second round. A candidate that has fetched the chosen log asks each voter
    /// whether its promise still stands (rule 7).
    ConfirmViewChange {
        /// The candidate's boot ID.
        asker: BootId,
        /// The promised view.
        view: View,
    },
    /// The answer to `ConfirmViewChange`, from a voter whose promise still stands.
    ConfirmViewChangeOk {
        /// The candidate's boot ID.
        asker: BootId,
        /// The promised view.
        view: View,
        /// The voter's log, which must not have changed.
        report: Report,
    },
    /// Tells a view's candidate or primary that the sender will neither promise nor follow that
    /// view.
    Refuse {
        /// The view that is refused.
        view: View,
        /// The sender's own view.
        seen: View,
    },

    /// The primary's periodic message. Each heartbeat has everything that a replica needs to join
    /// the view.
    Heartbeat {
        /// The primary's view.
        view: View,
        /// The log that the view started from.
        start: Head,
        /// The boot IDs of the replicas that took part in the view change (rule 10).
        counted: Vec<BootId>,
        /// The end of the primary's log.
        head: Head,
        /// The primary's commit point.
        commit: Head,
        /// The heartbeat's round number, which counts up from 1 in each view. Backups echo it in
        /// `PrepareOk`.
        round: u64,
        /// Whether the primary has not heard from a majority within the suspicion timeout. If so,
        /// the backups may start a pre-vote to replace it.
        isolated: bool,
    },
    /// A backup's report to the primary, sent after each heartbeat and whenever its ack advances.
    PrepareOk {
        /// The view that the backup follows.
        view: View,
        /// How many blocks of the view's log the backup has, flushed or not.
        received: u64,
        /// The backup's ack, or a note that it is still suspect and may not ack.
        progress: Progress,
    },
    /// From a primary or candidate that has given up its view, so that the others need not wait for
    /// a timeout.
    Resign {
        /// The view that is given up.
        view: View,
    },

    /// From a backup that is suspect after a restart: asks for the receiver's view, in order to
    /// catch up (rule 11).
    Recovery {
        /// The sender's boot ID.
        asker: BootId,
    },
    /// The answer to `Recovery`. A replica sends it only if it has caught up since its own last
    /// restart.
    RecoveryResponse {
        /// The boot ID of the process that sent the `Recovery`.
        asker: BootId,
        /// The sender's view.
        view: View,
        /// The end of the sender's log, if it is the primary.
        leading: Option<Head>,
    },

    /// Asks the primary how much must be applied before the reads that have arrived so far are
    /// answered (rule 12).
    ReadIndex {
        /// The sender's boot ID.
        asker: BootId,
        /// Identifies the request.
        read: ReadId,
    },
    /// The primary's answer to `ReadIndex`.
    ReadIndexOk {
        /// The boot ID of the process that sent the `ReadIndex`.
        asker: BootId,
        /// The request that this answers.
        read: ReadId,
        /// The primary's view.
        view: View,
        /// The read index: the commit point that must be applied before the reads are answered.
        commit: Head,
    },

    /// An ack from one backup to another. No supported release sends it, and it is ignored.
    Ack {
        /// The sender's view.
        view: View,
        /// How much of the view's log the sender has flushed.
        head: Head,
    },

    /// From the primary, behind its batches on the same connection. Heartbeats overtake batches, so
    /// only this tells a backup that the blocks it lacks are not on their way.
    Sent {
        /// The primary's view.
        view: View,
        /// The length of the primary's log.
        blocks: u64,
    },
    /// From a primary that is about to resign: this replica should campaign first.
    Successor {
        /// The primary's view.
        view: View,
        /// The replica that the primary has chosen.
        replica: ReplicaId,
    },

    /// To the backups, while sites are distant: what the sender's superblock says. With these a
    /// backup records and commits a batch without waiting to be told.
    Reached {
        /// The sender's view.
        view: View,
        /// The sender's ack. It is `None` until the sender has caught up and installed the view.
        ack: Option<Head>,
        /// How many blocks the sender has recorded as committed.
        recorded: u64,
    },
    /// From the primary: the receiver's ack would give `head` a majority. So the superblock that acks
    /// it should record it as committed too.
    RecordWithAck {
        /// The primary's view.
        view: View,
        /// What enough other replicas have acked.
        head: Head,
    },

    /// While sites are distant, from a replica that has reads to every other: how much have you recorded?
    ReadRecords {
        /// The sender's boot ID.
        asker: BootId,
        /// Identifies the question.
        read: ReadId,
    },
    /// The answer to `ReadRecords`.
    ReadRecordsOk {
        /// The boot ID of the process that asked.
        asker: BootId,
        /// The question's ID.
        read: ReadId,
        /// The view that the sender follows or leads.
        view: View,
        /// At least as many blocks as the sender has recorded as committed.
        blocks: u64,
        /// Whether that holds for the sender's earlier processes too.
        is_caught_up: bool,
    },

    /// From a primary that would grant a read without committing its last batch: what have you recorded?
    CheckRecord {
        /// The sender's boot ID.
        asker: BootId,
        /// The view that it leads.
        view: View,
        /// The heartbeat round that has just begun.
        round: u64,
    },
    /// The answer to `CheckRecord`.
    CheckRecordOk {
        /// The boot ID of the process that asked.
        asker: BootId,
        /// The question's view, which the sender follows.
        view: View,
        /// The question's round.
        round: u64,
        /// How many blocks the sender's disk has recorded as committed.
        blocks: u64,
    },
}

impl Message {
    /// A short name, for traces, metrics and tests.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::PreVote { .. } => "pre-vote",
            Self::PreVoteOk { .. } => "pre-vote-ok",
            Self::StartViewChange { .. } => "start-view-change",
            Self::DoViewChange { .. } => "do-view-change",
            Self::ConfirmViewChange { .. } => "confirm-view-change",
            Self::ConfirmViewChangeOk { .. } => "confirm-view-change-ok",
            Self::Refuse { .. } => "refuse",
            Self::Heartbeat { .. } => "heartbeat",
            Self::PrepareOk { .. } => "prepare-ok",
            Self::Resign { .. } => "resign",
            Self::Recovery { .. } => "recovery",
            Self::RecoveryResponse { .. } => "recovery-response",
            Self::ReadRecords { .. } => "read-records",
            Self::ReadRecordsOk { .. } => "read-records-ok",
            Self::CheckRecord { .. } => "check-record",
            Self::CheckRecordOk { .. } => "check-record-ok",
            Self::ReadIndex { .. } => "read-index",
            Self::ReadIndexOk { .. } => "read-index-ok",
            Self::Ack { .. } | Self::Reached { .. } => "ack",
            Self::RecordWithAck { .. } => "record-commit",
            Self::Sent { .. } => "sent",
            Self::Successor { .. } => "successor",
        }
    }

    /// The sender's commit point, if the message has it. The caller compares it with its own log to
    /// detect a fork (rule 17).
    pub fn commit(&self) -> Option<Head> {
        match *self {
            Self::PreVoteOk { commit, .. }
            | Self::Heartbeat { commit, .. }
            | Self::ReadIndexOk { commit, .. } => Some(commit),
            Self::DoViewChange { report, .. } | Self::ConfirmViewChangeOk { report, .. } => {
                Some(report.commit)
            }
            _ => None,
        }
    }

    /// The head that the message acks, if any. The protocol compares acks only by length, so the
    /// caller must first check the head's hash against its own log.
    pub fn ack(&self) -> Option<Head> {
        match *self {
            Self::PrepareOk {
                progress: Progress::CaughtUp { ack, .. },
                ..
            } => ack,
            Self::Reached { ack, .. } => ack,
            _ => None,
        }
    }

    /// Whether the message only asks what its receiver knows, and so cannot count in any quorum.
    pub(crate) fn is_question(&self) -> bool {
        matches!(
            self,
            Self::Recovery { .. } | Self::ReadIndex { .. } | Self::ReadRecords { .. }
        )
    }

    /// For a reply, the boot ID of the process that it is meant for.
    pub(crate) fn addressee(&self) -> Option<BootId> {
        match *self {
            Self::PreVoteOk { asker, .. }
            | Self::DoViewChange { asker, .. }
            | Self::ConfirmViewChangeOk { asker, .. }
            | Self::RecoveryResponse { asker, .. }
            | Self::ReadRecordsOk { asker, .. }
            | Self::CheckRecordOk { asker, .. }
            | Self::ReadIndexOk { asker, .. } => Some(asker),
            _ => None,
        }
    }
}
