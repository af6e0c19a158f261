//! A replica's data directory: whose it is, what its superblock and notes hold, and how they are
//! read at a start. A running replica and the offline tools both build on it.
//!
//! Every function here blocks on the [`Disk`](mendlog_store::Disk) that it is given, and knows
//! nothing of peers or time. "Rule N" refers to `docs/design/protocol.md`.

#![warn(missing_docs)]

mod cluster;
mod founding;
mod levels;
mod limits;
pub mod note;
mod scan;
mod scratch;
pub mod superblock;
pub mod walk;
mod watermark;

pub use cluster::Cluster;
pub use founding::{Founding, Membership};
pub use levels::RecordedLevels;
pub use limits::{MAX_WRITE_BLOCKS, UNRECORDED_BLOCKS};
pub use scan::{ScanRange, Swept, tables_of};
pub use scratch::{EpochReplay, ReplayFailure, ReplayRoom, Scratch};
pub use superblock::OpenError;
pub use watermark::{Shortfall, Watermark};
