//! The server: runs the deterministic replica with real files, threads, clocks and sockets.
//!
//! ```text
//!                                   the live thread
//! banks ◀─▶ client threads ─calls─▶ ┌────────┐ ◀─▶ control and live links ◀──▶ peers
//!              (rpc)     ◀─replies─ │ driver │ ◀─▶ bulk links, on their own thread
//!                                   └─┬────▲─┘
//!                                jobs ▼    │ done
//!                               a pool for each lane ──▶ FileDisk
//! ```
//!
//! One task, the *driver* (`runtime`), owns the deterministic replica. Other threads reach it
//! through its `inbox`. Waking a thread costs more than most of the work that it is woken for, so
//! the driver shares its thread with the peer links on the commit path while their traffic is
//! light, and everything that crosses threads does so in batches. Log appends and superblock updates
//! are not jobs: `disk::writer` has a thread for them. `journal/threads.md` has the measurements.
//!
//! `net` accepts and authenticates connections, `rpc` serves the API, and `observe` serves metrics
//! and the console. `config` names the timeouts and limits, and `server` wires everything together.
//!
//! Nothing in this crate decides anything about the ledger. A bug here can lose, delay or repeat a
//! message, which the replica tolerates. Only [`FileDisk`] is trusted, to have flushed when it says
//! so.

#![warn(missing_docs)]

mod archive;
mod config;
mod directory_watch;
mod disk;
pub mod event_names;
mod file_reader;
mod founding;
mod inbox;
mod log_rate_limiter;
mod logged_denials;
mod metrics;
mod net;
mod observe;
mod quota;
mod receipt_key;
mod rpc;
mod runtime;
mod scratch;
mod server;
mod status;
mod status_cache;
mod threads;
mod verdict;

pub use archive::{ArchiveUrl, ArchiveUrlError, IfAbsent, OpenStoreError, with_retries};
pub use disk::{
    ARCHIVE_URLS_FILE, DirectoryError, FileDisk, IoInUse, IoMode, WATERMARK_PATH_FILE,
    read_watermark_file,
};
pub use founding::{Enrolment, Founder};
pub use inbox::Handle;
pub use net::knock::{Listening, knock};
pub use net::peers::AddressBook;
pub use net::security::{CertIdentity, Identity, Security, TlsError, TlsFiles, is_valid_for};
pub use receipt_key::{KeyPlace, RECEIPT_KEY_FILE, ReceiptKeyFile};
pub use rpc::STAYS_CLOSED;
pub use scratch::ScratchDirectory;
pub use server::{Options, Server, StartError};
pub use verdict::{ReplicaReport, Service, Verdict};
