//! Starts on disks that are full, or whose files cannot be removed.

use mendlog_sim::{Outage, millis, seconds, transfer};

use crate::cast::*;
use crate::offline_tools::interrupt_repair;

#[test]
fn a_cluster_that_starts_with_full_disks_serves_reads_and_takes_writes_once_there_is_room() {
    for start in [six, six_tiny] {
        let mut cluster = start();
        let x = cluster.pass_blocks(20).commit(transfer(1, 2, 100));
        cluster
            .settle()
            .crash(ALL)
            .leave_room(ALL, 0)
            .start(ALL)
            .run_for(seconds(2));

        assert_eq!(cluster.position_of(x.transfer.id), Some(x.position));
        cluster.assert_refuses_writes();
        cluster
            .leave_room(ALL, 1 << 40)
            .assert_serves()
            .assert_mends()
            .assert_holds(x);
    }
}

#[test]
fn a_cluster_whose_files_cannot_be_removed_starts_and_serves() {
    let mut cluster = six_tiny();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.run_for(millis(200)).crash(ALL);
    for replica in ALL {
        interrupt_repair(&mut cluster, replica, x);
    }

    cluster
        .outage(ALL, Some(Outage::Remove))
        .start(ALL)
        .assert_serves()
        .pass_blocks(40)
        .assert_holds(x);
    cluster
        .outage(ALL, None)
        .reboot(ALL)
        .assert_serves()
        .assert_mends()
        .assert_holds(x);
}
