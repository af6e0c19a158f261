//! Clients that call any replica, lose replies, grow impatient, and retry long after they were answered.

use std::collections::BTreeMap;
use std::time::Duration;

use mendlog_base::{Position, ReplicaId};
use mendlog_books::{Found, Query};
use mendlog_ledger::{Caller, Request};
use mendlog_replica::{Call, Refusal, Reply, Ticket};

use super::limits::LimitChanges;
use super::workload::Workload;
use crate::{Dice, Fault, Response, World, micros, millis, seconds};

/// With this many calls unanswered, clients think of no new ones.
const CROWD: usize = 48;

pub(crate) struct Clients {
    dice: Dice,
    workload: Workload,
    /// The mean time between new calls.
    gap: Duration,
    /// When the next new call is due, unless they have been told to stop.
    next: Option<Duration>,
    /// Calls that are to be made, by when, and of which replica if it matters.
    waiting: BTreeMap<(Duration, u64), (Errand, Option<ReplicaId>)>,
    in_flight: BTreeMap<Ticket, Errand>,
    answered: Vec<Request>,
    errands: u64,
    /// Unless the limits keep their defaults in this run.
    limits: Option<LimitChanges>,
}

#[derive(Clone)]
enum Errand {
    /// Sent until it is answered.
    Write(Request),
    /// A change of limits. It is sent until it is answered, and only then is the next one made.
    Limits(Request),
    /// Sent once.
    Once(Call),
    /// The consumer of the feed: it reads a page, or waits for there to be one.
    Feed(Call, Position),
}

impl Clients {
    pub(super) fn draw(mut dice: Dice) -> Self {
        let mut clients = Self {
            workload: Workload::draw(dice.fork()),
            gap: millis(dice.of(&[25, 60, 60, 150])),
            next: Some(Duration::ZERO),
            waiting: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            answered: Vec::new(),
            errands: 0,
            limits: None,
            dice,
        };
        if clients.dice.one_in(2) {
            clients.plan(Duration::ZERO, Self::page_after(Position(0)));
        }
        clients
    }

    /// Adds an operator who keeps changing the banks' limits.
    pub(super) fn change_limits(&mut self, dice: Dice) {
        let mut limits = LimitChanges::new(dice);
        self.plan(Duration::ZERO, Errand::Limits(limits.next_change()));
        self.limits = Some(limits);
    }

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

    /// They finish what they have begun, and begin nothing.
    pub(super) fn wind_down(&mut self) {
        self.next = None;
    }

    pub(super) fn are_done(&self) -> bool {
        self.next.is_none() && self.waiting.is_empty() && self.in_flight.is_empty()
    }

    /// Several writes close together, so that queues fill and a fault finds something in flight.
    pub(super) fn rush(&mut self, now: Duration, over: Duration, door: Option<ReplicaId>) {
        for _ in 0..self.dice.scale(1..=8) {
            if self.waiting.len() + self.in_flight.len() < CROWD {
                let (time, request) = (now + self.dice.span(Duration::ZERO, over), self.workload.write());
                self.plan_at(time, Errand::Write(request), door);
            }
        }
    }

    /// A read of one replica at one moment.
    pub(super) fn look(&mut self, time: Duration, door: ReplicaId, end: Position) {
        let (caller, query) = self.workload.read(end);
        self.plan_at(time, Errand::Once(Call::Read(caller, query)), Some(door));
    }

    pub(super) fn send_largest(&mut self, time: Duration) {
        let request = self.workload.largest_write();
        self.plan(time, Errand::Write(request));
    }

    pub(crate) fn act(&mut self, world: &mut World) {
        let now = world.now();
        let ours = world.responses.extract_if(.., |ticket, _| self.in_flight.contains_key(ticket));
        for (ticket, response) in ours.collect::<Vec<_>>() {
            let errand = self.in_flight.remove(&ticket).expect("it is ours");
            self.hear(world, errand, response);
        }
        if self.next.is_some_and(|next| next <= now) {
            self.next = Some(now + self.dice.about(self.gap));
            if self.waiting.len() + self.in_flight.len() < CROWD {
                self.think(world);
            }
        }
        while let Some(due) = self.waiting.first_entry().filter(|first| first.key().0 <= now) {
            let (errand, door) = due.remove();
            let call = match &errand {
                Errand::Write(request) | Errand::Limits(request) => Call::Write(request.clone()),
                Errand::Once(call) | Errand::Feed(call, _) => call.clone(),
            };
            let replica = door.unwrap_or(ReplicaId(self.dice.below(world.machines.len()) as u8));
            let ticket = world.call(replica, call);
            match world.responses.remove(&ticket) {
                Some(refused) => self.hear(world, errand, refused),
                None => drop(self.in_flight.insert(ticket, errand)),
            }
        }
    }

    fn plan(&mut self, time: Duration, errand: Errand) {
        self.plan_at(time, errand, None);
    }

    fn plan_at(&mut self, time: Duration, errand: Errand, door: Option<ReplicaId>) {
        self.errands += 1;
        self.waiting.insert((time, self.errands), (errand, door));
    }

    fn think(&mut self, world: &World) {
        let old =
            (!self.answered.is_empty()).then(|| self.answered[self.dice.below(self.answered.len())].clone());
        let errand = match (self.dice.below(40), old) {
            (0..=2, Some(old)) => Errand::Write(old),
            (3, Some(old)) => Errand::Write(self.workload.impostor(&old)),
            (4, _) if self.dice.one_in(4) => Errand::Once(Call::Scrub),
            (4, _) => Errand::Once(Call::StateHash),
            (5..=18, _) => self.read(world),
            _ => {
                let request = self.workload.write();
                self.maybe_send_beside(world.now(), &request);
                Errand::Write(request)
            }
        };
        self.plan(world.now(), errand);
    }

    /// An impatient client's second copy, or a confused one's other request under the same number.
    fn maybe_send_beside(&mut self, now: Duration, request: &Request) {
        let twin = match self.dice.below(30) {
            0..=3 => request.clone(),
            4 => self.workload.impostor(request),
            _ => return,
        };
        let time = now + self.dice.span(micros(10), millis(200));
        self.plan(time, Errand::Write(twin));
    }

    fn read(&mut self, world: &World) -> Errand {
        let (caller, query) = self.workload.read(world.history.seen());
        Errand::Once(Call::Read(caller, query))
    }

    /// The last change lifts the rate limits, so that every request can get through in the end.
    fn plan_next_limits(&mut self, now: Duration, later: Duration) {
        let Some(mut limits) = self.limits.take() else { return };
        let (caller, query) = limits.read();
        self.plan(later, Errand::Once(Call::Read(caller, query)));
        if self.next.is_some() {
            self.plan(later, Errand::Limits(limits.next_change()));
            self.limits = Some(limits);
        } else {
            self.plan(now, Errand::Limits(limits.lift_rates()));
        }
    }

    fn page_after(after: Position) -> Errand {
        Errand::Feed(Call::Read(Caller::Operator, Query::Log { after, limit: 500 }), after)
    }

    fn hear(&mut self, world: &mut World, errand: Errand, response: Response) {
        let (now, later) = (world.now(), world.now() + self.dice.span(millis(20), seconds(1)));
        match (errand, response) {
            (Errand::Write(_), Err(Refusal::NumberUsed)) | (Errand::Once(_), _) => {}
            (errand @ Errand::Write(_), Ok(_)) if self.dice.one_in(20) => {
                world.tally.inject(Fault::LostReply);
                self.plan(later, errand);
            }
            (Errand::Write(request), Ok(_)) => {
                self.answered.push(request);
                // A read straight after an acknowledgment is the one most likely to be stale.
                if self.dice.one_in(5) {
                    let read = self.read(world);
                    self.plan(now, read);
                }
            }
            (Errand::Limits(_), Ok(_)) => self.plan_next_limits(now, later),
            (errand @ (Errand::Write(_) | Errand::Limits(_)), Err(_)) => self.plan(later, errand),
            (Errand::Feed(..), _) if self.next.is_none() => {}
            (Errand::Feed(_, after), Ok(Reply::Read(answer))) => match answer.found {
                Found::Log { through, .. } if through > after => self.plan(later, Self::page_after(through)),
                _ => self.plan(now, Errand::Feed(Call::Tail(Some(after)), after)),
            },
            (Errand::Feed(_, after), _) => self.plan(later, Self::page_after(after)),
        }
    }
}
