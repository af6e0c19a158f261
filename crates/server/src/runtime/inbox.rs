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

#[allow(
    clippy::large_enum_variant,
    reason = "the large ones are the common ones"
)]
pub(crate) enum Input {
    Message {
        from: ReplicaId,
        message: Message,
        room: OwnedSemaphorePermit,
    },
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
    queue: Mutex<Queue>,
    arrived: Notify,
}

#[derive(Default)]
struct Queue {
    inputs: Vec<Input>,
    calls: Vec<(Call, Waiter)>,
    sleep: Sleep,
}

/// What the driver must be woken for.
#[derive(Clone, Copy, Default, PartialEq)]
enum Sleep {
    /// Nothing, since it will look here before it sleeps.
    #[default]
    Awake,
    /// Anything but calls.
    Short,
    /// Anything.
    Long,
}

impl Queue {
    fn is_ready(&self, defers_calls: bool) -> bool {
        !self.inputs.is_empty() || !defers_calls && !self.calls.is_empty()
    }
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
        answer
            .await
            .expect("the driver runs for as long as the process")
    }

    pub(crate) fn send(&self, input: Input) {
        self.add(|queue| queue.inputs.push(input));
    }

    /// Moves calls out of a buffer, which can then be used again.
    pub(crate) fn send_calls(&self, calls: &mut Vec<(Call, Waiter)>) {
        self.add(|queue| queue.calls.append(calls));
    }

    fn add(&self, add: impl FnOnce(&mut Queue)) {
        let mut queue = self.0.queue.lock();
        add(&mut queue);
        if queue.sleep != Sleep::Awake && queue.is_ready(queue.sleep == Sleep::Short) {
            queue.sleep = Sleep::Awake;
            drop(queue);
            self.0.arrived.notify_one();
        }
    }

    /// Whether there is something to collect. Calls do not count if the driver `defers_calls`.
    pub(super) fn is_ready(&self, defers_calls: bool) -> bool {
        self.0.queue.lock().is_ready(defers_calls)
    }

    /// Ends once it [is ready](Self::is_ready).
    pub(super) async fn arrival(&self, defers_calls: bool) {
        loop {
            {
                let mut queue = self.0.queue.lock();
                if queue.is_ready(defers_calls) {
                    return;
                }
                queue.sleep = if defers_calls {
                    Sleep::Short
                } else {
                    Sleep::Long
                };
            }
            self.0.arrived.notified().await;
        }
    }

    /// Swaps the inputs and the calls for empty lists.
    pub(super) fn collect(&self, inputs: &mut Vec<Input>, calls: &mut Vec<(Call, Waiter)>) {
        let mut queue = self.0.queue.lock();
        queue.sleep = Sleep::Awake;
        std::mem::swap(&mut queue.inputs, inputs);
        std::mem::swap(&mut queue.calls, calls);
    }
}
