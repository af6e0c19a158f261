//! Accounts, holds and transfers: the rules of money, and nothing else.

mod operation;
mod request;

pub use operation::{
    Account, AccountId, AccountState, BankId, Caller, Currency, Operation, Outcome, Reference, Transfer,
    TransferId, TransferKind,
};
pub use request::{ClientId, Invalid, MAX_ITEMS, Request, RequestId};
