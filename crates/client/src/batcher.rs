//! Merges payments into requests, and tracks the unanswered requests and the callers waiting for
//! each. It does no I/O: the [`pipeline`](crate::pipeline) drives it.
//!
//! The [`Window`] limits how many requests may be in flight. A payment is sent at once if the window
//! has room, so an idle client adds no delay. Payments that find the window full wait and are sent
//! together, so batches grow with the load. One caller's transfers are never split and never end
//! with a linked transfer, so merging can neither cut a chain nor join two chains.
//!
//! A payment is *waiting* until it is put in a request. If it fails while waiting, it has certainly
//! not run. Afterwards it is *in flight*, and without an answer its outcome is unknown. So a
//! payment with too little time left is not sent. Without that rule, a long backlog could make
//! every payment wait until just before its deadline. Every payment would then run, but none would
//! be answered in time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use mendlog_api::{MAX_ITEMS, WriteResponseView};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::link::Failure;
use crate::request::{Answered, Items, Numbering, Request};
use crate::window::Window;
use crate::{
    Error, MAX_REQUEST_SIZE, Options, Receipts, Result, Transfer, TransferKind, Unresolved,
};

/// What a request counts toward the [`Window`]: 128 bytes of attachment are like a transfer.
fn load(request: &Request) -> usize {
    let transfers = request.transfers().unwrap_or_default().iter();
    request.len() + transfers.map(|it| it.attachment.len() / 128).sum::<usize>()
}

/// A caller that is waiting for an answer, and its deadline.
pub(crate) struct Caller {
    deadline: Instant,
    time_allowed: Duration,
    reply: oneshot::Sender<Result<Answered>>,
    /// Whether the caller is asking about an earlier request, whose items must keep its number.
    is_resolving: bool,
}

impl Caller {
    /// A caller whose deadline is `time_allowed` from now.
    pub fn new(time_allowed: Duration, reply: oneshot::Sender<Result<Answered>>) -> Self {
        Self {
            deadline: Instant::now() + time_allowed,
            time_allowed,
            reply,
            is_resolving: false,
        }
    }

    /// Marks the caller as asking about an earlier request.
    pub fn resolving(self) -> Self {
        Self {
            is_resolving: true,
            ..self
        }
    }

    /// The latest time at which the caller may be told of its timeout: its deadline, plus 1% of the
    /// time allowed. With this slack, one pass over a long queue can time out many callers at once,
    /// so fewer passes are needed.
    fn latest(&self) -> Instant {
        self.deadline + self.time_allowed / 100
    }

    /// Whether a payment that is sent `now` would be answered before this caller's deadline,
    /// assuming that an answer takes the duration `answer`. This is always true while the caller
    /// has more than half its time left, however slow answers have been.
    fn has_time_for(&self, answer: Duration, now: Instant) -> bool {
        now + answer.min(self.time_allowed / 2) < self.deadline
    }

    fn respond(self, answer: Result<Answered>) {
        // Ignore the error: the caller may have dropped its future.
        let _ = self.reply.send(answer);
    }
}

/// The transfers of one call, and their caller.
pub(crate) struct Payment {
    pub transfers: Vec<Transfer>,
    pub caller: Caller,
}

/// A command from a [`Client`](crate::Client) to its pipeline.
pub(crate) enum Command {
    /// Send new transfers.
    Pay(Payment),
    /// Resend a write whose outcome is unknown. It must be one of this client's own requests,
    /// because the stream identifies requests by number alone.
    Resolve(Box<Unresolved>, Caller),
}

/// Which of a client's pipelines sends a call. A request that must wait holds up its stream, so
/// those that wait for different things share neither.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    /// It needs only a quorum.
    Plain,
    /// A post waits while the replicas' clocks disagree on whether it is late.
    Posts,
    /// A hold waits while the replicas' clocks disagree.
    Holds,
    /// A return may wait for the archive.
    Returns,
}

impl Lane {
    /// How many there are.
    pub const COUNT: usize = Self::Returns as usize + 1;
}

impl Command {
    /// The lane of the request that this command sends.
    pub fn lane(&self) -> Lane {
        let transfers = match self {
            Self::Pay(payment) => &payment.transfers,
            Self::Resolve(write, _) => write.request.transfers().unwrap_or_default(),
        };
        let lanes = transfers.iter().map(|it| match it.kind {
            // These wait for no clock, and must stay in order.
            _ if it.loaded => Lane::Plain,
            TransferKind::Return { .. } => Lane::Returns,
            TransferKind::Hold { .. } => Lane::Holds,
            TransferKind::Post { .. } => Lane::Posts,
            _ => Lane::Plain,
        });
        lanes.max().unwrap_or(Lane::Plain)
    }
}

/// An unanswered request, and the range of its items that belongs to each caller.
pub(crate) struct InflightRequest {
    pub request: Arc<Request>,
    shares: Vec<(Range<usize>, Caller)>,
    /// Whether the request has been sent only once, on the current stream.
    is_first_attempt: bool,
    /// Whether an attempt has been left without an answer, so that it may have run, or may yet.
    pub may_have_run: bool,
}

impl InflightRequest {
    /// Wraps a write whose outcome is unknown for resending, with `caller` as the only caller
    /// waiting for it.
    pub fn for_one(write: Unresolved, caller: Caller) -> Self {
        Self {
            request: write.request,
            shares: vec![(write.items, caller)],
            may_have_run: true,
            is_first_attempt: false,
        }
    }

    /// The earliest time by which one of the callers must be answered. `None` if no caller is left.
    pub fn deadline(&self) -> Option<Instant> {
        self.shares.iter().map(|(_, caller)| caller.latest()).min()
    }

    /// The time until which one of the callers waits. `None` if no caller is left.
    pub fn last_deadline(&self) -> Option<Instant> {
        self.shares.iter().map(|(_, caller)| caller.latest()).max()
    }

    /// Tells each caller whose deadline has passed that its outcome is unknown.
    pub fn expire(&mut self, now: Instant, cause: &Error) {
        for (items, caller) in self
            .shares
            .extract_if(.., |(_, caller)| caller.deadline <= now)
        {
            // That caller may resend the whole request, so no other can now be told that it did not run.
            self.may_have_run = true;
            caller.respond(Err(self.request.in_doubt(items, cause.clone())));
        }
    }

    /// Moves each payment that shares this request into a new request of its own. Call this only if
    /// the request has been refused as a whole, and can never run.
    pub fn split_off_shared(&mut self, numbering: &Numbering) -> Vec<Self> {
        let transfers = self.request.transfers().unwrap_or_default();
        let shared = self.shares.extract_if(.., |(items, caller)| {
            !caller.is_resolving && items.len() < transfers.len()
        });
        let alone = shared.map(|(items, caller)| Self {
            request: numbering.request(Items::Transfers(transfers[items.clone()].to_vec())),
            shares: vec![(0..items.len(), caller)],
            may_have_run: false,
            is_first_attempt: false,
        });
        alone.collect()
    }

    /// Gives each caller its part of the answer. If `answer` is an error that does not rule out
    /// every attempt, each caller is told that its outcome is unknown.
    pub fn complete(mut self, answer: Result<Receipts>) {
        for (items, caller) in std::mem::take(&mut self.shares) {
            let never_ran = !self.may_have_run && !caller.is_resolving;
            caller.respond(match &answer {
                Ok(receipts) => Ok(Answered {
                    request: self.request.clone(),
                    receipts: receipts.slice(items.clone()),
                    items,
                }),
                Err(error @ (Error::Precondition(_) | Error::Invalid(_))) if never_ran => {
                    Err(error.clone())
                }
                Err(error) => Err(self.request.in_doubt(items, error.clone())),
            });
        }
    }
}

/// A request is dropped with callers still waiting only if its task's runtime shuts down.
impl Drop for InflightRequest {
    fn drop(&mut self) {
        for (items, caller) in self.shares.drain(..) {
            caller.respond(Err(self.request.in_doubt(items, runtime_gone())));
        }
    }
}

/// The error for a call whose pipeline has ended.
pub(crate) fn runtime_gone() -> Error {
    Error::Unavailable("the client's runtime has shut down".into())
}

/// The queues of one client's stream of transfers.
pub(crate) struct Batcher {
    numbering: Arc<Numbering>,
    merge: bool,
    waiting: VecDeque<Payment>,
    /// Requests that must be sent again, by request number.
    to_resend: BTreeMap<u64, InflightRequest>,
    /// Requests that have been sent on the current stream, by request number.
    in_flight: BTreeMap<u64, InflightRequest>,
    items_in_flight: usize,
    /// Whether the current stream has answered any request.
    stream_has_answered: bool,
    window: Window,
    /// The earliest time at which any caller needs to be timed out. `None` if no caller is waiting.
    next_deadline: Option<Instant>,
}

impl Batcher {
    /// An empty batcher whose window of in-flight requests starts at its maximum.
    pub fn new(numbering: Arc<Numbering>, options: &Options) -> Self {
        Self {
            numbering,
            merge: options.merge,
            waiting: VecDeque::new(),
            to_resend: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            items_in_flight: 0,
            stream_has_answered: false,
            window: Window::new(options.max_in_flight.max(1)),
            next_deadline: None,
        }
    }

    /// Whether nothing is waiting or unanswered.
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.to_resend.is_empty() && self.in_flight.is_empty()
    }

    /// The number of items in the oldest request in flight, if there is one.
    pub fn oldest_in_flight(&self) -> Option<usize> {
        self.in_flight
            .first_key_value()
            .map(|(_, inflight)| inflight.request.len())
    }

    /// Whether `request` is in flight on a stream that has not answered anything yet, and so may be
    /// dead.
    pub fn is_on_silent_stream(&self, request: &Request) -> bool {
        !self.stream_has_answered && self.in_flight.contains_key(&request.number)
    }

    /// When [`Self::expire`] must next be called.
    pub fn next_deadline(&self) -> Option<Instant> {
        self.next_deadline
    }

    /// Records that the requests in flight may run whatever a later attempt is told.
    pub fn doubt_in_flight(&mut self) {
        for inflight in self.in_flight.values_mut() {
            inflight.may_have_run = true;
        }
    }

    /// Queues a command.
    pub fn push(&mut self, command: Command) {
        let (Command::Pay(Payment { caller, .. }) | Command::Resolve(_, caller)) = &command;
        let deadline = caller.latest();
        self.next_deadline = Some(
            self.next_deadline
                .map_or(deadline, |next| next.min(deadline)),
        );
        match command {
            Command::Pay(payment) => self.waiting.push_back(payment),
            Command::Resolve(write, caller) => self
                .request_of(write.request)
                .shares
                .push((write.items, caller)),
        }
    }

    /// Returns the record for `request`, and queues the request for resending unless it is already
    /// in flight or queued. So a request is resent only once, however many callers ask to resolve
    /// it.
    fn request_of(&mut self, request: Arc<Request>) -> &mut InflightRequest {
        match self.in_flight.get_mut(&request.number) {
            Some(inflight) => inflight,
            None => self
                .to_resend
                .entry(request.number)
                .or_insert(InflightRequest {
                    request,
                    shares: Vec::new(),
                    may_have_run: true,
                    is_first_attempt: false,
                }),
        }
    }

    /// Fails the payments at the front of the queue that would miss their deadlines if they were
    /// sent now. `answer` is how long an answer is expected to take.
    pub fn fail_too_late(&mut self, answer: Duration, now: Instant) {
        while let Some(late) = self
            .waiting
            .pop_front_if(|next| !next.caller.has_time_for(answer, now))
        {
            let why =
                "it waited so long that no answer could have come in time, so it was not sent";
            late.caller.respond(Err(Error::Unavailable(why.into())));
        }
    }

    /// Whether there is something to send, and room for it in the window.
    pub fn can_send(&self) -> bool {
        let has_room = (self.window).has_room(self.in_flight.len(), self.items_in_flight);
        has_room && !(self.to_resend.is_empty() && self.waiting.is_empty())
    }

    /// Takes the next request to send, and counts it as in flight. Resends go first.
    pub fn send_next(&mut self) -> Option<Arc<Request>> {
        if !self.can_send() {
            return None;
        }
        let inflight = self
            .to_resend
            .pop_first()
            .map(|(_, inflight)| inflight)
            .or_else(|| self.build_request())?;
        let request = inflight.request.clone();
        self.items_in_flight += load(&request);
        self.in_flight.insert(request.number, inflight);
        Some(request)
    }

    fn build_request(&mut self) -> Option<InflightRequest> {
        let Payment {
            mut transfers,
            caller,
        } = self.waiting.pop_front()?;
        let mut shares = vec![(0..transfers.len(), caller)];
        let size_of = |transfers: &[Transfer]| transfers.iter().map(Transfer::size).sum::<usize>();
        let mut size = size_of(&transfers);
        while let Some(next) = self.waiting.pop_front_if(|next| {
            size += size_of(&next.transfers);
            self.merge
                && transfers.len() + next.transfers.len() <= MAX_ITEMS
                && size <= MAX_REQUEST_SIZE
        }) {
            let start = transfers.len();
            transfers.extend(next.transfers);
            shares.push((start..transfers.len(), next.caller));
        }
        Some(InflightRequest {
            request: self.numbering.request(Items::Transfers(transfers)),
            shares,
            is_first_attempt: true,
            may_have_run: false,
        })
    }

    /// Completes the request that `wire` answers, and grows the window of in-flight requests.
    pub fn answer(&mut self, wire: &WriteResponseView) -> Result<(), Failure> {
        let inflight = self
            .in_flight
            .get(&wire.request_number)
            .ok_or_else(Failure::bad_answer)?;
        let receipts = inflight
            .request
            .receipts(wire)
            .ok_or_else(Failure::bad_answer)?;
        let load = load(&inflight.request);
        self.items_in_flight -= load;
        self.stream_has_answered = true;
        self.window.on_answer(Instant::now(), load);
        self.in_flight
            .remove(&wire.request_number)
            .expect("it was just seen")
            .complete(Ok(receipts));
        Ok(())
    }

    /// Handles the end of a stream: queues every in-flight request for resending, and shrinks the
    /// window of in-flight requests.
    pub fn requeue(&mut self, overloaded: bool) {
        match overloaded {
            true => self.window.on_overload(self.in_flight.len()),
            false => self.window.on_failure(Instant::now()),
        }
        for inflight in self.in_flight.values_mut() {
            inflight.is_first_attempt = false;
        }
        self.to_resend.extend(std::mem::take(&mut self.in_flight));
        self.items_in_flight = 0;
        self.stream_has_answered = false;
    }

    /// Fails the requests that were sent only on a stream which the replica refused to open, and so
    /// have not run.
    pub fn fail_first_attempts(&mut self, error: &Error) {
        if self.stream_has_answered {
            return;
        }
        let unread = self
            .in_flight
            .extract_if(.., |_, it| it.is_first_attempt && !it.may_have_run);
        for (_, caller) in unread.flat_map(|(_, mut it)| std::mem::take(&mut it.shares)) {
            caller.respond(Err(error.clone()));
        }
    }

    /// Removes and returns the requests that are queued for resending.
    pub fn take_resends(&mut self) -> Vec<InflightRequest> {
        std::mem::take(&mut self.to_resend).into_values().collect()
    }

    /// Fails every payment that has not been sent.
    pub fn fail_waiting(&mut self, error: &Error) {
        self.waiting
            .drain(..)
            .for_each(|payment| payment.caller.respond(Err(error.clone())));
    }

    /// Fails each caller whose deadline has passed. A caller whose payment was never sent gets the
    /// error `cause`, and any other is told that its outcome is unknown.
    pub fn expire(&mut self, now: Instant, cause: &Error) {
        let mut waiting = Vec::from(std::mem::take(&mut self.waiting));
        for payment in waiting.extract_if(.., |payment| payment.caller.deadline <= now) {
            payment.caller.respond(Err(cause.clone()));
        }
        self.waiting = waiting.into();

        for inflight in self
            .to_resend
            .values_mut()
            .chain(self.in_flight.values_mut())
        {
            inflight.expire(now, cause);
        }
        // Do not resend a request whose callers have all timed out. Keep such a request if it is in
        // flight, because its answer may still arrive.
        self.to_resend
            .retain(|_, inflight| !inflight.shares.is_empty());

        let request_deadlines = self
            .to_resend
            .values()
            .chain(self.in_flight.values())
            .filter_map(InflightRequest::deadline);
        self.next_deadline = request_deadlines
            .chain(self.waiting.iter().map(|one| one.caller.latest()))
            .min();
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::AccountId;

    pub fn unmerged() -> Batcher {
        let options = Options {
            merge: false,
            max_in_flight: 100_000,
            ..Options::default()
        };
        Batcher::new(Arc::new(Numbering::new(None)), &options)
    }

    pub fn payment(transfers: usize) -> Command {
        let caller = Caller::new(Duration::from_secs(60), oneshot::channel().0);
        let transfers = vec![Transfer::new(AccountId(1), AccountId(2), 3); transfers];
        Command::Pay(Payment { transfers, caller })
    }

    pub fn answer(batcher: &mut Batcher, request_number: u64) {
        let outcomes = vec![mendlog_api::Outcome::Accepted.into()].into();
        let client_id = batcher.numbering.client_id.to_string();
        let wire = WriteResponseView {
            client_id: &client_id,
            request_number,
            first_position: 1,
            outcomes,
            ..Default::default()
        };
        batcher.answer(&wire).unwrap();
    }

    /// Makes a stream fail with 100 requests in flight and a backlog waiting. Returns how many
    /// requests are sent in each of the next four round trips.
    fn rounds_after(overloaded: bool) -> [usize; 4] {
        let mut batcher = unmerged();
        (0..20_000).for_each(|_| batcher.push(payment(1)));
        (0..100).for_each(|_| drop(batcher.send_next()));
        batcher.requeue(overloaded);
        [(); 4].map(|()| {
            let sent: Vec<_> = std::iter::from_fn(|| batcher.send_next()).collect();
            sent.iter()
                .for_each(|request| answer(&mut batcher, request.number));
            sent.len()
        })
    }

    #[test]
    fn a_backlog_is_sent_quickly_after_a_fail_over_and_slowly_after_overload() {
        assert_eq!(rounds_after(false), [32, 256, 2048, 16_384]);
        assert_eq!(rounds_after(true), [50, 100, 200, 400]);
    }
}
