//! An entry as queries return it, and what of it each caller may see.

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{
    AccountId, Caller, CertificateSerial, ClientId, Operation, Outcome, RequestId,
};

use crate::payload::Payload;

/// A committed entry and its outcome, as returned to a client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The entry's position in the log.
    pub position: Position,
    /// The time of the entry's batch.
    pub time: Timestamp,
    /// The request that the entry belongs to. `None` if the primary logged the entry on its own
    /// initiative, as it does for an expiry.
    pub request: Option<RequestId>,
    /// The entry's operation and outcome. `None` for a placeholder, such as an entry of a repeated
    /// request.
    pub result: Option<(Operation, Outcome)>,
    /// The operator's certificate, on a control that was sent over TLS.
    pub certificate: Option<CertificateSerial>,
}

impl Entry {
    /// Decodes an entry's payload, and pairs it with its outcome.
    pub(crate) fn new(payload: &Payload, outcome: Option<Outcome>) -> Self {
        Self {
            position: payload.position,
            time: payload.time,
            request: payload.label.map(|label| label.request),
            certificate: payload.certificate.copied().map(CertificateSerial),
            result: outcome
                .and_then(|outcome| Some((Operation::decode(payload.operation)?, outcome))),
        }
    }

    /// Returns who sent the entry, or `None` if the cluster wrote it itself.
    pub fn sender(&self) -> Option<Caller> {
        self.request.map(|request| request.caller)
    }

    /// Whether the entry is left out of `viewer`'s feed although it names one of its accounts.
    /// Another sender's refused attempt to open that account says what the sender wanted for itself.
    pub(crate) fn is_hidden_from(&self, viewer: Caller) -> bool {
        let is_refused_opening = matches!(
            self.result,
            Some((Operation::Account(_), outcome)) if outcome != Outcome::Accepted
        );
        is_refused_opening && viewer != Caller::Operator && self.sender() != Some(viewer)
    }

    /// Whether the entry is one of the operator's markers of `mendlog import`. Any bank that knows
    /// the ID may look it up, or it would pay again a file that the operator has imported. A marker
    /// has only hashes in it, and names no real account.
    pub(crate) fn is_operators_import_marker(&self) -> bool {
        let Some((Operation::Transfer(transfer), outcome)) = &self.result else {
            return false;
        };
        self.sender() == Some(Caller::Operator)
            && *outcome != Outcome::Accepted
            && transfer.debit == AccountId(u64::MAX - 1)
            && transfer.credit == AccountId(u64::MAX)
            && transfer.reference.as_str() == "marker of mendlog import"
    }

    /// Removes the entries that are hidden from `viewer`, and redacts the others.
    pub(crate) fn screen(entries: &mut Vec<Self>, viewer: Caller) {
        entries.retain(|entry| !entry.is_hidden_from(viewer));
        for entry in entries {
            entry.redact_for(viewer);
        }
    }

    /// Clears the fields that `viewer` may not see. Call this on every entry before returning it to
    /// a caller. A bank is not shown another sender's client ID and request number, which would
    /// reveal how much traffic that sender has. A bank is also not told that another sender lacks
    /// funds, or is frozen, suspended or at a limit.
    pub fn redact_for(&mut self, viewer: Caller) {
        if let Some(request) = &mut self.request
            && viewer != Caller::Operator
            && viewer != request.caller
        {
            *request = RequestId {
                caller: request.caller,
                client: ClientId(0),
                number: 0,
            };
            if let Some((_, outcome)) = &mut self.result {
                *outcome = outcome.for_counterparty();
            }
        }
    }
}
