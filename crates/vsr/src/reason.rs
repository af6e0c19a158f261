//! The reasons why a primary resigns or a candidate gives up. The caller counts and logs them, so
//! that an operator can tell what caused each view change.

use std::fmt;

/// The cause of a resignation, or of an abandoned candidacy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// The primary no longer hears from a majority.
    QuorumLost,
    /// So many replicas have restarted that they cannot rejoin this view, because rejoining needs
    /// `Recovery` answers from enough caught-up peers. Only a view change can make the restarted
    /// replicas count in quorums again.
    TooFewCaughtUp,
    /// The primary hears its backups, but nothing commits.
    NoProgress,
    /// This replica or another has joined a later view.
    LaterView,
    /// The operator is stopping this replica.
    Shutdown,
    /// The primary's disk is nearly full, or it reaches too few replicas that have room.
    DiskFull,
    /// The primary's state machine is loading, or is far behind the log.
    Lagging,
    /// The primary's links are slow or lose batches.
    PoorLinks,
    /// The primary's disk writes or its state machine are repeatedly slow, and another replica's
    /// are faster.
    Slow,
    /// A voter refused the candidate's view.
    Refused,
    /// Too few replicas promised in time, or their reports are not enough to be trusted (rule 3).
    TooFewPromises,
    /// The candidate could not fetch the chosen log in time.
    FetchTimeout,
    /// A voter did not answer `ConfirmViewChange` in time.
    ConfirmTimeout,
    /// A voter's report, or the candidate's own, changed between the two rounds of the view change.
    ReportChanged,
    /// The candidate's log is so far behind the commit point that a more up-to-date replica should
    /// lead.
    TooFarBehind,
    /// A voter has committed a log that differs from the chosen one, or no log is sure to be right.
    ForkedLog,
    /// Another replica has a much shorter round trip to a majority.
    Distant,
    /// The operator prefers another replica as the primary.
    Preference,
    /// A backup has links to replicas that the primary has not.
    PartlyCutOff,
    /// The operator has told the primary to hand over.
    HandOver,
}

impl Reason {
    /// Every reason, in the order of their declaration.
    pub const ALL: [Self; 20] = [
        Self::QuorumLost,
        Self::TooFewCaughtUp,
        Self::NoProgress,
        Self::LaterView,
        Self::Shutdown,
        Self::DiskFull,
        Self::Lagging,
        Self::PoorLinks,
        Self::Slow,
        Self::Refused,
        Self::TooFewPromises,
        Self::FetchTimeout,
        Self::ConfirmTimeout,
        Self::ReportChanged,
        Self::TooFarBehind,
        Self::ForkedLog,
        Self::Distant,
        Self::Preference,
        Self::PartlyCutOff,
        Self::HandOver,
    ];

    /// The name in metrics and log lines. Operators' alerts depend on it, so it must not change.
    pub fn label(self) -> &'static str {
        self.label_and_text().0
    }

    fn label_and_text(self) -> (&'static str, &'static str) {
        match self {
            Self::QuorumLost => ("quorum_lost", "too few replicas are in touch"),
            Self::TooFewCaughtUp => (
                "too_few_confirmed",
                "too few caught-up replicas are left for the rest to rejoin",
            ),
            Self::NoProgress => ("no_progress", "nothing is being committed"),
            Self::LaterView => ("later_view", "a later view has begun"),
            Self::Shutdown => ("shutdown", "it was told to stop"),
            Self::DiskFull => (
                "disk_full",
                "it is short of disk space, and another replica is not",
            ),
            Self::Lagging => (
                "lagging",
                "its state machine is behind, and another replica's is not",
            ),
            Self::PoorLinks => ("poor_links", "its links are slow or lossy"),
            Self::Slow => (
                "slow",
                "its disk or state machine is slower than another replica's",
            ),
            Self::Refused => ("refused", "a replica refused the view"),
            Self::TooFewPromises => (
                "too_few_promises",
                "too few trusted replicas promised in time",
            ),
            Self::FetchTimeout => (
                "fetch_timeout",
                "the chosen log could not be fetched in time",
            ),
            Self::ConfirmTimeout => (
                "confirm_timeout",
                "a replica did not confirm its promise in time",
            ),
            Self::ReportChanged => ("report_changed", "a replica changed its report"),
            Self::TooFarBehind => ("too_far_behind", "its log is too far behind the others'"),
            Self::Distant => (
                "distant",
                "another replica gets answers from a majority much sooner",
            ),
            Self::Preference => ("preference", "a replica with --prefer-primary can lead"),
            Self::PartlyCutOff => (
                "partly_cut_off",
                "another replica is in touch with more of the cluster",
            ),
            Self::HandOver => ("hand_over", "it was told to hand over"),
            Self::ForkedLog => ("forked_log", "the replicas' logs differ, or are in doubt"),
        }
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.label_and_text().1)
    }
}

/// A count for each [`Reason`].
#[derive(Clone, Copy, Debug, Default)]
pub struct ReasonCounts([u64; Reason::ALL.len()]);

impl ReasonCounts {
    /// Adds one to the count for `reason`.
    pub fn add(&mut self, reason: Reason) {
        self.0[reason as usize] += 1;
    }

    /// Every reason with its count, including those that are zero.
    pub fn iter(&self) -> impl Iterator<Item = (Reason, u64)> {
        Reason::ALL
            .into_iter()
            .map(|reason| (reason, self.0[reason as usize]))
    }
}
