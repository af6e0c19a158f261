//! The reasons for which a replica may not serve. The replica's `Permits` decide which of them hold.

use crate::{Rejection, Unavailability, Wait, WaitKind};

/// Why something may not be served.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Blocked {
    /// No replica in reach has an intact copy of a committed entry.
    EntryLost,
    /// Too few replicas have disk space to commit.
    DisksFull,
    /// The log has used all its positions.
    LogFull,
    /// Archived entries have no intact copy, and the operator has not accepted the loss.
    ArchiveLost,
    /// The ledger has been restored, and the operator has not opened it.
    Closed,
    /// The cluster has not yet been cleared to serve in this view. That normally takes moments.
    Starting,
    /// This replica's state has not been confirmed since it restarted or the view changed (rules 1
    /// and 17). That normally takes moments.
    Unconfirmed,
    /// Something is in doubt, and the operator may have to decide.
    Waiting(Wait),
}

impl Blocked {
    /// Every value of [`Self::label`].
    pub fn labels() -> impl Iterator<Item = &'static str> {
        let plain = [
            Self::EntryLost,
            Self::DisksFull,
            Self::LogFull,
            Self::ArchiveLost,
            Self::Closed,
            Self::Starting,
            Self::Unconfirmed,
        ];
        let waits = WaitKind::ALL.iter().map(|kind| kind.label());
        plain.into_iter().map(|it| it.label()).chain(waits)
    }

    /// The value of the `reason` label of the metric `mendlog_blocked`.
    pub fn label(&self) -> &'static str {
        match self {
            Self::EntryLost => "entry_lost",
            Self::DisksFull => "disks_full",
            Self::LogFull => "log_full",
            Self::ArchiveLost => "archive_lost",
            Self::Closed => "closed",
            Self::Starting => "starting",
            Self::Unconfirmed => "unconfirmed",
            Self::Waiting(wait) => wait.decision.kind.label(),
        }
    }

    /// What a caller is told. It is `None` for the reasons that pass in moments: calls wait for
    /// those, and one that runs out of time is told whether there is a primary.
    pub fn rejection(&self) -> Option<Rejection> {
        match self {
            Self::EntryLost | Self::ArchiveLost => Some(Rejection::DataLoss),
            Self::DisksFull => Some(Rejection::DisksFull),
            Self::LogFull => Some(Rejection::LogFull),
            Self::Closed => Some(Rejection::Unavailable(Unavailability::Closed)),
            Self::Starting | Self::Unconfirmed => None,
            Self::Waiting(_) => Some(Rejection::Unavailable(Unavailability::Waiting)),
        }
    }
}
