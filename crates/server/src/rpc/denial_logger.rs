//! Logs the entries of this replica's `--deny-list`, so that every replica enforces them.

use std::sync::Arc;

use mendlog_ledger::{
    Caller, ClientId, Control, MAX_ITEMS, Operation, Request, RequestId, Subject,
};

use super::dispatch::Dispatcher;
use super::{CallerContext, Shared, denial_guard};
use crate::config::TLS_RELOAD_PERIOD;

/// Sends a denial for each entry that the log lacks, for as long as the process runs. The entries
/// carry this replica's certificate, which tells an auditor whose file they came from.
pub(super) async fn run(shared: Arc<Shared>, dispatcher: Arc<Dispatcher>) {
    let caller_context = CallerContext::internal(&shared.metrics);
    let mut random = [0; 16];
    getrandom::fill(&mut random).expect("the server has already drawn random numbers");
    let mut id = RequestId {
        caller: Caller::Operator,
        client: ClientId(u128::from_le_bytes(random) | 1),
        number: 0,
    };
    loop {
        tokio::time::sleep(TLS_RELOAD_PERIOD / 4).await;
        let mut unlogged = shared.security.unlogged_denials();
        let deny = |subject| {
            Operation::Control(Control::SetAccess {
                subject,
                is_allowed: false,
            })
        };
        while !unlogged.is_empty() {
            let controls: Vec<_> = unlogged.iter().copied().take(MAX_ITEMS).map(deny).collect();
            id.number += 1;
            let request = Request::new(id, &controls).expect("the file's entries are valid");
            let request = request.with_certificate(shared.security.own_serial());
            match denial_guard::write(&shared, &dispatcher, &caller_context, request).await {
                // The voters' certificates stay denied only here, and must not hold up the other entries.
                Err(no_quorum) => unlogged.retain(|subject| match subject {
                    Subject::Certificate(serial) => no_quorum.spares(*serial),
                    _ => true,
                }),
                Ok(_) => break,
            }
        }
        // After a failure the entries are still unlogged, so the next round sends them again. After
        // a success, this replica may need a moment to apply them.
        tokio::time::sleep(TLS_RELOAD_PERIOD).await;
    }
}
