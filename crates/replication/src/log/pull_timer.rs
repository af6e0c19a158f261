//! Measures how long large pulls of the log take, so that they are not repeated too soon.
//!
//! An answer has up to 2 MiB. On a slow link it takes longer than the usual timeout, and each
//! repeated pull adds another copy to the same link. The copies delay the next answer, which is then
//! asked for even more often.

use std::collections::VecDeque;
use std::time::Duration;

use mendlog_base::{Instant, ReplicaId, View};
use mendlog_replica_api::config::{LARGE_PULL_BLOCKS, MAX_PULL_TIME, MAX_TIMED_PULLS};
use mendlog_store::Batch;

/// How many times the timeout doubles as one pull is repeated to one peer.
const MAX_DOUBLINGS: usize = 2;

/// The pulls that have not been answered, of any view, and the time that the last large one took.
#[derive(Default)]
pub struct PullTimer {
    /// Each pull's peer, view and first block, and when it was sent. The oldest is first.
    unanswered: VecDeque<((ReplicaId, View, u64), Instant)>,
    took: Duration,
    measured_at: Instant,
}

impl PullTimer {
    /// Records that a pull has been sent.
    pub fn on_pull(&mut self, now: Instant, peer: ReplicaId, view: View, from: u64) {
        let is_old = |(_, sent): &mut (_, Instant)| now - *sent > MAX_PULL_TIME;
        while self.unanswered.pop_front_if(is_old).is_some() {}
        if self.unanswered.len() == MAX_TIMED_PULLS {
            self.unanswered.pop_front();
        }
        self.unanswered.push_back(((peer, view, from), now));
    }

    /// Times an answer, even one that comes too late to be used.
    pub fn on_answer(
        &mut self,
        now: Instant,
        peer: ReplicaId,
        view: View,
        from: u64,
        batches: &[Batch],
    ) {
        let blocks: usize = batches.iter().map(|batch| batch.blocks().len()).sum();
        let is_large = blocks as u64 >= LARGE_PULL_BLOCKS;
        // Answers to pulls that have been forgotten show that the link is still draining. If the last
        // time lapsed meanwhile, a burst of repeats would fill the link again.
        if is_large && now - self.measured_at <= MAX_PULL_TIME {
            self.measured_at = now;
        }
        // If the same pull was sent twice, assume the second. The first may have been lost, and a
        // loss must not look like a slow link.
        let pulls = &mut self.unanswered;
        let Some(nth) = pulls
            .iter()
            .rposition(|(pull, _)| *pull == (peer, view, from))
        else {
            return;
        };
        if is_large {
            self.took = (now - pulls[nth].1).min(MAX_PULL_TIME);
            self.measured_at = now;
            // An earlier pull that this one has overtaken shows a slow peer, and not a slow link.
            pulls.drain(..=nth);
        } else {
            pulls.remove(nth);
        }
    }

    /// How long to wait for the answer to the newest pull, when this many blocks are missing. A short
    /// answer gets the `usual` time.
    pub fn timeout(&self, now: Instant, missing_blocks: u64, usual: Duration) -> Duration {
        if missing_blocks < LARGE_PULL_BLOCKS {
            return usual;
        }
        // The answers to earlier copies of this pull may all be on their way, so back off.
        let mut pulls = self.unanswered.iter().map(|(pull, _)| pull);
        let newest = pulls.next_back();
        let repeats = pulls.filter(|&pull| Some(pull) == newest).count();
        let backed_off = usual * (1 << repeats.min(MAX_DOUBLINGS));
        if now - self.measured_at > MAX_PULL_TIME {
            return backed_off;
        }
        backed_off.max(self.took * 2)
    }
}
