//! Tests of the numbered rules in `docs/design/protocol.md`. Each sets up the situation that would
//! go wrong without its rule.
//!
//! Replica A is the first primary. `x` is an entry that has been acknowledged, and `y` is one that
//! has not. The patches in `testing/planted-bugs/` remove the rules, and `make planted-bugs` shows
//! that these tests then fail.

mod cluster_sizes;
mod committing;
pub mod divergence;
mod durability;
mod environments;
mod firm_holds;
mod first_commits;
mod founding;
mod levels;
mod log_choice;
mod machines;
mod member_mishaps;
mod members;
mod overlap;
mod rejoining;
mod side_records;
mod view_change;

use mendlog_sim::{Cluster, Paid, transfer};

use crate::fixtures::*;

/// Freezes A and B, and commits a payment in a new view of the other four. When A is resumed, it
/// still believes that it is the primary.
fn commit_in_new_view(cluster: &mut Cluster) -> Paid {
    cluster
        .partition([A, B])
        .pause([A, B])
        .commit(transfer(1, 2, 100))
}

/// Like [`commit_in_new_view`], and then rolls these replicas back to before that view. They are
/// left stopped.
fn commit_and_forget<const N: usize>(cluster: &mut Cluster, forgetful: [u8; N]) -> Paid {
    let images = forgetful.map(|replica| (replica, cluster.disk_image(replica)));
    let x = commit_in_new_view(cluster);
    images
        .iter()
        .for_each(|(replica, image)| _ = cluster.roll_back(*replica, image));
    x
}

/// Commits a payment on A, B, C and D only, with only A knowing of the commit. All six replicas are
/// left stopped.
fn commit_on_four(cluster: &mut Cluster) -> Paid {
    let x = cluster
        .stop([E, F])
        .commit_and_crash(A, transfer(1, 2, 100));
    cluster.crash([B, C, D]);
    x
}
