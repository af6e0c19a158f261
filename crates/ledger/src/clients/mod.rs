//! Which requests have run, so that a new one can be told from a retry without reading the disk.
//!
//! A client numbers its requests upward, so all that it has ever sent is usually one range of numbers. Nothing is
//! forgotten, and there are no sessions to evict. Memory is bounded all the same: a request that would take the
//! table past a limit is *spilled*. The caller then keeps its name on disk, and is told when to look there.
//!
//! Clients are kept in small shared groups that are copied on write, so a snapshot only has to share them.

mod numbers;
mod snapshot;

use std::sync::Arc;

use self::numbers::Numbers;
pub use self::snapshot::{ClientsRestore, ClientsScan};
use crate::table::{Hasher, Index, Pages, Slot, Tag};
use crate::{Caller, ClientId, RequestId};

const GROUP: usize = 128;

/// What spills is part of the state, so every replica of a cluster must have the same limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClientLimits {
    pub clients: usize,
    pub ranges_per_client: usize,
    /// For all clients together, not counting the first range of each.
    pub ranges: usize,
}

impl Default for ClientLimits {
    fn default() -> Self {
        Self { clients: 500_000, ranges_per_client: 1024, ranges: 2_000_000 }
    }
}

/// Whether a request has run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seen {
    Used,
    New,
    /// It has run if, and only if, it is among the spilled ones.
    AskIndex,
}

/// Who must remember that a request has run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Noted {
    Kept,
    /// There was no room, so the caller must.
    Spilled,
}

#[derive(Clone)]
struct Client {
    caller: Caller,
    id: ClientId,
    numbers: Numbers,
}

pub struct Clients {
    limits: ClientLimits,
    /// In the order of their first requests.
    groups: Vec<Arc<Vec<Client>>>,
    count: usize,
    /// Ranges beyond each client's first.
    extra_ranges: usize,
    /// Whether a client has been turned away. From then on, any stranger may have been here before.
    overflowed: bool,
    index: Index,
    hasher: Hasher<3>,
}

impl Clients {
    /// The seed is as for [`Ledger::new`](crate::Ledger::new).
    pub fn new(seed: u64, limits: ClientLimits) -> Self {
        let (index, hasher) = (Index::new(Pages::Small), Hasher::new(seed));
        Self { limits, groups: Vec::new(), count: 0, extra_ranges: 0, overflowed: false, index, hasher }
    }

    pub fn check(&self, id: RequestId) -> Seen {
        match self.find(id.caller, id.client) {
            Some(place) => self.client(place).numbers.check(id.number),
            None if self.overflowed => Seen::AskIndex,
            None => Seen::New,
        }
    }

    /// Whether this client is in the table. One that was turned away for lack of room is not.
    pub fn contains(&self, caller: Caller, client: ClientId) -> bool {
        self.find(caller, client).is_some()
    }

    /// Notes that a request has run.
    pub fn insert(&mut self, id: RequestId) -> Noted {
        if let Some(place) = self.find(id.caller, id.client) {
            let numbers = &mut Arc::make_mut(&mut self.groups[place / GROUP])[place % GROUP].numbers;
            let before = numbers.ranges.len();
            let room = before < self.limits.ranges_per_client && self.extra_ranges < self.limits.ranges;
            let noted = numbers.insert(id.number, room);
            self.extra_ranges = self.extra_ranges + numbers.ranges.len() - before;
            noted
        } else if self.overflowed || self.count >= self.limits.clients {
            self.overflowed = true;
            Noted::Spilled
        } else {
            self.add(Client { caller: id.caller, id: id.client, numbers: Numbers::of(id.number) });
            Noted::Kept
        }
    }

    fn add(&mut self, client: Client) {
        self.index.insert(self.tag(client.caller, client.id), self.count as Slot);
        self.extra_ranges += client.numbers.ranges.len() - 1;
        if self.count.is_multiple_of(GROUP) {
            self.groups.push(Arc::default());
        }
        Arc::make_mut(&mut self.groups[self.count / GROUP]).push(client);
        self.count += 1;
    }

    fn find(&self, caller: Caller, id: ClientId) -> Option<usize> {
        let found = self.index.find(self.tag(caller, id), |slot| {
            let client = self.client(slot as usize);
            (client.caller, client.id) == (caller, id)
        });
        found.map(|slot| slot as usize)
    }

    fn client(&self, place: usize) -> &Client {
        &self.groups[place / GROUP][place % GROUP]
    }

    fn tag(&self, caller: Caller, id: ClientId) -> Tag {
        self.hasher.tag([caller.number(), id.0 as u64, (id.0 >> 64) as u64])
    }
}
