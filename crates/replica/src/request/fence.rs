//! Applies [a restore's fence](mendlog_ledger::Passage) to the writes of this replica's callers.
//!
//! A restore starts new processes, so once a linearizable read has found the ledger open, its history
//! of restores holds for the life of this one. Until then, and for any write that seems to be fenced,
//! the frontend makes such a read.

use std::sync::Arc;

use mendlog_base::Timestamp;
use mendlog_ledger::{Limits, Passage, Request, Restores, Transfer};
use mendlog_replica_api::context::Context;
use mendlog_state::StateMachine;

use crate::{Rejection, Unavailability};

/// What a write brings to the fence besides its request.
#[derive(Clone, Copy)]
pub(crate) struct Claim {
    /// The incarnation that it names.
    pub incarnation: Option<u64>,
    /// The latest that the time can have been when it arrived. This replica's own clock may be slow.
    pub arrived_at: Timestamp,
}

/// The restores and the limits, as of the last linearizable read that a write needed.
#[derive(Default)]
pub(super) struct Fence(Option<(Arc<Restores>, Arc<Limits>)>);

impl Fence {
    /// Whether a write is known to pass, without a read. `current` may be behind.
    #[inline]
    pub fn is_known_to_pass(
        &self,
        cx: &Context,
        request: &Request,
        claim: Claim,
        current: Option<&StateMachine>,
    ) -> bool {
        let was_never_restored = cx.founding.is_some_and(|it| it.generation() == 0);
        if was_never_restored && claim.incarnation.is_none() || !request.has_transfers() {
            return true;
        }
        self.0.as_ref().is_some_and(|(restores, limits)| {
            let limits = current.map_or_else(|| limits.clone(), StateMachine::limits);
            restores.passage(request, claim.incarnation, &limits, claim.arrived_at) == Passage::Free
        })
    }

    /// The transfers for which [`Self::refusal`] has just refused a write that names no incarnation.
    pub fn old_transfers(&self, request: &Request, claim: Claim) -> Vec<Transfer> {
        let known = self.0.iter();
        let old =
            known.flat_map(|(it, limits)| it.old_transfers(request, limits, claim.arrived_at));
        old.collect()
    }

    /// Why a write may not be logged, if it may not. `state_machine` has applied its read index.
    pub fn refusal(
        &mut self,
        request: &Request,
        claim: Claim,
        state_machine: &StateMachine,
    ) -> Option<Rejection> {
        let known = (state_machine.restores(), state_machine.limits());
        let (restores, limits) = self.0.insert(known);
        match restores.passage(request, claim.incarnation, limits, claim.arrived_at) {
            Passage::Free => None,
            Passage::Closed => Some(Rejection::Unavailable(Unavailability::Closed)),
            Passage::Fenced => Some(Rejection::Fenced(restores.incarnation())),
        }
    }
}
