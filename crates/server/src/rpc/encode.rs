//! Converts the ledger's types and the replica's replies to the API's messages.

use std::collections::BTreeSet;

use buffa::EnumValue;
use connectrpc::{ConnectError, ErrorCode};
use mendlog_api as api;
use mendlog_api::reason::Reason;
use mendlog_base::Position;
use mendlog_ledger::{
    Account, AccountState, Caller, Horizon, Operation, Original, Outcome, Step, Transfer,
    TransferId, TransferKind,
};
use mendlog_replica::{Rejection, Reply};
use mendlog_state::{Entry, FirstUse, Moved, Repeat};

use super::decode::WriteName;

/// The gRPC error for a call that the replica rejected.
pub fn refusal(refusal: Rejection) -> ConnectError {
    let code = match refusal {
        Rejection::NumberUsed => ErrorCode::AlreadyExists,
        Rejection::Overloaded(_)
        | Rejection::DisksFull
        | Rejection::LogFull
        | Rejection::TransferRateLimit
        | Rejection::AttachmentRateLimit
        | Rejection::IdWindowFull
        | Rejection::NewClientLimit => ErrorCode::ResourceExhausted,
        Rejection::Unavailable(_) => ErrorCode::Unavailable,
        Rejection::LevelNotOffered(_)
        | Rejection::NotAnchored
        | Rejection::EarlyIdsUnchecked
        | Rejection::Fenced(_)
        | Rejection::Unreconciled(..)
        | Rejection::NotLoading
        | Rejection::LevelTooLow(_) => ErrorCode::FailedPrecondition,
        Rejection::ForgedReturn | Rejection::HoldTooLong => ErrorCode::InvalidArgument,
        Rejection::DataLoss => ErrorCode::DataLoss,
    };
    let error = ConnectError::new(code, refusal.to_string());
    match refusal {
        Rejection::Fenced(_) | Rejection::Unreconciled(..) => Reason::Fenced.mark(error),
        Rejection::LevelNotOffered(_)
        | Rejection::NotAnchored
        | Rejection::EarlyIdsUnchecked
        | Rejection::LevelTooLow(_) => Reason::Level.mark(error),
        _ => error,
    }
}

/// The error for a reply whose kind does not match its call, which would be a bug in the replica.
pub fn mismatch() -> ConnectError {
    ConnectError::internal("the replica's reply does not fit the call")
}

/// The response to a write request.
pub fn written(
    name: impl Into<WriteName>,
    reply: Result<Reply, Rejection>,
) -> Result<api::WriteResponse, ConnectError> {
    let WriteName { id, is_binary } = name.into();
    let (client_id, binary_client_id) = match is_binary {
        true => (String::new(), id.client.0.to_be_bytes().to_vec()),
        false => (api::id::format(id.client.0), Vec::new()),
    };
    let (receipt, found, repeats_moved) = match reply.map_err(refusal)? {
        Reply::Written(receipt) => (receipt, Vec::new(), Moved::default()),
        Reply::Repeated(receipt, found, moved) => (receipt, found, moved),
        _ => return Err(mismatch()),
    };
    let mut outcomes = Vec::from_iter(receipt.outcomes.iter().copied().map(outcome));
    // A client from before level 6 reads no repeats, and takes `IdUnverifiable` for a refusal. So that outcome is
    // given only once a search has found no payment. Every client knows that a duplicate may have been paid.
    for &(index, _) in found.iter().filter(|it| it.1 != FirstUse::Unverifiable) {
        if receipt.outcomes.get(index) == Some(&Outcome::IdUnverifiable) {
            outcomes[index] = outcome(Outcome::DuplicateId);
        }
    }
    let moved = match receipt.moved.is_empty() {
        true => Vec::new(),
        false => Vec::from_iter((0..receipt.outcomes.len()).map(|it| receipt.moved.get(it))),
    };
    Ok(api::WriteResponse {
        client_id,
        binary_client_id,
        request_number: id.number,
        first_position: receipt.first.0,
        outcomes,
        repeats: repeats(found, &repeats_moved),
        moved,
        ..Default::default()
    })
}

/// Encodes the first uses of a request's IDs, with what the sweeps among them `moved`.
pub fn repeats(repeats: Vec<Repeat>, moved: &Moved) -> Vec<api::Repeat> {
    use api::RepeatKind::*;
    let encode = |(index, first_use): Repeat| {
        let (kind, first) = match first_use {
            FirstUse::Same(position, outcome) => (REPEAT_KIND_SAME, Some((position, outcome))),
            FirstUse::Conflict(other) => (REPEAT_KIND_CONFLICT, other),
            FirstUse::NeverRan(attempt) => (
                REPEAT_KIND_NEVER_RAN,
                attempt.map(|position| (position, Outcome::TooOld)),
            ),
            FirstUse::Provisional => (REPEAT_KIND_PROVISIONAL, None),
            FirstUse::InDoubt(position, outcome) => {
                (REPEAT_KIND_UNKNOWN, Some((position, outcome)))
            }
            FirstUse::Unverifiable | FirstUse::Unknown => (REPEAT_KIND_UNKNOWN, None),
        };
        api::Repeat {
            index: index as u32,
            kind: kind.into(),
            first_outcome: first.map(|it| outcome(it.1)).unwrap_or_default(),
            first_position: first.map_or(0, |it| it.0.0),
            first_moved: moved.get(index),
            ..Default::default()
        }
    };
    repeats.into_iter().map(encode).collect()
}

/// Encodes an account with its balance.
pub fn account_state(state: AccountState) -> api::AccountState {
    let AccountState { balance, held, .. } = state;
    api::AccountState {
        account: account(state.account).into(),
        balance,
        held,
        debits_frozen: state.status.debits_frozen,
        credits_frozen: state.status.credits_frozen,
        closed: state.status.closed,
        ..Default::default()
    }
}

/// Encodes the response to a `GetTransfers` request. `request` must already have been decoded
/// without error.
pub fn transfers(
    request: &api::GetTransfersRequestView,
    position: Position,
    found: Vec<Entry>,
    horizon: Horizon,
) -> api::GetTransfersResponse {
    let mut not_in_window = Vec::new();
    if horizon.epochs > 0 && request.since.is_none() && request.until.is_none() {
        let transfers = found
            .iter()
            .filter_map(|entry| entry.result.as_ref())
            // Such an entry may be the late repeat of a payment that has left the window.
            .filter(|(_, outcome)| *outcome != mendlog_ledger::Outcome::TooOld)
            .filter_map(|(operation, _)| operation.as_transfer());
        let found_ids: BTreeSet<u128> = transfers.map(|transfer| transfer.id.0).collect();
        let asked = request.ids.iter().filter_map(|id| api::id::parse(id));
        not_in_window.extend(
            asked
                .filter(|id| !found_ids.contains(id))
                .map(api::id::format),
        );
    }
    api::GetTransfersResponse {
        position: position.0,
        entries: entries(found),
        not_in_window,
        window_start: horizon.time.0,
        ..Default::default()
    }
}

/// Encodes log entries.
pub fn entries(entries: Vec<Entry>) -> Vec<api::Entry> {
    entries.into_iter().map(entry).collect()
}

/// Encodes one log entry.
pub fn entry(entry: Entry) -> api::Entry {
    let mut message = api::Entry {
        position: entry.position.0,
        time: entry.shown_time().0,
        loaded_at: entry.kept_time().map_or(0, |_| entry.time.0),
        omitted_attachment: entry.annex.omitted() as u32,
        ..Default::default()
    };
    if let Some(request) = entry.request {
        // The client ID is nil if it was redacted because another bank sent the entry.
        if request.client.0 != 0 {
            message.client_id = api::id::format(request.client.0);
        }
        message.request_number = request.number;
        if let Caller::Bank(bank) = request.caller {
            message.sender_bank = bank.0;
        }
    }
    if let Some(author) = &entry.author {
        message.certificate_serial = author.certificate.to_string();
        message.operator_name = author.name.map(|it| it.to_string()).unwrap_or_default();
        if let Step::Approves { proposal, proposer } = author.step {
            message.proposal_position = proposal.0;
            message.proposed_by = proposer.to_string();
        }
    }
    if let Some((operation, result)) = entry.result {
        message.outcome = outcome(result);
        message.operation = match operation {
            Operation::Account(opened) => account(opened).into(),
            Operation::Transfer(note) if matches!(note.kind, TransferKind::Note) => {
                Some(api::entry::Operation::Note(transfer(note, &entry).into()))
            }
            Operation::Transfer(made) => Some(api::entry::Operation::Transfer(
                transfer(made.as_shown(result), &entry).into(),
            )),
            Operation::Control(control) => super::controls::encode(control).into(),
        };
    }
    message
}

/// Encodes where a look-up's IDs may have been used and forgotten.
pub fn forgotten_ids(forgotten: mendlog_state::ForgottenIds) -> api::ForgottenIds {
    let times = forgotten.times.as_ref();
    api::ForgottenIds {
        since: times.map_or(0, |times| times.start().0),
        until: times.map_or(0, |times| times.end().0),
        epochs: forgotten.epochs,
        kept_since: forgotten.kept_since.map(|time| time.0),
        may_need_id_checked: forgotten.may_need_checks,
        has_unchecked_early_ids: forgotten.has_unchecked_early_ids,
        ..Default::default()
    }
}

fn outcome(outcome: Outcome) -> EnumValue<api::Outcome> {
    i32::from(outcome as u8).into()
}

fn account(account: Account) -> api::Account {
    api::Account {
        id: account.id.0,
        bank: account.bank.0,
        currency: String::from_utf8_lossy(&account.currency.0).into_owned(),
        overdraft_limit: account.overdraft_limit,
        ..Default::default()
    }
}

fn transfer(transfer: Transfer, entry: &Entry) -> api::Transfer {
    use api::TransferKind::*;
    let (kind, timeout_seconds) = match transfer.kind {
        TransferKind::Immediate | TransferKind::Funding => (TRANSFER_KIND_IMMEDIATE, 0),
        TransferKind::Hold { timeout_seconds } | TransferKind::FirmHold { timeout_seconds } => {
            (TRANSFER_KIND_HOLD, timeout_seconds)
        }
        TransferKind::Post { .. } => (TRANSFER_KIND_POST, 0),
        TransferKind::Void { .. } => (TRANSFER_KIND_VOID, 0),
        TransferKind::Expire { .. } => (TRANSFER_KIND_EXPIRE, 0),
        TransferKind::Note => (TRANSFER_KIND_NOTE, 0),
        TransferKind::Return { .. } => (TRANSFER_KIND_RETURN, 0),
    };
    let original = match transfer.kind {
        TransferKind::Return { original, .. } => self::original(original).into(),
        _ => Default::default(),
    };
    let spell = |id: TransferId| {
        if id == TransferId::NIL {
            String::new()
        } else {
            api::id::format(id.0)
        }
    };
    api::Transfer {
        id: spell(transfer.id),
        kind: kind.into(),
        debit_account: transfer.debit.0,
        credit_account: transfer.credit.0,
        amount: transfer.amount,
        hold_id: transfer.kind.closes().map(spell).unwrap_or_default(),
        timeout_seconds,
        linked: transfer.linked,
        firm: transfer.kind.is_firm(),
        funding: matches!(transfer.kind, TransferKind::Funding),
        created_at: transfer.created_at.map_or(0, |date| date.0),
        named_by_date: transfer.named_by_date,
        id_checked: transfer.id_checked,
        up_to: transfer.terms.up_to.map_or(0, u64::from),
        despite_freeze: transfer.terms.despite_freeze,
        loaded: transfer.loaded,
        original,
        reason: transfer.kind.reason().as_str().to_owned(),
        reference: entry.reference().to_owned(),
        attachment: entry.attachment().to_vec(),
        ..Default::default()
    }
}

/// Encodes the payment that a return names.
pub fn original(original: Original) -> api::Original {
    api::Original {
        id: api::id::format(original.id.0),
        position: original.position.0,
        time: original.time.0,
        amount: original.amount,
        seal: original.mac,
        ..Default::default()
    }
}

#[cfg(test)]
mod tests {
    use mendlog_ledger::{ClientId, RequestId};
    use mendlog_state::WriteAnswer;

    use super::*;

    /// Bug U17.
    #[test]
    fn an_unverifiable_id_is_called_a_duplicate_unless_no_payment_was_found() {
        let told = [
            FirstUse::Same(Position(1), Outcome::Accepted),
            FirstUse::InDoubt(Position(1), Outcome::Accepted),
            FirstUse::Unknown,
            FirstUse::Unverifiable,
        ];
        let id = RequestId {
            caller: Caller::Operator,
            client: ClientId(1),
            number: 1,
        };
        let answer = WriteAnswer {
            first: Position(5),
            outcomes: vec![Outcome::IdUnverifiable; 4].into(),
            moved: Moved::default(),
        };
        let repeats = Vec::from_iter(told.into_iter().enumerate());
        let response = written(id, Ok(Reply::Repeated(answer, repeats, Moved::default())));
        let mut due = [outcome(Outcome::DuplicateId); 4];
        due[3] = outcome(Outcome::IdUnverifiable);
        assert_eq!(response.unwrap().outcomes, due);
    }
}
