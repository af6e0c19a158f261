//! The driver's inbox: the one queue through which every other thread reaches the replica.
//!
//! It is unbounded, because each sender is bounded: calls by the memory quota, a peer's messages by
//! a limit per connection, and job results by the number of jobs that the replica has started.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use mendlog_base::ReplicaId;
use mendlog_ledger::Credentials;
use mendlog_replica::{Call, CallToken, Done, Message, Status, Watermark};
use parking_lot::{Condvar, Mutex};
use tokio::sync::{Notify, OwnedSemaphorePermit, oneshot, watch};

use crate::logged_denials::LoggedDenials;

/// A client's call, with the token that its reply will have, and who made it.
pub(crate) type NewCall = (CallToken, Credentials, Call);

/// An input for the replica, other than a client's call.
#[allow(
    clippy::large_enum_variant,
    reason = "the large ones are the common ones"
)]
pub(crate) enum Input {
    /// A message from a peer. The `room` permit counts the message against its connection's limit
    /// on queued bytes, until the permit is dropped.
    Message {
        from: ReplicaId,
        message: Message,
        room: OwnedSemaphorePermit,
    },
    /// The result of a job or a write.
    Done(Done),
    /// This peer's last open connection for latency-sensitive messages has closed.
    Disconnected(ReplicaId),
    /// This peer has shown its own certificate, and refused this replica's.
    CertificateRefused(ReplicaId),
    /// The callers of these reads have disconnected or given up.
    Abandoned(BTreeSet<CallToken>),
    /// A request for the replica's status.
    Status(oneshot::Sender<Status>),
    /// A request to hand over the primary's role before shutting down. The channel is signaled when
    /// the handover is done.
    Retire(oneshot::Sender<()>),
}

/// A handle for reaching the running replica from any thread. Clones are cheap.
#[derive(Clone, Default)]
pub struct Handle(Arc<Inbox>);

#[derive(Default)]
struct Inbox {
    queue: Mutex<Queue>,
    arrived: Notify,
    /// Ends the driver's [pause](Handle::pause).
    interrupted: Condvar,
    watermark: watch::Sender<Option<Watermark>>,
    watermark_failure: Mutex<Option<String>>,
    denials: Mutex<LoggedDenials>,
    patience_nanos: AtomicU64,
}

#[derive(Default)]
struct Queue {
    inputs: Vec<Input>,
    calls: Vec<NewCall>,
    /// Whether any of the inputs was [urgent](Handle::send_urgent).
    has_urgent: bool,
    sleep: Sleep,
}

/// Whether the driver is asleep, and which inputs must wake it.
#[derive(Clone, Copy, Default, PartialEq)]
enum Sleep {
    /// The driver is awake, and will check the inbox before it sleeps.
    #[default]
    Awake,
    /// The driver is asleep but will wake soon anyway, so new calls do not wake it. Other inputs do
    /// wake it.
    Short,
    /// Any input wakes the driver.
    Long,
}

impl Queue {
    fn is_ready(&self, defers_calls: bool) -> bool {
        !self.inputs.is_empty() || !defers_calls && !self.calls.is_empty()
    }
}

impl Handle {
    /// The replica's current status. This needs neither the disk nor a quorum.
    pub async fn status(&self) -> Status {
        let mut status = self.ask(Input::Status).await;
        if let Some(failure) = &*self.0.watermark_failure.lock() {
            let text = format!(
                "this machine would not notice an old disk, because it cannot write {failure}; let it write there, \
                 or move the founding file and give --founding-file"
            );
            status.warnings.push(text);
        }
        status
    }

    /// The watermark that the host should keep, as it changes.
    pub fn watermarks(&self) -> watch::Receiver<Option<Watermark>> {
        self.0.watermark.subscribe()
    }

    /// Reports, for the status, why the watermark cannot be written, or that it can.
    pub fn set_watermark_failure(&self, failure: Option<String>) {
        *self.0.watermark_failure.lock() = failure;
    }

    /// The log's denials. They are at least as new as any reply that the caller has had.
    pub(crate) fn denials(&self) -> LoggedDenials {
        self.0.denials.lock().clone()
    }

    pub(crate) fn publish_denials(&self, denials: LoggedDenials) {
        *self.0.denials.lock() = denials;
    }

    /// The replica's [`patience`](mendlog_replica::Replica::patience).
    pub(crate) fn patience(&self) -> Duration {
        Duration::from_nanos(self.0.patience_nanos.load(Relaxed))
    }

    pub(crate) fn publish_patience(&self, patience: Duration) {
        (self.0.patience_nanos).store(patience.as_nanos() as u64, Relaxed);
    }

    pub(crate) fn publish_watermark(&self, watermark: Option<Watermark>) {
        self.0.watermark.send_replace(watermark);
    }

    /// Asks the replica to hand over the primary's role before shutting down. Completes once no
    /// call is waiting here, and either another replica is the primary or too few replicas are
    /// reachable to form a view. This may never happen, so the caller needs a timeout.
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

    /// Queues an input for the driver.
    pub(crate) fn send(&self, input: Input) {
        self.add(|queue| queue.inputs.push(input));
    }

    /// Like [`Self::send`], for a result that leaves a disk or a thread idle until the driver has taken it.
    pub(crate) fn send_urgent(&self, done: Done) {
        self.add(|queue| {
            queue.inputs.push(Input::Done(done));
            queue.has_urgent = true;
        });
        self.0.interrupted.notify_one();
    }

    /// Queues calls for the driver. `calls` is left empty, and keeps its capacity.
    pub(crate) fn send_calls(&self, calls: &mut Vec<NewCall>) {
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

    /// Whether there is input to collect. Calls are ignored if `defers_calls` is set.
    pub(crate) fn is_ready(&self, defers_calls: bool) -> bool {
        self.0.queue.lock().is_ready(defers_calls)
    }

    /// Waits until the inbox [is ready](Self::is_ready).
    pub(crate) async fn arrival(&self, defers_calls: bool) {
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

    /// Blocks the driver's thread `until` a time, or until an urgent input comes. Returns whether it did block.
    pub(crate) fn pause(&self, until: Instant) -> bool {
        let mut queue = self.0.queue.lock();
        let blocks = !queue.has_urgent && Instant::now() < until;
        if blocks {
            self.0.interrupted.wait_until(&mut queue, until);
        }
        blocks
    }

    /// Takes the queued inputs and calls, by swapping them with these empty vectors.
    pub(crate) fn collect(&self, inputs: &mut Vec<Input>, calls: &mut Vec<NewCall>) {
        let mut queue = self.0.queue.lock();
        queue.sleep = Sleep::Awake;
        queue.has_urgent = false;
        std::mem::swap(&mut queue.inputs, inputs);
        std::mem::swap(&mut queue.calls, calls);
    }
}
