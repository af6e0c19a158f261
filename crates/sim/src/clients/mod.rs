//! The background clients of a random run. They call any replica, miss replies, send duplicates,
//! and retry long after they were answered. [`Workload`] supplies the contents of their calls.

mod enquiries;
mod firm;
mod late_traffic;
mod limits;
mod loader;
mod messages;
mod operators;
mod rare_refusals;
mod scheme;
mod workload;

use std::collections::BTreeMap;
use std::time::Duration;

use mendlog_base::{Position, ReplicaId};
use mendlog_ledger::{Caller, Request};
use mendlog_replica::{Call, CallToken, Rejection, Reply};
use mendlog_state::{Found, Query};

use crate::{Clock, Fault, Response, Rng, World, micros, millis, seconds};
use firm::FirmTraffic;
pub(crate) use late_traffic::LateTraffic;
use limits::LimitChanges;
use loader::Loader;
use operators::Operators;
use rare_refusals::RareRefusals;
use scheme::SchemeTraffic;
use workload::Workload;

/// The clients start no new random call while this many calls are scheduled or in flight. Retries
/// and follow-up calls are not limited.
const MAX_OUTSTANDING: usize = 48;

/// All the background clients, with their scheduled and outstanding calls.
pub(crate) struct Clients {
    rng: Rng,
    workload: Workload,
    /// The mean time between new calls.
    gap: Duration,
    /// When the next new call is due, or `None` once the clients have been told to stop.
    next: Option<Duration>,
    /// Scheduled calls, by due time and sequence number. Each has the replica to call, or `None` to
    /// pick one at random.
    waiting: BTreeMap<(Duration, u64), (ClientTask, Option<ReplicaId>)>,
    in_flight: BTreeMap<CallToken, ClientTask>,
    answered: Vec<Request>,
    tasks: u64,
    /// The operator who changes limits, in the runs that have one.
    limits: Option<LimitChanges>,
    /// The operator and banks that send controls, close settlement cycles and return payments.
    /// `None` in runs without that traffic.
    scheme: Option<SchemeTraffic>,
    messages: Option<messages::Messages>,
    /// A simulated bank whose fixed series of calls provokes refusals that random calls seldom
    /// cause. It is present in the same runs as `scheme`.
    rare_refusals: Option<RareRefusals>,
    /// Two banks that pay each other with firm holds, in the runs that have them.
    firm: Option<FirmTraffic>,
    /// The operators who use the two-person rule, in the runs that have them.
    operators: Option<Operators>,
    /// The operator who loads an older history, in the runs that have one.
    loader: Option<Loader>,
}

/// A call, and what to do once it is answered.
#[derive(Clone)]
enum ClientTask {
    /// A write, which is retried until it is answered.
    Write(Request),
    /// A change of limits. It is retried until it is answered, and the next change is drawn only
    /// after that.
    Limits(Request),
    /// A call drawn by [`SchemeTraffic`]. If it is a write, it is retried until it is answered.
    Scheme(Call),
    /// A call made by [`RareRefusals`]. It is retried until it is answered.
    RareRefusal(Call),
    /// A call drawn by [`FirmTraffic`]. If it is a write, it is retried until it is answered.
    Firm(Call),
    /// A call drawn by [`Operators`]. If it is a write, it is retried until it is answered.
    Operators(Call),
    /// A call drawn by [`Loader`]. If the flag is set it has not been made yet, and the next is drawn when it is.
    Loader(Call, bool),
    /// A call that is made once, and not retried.
    Once(Call),
    /// A call by a client that follows the log, and has read it up to the given position. The call
    /// reads the next page, or waits for new entries.
    Feed(Call, Position),
}

impl Clients {
    pub(crate) fn draw(mut rng: Rng) -> Self {
        let mut clients = Self {
            workload: Workload::draw(rng.fork()),
            gap: millis(rng.of(&[25, 60, 60, 150])),
            next: Some(Duration::ZERO),
            waiting: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            answered: Vec::new(),
            tasks: 0,
            limits: None,
            scheme: None,
            messages: None,
            rare_refusals: None,
            firm: None,
            operators: None,
            loader: None,
            rng,
        };
        if clients.rng.one_in(2) {
            clients.plan(Duration::ZERO, Self::page_after(Position(0)));
        }
        clients
    }

    /// Adds an operator who keeps changing the banks' limits.
    pub(crate) fn change_limits(&mut self, rng: Rng) {
        let mut limits = LimitChanges::new(rng);
        self.plan(Duration::ZERO, ClientTask::Limits(limits.next_change()));
        self.limits = Some(limits);
    }

    /// Adds controls on accounts and banks, settlement cycles and returns.
    pub(crate) fn run_scheme(&mut self, rng: Rng) {
        self.scheme = Some(SchemeTraffic::new(rng));
        self.plan_next_of_scheme(Duration::ZERO);
    }

    /// Adds a bank that runs into the refusals that random calls seldom reach.
    pub(crate) fn provoke_rare_refusals(&mut self, rng: Rng) {
        self.rare_refusals = Some(RareRefusals::new(rng));
        self.plan_next_rare_refusal(Duration::ZERO);
    }

    /// Adds two banks that pay each other with firm holds, sign off, and return payments.
    pub(crate) fn make_firm_payments(&mut self, rng: Rng) {
        self.firm = Some(FirmTraffic::new(rng));
        self.plan_next_of_firm(Duration::ZERO);
    }

    /// Adds every kind of traffic at once, and operators who use the two-person rule.
    pub(crate) fn use_every_feature(&mut self, mut rng: Rng) {
        self.change_limits(rng.fork());
        self.run_scheme(rng.fork());
        self.provoke_rare_refusals(rng.fork());
        self.make_firm_payments(rng.fork());
        self.send_late_traffic(rng.fork());
        self.messages = Some(messages::Messages(rng.fork()));
        self.operators = Some(Operators::new(rng));
        // The rule would keep the other clients from opening their first accounts.
        self.plan_next_of_operators(millis(500));
    }

    /// Adds an operator who loads an older history. The ledger must be in its loading phase.
    pub(crate) fn load(&mut self, rng: Rng, now: Duration) {
        self.loader = Some(Loader::new(rng, Clock::TRUE.wall(now)));
        self.plan_next_of_loader(now);
    }

    /// Lets the banks refer to what has been loaded.
    pub(crate) fn note_opening(&mut self) {
        self.loader.iter_mut().for_each(|it| it.is_open = true);
    }

    /// Adds attachments, long references and notes, if `seed` is one of those that have them.
    pub(crate) fn maybe_send_messages(mut self, seed: u64) -> Self {
        self.messages = messages::Messages::of_seed(seed);
        self
    }

    fn write(&mut self) -> Request {
        let request = self.workload.write();
        match &mut self.messages {
            Some(messages) => messages.vary(request),
            None => request,
        }
    }

    /// Adds the traffic that tests the ID window.
    pub(crate) fn send_late_traffic(&mut self, rng: Rng) {
        let start = Clock::TRUE.wall(Duration::ZERO);
        self.workload.late_traffic = Some(LateTraffic::new(rng, start));
    }

    /// When the clients next need to act, if no response arrives before then.
    pub(crate) fn next_due(&self) -> Duration {
        self.waiting
            .keys()
            .next()
            .map(|&(time, _)| time)
            .into_iter()
            .chain(self.next)
            .min()
            .unwrap_or(Duration::MAX)
    }

    /// Stops starting new calls. Writes that have already started are still retried until they are
    /// answered.
    pub(crate) fn wind_down(&mut self) {
        self.next = None;
    }

    pub(crate) fn are_done(&self) -> bool {
        self.next.is_none() && self.waiting.is_empty() && self.in_flight.is_empty()
    }

    /// Schedules up to eight writes at random times within `over` of `now`, so that queues fill and
    /// a fault finds work in flight. They are sent to the replica `frontend`, or to random replicas
    /// if that is `None`.
    pub(crate) fn burst(&mut self, now: Duration, over: Duration, frontend: Option<ReplicaId>) {
        for _ in 0..self.rng.scale(1..=8) {
            if self.waiting.len() + self.in_flight.len() < MAX_OUTSTANDING {
                let time = now + self.rng.span(Duration::ZERO, over);
                let request = self.write();
                self.plan_at(time, ClientTask::Write(request), frontend);
            }
        }
    }

    /// Schedules a random read, to be sent to the replica `frontend` at `time`. `end` is roughly
    /// where the log ends, and bounds the positions that the read asks about.
    pub(crate) fn read_at(&mut self, time: Duration, frontend: ReplicaId, end: Position) {
        let (caller, query) = self.workload.read(end);
        self.plan_at(
            time,
            ClientTask::Once(Call::Read(caller, query)),
            Some(frontend),
        );
    }

    /// Schedules one request of the largest allowed size.
    pub(crate) fn send_largest(&mut self, time: Duration) {
        let request = self.workload.largest_write();
        self.plan(time, ClientTask::Write(request));
    }

    /// Handles the responses that have arrived, and makes the calls that are due.
    pub(crate) fn act(&mut self, world: &mut World) {
        let now = world.now();
        if let Some(late) = &mut self.workload.late_traffic {
            late.now = Clock::TRUE.wall(now);
        }
        let ours = world
            .responses
            .extract_if(.., |token, _| self.in_flight.contains_key(token));
        for (token, response) in ours.collect::<Vec<_>>() {
            let task = self.in_flight.remove(&token).expect("it is ours");
            self.on_response(world, task, response);
        }
        if self.next.is_some_and(|next| next <= now) {
            self.next = Some(now + self.rng.about(self.gap));
            if self.waiting.len() + self.in_flight.len() < MAX_OUTSTANDING {
                self.plan_new_call(world);
            }
        }
        while let Some(due) = self
            .waiting
            .first_entry()
            .filter(|first| first.key().0 <= now)
        {
            let (task, frontend) = due.remove();
            let call = match &task {
                ClientTask::Write(request) | ClientTask::Limits(request) => {
                    Call::Write(request.clone())
                }
                ClientTask::Once(call)
                | ClientTask::Scheme(call)
                | ClientTask::RareRefusal(call)
                | ClientTask::Firm(call)
                | ClientTask::Operators(call)
                | ClientTask::Loader(call, _)
                | ClientTask::Feed(call, _) => call.clone(),
            };
            if let ClientTask::Loader(_, true) = task {
                self.plan_next_of_loader(now);
            }
            let replica = frontend.unwrap_or(world.any_member(&mut self.rng));
            let token = world.call(replica, call);
            match world.responses.remove(&token) {
                Some(refused) => self.on_response(world, task, refused),
                None => drop(self.in_flight.insert(token, task)),
            }
        }
    }

    fn plan(&mut self, time: Duration, task: ClientTask) {
        self.plan_at(time, task, None);
    }

    fn plan_at(&mut self, time: Duration, task: ClientTask, frontend: Option<ReplicaId>) {
        self.tasks += 1;
        self.waiting.insert((time, self.tasks), (task, frontend));
    }

    fn plan_new_call(&mut self, world: &World) {
        let old = (!self.answered.is_empty())
            .then(|| self.answered[self.rng.below(self.answered.len())].clone());
        let task = match (self.rng.below(40), old) {
            (0..=2, Some(old)) => ClientTask::Write(old),
            (3, Some(old)) => ClientTask::Write(self.workload.conflicting_request(&old)),
            (4, _) if self.rng.one_in(4) => ClientTask::Once(Call::Scrub),
            (4, _) => ClientTask::Once(Call::StateHash),
            (5..=18, _) => self.read(world),
            _ => {
                let request = self.write();
                self.maybe_send_beside(world.now(), &request);
                ClientTask::Write(request)
            }
        };
        self.plan(world.now(), task);
    }

    /// Sometimes schedules a second, concurrent request with the same request ID as `request`:
    /// either an early retry, or a request with different contents.
    fn maybe_send_beside(&mut self, now: Duration, request: &Request) {
        let copy = match self.rng.below(30) {
            0..=3 => request.clone(),
            4 => self.workload.conflicting_request(request),
            _ => return,
        };
        let time = now + self.rng.span(micros(10), millis(200));
        self.plan(time, ClientTask::Write(copy));
    }

    fn read(&mut self, world: &World) -> ClientTask {
        let (caller, query) = self.workload.read(world.history.seen());
        ClientTask::Once(Call::Read(caller, query))
    }

    /// Schedules a read of the limits, and the next change to them, both for the time `later`. Once
    /// the clients are winding down, the change is instead made `now` and lifts the rate limits, so
    /// that every outstanding request can succeed.
    fn plan_next_limits(&mut self, now: Duration, later: Duration) {
        let Some(mut limits) = self.limits.take() else {
            return;
        };
        let (caller, query) = limits.read();
        self.plan(later, ClientTask::Once(Call::Read(caller, query)));
        if self.next.is_some() {
            self.plan(later, ClientTask::Limits(limits.next_change()));
            self.limits = Some(limits);
        } else {
            self.plan(now, ClientTask::Limits(limits.lift_rates()));
        }
    }

    fn plan_next_of_scheme(&mut self, now: Duration) {
        if let Some(scheme) = self.scheme.as_mut().filter(|_| self.next.is_some()) {
            let task = ClientTask::Scheme(scheme.next_call());
            self.plan(now + 2 * self.gap, task);
        }
    }

    fn plan_next_of_firm(&mut self, now: Duration) {
        if let Some(firm) = self.firm.as_mut().filter(|_| self.next.is_some()) {
            let task = ClientTask::Firm(firm.next_call(Clock::TRUE.wall(now)));
            self.plan(now + self.gap, task);
        }
    }

    fn plan_next_of_operators(&mut self, now: Duration) {
        let call = self.operators.as_mut().and_then(|it| match self.next {
            Some(_) => Some(it.next_call()),
            None => it.closing_call(),
        });
        if let Some(call) = call {
            self.plan(now + 2 * self.gap, ClientTask::Operators(call));
        }
    }

    fn plan_next_of_loader(&mut self, now: Duration) {
        if let Some(loader) = self.loader.as_mut().filter(|_| self.next.is_some()) {
            let task = ClientTask::Loader(loader.next_call(Clock::TRUE.wall(now)), true);
            let is_busy = self.waiting.len() + self.in_flight.len() > 2 * MAX_OUTSTANDING;
            let gap = if is_busy { seconds(2) } else { millis(40) };
            let time = now + self.rng.span(micros(10), gap * 2);
            self.plan(time, task);
        }
    }

    fn plan_next_rare_refusal(&mut self, now: Duration) {
        let bank = self.rare_refusals.as_mut().filter(|_| self.next.is_some());
        if let Some(call) = bank.and_then(RareRefusals::next_call) {
            self.plan(now, ClientTask::RareRefusal(call));
        }
    }

    fn page_after(after: Position) -> ClientTask {
        ClientTask::Feed(
            Call::Read(Caller::Operator, Query::Log { after, limit: 500 }),
            after,
        )
    }

    fn on_response(&mut self, world: &mut World, task: ClientTask, response: Response) {
        let now = world.now();
        let later = world.now() + self.rng.span(millis(20), seconds(1));
        match (&task, &response) {
            (ClientTask::Write(request), Ok(Reply::Written(receipt))) => {
                self.workload.enquiries.note_write(request, receipt)
            }
            (_, Ok(reply)) => self.workload.enquiries.note_reply(reply),
            (_, Err(_)) => {}
        }
        match (task, response) {
            (ClientTask::Write(_), Err(Rejection::NumberUsed | Rejection::HoldTooLong))
            | (ClientTask::Once(_), _) => {}
            (ClientTask::Write(request), Err(Rejection::LevelTooLow(_))) => assert!(
                request.operations().any(|it| it.as_transfer().is_none())
                    || request.has_annexes()
                    || request.message_bytes() > 0
                    || request.level() >= mendlog_base::Level::V6,
                "a payment was refused for the ledger's level"
            ),
            (task @ ClientTask::Write(_), Ok(_)) if self.rng.one_in(20) => {
                world.coverage.inject(Fault::LostReply);
                self.plan(later, task);
            }
            (ClientTask::Write(request), Ok(_)) => {
                self.answered.push(request);
                // Sometimes read straight after a write is acknowledged, since that is when a read
                // is most likely to be wrongly stale.
                if self.rng.one_in(5) {
                    let read = self.read(world);
                    self.plan(now, read);
                }
            }
            (ClientTask::Limits(_), Ok(_)) => self.plan_next_limits(now, later),
            (task @ (ClientTask::Write(_) | ClientTask::Limits(_)), Err(_)) => {
                self.plan(later, task)
            }
            (
                ClientTask::Scheme(Call::Write(_)),
                Err(Rejection::NumberUsed | Rejection::LevelTooLow(_)),
            ) => self.plan_next_of_scheme(now),
            (task @ ClientTask::Scheme(Call::Write(_)), Err(_)) => self.plan(later, task),
            (ClientTask::Scheme(_), response) => {
                if let (Some(scheme), Ok(reply)) = (&mut self.scheme, &response) {
                    scheme.observe(reply);
                }
                self.plan_next_of_scheme(now);
            }
            (
                task @ (ClientTask::Firm(Call::Write(_)) | ClientTask::Operators(Call::Write(_))),
                Err(rejection),
            ) if !matches!(rejection, Rejection::NumberUsed | Rejection::LevelTooLow(_)) => {
                self.plan(later, task)
            }
            (ClientTask::Firm(_), response) => {
                if let (Some(firm), Ok(reply)) = (&mut self.firm, &response) {
                    firm.observe(reply);
                }
                self.plan_next_of_firm(now);
            }
            (ClientTask::Operators(_), response) => {
                if let (Some(operators), Ok(reply)) = (&mut self.operators, &response) {
                    operators.observe(reply);
                }
                self.plan_next_of_operators(now);
            }
            (ClientTask::Loader(call, _), response) => {
                if (self.loader.as_mut()).is_some_and(|it| it.observe(&call, &response)) {
                    self.plan(later, ClientTask::Loader(call, false));
                }
            }
            (ClientTask::RareRefusal(_), Ok(reply)) => {
                if let Some(bank) = &mut self.rare_refusals {
                    bank.observe(&reply);
                }
                self.plan_next_rare_refusal(now);
            }
            (ClientTask::RareRefusal(_), Err(Rejection::LevelTooLow(_))) => {
                self.plan_next_rare_refusal(now)
            }
            (ClientTask::RareRefusal(_), Err(Rejection::NumberUsed)) => {}
            (task @ ClientTask::RareRefusal(_), Err(_)) => self.plan(later, task),
            (ClientTask::Feed(..), _) if self.next.is_none() => {}
            (ClientTask::Feed(_, after), Ok(Reply::Read(answer))) => match answer.found {
                Found::Log { through, .. } if through > after => {
                    self.plan(later, Self::page_after(through))
                }
                _ => self.plan(now, ClientTask::Feed(Call::Tail(Some(after)), after)),
            },
            (ClientTask::Feed(_, after), _) => self.plan(later, Self::page_after(after)),
        }
    }
}
