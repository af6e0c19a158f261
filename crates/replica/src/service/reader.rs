//! Looking things up in the books: clients' reads, and the original answers to their retries.
//! A look-up that meets damage waits for it to be mended, and is made again.
//!
//! All but light errands share the disk with the log, so when payments begin to feel them, each job is
//! followed by a rest. Their callers then wait, which is all that slows a flood down.

use std::collections::VecDeque;

use mendlog_base::Instant;
use mendlog_books::{Answer, Books, Query, Recall};
use mendlog_ledger::{Caller, Request};
use mendlog_store::{Address, BlockRef, Damage};

use super::{Answers, CallId, Door, Origin};
use crate::budget::Duty;
use crate::context::Context;
use crate::job::{Edition, Finished};
use crate::mend::Mender;
use crate::shelf::Shelf;
use crate::{Lane, Refusal, Reply};

/// The most items in a light errand. A job takes light ones until it has this many.
const LIGHT_ITEMS: usize = 64;
const PAGE_ITEMS: usize = 256;
/// The most items that may wait in each queue.
const WAITING_ITEMS: usize = 400_000;

pub(crate) enum Errand {
    Query(CallId, Caller, Query),
    Recall(Origin, Request),
    /// A `Recall` that gets this refusal if the request has never run.
    OverLimit(Origin, Request, Refusal),
}

/// Each kind waits in a queue of its own, so that a flood of one holds up no other.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Light,
    /// Such as a statement's usual hundred lines.
    Page,
    Heavy,
    /// Many transfers by their IDs. They lie anywhere, so each may take reads of its own.
    Search,
}

impl Kind {
    const ALL: [Self; 4] = [Self::Light, Self::Page, Self::Heavy, Self::Search];

    /// Jobs at once. A commit's trips to the disk may each have to wait for a read of every one.
    fn jobs(self, duty: &Duty) -> usize {
        match self {
            Self::Light => 6,
            Self::Page | Self::Heavy => 3,
            Self::Search => duty.share_of(3),
        }
    }
}

pub(crate) struct Looked {
    kind: Kind,
    began: Instant,
    results: Vec<(Waiting, Result<Finding, Damage>)>,
}

enum Finding {
    Answer(Answer),
    Recall(Recall),
}

struct Waiting {
    errand: Errand,
    /// By then its caller has been refused.
    until: Instant,
}

#[derive(Default)]
pub(crate) struct Reader {
    queues: [Queue; Kind::ALL.len()],
    blocked: Vec<(BlockRef, Waiting)>,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Waiting>,
    items: usize,
    jobs: usize,
    /// When the rests end. Until then each takes the place of a job.
    rests: Vec<Instant>,
}

impl Errand {
    fn items(&self) -> usize {
        match self {
            Self::Query(_, _, query) => query.items(),
            Self::Recall(_, request) | Self::OverLimit(_, request, _) => request.count(),
        }
    }

    fn kind(&self) -> Kind {
        match self {
            _ if self.items() <= LIGHT_ITEMS => Kind::Light,
            _ if self.items() <= PAGE_ITEMS => Kind::Page,
            Self::Query(_, _, Query::Transfers(_) | Query::TransfersFrom(..)) => Kind::Search,
            _ => Kind::Heavy,
        }
    }

    fn run(&self, books: &Books) -> Result<Finding, Damage> {
        match self {
            Self::Query(_, caller, query) => books.query(*caller, query).map(Finding::Answer),
            Self::Recall(_, request) | Self::OverLimit(_, request, _) => {
                books.recall(request).map(Finding::Recall)
            }
        }
    }

    fn conclude(
        self,
        cx: &mut Context,
        finding: Result<Finding, Refusal>,
        door: &mut Door,
        answers: &mut Answers,
    ) {
        match (self, finding) {
            (Self::Query(call, ..), Ok(Finding::Answer(answer))) => {
                door.answer(cx, call, Ok(Reply::Read(answer)))
            }
            (Self::OverLimit(origin, _, refusal), Ok(Finding::Recall(Recall::NeverRan))) => {
                answers.add(origin, Err(refusal))
            }
            (Self::OverLimit(origin, request, _), finding) => {
                Self::Recall(origin, request).conclude(cx, finding, door, answers)
            }
            (Self::Query(call, ..), Err(refusal)) => door.answer(cx, call, Err(refusal)),
            (Self::Recall(origin, _), Ok(Finding::Recall(Recall::Same(receipt)))) => {
                answers.add(origin, Ok(receipt))
            }
            (Self::Recall(origin, _), Ok(Finding::Recall(Recall::OtherContents))) => {
                answers.add(origin, Err(Refusal::NumberUsed))
            }
            // The books have been opened afresh, and have not come as far as the original again.
            (Self::Recall(origin, _), Ok(Finding::Recall(Recall::NeverRan))) => {
                answers.add(origin, Err(Refusal::Unavailable))
            }
            (Self::Recall(origin, _), Err(refusal)) => answers.add(origin, Err(refusal)),
            _ => unreachable!("an errand finds its own kind of thing"),
        }
    }

    fn refuse(self, cx: &mut Context, refusal: Refusal, door: &mut Door) {
        let mut answers = Answers::default();
        self.conclude(cx, Err(refusal), door, &mut answers);
        answers.send(cx);
    }
}

impl Reader {
    pub fn send_on(&mut self, cx: &mut Context, door: &mut Door, errand: Errand) {
        let queue = &mut self.queues[errand.kind() as usize];
        if queue.items > WAITING_ITEMS {
            return errand.refuse(cx, Refusal::Overloaded, door);
        }
        queue.push(Waiting { errand, until: cx.now + cx.tuning.patience });
    }

    /// The books are being opened afresh, and will at first be too old for any errand that is waiting.
    pub fn abandon(&mut self, cx: &mut Context, door: &mut Door) {
        let mut all: Vec<Waiting> = self.blocked.drain(..).map(|(_, waiting)| waiting).collect();
        for queue in &mut self.queues {
            all.extend(std::iter::from_fn(|| queue.pop()));
        }
        all.into_iter().for_each(|waiting| waiting.errand.refuse(cx, Refusal::Unavailable, door));
    }

    pub fn poll(
        &mut self,
        cx: &mut Context,
        books: &Books,
        edition: Edition,
        mender: &Mender,
        door: &mut Door,
        duty: &Duty,
    ) {
        let is_lost = |block: &BlockRef| matches!(block.address, Address::Log(_)) && mender.is_lost(block);
        let now = cx.now;
        let over = |(block, waiting): &mut (BlockRef, Waiting)| {
            !mender.wants(block) || is_lost(block) || now >= waiting.until
        };
        for (block, waiting) in self.blocked.extract_if(.., over) {
            if is_lost(&block) {
                waiting.errand.refuse(cx, Refusal::DataLoss, door);
            } else {
                self.queues[waiting.errand.kind() as usize].push(waiting);
            }
        }
        for (queue, kind) in self.queues.iter_mut().zip(Kind::ALL) {
            // A search can take seconds. If each were begun just before its deadline, none would end in time.
            while kind == Kind::Search
                && let Some(waiting) = queue.pop_if_due_by(now + cx.tuning.patience / 2)
            {
                waiting.errand.refuse(cx, Refusal::Overloaded, door);
            }
            queue.rests.retain(|&until| !cx.due(until));
            let limit = kind.jobs(duty).saturating_sub(queue.rests.len());
            while queue.jobs < limit && !queue.waiting.is_empty() {
                let (errands, books) = (
                    queue.take(cx.now, queue.items.div_ceil(limit - queue.jobs).min(LIGHT_ITEMS)),
                    books.clone(),
                );
                queue.jobs += 1;
                cx.run(Lane::Read, "look up", move |_| {
                    let run = |waiting: Waiting| {
                        let result = waiting.errand.run(&books);
                        (waiting, result)
                    };
                    Finished::Looked(
                        edition,
                        Looked { kind, began: now, results: errands.into_iter().map(run).collect() },
                    )
                });
            }
        }
    }

    /// `shelf` is `None` if these were looked up in books that have since been put away.
    pub fn on_looked(
        &mut self,
        cx: &mut Context,
        looked: Looked,
        shelf: Option<&Shelf>,
        mender: &mut Mender,
        door: &mut Door,
        duty: &mut Duty,
    ) {
        let queue = &mut self.queues[looked.kind as usize];
        queue.jobs -= 1;
        if looked.kind != Kind::Light {
            let items = looked.results.iter().map(|(waiting, _)| waiting.errand.items()).sum();
            queue.rests.push(cx.now + duty.rest_after(cx.now - looked.began, items));
        }
        let mut answers = Answers::default();
        for (waiting, result) in looked.results {
            match (result, shelf) {
                (_, None) => waiting.errand.conclude(cx, Err(Refusal::Unavailable), door, &mut answers),
                (Ok(finding), _) => waiting.errand.conclude(cx, Ok(finding), door, &mut answers),
                (Err(damage), Some(shelf)) => {
                    shelf.report(cx, mender, damage);
                    self.blocked.push((damage.block, waiting));
                }
            }
        }
        answers.send(cx);
    }
}

impl Queue {
    fn push(&mut self, waiting: Waiting) {
        self.items += waiting.errand.items();
        self.waiting.push_back(waiting);
    }

    fn pop(&mut self) -> Option<Waiting> {
        self.waiting.pop_front().inspect(|waiting| self.items -= waiting.errand.items())
    }

    fn pop_if_due_by(&mut self, time: Instant) -> Option<Waiting> {
        if self.waiting.front()?.until <= time { self.pop() } else { None }
    }

    /// The oldest errands that anyone still waits for, until there are at least so many items.
    fn take(&mut self, now: Instant, items: usize) -> Vec<Waiting> {
        let (mut errands, mut taken) = (Vec::new(), 0);
        while taken < items.max(1)
            && let Some(waiting) = self.pop()
        {
            if now < waiting.until {
                taken += waiting.errand.items();
                errands.push(waiting);
            }
        }
        errands
    }
}
