//! Which payments go in which request, which requests are unanswered, and who waits for each.
//!
//! A payment may be sent at once if the window has room, so a quiet client adds no delay. Payments
//! that find it full wait, and leave together: batches grow by themselves just when the load calls
//! for it. A caller's transfers are never split, and never end in a link, so merging can neither
//! cut a chain nor join two.
//!
//! A payment is *waiting* until it is put in a request, and if it fails then, nothing ran. From
//! that moment it is in a *flight*, and without an answer its outcome is unknown. So one that has
//! too little time left is not sent. Otherwise, once a backlog was a deadline long, every payment
//! would run, and none would be answered.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use mendlog_api::{MAX_ITEMS, WriteResponseView};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::link::Failure;
use crate::request::{Answered, Items, Numbering, Request};
use crate::{Error, Options, Receipts, Result, Transfer, Unresolved};

/// Enough to keep a cluster busy. More would only lengthen its queues, and what must be sent again.
const MAX_ITEMS_IN_FLIGHT: usize = 4 * MAX_ITEMS;
/// The window after a failure. A cluster that was too busy to answer is not helped by hearing it
/// all again.
const WINDOW_AFTER_FAILURE: usize = 32;
/// What each answer adds to the window, unless the last failure was overload. A busy bank has
/// thousands of payments waiting after a fail-over, and doubling would take eight round trips to
/// let them go.
const BRISK_GROWTH: usize = 7;

pub(crate) struct Caller {
    deadline: Instant,
    time_allowed: Duration,
    reply: oneshot::Sender<Result<Answered>>,
}

impl Caller {
    pub fn new(time_allowed: Duration, reply: oneshot::Sender<Result<Answered>>) -> Self {
        Self {
            deadline: Instant::now() + time_allowed,
            time_allowed,
            reply,
        }
    }

    /// It is told between its deadline and this, a hundredth later. So one pass over a long queue
    /// serves many callers, and the passes cannot take up all of a thread.
    fn latest(&self) -> Instant {
        self.deadline + self.time_allowed / 100
    }

    /// With half of its time left it gets its chance, however slow answers have been.
    fn has_time_for(&self, answer: Duration, now: Instant) -> bool {
        now + answer.min(self.time_allowed / 2) < self.deadline
    }

    fn tell(self, answer: Result<Answered>) {
        // A caller may stop listening.
        let _ = self.reply.send(answer);
    }
}

/// One call's transfers.
pub(crate) struct Payment {
    pub transfers: Vec<Transfer>,
    pub caller: Caller,
}

/// What a caller wants of the stream.
pub(crate) enum Order {
    Pay(Payment),
    /// It must be one of this client's own requests, since the stream knows them by number.
    Resolve(Box<Unresolved>, Caller),
}

/// An unanswered request, and each caller's share of it.
pub(crate) struct InflightRequest {
    pub request: Arc<Request>,
    shares: Vec<(Range<usize>, Caller)>,
}

impl InflightRequest {
    pub fn for_one(write: Unresolved, caller: Caller) -> Self {
        Self {
            request: write.request,
            shares: vec![(write.items, caller)],
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.shares.iter().map(|(_, caller)| caller.latest()).min()
    }

    pub fn complete(self, answer: Result<Receipts>) {
        for (items, caller) in self.shares {
            caller.tell(match &answer {
                Ok(receipts) => Ok(Answered {
                    request: self.request.clone(),
                    receipts: receipts.slice(items.clone()),
                    items,
                }),
                Err(error) => Err(self.request.in_doubt(items, error.clone())),
            });
        }
    }
}

pub(crate) struct Batcher {
    numbering: Arc<Numbering>,
    merge: bool,
    waiting: VecDeque<Payment>,
    /// Flights that must be sent again, by request number.
    grounded: BTreeMap<u64, InflightRequest>,
    /// Flights on the present stream, likewise.
    flying: BTreeMap<u64, InflightRequest>,
    items_flying: usize,
    /// Whether the present stream has answered anything.
    proven: bool,
    /// How many may fly: halved by overload, cut by any other failure, and grown by each answer.
    window: usize,
    growth: usize,
    max_window: usize,
    /// No caller has to be told of its deadline before this.
    next_deadline: Option<Instant>,
}

impl Batcher {
    pub fn new(numbering: Arc<Numbering>, options: &Options) -> Self {
        let window = options.max_in_flight.max(1);
        Self {
            numbering,
            merge: options.merge,
            waiting: VecDeque::new(),
            grounded: BTreeMap::new(),
            flying: BTreeMap::new(),
            items_flying: 0,
            proven: false,
            window,
            growth: BRISK_GROWTH,
            max_window: window,
            next_deadline: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.grounded.is_empty() && self.flying.is_empty()
    }

    /// The size of the request whose answer is due next, if any is.
    pub fn oldest_flying(&self) -> Option<usize> {
        self.flying
            .first_key_value()
            .map(|(_, flight)| flight.request.len())
    }

    /// Whether `request` is on a stream that has yet to answer anything, and so may never.
    pub fn is_stranded(&self, request: &Request) -> bool {
        !self.proven && self.flying.contains_key(&request.number)
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.next_deadline
    }

    pub fn push(&mut self, order: Order) {
        let (Order::Pay(Payment { caller, .. }) | Order::Resolve(_, caller)) = &order;
        let deadline = caller.latest();
        self.next_deadline = Some(
            self.next_deadline
                .map_or(deadline, |next| next.min(deadline)),
        );
        match order {
            Order::Pay(payment) => self.waiting.push_back(payment),
            Order::Resolve(write, caller) => self
                .request_of(write.request)
                .shares
                .push((write.items, caller)),
        }
    }

    /// A request is sent once more however many ask about it, and not at all while its answer is
    /// still due.
    fn request_of(&mut self, request: Arc<Request>) -> &mut InflightRequest {
        match self.flying.get_mut(&request.number) {
            Some(flight) => flight,
            None => self
                .grounded
                .entry(request.number)
                .or_insert(InflightRequest {
                    request,
                    shares: Vec::new(),
                }),
        }
    }

    /// Fails the payments at the front that could not be answered in time, if that takes so long.
    pub fn turn_back(&mut self, answer: Duration, now: Instant) {
        while let Some(late) = self
            .waiting
            .pop_front_if(|next| !next.caller.has_time_for(answer, now))
        {
            let why =
                "it waited so long that no answer could have come in time, so it was not sent";
            late.caller.tell(Err(Error::Unavailable(why.to_owned())));
        }
    }

    /// Whether there is something to send, and room for it in the window.
    pub fn can_take_off(&self) -> bool {
        let has_room = self.flying.len() < self.window && self.items_flying < MAX_ITEMS_IN_FLIGHT;
        has_room && !(self.grounded.is_empty() && self.waiting.is_empty())
    }

    /// The next request to put on the stream.
    pub fn take_off(&mut self) -> Option<Arc<Request>> {
        if !self.can_take_off() {
            return None;
        }
        let flight = self
            .grounded
            .pop_first()
            .map(|(_, flight)| flight)
            .or_else(|| self.build_request())?;
        let request = flight.request.clone();
        self.items_flying += request.len();
        self.flying.insert(request.number, flight);
        Some(request)
    }

    fn build_request(&mut self) -> Option<InflightRequest> {
        let Payment {
            mut transfers,
            caller,
        } = self.waiting.pop_front()?;
        let mut shares = vec![(0..transfers.len(), caller)];
        while let Some(next) = self
            .waiting
            .pop_front_if(|next| self.merge && transfers.len() + next.transfers.len() <= MAX_ITEMS)
        {
            let start = transfers.len();
            transfers.extend(next.transfers);
            shares.push((start..transfers.len(), next.caller));
        }
        Some(InflightRequest {
            request: self.numbering.request(Items::Transfers(transfers)),
            shares,
        })
    }

    pub fn answer(&mut self, wire: &WriteResponseView) -> Result<(), Failure> {
        let flight = self
            .flying
            .get(&wire.request_number)
            .ok_or_else(Failure::nonsense)?;
        let receipts =
            Receipts::from_wire(wire, flight.request.len()).ok_or_else(Failure::nonsense)?;
        self.items_flying -= receipts.outcomes.len();
        self.proven = true;
        self.window = self.max_window.min(self.window + self.growth);
        self.flying
            .remove(&wire.request_number)
            .expect("it was just seen")
            .complete(Ok(receipts));
        Ok(())
    }

    /// The stream has ended, so all that flew on it must be sent again.
    pub fn requeue(&mut self, overloaded: bool) {
        (self.window, self.growth) = match overloaded {
            true => ((self.flying.len() / 2).max(1), 1),
            false => (self.window.min(WINDOW_AFTER_FAILURE), BRISK_GROWTH),
        };
        self.grounded.extend(std::mem::take(&mut self.flying));
        self.items_flying = 0;
        self.proven = false;
    }

    pub fn take_grounded(&mut self) -> Vec<InflightRequest> {
        std::mem::take(&mut self.grounded).into_values().collect()
    }

    pub fn fail_waiting(&mut self, error: &Error) {
        self.waiting
            .drain(..)
            .for_each(|payment| payment.caller.tell(Err(error.clone())));
    }

    /// Gives `cause` to each caller whose deadline has come.
    pub fn expire(&mut self, now: Instant, cause: &Error) {
        let mut waiting = Vec::from(std::mem::take(&mut self.waiting));
        for payment in waiting.extract_if(.., |payment| payment.caller.deadline <= now) {
            payment.caller.tell(Err(cause.clone()));
        }
        self.waiting = waiting.into();

        for InflightRequest { request, shares } in
            self.grounded.values_mut().chain(self.flying.values_mut())
        {
            for (items, caller) in shares.extract_if(.., |(_, caller)| caller.deadline <= now) {
                caller.tell(Err(request.in_doubt(items, cause.clone())));
            }
        }
        // What nobody waits for is not sent again. If it is flying, its answer is still expected.
        self.grounded.retain(|_, flight| !flight.shares.is_empty());

        let in_flights = self
            .grounded
            .values()
            .chain(self.flying.values())
            .filter_map(InflightRequest::deadline);
        self.next_deadline = in_flights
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
        Batcher::new(Arc::new(Numbering::new()), &options)
    }

    pub fn payment(transfers: usize) -> Order {
        let caller = Caller::new(Duration::from_secs(60), oneshot::channel().0);
        let transfers = vec![Transfer::new(AccountId(1), AccountId(2), 3); transfers];
        Order::Pay(Payment { transfers, caller })
    }

    pub fn answer(batcher: &mut Batcher, request_number: u64) {
        let outcomes = vec![mendlog_api::Outcome::Accepted.into()].into();
        let wire = WriteResponseView {
            request_number,
            first_position: 1,
            outcomes,
            ..Default::default()
        };
        batcher.answer(&wire).unwrap();
    }

    /// How many of a backlog leave in each of four round trips, after a failure with 100 in flight.
    fn rounds_after(overloaded: bool) -> [usize; 4] {
        let mut batcher = unmerged();
        (0..20_000).for_each(|_| batcher.push(payment(1)));
        (0..100).for_each(|_| drop(batcher.take_off()));
        batcher.requeue(overloaded);
        [(); 4].map(|()| {
            let sent: Vec<_> = std::iter::from_fn(|| batcher.take_off()).collect();
            sent.iter()
                .for_each(|request| answer(&mut batcher, request.number));
            sent.len()
        })
    }

    #[test]
    fn a_backlog_leaves_briskly_after_a_fail_over_and_warily_after_overload() {
        assert_eq!(rounds_after(false), [32, 256, 2048, 16_384]);
        assert_eq!(rounds_after(true), [50, 100, 200, 400]);
    }
}
