//! Payments go on while one store is down, although nothing is pruned meanwhile.

use std::time::Duration;

use mendlog_archive::OutageCause;
use mendlog_replica::Event;
use mendlog_sim::{Cluster, seconds};
use mendlog_store::{BLOCK_SIZE, TableKind};

use crate::fixtures::*;
use crate::pruning::{archived, pass_epochs};

/// The log blocks in an epoch that is long enough for its tables to be smaller than its log.
const LONG_EPOCH: usize = 48;

fn pass_long_epochs(cluster: &mut Cluster, epochs: usize) -> &mut Cluster {
    for _ in 0..epochs {
        cluster.commit_blocks(LONG_EPOCH).run_for(seconds(3));
    }
    cluster
}

#[test]
fn pruning_leaves_room_for_an_outage_of_one_store() {
    let mut setup = archived(1, Duration::MAX);
    setup.geometry.segment_blocks = LONG_EPOCH as u32 / 2;
    setup.geometry.epoch_tiers = 1;
    setup.tuning.reserve_bytes = 256 << 10;
    setup.tuning.outage_room = seconds(30);
    let mut cluster = Cluster::led_by(A, setup);
    cluster.leave_room([A], (44 * LONG_EPOCH * BLOCK_SIZE) as u64);
    pass_long_epochs(&mut cluster, 32).assert_archived();
    let pruned = cluster.run_for(seconds(10)).status(A).pruned_epochs;
    assert!((1..30).contains(&pruned), "{pruned}");

    cluster.bucket(1).service().outage = Some(OutageCause::Unreachable);
    pass_long_epochs(cluster.run_for(seconds(4)), 8);

    assert!(!cluster.has_event(|event| matches!(event, Event::DiskFull)));
    assert_eq!(cluster.status(A).pruned_epochs, pruned);
    cluster.bucket(1).heal();
    pass_long_epochs(cluster.assert_archived(), 1).run_for(seconds(10));
    assert!(cluster.status(A).pruned_epochs > pruned);
}

#[test]
fn base_checkpoints_do_not_pile_up_while_a_store_is_down() {
    let mut cluster = Cluster::led_by(A, archived(3, Duration::MAX));
    pass_epochs(&mut cluster, 2).assert_archived();
    cluster.bucket(1).service().outage = Some(OutageCause::Unreachable);

    let early = tables(pass_epochs(&mut cluster, 10), TableKind::Manifest).len();
    let late = tables(pass_epochs(&mut cluster, 10), TableKind::Manifest).len();

    assert!(late <= early + 1, "{early} and then {late}");
    cluster.bucket(1).heal();
    assert_eq!(cluster.assert_archived().verify_archive(1), []);
}
