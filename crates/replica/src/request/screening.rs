//! The primary's screening of requests that repeat many old transfer IDs.
//!
//! Each such ID costs a read of the index. If those reads were made after the request is sealed,
//! every later payment would wait for them. So the request waits here instead, while a job looks
//! its IDs up, and only then joins the sequencer's queue. One job runs at a time, for the banks in
//! turn, since the backups must still make the same reads.

use std::collections::VecDeque;
use std::sync::Arc;

use mendlog_base::{Instant, View};
use mendlog_ledger::Request;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::Finished;
use mendlog_state::{KnownDuplicates, RetryLookup, StateMachine};

use super::Origin;
use super::fair_queue::{FairQueue, Tenant};
use crate::Lane;

/// A request is screened if its IDs would take at least this many reads, or a few milliseconds.
pub(super) const MIN_SCREENED_READS: u64 = 256;
/// How many requests' results are kept, which is more than the replication window has room for.
/// Every batch is compared with each of them.
const KEPT_RESULTS: usize = 4;

/// The requests that are waiting to be screened, and the results for the last few.
#[derive(Default)]
pub(super) struct Screening {
    pub queue: FairQueue<(Origin, Request)>,
    has_job: bool,
    /// The job's request, unless it has been abandoned.
    running: Option<(Origin, Request)>,
    results: VecDeque<(Instant, Arc<KnownDuplicates>)>,
}

impl Screening {
    /// Queues a request.
    pub fn push(&mut self, now: Instant, origin: Origin, request: Request) {
        let tenant = Tenant::of(&request);
        self.queue
            .push(now, tenant, request.load(), (origin, request));
    }

    /// Starts the next request's job, unless one is running, and drops old results.
    pub fn poll(&mut self, cx: &mut Context, view: View, state_machine: &StateMachine) {
        self.results
            .retain(|&(at, _)| cx.now - at < cx.tuning.call_timeout);
        if !self.has_job
            && let Some((origin, request)) = self.queue.pop_if(cx.now, |_| true)
        {
            self.has_job = true;
            self.running = Some((origin, request.clone()));
            let state_machine = state_machine.clone();
            // If a block is damaged, the apply pipeline will find that too, and have it repaired.
            cx.run(Lane::Read, "screen", move |_| {
                // A request that has run is not known as such on admission if its client is only on
                // the disk. Its IDs will not be used, so do not make its caller wait for them.
                let known = match state_machine.look_up_retry(&request) {
                    Ok(RetryLookup::Same(_) | RetryLookup::OtherContents) => None,
                    // A look-up that fails proves nothing, and a bank could cause one on purpose.
                    Ok(RetryLookup::NeverRan) | Err(_) => {
                        state_machine.find_duplicates(&request).ok()
                    }
                };
                Finished::Screened(view, known)
            });
        }
    }

    /// Keeps the running job's result, and returns its request.
    pub fn finish(
        &mut self,
        now: Instant,
        known: Option<Arc<KnownDuplicates>>,
    ) -> Option<(Origin, Request)> {
        self.results.extend(known.map(|known| (now, known)));
        if self.results.len() > KEPT_RESULTS {
            self.results.pop_front();
        }
        self.has_job = false;
        self.running.take()
    }

    /// Takes the running job's request, which [`Self::finish`] will then not return.
    pub fn abandon_running(&mut self) -> Option<(Origin, Request)> {
        self.running.take()
    }
}
