//! The protocol's rules, each by the story of what would go wrong without it.
//!
//! A leads to begin with. `x` is an entry that has been acknowledged, and `y` one that has not.
//! Each story has a patch in `testing/planted-bugs/` that takes its clause out, and
//! `make planted-bugs` shows it failing then.

mod committing;
mod divergence;
mod electing;
mod founding;
mod keeping;
mod rejoining;
mod sizes;

use mendlog_sim::{Cluster, Paid, transfer};

use crate::cast::*;

/// A and B are frozen, and the other four go on without them. A will wake believing that it still
/// leads.
fn commit_behind_their_backs(cluster: &mut Cluster) -> Paid {
    cluster
        .partition([A, B])
        .pause([A, B])
        .commit(transfer(1, 2, 100))
}

/// As above, and then these lose all memory of it. They are left stopped.
fn commit_and_forget<const N: usize>(cluster: &mut Cluster, forgetful: [u8; N]) -> Paid {
    let images = forgetful.map(|replica| (replica, cluster.snapshot(replica)));
    let x = commit_behind_their_backs(cluster);
    images
        .iter()
        .for_each(|(replica, image)| _ = cluster.roll_back(*replica, image));
    x
}

/// Only A, B, C and D hold it, and none but A knew that it was committed. All six are left stopped.
fn commit_on_four(cluster: &mut Cluster) -> Paid {
    let x = cluster
        .stop([E, F])
        .commit_and_crash(A, transfer(1, 2, 100));
    cluster.crash([B, C, D]);
    x
}
