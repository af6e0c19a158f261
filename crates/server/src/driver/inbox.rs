//! The driver's one queue.
//!
//! It has no bound of its own, because each sender has one: calls are charged to a quota, a peer's
//! messages to its connection's room, and jobs are as many as the replica asked for.

use std::sync::Arc;

use mendlog_base::ReplicaId;
use mendlog_replica::{Call, Done, Message, Status};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, oneshot};

use crate::rpc::Waiter;

#[allow(clippy::large_enum_variant, reason = "the large ones are the common ones")]
pub(crate) enum Input {
    Calls(Vec<(Call, Waiter)>),
    Message { from: ReplicaId, message: Message, room: OwnedSemaphorePermit },
    Done(Done),
    Disconnected(ReplicaId),
    Status(oneshot::Sender<Status>),
    Retire(oneshot::Sender<()>),
}

/// A way to reach the running replica from any thread. Clones are cheap.
#[derive(Clone, Default)]
pub struct Handle(Arc<Inbox>);

#[derive(Default)]
struct Inbox {
    inputs: Mutex<Vec<Input>>,
    arrived: Notify,
}

impl Handle {
    /// The replica's own account of itself. It needs neither the disk nor a quorum.
    pub async fn status(&self) -> Status {
        self.ask(Input::Status).await
    }

    /// Ends once another replica leads and no call is waiting here, which may be never.
    pub(crate) async fn retire(&self) {
        self.ask(Input::Retire).await;
    }

    async fn ask<T>(&self, question: fn(oneshot::Sender<T>) -> Input) -> T {
        let (asker, answer) = oneshot::channel();
        self.send(question(asker));
        answer.await.expect("the driver runs for as long as the process")
    }

    pub(crate) fn send(&self, input: Input) {
        self.0.inputs.lock().push(input);
        self.0.arrived.notify_one();
    }

    /// Ends once there is something to collect.
    pub(super) async fn arrival(&self) {
        while self.0.inputs.lock().is_empty() {
            self.0.arrived.notified().await;
        }
    }

    /// Swaps the inputs for an empty list.
    pub(super) fn collect(&self, empty: &mut Vec<Input>) {
        std::mem::swap(&mut *self.0.inputs.lock(), empty);
    }
}
