//! Spells in which a disk's bytes are all as they were, and cannot be got at.
//!
//! No contract limits them: they may strike any number of replicas, at a start too. Once they end,
//! the cluster owes all that it owed before.

use mendlog_store::FileName;

use super::disk::Files;
use crate::{Fault, Rng};

/// What is failing on a disk just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    /// Reads of these files' blocks fail as they would on bad sectors, while writes work. Each read
    /// is spared with odds of one in `spared`, and the outage ends after `failures` of them.
    Reads {
        files: Files,
        failures: u32,
        spared: u64,
    },
    /// These files cannot be opened, so every call on them fails.
    Open(Files),
    /// The directory cannot be listed.
    List,
    /// No file can be removed.
    Remove,
}

/// A call to a disk, as far as an outage cares.
#[derive(Clone, Copy)]
pub(super) enum Access {
    /// A read of at least one block.
    Read(FileName),
    /// Any other call on a file.
    Open(FileName),
    Remove(FileName),
    List,
}

impl Outage {
    /// The kind of fault that it counts as.
    pub fn fault(self) -> Fault {
        match self {
            Self::Reads { .. } => Fault::ReadOutage,
            Self::Open(_) | Self::Remove => Fault::UnopenableFiles,
            Self::List => Fault::UnlistableDirectory,
        }
    }

    /// Whether it fails this call.
    pub(super) fn strikes(&mut self, access: Access, rng: &mut Rng) -> bool {
        match (self, access) {
            (
                Self::Reads {
                    files,
                    failures: failures @ 1..,
                    spared,
                },
                Access::Read(file),
            ) => {
                let fails = files.include(file) && !rng.one_in(*spared);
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
