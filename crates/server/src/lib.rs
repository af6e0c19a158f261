//! The real world around a replica: files, threads, clocks and sockets.
//!
//! ```text
//!                                   the live thread
//! banks ◀─▶ client threads ─calls─▶ ┌────────┐ ◀─▶ live links ◀──────────────▶ peers
//!              (rpc)     ◀─replies─ │ driver │ ◀─▶ bulk links, on their own thread
//!                                   └─┬────▲─┘
//!                                jobs ▼    │ done
//!                               a pool for each lane ──▶ FileDisk
//! ```
//!
//! The log's appends and their superblocks are not jobs: `disk::writer` makes them from the live
//! thread, on an io_uring.
//!
//! One task, the driver, owns the replica. Waking a thread costs more than most of what it is woken
//! for. So the driver shares its thread with the links that a commit waits for, and all that
//! crosses between threads crosses in batches. `journal/threads.md` has the measurements.
//!
//! Nothing here decides anything about the ledger. A bug in this crate can lose, delay or repeat a
//! message, all of which the replica expects; only [`FileDisk`] is trusted, to flush when it says
//! it has.

mod archive;
mod disk;
pub mod event_names;
mod heap;
mod log_rate_limiter;
mod net;
mod observe;
mod rpc;
mod runtime;
mod server;
mod status_cache;
mod threads;

pub use archive::{ArchiveUrl, ArchiveUrlError, IfAbsent};
pub use disk::{DirectoryError, FileDisk, IoInUse, IoMode};
pub use net::security::{Claim, Identity, Security, TlsError, TlsFiles};
pub use runtime::Handle;
pub use server::{Options, Server, StartError};
