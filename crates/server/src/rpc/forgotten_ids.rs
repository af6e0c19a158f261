//! Keeps an approval from paying under an ID that the ledger has forgotten.
//!
//! The approver did not choose the proposal's IDs or dates, and may call with any client. So the replica makes
//! the search of `CheckTransfers` and trusts no date. It goes on from where it stopped if the call is made again.

use connectrpc::ConnectError;
use mendlog_base::{Level, Timestamp};
use mendlog_ledger::{Operation, Request, Step, Transfer};
use mendlog_state::{Answer, FirstOutcomes, FirstUse, Found, Query, Stage};

use super::encode;

type Result<T> = std::result::Result<T, ConnectError>;

/// Fails if the request `approval` has a transfer whose ID was used before the ID window, on a ledger that
/// has forgotten any random ID.
pub async fn check_unused<Read: Future<Output = Result<Answer>>>(
    approval: &Request,
    level: Level,
    read: impl Fn(Query) -> Read,
) -> Result<()> {
    // The ledger refuses a repeat of a dated version 7 ID by itself, and from level 6 of any.
    let is_chosen =
        |it: &Transfer| it.id.date().is_none() || level < Level::V6 && it.created_at.is_none();
    let transfers = approval
        .operations()
        .filter_map(|it| it.as_transfer().copied());
    let mut chosen = Vec::from_iter(transfers.filter(is_chosen));
    if chosen.is_empty() {
        return Ok(());
    }
    let Found::Approvals(approvals, _) = read(Query::Approvals).await?.found else {
        return Err(encode::mismatch());
    };
    // A closed proposal pays nothing.
    let is_approved =
        |at| matches!(approval.step(), Step::Approves { proposal, .. } if proposal == at);
    if !approvals.proposals().any(|it| is_approved(it.position)) {
        return Ok(());
    }
    let extent = Query::TransfersOrKept {
        sender: None,
        ids: chosen.iter().map(|it| it.id).collect(),
    };
    let Found::TransfersOrKept(in_use, horizon, forgotten) = read(extent).await?.found else {
        return Err(encode::mismatch());
    };
    // From level 6 the approval itself refuses a date that is too old, and an ID that is kept, with the first outcome.
    let is_refused = |at| level >= Level::V6 && in_use.iter().any(|it| it.position == at);
    chosen.retain(|it| level < Level::V6 || it.created_at.is_none_or(|date| date > horizon.time));
    if forgotten.times.is_none() || chosen.is_empty() {
        return Ok(());
    }

    let alone = |it| {
        Operation::Transfer(Transfer {
            linked: false,
            named_by_date: false,
            ..it
        })
    };
    let chosen = Vec::from_iter(chosen.into_iter().map(alone));
    let question = FirstOutcomes {
        request: Request::new(approval.id(), &chosen).map_err(|it| ConnectError::internal(it.0))?,
        stage: Stage::Unsent {
            trusts_dates: false,
            since: Timestamp(0),
        },
        may_wait: true,
    };
    let answer = read(Query::FirstOutcomes(Box::new(question))).await?;
    let Found::FirstOutcomes { repeats, .. } = answer.found else {
        return Err(encode::mismatch());
    };
    for (_, first_use) in repeats {
        match first_use {
            FirstUse::Same(at, _)
            | FirstUse::Conflict(Some((at, _)))
            | FirstUse::InDoubt(at, _)
                if at <= horizon.position && !is_refused(at) =>
            {
                return Err(ConnectError::failed_precondition(format!(
                    "the transfer at position {at} has already used one of the proposal's IDs, so nothing was approved; withdraw the proposal"
                )));
            }
            FirstUse::Unknown => {
                return Err(ConnectError::unavailable(
                    "the archive could not be searched for the proposal's IDs, so nothing was approved",
                ));
            }
            _ => {}
        }
    }
    Ok(())
}
