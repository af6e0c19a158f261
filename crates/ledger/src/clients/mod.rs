//! The client table: which request numbers each client has used, so that a new request can be told
//! from a retry without reading the disk.
//!
//! A client numbers its requests upward, so everything that it has sent is usually one range of
//! numbers. Unlike VSR's client table, this one has no sessions to evict. Its memory is still
//! bounded: a request that would take the table past a limit is *spilled*. The caller then stores
//! the request's ID in the index on disk, and [`Seen::AskIndex`] tells it when to look there.
//!
//! Clients are stored in small reference-counted groups that are copied on write, so a snapshot
//! only has to clone the references.

mod numbers;
mod snapshot;

use std::sync::Arc;

use self::numbers::Numbers;
pub use self::snapshot::{ClientsRestore, ClientsScan};
use crate::hash_table::{Burst, Hasher, Index, Pages, Slot, Tag};
use crate::{Caller, ClientId, RequestId};

const GROUP: usize = 128;

/// How many look-ups overlap their cache misses in [`Clients::check_all`].
const WINDOW: usize = 32;

/// Bounds on the client table's memory. They decide which requests spill, which is part of the
/// replicated state, so all replicas of a cluster must use the same limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClientLimits {
    /// The most clients in the table.
    pub clients: usize,
    /// The most ranges of request numbers for one client.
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

/// What the client table knows about whether a request has run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seen {
    /// It has run.
    Used,
    /// It has not run.
    New,
    /// It may have been spilled. It has run if and only if the index on disk has its ID.
    AskIndex,
}

/// Where the fact that a request has run is recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrackedBy {
    /// In the client table.
    Kept,
    /// The table had no room, so the caller must record it in the index on disk.
    Spilled,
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

/// The client table. See the module's documentation.
pub struct Clients {
    limits: ClientLimits,
    /// The clients, in the order of their first requests, in groups of [`GROUP`].
    groups: Vec<Arc<Vec<Client>>>,
    count: usize,
    /// The total number of ranges, not counting the first of each client.
    extra_ranges: usize,
    /// Whether any client has been left out for lack of room. From then on, a client that is not in
    /// the table may have sent requests before.
    overflowed: bool,
    index: Index,
    hasher: Hasher<3>,
}

impl Clients {
    /// Creates an empty table. `seed` is as for [`Ledger::new`](crate::Ledger::new).
    pub fn new(seed: u64, limits: ClientLimits) -> Self {
        let (index, hasher) = (Index::new(Pages::Small), Hasher::new(seed));
        Self {
            limits,
            groups: Vec::new(),
            count: 0,
            extra_ranges: 0,
            overflowed: false,
            index,
            hasher,
        }
    }

    /// Returns whether the request has run.
    pub fn check(&self, id: RequestId) -> Seen {
        self.check_at(self.find(id.caller, id.client), id.number)
    }

    /// Calls [`check`](Self::check) for many requests. A look-up takes three dependent cache
    /// misses: the index, the client and its ranges. Here each step is prefetched for a whole
    /// window of requests at once.
    pub fn check_all(&self, ids: &[RequestId]) -> Vec<Seen> {
        let mut seen = Vec::with_capacity(ids.len());
        for ids in ids.chunks(WINDOW) {
            let mut tags = [0; WINDOW];
            Burst::of(|burst| {
                for (id, tag) in ids.iter().zip(&mut tags) {
                    *tag = self.tag(id.caller, id.client);
                    self.index.prefetch(*tag, burst);
                }
            });
            // Prefetch the first client with each tag, which is nearly always the right one.
            let mut places = [None; WINDOW];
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
            Burst::of(|burst| clients.for_each(|client| burst.add(&client.numbers.ranges[0])));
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
            None if self.overflowed => Seen::AskIndex,
            None => Seen::New,
        }
    }

    /// Returns whether this client is in the table. A client that was left out for lack of room is
    /// not.
    pub fn contains(&self, caller: Caller, client: ClientId) -> bool {
        self.find(caller, client).is_some()
    }

    /// Records that a request has run, if there is room.
    pub fn insert(&mut self, id: RequestId) -> TrackedBy {
        if let Some(place) = self.find(id.caller, id.client) {
            let numbers =
                &mut Arc::make_mut(&mut self.groups[place / GROUP])[place % GROUP].numbers;
            let before = numbers.ranges.len();
            let room =
                before < self.limits.ranges_per_client && self.extra_ranges < self.limits.ranges;
            let noted = numbers.insert(id.number, room);
            self.extra_ranges = self.extra_ranges + numbers.ranges.len() - before;
            noted
        } else if self.overflowed || self.count >= self.limits.clients {
            self.overflowed = true;
            TrackedBy::Spilled
        } else {
            self.add(Client {
                caller: id.caller,
                id: id.client,
                numbers: Numbers::of(id.number),
            });
            TrackedBy::Kept
        }
    }

    fn add(&mut self, client: Client) {
        self.index
            .insert(self.tag(client.caller, client.id), self.count as Slot);
        self.extra_ranges += client.numbers.ranges.len() - 1;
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

    /// With this many clients, some share a tag.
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
        let (known, strangers) = ids.split_at(200_000);
        known.iter().for_each(|&id| _ = clients.insert(id));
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
                .check_all(strangers)
                .iter()
                .all(|&seen| seen == Seen::New)
        );
    }
}
