//! Snapshots of the ledger: a byte stream that is written incrementally while payments continue.
//!
//! The stream depends only on the ledger's state. It holds some counts, the accounts in the order
//! in which they were opened, the holds by queue and deadline, the payment scheme's state, the ID
//! window, the limits that the operator has set, and the history of restores. Its layout is in
//! `records.rs` and `scheme.rs`.
//!
//! Most of an account's bytes are the attributes that it was opened with, which never change. These
//! attributes are written once, to *account tables*. A snapshot includes the attributes only of the
//! newest accounts, which are not in a table yet.

mod account_table;
mod id_use;
mod loader;
pub mod parts;
mod records;
mod scan;
mod scheme;
mod stored_hold;

pub use account_table::account_table_page;
pub use loader::SnapshotLoader;
pub use scan::ScanId;
pub(crate) use scan::Scans;
