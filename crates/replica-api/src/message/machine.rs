//! What processes tell each other about their machines.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{MachineId, Machines};
use mendlog_vsr::BootId;

/// A process's account of its machine, and of the cluster's. It means the same whichever places its
/// sender and its receiver have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MachineClaim {
    /// The receiver's boot ID, as the sender last heard it.
    pub echo: Option<BootId>,
    /// The sender's machine, unless it has no state directory.
    pub id: Option<MachineId>,
    /// Whether that machine last served this founding under another peer name.
    pub is_renamed: bool,
    /// A digest of where the sender listens. It stands in for an ID in the anchors.
    pub addresses: u64,
    /// The members' machines, as far as the sender knows.
    pub machines: Machines,
}
