//! Decodes the requests, and encodes the answers, of the calls that ask about holds or list a
//! bank's accounts.

use connectrpc::ConnectError;
use mendlog_api as api;
use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{AccountId, BankId, Caller, Operation, PlacedHold, TransferKind};
use mendlog_state::{HoldStatus, Query};

use super::encode;
use crate::config::{DEFAULT_LIST_ITEMS, MAX_LIST_ITEMS};

type Result<T> = std::result::Result<T, ConnectError>;

/// Decodes a `GetHolds` request.
pub fn decode_holds(request: &api::GetHoldsRequestView) -> Result<Query> {
    let count = request.positions.len();
    if !(1..=MAX_LIST_ITEMS).contains(&count) {
        return Err(ConnectError::invalid_argument(format!(
            "positions must have from 1 to {MAX_LIST_ITEMS} items, not {count}"
        )));
    }
    let positions = request.positions.iter().copied().map(Position);
    Ok(Query::Holds(positions.collect()))
}

/// Decodes a `ListOpenHolds` request.
pub fn decode_open_holds(caller: Caller, request: &api::ListOpenHoldsRequestView) -> Result<Query> {
    let bank = listed_bank(caller, request.bank)?
        .ok_or_else(|| ConnectError::invalid_argument("bank must be set by the operator"))?;
    let after = (
        Timestamp(request.after_deadline),
        Position(request.after_position),
    );
    let limit = page_size(request.limit)?;
    Ok(match request.incoming {
        true => Query::IncomingHolds { bank, after, limit },
        false => Query::OpenHolds { bank, after, limit },
    })
}

/// Decodes a `ListAccounts` request.
pub fn decode_account_list(
    caller: Caller,
    request: &api::ListAccountsRequestView,
) -> Result<Query> {
    Ok(Query::AccountList {
        bank: listed_bank(caller, request.bank)?,
        after: (request.after_account != 0).then_some(AccountId(request.after_account)),
        limit: page_size(request.limit)?,
    })
}

/// The bank whose accounts or holds are to be listed. It is `None` only if the caller is the
/// operator and named no bank.
fn listed_bank(caller: Caller, asked: Option<u32>) -> Result<Option<BankId>> {
    match (caller, asked.map(BankId)) {
        (_, Some(BankId(0))) => Err(ConnectError::invalid_argument("bank must not be 0")),
        (Caller::Operator, bank) => Ok(bank),
        (Caller::Bank(own), bank) if bank.is_none_or(|bank| bank == own) => Ok(Some(own)),
        (Caller::Bank(_), _) => Err(ConnectError::permission_denied(
            "only the operator may list another bank's accounts or holds",
        )),
    }
}

pub(super) fn page_size(limit: u32) -> Result<usize> {
    match limit as usize {
        0 => Ok(DEFAULT_LIST_ITEMS),
        limit @ ..=MAX_LIST_ITEMS => Ok(limit),
        _ => Err(ConnectError::invalid_argument(format!(
            "limit must be at most {MAX_LIST_ITEMS}"
        ))),
    }
}

/// Encodes a hold that is open.
pub fn encode_open_hold(hold: PlacedHold) -> api::Hold {
    api::Hold {
        position: hold.position.0,
        id: api::id::format(hold.id.0),
        sender_bank: match hold.sender {
            Caller::Operator => 0,
            Caller::Bank(bank) => bank.0,
        },
        debit_account: hold.debit.0,
        credit_account: hold.credit.0,
        amount: hold.amount,
        deadline: hold.deadline.0,
        firm: hold.is_firm,
        state: api::HoldState::HOLD_STATE_OPEN.into(),
        ..Default::default()
    }
}

/// Encodes a hold with its state.
pub fn encode_hold(status: HoldStatus) -> api::Hold {
    let open = api::Hold {
        reference: Some(status.reference),
        ..encode_open_hold(status.hold)
    };
    let Some(entry) = status.closed_by else {
        return open;
    };
    let operation = entry.result.as_ref().map(|(operation, _)| operation);
    let state = match operation.and_then(Operation::as_transfer).map(|it| it.kind) {
        Some(TransferKind::Post { .. }) => api::HoldState::HOLD_STATE_POSTED,
        Some(TransferKind::Void { .. }) => api::HoldState::HOLD_STATE_VOIDED,
        Some(TransferKind::Expire { .. }) => api::HoldState::HOLD_STATE_EXPIRED,
        _ => api::HoldState::HOLD_STATE_UNSPECIFIED,
    };
    api::Hold {
        state: state.into(),
        closed_by: encode::entry(entry).into(),
        ..open
    }
}
