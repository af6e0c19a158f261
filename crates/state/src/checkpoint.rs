//! The reference to a checkpoint that replicas store in their superblocks and send to each other.
//! [`Manifest`](crate::Manifest) describes what it leads to.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::Head;
use mendlog_store::Table;

/// A reference to the state machine's state at the end of a segment. It is identical on every
/// replica that writes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// The head of the log that the checkpoint covers.
    pub head: Head,
    /// The table that holds the manifest. The `end` of its name is the number of segments.
    pub manifest: Table,
}
