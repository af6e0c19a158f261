//! Decides which requests the primary logs during [the loading phase](mendlog_ledger::Loading), and
//! which loaded transfers it logs at any time. The ledger would refuse the others, but that would use
//! up a bank's IDs, and fill the log with refusals whenever a loader's requests arrive out of order.
//!
//! Ordinary transfers are also held back while a load could still begin. The ledger has no account then, so it
//! would refuse each one for good, although the older system may have paid it.

use mendlog_ledger::{Caller, Operation, Request, RequestId};
use mendlog_state::StateMachine;

use crate::{Rejection, Unavailability};

/// What becomes of a request.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Turn {
    Now,
    /// An earlier request of the same load has yet to arrive, or the first accounts to be applied. Its frontend sends this one again.
    Later,
    Never(Rejection),
}

/// Judges requests in the order in which they would be sealed.
pub(super) struct LoadOrder {
    is_closed: bool,
    can_load: bool,
    /// Whether an earlier request may open accounts.
    has_accounts: bool,
    next: Option<RequestId>,
}

impl LoadOrder {
    /// `sealed` has the requests that follow the applied state.
    pub fn new<'a>(applied: &StateMachine, sealed: impl Iterator<Item = &'a Request>) -> Self {
        let loading = applied.loading();
        let mut order = Self {
            is_closed: loading.is_closed(),
            can_load: applied.can_load(),
            has_accounts: false,
            next: loading.next_request(),
        };
        sealed.for_each(|request| _ = order.judge(request));
        order
    }

    pub fn judge(&mut self, request: &Request) -> Turn {
        let id = request.id();
        if !request.is_loaded() {
            let is_set_up = id.caller == Caller::Operator && !request.has_transfers();
            let refusal = Turn::Never(Rejection::Unavailable(Unavailability::Loading));
            if self.is_closed && !is_set_up {
                return refusal;
            }
            self.has_accounts |= opens_accounts(request);
            return match self.can_load && request.has_transfers() {
                true if self.has_accounts => Turn::Later,
                true => refusal,
                false => Turn::Now,
            };
        }
        match self.next.as_mut().filter(|it| it.client == id.client) {
            Some(next) if id.number == next.number => {
                next.number += 1;
                Turn::Now
            }
            // A lower number is that of a request that is in the log, so its next copy gets its answer.
            Some(_) => Turn::Later,
            None => Turn::Never(Rejection::NotLoading),
        }
    }
}

/// Whether applying `request` to the state `applied` may change what [`LoadOrder`] decides.
pub(super) fn changes_order(applied: &StateMachine, request: &Request) -> bool {
    let is_new = applied.can_load() && !applied.loading().is_closed();
    request.changes_loading() || is_new && opens_accounts(request)
}

fn opens_accounts(request: &Request) -> bool {
    matches!(request.operations().next(), Some(Operation::Account(_)))
}
