//! Stops the level 3 release's `mendlog import` from running a name that has run before.
//!
//! That command does not look for altered lines, so it pays a line again if a spreadsheet has
//! rewritten it. Its lines look like any others. But before it sends one, it asks for its name's
//! marker alone, in the ID window only. Every later release asks for kept IDs too.

use connectrpc::ConnectError;
use mendlog_ledger::Caller;
use mendlog_state::{Found, Query};

/// The reads whose answers must pass [`check`] before `query` is answered. Most queries have none.
pub fn reads_before(caller: Caller, query: &Query) -> Vec<Query> {
    let Query::TransfersFrom(sender, ids) = query else {
        return Vec::new();
    };
    // A marker's ID is a version 8 UUID.
    let may_be_marker = matches!(ids[..], [id] if (id.0 >> 76) & 0xf == 8);
    if *sender != caller || !may_be_marker {
        return Vec::new();
    }
    let of = |sender| Query::TransfersOrKept {
        sender,
        ids: ids.clone(),
    };
    vec![of(None), of(Some(Caller::Operator))]
}

/// Fails if one of those reads has found a marker.
pub fn check(found: &Found) -> Result<(), ConnectError> {
    if let Found::TransfersOrKept(entries, ..) = found
        && entries.iter().any(|it| it.is_import_marker())
    {
        return Err(ConnectError::invalid_argument(
            "this --name has been imported before, and this release of `mendlog import` could pay its lines twice; upgrade the command",
        ));
    }
    Ok(())
}
