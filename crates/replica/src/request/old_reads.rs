//! Shares the jobs that read pruned history between callers.
//!
//! Such a job mostly waits for the archive, and nothing in its request shows for how long. So jobs
//! can be [interrupted](Interrupt), which makes their next read of the archive fail:
//!
//! - A job is interrupted when nobody waits for its answer any more.
//! - A tenant may have only a share of the jobs. The operator is a tenant like any bank.
//! - A read of a few items does not wait for its own tenant's longer reads.
//! - If no job is free for a tenant that has none, the job that has run longest is interrupted once
//!   it has had a turn. Its read goes back in the queue, and finds its blocks in the cache.
//! - A search loses nothing by an interruption, so it gives way to any other after its turn.

use mendlog_base::Instant;
use mendlog_replica_api::config::OLD_READ_TURN;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::CallId;
use mendlog_replication::repair::StepId;
use mendlog_store::Interrupt;

use super::fair_queue::{FairQueue, Size, Tenant};

/// A queue of reads of pruned history, and the jobs that it has started.
pub(super) struct OldReadQueue<T> {
    pub waiting: FairQueue<T>,
    /// The jobs that have not returned, oldest first. An interrupted job stays here until its call
    /// to the archive ends.
    running: Vec<OldReadJob>,
}

/// A job that runs one read of pruned history.
pub(super) struct OldReadJob {
    pub id: StepId,
    pub tenant: Tenant,
    /// The call that waits for the read. `None` for a retried write, whose call may be at another
    /// replica.
    pub call: Option<CallId>,
    pub began: Instant,
    /// The read's deadline.
    pub until: Instant,
    pub is_search: bool,
    pub size: Size,
    pub interrupt: Interrupt,
}

impl<T> Default for OldReadQueue<T> {
    fn default() -> Self {
        Self {
            waiting: FairQueue::default(),
            running: Vec::new(),
        }
    }
}

impl<T> OldReadQueue<T> {
    /// Interrupts the jobs whose callers have left, or whose deadlines have passed.
    pub fn interrupt_abandoned(&self, cx: &mut Context, is_awaited: impl Fn(CallId) -> bool) {
        for job in active(&self.running) {
            if cx.due(job.until) || job.call.is_some_and(|call| !is_awaited(call)) {
                job.interrupt.raise();
            }
        }
    }

    /// Interrupts every job.
    pub fn interrupt_all(&self) {
        self.running.iter().for_each(|job| job.interrupt.raise());
    }

    /// Takes the next read that may start as one of `jobs`, and makes room for it if that is fair.
    ///
    /// A tenant that has jobs gets another only while it has fewer than are free. One tenant
    /// therefore takes at most half of the jobs, and a second at most half of the remainder. For a
    /// small read, only the tenant's jobs of small reads count.
    pub fn next(&mut self, cx: &mut Context, jobs: usize) -> Option<T> {
        if self.waiting.is_empty() {
            return None;
        }
        let running = &self.running;
        for job in active(running).filter(|job| job.is_search) {
            if cx.due(job.began + OLD_READ_TURN) {
                job.interrupt.raise();
            }
        }
        // Interrupted jobs still have threads, of which there are only so many.
        if running.len() >= (jobs * 3).div_ceil(2) {
            return None;
        }
        let free = jobs - active(running).count();
        let is_eligible = |tenant, size| {
            let owned = running.iter().filter(|job| job.tenant == tenant);
            let owned = owned.filter(|job| size == Size::Large || job.size == size);
            owned.count() < free.max(1)
        };
        self.waiting.peek_among(is_eligible)?;
        if free == 0 {
            let longest = active(running).next()?;
            if !cx.due(longest.began + OLD_READ_TURN) {
                return None;
            }
            longest.interrupt.raise();
        }
        self.waiting.pop_among(cx.now, is_eligible, |_| true)
    }

    /// Records a job for the read that [`next`](Self::next) returned.
    pub fn begin(&mut self, cx: &mut Context, job: OldReadJob) {
        cx.due(job.until);
        self.running.push(job);
    }

    /// Records that a job has returned, if it is one of this queue's.
    pub fn end(&mut self, id: StepId) {
        self.running.retain(|job| job.id != id);
    }
}

/// The jobs that have not been interrupted.
fn active(running: &[OldReadJob]) -> impl Iterator<Item = &OldReadJob> {
    running.iter().filter(|job| !job.interrupt.is_raised())
}
