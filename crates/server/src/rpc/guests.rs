//! The connections that have said who they are, and each caller's share of the house.
//!
//! There is room for only so many. When it runs out, the caller with the most connections loses its oldest,
//! so one that opens thousands and leaves them idle crowds out only itself. Likewise a bank has one
//! [`Ration`] of memory, however many connections it spreads its calls over.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use mendlog_ledger::Caller;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::ration::Ration;

const MAX_CONNECTIONS: u64 = 16_384;

pub struct Guests {
    capacity: usize,
    ration: Arc<Ration>,
    register: Mutex<Register>,
}

#[derive(Default)]
struct Register {
    parties: HashMap<Caller, Party>,
    count: usize,
    arrivals: u64,
}

/// One caller's connections.
struct Party {
    ration: Arc<Ration>,
    /// By arrival. Dropping one throws its connection out.
    places: BTreeMap<u64, oneshot::Sender<()>>,
}

/// One connection's place, which is given up when this is dropped.
pub struct Place<'a> {
    guests: &'a Guests,
    caller: Caller,
    arrival: u64,
    needed: oneshot::Receiver<()>,
    pub ration: Arc<Ration>,
}

impl Guests {
    /// However many clients come, there must be descriptors left for the disk and the peers.
    pub fn within(open_files: u64) -> Self {
        Self::new(MAX_CONNECTIONS.min(open_files / 3) as usize)
    }

    fn new(capacity: usize) -> Self {
        Self { capacity, ration: Ration::for_replica(), register: Mutex::default() }
    }

    pub fn count(&self) -> usize {
        self.register.lock().count
    }

    pub fn seat(&self, caller: Caller) -> Place<'_> {
        let mut register = self.register.lock();
        if register.count >= self.capacity {
            register.make_room();
        }
        register.count += 1;
        register.arrivals += 1;
        let (arrival, (held, needed)) = (register.arrivals, oneshot::channel());
        let new_party = || Party { ration: self.ration.for_caller(), places: BTreeMap::new() };
        let party = register.parties.entry(caller).or_insert_with(new_party);
        party.places.insert(arrival, held);
        let ration = match caller {
            Caller::Bank(_) => party.ration.clone(),
            // Without TLS, this is everyone.
            Caller::Operator => self.ration.for_caller(),
        };
        Place { guests: self, caller, arrival, needed, ration }
    }
}

impl Register {
    fn make_room(&mut self) {
        let largest = self.parties.iter().max_by_key(|(_, party)| party.places.len());
        let oldest = largest.and_then(|(&caller, party)| Some((caller, *party.places.keys().next()?)));
        if let Some((caller, arrival)) = oldest {
            self.remove(caller, arrival);
        }
    }

    /// A party outlives its connections, so that reconnecting does not get a bank a fresh ration.
    fn remove(&mut self, caller: Caller, arrival: u64) {
        if self.parties.get_mut(&caller).and_then(|party| party.places.remove(&arrival)).is_some() {
            self.count -= 1;
        }
    }
}

impl Place<'_> {
    /// Ends when the connection must make way for another.
    pub async fn needed(&mut self) {
        (&mut self.needed).await.ok();
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.guests.register.lock().remove(self.caller, self.arrival);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use mendlog_ledger::BankId;

    use super::*;

    const GREEDY: Caller = Caller::Bank(BankId(1));
    const MODEST: Caller = Caller::Bank(BankId(2));

    #[test]
    fn a_caller_that_fills_the_house_crowds_out_only_itself() {
        let guests = Guests::new(10);
        let early = guests.seat(MODEST);
        let mut flood: Vec<_> = (0..100).map(|_| guests.seat(GREEDY)).collect();
        let late = guests.seat(MODEST);

        flood.retain_mut(|place| place.needed().now_or_never().is_none());
        assert_eq!((flood.len(), guests.count()), (8, 10));
        for mut place in [early, late] {
            assert_eq!(place.needed().now_or_never(), None);
        }
        drop(flood);
        assert_eq!(guests.count(), 0);
    }

    #[test]
    fn more_connections_do_not_give_a_bank_more_memory() {
        let guests = Guests::new(10);
        let first = guests.seat(GREEDY).ration.clone();
        let _all: Vec<_> = std::iter::from_fn(|| first.charge(4096)).collect();

        assert!(guests.seat(GREEDY).ration.charge(4096).is_none());
        assert!(guests.seat(MODEST).ration.charge(4096).is_some());
    }
}
