//! Weighted fair queueing between banks, measured in items (transfers, or the IDs and lines of a
//! read).
//!
//! The primary orders writes with one of these queues, and every replica has one for each kind of
//! read.
//!
//! The queue follows Demers, Keshav and Shenker (1989). It keeps a *virtual time*: the number of
//! items that each busy bank would have been served so far by an ideal server, which serves all
//! banks at once at equal rates. Each bank's next request is tagged with the virtual time at which
//! the ideal server would finish it, and the request with the lowest tag leaves first. This has
//! three consequences:
//!
//! - Banks with a backlog get equal numbers of items, however they divide them into requests.
//! - A small request from a bank with no backlog has a low tag, so it goes first.
//! - Virtual time keeps advancing, so new requests get ever higher tags, and a large request cannot
//!   starve.
//!
//! Within one bank, small requests overtake a large request until their total size equals its size.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::time::Duration;

use mendlog_base::Instant;
use mendlog_ledger::{Caller, ClientId, Request};

use crate::QueueStatus;

/// The most items in a small request.
pub(super) const SMALL_ITEMS: usize = 256;

/// How many times per `max_delay` the queue may be scanned for overdue requests. Scans are limited
/// because each one visits every bank.
const SCANS_PER_DELAY: u32 = 32;

/// The party that is given one share of the throughput: a bank, or one of the operator's clients.
///
/// The operator's clients get separate shares because with `--insecure` every caller is the
/// operator, and only client IDs tell the senders apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Tenant(u64);

impl Tenant {
    /// The bit that marks a tenant as one of the operator's clients. It cannot collide with a
    /// bank's number, which has 32 bits.
    const OPERATOR: u64 = 1 << 63;

    /// The tenant that a write is charged to: its bank, or its client if the operator sent it.
    pub fn of(request: &Request) -> Self {
        Self::new(request.id().caller, request.id().client)
    }

    /// The tenant that a read is charged to. Reads have no client ID, so all of the operator's
    /// reads share one tenant.
    pub fn of_reader(caller: Caller) -> Self {
        Self::new(caller, ClientId(0))
    }

    fn new(caller: Caller, ClientId(client): ClientId) -> Self {
        match caller {
            Caller::Bank(bank) => Self(bank.0.into()),
            Caller::Operator => Self(Self::OPERATOR | (client ^ (client >> 64)) as u64),
        }
    }
}

/// The two classes of request. Small requests have their own room in the admission limit and the
/// replication window, so that a single payment never waits for a bulk request to finish.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Size {
    Small,
    Large,
}

impl Size {
    /// The class of a request that has this many `items`.
    pub fn of(items: usize) -> Self {
        if items <= SMALL_ITEMS {
            Self::Small
        } else {
            Self::Large
        }
    }
}

/// A queue of requests that is served fairly between tenants.
pub(crate) struct FairQueue<T> {
    /// The newest requests, not yet sorted by tenant into `flows`. They are sorted only when a
    /// caller asks which request is next. That is rare, because usually all the waiting requests
    /// are [drained](Self::drain) together, in any order.
    unsorted: Vec<Waiting<T>>,
    flows: BTreeMap<Tenant, Flow<T>>,
    /// The tenants that have requests waiting, ordered by the virtual time at which each tenant's
    /// next request would finish.
    turns: BTreeSet<(u64, Tenant)>,
    clock: VirtualClock,
    items: usize,
    /// A lower bound on the arrival time of every request in the queue.
    oldest: Instant,
    scanned_at: Instant,
    delay: PeakDelay,
}

struct Waiting<T> {
    request: T,
    tenant: Tenant,
    /// The request's size in items. It is at least 1.
    items: usize,
    since: Instant,
}

/// One tenant's waiting requests, of which there is at least one.
struct Flow<T> {
    small: VecDeque<Waiting<T>>,
    large: VecDeque<Waiting<T>>,
    /// The total number of items in `small` and `large`.
    items: usize,
    /// The virtual time at which the ideal fair server would start to serve this tenant's next
    /// request.
    start: u64,
    /// How many items of small requests have been served ahead of the first large request.
    overtaken: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self {
            unsorted: Vec::new(),
            flows: BTreeMap::new(),
            turns: BTreeSet::new(),
            clock: VirtualClock::default(),
            items: 0,
            oldest: Instant(0),
            scanned_at: Instant(0),
            delay: PeakDelay::default(),
        }
    }
}

impl<T> FairQueue<T> {
    /// Whether no request is waiting.
    pub fn is_empty(&self) -> bool {
        self.items == 0
    }

    /// The total number of items in the waiting requests.
    pub fn items(&self) -> usize {
        self.items
    }

    /// The queue's depth and recent delay, for metrics.
    pub fn status(&self, now: Instant) -> QueueStatus {
        QueueStatus {
            items: self.items as u64,
            delay: self.delay.get(now),
        }
    }

    /// Adds a tenant's `request`, whose size is `items`.
    pub fn push(&mut self, now: Instant, tenant: Tenant, items: usize, request: T) {
        if self.is_empty() {
            self.oldest = now;
        }
        let items = items.max(1);
        self.items += items;
        self.unsorted.push(Waiting {
            request,
            tenant,
            items,
            since: now,
        });
    }

    /// The request whose turn is next.
    pub fn peek(&mut self) -> Option<&T> {
        self.peek_among(|_, _| true)
    }

    /// Like [`peek`](Self::peek), but skips the tenants for which `is_eligible` returns false.
    /// It is also given the size of the tenant's next request.
    pub fn peek_among(&mut self, is_eligible: impl Fn(Tenant, Size) -> bool) -> Option<&T> {
        let (_, tenant) = self.next_turn(is_eligible)?;
        self.flows[&tenant].next().map(|waiting| &waiting.request)
    }

    /// How many items are waiting from the tenant whose turn is next, in all of its requests.
    pub fn next_backlog(&mut self) -> usize {
        self.sort();
        let next = self.turns.first();
        next.map_or(0, |(_, tenant)| self.flows[tenant].items)
    }

    /// How many small requests a tenant has waiting, and when the oldest arrived.
    pub fn small_backlog(&mut self, tenant: Tenant) -> Option<(usize, Instant)> {
        self.sort();
        let small = &self.flows.get(&tenant)?.small;
        Some((small.len(), small.front()?.since))
    }

    /// Takes the request whose turn is next, if `wanted` returns true for it.
    pub fn pop_if(&mut self, now: Instant, wanted: impl FnOnce(&T) -> bool) -> Option<T> {
        self.pop_among(now, |_, _| true, wanted)
    }

    /// Like [`pop_if`](Self::pop_if), but skips the tenants for which `is_eligible` returns false.
    /// A skipped tenant keeps its place in the order.
    pub fn pop_among(
        &mut self,
        now: Instant,
        is_eligible: impl Fn(Tenant, Size) -> bool,
        wanted: impl FnOnce(&T) -> bool,
    ) -> Option<T> {
        let (tag, tenant) = self.next_turn(is_eligible)?;
        let flow = self.flows.get_mut(&tenant)?;
        if !wanted(&flow.next()?.request) {
            return None;
        }
        self.turns.remove(&(tag, tenant));
        let waiting = flow.pop()?;
        self.schedule(tenant);
        self.clock.advance(waiting.items);
        Some(self.leave(now, waiting))
    }

    /// Takes every request, in no particular order between tenants.
    pub fn drain(&mut self, now: Instant) -> impl Iterator<Item = T> + use<T> {
        self.turns.clear();
        let mut all: Vec<_> = std::mem::take(&mut self.flows)
            .into_values()
            .flat_map(|it| it.small.into_iter().chain(it.large))
            .collect();
        all.append(&mut self.unsorted);
        if let Some(oldest) = all.iter().map(|waiting| waiting.since).min() {
            self.delay.observe(now, now - oldest);
        }
        self.items = 0;
        self.clock.reset();
        all.into_iter().map(|waiting| waiting.request)
    }

    /// The earliest time at which [`shed`](Self::shed) may find an overdue request.
    pub fn shed_at(&self, max_delay: Duration) -> Option<Instant> {
        let at = (self.oldest + max_delay).max(self.scanned_at + max_delay / SCANS_PER_DELAY);
        (!self.is_empty()).then_some(at)
    }

    /// Removes and returns the requests that have waited for at least `max_delay`. It returns
    /// nothing before [`shed_at`](Self::shed_at), which limits how often the queue is scanned.
    pub fn shed(&mut self, now: Instant, max_delay: Duration) -> Vec<T> {
        if self.shed_at(max_delay).is_none_or(|at| now < at) {
            return Vec::new();
        }
        self.sort();
        self.scanned_at = now;
        self.oldest = now;
        let mut overdue = Vec::new();
        for (_, tenant) in std::mem::take(&mut self.turns) {
            let flow = self
                .flows
                .get_mut(&tenant)
                .expect("each turn belongs to a flow");
            for queue in [&mut flow.small, &mut flow.large] {
                while let Some(waiting) =
                    queue.pop_front_if(|waiting| now - waiting.since >= max_delay)
                {
                    self.clock.refund(tenant, waiting.items);
                    flow.items -= waiting.items;
                    overdue.push(waiting);
                }
                self.oldest = queue
                    .front()
                    .map_or(self.oldest, |waiting| waiting.since.min(self.oldest));
            }
            self.schedule(tenant);
        }
        overdue
            .into_iter()
            .map(|waiting| self.leave(now, waiting))
            .collect()
    }

    /// The eligible tenant whose next request has the lowest tag, and that tag.
    fn next_turn(&mut self, is_eligible: impl Fn(Tenant, Size) -> bool) -> Option<(u64, Tenant)> {
        self.sort();
        let mut turns = self.turns.iter().copied();
        turns.find(|&(_, tenant)| {
            let next = self.flows[&tenant].next();
            next.is_some_and(|next| is_eligible(tenant, Size::of(next.items)))
        })
    }

    /// Moves the newest requests into their tenants' flows.
    fn sort(&mut self) {
        for waiting in self.unsorted.drain(..) {
            let tenant = waiting.tenant;
            let start = self.clock.charge(tenant, waiting.items);
            let flow = self.flows.entry(tenant).or_insert_with(|| Flow::new(start));
            let before = flow.tag();
            flow.push(waiting);
            if flow.tag() != before {
                before.map(|tag| self.turns.remove(&(tag, tenant)));
                self.turns.extend(flow.tag().map(|tag| (tag, tenant)));
            }
        }
    }

    /// Puts a tenant's next request in the turn order, or removes the tenant's flow if it has no
    /// requests left.
    fn schedule(&mut self, tenant: Tenant) {
        match self.flows[&tenant].tag() {
            Some(tag) => drop(self.turns.insert((tag, tenant))),
            None => drop(self.flows.remove(&tenant)),
        }
    }

    /// Accounts for a request that has been taken from its flow.
    fn leave(&mut self, now: Instant, waiting: Waiting<T>) -> T {
        self.items -= waiting.items;
        self.delay.observe(now, now - waiting.since);
        if self.is_empty() {
            self.clock.reset();
        }
        waiting.request
    }
}

impl<T> Flow<T> {
    fn new(start: u64) -> Self {
        Self {
            small: VecDeque::new(),
            large: VecDeque::new(),
            items: 0,
            start,
            overtaken: 0,
        }
    }

    fn push(&mut self, waiting: Waiting<T>) {
        self.items += waiting.items;
        match Size::of(waiting.items) {
            Size::Small => self.small.push_back(waiting),
            Size::Large => self.large.push_back(waiting),
        }
    }

    /// Whether the first large request goes next, because no small request is waiting or enough
    /// small ones have already overtaken it.
    fn is_large_next(&self) -> bool {
        self.large
            .front()
            .is_some_and(|large| self.small.is_empty() || self.overtaken >= large.items)
    }

    fn next(&self) -> Option<&Waiting<T>> {
        if self.is_large_next() {
            self.large.front()
        } else {
            self.small.front()
        }
    }

    /// The virtual time at which the next request would finish.
    fn tag(&self) -> Option<u64> {
        Some(self.start + self.next()?.items as u64)
    }

    fn pop(&mut self) -> Option<Waiting<T>> {
        let is_large = self.is_large_next();
        let waiting = if is_large {
            self.large.pop_front()
        } else {
            self.small.pop_front()
        }?;
        self.items -= waiting.items;
        self.start += waiting.items as u64;
        self.overtaken = if is_large || self.large.is_empty() {
            0
        } else {
            self.overtaken + waiting.items
        };
        Some(waiting)
    }
}

/// The ideal server of fair queueing, which serves all busy tenants at once and at equal rates. Its
/// progress defines the virtual time.
#[derive(Default)]
struct VirtualClock {
    now: u64,
    /// Items that have been served but not yet added to the virtual time. One unit of virtual time
    /// is one item for each busy tenant, and this is the remainder of that division.
    remainder: u64,
    /// The tenants whose requests the ideal server has yet to finish, each with the virtual time at
    /// which it will finish them.
    busy: BTreeMap<Tenant, u64>,
    /// A heap with one entry for each busy tenant, keyed by a lower bound on the virtual time at
    /// which it becomes idle.
    idle_order: BinaryHeap<Reverse<(u64, Tenant)>>,
}

impl VirtualClock {
    /// Charges a new request, and returns the virtual time at which the ideal server will start it.
    fn charge(&mut self, tenant: Tenant, items: usize) -> u64 {
        let finish = match self.busy.entry(tenant) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                self.idle_order
                    .push(Reverse((self.now + items as u64, tenant)));
                entry.insert(self.now)
            }
        };
        let start = self.now.max(*finish);
        *finish = start + items as u64;
        start
    }

    /// Advances the virtual time by dividing `items` served items among the busy tenants.
    fn advance(&mut self, items: usize) {
        self.remainder += items as u64;
        while let Some(&Reverse((at, tenant))) = self.idle_order.peek() {
            let tenants = self.busy.len() as u64;
            let step = at.saturating_sub(self.now).min(self.remainder / tenants);
            self.now += step;
            self.remainder -= step * tenants;
            if self.now < at {
                return;
            }
            self.idle_order.pop();
            match self.busy[&tenant] {
                finish if finish > self.now => self.idle_order.push(Reverse((finish, tenant))),
                _ => drop(self.busy.remove(&tenant)),
            }
        }
        self.remainder = 0;
    }

    /// Gives a tenant back the virtual time that was charged for a request that will not be served.
    /// Otherwise a bank whose requests had been rejected for a while would stay at the back of the
    /// queue long after it had slowed down.
    fn refund(&mut self, tenant: Tenant, items: usize) {
        if let Some(finish) = self.busy.get_mut(&tenant) {
            *finish = finish.saturating_sub(items as u64);
        }
    }

    /// Forgets all tenants. Call it when the queue is empty, since no tenant is then ahead of
    /// another.
    fn reset(&mut self) {
        self.busy.clear();
        self.idle_order.clear();
        self.remainder = 0;
    }
}

/// The longest wait in a queue during the last second or two.
#[derive(Default)]
pub struct PeakDelay {
    /// The number of the second, on the monotonic clock, that `longest[0]` covers. `longest[1]`
    /// covers the second before.
    second: u64,
    longest: [Duration; 2],
}

impl PeakDelay {
    /// Counts a wait that has just ended. `now` must never go back.
    pub fn observe(&mut self, now: Instant, waited: Duration) {
        self.longest = self.as_of(now);
        self.second = Self::second_of(now);
        self.longest[0] = self.longest[0].max(waited);
    }

    /// The longest wait that ended in this second or the one before.
    pub fn get(&self, now: Instant) -> Duration {
        let [current, previous] = self.as_of(now);
        current.max(previous)
    }

    fn as_of(&self, now: Instant) -> [Duration; 2] {
        match Self::second_of(now) - self.second {
            0 => self.longest,
            1 => [Duration::ZERO, self.longest[0]],
            _ => [Duration::ZERO; 2],
        }
    }

    fn second_of(now: Instant) -> u64 {
        (now - Instant(0)).as_secs()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Instant = Instant(0);
    const MAX_DELAY: Duration = Duration::from_secs(1);

    /// A queue in which each request is a pair of its bank and its size.
    type Queue = FairQueue<(u64, usize)>;

    fn push(queue: &mut Queue, bank: u64, items: usize) {
        queue.push(START, Tenant(bank), items, (bank, items));
    }

    fn pop(queue: &mut Queue) -> (u64, usize) {
        queue.pop_if(START, |_| true).unwrap()
    }

    /// Takes requests from the queue until a million items have been served, and replaces each with
    /// an identical one. Returns the percentage of the items that went to each pair of bank and
    /// request size.
    fn shares(queue: &mut Queue) -> BTreeMap<(u64, usize), usize> {
        let mut served = BTreeMap::<_, usize>::new();
        let mut total = 0;
        while total < 1_000_000 {
            let (bank, items) = pop(queue);
            *served.entry((bank, items)).or_default() += items;
            total += items;
            push(queue, bank, items);
        }
        served
            .into_iter()
            .map(|(kind, items)| (kind, (100 * items + total / 2) / total))
            .collect()
    }

    #[test]
    fn banks_with_backlogs_get_equal_shares_whatever_their_sizes_and_numbers_of_requests() {
        let mut queue = Queue::default();
        for (bank, items, requests) in [(1, 1, 2), (2, 256, 500), (3, 1000, 2), (4, 5000, 40)] {
            (0..requests).for_each(|_| push(&mut queue, bank, items));
        }
        assert_eq!(
            shares(&mut queue).into_values().collect::<Vec<_>>(),
            [25; 4]
        );
    }

    #[test]
    fn a_bank_that_sends_both_sizes_gets_one_share_and_neither_size_starves() {
        let mut queue = Queue::default();
        for (bank, items) in [(1, 10), (1, 1000), (2, 1000)] {
            (0..20).for_each(|_| push(&mut queue, bank, items));
        }
        let shares = shares(&mut queue);
        assert!((49..=51).contains(&shares[&(2, 1000)]), "{shares:?}");
        assert!(
            shares[&(1, 10)] >= 20 && shares[&(1, 1000)] >= 20,
            "{shares:?}"
        );
    }

    #[test]
    fn the_next_tenants_backlog_follows_its_arrivals_departures_and_rejections() {
        let mut queue = Queue::default();
        for (bank, items) in [(1, 10), (1, 1000), (2, 5000)] {
            push(&mut queue, bank, items);
        }
        queue.push(START + MAX_DELAY, Tenant(1), 7, (1, 7));
        assert_eq!(queue.next_backlog(), 1017);
        assert_eq!(pop(&mut queue), (1, 10));
        assert_eq!(queue.next_backlog(), 1007);
        assert_eq!(queue.shed(START + MAX_DELAY, MAX_DELAY).len(), 2);
        assert_eq!(queue.next_backlog(), 7);
    }

    #[test]
    fn a_payment_waits_for_at_most_one_large_request_even_when_many_banks_flood_in_step() {
        let mut queue = Queue::default();
        for bank in 1..=48 {
            (0..3).for_each(|_| push(&mut queue, bank, 10_000));
        }
        for _ in 0..500 {
            push(&mut queue, 99, 1);
            let ahead: Vec<_> = std::iter::repeat_with(|| pop(&mut queue))
                .take_while(|it| it.0 != 99)
                .collect();
            assert!(ahead.len() <= 1, "{ahead:?}");
            for (bank, items) in ahead.into_iter().chain([pop(&mut queue)]) {
                push(&mut queue, bank, items);
            }
        }
    }

    #[test]
    fn a_banks_payment_overtakes_its_own_large_requests() {
        let mut queue = Queue::default();
        (0..10).for_each(|_| push(&mut queue, 1, 10_000));
        pop(&mut queue);
        push(&mut queue, 1, 1);
        assert_eq!(pop(&mut queue), (1, 1));
    }

    #[test]
    fn a_newcomer_gets_no_more_than_its_share_after_a_long_flood_among_many_light_banks() {
        let mut queue = Queue::default();
        (0..3).for_each(|_| push(&mut queue, 1, 10_000));
        for round in 0..200 {
            (0..300).for_each(|nth| push(&mut queue, 100 + (round * 300 + nth) % 900, 1));
            while pop(&mut queue).0 != 1 {}
            push(&mut queue, 1, 10_000);
        }
        (0..3).for_each(|_| push(&mut queue, 2, 10_000));
        assert!((49..=51).contains(&shares(&mut queue)[&(1, 10_000)]));
    }

    #[test]
    fn only_overdue_requests_are_shed_and_their_bank_is_not_charged_for_them() {
        let mut queue = Queue::default();
        (0..100).for_each(|_| push(&mut queue, 1, 1000));
        let later = START + MAX_DELAY / 2;
        (0..3).for_each(|_| queue.push(later, Tenant(2), 1000, (2, 1000)));

        assert_eq!(queue.shed(later, MAX_DELAY), []);
        assert_eq!(queue.shed(START + MAX_DELAY, MAX_DELAY), [(1, 1000); 100]);
        assert_eq!(queue.shed_at(MAX_DELAY), Some(later + MAX_DELAY));

        queue.push(START + MAX_DELAY, Tenant(1), 1000, (1, 1000));
        let order =
            std::iter::from_fn(|| queue.pop_if(START + MAX_DELAY, |_| true)).map(|(bank, _)| bank);
        assert_eq!(order.collect::<Vec<_>>(), [1, 2, 2, 2]);
    }
}
