//! The path of a client's call through the cluster.
//!
//! A call arrives at any replica's [`Frontend`], which holds it until it is answered or times out.
//!
//! - A write passes admission control and is forwarded to the primary's [`Sequencer`]. That *seals*
//!   it into a batch, which fixes its position in the log, and sends back the result once the batch
//!   is applied.
//! - A read stays at the replica. It waits for a read index, and then goes to the
//!   [`QueryScheduler`].
//!
//! Flow control is in `admission`, `fair_queue`, `window` and `congestion`.
//! See `docs/design/write-path.md#flow-control`.

mod admission;
mod batch_slots;
mod batch_timer;
mod congestion;
mod denial_freshness;
pub(crate) mod denial_guard;
mod disk_shares;
mod division_note;
mod fair_queue;
mod fence;
mod final_times;
mod former_banks;
mod frontend;
mod hold_gate;
mod id_room;
mod id_space;
mod inflight_dedup;
mod late_posts;
mod matching;
mod old_reads;
mod page_limits;
mod queries;
mod rate_limits;
mod repeats;
mod screening;
mod searches;
mod sequencer;
mod tail;
mod timeline;
mod undated_ids;
mod validation;
mod window;
mod window_room;

use mendlog_base::ReplicaId;
use mendlog_ledger::{Caller, Request};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{Body, CallId};
use mendlog_state::{Query, WriteAnswer};
use mendlog_vsr::BootId;

pub(crate) use batch_timer::DiskActivity;
pub(crate) use denial_freshness::DenialFreshness;
pub(crate) use division_note::DivisionNote;
pub use fair_queue::PeakDelay;
pub(crate) use fence::Claim;
pub(crate) use final_times::FinalTimes;
pub(crate) use former_banks::{EarlyWrites, Forwarded};
pub(crate) use frontend::{CallSource, Frontend};
pub(crate) use id_room::IdRoom;
pub(crate) use id_space::IdSpace;
pub(crate) use queries::{Capacity, NO_ARCHIVE, QueryScheduler};
pub(crate) use sequencer::{PrimaryState, Sequencer, unlogged_recovery};
pub(crate) use tail::TailReader;
pub(crate) use undated_ids::{
    budget_notice, early_ids_notice, undated_ids_notice, unverifiable_notice,
};
pub(crate) use window_room::WindowRoom;

use crate::Rejection;

/// The replica, process and call to which a write's answer must be sent.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Origin {
    replica: ReplicaId,
    frontend: BootId,
    call: CallId,
}

impl Origin {
    /// A call at this replica's own frontend.
    fn local(cx: &Context, call: CallId) -> Self {
        Self {
            replica: cx.me,
            frontend: cx.boot,
            call,
        }
    }
}

/// Something to look up in the state machine.
pub(crate) enum Lookup {
    /// A client's read.
    Query(CallId, Caller, Query),
    /// The original answer to a write that has already run.
    Retry(Origin, Request),
    /// A write that is over its bank's rate limit, that the cluster cannot log now, or that the
    /// primary could not look up. It gets its original answer if it has already run, and otherwise
    /// this rejection.
    OverLimit(Origin, Request, Rejection),
    /// A refused write of this replica's own caller, whose read index has been applied. It gets its
    /// original answer if it has run, and otherwise this rejection.
    Refused(CallId, Request, Rejection),
    /// A request that the host only wants looked up, whose read index has been applied.
    FirstAnswer(CallId, Request),
    /// A write with returns or long holds, of this replica's own caller, whose read index has been applied.
    /// It gets its original answer if it has run. Otherwise it is forwarded, unless it is invalid.
    Validate(CallId, Request),
    /// Like [`Self::Validate`], for a write that a restore's fence may stop.
    Fenced(CallId, Request, fence::FenceCheck),
}

/// Items grouped by the frontend that they are for, so that each frontend gets one message.
struct ByFrontend<T>(Vec<(ReplicaId, BootId, Vec<T>)>);

type Answers = ByFrontend<(CallId, Result<WriteAnswer, Rejection>)>;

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
    fn add(&mut self, origin: Origin, answer: Result<WriteAnswer, Rejection>) {
        self.push(origin, (origin.call, answer));
    }

    fn send(self, cx: &mut Context) {
        for (replica, frontend, answers) in self.0 {
            cx.send(replica, Body::Answer { frontend, answers });
        }
    }
}
