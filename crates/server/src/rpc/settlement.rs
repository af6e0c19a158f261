//! Converts the reads of positions, settlement cycles and returnable payments between the API's
//! messages and the state machine's types. The calls that use them are in `ledger.rs`.

use connectrpc::ConnectError;
use mendlog_api as api;
use mendlog_base::Position;
use mendlog_ledger::{AccountRange, BankId, BankState, Caller, Totals};
use mendlog_state::{Answer, Found, Query};

use super::encode;

/// The most returns in one page. Each is found only after the one before it has been read.
const MAX_RETURNS: usize = 100;

/// Decodes the bank that a read asks about. A bank may ask only about itself.
pub fn asked_bank(caller: Caller, bank: Option<u32>) -> Result<Option<BankId>, ConnectError> {
    match (caller, bank.map(BankId)) {
        (_, Some(BankId(0))) => Err(ConnectError::invalid_argument("bank must not be 0")),
        (Caller::Bank(own), Some(other)) if other != own => Err(ConnectError::permission_denied(
            "only the operator may read another bank's figures",
        )),
        (_, bank) => Ok(bank),
    }
}

/// The response to `GetPositions`.
pub fn positions(answer: Answer) -> Result<api::GetPositionsResponse, ConnectError> {
    let Found::Positions(cycle, banks) = answer.found else {
        return Err(encode::mismatch());
    };
    Ok(api::GetPositionsResponse {
        position: answer.position.0,
        cycle: cycle.number,
        first_position: cycle.position.0,
        banks: banks.into_iter().map(bank_state).collect(),
        ..Default::default()
    })
}

/// The response to `GetCycle` for cycle `asked`.
pub fn cycle(asked: u64, answer: Answer) -> Result<api::GetCycleResponse, ConnectError> {
    match answer.found {
        Found::Cycle(Some(cycle)) => Ok(api::GetCycleResponse {
            position: answer.position.0,
            cycle: cycle.start.number,
            first_position: cycle.start.position.0,
            last_position: cycle.last.0,
            opened_at: cycle.start.time.0,
            closed_at: cycle.closed_at.0,
            totals: cycle.totals.into_iter().map(totals).collect(),
            ..Default::default()
        }),
        Found::Cycle(None) if asked == 0 => {
            Err(ConnectError::not_found("no cycle has been closed"))
        }
        Found::Cycle(None) => Err(ConnectError::not_found(format!(
            "cycle {asked} has not been closed"
        ))),
        _ => Err(encode::mismatch()),
    }
}

/// Decodes a `GetReturnable` request.
pub fn decode_returnable(request: &api::GetReturnableRequestView) -> Result<Query, ConnectError> {
    let payment = Position(request.payment_position);
    match request.list_returns as usize {
        0 => Ok(Query::Returnable(payment)),
        limit @ ..=MAX_RETURNS => Ok(Query::Returns {
            payment,
            after: request.after_returned,
            limit,
        }),
        _ => Err(ConnectError::invalid_argument(format!(
            "list_returns must be at most {MAX_RETURNS}"
        ))),
    }
}

/// The response to `GetReturnable` for the position `asked`.
pub fn returnable(asked: u64, answer: Answer) -> Result<api::GetReturnableResponse, ConnectError> {
    let (returnable, returns) = match answer.found {
        Found::Returnable(returnable) => (returnable, Vec::new()),
        Found::Returns(returnable, returns) => (returnable, returns),
        _ => return Err(encode::mismatch()),
    };
    let returnable = returnable.ok_or_else(|| {
        ConnectError::not_found(format!("there is no payment to return at position {asked}"))
    })?;
    Ok(api::GetReturnableResponse {
        position: answer.position.0,
        original: encode::original(returnable.original).into(),
        debit_account: returnable.debit.0,
        credit_account: returnable.credit.0,
        remaining: returnable.remaining,
        returns: encode::entries(returns),
        ..Default::default()
    })
}

fn bank_state(state: BankState) -> api::BankState {
    let positions = state
        .positions
        .into_iter()
        .map(|position| api::BankPosition {
            totals: totals(position.totals).into(),
            held: position.held.to_string(),
            net_debit_cap: position.cap,
            unsettled: match position.unsettled {
                0 => String::new(),
                sum => sum.to_string(),
            },
            ..Default::default()
        });
    let debts = state.debts.into_iter().map(|debt| api::Debt {
        cycle: debt.cycle,
        currency: String::from_utf8_lossy(&debt.currency.0).into_owned(),
        amount: debt.amount.to_string(),
        ..Default::default()
    });
    let [first_account, last_account] = AccountRange::ends(state.account_range);
    api::BankState {
        bank: state.bank.0,
        status: i32::from(state.status as u8).into(),
        own_accounts: state.own_accounts,
        first_account,
        last_account,
        firm_only: state.receiving.firm_only,
        signed_off: state.receiving.signed_off,
        positions: positions.collect(),
        debts: debts.collect(),
        ..Default::default()
    }
}

fn totals(totals: Totals) -> api::Totals {
    api::Totals {
        bank: totals.bank.0,
        currency: String::from_utf8_lossy(&totals.currency.0).into_owned(),
        sent: totals.sent.to_string(),
        received: totals.received.to_string(),
        net: totals.net().to_string(),
        sent_count: totals.sent_count,
        received_count: totals.received_count,
        ..Default::default()
    }
}
