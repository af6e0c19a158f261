//! [`Support`], which lends the four lower owners to the two upper ones.

use super::apply::Apply;
use super::cluster::Cluster;
use super::upkeep::Upkeep;
use crate::fencing::Fencing;
use crate::permits::Permits;

/// The owners that replication and requests rely on, and what may be served.
pub(super) struct Support {
    pub cluster: Cluster,
    pub apply: Apply,
    pub upkeep: Upkeep,
    pub members: crate::members::Members,
    pub fencing: Fencing,
    pub permits: Permits,
}
