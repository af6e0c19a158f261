//! Tests of which plans are refused for bringing back what a restore gave up.

use mendlog_base::Position;
use mendlog_offline::restore::{Plan, RestoreError, Sequential, Settings, Target};
use mendlog_sim::{Cluster, Setup, millis, transfer};

use crate::fixtures::*;
use crate::restore_losses::destroy_archived;

/// A cluster whose restore gave up archived payments, with its incarnation. It has taken payments since.
fn served_after_a_restore() -> (Cluster, u64) {
    let setup = Setup {
        buckets: 1,
        ..Setup::of(6)
    };
    let mut cluster = Cluster::led_by(A, setup);
    let kept: Position = cluster.commit(transfer(1, 2, 1)).position;
    cluster.commit_blocks(3).assert_archived();
    let settings = Settings {
        target: Target::Position(kept),
        ..Settings::default()
    };
    cluster.destroy_all_disks();
    let plan = cluster.restore(&settings, &[]);
    cluster.nominate(A).start(ALL).run_until_leading(A).heal();
    cluster.open(&plan).commit_blocks(4).assert_archived();
    (cluster, plan.founding.incarnation)
}

/// Bug S523.
#[test]
fn an_undo_is_refused_although_the_later_logs_last_block_is_damaged() {
    let (mut cluster, later) = served_after_a_restore();
    let last = cluster.world.truth.committed().len() as u64 - 1;
    cluster.destroy_all_disks();
    destroy_archived(&mut cluster, |it| it.index() == last);
    let undo = Settings {
        from: Some(0),
        ..Settings::default()
    };
    let plan = Plan::new(&cluster.restore_sources([]), &undo, &Sequential);
    assert!(matches!(plan, Err(RestoreError::Revives(it)) if it == later));
}

/// Bug S523.
#[test]
fn a_deposed_primarys_tail_does_not_stop_the_recovery_of_a_restored_ledger() {
    let (mut cluster, _) = served_after_a_restore();
    cluster.assert_converges().run_for(millis(200));
    cluster.write_uncommitted(A, [], transfer(2, 1, 7));
    let paid = cluster.crash([A]).heal().commit(transfer(1, 2, 100));
    cluster.commit_blocks(3).assert_archived().crash(ALL);
    assert!(cluster.plan_recovery(ALL).unwrap().kept.position >= paid.position);
}
