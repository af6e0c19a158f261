//! Tracks how long committed blocks have been waiting for upload. The wait decides when the next
//! upload is due, and is reported as the archive's lag.

use std::collections::VecDeque;
use std::time::Duration;

use mendlog_base::{Head, Instant, Timestamp};
use mendlog_replica_api::config::MAX_BACKLOG_SAMPLES;
use mendlog_replica_api::message::LogEnd;

/// A bounded history of the commit point.
#[derive(Default)]
pub(super) struct Backlog {
    /// Samples of the commit point, oldest first. A sample's time is when the blocks between the
    /// previous sample and this one were first seen to be committed.
    samples: VecDeque<(Instant, Head)>,
    /// The first commit point that this process observed, and the time on its clock then. An empty
    /// log does not count, since the replica may be about to catch up.
    at_start: Option<(Head, Timestamp)>,
}

impl Backlog {
    /// Records the commit point, and drops the samples whose blocks are now in every bucket, except
    /// the newest sample. `uploaded_blocks` is the length of the shortest log in any bucket.
    pub fn observe(&mut self, now: Instant, wall: Timestamp, commit: Head, uploaded_blocks: u64) {
        if commit.blocks > 0 {
            self.at_start.get_or_insert((commit, wall));
        }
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

    /// When the log block at `index` was first seen to be committed, or `None` if it is not
    /// committed yet.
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
            .filter(|(commit, _)| commit.blocks > end.blocks && end.time > Timestamp(0));
        earlier.map_or(Duration::ZERO, |(commit, wall)| {
            wall.max(commit.time) - end.time
        })
    }

    /// The newest commit point observed.
    pub fn commit(&self) -> Head {
        self.samples
            .back()
            .map_or(Head::GENESIS, |&(_, commit)| commit)
    }
}
