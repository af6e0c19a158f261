//! The primary's desk, for one view: requests wait here, are sealed into batches, and are answered.
//!
//! Small requests and large ones wait apart, and small ones go first, so that one bank's bulk run
//! cannot hold up the others' payments. A queue that is too long or too slow refuses newcomers.

use std::collections::VecDeque;
use std::time::Duration;

use mendlog_base::{Head, Instant, ReplicaId, Timestamp, View};
use mendlog_books::{Books, MAX_BATCH_WEIGHT, Verdict, seal, weight};
use mendlog_ledger::{Operation, Request, Transfer, TransferKind};
use mendlog_store::Batch;
use mendlog_vsr::BootId;

use super::echoes::Echoes;
use super::pace::Pace;
use super::rate_limits::RateLimits;
use super::{Answers, ByDoor, CallId, Door, Errand, Origin, Reader, is_small};
use crate::clocks::Time;
use crate::context::Context;
use crate::job::Finished;
use crate::message::Body;
use crate::shelf::Applied;
use crate::{Lane, Note, Refusal};

/// A batch of this weight wastes little on padding, so it does not wait to grow.
const FULL_WEIGHT: usize = 128 << 10;
/// Holds that expire close together share a batch.
const EXPIRY_GAP: Duration = Duration::from_millis(50);

pub(crate) struct Desk {
    view: View,
    small: Queue,
    large: Queue,
    small_seen_at: Option<Instant>,
    flights: VecDeque<Flight>,
    pace: Pace,
    echoes: Echoes,
    rate_limits: RateLimits,
    seal_at: Instant,
    expiries: Expiries,
    /// Expiries are sought only in books that have applied this many blocks. Others, such as books that are
    /// being recomputed, may not know that a hold has closed.
    seek_from: u64,
    /// Never goes back, so that no expiry is stamped earlier than it was found due.
    time: Timestamp,
    /// With when it was last felt. One that comes and goes is still the same doubt.
    doubt: Option<(Doubt, Instant)>,
    worst_latency: Duration,
}

/// How things stand for a primary that may order writes.
pub(crate) struct Lead<'a> {
    pub books: &'a Books,
    pub start: Head,
    pub head: Head,
    pub commit: Head,
    pub applied: Head,
    pub time: Time,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<(Origin, Request, Instant)>,
    weight: usize,
}

type Taken = (Vec<Origin>, Vec<Request>);

/// A batch that has been sealed and not yet applied.
struct Flight {
    head: Head,
    sealed_at: Instant,
    origins: Vec<Origin>,
    requests: Vec<Request>,
    large: bool,
}

/// No hold can be stamped while the time is in doubt.
#[derive(Clone, Copy)]
enum Doubt {
    /// It may only be that a clock has yet to be heard. Holds are dropped, for their doors to send again.
    Until(Instant),
    /// Holds are refused, so that they do not fill the doors.
    Lasting,
}

/// One lot at a time, each sought afresh in books that have applied the last.
enum Expiries {
    NotBefore(Instant),
    Seeking,
    Found(Vec<Transfer>),
}

impl Desk {
    pub fn new(view: View) -> Self {
        Self {
            view,
            small: Queue::default(),
            large: Queue::default(),
            small_seen_at: None,
            flights: VecDeque::new(),
            pace: Pace::default(),
            echoes: Echoes::default(),
            rate_limits: RateLimits::default(),
            seal_at: Instant(0),
            expiries: Expiries::NotBefore(Instant(0)),
            seek_from: 0,
            time: Timestamp(0),
            doubt: None,
            worst_latency: Duration::ZERO,
        }
    }

    pub fn view(&self) -> View {
        self.view
    }

    /// Since it was last asked.
    pub fn take_worst_latency(&mut self) -> Duration {
        std::mem::take(&mut self.worst_latency)
    }

    /// Gives back the retries of what has already run, which need no place in the log.
    pub fn admit(
        &mut self,
        cx: &mut Context,
        replica: ReplicaId,
        door: BootId,
        requests: Vec<(CallId, Request)>,
        books: Option<&Books>,
        halt: Option<Refusal>,
    ) -> Vec<Errand> {
        let (mut answers, mut recalls) = (Answers::default(), Vec::new());
        for (call, request) in requests {
            let origin = Origin { replica, door, call };
            // Its door has asked its own books already. For one item, asking ours too would cost more than
            // now and then logging a retry, as a placeholder.
            if request.count() > 1 && books.is_some_and(|books| books.has_run(request.id())) {
                recalls.push(Errand::Recall(origin, request));
                continue;
            }
            if self.echoes.absorb(origin, &request) {
                continue;
            }
            let is_small = is_small(&request);
            self.small_seen_at = is_small.then_some(cx.now).or(self.small_seen_at);
            let queue = if is_small { &mut self.small } else { &mut self.large };
            // Large requests are not in a hurry, and a few of them are enough to wait that long for a slow disk.
            let wait = cx.tuning.timeout * if is_small { 2 } else { 8 };
            let sluggish = queue.waiting.front().is_some_and(|&(_, _, since)| cx.now - since > wait);
            if sluggish || queue.weight > cx.tuning.queue_bytes {
                answers.add(origin, Err(halt.unwrap_or(Refusal::Overloaded)));
            } else if let Err(over) = self.rate_limits.charge(cx.now, books, &request) {
                if over.may_have_run {
                    recalls.push(Errand::OverLimit(origin, request, over.refusal));
                } else {
                    answers.add(origin, Err(over.refusal));
                }
            } else {
                self.echoes.expect(&request);
                queue.weight += weight(&request);
                queue.waiting.push_back((origin, request, cx.now));
            }
        }
        answers.send(cx);
        recalls
    }

    /// Turns away all that wait.
    pub fn refuse(&mut self, cx: &mut Context, refusal: Refusal) {
        let mut answers = Answers::default();
        for queue in [&mut self.small, &mut self.large] {
            for (origin, request, _) in std::mem::take(queue).waiting {
                self.echoes.conclude(origin, &request).for_each(|origin| answers.add(origin, Err(refusal)));
            }
        }
        answers.send(cx);
    }

    /// The next batch, if one is due.
    pub fn seal(&mut self, cx: &mut Context, lead: &Lead) -> Option<Batch> {
        self.time = self.time.max(lead.time.latest.unwrap_or(lead.time.earliest)).max(lead.head.time);
        self.weigh_doubt(cx, lead.time);
        self.seek_expiries(cx, lead);
        let has_small = !self.small.waiting.is_empty() || matches!(self.expiries, Expiries::Found(_));
        let large = if has_small && (self.small.weight >= FULL_WEIGHT || cx.due(self.seal_at)) {
            self.seal_at = cx.now + cx.tuning.linger;
            false
        } else if !self.large.waiting.is_empty() && self.has_room_for_large(cx, lead) {
            true
        } else {
            return None;
        };
        let taken = if large { self.large.take(FULL_WEIGHT) } else { self.small.take(4 * FULL_WEIGHT) };
        let (origins, requests) =
            if lead.time.latest.is_none() { self.without_holds(cx, taken) } else { taken };
        let expiries = match &mut self.expiries {
            Expiries::Found(found) if !large => std::mem::take(found),
            _ => Vec::new(),
        };
        if requests.is_empty() && expiries.is_empty() {
            cx.wake = cx.now; // They were all holds, and others may be waiting.
            return None;
        }
        let batch = seal(cx.store.ledger(), lead.head, self.view, self.time, &requests, &expiries);
        if !expiries.is_empty() {
            let more = expiries.len() == mendlog_books::MAX_EXPIRIES;
            self.expiries = Expiries::NotBefore(if more { cx.now } else { cx.now + EXPIRY_GAP });
            self.seek_from = batch.head().blocks;
        }
        self.flights.push_back(Flight { head: batch.head(), sealed_at: cx.now, origins, requests, large });
        cx.counters.batches += 1;
        Some(batch)
    }

    /// Tells the other doors where their writes are in the batch that was sealed last.
    pub fn tell_doors(&self, cx: &mut Context) {
        let (Some(flight), mut doors) = (self.flights.back(), ByDoor::default()) else { return };
        for (nth, &origin) in (0..).zip(&flight.origins).filter(|(_, origin)| origin.replica != cx.me) {
            doors.push(origin, (nth, origin.call));
        }
        for (replica, door, places) in doors.0 {
            cx.send(replica, Body::Placed { door, head: flight.head, places });
        }
    }

    pub fn on_applied(
        &mut self,
        cx: &mut Context,
        applied: Vec<Applied>,
        door: &mut Door,
        reader: &mut Reader,
    ) {
        let mut answers = Answers::default();
        for (head, verdicts) in applied {
            // Any that were passed over went by in a peer's checkpoint. Their doors will send them again.
            while let Some(flight) = self.flights.pop_front_if(|flight| flight.head.blocks <= head.blocks) {
                let verdicts = if flight.head == head { &verdicts[..] } else { &[] };
                self.worst_latency = self.worst_latency.max(cx.now - flight.sealed_at);
                for (nth, (origin, request)) in flight.origins.into_iter().zip(flight.requests).enumerate() {
                    for origin in self.echoes.conclude(origin, &request) {
                        match verdicts.get(nth) {
                            Some(Verdict::Ran(receipt)) => answers.add(origin, Ok(receipt.clone())),
                            Some(Verdict::Repeated) => {
                                reader.send_on(cx, door, Errand::Recall(origin, request.clone()))
                            }
                            None => {}
                        }
                    }
                }
            }
        }
        answers.send(cx);
    }

    pub fn on_expiries(&mut self, cx: &Context, found: Vec<Transfer>) {
        self.expiries =
            if found.is_empty() { Expiries::NotBefore(cx.now + EXPIRY_GAP) } else { Expiries::Found(found) };
    }

    fn weigh_doubt(&mut self, cx: &mut Context, time: Time) {
        let span = cx.tuning.timeout * 8;
        self.doubt.take_if(|(_, felt_at)| cx.now - *felt_at > span);
        if time.latest.is_some() {
            return;
        }
        let doubt = match self.doubt {
            None => Doubt::Until(cx.now + span),
            Some((Doubt::Until(end), _)) if cx.now >= end => {
                cx.note(Note::TimeInDoubt);
                Doubt::Lasting
            }
            Some((doubt, _)) => doubt,
        };
        self.doubt = Some((doubt, cx.now));
    }

    fn without_holds(&mut self, cx: &mut Context, (origins, requests): Taken) -> Taken {
        let is_hold =
            |it| matches!(it, Operation::Transfer(Transfer { kind: TransferKind::Hold { .. }, .. }));
        let (mut kept, mut refusals) = (Taken::default(), Answers::default());
        for (origin, request) in origins.into_iter().zip(requests) {
            if request.operations().any(is_hold) {
                let waiting = self.echoes.conclude(origin, &request);
                if matches!(self.doubt, Some((Doubt::Lasting, _))) {
                    waiting.for_each(|origin| refusals.add(origin, Err(Refusal::Unavailable)));
                }
            } else {
                kept.extend([(origin, request)]);
            }
        }
        refusals.send(cx);
        kept
    }

    /// While small requests are about, each of them waits behind one large batch at most.
    fn has_room_for_large(&mut self, cx: &Context, lead: &Lead) -> bool {
        let shared = self.small_seen_at.is_some_and(|at| cx.now - at < cx.tuning.gossip_period());
        (!shared || !self.flights.iter().any(|flight| flight.large))
            && self.pace.has_room(cx, lead.head.blocks, lead.commit.blocks)
    }

    fn seek_expiries(&mut self, cx: &mut Context, lead: &Lead) {
        self.seek_from = self.seek_from.max(lead.start.blocks).max(lead.applied.blocks);
        let Expiries::NotBefore(at) = self.expiries else { return };
        let caught_up = lead.applied.blocks == self.seek_from;
        if caught_up
            && lead.books.glance().next_deadline.is_some_and(|deadline| deadline <= lead.time.earliest)
            && cx.due(at)
        {
            let (books, view, time) = (lead.books.clone(), self.view, lead.time.earliest);
            self.expiries = Expiries::Seeking;
            cx.run(Lane::Read, "seek expiries", move |_| Finished::Expiries(view, books.expiries(time)));
        }
    }
}

impl Queue {
    /// The oldest request if there is one, and as many more as keep the weight within a limit.
    fn take(&mut self, limit: usize) -> Taken {
        let (mut origins, mut requests, mut taken) = (Vec::new(), Vec::new(), 0);
        while let Some((origin, request, _)) =
            self.waiting.pop_front_if(|(_, request, _)| taken == 0 || taken + weight(request) <= limit)
        {
            taken += weight(&request);
            origins.push(origin);
            requests.push(request);
        }
        assert!(taken <= MAX_BATCH_WEIGHT);
        self.weight -= taken;
        (origins, requests)
    }
}
