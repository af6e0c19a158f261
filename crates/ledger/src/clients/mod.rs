//! The client table: which request numbers each client has used, so that a new request can be told
//! from a retry without reading the disk.
//!
//! A client numbers its requests upward, so its requests usually form one range of numbers. The
//! table never forgets that a request has run. It bounds its memory in three ways:
//!
//! - A request that would take the table past a limit is *spilled*: the caller stores its request
//!   ID in the ID index on disk instead.
//! - Each [flush](Clients::flush) returns every client's lowest and highest number since the
//!   previous flush, which the caller stores in the client tables on disk. A client's *request
//!   floor* is its highest number in the epochs that have left the ID window. No request at or
//!   below the request floor can run, so the individual numbers used in those epochs can be
//!   forgotten.
//! - A flush drops a client from memory if the disk alone can answer for the client: either all of
//!   its requests in the ID window were spilled, or it has no requests in the window.
//!
//! Clients are stored in small reference-counted groups that are copied on write, so a snapshot
//! only has to clone the references.

mod numbers;
mod snapshot;

use std::ops::RangeInclusive;
use std::sync::Arc;

use mendlog_base::hash_table::{Hasher, Index, Pages, Slot, Tag};
use mendlog_base::memory::Burst;

use self::numbers::{Numbers, Span};
pub use self::snapshot::{ClientsLoader, ClientsScan};
use crate::{Caller, ClientId, RequestId};

const GROUP: usize = 128;

/// How many look-ups [`Clients::check_all`] prefetches together, so that their cache misses
/// overlap.
const PREFETCH_COUNT: usize = 32;

/// Bounds on the client table's memory. They decide which requests spill, which is part of the
/// replicated state, so all replicas of a cluster must use the same limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClientLimits {
    /// The most clients whose used request numbers are kept in memory. Any further client is a
    /// *visitor*: all of its requests are spilled to the ID index.
    pub clients: usize,
    /// The most ranges of request numbers that are kept in memory for one client.
    pub ranges_per_client: usize,
    /// The most ranges for all clients together, not counting the first range of each.
    pub ranges: usize,
}

impl Default for ClientLimits {
    fn default() -> Self {
        Self {
            clients: 500_000,
            ranges_per_client: 1024,
            ranges: 2_000_000,
        }
    }
}

/// A *visitor* is a client that did not fit in the table. The table is flushed early once the
/// number of visitors exceeds [`ClientLimits::clients`] divided by this constant. A larger divisor
/// would save more memory, but would flush more often, and each flush must go through every client.
const PLACES_PER_VISITOR: usize = 4;

/// What the in-memory client table knows about whether a request has already run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seen {
    /// The request has already run, or its number is at or below its client's request floor (see
    /// [`Self::AskTables`]). Either way, it must not run now.
    Used,
    /// The request has not run.
    New,
    /// The in-memory table may have had no room for the request (it was *spilled*). The request has
    /// run if and only if the ID index has its request ID.
    AskIndex,
    /// The client tables on disk must be read. The request cannot run if its number is at or below
    /// its client's request floor, which is the client's highest number in the epochs that have
    /// left the ID window. The request is new if its number is above the client's highest number in
    /// the tables. For a number in between, the ID index decides, as for [`Self::AskIndex`].
    AskTables,
}

/// The range of request numbers that one client used between two flushes of the client table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Activity {
    /// The bank or operator that the client belongs to.
    pub caller: Caller,
    /// The client's ID.
    pub client: ClientId,
    /// The lowest through the highest request number used. The client may have skipped some in
    /// between.
    pub numbers: RangeInclusive<u64>,
}

/// Where the fact that a request has run is recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrackedBy {
    /// The request is recorded in the in-memory client table.
    ClientTable,
    /// The in-memory client table had no room, so the caller must record the request's ID in the ID
    /// index on disk.
    IdIndex,
}

#[derive(Clone)]
struct Client {
    caller: Caller,
    id: ClientId,
    numbers: Numbers,
}

impl Client {
    fn is(&self, caller: Caller, id: ClientId) -> bool {
        (self.caller, self.id) == (caller, id)
    }
}

/// The in-memory client table, which records the request numbers that each client has used. The
/// module's documentation explains how its size is bounded.
pub struct Clients {
    limits: ClientLimits,
    /// The clients, in the order of their first requests, in groups of [`GROUP`].
    groups: Vec<Arc<Vec<Client>>>,
    count: usize,
    /// The total number of ranges of request numbers, not counting the first range of each client.
    extra_ranges: usize,
    /// How many of the clients are *visitors*: clients that did not fit in the table, and whose
    /// requests are all recorded in the ID index instead.
    visitors: usize,
    /// Whether any client has been dropped from memory. Once one has, a client that is not in
    /// memory may still have earlier requests in the client tables on disk.
    any_left: bool,
    index: Index,
    hasher: Hasher<3>,
}

impl Clients {
    /// Creates an empty table. `seed` is as for [`Ledger::new`](crate::Ledger::new).
    pub fn new(seed: u64, limits: ClientLimits) -> Self {
        let index = Index::new(Pages::Small);
        let hasher = Hasher::new(seed);
        Self {
            limits,
            groups: Vec::new(),
            count: 0,
            extra_ranges: 0,
            visitors: 0,
            any_left: false,
            index,
            hasher,
        }
    }

    /// Returns whether the request has run, or where on disk to find out.
    pub fn check(&self, id: RequestId) -> Seen {
        self.check_at(self.find(id.caller, id.client), id.number)
    }

    /// Calls [`check`](Self::check) for many requests. A look-up takes three dependent cache
    /// misses: the index, the client and its ranges. This function prefetches each step for a few
    /// dozen requests at once, so that their misses overlap.
    pub fn check_all(&self, ids: &[RequestId]) -> Vec<Seen> {
        let mut seen = Vec::with_capacity(ids.len());
        for ids in ids.chunks(PREFETCH_COUNT) {
            let mut tags = [0; PREFETCH_COUNT];
            Burst::of(|burst| {
                for (id, tag) in ids.iter().zip(&mut tags) {
                    *tag = self.tag(id.caller, id.client);
                    self.index.prefetch(*tag, burst);
                }
            });
            // Prefetch the first client that matches each tag (short hash). Tags rarely collide, so
            // this is nearly always the wanted client.
            let mut places = [None; PREFETCH_COUNT];
            Burst::of(|burst| {
                for (&tag, place) in tags[..ids.len()].iter().zip(&mut places) {
                    *place = self.index.find(tag, |_| true).map(|slot| slot as usize);
                    if let Some(client) = place.map(|place| self.client(place)) {
                        burst.add(&client.id);
                        burst.add(&client.numbers.ranges);
                    }
                }
            });
            let clients = places.iter().flatten().map(|&place| self.client(place));
            Burst::of(|burst| {
                clients.for_each(|client| {
                    client
                        .numbers
                        .ranges
                        .first()
                        .into_iter()
                        .for_each(|range| burst.add(range))
                })
            });
            seen.extend(ids.iter().zip(places).map(|(&id, place)| match place {
                Some(place) if !self.client(place).is(id.caller, id.client) => self.check(id),
                place => self.check_at(place, id.number),
            }));
        }
        seen
    }

    fn check_at(&self, place: Option<usize>, number: u64) -> Seen {
        match place {
            Some(place) => self.client(place).numbers.check(number),
            None if self.any_left => Seen::AskTables,
            None => Seen::New,
        }
    }

    /// Whether this client is in memory.
    pub fn contains(&self, caller: Caller, client: ClientId) -> bool {
        self.find(caller, client).is_some()
    }

    /// Records that a request has run. `flushed` is its client's highest request number in the
    /// client tables on disk, or 0 if it has none there. `flushed` matters only if
    /// [`check`](Self::check) returned [`Seen::AskTables`].
    pub fn insert(&mut self, id: RequestId, flushed: u64) -> TrackedBy {
        if let Some(place) = self.find(id.caller, id.client) {
            let numbers =
                &mut Arc::make_mut(&mut self.groups[place / GROUP])[place % GROUP].numbers;
            let before = numbers.ranges.len();
            let room =
                before < self.limits.ranges_per_client && self.extra_ranges < self.limits.ranges;
            let noted = numbers.insert(id.number, room && !numbers.is_visitor());
            self.extra_ranges = self.extra_ranges + numbers.ranges.len() - before;
            return noted;
        }
        let mut numbers = Numbers {
            flushed,
            ..Numbers::default()
        };
        let noted = numbers.insert(id.number, self.count - self.visitors < self.limits.clients);
        self.add(Client {
            caller: id.caller,
            id: id.client,
            numbers,
        });
        noted
    }

    /// Whether so many clients are *visitors*, which did not fit in memory, that the table should
    /// be flushed before the end of the epoch.
    pub fn is_crowded(&self) -> bool {
        self.visitors > self.limits.clients / PLACES_PER_VISITOR
    }

    /// Returns the lowest and highest request number that each client has used since the last
    /// flush, and drops the clients that no longer need to be in memory.
    ///
    /// All requests since the last flush must be in `epoch`. `horizon_epochs` is the number of
    /// epochs that have left the ID window.
    pub fn flush(&mut self, epoch: u32, horizon_epochs: u32) -> Vec<Activity> {
        let groups = std::mem::take(&mut self.groups);
        self.index = Index::new(Pages::Small);
        self.count = 0;
        self.visitors = 0;
        self.extra_ranges = 0;
        let mut activity = Vec::new();
        for mut client in groups.into_iter().flat_map(Arc::unwrap_or_clone) {
            if let Some(Span { first, last }) = client.numbers.flush(epoch, horizon_epochs) {
                activity.push(Activity {
                    caller: client.caller,
                    client: client.id,
                    numbers: first..=last,
                });
            }
            if client.numbers.is_visitor() || client.numbers.last_epoch < horizon_epochs {
                self.any_left = true;
            } else {
                self.add(client);
            }
        }
        activity
    }

    /// How many clients are in memory.
    pub fn count(&self) -> usize {
        self.count
    }

    fn add(&mut self, client: Client) {
        self.index
            .insert(self.tag(client.caller, client.id), self.count as Slot);
        self.extra_ranges += client.numbers.ranges.len().saturating_sub(1);
        self.visitors += usize::from(client.numbers.is_visitor());
        if self.count.is_multiple_of(GROUP) {
            self.groups.push(Arc::default());
        }
        Arc::make_mut(&mut self.groups[self.count / GROUP]).push(client);
        self.count += 1;
    }

    fn find(&self, caller: Caller, id: ClientId) -> Option<usize> {
        let found = self.index.find(self.tag(caller, id), |slot| {
            self.client(slot as usize).is(caller, id)
        });
        found.map(|slot| slot as usize)
    }

    fn client(&self, place: usize) -> &Client {
        &self.groups[place / GROUP][place % GROUP]
    }

    fn tag(&self, caller: Caller, id: ClientId) -> Tag {
        self.hasher
            .tag([caller.number(), id.0 as u64, (id.0 >> 64) as u64])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With this many clients, some have the same tag, which is the short hash that the index
    /// stores.
    #[test]
    fn checking_many_at_once_tells_apart_clients_that_share_a_tag() {
        let id = |client, number| RequestId {
            caller: Caller::Operator,
            client: ClientId(client),
            number,
        };
        let name = |client: u64| {
            u128::from_le_bytes(
                *blake3::hash(&client.to_le_bytes())
                    .as_bytes()
                    .first_chunk()
                    .unwrap(),
            )
        };
        let ids: Vec<_> = (1..=300_000)
            .map(|number| id(name(number), number))
            .collect();
        let mut clients = Clients::new(1, ClientLimits::default());
        let (known, unknown) = ids.split_at(200_000);
        known.iter().for_each(|&id| _ = clients.insert(id, 0));
        let first_with_tag = |id: &RequestId| {
            clients
                .index
                .find(clients.tag(id.caller, id.client), |_| true)
        };
        assert!(
            known
                .iter()
                .zip(0..)
                .any(|(id, slot)| first_with_tag(id) != Some(slot))
        );

        assert!(
            clients
                .check_all(known)
                .iter()
                .all(|&seen| seen == Seen::Used)
        );
        assert!(
            clients
                .check_all(unknown)
                .iter()
                .all(|&seen| seen == Seen::New)
        );
    }
}
