//! What a check is given, and why it can fail.

use std::io;
use std::sync::Arc;

use mendlog_archive::{Bucket, Outage};
use mendlog_base::Head;
use mendlog_store::{Block, Disk, Geometry, LedgerId};

/// Every place that may hold some of a ledger's log.
#[derive(Clone)]
pub struct Sources {
    /// The ledger. Another ledger's keys in a store are passed over.
    pub ledger: LedgerId,
    /// The ledger's geometry.
    pub geometry: Geometry,
    /// The disks of stopped replicas.
    pub disks: Vec<SourceDisk>,
    /// The archive's stores. Every incarnation in each is compared.
    pub stores: Vec<Arc<dyn Bucket>>,
    /// The names of the disks and stores that the operator has declared gone.
    pub gone: Vec<String>,
    /// Whether every object of old history is compared with the kept log, which reads each segment's index.
    /// Otherwise another log is missed there if its objects exactly replace lost ones.
    pub compares_old_history: bool,
}

/// The disk of a stopped replica.
#[derive(Clone)]
pub struct SourceDisk {
    /// What the list calls it. The token covers this, so it must be the same on every machine.
    pub name: String,
    /// Its files.
    pub disk: Arc<dyn Disk>,
    /// The logs that its superblock says it had. They show a loss even if the blocks are blank.
    pub heads: Vec<Head>,
}

/// The log that is kept.
#[derive(Clone, Default)]
pub struct KeptLog {
    /// Its end. The hash in it determines every block of the log.
    pub head: Head,
    /// Any of its blocks that no source holds, such as those of a batch that was cut short.
    pub blocks: Vec<Block>,
    /// Further disks to read it from, which are not searched for losses, and so may be in use.
    pub disks: Vec<Arc<dyn Disk>>,
}

/// Why a check could not be finished. Damage within a source is no error, but an item on the list.
#[derive(Debug, thiserror::Error)]
pub enum CheckError {
    /// A store did not answer.
    #[error("cannot read {name}: {outage}")]
    Store {
        /// The store's URL.
        name: String,
        /// What went wrong.
        outage: Outage,
    },
    /// A disk could not be listed, or one of its files could not be opened.
    #[error("cannot read {name}: {error}")]
    Disk {
        /// The disk's name.
        name: String,
        /// What went wrong.
        error: io::Error,
    },
}

impl CheckError {
    pub(crate) fn of_store(store: &dyn Bucket) -> impl Fn(Outage) -> Self {
        |outage| Self::Store {
            name: store.name().to_owned(),
            outage,
        }
    }

    pub(crate) fn of_disk(name: &str) -> impl Fn(io::Error) -> Self {
        |error| Self::Disk {
            name: name.to_owned(),
            error,
        }
    }
}
