//! The Rust client of mendlog.
//!
//! ```no_run
//! use std::time::Duration;
//! use mendlog_client::{AccountId, Client, Error, Options, Transfer};
//!
//! # async fn example() -> Result<(), Error> {
//! let client = Client::new(["ledger-0:7400", "ledger-1:7400", "ledger-2:7400"], Options::default())?;
//!
//! let hold = Transfer::hold(AccountId(1), AccountId(2), 2_500, Duration::from_secs(60));
//! client.pay(hold.clone()).await?;
//!
//! match client.pay(hold.post(2_000)).await {
//!     Ok(position) => println!("settled at {position}"),
//!     Err(Error::Refused(receipt)) => println!("no money moved: {}", receipt.outcome),
//!     // The write may have run. Resolving it is always safe, and returns its one outcome.
//!     Err(Error::Unknown(write)) => println!("{:?}", client.resolve(&write).await?),
//!     Err(error) => println!("this call moved no money: {error}"),
//! }
//! # Ok(()) }
//! ```
//!
//! Create one [`Client`] and clone it. It numbers requests, merges concurrent payments into
//! batches, and keeps several batches in flight. After an error or a timeout it switches to another
//! replica, and resends each unanswered request with the same number, so that it runs only once.
//! Every call ends by its deadline.
//!
//! To survive a crash of your own process, store each transfer's ID before you send it, and
//! afterwards send the same transfer again [with that ID](Transfer::with_id). It runs once, and
//! returns its original outcome.
//!
//! The internal modules, from the socket up: `link` is a connection to one replica; `route` chooses
//! the link and decides when to switch; `batcher` merges payments into requests; and `pipeline`
//! sends those over a stream, through its `outbox`. A [`Feed`] follows the log. [`Replica`] is
//! separate, and asks one replica about itself.

#![warn(missing_docs)]

mod account;
mod answer_timer;
mod approvals;
mod batcher;
mod client;
mod control;
mod enquiries;
mod entry;
mod error;
mod feed;
mod first_id;
mod hedge;
mod link;
mod log_search;
mod options;
mod outbox;
mod pipeline;
mod proposal;
mod replica;
mod request;
mod route;
mod settlement;
mod signed_receipt;
mod silence;
mod transfer;
mod validation;
mod why;
mod window;

pub use account::{Account, AccountId, AccountState};
pub use client::{Client, Found, Search, Sender, Statement};
pub use control::{BankLimits, BankStatus, Control, Limit, LimitValue, StoreRecord, StoreState};
pub use enquiries::{Hold, HoldState, MAX_LIST_ITEMS};
pub use entry::{Entry, NotOpen, Operation, Outcome, Receipt, Receipts};
pub use error::{Error, Result, Unresolved};
pub use feed::{Feed, Period};
pub use log_search::{LogSearch, SearchPage};
/// The API's generated message types. Some methods of [`Replica`] return them.
pub use mendlog_api as api;
pub use mendlog_api::{MAX_ATTACHMENT, MAX_ITEMS};
/// Why a signed receipt, a consistency proof or a list of keys was refused.
pub use mendlog_receipt::Error as VerifyError;
pub use options::{Options, Tls};
pub use proposal::{Change, Proposal, Proposals};
pub use replica::Replica;
pub use route::Stats;
pub use settlement::{BankPosition, BankState, Cycle, Debt, Positions, Returnable, Totals};
pub use signed_receipt::{Checkpoint, ReceiptKeys, ReceiptQuery, VerifiedReceipt};
pub use transfer::{MAX_REQUEST_SIZE, Original, Transfer, TransferKind, new_transfer_id};
pub use uuid::Uuid;
pub use why::{Cause, Why};
