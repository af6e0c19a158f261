//! Words for the ledger's refusals. Some outcomes have several causes, which the refused item tells apart.

use mendlog_client::{Outcome, Transfer};

/// What to do after any answer to a post but its acceptance.
pub const VOID_THE_HOLD_FIRST: &str = "that does not close the hold, which the other bank or the operator can still post: before you pay in another way, void it, or see that it has expired";

/// Says what became of a transfer.
pub fn transfer_verdict(transfer: &Transfer, outcome: Outcome) -> String {
    let words = match outcome {
        Outcome::ChainFailed if transfer.loaded => "its load had stopped at an earlier line",
        Outcome::TooOld if transfer.loaded => {
            "its time is in the future by the cluster's clock, or before the last that is loaded"
        }
        Outcome::NotPermitted if transfer.loaded => {
            "another load has begun, or the ledger has been opened"
        }
        Outcome::HoldNotOpen if transfer.loaded => {
            "no hold with its hold_id and its accounts was open at its time"
        }
        Outcome::NotPermitted if transfer.despite_freeze => "only the operator may pass a freeze",
        Outcome::NotPermitted if transfer.funding => "only the operator may send funding",
        Outcome::NotPermitted if transfer.kind.hold_id().is_some() => {
            "that hold is for another bank to close"
        }
        Outcome::NotPermitted => "the account is another bank's",
        other => return other.to_string(),
    };
    words.to_owned()
}

/// Why an account was not opened. The usual wording of `NotPermitted` names no cause.
pub fn why_not_opened(refusal: Outcome) -> String {
    match refusal {
        Outcome::NotPermitted => "its number is outside your range, or its bank, currency or overdraft is not yours to choose".to_owned(),
        other => other.to_string(),
    }
}
