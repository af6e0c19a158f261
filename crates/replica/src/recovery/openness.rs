//! Finds out from a disk's log blocks whether the ledger is open, without loading its state.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Head, View};
use mendlog_ledger::{Control, Operation};
use mendlog_store::LogBlock;

use crate::Founding;

/// What a disk's blocks show about whether the ledger is open. A `Restored` entry closes the ledger,
/// so a recovery must open it again, unless a restore had left it closed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Openness {
    /// The latest generation in which the ledger was open. It is founded open, in generation 0.
    pub opened_in: u64,
    /// The view of the last block that the disk knows to be committed, if that is intact.
    pub committed_in: Option<View>,
}

impl Openness {
    /// Takes account of an intact block of a disk whose commit point is `commit`.
    pub fn observe(&mut self, block: &LogBlock, commit: Head) {
        let view = block.stamp().view;
        if block.head() == commit {
            self.committed_in = Some(view);
        }
        // A closed ledger logs only controls, and an `Open` of an earlier incarnation is refused.
        let generation = Founding::generation_of(view);
        let shows_it_open = |operation| match operation {
            Operation::Control(Control::Open { incarnation }) => {
                let ledger = block.block().ledger();
                let named = Founding {
                    ledger,
                    incarnation,
                };
                named.generation() == generation
            }
            Operation::Control(_) => false,
            _ => true,
        };
        if generation > self.opened_in && mendlog_state::operations(block).any(shows_it_open) {
            self.opened_in = generation;
        }
    }
}
