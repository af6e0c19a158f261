//! Keeps several pulls in flight while a backup is far behind on a fast link. One at a time would
//! bring 2 MiB for each round trip, which between sites is less than the log grows at the peak.
//!
//! The backup cannot know where later batches begin. So unless it asks for [`Parts`], the pulls overlap by
//! about a batch, and whatever does not follow the log is dropped. An ordinary pull fills any gap.
//!
//! The peers take turns, so that no one disk bears the whole catch-up. One that fails a pull is left out
//! for a while.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use mendlog_base::{Instant, ReplicaId, ReplicaSet};
use mendlog_cluster::sites::Sites;
use mendlog_replica_api::context::Context;
use mendlog_store::Batch;

use super::parts::{ANSWER_BLOCKS, Parts};

/// How many whole pulls are in flight.
const DEPTH: u64 = 4;
/// A link is fast if it answers a pull within this time and a round trip, with at least half of what an answer can hold.
const QUICK: Duration = Duration::from_millis(50);
/// How late an answer may be, beyond a round trip, while the cluster can spare this backup. Serving it is
/// background work, and giving up wastes all that is in flight.
const PATIENCE: Duration = Duration::from_secs(1);

/// The pulls for blocks that the log has not reached yet.
#[derive(Default)]
pub(super) struct PullsAhead {
    /// The peer that has shown a fast link, and how far apart the pulls begin.
    source: Option<(ReplicaId, u64)>,
    pulls: VecDeque<Pull>,
    /// The peers whose answers have been late or useless since the log was last level.
    failed: ReplicaSet,
    failed_at: Instant,
}

struct Pull {
    peer: ReplicaId,
    /// The blocks up to where the next pull begins.
    blocks: Range<u64>,
    /// A round trip after it was sent.
    due_at: Instant,
    answer: Option<Vec<Batch>>,
}

impl PullsAhead {
    /// Begins pulling ahead if this answer to an ordinary pull shows a fast link. It `took` this long
    /// beyond a round trip.
    pub fn consider(
        &mut self,
        peer: ReplicaId,
        parts: Option<Parts>,
        took: Duration,
        batches: &[Batch],
    ) {
        let sizes = batches.iter().map(|it| it.blocks().len() as u64);
        let (largest, sum) = (sizes.clone().max().unwrap_or(0), sizes.sum::<u64>());
        let is_fast = match parts {
            Some(parts) => took <= QUICK * 2 && sum >= parts.blocks,
            None => took <= QUICK && sum >= ANSWER_BLOCKS / 2 && largest <= ANSWER_BLOCKS / 4,
        };
        if is_fast {
            let overlap = 2 * largest.clamp(16, ANSWER_BLOCKS / 4);
            self.source = Some((peer, ANSWER_BLOCKS - overlap));
            self.pulls.clear();
        }
    }

    /// Keeps an answer if it is to one of these pulls, and otherwise hands it back.
    pub fn keep(&mut self, from: u64, batches: Vec<Batch>) -> Option<Vec<Batch>> {
        let Some(pull) = self.pulls.iter_mut().find(|it| it.blocks.start == from) else {
            return Some(batches);
        };
        pull.answer = Some(batches);
        None
    }

    /// Takes the answer of the oldest pull that a log of `matched` blocks still needs, if it has come.
    /// Stops pulling ahead if that pull is overdue, or cannot continue the log.
    pub fn take(&mut self, cx: &Context, matched: u64, is_spare: bool) -> Option<Vec<Batch>> {
        let is_needless = |pull: &mut Pull| pull.blocks.end <= matched;
        while self.pulls.pop_front_if(is_needless).is_some() {}
        let deadline = self.deadline(is_spare)?;
        let first = self.pulls.front_mut()?;
        match &mut first.answer {
            Some(batches) if batches.iter().any(|it| it.start() == matched) => {
                return Some(std::mem::take(batches));
            }
            None if cx.now < deadline => return None,
            _ => {}
        }
        let peer = first.peer;
        *self = Self {
            failed: self.failed(cx).with(peer),
            failed_at: cx.now,
            ..Self::default()
        };
        None
    }

    /// The blocks of the next pull, if it may be sent and a whole answer is still missing before block `target`.
    pub fn next(&mut self, matched: u64, target: u64, parts: Option<Parts>) -> Option<Range<u64>> {
        let (_, stride) = self.source?;
        let from = self.pulls.back().map_or(matched, |it| it.blocks.end);
        let (is_full, answer, length) = match parts {
            Some(it) => (from >= matched + it.window, it.blocks, it.blocks),
            None => (from > matched + stride * (DEPTH - 1), ANSWER_BLOCKS, stride),
        };
        if is_full || from + answer > target {
            self.stop_if_idle();
            return None;
        }
        Some(from..from + length)
    }

    /// Goes back to ordinary pulls, unless some are in flight.
    pub fn stop_if_idle(&mut self) {
        self.source.take_if(|_| self.pulls.is_empty());
    }

    /// The peer that has shown a fast link.
    pub fn proven(&self) -> Option<ReplicaId> {
        self.source.map(|it| it.0)
    }

    /// The peers to leave out.
    pub fn failed(&self, cx: &Context) -> ReplicaSet {
        if cx.now - self.failed_at < cx.tuning.slow_peer_memory() {
            self.failed
        } else {
            ReplicaSet::NONE
        }
    }

    /// How many of these pulls a peer has yet to answer.
    pub fn load(&self, peer: ReplicaId) -> usize {
        let is_owed = |pull: &&Pull| pull.peer == peer && pull.answer.is_none();
        self.pulls.iter().filter(is_owed).count()
    }

    /// Gives every peer another chance, now that the log is level.
    pub fn on_level(&mut self) {
        self.failed = ReplicaSet::NONE;
    }

    /// Notes that the pull which [`Self::next`] proposed has been sent to `peer`.
    pub fn on_sent(&mut self, cx: &Context, sites: &Sites, peer: ReplicaId, blocks: Range<u64>) {
        self.pulls.push_back(Pull {
            peer,
            blocks,
            due_at: cx.now + sites.shortest_round_trip(peer),
            answer: None,
        });
    }

    /// When the oldest pull is given up, if any is in flight.
    pub fn deadline(&self, is_spare: bool) -> Option<Instant> {
        let patience = if is_spare {
            PATIENCE
        } else {
            QUICK * DEPTH as u32
        };
        self.pulls.front().map(|it| it.due_at + patience)
    }
}
