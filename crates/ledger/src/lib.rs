//! Accounts, holds and transfers: the rules of money, and nothing else.
//!
//! A [`Request`] is a client's write, checked for form and encoded. A [`Ledger`] applies its
//! operations and says what came of each, and [`Clients`] remembers which requests have run. Both
//! live in memory, know nothing of disks or peers, and give the same answers and the same snapshot
//! bytes on every replica.
//!
//! The rules are in `rules.rs` and `form.rs`. The rest is there to keep forty million accounts
//! without a pause.

#![warn(missing_docs)]

mod accounts;
mod clients;
mod codec;
mod control;
mod expiry;
mod hash_table;
mod holds;
mod ledger;
mod limits;
mod operation;
mod posting;
mod request;
mod restores;
mod rules;
mod snapshot;
mod validation;

pub use clients::{ClientLimits, Clients, ClientsRestore, ClientsScan, Seen, TrackedBy};
pub use control::{Control, Restored, SetLimit};
pub use ledger::Ledger;
pub use limits::{Limit, Limits};
pub use operation::{
    Account, AccountId, AccountState, BankId, Caller, Currency, Operation, Outcome, Reference,
    Transfer, TransferId, TransferKind,
};
pub use posting::{AccountHead, Link, PackedLink, Posting, Side, StatementLink};
pub use request::{ClientId, Invalid, MAX_ITEMS, Request, RequestId};
pub use restores::{Restores, StaleCursor};
pub use snapshot::{BadSnapshot, Restore, ScanId};
pub use validation::{MAX_AMOUNT, MAX_BANK_AMOUNT, MAX_TIMEOUT_SECONDS};
