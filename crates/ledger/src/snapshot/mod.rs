//! The ledger as a stream of bytes, written a slice at a time while payments go on.
//!
//! The stream is a function of the state alone: some counts, the accounts in the order in which
//! they were opened, the holds by queue and deadline, and the limits that the operator has set. Its
//! layout is in `records.rs`.
//!
//! Most of an account's bytes are its *terms*, which never change. So those of the older accounts
//! can be written once, as a *account table*, and left out of every snapshot.

mod account_table;
mod chunks;
mod records;
mod restore;
mod scan;

pub use chunks::BadSnapshot;
pub(crate) use chunks::{ChunkBuffer, require};
pub use restore::Restore;
pub use scan::ScanId;
pub(crate) use scan::Scans;
