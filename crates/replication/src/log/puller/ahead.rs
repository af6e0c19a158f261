//! Keeps several pulls in flight while a backup is far behind on a fast link. One at a time would
//! bring 2 MiB for each round trip, which between sites is less than the log grows at the peak.
//!
//! The backup cannot know where later batches begin. So the pulls overlap by about a batch, and
//! whatever does not follow the log is dropped. An ordinary pull fills any gap.

use std::collections::VecDeque;
use std::time::Duration;

use mendlog_base::{Instant, ReplicaId};
use mendlog_store::{Batch, MAX_BATCH_BLOCKS};

/// How many pulls are in flight.
const DEPTH: usize = 4;
/// A link is fast if it answers a pull within this time, with at least half of what an answer can hold.
const QUICK: Duration = Duration::from_millis(50);
/// The most blocks in an answer.
const ANSWER_BLOCKS: u64 = MAX_BATCH_BLOCKS as u64;

/// The pulls for blocks that the log has not reached yet.
#[derive(Default)]
pub(super) struct PullsAhead {
    /// The peer to ask, and how far apart the pulls begin.
    source: Option<(ReplicaId, u64)>,
    next: u64,
    pulls: VecDeque<Pull>,
}

struct Pull {
    from: u64,
    over_at: Instant,
    answer: Option<Vec<Batch>>,
}

impl PullsAhead {
    /// Begins pulling ahead if this answer to an ordinary pull shows a fast link.
    pub fn consider(&mut self, peer: ReplicaId, took: Duration, batches: &[Batch]) {
        let sizes = batches.iter().map(|it| it.blocks().len() as u64);
        let largest = sizes.clone().max().unwrap_or(0);
        if took <= QUICK && sizes.sum::<u64>() >= ANSWER_BLOCKS / 2 && largest <= ANSWER_BLOCKS / 4
        {
            *self = Self {
                source: Some((peer, ANSWER_BLOCKS - 2 * largest.max(16))),
                ..Self::default()
            };
        }
    }

    /// Keeps an answer if it is to one of these pulls, and otherwise hands it back.
    pub fn keep(&mut self, from: u64, batches: Vec<Batch>) -> Option<Vec<Batch>> {
        let Some(pull) = self.pulls.iter_mut().find(|it| it.from == from) else {
            return Some(batches);
        };
        pull.answer = Some(batches);
        None
    }

    /// Takes the oldest pull's answer, if it has come. Stops pulling ahead if that pull is overdue, or
    /// cannot continue a log of `matched` blocks.
    pub fn take(&mut self, now: Instant, matched: u64) -> Option<Vec<Batch>> {
        let first = self.pulls.front()?;
        let is_useful = match &first.answer {
            Some(batches) => batches.iter().any(|it| it.start() == matched),
            None => first.from <= matched && now < first.over_at,
        };
        if !is_useful {
            *self = Self::default();
        }
        self.pulls.pop_front_if(|it| it.answer.is_some())?.answer
    }

    /// The next pull to send, if a whole answer is still missing before block `target`.
    pub fn next(&mut self, now: Instant, matched: u64, target: u64) -> Option<(ReplicaId, u64)> {
        let (peer, stride) = self.source?;
        let from = if self.pulls.is_empty() {
            matched
        } else {
            self.next
        };
        if self.pulls.len() == DEPTH || from + ANSWER_BLOCKS > target {
            self.source.take_if(|_| self.pulls.is_empty());
            return None;
        }
        self.next = from + stride;
        self.pulls.push_back(Pull {
            from,
            over_at: now + QUICK * DEPTH as u32,
            answer: None,
        });
        Some((peer, from))
    }

    /// When the oldest pull is given up, if any is in flight.
    pub fn deadline(&self) -> Option<Instant> {
        self.pulls.front().map(|it| it.over_at)
    }
}
