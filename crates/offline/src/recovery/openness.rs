//! Finds out from a disk's log blocks whether the ledger is open, without loading its state.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Hash, Head, View};
use mendlog_datadir::Founding;
use mendlog_ledger::{Control, Operation};
use mendlog_store::LogBlock;

/// What a disk's blocks show about whether the ledger is open. A `Restored` entry closes the ledger,
/// so a recovery must open it again, unless a restore had left it closed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Openness {
    /// The latest generation in which the ledger was open. It is founded open, in generation 0.
    pub opened_in: u64,
    /// The view of the last block that the disk knows to be committed, if that is intact.
    pub committed_in: Option<View>,
}

/// Where an intact block is in the log, and whether it closes the ledger.
pub(super) struct Observed {
    head: Head,
    parent: Hash,
    generation: u64,
    is_restored: bool,
}

impl Openness {
    /// Takes account of the generations that began with no `Restored` entry. A recovery with a proof
    /// logs none, and so leaves the ledger open, even if only controls follow.
    pub fn carry_over(&mut self, mut blocks: Vec<Observed>) {
        blocks.sort_by_key(|it| it.head.blocks);
        for (before, after) in blocks.iter().zip(blocks.iter().skip(1)) {
            let was_open = after.parent == before.head.hash && before.generation == self.opened_in;
            if was_open && !after.is_restored {
                self.opened_in = after.generation;
            }
        }
    }

    /// Takes account of an intact block of a disk whose commit point is `commit`.
    pub fn observe(&mut self, block: &LogBlock, commit: Head) -> Observed {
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
        let first = mendlog_state::operations(block).next();
        Observed {
            head: block.head(),
            parent: block.block().parent(),
            generation,
            is_restored: matches!(first, Some(Operation::Control(Control::Restored(_)))),
        }
    }
}
