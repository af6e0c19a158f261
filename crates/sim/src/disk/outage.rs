//! Disk outages: periods in which operations fail although the stored data is unharmed.
//!
//! The guarantees put no limit on outages. They may affect any number of replicas, during startup
//! too, and the cluster must lose nothing because of them.

use mendlog_store::FileName;

use super::medium::Files;
use crate::{Fault, Rng};

/// The operations that are failing on a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    /// Reads fail as they would on bad sectors, while writes succeed.
    Reads {
        /// The files whose reads fail.
        files: Files,
        /// How many more reads fail before the outage ends.
        failures: u32,
        /// Despite the outage, each read succeeds with probability `1 / succeeds_one_in`. With
        /// `u64::MAX`, in effect no read succeeds.
        succeeds_one_in: u64,
    },
    /// These files cannot be opened, so every operation on them fails.
    Open(Files),
    /// The directory cannot be listed.
    List,
    /// No file can be removed.
    Remove,
}

/// A disk operation, classified by which outages affect it.
#[derive(Clone, Copy)]
pub(super) enum Access {
    /// A read of at least one block.
    Read(FileName),
    /// An operation that fails only if its file cannot be opened: a write, a flush, or a read of
    /// zero blocks.
    Open(FileName),
    Remove(FileName),
    List,
}

impl Outage {
    /// The kind of fault that this outage is counted as in the coverage report.
    pub fn fault(self) -> Fault {
        match self {
            Self::Reads { .. } => Fault::ReadOutage,
            Self::Open(_) | Self::Remove => Fault::UnopenableFiles,
            Self::List => Fault::UnlistableDirectory,
        }
    }

    /// Whether the outage makes this operation fail.
    pub(super) fn strikes(&mut self, access: Access, rng: &mut Rng) -> bool {
        match (self, access) {
            (
                Self::Reads {
                    files,
                    failures: failures @ 1..,
                    succeeds_one_in,
                },
                Access::Read(file),
            ) => {
                let fails = files.include(file) && !rng.one_in(*succeeds_one_in);
                *failures -= u32::from(fails);
                fails
            }
            (Self::Open(files), Access::Read(file) | Access::Open(file) | Access::Remove(file)) => {
                files.include(file)
            }
            (Self::List, Access::List) | (Self::Remove, Access::Remove(_)) => true,
            _ => false,
        }
    }
}
