//! A call's way through the cluster.
//!
//! It comes in by any replica's [`Door`], which holds it until it is answered or out of time. A write
//! goes on to the primary's [`Desk`], which seals it into a batch and sends back what came of it. A read
//! stays, and once it is safe to answer goes to the [`Reader`].
//!
//! Flow control is in `admission`, `fair_queue` and `window`. See `docs/design/flow-control.md`.

mod admission;
mod batch_timer;
mod desk;
mod door;
mod echoes;
mod fair_queue;
mod placings;
mod rate_limits;
mod reader;
mod tail;
mod window;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::ReplicaId;
use mendlog_books::Receipt;
use mendlog_vsr::BootId;

pub(crate) use batch_timer::DiskActivity;
pub(crate) use desk::{Desk, Lead};
pub(crate) use door::Door;
pub use fair_queue::PeakDelay;
pub(crate) use placings::Places;
pub(crate) use reader::{Errand, Looked, Reader};
pub(crate) use tail::TailReader;

use crate::Refusal;
use crate::context::Context;
use crate::message::Body;

/// A call's number at its door.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CallId(u64);

/// Where a write is waiting for its answer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Origin {
    replica: ReplicaId,
    door: BootId,
    call: CallId,
}

/// Things on their way back, gathered so that each door gets one message.
struct ByDoor<T>(Vec<(ReplicaId, BootId, Vec<T>)>);

type Answers = ByDoor<(CallId, Result<Receipt, Refusal>)>;

impl<T> Default for ByDoor<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> ByDoor<T> {
    fn push(&mut self, origin: Origin, item: T) {
        match self.0.iter_mut().find(|(replica, door, _)| (*replica, *door) == (origin.replica, origin.door))
        {
            Some((_, _, items)) => items.push(item),
            None => self.0.push((origin.replica, origin.door, vec![item])),
        }
    }
}

impl Answers {
    fn add(&mut self, origin: Origin, answer: Result<Receipt, Refusal>) {
        self.push(origin, (origin.call, answer));
    }

    fn send(self, cx: &mut Context) {
        for (replica, door, answers) in self.0 {
            cx.send(replica, Body::Answer { door, answers });
        }
    }
}
