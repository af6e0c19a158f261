//! What the log says about the archive.
//!
//! Applying these entries never touches the archive: they only record what the primary or the
//! operator found. They are kept in each checkpoint's manifest and not in its snapshot, so that a
//! replica can tell what it may delete without loading the ledger.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_ledger::{Control, Operation};

/// The effect of the archive's controls, as of some position. Neither number ever falls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveMarks {
    /// The first so many epochs, and a base checkpoint that covers them, are in every bucket.
    pub archived_epochs: u32,
    /// Entries of the first so many epochs may be lost from the archive without stopping writes.
    pub loss_accepted_epochs: u32,
}

impl ArchiveMarks {
    /// Applies an operation of the operator or the cluster.
    pub(crate) fn apply(&mut self, operation: &Operation) {
        match *operation {
            Operation::Control(Control::Archived { epochs }) => {
                self.archived_epochs = self.archived_epochs.max(epochs);
            }
            // Capped, so that one large number does not waive all future losses.
            Operation::Control(Control::AcceptArchiveLoss { epochs }) => {
                self.loss_accepted_epochs = self
                    .loss_accepted_epochs
                    .max(epochs.min(self.archived_epochs));
            }
            _ => {}
        }
    }
}
