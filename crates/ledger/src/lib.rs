//! The ledger's business rules: accounts, holds and transfers.
//!
//! A [`Request`] is a client's write, validated and encoded. The [`Ledger`] applies its operations
//! and gives each an outcome, and [`Clients`] remembers which requests have run. Both are in
//! memory, know nothing of disks or peers, and produce the same results and the same snapshot bytes
//! on every replica.
//!
//! The rules themselves are in `validation.rs`, `ledger/rules.rs` and `ledger/scheme.rs`. The other
//! modules define the operations and their encoding, and the data structures that hold forty
//! million accounts without ever pausing to grow or to write a snapshot.

#![warn(missing_docs)]

mod account_index;
mod accounts;
mod annex;
mod approvals;
mod author;
mod author_wire;
mod bank_accounts;
mod bank_map;
mod banks;
mod certificate;
mod chunked_map;
mod chunks;
mod clients;
mod codec;
mod control;
mod date_leads;
mod denials;
mod expiry;
mod fence;
mod holder;
mod holds;
mod id_budget;
mod id_use;
mod ids;
mod incarnation;
mod incoming_holds;
mod kept_refusals;
mod ledger;
mod limits;
mod loading;
mod members;
mod operation;
mod posting;
mod prepared;
mod request;
mod restores;
mod returns;
mod stores;
mod validation;
mod window;
mod window_shares;

pub use account_index::AccountIndex;
pub use annex::{Annex, MAX_ATTACHMENT};
pub use approvals::{Approvals, MAX_PROPOSALS, PROPOSAL_LIFE, Proposal};
pub use author::{Author, Step};
pub use banks::{BankPosition, BankState, Cycle, CycleStart, Debt, Receiving, Totals};
pub use certificate::CertificateSerial;
pub use chunks::BadSnapshot;
pub use clients::{Activity, ClientLimits, Clients, ClientsLoader, ClientsScan, Seen, TrackedBy};
pub use codec::{HoldStep, compact};
pub use control::{AccountRange, BankStatus, Control, CursorLimits, GaveUp, Restored, Settlement};
pub use denials::{Credentials, Denials, Subject};
pub use expiry::{ExpiryCursor, QueueId};
pub use fence::Passage;
pub use holder::{Holder, Name};
pub use id_budget::IdBudget;
pub use id_use::{SpentNames, TransferName};
pub use ids::{AccountId, BankId, Caller, ClientId, Currency, TransferId};
pub use incarnation::IncarnationFlags;
pub use kept_refusals::Withheld;
pub use ledger::{
    Applied, EntryContext, IdOwner, JointRequest, Ledger, Lookahead, PlacedHold, ScanId,
    SnapshotLoader, UndatedIds, UnusedIds, account_table_page, parts,
};
pub use limits::{Limit, Limits, MAX_UNSETTLED_CYCLES, SetLimit};
pub use loading::{LoadedStretch, Loading, LoadingPhase};
pub use members::{MemberAddress, MemberKey, Members, NewMachines};
pub use operation::{
    Account, AccountState, AccountStatus, Operation, Original, Outcome, Reason, Reference, Terms,
    Transfer, TransferKind,
};
pub use posting::{AccountHead, Link, PackedLink, Posting, Side, StatementLink};
pub use prepared::{Kind as PreparedKind, Prepared, PreparedBatch, PreparedTransfer, References};
pub use request::{Invalid, MAX_ITEMS, Request, RequestBuilder, RequestId};
pub use restores::{Restores, StaleCursor};
pub use returns::{AcceptedReturn, KeySeed, MacKey};
pub use stores::{RecordStore, StoreName, StoreRecord, StoreSet, StoreState};
pub use validation::{MAX_AMOUNT, MAX_BANK_AMOUNT, MAX_TIMEOUT_SECONDS};
pub use window::{
    AllowedDates, Horizon, IdWindow, LongLeads, MAX_ALLOWED_LEAD, MAX_DATE_LEAD, WindowState,
};
