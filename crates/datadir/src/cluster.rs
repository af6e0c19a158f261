//! The settings that identify a cluster.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_store::{ClusterId, Geometry};

/// The settings that all replicas of a cluster must share. They are fixed when the cluster's disks
/// are formatted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cluster {
    /// The name that the operator gave the cluster.
    pub name: String,
    /// How many replicas the cluster has.
    pub replicas: u8,
    /// The sizes of the cluster's log files, segments and tables.
    pub geometry: Geometry,
}

impl Cluster {
    /// The longest name, in bytes.
    pub const MAX_NAME: usize = 63;

    /// A hash of these settings. The hash seeds the checksum of every message between replicas, so
    /// a replica with other settings cannot be understood.
    pub fn id(&self) -> ClusterId {
        ClusterId::new(&self.name, self.replicas, self.geometry)
    }
}
