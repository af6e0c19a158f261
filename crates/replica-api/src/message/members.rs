//! What members tell each other about the roster.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Addresses, ReplicaId, Roster};
use mendlog_vsr::{BootId, Lineage};

/// A member's account of the roster, and of itself. Unlike other messages, it means the same
/// whichever places its sender and its receiver have.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RosterClaim {
    /// The receiver's boot ID, as the sender last heard it.
    pub echo: Option<BootId>,
    pub status: RosterStatus,
    pub addresses: Addresses,
    /// The cold starts that the sender's disk has been through, unless it is empty.
    pub lineage: Option<Lineage>,
}

/// The part of a [`RosterClaim`] that is sent at once when it changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RosterStatus {
    /// The roster on the sender's disk or, if it is caught up, the latest that it knows.
    pub roster: Roster,
    /// The serial of the roster in the sender's flushed superblock.
    pub stored: u32,
    pub trust: Trust,
    /// Whether the sender holds the whole ledger, and keeps up with it.
    pub is_whole: bool,
    /// From a standby: the backup that should pass it each new batch.
    pub feeder: Option<ReplicaId>,
}

/// How far a member has got since it started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Trust {
    Suspect,
    CaughtUp,
    /// It is also in a view that is active and cleared.
    Serving,
}

/// What every message says of its sender, once the roster has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    /// The serial of the roster in the sender's [`RosterStatus`].
    pub serial: u32,
    /// The replica that the sender acts as.
    pub place: ReplicaId,
    /// Tells the roster from one that a copy of the cluster has logged under the same serial.
    origin: u32,
}

impl Stamp {
    pub fn new(roster: &Roster, place: ReplicaId) -> Self {
        let origin = roster.start.map_or(0, |(_, candidate)| candidate as u32);
        Self {
            serial: roster.serial,
            place,
            origin,
        }
    }
}
