//! What the log says about the archive.
//!
//! Applying these entries never touches the archive: they only record what the primary or the
//! operator found. They are kept in each checkpoint's manifest and not in its snapshot, so that a
//! replica can tell what it may delete without loading the ledger.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_ledger::{Control, Operation};

/// What the `Archived` and `AcceptArchiveLoss` controls have recorded, as of some log position.
/// Neither number ever decreases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveMarks {
    /// How many epochs, counted from the start of the log, are in every bucket together with a base
    /// checkpoint that covers them.
    pub archived_epochs: u32,
    /// How many epochs, counted from the start of the log, the operator has accepted losses in.
    /// Entries of those epochs may be missing from the archive without stopping writes.
    pub loss_accepted_epochs: u32,
}

impl ArchiveMarks {
    /// Applies an operation of the operator or the cluster.
    pub(crate) fn apply(&mut self, operation: &Operation) {
        match *operation {
            Operation::Control(Control::Archived { epochs }) => {
                self.archived_epochs = self.archived_epochs.max(epochs);
            }
            // Cap the count at the epochs already archived, so that one large number does not
            // accept all future losses too.
            Operation::Control(Control::AcceptArchiveLoss { epochs }) => {
                self.loss_accepted_epochs = self
                    .loss_accepted_epochs
                    .max(epochs.min(self.archived_epochs));
            }
            _ => {}
        }
    }
}
