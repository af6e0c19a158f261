//! What clients see after the operator has named one of two logs.

use mendlog_offline::restore::{History, Plan, Sequential, Settings};
use mendlog_sim::{Cluster, Setup, replicas, seconds, transfer};
use mendlog_state::{Found, Query};

use crate::fixtures::*;

#[test]
fn a_cursor_that_may_be_from_the_branch_that_was_given_up_is_refused() {
    let setup = || Setup {
        buckets: 1,
        ..Setup::of(6)
    };
    let [mut cluster, mut copy] = [(); 2].map(|()| Cluster::led_by(A, setup()));
    let shared = cluster.assert_archived().world.truth.commit_position();
    let given_up = copy.assert_archived().commit(transfer(2, 1, 7)).position;
    let disks = copy
        .assert_converges()
        .run_for(seconds(1))
        .destroy_all_disks();
    cluster
        .commit_blocks(9)
        .assert_archived()
        .destroy_all_disks();

    let last = cluster.world.truth.committed().last();
    let settings = Settings {
        branch: last.map(|it| it.head().hash),
        ..Settings::default()
    };
    let sources = cluster.restore_sources(&disks[..1]);
    let plan = Plan::new(&sources, &settings, &Sequential).unwrap();
    (cluster.carry_out_restore(&plan, &sources, ALL, History::Recent)).unwrap();
    cluster.accept_restore(&plan, replicas(ALL), &[]);

    let Found::Restores(restores) = cluster.start(ALL).read(Query::Restores) else {
        panic!("that is not the list of restores");
    };
    assert!(plan.kept.position > given_up && restores.check_cursor(0, shared).is_ok());
    assert!(restores.check_cursor(0, given_up).is_err());
}
