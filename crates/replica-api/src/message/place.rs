//! How well a replica is placed to lead. `cluster/placement.rs` measures and compares it.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::ReplicaSet;

/// What a backup tells the primary about its place.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Place {
    pub distance_micros: u64,
    /// Whether the operator wants the primary here.
    pub is_preferred: bool,
    /// The peers at the sender's site, except those to which its path is too narrow for relaying.
    pub neighbours: ReplicaSet,
}

impl Place {
    /// Whether this place is farther than `other` by half, and by `margin` besides.
    pub fn is_farther(self, other: Self, margin: Duration) -> bool {
        let limit = (other.distance_micros / 2).saturating_mul(3);
        self.distance_micros > limit.saturating_add(margin.as_micros() as u64)
    }
}
