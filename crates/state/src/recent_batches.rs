//! Passes applied batches to the job that reads the [tail](crate::feed::Tail), so that it need not
//! decode them again. Batches are kept only while that job keeps taking them.

use std::collections::VecDeque;
use std::sync::Arc;

use mendlog_base::Position;
use parking_lot::Mutex;

use crate::applied_batch::AppliedBatch;

/// Once this many blocks wait, the reader is presumed gone. If it comes back, it reads the log.
const MAX_BLOCKS: usize = 2048;

/// The consecutive batches that the tail has not read past. It is `None` while nobody reads the tail.
#[derive(Default)]
pub(crate) struct RecentBatches(Mutex<Option<Kept>>);

#[derive(Default)]
struct Kept {
    batches: VecDeque<Arc<AppliedBatch>>,
    blocks: usize,
}

impl RecentBatches {
    /// Adds the batch that has just been applied, if the tail is being read.
    pub fn push(&self, applied: &Arc<AppliedBatch>) {
        let mut guard = self.0.lock();
        let Some(kept) = &mut *guard else { return };
        kept.blocks += applied.batch().blocks().len();
        kept.batches.push_back(applied.clone());
        if kept.blocks > MAX_BLOCKS {
            *guard = None;
        }
    }

    /// Forgets the batches that begin at or before `after`, and returns the others.
    pub fn after(&self, after: Position) -> Vec<Arc<AppliedBatch>> {
        let mut guard = self.0.lock();
        let kept = guard.get_or_insert_default();
        let read = (kept.batches).partition_point(|it| it.batch().stamp().first <= after);
        let read = Vec::from_iter(kept.batches.drain(..read));
        kept.blocks -= read
            .iter()
            .map(|it| it.batch().blocks().len())
            .sum::<usize>();
        let unread = kept.batches.iter().cloned().collect();
        // Freeing the batches must not delay applying.
        drop(guard);
        unread
    }
}
