//! Decodes the requests, and encodes the answers, of `GetReceipt` and `GetConsistency`.

use connectrpc::ConnectError;
use mendlog_api as api;
use mendlog_api::reason::Reason;
use mendlog_base::Position;
use mendlog_ledger::{Caller, TransferId};
use mendlog_state::{Answer, Found, NoProof, Query, ReceiptOf};

use super::{decode, encode};

type Result<T> = std::result::Result<T, ConnectError>;

/// Decodes a `GetReceipt` request.
pub fn decode_receipt(caller: Caller, request: &api::GetReceiptRequestView) -> Result<Query> {
    let of = match (request.position, request.transfer_id, request.sender_bank) {
        (position @ 1.., "", None) => ReceiptOf::Position(Position(position)),
        (0, id, sender) if !id.is_empty() => ReceiptOf::Transfer(
            sender.map_or(caller, decode::sender),
            api::id::parse(id).map(TransferId).ok_or_else(|| {
                ConnectError::invalid_argument("transfer_id must be a UUID, with its hyphens")
            })?,
        ),
        _ => {
            return Err(ConnectError::invalid_argument(
                "set either position, or transfer_id and optionally sender_bank",
            ));
        }
    };
    Ok(Query::Receipt {
        of,
        with_request: request.with_request,
    })
}

/// The response to `GetReceipt`.
pub fn receipt(answer: Answer) -> Result<api::GetReceiptResponse> {
    let Found::Receipt(found) = answer.found else {
        return Err(refusal(&answer.found));
    };
    let (entry, receipt) = *found;
    Ok(api::GetReceiptResponse {
        receipt: receipt.to_string(),
        entry: encode::entry(entry).into(),
        ..Default::default()
    })
}

/// The response to `GetConsistency`.
pub fn consistency(answer: Answer) -> Result<api::GetConsistencyResponse> {
    let Found::Consistency(consistency) = answer.found else {
        return Err(refusal(&answer.found));
    };
    Ok(api::GetConsistencyResponse {
        proof: consistency.to_string(),
        ..Default::default()
    })
}

fn refusal(found: &Found) -> ConnectError {
    let Found::NoProof(reason) = *found else {
        return encode::mismatch();
    };
    match reason {
        NoProof::NoEntry => ConnectError::not_found("there is no such entry that you may see"),
        NoProof::LevelTooLow => Reason::Level.mark(ConnectError::failed_precondition(
            "this cluster gives no receipts until the operator runs `mendlog level raise`",
        )),
        NoProof::NoTree => ConnectError::failed_precondition(
            "nothing has been signed yet; receipts begin with the operator's first request",
        ),
        NoProof::BeforeTree(first) => ConnectError::failed_precondition(format!(
            "the entry was logged before receipts began, at position {first}"
        )),
        NoProof::BeyondTree(size) => ConnectError::failed_precondition(format!(
            "the log's tree has only {size} entries, so it does not extend your checkpoint; the ledger may have been restored to an earlier point"
        )),
        // The replica holds such a call until the entry is signed, and never returns this reason.
        NoProof::Unsigned(_) => encode::mismatch(),
    }
}
