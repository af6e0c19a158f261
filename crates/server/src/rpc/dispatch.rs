//! Passes a client thread's calls to the driver, and the driver's replies back.
//!
//! Waking another thread is expensive, so both directions are batched: calls accumulate until the
//! client thread has no ready connections left, and the replies from one poll of the replica return
//! as one list. Every call passes through here, so this is also where calls are charged to the
//! memory quota and timed.

use std::collections::BTreeSet;
use std::mem::{swap, take};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use mendlog_ledger::{Author, Credentials, Holder, Request};
use mendlog_replica::{Call, CallToken, Overload, Rejection, Reply, Unavailability};
use mendlog_state::Query;

use parking_lot::Mutex;
use tokio::runtime;
use tokio::sync::{Notify, oneshot};

use super::answer_queue::AnswerQueue;
use super::coalesce::Coalescer;
use super::decode::WriteName;
use super::waiters::{Waiters, table_of};
use super::{CallerContext, Shared};
use crate::config::ABANDONED_READ_CHECK_PERIOD;
use crate::inbox::{Input, NewCall};
use crate::metrics::CallKind;
use crate::quota::{MemoryQuota, Reservation};

/// An estimate of the memory, in bytes, that a call uses in the server and in the replica, besides
/// its items.
const OVERHEAD: usize = 512;

/// How many calls or replies the buffers between threads keep capacity for. After a burst, the
/// buffers shrink back to this capacity.
pub const BUFFERED_CALLS: usize = 4096;

/// A call that has been charged to its caller's quota, and is ready to submit.
pub struct Accepted {
    call: Call,
    credentials: Credentials,
    kind: CallKind,
    since: Instant,
    /// The memory reserved for the call and its reply.
    pub charge: Reservation,
}

/// A reply, whose memory stays charged to the caller's quota until the connection's task has taken
/// the reply.
pub struct Answered {
    /// The replica's reply.
    pub reply: Result<Reply, Rejection>,
    /// The memory that was reserved for the call and its reply.
    pub charge: Reservation,
}

/// Where the reply to a call is delivered.
pub enum ReplyTo {
    /// To the task of a unary call.
    Call(oneshot::Sender<Answered>),
    /// To a `StreamTransfers` stream, tagged with the request's ID.
    Stream(WriteName, Weak<AnswerQueue<(WriteName, Answered)>>),
}

/// What a dispatcher keeps for a call until the replica replies. It stays on the client thread.
struct Waiter {
    to: ReplyTo,
    kind: CallKind,
    since: Instant,
    charge: Reservation,
}

/// The replies for one client thread from one poll of the replica.
type Batch = Vec<(CallToken, Result<Reply, Rejection>)>;

/// The driver's side of the dispatchers. It collects the replies for each client thread, and hands
/// them over in one step.
#[derive(Default)]
pub struct Replies(Vec<(Batch, Arc<Dispatcher>)>);

impl Replies {
    /// Queues the reply to a call. Nothing is delivered until [`Self::flush`].
    ///
    /// An answer that its caller has no room for is dropped here, as soon as it is made. Replies can wait
    /// long for a busy client thread, so none may be queued without being charged in full.
    pub fn push(&mut self, token: CallToken, mut reply: Result<Reply, Rejection>) {
        let (batch, dispatcher) = &mut self.0[table_of(token)];
        if let Ok(Reply::Read(answer)) = &reply {
            let bytes = OVERHEAD + answer.found.bytes();
            let covers = |waiter: &mut Waiter| waiter.charge.cover_answer(bytes);
            if !dispatcher.waiters.lock().get_mut(token).is_none_or(covers) {
                reply = Err(Rejection::Overloaded(Overload::Memory));
            }
        }
        batch.push((token, reply));
    }

    /// Hands the queued replies to their client threads, and wakes those threads.
    pub fn flush(&mut self) {
        for (batch, dispatcher) in self.0.iter_mut().filter(|(batch, _)| !batch.is_empty()) {
            dispatcher.replies.lock().append(batch);
            batch.shrink_to(BUFFERED_CALLS);
            dispatcher.coalescer.announce_replies();
        }
    }
}

/// One client thread's channel to and from the driver.
///
/// Its buffers are reused, because allocating on one thread and freeing on another is the
/// allocator's slowest case.
pub struct Dispatcher {
    shared: Arc<Shared>,
    coalescer: Arc<Coalescer>,
    waiters: Mutex<Waiters<Waiter>>,
    calls: Mutex<Vec<NewCall>>,
    called: Notify,
    replies: Mutex<Batch>,
    /// The reads that have been abandoned since the driver was last told.
    abandoned: Mutex<BTreeSet<CallToken>>,
    has_abandoned: Notify,
}

/// A read whose caller is waiting. If this is dropped before the reply, the read is cancelled.
///
/// A client that gives up on a slow read usually retries it. If the first attempt still ran, a
/// backlog would fill with reads that nobody wants, and every new read would time out behind them.
struct AwaitedRead<'a> {
    dispatcher: &'a Dispatcher,
    token: Option<CallToken>,
}

impl Drop for AwaitedRead<'_> {
    fn drop(&mut self) {
        if let Some(token) = self.token {
            self.dispatcher.abandoned.lock().insert(token);
            self.dispatcher.has_abandoned.notify_one();
        }
    }
}

impl Dispatcher {
    /// Starts a dispatcher on `runtime`, and registers it with `replies`. `coalescer` must belong
    /// to that runtime's thread.
    pub(super) fn open(
        shared: &Arc<Shared>,
        runtime: &runtime::Handle,
        coalescer: Arc<Coalescer>,
        replies: &mut Replies,
    ) -> Arc<Self> {
        let dispatcher = Arc::new(Self {
            waiters: Mutex::new(Waiters::new(replies.0.len())),
            shared: shared.clone(),
            coalescer,
            calls: Mutex::default(),
            called: Notify::new(),
            replies: Mutex::default(),
            abandoned: Mutex::default(),
            has_abandoned: Notify::new(),
        });
        replies.0.push((Batch::new(), dispatcher.clone()));
        runtime.spawn(dispatcher.clone().send_calls());
        runtime.spawn(dispatcher.clone().deliver_replies());
        runtime.spawn(dispatcher.clone().report_abandoned());
        dispatcher
    }

    /// How long the replica lets a call wait before rejecting it.
    pub(super) fn call_deadline(&self) -> Duration {
        self.shared.config.tuning.call_timeout
    }

    /// Makes one call to the replica, and waits for its reply.
    pub(super) async fn call(
        &self,
        caller_context: &CallerContext,
        call: Call,
    ) -> Result<Reply, Rejection> {
        self.charged_call(caller_context, call).await?.reply
    }

    /// Like [`Self::call`], for a caller that keeps the reply's memory charged while it encodes it.
    pub(super) async fn charged_call(
        &self,
        caller_context: &CallerContext,
        call: Call,
    ) -> Result<Answered, Rejection> {
        let (sender, answered) = oneshot::channel();
        let is_read = matches!(call, Call::Read(..));
        let token = self.submit(self.accept(caller_context, call)?, ReplyTo::Call(sender));
        let mut awaited = AwaitedRead {
            dispatcher: self,
            token: is_read.then_some(token),
        };
        let answered = answered.await;
        awaited.token = None;
        answered.map_err(|_| Rejection::Unavailable(Unavailability::Disconnected))
    }

    /// Charges a call to its caller's memory quota, or rejects it if there is no room. An operator's
    /// write gets its author here, so that no handler can leave that out.
    pub(super) fn accept(
        &self,
        caller_context: &CallerContext,
        call: Call,
    ) -> Result<Accepted, Rejection> {
        let (kind, bytes) = kind_and_size(&call, &caller_context.quota);
        let Some(charge) = caller_context.quota.charge(OVERHEAD + bytes) else {
            self.shared.metrics.calls.answered(
                kind,
                Duration::ZERO,
                &Err(Rejection::Overloaded(Overload::Memory)),
            );
            return Err(Rejection::Overloaded(Overload::Memory));
        };
        let signed_by = |holder, request: Request| match (holder, caller_context.certificate) {
            (Holder::Operator(name), Some(certificate)) => {
                let author = Author {
                    certificate,
                    name,
                    step: request.step(),
                };
                request
                    .with_author(author)
                    .expect("a step is checked where it is set")
            }
            _ => request,
        };
        let signed = |request| signed_by(caller_context.holder, request);
        let call = match call {
            Call::Write(request) => Call::Write(signed(request)),
            Call::WriteInIncarnation(request, named) => {
                Call::WriteInIncarnation(signed(request), named)
            }
            Call::Deny(request, presented) => Call::Deny(signed(request), presented),
            Call::FirstAnswer(request) => Call::FirstAnswer(signed(request)),
            Call::Read(caller, mendlog_state::Query::FirstOutcomes(mut question)) => {
                // A question with no author is taken to come without TLS, where no ID is shared.
                let asker = match caller_context.holder {
                    Holder::Auditor(name) => Holder::Operator(name),
                    holder => holder,
                };
                question.request = signed_by(asker, question.request);
                Call::Read(caller, mendlog_state::Query::FirstOutcomes(question))
            }
            call => call,
        };
        Ok(Accepted {
            call,
            credentials: Credentials {
                holder: caller_context.holder,
                certificate: caller_context.certificate,
            },
            kind,
            since: Instant::now(),
            charge,
        })
    }

    /// Queues an accepted call for the driver.
    pub(super) fn submit(
        &self,
        Accepted {
            call,
            credentials,
            kind,
            since,
            charge,
        }: Accepted,
        to: ReplyTo,
    ) -> CallToken {
        let token = self.waiters.lock().insert(Waiter {
            to,
            kind,
            since,
            charge,
        });
        let mut calls = self.calls.lock();
        calls.push((token, credentials, call));
        if calls.len() == 1 {
            self.called.notify_one();
        }
        token
    }

    /// The task that tells the driver of abandoned reads, many at a time.
    async fn report_abandoned(self: Arc<Self>) {
        loop {
            self.has_abandoned.notified().await;
            tokio::time::sleep(ABANDONED_READ_CHECK_PERIOD).await;
            let reads = take(&mut *self.abandoned.lock());
            if !reads.is_empty() {
                self.shared.replica.send(Input::Abandoned(reads));
            }
        }
    }

    /// The task that moves queued calls to the driver's inbox. When this task is woken, it goes to
    /// the back of its thread's run queue, so all ready connections add their calls before it runs.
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

    /// The task that counts the driver's replies, and passes each to the task that is waiting for
    /// it.
    async fn deliver_replies(self: Arc<Self>) {
        let mut batch = Batch::new();
        loop {
            batch.shrink_to(BUFFERED_CALLS);
            self.coalescer.replies().await;
            swap(&mut *self.replies.lock(), &mut batch);
            let now = Instant::now();
            for (token, reply) in batch.drain(..) {
                let waiter = self.waiters.lock().remove(token);
                let Waiter {
                    to,
                    kind,
                    since,
                    charge,
                } = waiter.expect("a call gets exactly one reply");
                self.shared
                    .metrics
                    .calls
                    .answered(kind, now - since, &reply);
                match &reply {
                    Ok(reply) => charge.metrics().answered(reply),
                    Err(refusal) => charge.metrics().refused(refusal.reason()),
                }
                // Ignore send errors: the caller may have disconnected.
                match to {
                    ReplyTo::Call(call) => drop(call.send(Answered { reply, charge })),
                    ReplyTo::Stream(id, stream) => {
                        if let Some(stream) = stream.upgrade() {
                            stream.push((id, Answered { reply, charge }));
                        }
                    }
                }
            }
        }
    }
}

/// The kind of a call, and the bytes of memory that it needs: a write's items, or the most that a read's
/// answer can take.
///
/// Attachments can make an answer twenty times as large. If every read reserved that, the reads that wait
/// out a failover would fill the pool of a ledger that has no attachments. So a caller reserves for them
/// once it has had an answer with several. [`Replies::push`] covers the answers before that.
fn kind_and_size(call: &Call, quota: &MemoryQuota) -> (CallKind, usize) {
    match call {
        Call::Write(request) | Call::WriteInIncarnation(request, _) | Call::Deny(request, _) => {
            (CallKind::Write, request.size())
        }
        Call::FirstAnswer(request) => (CallKind::Read, request.size()),
        Call::Read(caller, query) => {
            let kind = match query {
                Query::Log { .. } | Query::Restores => CallKind::Feed,
                _ => CallKind::Read,
            };
            let size = query.size(*caller);
            match quota.has_large_answers() {
                true => (kind, size.bare + size.annexes),
                false => (kind, size.bare),
            }
        }
        // All of a replica's followers share these entries, which have a bound of their own.
        Call::Tail(_) => (CallKind::Feed, 0),
        Call::LinkDelay => (CallKind::Feed, 0),
        Call::StateHash
        | Call::Scrub
        | Call::EndWait(_)
        | Call::HandOver(_)
        | Call::ChangeMembers(_) => (CallKind::Admin, 0),
    }
}
