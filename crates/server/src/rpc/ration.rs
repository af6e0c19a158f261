//! Bounds the memory that calls hold while they wait, for each bank and for the whole replica.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const REPLICA_BYTES: usize = 256 << 20;
const CALLER_BYTES: usize = 64 << 20;

/// Calls up to this size may use the last quarter of a ration, so that huge ones cannot shut them out.
const SMALL: usize = 16 << 10;

/// This much of a message is not worth counting.
pub const FREE_BYTES: usize = 4 << 10;

pub struct Ration {
    limit: usize,
    used: AtomicUsize,
    within: Option<Arc<Ration>>,
}

/// Bytes taken from a ration, and given back when this is dropped.
pub struct Charge {
    ration: Arc<Ration>,
    bytes: usize,
}

impl Ration {
    pub fn for_replica() -> Arc<Self> {
        Arc::new(Self { limit: REPLICA_BYTES, used: 0.into(), within: None })
    }

    /// For a bank, or for one of the operator's connections.
    pub fn for_caller(self: &Arc<Self>) -> Arc<Self> {
        Arc::new(Self { limit: CALLER_BYTES, used: 0.into(), within: Some(self.clone()) })
    }

    pub fn charge(self: &Arc<Self>, bytes: usize) -> Option<Charge> {
        let mut fits = true;
        for ration in self.and_above() {
            let limit = if bytes <= SMALL { ration.limit } else { ration.limit / 4 * 3 };
            fits &= ration.used.fetch_add(bytes, Relaxed) + bytes <= limit;
        }
        // One that does not fit is dropped here, which gives its bytes back.
        Some(Charge { ration: self.clone(), bytes }).filter(|_| fits)
    }

    /// For memory that is in use already, and so is charged whether or not it fits.
    pub fn overdraw(self: &Arc<Self>, bytes: usize) -> Charge {
        for ration in self.and_above() {
            ration.used.fetch_add(bytes, Relaxed);
        }
        Charge { ration: self.clone(), bytes }
    }

    fn and_above(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |ration| ration.within.as_deref())
    }
}

impl Charge {
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        for ration in self.ration.and_above() {
            ration.used.fetch_sub(self.bytes, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HUGE: usize = 1 << 20;

    fn exhaust(ration: &Arc<Ration>) -> Vec<Charge> {
        std::iter::from_fn(|| ration.charge(HUGE)).collect()
    }

    #[test]
    fn huge_calls_exhaust_their_own_connection_first_and_never_shut_out_small_ones() {
        let replica = Ration::for_replica();
        let mut charges = exhaust(&replica.for_caller());
        assert!(replica.for_caller().charge(HUGE).is_some());

        charges.extend((0..10).flat_map(|_| exhaust(&replica.for_caller())));
        assert!(replica.for_caller().charge(HUGE).is_none());
        assert!(replica.for_caller().charge(SMALL).is_some());

        drop(charges);
        assert_eq!(replica.used.load(Relaxed), 0);
    }
}
