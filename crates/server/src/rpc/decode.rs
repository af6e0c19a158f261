//! Converts the API's request messages to the ledger's types.
//!
//! This checks only what the ledger's types cannot represent, such as an ID that is not a UUID or a
//! timeout on a transfer that is not a hold. [`Request::new`] does the rest of the validation.
//! Every error message starts with the name of the offending field.

use std::ops::RangeInclusive;

use connectrpc::ConnectError;
use mendlog_api as api;
use mendlog_api::id::Flaw as IdFlaw;
use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{
    Account, AccountId, Annex, BankId, Caller, ClientId, Currency, MAX_ITEMS, Operation, Original,
    Reason, Reference, Request, RequestId, Transfer, TransferId, TransferKind,
};
use mendlog_replica::Call;
use mendlog_state::{FirstOutcomes, Query, Stage};

use super::outdated_import;

/// The number of entries in a statement when the request gives no limit.
const DEFAULT_STATEMENT: usize = 100;

type Result<T> = std::result::Result<T, ConnectError>;

/// What is wrong with one item of a list, as in `.id must be a UUID`. The text is appended to the
/// item's path, such as `transfers[3]`.
type Flaw = &'static str;

/// Refuses a request with a field that this release does not know. Every handler calls this first.
#[inline]
pub fn check_known(request: &impl api::UnknownFields) -> Result<()> {
    match request.with_unknown_field() {
        None => Ok(()),
        Some(message) => Err(ConnectError::invalid_argument(format!(
            "{message} {}",
            api::reason::UNKNOWN_FIELD
        ))),
    }
}

/// Decodes a `CreateAccounts` request.
pub fn accounts(caller: Caller, request: &api::CreateAccountsRequestView) -> Result<Request> {
    let id = request_id(caller, request.client_id, request.request_number)?;
    write(id, &list("accounts", &request.accounts, account)?)
}

/// A request of transfers, and the incarnation that it names.
#[derive(PartialEq)]
pub struct Transfers {
    pub request: Request,
    incarnation: Option<u64>,
    has_binary_client_id: bool,
}

/// A write's ID, and the form in which its response must repeat the client ID.
#[derive(Clone, Copy)]
pub struct WriteName {
    pub id: RequestId,
    pub is_binary: bool,
}

impl From<RequestId> for WriteName {
    fn from(id: RequestId) -> Self {
        Self {
            id,
            is_binary: false,
        }
    }
}

impl Transfers {
    /// Joins a request with the fields of `heading` that are not its transfers.
    #[inline]
    pub fn new(
        origin: Origin,
        heading: &api::CreateTransfersRequestView,
        request: Request,
    ) -> Result<Self> {
        if origin.may_be_outdated && !heading.long_references {
            outdated_import::check(&request)?;
        }
        Ok(Self {
            request,
            incarnation: heading.incarnation,
            has_binary_client_id: heading.client_id.is_empty(),
        })
    }

    /// The request's name, and the call that makes it.
    #[inline]
    pub fn into_call(self) -> (WriteName, Call) {
        let id = WriteName {
            id: self.request.id(),
            is_binary: self.has_binary_client_id,
        };
        match self.incarnation {
            None => (id, Call::Write(self.request)),
            Some(named) => (id, Call::WriteInIncarnation(self.request, named)),
        }
    }
}

/// Who sends a request of transfers, and how.
#[derive(Clone, Copy)]
pub struct Origin {
    pub caller: Caller,
    /// See [`outdated_import::has_its_headers`].
    pub may_be_outdated: bool,
}

/// Decodes a `CreateTransfers` request, or one message of `StreamTransfers`.
pub fn transfers(origin: Origin, request: &api::CreateTransfersRequestView) -> Result<Transfers> {
    check_known(request)?;
    let id = transfers_id(origin, request)?;
    let transfers = write_transfers(id, &request.transfers, request.long_references)?;
    Transfers::new(origin, request, transfers)
}

/// Decodes the ID of a request of transfers.
#[inline]
pub fn transfers_id(
    origin: Origin,
    request: &api::CreateTransfersRequestView,
) -> Result<RequestId> {
    Ok(RequestId {
        caller: origin.caller,
        client: client_id(request.client_id, request.binary_client_id)?,
        number: request.request_number,
    })
}

#[inline]
fn write_transfers(
    id: RequestId,
    transfers: &[api::TransferView],
    long_references: bool,
) -> Result<Request> {
    let operations = list("transfers", transfers, |it| {
        if !long_references && it.reference.len() > Reference::MAX_LENGTH {
            return Err(
                ".reference must be at most 35 bytes, or 35 characters with long_references",
            );
        }
        transfer(it)
    })?;
    let annexes = transfers
        .iter()
        .map(|it| Annex::new(it.reference, it.attachment));
    Request::with_annexes(id, &operations, annexes)
        .map_err(|invalid| ConnectError::invalid_argument(invalid.0))
}

/// Decodes a `CheckTransfers` request.
pub fn check_transfers(caller: Caller, request: &api::CheckTransfersRequestView) -> Result<Query> {
    let unused_id = RequestId {
        caller,
        client: ClientId(1),
        number: 1,
    };
    Ok(Query::FirstOutcomes(Box::new(FirstOutcomes {
        request: write_transfers(unused_id, &request.transfers, true)?,
        stage: Stage::Unsent {
            trusts_dates: request.trust_dates,
            since: Timestamp(request.since),
        },
        may_wait: !request.skip_archive,
    })))
}

/// Decodes the items of a `Propose` request.
pub fn proposal(request: &api::ProposeRequestView) -> Result<Request> {
    let id = request_id(Caller::Operator, request.client_id, request.request_number)?;
    match (
        &request.accounts[..],
        &request.transfers[..],
        &request.controls[..],
    ) {
        (accounts @ [_, ..], [], []) => write(id, &list("accounts", accounts, account)?),
        ([], transfers @ [_, ..], []) => write_transfers(id, transfers, true),
        ([], [], controls @ [_, ..]) => write(
            id,
            &list("controls", controls, |it| {
                super::controls::decode(Caller::Operator, it)
            })?,
        ),
        _ => Err(ConnectError::invalid_argument(
            "a proposal must have one of accounts, transfers and controls",
        )),
    }
}

/// Decodes an `ApplyControls` request.
pub fn controls(caller: Caller, request: &api::ApplyControlsRequestView) -> Result<Request> {
    let id = request_id(caller, request.client_id, request.request_number)?;
    write(
        id,
        &list("controls", &request.controls, |it| {
            super::controls::decode(caller, it)
        })?,
    )
}

/// Decodes a `GetLimits` request. A bank may ask only about itself.
pub fn limits(caller: Caller, request: &api::GetLimitsRequestView) -> Result<Query> {
    match (caller, request.bank.map(BankId)) {
        (_, Some(BankId(0))) => Err(ConnectError::invalid_argument("bank must not be 0")),
        (Caller::Bank(own), Some(other)) if other != own => Err(ConnectError::permission_denied(
            "only the operator may read another bank's limits",
        )),
        (_, bank) => Ok(Query::Limits(bank)),
    }
}

/// Decodes a `GetAccounts` request.
pub fn account_ids(request: &api::GetAccountsRequestView) -> Result<Query> {
    list("ids", &request.ids, |&id| Ok(AccountId(id))).map(Query::Accounts)
}

/// Decodes a `GetTransfers` request.
pub fn transfer_ids(caller: Caller, request: &api::GetTransfersRequestView) -> Result<Query> {
    let id = |text: &&str| {
        api::id::parse(text)
            .map(TransferId)
            .ok_or(" must be a UUID, with its hyphens")
    };
    let ids = list("ids", &request.ids, id)?;
    let sender = match (request.own_only, request.sender_bank) {
        (false, None) => None,
        (true, None) => Some(caller),
        (false, Some(bank)) => Some(sender(bank)),
        (true, Some(_)) => {
            return Err(ConnectError::invalid_argument(
                "sender_bank must not be set with own_only",
            ));
        }
    };
    if let Some(times) = times(request.since, request.until)? {
        if request.include_kept {
            return Err(ConnectError::invalid_argument(
                "include_kept must not be set with since or until",
            ));
        }
        return Ok(Query::TransfersDuring { sender, ids, times });
    }
    Ok(match sender {
        _ if request.include_kept => Query::TransfersOrKept { sender, ids },
        None => Query::Transfers(ids),
        Some(sender) => Query::TransfersFrom(sender, ids),
    })
}

/// Decodes a `sender_bank` field, in which 0 stands for the operator.
pub fn sender(bank: u32) -> Caller {
    match bank {
        0 => Caller::Operator,
        bank => Caller::Bank(BankId(bank)),
    }
}

/// Decodes a `GetStatement` request.
pub fn statement(request: &api::GetStatementRequestView) -> Result<Query> {
    let limit = match request.limit as usize {
        0 => DEFAULT_STATEMENT,
        limit @ ..=MAX_ITEMS => limit,
        _ => {
            return Err(ConnectError::invalid_argument(format!(
                "limit must be at most {MAX_ITEMS}"
            )));
        }
    };
    let before = (request.before_position != 0).then_some(Position(request.before_position));
    let account = AccountId(request.account);
    Ok(match times(request.since, request.until)? {
        None => Query::Statement {
            account,
            before,
            limit,
        },
        Some(times) => Query::StatementDuring {
            account,
            before,
            limit,
            times,
        },
    })
}

/// Decodes a request's `since` and `until`. The result is `None` if neither is set.
pub fn times(since: Option<u64>, until: Option<u64>) -> Result<Option<RangeInclusive<Timestamp>>> {
    let times = Timestamp(since.unwrap_or(0))..=Timestamp(until.unwrap_or(u64::MAX));
    if times.is_empty() {
        return Err(ConnectError::invalid_argument(
            "since must not be later than until",
        ));
    }
    Ok((since.is_some() || until.is_some()).then_some(times))
}

fn write(id: RequestId, operations: &[Operation]) -> Result<Request> {
    Request::new(id, operations).map_err(|invalid| ConnectError::invalid_argument(invalid.0))
}

/// Decodes the ID of a write.
pub fn request_id(caller: Caller, client: &str, number: u64) -> Result<RequestId> {
    Ok(RequestId {
        caller,
        client: client_id(client, &[])?,
        number,
    })
}

#[inline]
fn client_id(text: &str, bytes: &[u8]) -> Result<ClientId> {
    let id = api::id::from_either(text, bytes).map_err(|flaw| {
        ConnectError::invalid_argument(match flaw {
            IdFlaw::Text => "client_id must be a UUID, with its hyphens",
            IdFlaw::Length => "binary_client_id must have 16 bytes",
            IdFlaw::Mismatch => "binary_client_id must be the same UUID as client_id",
        })
    })?;
    Ok(ClientId(id))
}

fn list<T, U>(
    field: &str,
    items: &[T],
    decode: impl Fn(&T) -> std::result::Result<U, Flaw>,
) -> Result<Vec<U>> {
    if !(1..=MAX_ITEMS).contains(&items.len()) {
        let message = format!(
            "{field} must have from 1 to {MAX_ITEMS} items, not {}",
            items.len()
        );
        return Err(ConnectError::invalid_argument(message));
    }
    let mut decoded = Vec::with_capacity(items.len());
    for (index, item) in items.iter().enumerate() {
        let invalid = |flaw| ConnectError::invalid_argument(format!("{field}[{index}]{flaw}"));
        decoded.push(decode(item).map_err(invalid)?);
    }
    Ok(decoded)
}

fn account(account: &api::AccountView) -> std::result::Result<Operation, Flaw> {
    let currency = account.currency.as_bytes().try_into();
    Ok(Operation::Account(Account {
        id: AccountId(account.id),
        bank: BankId(account.bank),
        currency: Currency(
            currency.map_err(|_| ".currency must be three capital letters, such as GBP")?,
        ),
        overdraft_limit: account.overdraft_limit,
    }))
}

/// Decodes a transfer, apart from its annex.
#[inline(always)]
pub fn transfer(transfer: &api::TransferView) -> std::result::Result<Operation, Flaw> {
    let kind = kind(transfer)?;
    let id = api::id::from_either(transfer.id, transfer.binary_id).map_err(|flaw| match flaw {
        IdFlaw::Text => ".id must be a UUID, with its hyphens",
        IdFlaw::Length => ".binary_id must have 16 bytes",
        IdFlaw::Mismatch => ".binary_id must be the same UUID as id",
    })?;
    Ok(Operation::Transfer(Transfer {
        kind,
        id: TransferId(id),
        debit: AccountId(transfer.debit_account),
        credit: AccountId(transfer.credit_account),
        amount: transfer.amount,
        linked: transfer.linked,
        created_at: (transfer.created_at != 0).then_some(Timestamp(transfer.created_at)),
        named_by_date: transfer.named_by_date,
        id_checked: transfer.id_checked,
        terms: mendlog_ledger::Terms {
            up_to: std::num::NonZeroU64::new(transfer.up_to),
            despite_freeze: transfer.despite_freeze,
        },
        loaded: transfer.loaded,
        // A longer reference is in the annex.
        reference: match transfer.reference {
            "" => Reference::EMPTY,
            text => Reference::new(text).unwrap_or(Reference::EMPTY),
        },
    }))
}

#[inline(always)]
fn kind(transfer: &api::TransferView) -> std::result::Result<TransferKind, Flaw> {
    use api::TransferKind::*;
    let hold = || {
        let id = api::id::from_either(transfer.hold_id, transfer.binary_hold_id);
        id.map(TransferId).map_err(|flaw| match flaw {
            IdFlaw::Text => ".hold_id must be the UUID of the hold to close",
            IdFlaw::Length => ".binary_hold_id must have 16 bytes",
            IdFlaw::Mismatch => ".binary_hold_id must be the same UUID as hold_id",
        })
    };
    let reason = match transfer.reason {
        "" => Reason::NONE,
        code => Reason::new(code)
            .ok_or(".reason must be up to four capital letters or digits, such as AC04")?,
    };
    let kind = match transfer
        .kind
        .as_known()
        .ok_or(".kind is not one that this version knows")?
    {
        TRANSFER_KIND_IMMEDIATE if transfer.funding => TransferKind::Funding,
        TRANSFER_KIND_IMMEDIATE => TransferKind::Immediate,
        TRANSFER_KIND_HOLD if transfer.firm => TransferKind::FirmHold {
            timeout_seconds: transfer.timeout_seconds,
        },
        TRANSFER_KIND_HOLD => TransferKind::Hold {
            timeout_seconds: transfer.timeout_seconds,
        },
        TRANSFER_KIND_POST => TransferKind::Post { hold: hold()? },
        TRANSFER_KIND_VOID => TransferKind::Void {
            hold: hold()?,
            reason,
        },
        TRANSFER_KIND_RETURN => TransferKind::Return {
            original: original(&transfer.original)
                .ok_or(".original must be what GetReturnable gave for the payment")?,
            reason,
        },
        TRANSFER_KIND_NOTE => TransferKind::Note,
        TRANSFER_KIND_EXPIRE => {
            return Err(".kind must not be an expiry, which only the cluster logs");
        }
    };
    if kind.closes().is_none() && !transfer.hold_id.is_empty() {
        Err(".hold_id must be set only on a post or a void")
    } else if kind.closes().is_none() && !transfer.binary_hold_id.is_empty() {
        Err(".binary_hold_id must be set only on a post or a void")
    } else if transfer.funding && !matches!(kind, TransferKind::Funding) {
        Err(".funding must be set only on an immediate transfer")
    } else if transfer.firm && !kind.is_firm() {
        Err(".firm must be set only on a hold")
    } else if kind.timeout_seconds().is_none() && transfer.timeout_seconds != 0 {
        Err(".timeout_seconds must be set only on a hold")
    } else if !matches!(kind, TransferKind::Return { .. }) && transfer.original.is_set() {
        Err(".original must be set only on a return")
    } else if kind.reason() != reason {
        Err(".reason must be set only on a void or a return")
    } else {
        Ok(kind)
    }
}

/// Decodes the payment that a return names. `None` if it has no valid ID.
fn original(original: &api::OriginalView) -> Option<Original> {
    Some(Original {
        id: TransferId(api::id::parse(original.id)?),
        position: Position(original.position),
        time: Timestamp(original.time),
        amount: original.amount,
        mac: original.seal,
    })
}
