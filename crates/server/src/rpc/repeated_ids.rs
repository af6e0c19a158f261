//! Keeps the operator from taking its own IDs for the whole story of an ID that it has repeated for a bank.
//!
//! That ID's outcome is among the bank's IDs, and a read by ID does not say which bank. An answer that merely lacked
//! the entry would tell the operator to pay again.

use connectrpc::ConnectError;
use mendlog_api as api;
use mendlog_api::reason::Reason;
use mendlog_ledger::{Caller, TransferId};
use mendlog_state::{Answer, Found, Query};

use super::encode;

/// Fails if `caller` is the operator, and has repeated one of `ids`. Call it after the read that it guards, so that
/// it sees every repeat which that read could have.
pub async fn check_none<'a, Read: Future<Output = Result<Answer, ConnectError>>>(
    caller: Caller,
    ids: impl IntoIterator<Item = &'a str>,
    read: impl FnOnce(Query) -> Read,
) -> Result<(), ConnectError> {
    if caller != Caller::Operator {
        return Ok(());
    }
    let ids = Vec::from_iter(ids.into_iter().filter_map(api::id::parse).map(TransferId));
    if ids.is_empty() {
        return Ok(());
    }
    let Found::RepeatedIds(repeated) = read(Query::RepeatedIds(ids)).await?.found else {
        return Err(encode::mismatch());
    };
    let Some(first) = repeated.first() else {
        return Ok(());
    };
    Err(Reason::NameTheBank.mark(ConnectError::failed_precondition(format!(
        "the operator has repeated the ID {} for a bank, which may have paid it; name the debit account's bank as the sender, or 0 for only the operator's entries",
        api::id::format(first.0)
    ))))
}
