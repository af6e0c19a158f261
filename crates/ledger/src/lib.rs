//! Accounts, holds and transfers: the rules of money, and nothing else.

mod codec;
mod form;
mod operation;
mod outline;
mod posting;
mod request;

pub use form::{MAX_AMOUNT, MAX_TIMEOUT_SECONDS};
pub use operation::{
    Account, AccountId, AccountState, BankId, Caller, Currency, Operation, Outcome, Reference, Transfer,
    TransferId, TransferKind,
};
pub use outline::*;
pub use posting::{Link, Posting, Side, Standing, Trail};
pub use request::{ClientId, Invalid, MAX_ITEMS, Request, RequestId};
