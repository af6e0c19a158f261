//! A verified stretch of the log, and how much of it to keep.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Head, Level, Position, Timestamp};

/// How much of the log to keep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Target {
    /// All of the log that can be found.
    #[default]
    End,
    /// Every request whose entries are all at or before this position.
    Position(Position),
    /// Every entry that the cluster stamped with this time or an earlier one.
    Time(Timestamp),
}

impl Target {
    /// Whether the whole log up to `head` is within the target.
    pub(super) fn keeps(self, head: Head) -> bool {
        match self {
            Self::End => true,
            Self::Position(position) => head.position <= position,
            Self::Time(time) => head.time <= time,
        }
    }
}

/// A range of the archived log. The archive stores the log in *parts*, which are aligned ranges of
/// blocks. This type records the log's head at the end of each part, so that each part can be
/// fetched and verified without the others.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Chain {
    pub start: Head,
    /// The head at the end of each part, in order.
    pub waypoints: Vec<Head>,
    /// The position and level of each entry that raises the ledger's level, as seen while following
    /// the archive's log.
    pub raises: Vec<(Position, Level)>,
}

/// Consecutive log blocks of a [`Chain`] that all lie in one archive part (the aligned range of
/// blocks that one object can hold).
#[derive(Clone, Copy)]
pub(super) struct Run {
    pub first: u64,
    pub end: Head,
}

impl Run {
    /// How many blocks the run has.
    pub fn blocks(&self) -> u64 {
        self.end.blocks - self.first
    }
}

impl Chain {
    /// A chain of no blocks.
    pub fn at(start: Head) -> Self {
        Self {
            start,
            waypoints: Vec::new(),
            raises: Vec::new(),
        }
    }

    /// The head from which the chain starts.
    pub fn start(&self) -> Head {
        self.start
    }

    /// The head at the chain's last block, which need not end a batch.
    pub fn end(&self) -> Head {
        self.waypoints.last().copied().unwrap_or(self.start)
    }

    /// The highest level that an entry in the chain raises the ledger to, if any. Only the entries
    /// that were read from the archive are considered, and not those salvaged from disks.
    pub fn raised_level(&self) -> Option<Level> {
        let kept = self.raises.iter().filter(|it| it.0 <= self.end().position);
        kept.map(|&(_, level)| level).max()
    }

    /// Extends the chain to `end`, which must continue the chain. The added blocks must lie in one
    /// archive part.
    pub fn push(&mut self, end: Head) {
        if end.blocks > self.end().blocks {
            self.waypoints.push(end);
        }
    }

    /// The chain's blocks from index `from` on, with one [`Run`] for each archive part.
    pub fn runs(&self, from: u64) -> Vec<Run> {
        let starts = std::iter::once(&self.start).chain(&self.waypoints);
        let runs = starts
            .zip(&self.waypoints)
            .filter(|(_, end)| end.blocks > from);
        runs.map(|(start, &end)| Run {
            first: start.blocks.max(from),
            end,
        })
        .collect()
    }
}
