//! Keeps an approval from paying under an ID that has been used, and that the ledger has forgotten.
//!
//! The approver did not choose the proposal's IDs, and may call with any client. So the replica makes
//! the search that the commands make before they send a chosen ID.

use std::collections::{BTreeMap, BTreeSet};

use connectrpc::ConnectError;
use mendlog_base::Position;
use mendlog_ledger::{Caller, Outcome, Transfer};
use mendlog_state::{Answer, Entry, Found, Query};

use super::encode;

type Result<T> = std::result::Result<T, ConnectError>;

/// Fails if the open proposal at `proposal` has a transfer whose ID the operator, or the debit
/// account's bank, has used in history that only the archive has.
pub async fn check_unused<Read: Future<Output = Result<Answer>>>(
    proposal: Position,
    entries: &[Entry],
    read: impl Fn(Query) -> Read,
) -> Result<()> {
    // The ledger refuses a repeat of a dated version 7 ID by itself.
    let transfers = entries.iter().filter_map(transfer_of);
    let chosen =
        Vec::from_iter(transfers.filter(|it| it.id.date().is_none() || it.created_at.is_none()));
    if chosen.is_empty() {
        return Ok(());
    }
    let Found::Approvals(approvals, _) = read(Query::Approvals).await?.found else {
        return Err(encode::mismatch());
    };
    // A closed proposal pays nothing, and the retry of its approval must get the first answer.
    if approvals.proposals().all(|it| it.position != proposal) {
        return Ok(());
    }
    let debited = BTreeSet::from_iter(chosen.iter().map(|it| it.debit));
    let Found::Accounts(accounts) = read(Query::Accounts(Vec::from_iter(debited))).await?.found
    else {
        return Err(encode::mismatch());
    };
    let banks = BTreeMap::from_iter(accounts.iter().map(|it| (it.account.id, it.account.bank)));
    let mut by_sender = BTreeMap::from([(Caller::Operator, chosen.clone())]);
    for transfer in chosen.into_iter().filter(|it| it.kind.closes().is_none()) {
        if let Some(&bank) = banks.get(&transfer.debit) {
            by_sender
                .entry(Caller::Bank(bank))
                .or_default()
                .push(transfer);
        }
    }
    for (sender, transfers) in by_sender {
        if let Some(position) = forgotten_use(sender, &transfers, &read).await? {
            return Err(ConnectError::failed_precondition(format!(
                "the transfer at position {position} has already used one of the proposal's IDs, so nothing was approved; withdraw the proposal"
            )));
        }
    }
    Ok(())
}

/// The position of an entry of `sender` that had the ID of one of `transfers`, and owns it no longer.
async fn forgotten_use<Read: Future<Output = Result<Answer>>>(
    sender: Caller,
    transfers: &[Transfer],
    read: impl Fn(Query) -> Read,
) -> Result<Option<Position>> {
    let ids = Vec::from_iter(transfers.iter().map(|it| it.id));
    let in_use = Query::TransfersOrKept {
        sender: Some(sender),
        ids: ids.clone(),
    };
    let Found::TransfersOrKept(owners, horizon, forgotten) = read(in_use).await?.found else {
        return Err(encode::mismatch());
    };
    let Some(times) = forgotten.times else {
        return Ok(None);
    };
    let search = Query::TransfersDuring {
        sender: Some(sender),
        ids,
        times,
    };
    let Found::Transfers(uses, _) = read(search).await?.found else {
        return Err(ConnectError::failed_precondition(
            "many transfers have already used the proposal's IDs, so nothing was approved; withdraw the proposal",
        ));
    };
    let remembered = BTreeSet::from_iter(owners.iter().map(|it| it.position));
    // A payment that is passed on keeps its UETR, but debits another account.
    let debits = BTreeSet::from_iter(transfers.iter().map(|it| (it.id, it.debit)));
    let is_same = |it: Transfer| sender == Caller::Operator || debits.contains(&(it.id, it.debit));
    let mut decided = uses
        .iter()
        .filter(|it| !matches!(it.result, Some((_, Outcome::TooOld))));
    let found = decided.find(|it| {
        it.position <= horizon.position
            && !remembered.contains(&it.position)
            && transfer_of(it).is_some_and(is_same)
    });
    Ok(found.map(|it| it.position))
}

fn transfer_of(entry: &Entry) -> Option<Transfer> {
    entry.result?.0.as_transfer().copied()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use mendlog_base::Timestamp;
    use mendlog_state::ForgottenIds;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the call outlasts five seconds")]
    async fn known_bug_t20_a_check_whose_search_gets_no_answer_ends_in_time() {
        let read = async |query| {
            sleep(Duration::from_secs(3)).await;
            if !matches!(query, Query::TransfersOrKept { .. }) {
                return Err(ConnectError::unavailable("the search has yet to end"));
            }
            let forgotten = ForgottenIds {
                times: Some(Timestamp(0)..=Timestamp(1)),
                epochs: 1,
                kept_since: None,
            };
            Ok(Answer {
                position: Position(1),
                found: Found::TransfersOrKept(Vec::new(), Default::default(), forgotten),
            })
        };
        let began = Instant::now();

        forgotten_use(Caller::Operator, &[], read)
            .await
            .unwrap_err();

        let took = began.elapsed();
        assert!(took.as_secs() <= 5, "the call outlasts five seconds");
    }
}
