//! Keeps a bank's retry from being paid again once the cluster runs without TLS.
//!
//! Every caller is then the operator, and its requests have no author, so their IDs are not
//! [shared](mendlog_ledger::IdOwner) with any bank. If banks have used the ledger, the primary gives those
//! requests an author with no name and the serial number 0. A ledger that never had banks pays nothing for this.

use mendlog_cluster::clock::Arrival;
use mendlog_ledger::{Author, Caller, CertificateSerial, Request};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::CallId;
use mendlog_vsr::BootId;

/// Writes that one frontend has forwarded together.
pub(crate) struct Forwarded {
    pub arrival: Arrival,
    pub frontend: BootId,
    /// The revision of the denials against which they were checked.
    pub revision: u64,
    pub requests: Vec<(CallId, Request)>,
}

impl Forwarded {
    /// Whether any of them has transfers whose IDs are not shared.
    pub fn has_unshared_ids(&self) -> bool {
        self.requests.iter().any(|it| has_unshared_ids(&it.1))
    }

    /// Makes the operator's transfers share their IDs with the debited banks.
    pub fn share_ids(&mut self) {
        let nobody = Author::unnamed(CertificateSerial([0; 20]));
        for (_, request) in self
            .requests
            .iter_mut()
            .filter(|it| has_unshared_ids(&it.1))
        {
            let signed = request.clone().with_author(nobody);
            *request = signed.expect("the operator may act alone");
        }
    }
}

fn has_unshared_ids(request: &Request) -> bool {
    request.id().caller == Caller::Operator && request.has_transfers() && request.author().is_none()
}

/// The writes that wait until this process has applied enough of the log to know whether banks have used it.
#[derive(Default)]
pub(crate) struct EarlyWrites(Vec<Forwarded>);

impl EarlyWrites {
    /// Keeps `writes`, and drops those whose calls have timed out.
    pub fn hold(&mut self, cx: &Context, writes: Forwarded) {
        (self.0).retain(|it| cx.now - it.arrival.at < cx.tuning.call_timeout);
        self.0.push(writes);
    }

    /// Removes them all, oldest first.
    pub fn take(&mut self) -> Vec<Forwarded> {
        std::mem::take(&mut self.0)
    }
}
