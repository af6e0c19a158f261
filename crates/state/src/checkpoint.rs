//! The reference to a checkpoint that replicas store in their superblocks and send to each other.
//! The checkpoint's contents are listed in its [`Manifest`](crate::Manifest).

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::Head;
use mendlog_store::Table;

/// A reference to the state machine's state at the end of a segment. It is identical on every
/// replica that writes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// The head of the log that the checkpoint covers.
    pub head: Head,
    /// The table that holds the checkpoint's manifest. `manifest.name.end` is the number of
    /// segments that the checkpoint covers.
    pub manifest: Table,
}
