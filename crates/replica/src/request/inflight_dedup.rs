//! Merges retries of requests that the primary has queued or put in a batch, but not yet applied.
//!
//! An overloaded cluster answers late, and clients then retry. Logging each retry would be safe,
//! since only the first copy runs, but it would add to the overload. So a retry waits for the
//! original's answer instead.

use hashbrown::HashTable;
use mendlog_base::hash_table::Hasher;
use mendlog_ledger::{Caller, Request, RequestId};
use mendlog_replica_api::config::MAX_INFLIGHT_DUPLICATES;
use mendlog_replica_api::context::Context;

use super::Origin;

/// The requests in flight, each with the calls that are waiting as duplicates of it. The table is
/// never iterated, so nothing depends on its order.
#[derive(Default)]
pub(super) struct InflightDedup {
    requests: HashTable<Tracked>,
    /// `None` until the first request is tracked.
    hasher: Option<Hasher<4>>,
}

struct Tracked {
    hash: u64,
    request: Request,
    duplicates: Vec<Origin>,
}

impl InflightDedup {
    /// Tracks a request, so that copies of it wait for its answer until it is
    /// [concluded](Self::conclude). Of several requests with one ID, only the first is tracked.
    pub fn expect(&mut self, cx: &Context, request: &Request) {
        let hasher = self
            .hasher
            .get_or_insert_with(|| Hasher::new(cx.hash_seed.0));
        let hash = hash(hasher, request.id());
        self.requests
            .entry(hash, |it| it.request.id() == request.id(), |it| it.hash)
            .or_insert_with(|| Tracked {
                hash,
                request: request.clone(),
                duplicates: Vec::new(),
            });
    }

    /// If `request` has the ID and contents of a tracked request, makes its call wait for the
    /// original's answer and returns true.
    pub fn absorb(&mut self, origin: Origin, request: &Request) -> bool {
        let Some(hasher) = &self.hasher else {
            return false;
        };
        let Some(original) = self
            .requests
            .find_mut(hash(hasher, request.id()), |it| it.request == *request)
        else {
            return false;
        };
        original.duplicates.truncate(MAX_INFLIGHT_DUPLICATES - 1);
        original.duplicates.insert(0, origin);
        true
    }

    /// Stops tracking a request, and returns every call that is waiting for its answer.
    pub fn conclude(
        &mut self,
        origin: Origin,
        request: &Request,
    ) -> impl Iterator<Item = Origin> + use<> {
        let mut duplicates = Vec::new();
        if let Some(hasher) = &self.hasher
            && let Ok(original) = self
                .requests
                .find_entry(hash(hasher, request.id()), |it| it.request == *request)
        {
            duplicates = original.remove().0.duplicates;
        }
        duplicates.into_iter().chain([origin])
    }
}

fn hash(hasher: &Hasher<4>, id: RequestId) -> u64 {
    let caller = match id.caller {
        Caller::Bank(bank) => bank.0.into(),
        Caller::Operator => u64::MAX,
    };
    let tag = hasher.tag([
        caller,
        id.client.0 as u64,
        (id.client.0 >> 64) as u64,
        id.number,
    ]);
    // The table uses both the lowest and the highest bits.
    u64::from(tag) << 32 | u64::from(tag)
}
