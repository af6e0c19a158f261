//! Keeps several pulls in flight while a backup is far behind on a fast link. One at a time would
//! bring 2 MiB for each round trip, which between sites is less than the log grows at the peak.
//!
//! The backup cannot know where later batches begin. So the pulls overlap by about a batch, and
//! whatever does not follow the log is dropped. An ordinary pull fills any gap.
//!
//! The peers take turns, so that no one disk bears the whole catch-up. One that fails a pull is left out.

use std::collections::VecDeque;
use std::time::Duration;

use mendlog_base::{Instant, ReplicaId, ReplicaSet, View};
use mendlog_cluster::sites::Sites;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::Body;
use mendlog_store::{Batch, MAX_BATCH_BLOCKS};

/// How many pulls are in flight.
const DEPTH: usize = 4;
/// A link is fast if it answers a pull within this time and a round trip, with at least half of what an answer can hold.
const QUICK: Duration = Duration::from_millis(50);
/// The most blocks in an answer.
pub(super) const ANSWER_BLOCKS: u64 = MAX_BATCH_BLOCKS as u64;

/// The pulls for blocks that the log has not reached yet.
#[derive(Default)]
pub(super) struct PullsAhead {
    /// The peer that has shown a fast link, and how far apart the pulls begin.
    source: Option<(ReplicaId, u64)>,
    next: u64,
    pulls: VecDeque<Pull>,
    /// The peers whose answers have been late or useless since the log was last level.
    failed: ReplicaSet,
}

struct Pull {
    peer: ReplicaId,
    from: u64,
    over_at: Instant,
    answer: Option<Vec<Batch>>,
}

impl PullsAhead {
    /// Begins pulling ahead if this answer to an ordinary pull shows a fast link. It `took` this long
    /// beyond a round trip.
    pub fn consider(&mut self, peer: ReplicaId, took: Duration, batches: &[Batch]) {
        let sizes = batches.iter().map(|it| it.blocks().len() as u64);
        let largest = sizes.clone().max().unwrap_or(0);
        if took <= QUICK && sizes.sum::<u64>() >= ANSWER_BLOCKS / 2 && largest <= ANSWER_BLOCKS / 4
        {
            *self = Self {
                source: Some((peer, ANSWER_BLOCKS - 2 * largest.max(16))),
                failed: self.failed,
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
            *self = Self {
                failed: self.failed.with(first.peer),
                ..Self::default()
            };
        }
        self.pulls.pop_front_if(|it| it.answer.is_some())?.answer
    }

    /// Where the next pull would begin, if a whole answer is still missing before block `target`.
    pub fn next(&mut self, matched: u64, target: u64) -> Option<u64> {
        self.source?;
        let from = if self.pulls.is_empty() {
            matched
        } else {
            self.next
        };
        if self.pulls.len() == DEPTH || from + ANSWER_BLOCKS > target {
            self.source.take_if(|_| self.pulls.is_empty());
            return None;
        }
        Some(from)
    }

    /// The peers to leave out.
    pub fn failed(&self) -> ReplicaSet {
        self.failed
    }

    /// Gives every peer another chance, now that the log is level.
    pub fn on_level(&mut self) {
        self.failed = ReplicaSet::NONE;
    }

    /// Sends the pull that [`Self::next`] has proposed to `peer`, or else to the peer that has shown a
    /// fast link. Returns how many new blocks it should bring.
    pub fn send(
        &mut self,
        cx: &mut Context,
        sites: &Sites,
        peer: Option<ReplicaId>,
        view: View,
        from: u64,
    ) -> u64 {
        let (proven, stride) = self.source.expect("a pull was proposed");
        let peer = peer.unwrap_or(proven);
        self.next = from + stride;
        self.pulls.push_back(Pull {
            peer,
            from,
            over_at: cx.now + sites.shortest_round_trip(peer) + QUICK * DEPTH as u32,
            answer: None,
        });
        cx.send(peer, Body::Pull { view, from });
        stride
    }

    /// When the oldest pull is given up, if any is in flight.
    pub fn deadline(&self) -> Option<Instant> {
        self.pulls.front().map(|it| it.over_at)
    }
}
