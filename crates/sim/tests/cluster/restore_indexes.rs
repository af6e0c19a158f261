//! Tests of the old indexes that a restore with all the history copies to the disks.

use std::collections::BTreeSet;

use mendlog_offline::restore::{History, Plan, Sequential, Settings};
use mendlog_sim::{Cluster, seconds, transfer};
use mendlog_store::{FileName, TableKind};

use crate::fixtures::*;
use crate::id_window::{forget, with_window};

fn key_tables(cluster: &Cluster) -> BTreeSet<FileName> {
    let disk = cluster
        .restore_sources([&cluster.disk_image(A)])
        .disks
        .remove(0);
    let is_keys = |it: &FileName| matches!(it, FileName::Table(it) if it.kind == TableKind::Keys);
    disk.list().unwrap().into_iter().filter(is_keys).collect()
}

#[test]
fn a_restored_replica_keeps_the_old_indexes_until_its_stores_have_that_history() {
    let mut cluster = Cluster::led_by(A, with_window());
    cluster.commit(transfer(1, 2, 1));
    forget(&mut cluster);
    forget(&mut cluster);
    cluster.assert_archived().destroy_all_disks();
    let (sources, all) = (cluster.restore_sources([]), cluster.all());
    let mut plan = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();
    cluster.confirm(&mut plan, &sources).unwrap();
    (cluster.carry_out_restore(&plan, &sources, all.clone(), History::All)).unwrap();
    cluster.accept_restore(&plan, cluster.world.setup.everyone(), &[]);
    let copied = key_tables(&cluster);
    // With no markers, a store looks as if it had yet to be filled.
    for nth in 0..sources.buckets.len() {
        cluster.bucket(nth).remove("/epochs/");
        cluster.bucket(nth).service().refused_keys = Some("/epochs/".into());
    }

    cluster.start(all).run_for(seconds(20));
    assert!(key_tables(&cluster).is_superset(&copied));

    (0..sources.buckets.len()).for_each(|nth| cluster.bucket(nth).heal());
    cluster.run_until("the oldest are deleted", |it| {
        !key_tables(it).is_superset(&copied)
    });
}
