//! Tests of which plans are refused for bringing back what a restore gave up.

use mendlog_base::Position;
use mendlog_offline::restore::{Plan, RestoreError, Sequential, Settings, Sources, Target};
use mendlog_replica::opening::Refusal;
use mendlog_sim::{Cluster, Setup, millis, seconds, transfer};

use crate::fixtures::*;
use crate::restore_losses::destroy_archived;

/// A closed cluster whose restore gave up archived payments, with its plan.
fn restored(buckets: u8) -> (Cluster, Plan) {
    let setup = Setup {
        buckets,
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
    (cluster, plan)
}

/// Such a cluster that has taken payments since, with its incarnation.
fn served_after_a_restore() -> (Cluster, u64) {
    let (mut cluster, plan) = restored(1);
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

/// The incarnation for whose sake a plan that goes back to the first one is refused, if it is.
fn objector(sources: &Sources) -> Option<u64> {
    let undo = Settings {
        from: Some(0),
        ..Settings::default()
    };
    match Plan::new(sources, &undo, &Sequential) {
        Ok(_) => None,
        Err(RestoreError::Revives(incarnation)) => Some(incarnation),
        Err(other) => panic!("{other}"),
    }
}

#[test]
fn an_undo_is_refused_once_the_ledger_has_been_opened_although_it_has_logged_no_payment() {
    let (mut cluster, plan) = restored(1);
    assert_eq!(
        objector(&cluster.assert_archived().restore_sources([])),
        None
    );
    // This logs the entry without the note that comes before it.
    cluster.open(&plan).assert_archived().destroy_all_disks();
    let later = Some(plan.founding.incarnation);
    assert_eq!(objector(&cluster.restore_sources([])), later);
}

#[test]
fn an_undo_is_refused_although_the_opening_never_reached_the_store() {
    let (mut cluster, plan) = restored(1);
    cluster.assert_archived().run_for(seconds(5));
    cluster.bucket(0).service().refused_keys = Some("/log/".into());
    cluster.open_checked("").unwrap();
    cluster.commit(transfer(1, 2, 7));
    cluster.destroy_all_disks();
    let later = Some(plan.founding.incarnation);
    assert_eq!(objector(&cluster.restore_sources([])), later);
}

#[test]
fn a_ledger_stays_closed_until_one_store_has_taken_the_note_of_its_opening() {
    let (mut cluster, plan) = restored(2);
    cluster.assert_archived().run_for(seconds(5));
    (0..2).for_each(|it| cluster.bucket(it).service().refused_keys = Some("-opened".into()));
    let refusal = cluster.try_open("");
    assert!(
        matches!(&refusal, Err(Refusal::NotYet(it)) if it.contains("note")),
        "{refusal:?}"
    );
    assert!(cluster.status(A).closed);

    cluster.bucket(0).service().refused_keys = Some("/log/".into());
    cluster.bucket(1).service().refused_keys = Some("".into());
    cluster.open_checked("").unwrap();
    cluster.destroy_all_disks();

    // The store that is left shows only that the cluster started.
    let mut sources = cluster.restore_sources([]);
    let gone = sources.buckets.remove(0);
    sources.gone.push(gone.name().into());
    assert_eq!(objector(&sources), Some(plan.founding.incarnation));
}

#[test]
fn an_undo_is_refused_if_the_later_cluster_could_have_been_opened_on_other_stores() {
    let setup = Setup {
        buckets: 1,
        ..Setup::of(3)
    };
    let mut cluster = Cluster::led_by(A, setup);
    let settings = Settings {
        target: Target::Position(cluster.commit(transfer(1, 2, 1)).position),
        is_self_contained: true,
        ..Settings::default()
    };
    cluster
        .commit_blocks(3)
        .assert_archived()
        .destroy_all_disks();
    let sources = cluster.restore_sources([]);
    let plan = Plan::new(&sources, &settings, &Sequential).unwrap();
    cluster.fence(&plan, &sources).unwrap();
    plan.publish(&sources, &Sequential).unwrap();
    let later = Some(plan.founding.incarnation);
    assert_eq!(objector(&cluster.restore_sources([])), later);
}

/// Bug S691.
#[test]
fn no_token_opens_a_ledger_while_no_store_can_record_that() {
    let (mut cluster, plan) = restored(2);
    cluster.assert_archived().run_for(seconds(5));
    let outage = Some(mendlog_archive::OutageCause::Unreachable);
    cluster.bucket(0).service().outage = outage;
    let refusal = cluster.open_checked("").unwrap_err();
    let (_, token) = refusal.split_once("--confirm ").unwrap();

    cluster.bucket(1).service().outage = outage;
    for confirm in ["", &token[..32]] {
        let refusal = cluster.open_checked(confirm).unwrap_err();
        assert!(refusal.contains("must record the opening"), "{refusal}");
    }
    assert!(cluster.status(A).closed);

    cluster.bucket(1).service().outage = None;
    cluster.bucket(1).service().refused_keys = Some("/log/".into());
    cluster.open_checked(&token[..32]).unwrap();
    cluster.commit(transfer(1, 2, 7));
    cluster.destroy_all_disks();
    cluster.bucket(0).service().outage = None;
    let later = Some(plan.founding.incarnation);
    assert_eq!(objector(&cluster.restore_sources([])), later);
}
