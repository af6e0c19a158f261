//! The real world around a replica: files, threads, clocks and sockets.
//!
//! ```text
//! banks ──▶ door threads ──calls──▶ ┌────────┐ ──messages──▶ live thread ◀──▶ peers
//!           (rpc)        ◀─replies─ │ driver │ ◀────────────  bulk thread
//!                                   └─┬────▲─┘
//!                                jobs ▼    │ done
//!                               a pool for each lane ──▶ FileDisk
//! ```
//!
//! One thread, the driver, owns the replica and does nothing else: bytes are decoded, checked and encoded
//! on the threads that own the sockets. Waking a thread costs more than most of what it is woken for, so
//! all that crosses between threads crosses in batches. `journal/threads.md` has the measurements.
//!
//! Nothing here decides anything about the ledger. A bug in this crate can lose, delay or repeat a
//! message, all of which the replica expects; only [`FileDisk`] is trusted, to flush when it says it has.

mod disk;
mod driver;
mod lobby;
mod monitor;
mod peers;
mod rpc;
mod security;
mod server;
mod threads;
mod throttle;

pub use disk::{DirectoryError, FileDisk};
pub use driver::Handle;
pub use security::{Claim, Identity, Security, TlsError, TlsFiles};
pub use server::{Options, Server, StartError};
