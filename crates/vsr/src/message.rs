//! What replicas say to one another about views. Blocks travel in the owner's own messages.
//!
//! Rule 4: every reply names the boot of the replica that asked, so that nothing said to an earlier
//! life can be taken for an answer. A view serves the same end for its primary, which leads it in
//! one boot only.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Head, View};

/// Shared by the reads that arrive between two questions. Later reads get higher ones.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct ReadId(pub(crate) u64);

/// Drawn at random by each start of a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BootId(pub u64);

/// How far a replica's word can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TrustLevel {
    /// Its disk was blank. It may have acknowledged anything, and knows nothing of it.
    Empty,
    /// Rule 14: a suspect that may have acknowledged more than its head, but no more than this many
    /// blocks.
    Unsure { ceiling: u64 },
    /// It has restarted, and its disk may be older than it was.
    Suspect,
    /// It holds all that it ever acknowledged, and has forgotten no promise that matters.
    Confirmed,
}

/// What a replica tells a candidate. The head is reported whether or not its blocks are still
/// intact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub boot: BootId,
    pub trust_level: TrustLevel,
    pub log_view: View,
    pub head: Head,
    pub commit: Head,
}

impl Report {
    /// Rule 8: logs are ranked by log view, and then by length.
    pub(crate) fn rank(&self) -> (View, u64) {
        (self.log_view, self.head.blocks)
    }

    /// Rule 14: a head that has been lost does not matter if it could not have outranked the best.
    pub(crate) fn trust_level_beside(&self, best: &Self) -> TrustLevel {
        match self.trust_level {
            TrustLevel::Unsure { ceiling } if (self.log_view, ceiling) <= best.rank() => {
                TrustLevel::Suspect
            }
            other => other,
        }
    }
}

/// What a backup can say to its primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Progress {
    /// Rule 1: a suspect neither acks nor vouches. It only says which round it is answering.
    Suspect { boot: BootId, round: u64 },
    /// It vouches for the view as of this round and, once it has installed the view, acks a head.
    Confirmed { round: u64, ack: Option<Head> },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// The pre-vote: "have you lost your primary too?" It binds nobody.
    PreVote { asker: BootId, sent: u64 },
    PreVoteOk {
        asker: BootId,
        sent: u64,
        view: View,
        commit: Head,
    },

    /// Round one.
    StartViewChange { asker: BootId, view: View },
    DoViewChange {
        asker: BootId,
        view: View,
        report: Report,
    },
    /// Round two.
    ConfirmViewChange { asker: BootId, view: View },
    ConfirmViewChangeOk {
        asker: BootId,
        view: View,
        report: Report,
    },
    /// "I cannot help with `view`, having seen `seen`."
    Refuse { view: View, seen: View },

    /// A heartbeat. It repeats all that is needed to join the view, and so is also VSR's StartView.
    Heartbeat {
        view: View,
        start: Head,
        counted: Vec<BootId>,
        head: Head,
        commit: Head,
        round: u64,
        /// The primary has not heard from a majority within the suspicion timeout, so the backups
        /// may replace it.
        isolated: bool,
    },
    /// `received` is how many blocks of the view's log the backup has, durable or not.
    PrepareOk {
        view: View,
        received: u64,
        progress: Progress,
    },
    /// The view's owner has given it up, so nobody need wait for a timeout.
    Resign { view: View },

    /// Rule 11.
    Recovery { asker: BootId },
    RecoveryResponse {
        asker: BootId,
        view: View,
        leading: Option<Head>,
    },

    /// Rule 12: "what must I have applied to answer the reads that came before this?"
    ReadIndex { asker: BootId, read: ReadId },
    ReadIndexOk {
        asker: BootId,
        read: ReadId,
        view: View,
        commit: Head,
    },

    /// The ack of a confirmed replica, for backups that are far from the primary to count.
    Ack { view: View, head: Head },
}

impl Message {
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
            Self::ReadIndex { .. } => "read-index",
            Self::ReadIndexOk { .. } => "read-index-ok",
            Self::Ack { .. } => "ack",
        }
    }

    /// What its sender holds for committed, if it says. The owner compares that with its own log
    /// (rule 17).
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

    /// The head that it acknowledges, if any. Acks are counted by length, so the owner must check
    /// its hash first.
    pub fn ack(&self) -> Option<Head> {
        match *self {
            Self::PrepareOk {
                progress: Progress::Confirmed { ack, .. },
                ..
            } => ack,
            Self::Ack { head, .. } => Some(head),
            _ => None,
        }
    }

    /// For a reply, the boot that it is meant for.
    pub(crate) fn addressee(&self) -> Option<BootId> {
        match *self {
            Self::PreVoteOk { asker, .. }
            | Self::DoViewChange { asker, .. }
            | Self::ConfirmViewChangeOk { asker, .. }
            | Self::RecoveryResponse { asker, .. }
            | Self::ReadIndexOk { asker, .. } => Some(asker),
            _ => None,
        }
    }
}
