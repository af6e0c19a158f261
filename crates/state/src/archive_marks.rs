//! The archive's progress, as recorded by `Archived` and `AcceptArchiveLoss` entries in the log.
//!
//! Applying these entries never touches the archive: they only record what the primary or the
//! operator found. The recorded values are kept in each checkpoint's manifest, not in its snapshot,
//! so that a replica can tell which history it may delete without loading the ledger.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::{Control, Operation};

/// What the `Archived` and `AcceptArchiveLoss` controls have recorded, as of some log position.
/// Neither number ever decreases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveMarks {
    /// How many epochs, counted from the start of the log, have been uploaded to every bucket of
    /// the archive, together with the checkpoint at the end of the last of those epochs.
    pub archived_epochs: u32,
    /// How many epochs, counted from the start of the log, the operator has accepted losses in.
    /// From level 5 that covers only the blocks that were missing when it was given.
    pub loss_accepted_epochs: u32,
}

/// An entry by which the operator gives up whatever some epochs lack at that time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LossConsent {
    /// The entry's position.
    pub position: Position,
    /// The entry's time.
    pub time: Timestamp,
    /// How many epochs it concerns, counted from the start of the log.
    pub epochs: u32,
}

impl ArchiveMarks {
    /// For how many epochs `control` gives consent, if it does. The raise to level 5 repeats the earlier
    /// consents, which named no blocks.
    pub(crate) fn consented_epochs(&self, control: Control, level: Level) -> Option<u32> {
        match control {
            Control::AcceptArchiveLoss { epochs } => Some(epochs.min(self.archived_epochs)),
            Control::RaiseLevel(raised) if level < Level::V5 && raised >= Level::V5 => {
                Some(self.loss_accepted_epochs)
            }
            _ => None,
        }
    }

    /// Updates the marks if `operation` is an `Archived` or `AcceptArchiveLoss` control.
    pub(crate) fn apply(&mut self, operation: &Operation) {
        match *operation {
            Operation::Control(Control::Archived { epochs }) => {
                self.archived_epochs = self.archived_epochs.max(epochs);
            }
            // Limit the accepted losses to the epochs that are already archived. Otherwise an
            // operator who gave a large number would also accept all future losses.
            Operation::Control(Control::AcceptArchiveLoss { epochs }) => {
                self.loss_accepted_epochs = self
                    .loss_accepted_epochs
                    .max(epochs.min(self.archived_epochs));
            }
            _ => {}
        }
    }
}
