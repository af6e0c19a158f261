//! Tracks how long committed blocks have been waiting for upload. That decides when the next upload
//! is due, and is the reported lag.

use std::collections::VecDeque;
use std::time::Duration;

use mendlog_base::{Head, Instant, Timestamp};

use crate::config::MAX_BACKLOG_SAMPLES;
use crate::message::LogEnd;

/// A bounded history of the commit point.
#[derive(Default)]
pub(super) struct Backlog {
    /// Samples of the commit point, oldest first. Each has the time at which the blocks since the
    /// previous sample were first seen to be committed.
    samples: VecDeque<(Instant, Head)>,
    /// The commit point when this process first looked.
    at_start: Option<Head>,
}

impl Backlog {
    /// Records the commit point, and drops the samples below `uploaded_blocks`, the log length that
    /// every bucket has.
    pub fn observe(&mut self, now: Instant, commit: Head, uploaded_blocks: u64) {
        self.at_start.get_or_insert(commit);
        if self
            .samples
            .back()
            .is_none_or(|(_, last)| last.blocks < commit.blocks)
        {
            self.samples.push_back((now, commit));
        }
        while self.samples.len() > 1 && self.samples[0].1.blocks <= uploaded_blocks {
            self.samples.pop_front();
        }
        if self.samples.len() > MAX_BACKLOG_SAMPLES {
            let pairs = self.samples.make_contiguous().chunks(2);
            self.samples = pairs
                .map(|pair| (pair[0].0, pair[pair.len() - 1].1))
                .collect();
        }
    }

    /// When a block was first seen committed. `None` if it has not been.
    pub fn waiting_since(&self, index: u64) -> Option<Instant> {
        let first = self
            .samples
            .partition_point(|(_, commit)| commit.blocks <= index);
        self.samples.get(first).map(|&(seen_at, _)| seen_at)
    }

    /// How long the blocks after `end` had already been waiting for upload when this process
    /// started, estimated from the log's timestamps.
    pub fn waited_before_start(&self, end: LogEnd) -> Duration {
        let earlier = self
            .at_start
            .filter(|commit| commit.blocks > end.blocks && end.time > Timestamp(0));
        earlier.map_or(Duration::ZERO, |commit| commit.time - end.time)
    }

    /// The newest commit point observed.
    pub fn commit(&self) -> Head {
        self.samples
            .back()
            .map_or(Head::GENESIS, |&(_, commit)| commit)
    }
}
