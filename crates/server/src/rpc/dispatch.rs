//! Where a client thread's calls leave for the driver, and its replies come back.
//!
//! Waking another thread costs a system call on one side and a trip through the scheduler on the
//! other. So calls gather until the thread has run out of ready connections, and a turn's replies
//! come back as one list. Every call passes here once each way, which makes it the place to charge
//! and to time them.

use std::mem::swap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mendlog_ledger::{AccountState, RequestId};
use mendlog_replica::{Call, Overload, Rejection, Reply, Unavailability};
use mendlog_state::{BankLimits, Entry, Query};
use parking_lot::Mutex;
use tokio::runtime;
use tokio::sync::{Notify, mpsc, oneshot};

use super::coalesce::Coalescer;
use super::quota::Reservation;
use super::{CallerContext, Shared};
use crate::observe::CallKind;

/// Roughly what a call holds besides its items, here and in the replica.
const OVERHEAD: usize = 512;

/// The buffers that carry calls and replies between threads keep room for this many. What a burst
/// adds is given back.
pub const BUFFERED_CALLS: usize = 4096;

/// A call that has been charged for, and whose clock has started.
pub struct Accepted {
    call: Call,
    kind: CallKind,
    since: Instant,
    pub charge: Reservation,
}

/// A reply, which stays charged to its caller until its connection's task has taken it.
pub struct Answered {
    pub reply: Result<Reply, Rejection>,
    pub charge: Reservation,
}

pub enum ReplyTo {
    Call(oneshot::Sender<Answered>),
    Stream(RequestId, mpsc::UnboundedSender<(RequestId, Answered)>),
}

/// What the driver keeps of a call until the replica has replied.
pub struct Waiter {
    thread: usize,
    to: ReplyTo,
    kind: CallKind,
    since: Instant,
    charge: Reservation,
}

impl Waiter {
    /// Whether the call was a single one, and its caller has reset it or hung up.
    pub fn is_abandoned(&self) -> bool {
        matches!(&self.to, ReplyTo::Call(call) if call.is_closed())
    }
}

type Turn = Vec<(Waiter, Result<Reply, Rejection>)>;

/// The driver's end of the dispatchers. For each thread, it gathers a turn's replies and hands them
/// over at once.
#[derive(Default)]
pub struct Replies(Vec<(Turn, Arc<Dispatcher>)>);

impl Replies {
    pub fn push(&mut self, waiter: Waiter, reply: Result<Reply, Rejection>) {
        self.0[waiter.thread].0.push((waiter, reply));
    }

    pub fn flush(&mut self) {
        for (turn, dispatcher) in self.0.iter_mut().filter(|(turn, _)| !turn.is_empty()) {
            dispatcher.replies.lock().append(turn);
            turn.shrink_to(BUFFERED_CALLS);
            dispatcher.replied.notify_one();
            dispatcher.coalescer.interrupt();
        }
    }
}

/// The buffers on both sides are used again in each turn. Allocating them on one thread and freeing
/// them on another is the allocator's slowest case.
pub struct Dispatcher {
    thread: usize,
    shared: Arc<Shared>,
    coalescer: Arc<Coalescer>,
    calls: Mutex<Vec<(Call, Waiter)>>,
    called: Notify,
    replies: Mutex<Turn>,
    replied: Notify,
}

impl Dispatcher {
    /// `coalescer` is that of the runtime's thread.
    pub(super) fn open(
        shared: &Arc<Shared>,
        runtime: &runtime::Handle,
        coalescer: Arc<Coalescer>,
        replies: &mut Replies,
    ) -> Arc<Self> {
        let dispatcher = Arc::new(Self {
            thread: replies.0.len(),
            shared: shared.clone(),
            coalescer,
            calls: Mutex::default(),
            called: Notify::new(),
            replies: Mutex::default(),
            replied: Notify::new(),
        });
        replies.0.push((Turn::new(), dispatcher.clone()));
        runtime.spawn(dispatcher.clone().send_calls());
        runtime.spawn(dispatcher.clone().deliver_replies());
        dispatcher
    }

    /// How long the replica lets a call wait before it refuses it.
    pub(super) fn call_deadline(&self) -> Duration {
        self.shared.config.tuning.patience
    }

    pub(super) async fn call(
        &self,
        caller_context: &CallerContext,
        call: Call,
    ) -> Result<Reply, Rejection> {
        let (sender, answered) = oneshot::channel();
        self.submit(self.accept(caller_context, call)?, ReplyTo::Call(sender));
        answered
            .await
            .map_err(|_| Rejection::Unavailable(Unavailability::Disconnected))?
            .reply
    }

    pub(super) fn accept(
        &self,
        caller_context: &CallerContext,
        call: Call,
    ) -> Result<Accepted, Rejection> {
        let (kind, bytes) = size_up(&call);
        let Some(charge) = caller_context.quota.charge(OVERHEAD + bytes) else {
            self.shared.monitor.calls.answered(
                kind,
                Duration::ZERO,
                &Err(Rejection::Overloaded(Overload::Memory)),
            );
            return Err(Rejection::Overloaded(Overload::Memory));
        };
        Ok(Accepted {
            call,
            kind,
            since: Instant::now(),
            charge,
        })
    }

    pub(super) fn submit(
        &self,
        Accepted {
            call,
            kind,
            since,
            charge,
        }: Accepted,
        to: ReplyTo,
    ) {
        self.calls.lock().push((
            call,
            Waiter {
                thread: self.thread,
                to,
                kind,
                since,
                charge,
            },
        ));
        self.called.notify_one();
    }

    /// A woken task joins the back of its thread's queue, so this runs after all that were ready.
    async fn send_calls(self: Arc<Self>) {
        loop {
            self.called.notified().await;
            let mut calls = self.calls.lock();
            if !calls.is_empty() {
                self.coalescer.count_calls(calls.len());
                self.shared.replica.send_calls(&mut calls);
                calls.shrink_to(BUFFERED_CALLS);
            }
        }
    }

    async fn deliver_replies(self: Arc<Self>) {
        let mut turn = Turn::new();
        loop {
            turn.shrink_to(BUFFERED_CALLS);
            self.replied.notified().await;
            swap(&mut *self.replies.lock(), &mut turn);
            let now = Instant::now();
            for (
                Waiter {
                    to,
                    kind,
                    since,
                    charge,
                    ..
                },
                reply,
            ) in turn.drain(..)
            {
                self.shared
                    .monitor
                    .calls
                    .answered(kind, now - since, &reply);
                match &reply {
                    Ok(reply) => charge.metrics().answered(reply),
                    Err(refusal) => charge.metrics().refused(refusal.reason()),
                }
                // The caller may have gone.
                match to {
                    ReplyTo::Call(call) => drop(call.send(Answered { reply, charge })),
                    ReplyTo::Stream(id, stream) => {
                        drop(stream.send((id, Answered { reply, charge })))
                    }
                }
            }
        }
    }
}

/// A write holds its items, and a read will hold its answer.
fn size_up(call: &Call) -> (CallKind, usize) {
    let entries = |count: usize| count * size_of::<Entry>();
    match call {
        Call::Write(request) => (CallKind::Write, request.size()),
        Call::Read(_, Query::Accounts(ids)) => {
            (CallKind::Read, ids.len() * size_of::<AccountState>())
        }
        Call::Read(_, Query::Transfers(ids) | Query::TransfersFrom(_, ids)) => {
            (CallKind::Read, entries(ids.len()))
        }
        Call::Read(_, Query::Statement { limit, .. }) => (CallKind::Read, entries(*limit)),
        Call::Read(_, Query::Log { limit, .. }) => (CallKind::Feed, entries(*limit)),
        Call::Read(_, Query::Limits(_)) => (CallKind::Read, size_of::<BankLimits>()),
        Call::Tail(_) | Call::Read(_, Query::Restores) => (CallKind::Feed, 0),
        Call::StateHash | Call::Scrub => (CallKind::Upkeep, 0),
    }
}
