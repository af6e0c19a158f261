//! A call's way through the cluster.
//!
//! It comes in by any replica's [`Frontend`], which holds it until it is answered or out of time. A
//! write goes on to the primary's [`Sequencer`], which seals it into a batch and sends back what
//! came of it. A read stays, and once it is safe to answer goes to the [`QueryScheduler`].
//!
//! Flow control is in `admission`, `fair_queue` and `window`. See `docs/design/flow-control.md`.

mod admission;
mod batch_slots;
mod batch_timer;
mod fair_queue;
mod frontend;
mod inflight_dedup;
mod queries;
mod rate_limits;
mod sequencer;
mod tail;
mod window;

use mendlog_base::ReplicaId;
use mendlog_ledger::{Caller, Request};
use mendlog_state::{Query, Receipt};
use mendlog_vsr::BootId;

pub(crate) use batch_timer::DiskActivity;
pub use fair_queue::PeakDelay;
pub(crate) use frontend::Frontend;
pub(crate) use queries::{Capacity, QueryScheduler};
pub(crate) use sequencer::{PrimaryState, Sequencer};
pub(crate) use tail::TailReader;

use crate::Rejection;
use crate::context::Context;
use crate::message::{Body, CallId};

/// Where a write is waiting for its answer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Origin {
    replica: ReplicaId,
    frontend: BootId,
    call: CallId,
}

pub(crate) enum Lookup {
    Query(CallId, Caller, Query),
    Retry(Origin, Request),
    /// A `Retry` that gets this refusal if the request has never run.
    OverLimit(Origin, Request, Rejection),
}

/// Things on their way back, gathered so that each frontend gets one message.
struct ByFrontend<T>(Vec<(ReplicaId, BootId, Vec<T>)>);

type Answers = ByFrontend<(CallId, Result<Receipt, Rejection>)>;

impl<T> Default for ByFrontend<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> ByFrontend<T> {
    fn push(&mut self, origin: Origin, item: T) {
        match self.0.iter_mut().find(|(replica, frontend, _)| {
            (*replica, *frontend) == (origin.replica, origin.frontend)
        }) {
            Some((_, _, items)) => items.push(item),
            None => self.0.push((origin.replica, origin.frontend, vec![item])),
        }
    }
}

impl Answers {
    fn add(&mut self, origin: Origin, answer: Result<Receipt, Rejection>) {
        self.push(origin, (origin.call, answer));
    }

    fn send(self, cx: &mut Context) {
        for (replica, frontend, answers) in self.0 {
            cx.send(replica, Body::Answer { frontend, answers });
        }
    }
}
