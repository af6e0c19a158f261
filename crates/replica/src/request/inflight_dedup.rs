//! Merges retries of large requests that the primary has queued or put in a batch, but not yet
//! applied.
//!
//! An overloaded cluster answers late, and clients then retry. Logging each retry would be safe,
//! since only the first copy runs, but it would add to the overload. So a retry waits for the
//! original's answer instead. Small requests are not tracked, since logging one twice costs little.

use std::collections::BTreeMap;

use mendlog_ledger::{Request, RequestId};

use super::Origin;
use super::fair_queue::Size;
use crate::config::MAX_INFLIGHT_DUPLICATES;

/// The large requests in flight, each with the calls that are waiting as duplicates of it.
#[derive(Default)]
pub(super) struct InflightDedup(BTreeMap<RequestId, (Request, Vec<Origin>)>);

impl InflightDedup {
    /// Tracks a large request, so that copies of it wait for its answer until it is
    /// [concluded](Self::conclude). A small request is ignored.
    pub fn expect(&mut self, request: &Request) {
        if Size::of(request.count()) == Size::Large {
            self.0
                .entry(request.id())
                .or_insert_with(|| (request.clone(), Vec::new()));
        }
    }

    /// If `request` duplicates a tracked request, makes its call wait for the original's answer and
    /// returns true.
    pub fn absorb(&mut self, origin: Origin, request: &Request) -> bool {
        let Some(origins) = self.of(request) else {
            return false;
        };
        origins.truncate(MAX_INFLIGHT_DUPLICATES - 1);
        origins.insert(0, origin);
        true
    }

    /// Stops tracking a request, and returns every call that is waiting for its answer.
    pub fn conclude(
        &mut self,
        origin: Origin,
        request: &Request,
    ) -> impl Iterator<Item = Origin> + use<> {
        let mut duplicates = Vec::new();
        if let Some(origins) = self.of(request) {
            duplicates = std::mem::take(origins);
            self.0.remove(&request.id());
        }
        duplicates.into_iter().chain([origin])
    }

    /// The calls waiting on a tracked request that has the same ID and contents as `request`.
    fn of(&mut self, request: &Request) -> Option<&mut Vec<Origin>> {
        let (original, origins) = self.0.get_mut(&request.id())?;
        (original == request).then_some(origins)
    }
}
