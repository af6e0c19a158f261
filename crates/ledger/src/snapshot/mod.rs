//! The ledger as a stream of bytes, written a slice at a time while payments go on.
//!
//! The stream is a function of the state alone: two counts, the accounts in the order in which they were opened,
//! and the holds in the order in which they will expire. Its layout is in `records.rs`.

mod feed;
mod records;
mod restore;
mod scan;

pub use feed::BadSnapshot;
pub(crate) use feed::{Feed, require};
pub use restore::Restore;
pub use scan::ScanId;
pub(crate) use scan::Scans;
