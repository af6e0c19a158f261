//! Applies [a restore's fence](mendlog_ledger::Passage) to the writes of this replica's callers.
//!
//! A restore starts new processes, so once a linearizable read has found the ledger open, its history
//! of restores holds for the life of this one. Until then, and for any write that seems to be fenced,
//! the frontend makes such a read.

use std::sync::Arc;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{Limits, Passage, Request, Restores, Transfer};
use mendlog_replica_api::context::Context;
use mendlog_state::StateMachine;
use mendlog_store::Damage;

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
            let now = claim.arrived_at;
            let shows_no_wait =
                |it: &StateMachine| it.shows_no_wait(request, restores.incarnation(), now);
            restores.passage(request, claim.incarnation, &limits, now) == Passage::Free
                && (!restores.may_wait(request, &limits, now) || current.is_some_and(shows_no_wait))
        })
    }

    /// Decides what can be decided about a write from the summary of `state_machine`, which has applied
    /// the write's read index, and the log through `applied`.
    pub fn check(
        &mut self,
        request: &Request,
        claim: Claim,
        state_machine: &StateMachine,
        applied: Position,
    ) -> Verdict {
        let known = (state_machine.restores(), state_machine.limits());
        let (restores, limits) = self.0.insert(known);
        let incarnation = restores.incarnation();
        let now = claim.arrived_at;
        let old = match restores.passage(request, claim.incarnation, limits, now) {
            Passage::Closed => {
                return Verdict::Refused(Rejection::Unavailable(Unavailability::Closed));
            }
            Passage::Fenced if claim.incarnation.is_some() => {
                return Verdict::Refused(Rejection::Fenced(incarnation));
            }
            Passage::Fenced => restores.old_transfers(request, limits, now).collect(),
            Passage::Free if restores.may_wait(request, limits, now) => Vec::new(),
            Passage::Free => return Verdict::Free,
        };
        Verdict::Undecided(FenceCheck {
            old,
            incarnation,
            arrived_at: now,
            applied,
        })
    }
}

/// What the fence says of a write, after a read.
pub(super) enum Verdict {
    /// It may be logged.
    Free,
    /// It may not.
    Refused(Rejection),
    /// That depends on the ledger and its history, which only a job may read.
    Undecided(FenceCheck),
}

/// The rest of the fence's decision about a write that has never run.
pub(crate) struct FenceCheck {
    /// The transfers for which the request should have named the incarnation.
    old: Vec<Transfer>,
    incarnation: u64,
    arrived_at: Timestamp,
    /// A position that is not before the write's read index.
    applied: Position,
}

impl FenceCheck {
    /// Why the write may not be logged, if it may not. A transfer that the ledger is sure to refuse as a
    /// repeat stops nothing.
    pub fn refusal(
        &self,
        request: &Request,
        state_machine: &StateMachine,
    ) -> Result<Option<Rejection>, Damage> {
        let sender = request.id().caller;
        if !self.old.is_empty() && !state_machine.are_unpayable(sender, &self.old)? {
            return Ok(Some(Rejection::Fenced(self.incarnation)));
        }
        let (position, waiting) = state_machine.waiting(request, self.arrived_at);
        // The state machine may have been reloaded from a checkpoint of before the restore.
        if position < self.applied {
            return Ok(Some(Rejection::Unavailable(Unavailability::Reloading)));
        }
        let Some(&(_, awaited)) = waiting.first() else {
            return Ok(None);
        };
        let transfers = Vec::from_iter(waiting.iter().map(|it| it.0));
        let are_repeats = state_machine.are_unpayable(sender, &transfers)?;
        Ok((!are_repeats).then_some(Rejection::Unreconciled(self.incarnation, awaited)))
    }
}
