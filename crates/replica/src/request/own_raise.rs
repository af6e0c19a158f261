//! The one raise of the level that the primary makes unasked. See `docs/design/upgrades.md`.
//!
//! Levels 1 and 2 have rules that are known to be wrong. Every release that can run beside this one
//! offers level 3, so a raise to it prevents no rollback.

use mendlog_base::Level;
use mendlog_ledger::{Caller, ClientId, Control, Operation, Request, RequestId};
use mendlog_state::StateMachine;

use crate::cluster::gossip::Peers;
use crate::context::Context;

/// The client ID under which the raise is logged. A raise is the operator's request at every level.
const CLIENT: ClientId = ClientId(u128::from_be_bytes(*b"raise to level 3"));

/// The request that raises the ledger to level 3, if that is due. It is not while the raise could
/// stop a bank, or while the operator holds a replica at a lower level.
pub(super) fn due(cx: &Context, peers: &Peers, state_machine: &StateMachine) -> Option<Request> {
    let is_due = cx.levels.in_force() < Level::SAFEGUARDS
        && state_machine.stats().is_ready_for_safeguards
        && peers.not_offering(cx, Level::SAFEGUARDS).is_empty();
    is_due.then(|| {
        let id = RequestId {
            caller: Caller::Operator,
            client: CLIENT,
            number: 1,
        };
        let raise = Operation::Control(Control::RaiseLevel(Level::SAFEGUARDS));
        Request::new(id, &[raise]).expect("a raise is a valid request")
    })
}
