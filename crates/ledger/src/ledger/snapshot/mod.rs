//! Snapshots of the ledger: a byte stream that is written incrementally while payments continue.
//!
//! The stream is a function of the state alone: some counts, the accounts in the order in which
//! they were opened, the holds by queue and deadline, the state of the scheme, the ID window, and
//! the limits that the operator has set. Its layout is in `records.rs` and `scheme.rs`.
//!
//! Most of an account's bytes are the attributes that it was opened with. So those of all but the
//! newest accounts are written once, to *account tables*, and are left out of every snapshot.

mod account_table;
mod loader;
mod records;
mod scan;
mod scheme;

pub use loader::SnapshotLoader;
pub use scan::ScanId;
pub(crate) use scan::Scans;
