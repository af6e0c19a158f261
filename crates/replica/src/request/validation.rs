//! Validates a write against the log's history, before it is forwarded.
//!
//! A repeat must get its first outcome, even if the same transfer would be invalid as a new one. It may
//! have been loaded from another system, or logged by a release that checked less.

use mendlog_ledger::{Request, Transfer};
use mendlog_state::StateMachine;
use mendlog_store::Damage;

use crate::{Rejection, Unavailability};

/// Why a request that has not run may not be logged, if it may not.
pub(super) fn validate(
    request: &Request,
    state_machine: &StateMachine,
) -> Result<Option<Rejection>, Damage> {
    let sender = request.id().caller;
    let forged = state_machine.forged_returns(request)?;
    if !forged.is_empty() && !state_machine.are_unpayable(sender, &forged)? {
        return Ok(Some(Rejection::ForgedReturn));
    }
    let transfers = request
        .operations()
        .filter_map(|it| it.as_transfer().copied());
    let long_holds = Vec::from_iter(transfers.filter(Transfer::is_long_hold));
    if long_holds.is_empty() || state_machine.are_unpayable(sender, &long_holds)? {
        return Ok(None);
    }
    // The hold may be among the lines that have yet to be loaded.
    let may_be_loaded = state_machine.can_load() || state_machine.loading().is_closed();
    Ok(Some(match may_be_loaded {
        true => Rejection::Unavailable(Unavailability::Loading),
        false => Rejection::HoldTooLong,
    }))
}
