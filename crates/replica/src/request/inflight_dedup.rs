//! Retries of large requests that are still on their way through the primary.
//!
//! An overloaded cluster answers late, and clients that are answered late send again. Logging each
//! copy would be safe, since only the first runs, but would add to the very load that made them
//! late. So a copy waits for the original's answer instead. Small requests are not worth a look-up
//! each.

use std::collections::BTreeMap;

use mendlog_ledger::{Request, RequestId};

use super::Origin;
use super::fair_queue::Size;
use crate::config::MAX_INFLIGHT_DUPLICATES;

#[derive(Default)]
pub(super) struct InflightDedup(BTreeMap<RequestId, (Request, Vec<Origin>)>);

impl InflightDedup {
    /// From now until it is [concluded](Self::conclude), copies of this request wait for it.
    pub fn expect(&mut self, request: &Request) {
        if Size::of(request.count()) == Size::Large {
            self.0
                .entry(request.id())
                .or_insert_with(|| (request.clone(), Vec::new()));
        }
    }

    /// False if this is no copy of an expected request.
    pub fn absorb(&mut self, origin: Origin, request: &Request) -> bool {
        let Some(origins) = self.of(request) else {
            return false;
        };
        origins.truncate(MAX_INFLIGHT_DUPLICATES - 1);
        origins.insert(0, origin);
        true
    }

    /// Everyone who waits for this request's answer.
    pub fn conclude(
        &mut self,
        origin: Origin,
        request: &Request,
    ) -> impl Iterator<Item = Origin> + use<> {
        let echoes = self
            .of(request)
            .is_some()
            .then(|| self.0.remove(&request.id()))
            .flatten();
        echoes
            .into_iter()
            .flat_map(|(_, origins)| origins)
            .chain([origin])
    }

    fn of(&mut self, request: &Request) -> Option<&mut Vec<Origin>> {
        let (original, origins) = self.0.get_mut(&request.id())?;
        (original == request).then_some(origins)
    }
}
