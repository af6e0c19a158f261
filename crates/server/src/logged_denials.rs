//! What the driver tells the TLS layer and the API of the log's denials.

use std::sync::Arc;

use mendlog_ledger::Denials;

/// The log's denials, as far as this replica has applied it.
#[derive(Clone, Default)]
pub struct LoggedDenials {
    /// Who is denied.
    pub denials: Arc<Denials>,
    /// Whether they include every denial that was answered before this process started.
    pub is_caught_up: bool,
}
