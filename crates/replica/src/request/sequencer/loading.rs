//! Decides which requests the primary logs during [the loading phase](mendlog_ledger::Loading), and
//! which loaded transfers it logs at any time. The ledger would refuse the others, but that would use
//! up a bank's IDs, and fill the log with refusals whenever a loader's requests arrive out of order.

use mendlog_ledger::{Caller, Loading, Request, RequestId};

use crate::{Rejection, Unavailability};

/// What becomes of a request.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Turn {
    Now,
    /// An earlier request of the same load has yet to arrive. Its frontend sends this one again.
    Later,
    Never(Rejection),
}

/// Judges requests in the order in which they would be sealed.
pub(super) struct LoadOrder {
    is_closed: bool,
    next: Option<RequestId>,
}

impl LoadOrder {
    /// `sealed` has the requests that follow the applied state `loading`.
    pub fn new<'a>(loading: &Loading, sealed: impl Iterator<Item = &'a Request>) -> Self {
        let mut order = Self {
            is_closed: loading.is_closed(),
            next: loading.next_request(),
        };
        sealed.for_each(|request| _ = order.judge(request));
        order
    }

    pub fn judge(&mut self, request: &Request) -> Turn {
        let id = request.id();
        if !request.is_loaded() {
            let is_set_up = id.caller == Caller::Operator && !request.has_transfers();
            return match self.is_closed && !is_set_up {
                true => Turn::Never(Rejection::Unavailable(Unavailability::Loading)),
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
