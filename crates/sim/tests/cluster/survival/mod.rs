//! What a cluster must survive beyond the rules' own stories, numbered as in
//! `docs/design/protocol.md`.

mod account_tables;
mod checkpoints;
mod clients;
mod clocks;
mod disks;
mod floods;
mod network;
mod pacing;
mod reckoning;
mod upkeep;

use mendlog_sim::{Cluster, Paid, transfer};
use mendlog_store::{FileName, TableKind};

use crate::cast::*;

/// Starts six replicas that have files of every kind. Also returns a payment from before their
/// checkpoints.
fn six_with_history() -> (Cluster, Paid) {
    let mut cluster = six_tiny();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.pass_blocks(9).assert_converges().settle();
    (cluster, x)
}

/// A replica's newest table of one kind.
fn newest(cluster: &Cluster, replica: u8, kind: TableKind) -> FileName {
    let tables = cluster
        .files(replica)
        .into_iter()
        .filter_map(|file| match file {
            FileName::Table(name) if name.kind == kind => Some(name),
            _ => None,
        });
    FileName::Table(
        tables
            .max_by_key(|name| (name.end, name.end - name.first))
            .expect("it has one"),
    )
}
