//! Tests that a cluster which a restore has replaced never acknowledges a payment again.

use mendlog_archive::OutageCause;
use mendlog_base::Position;

use mendlog_offline::restore::{
    History, Plan, RestoreError, RollCall, Sequential, Settings, SurveyError, Target,
};
use mendlog_replica::{Call, OpenError, ROLL_CALL_WAIT, StopReason};
use mendlog_sim::{Cluster, Fault, Files, Setup, millis, replicas, seconds, transfer};

use crate::fixtures::*;
use crate::pruning::pass_epochs;
use crate::recovery::recover_without_the_archive;

fn with_bucket() -> Cluster {
    let setup = Setup {
        buckets: 1,
        ..Setup::of(6)
    };
    let mut cluster = Cluster::led_by(A, setup);
    cluster.assert_archived();
    cluster
}

/// Publishes a restore whose new disks are on other machines.
fn restore_elsewhere(cluster: &mut Cluster) {
    let sources = cluster.restore_sources([]);
    let plan = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();
    cluster
        .carry_out_restore(&plan, &sources, [], History::Recent)
        .unwrap();
}

fn is_superseded(cluster: &Cluster, replica: u8) -> bool {
    let stopped = cluster.status(replica).stopped;
    matches!(stopped, Some(StopReason::Superseded(_)))
}

/// Replaces the cluster, and cuts each replica's power at the moment when its process would exit.
pub fn supersede_and_crash(cluster: &mut Cluster) {
    restore_elsewhere(cluster);
    let mut running = ALL.to_vec();
    while !running.is_empty() {
        cluster.run_until("a replica has stopped", |cluster| {
            running.iter().any(|&it| is_superseded(cluster, it))
        });
        let stopped: Vec<u8> = running
            .extract_if(.., |it| is_superseded(cluster, *it))
            .collect();
        cluster.crash(stopped);
    }
}

#[test]
fn a_superseded_replica_never_starts_again_even_while_the_store_is_down() {
    let mut cluster = with_bucket();
    cluster.arm_fault([A, B], Fault::FailedFlush, Files::Any);
    supersede_and_crash(&mut cluster);
    cluster.lose_superblocks([F]);
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);

    assert!(
        cluster
            .start(ALL)
            .world
            .machines
            .iter()
            .all(|it| !it.is_up())
    );
}

#[test]
fn a_cluster_that_was_replaced_while_it_was_down_acknowledges_nothing() {
    let mut cluster = with_bucket();
    restore_elsewhere(cluster.crash(ALL));
    cluster.bucket(0).service().latency = millis(300);

    let payment = Call::Write(cluster.request(transfer(1, 2, 1)));
    let answer = cluster.start(ALL).ask(A, payment);
    assert!(
        answer.is_err(),
        "the replaced cluster acknowledged a payment"
    );
}

#[test]
fn a_store_that_hangs_delays_a_recovered_cluster_until_it_answers() {
    let mut cluster = with_bucket();
    cluster.crash(ALL).recover(ALL);
    cluster.bucket(0).service().hangs_for = replicas(ALL);
    cluster.start(ALL).lend_stores_to_the_start();
    let began = cluster.world.now();

    cluster.assert_serves();
    assert!(cluster.world.now() - began < millis(2500));
}

#[test]
fn a_superseded_disk_cannot_be_recovered_but_can_be_salvaged() {
    let mut cluster = with_bucket();
    supersede_and_crash(&mut cluster);

    let survey = cluster.survey(A);
    assert!(matches!(
        survey,
        Err(SurveyError::Open(OpenError::Superseded(_)))
    ));
    let old = cluster.destroy_all_disks();
    let settings = Settings {
        from: Some(0),
        ..Settings::default()
    };
    let plan = cluster.restore(&settings, &old[..3]);
    assert!(plan.salvage.unwrap().is_complete);
    cluster.start(ALL).open(&plan).assert_serves();
}

#[track_caller]
fn assert_lists_a_later_cluster(plan: &Plan) {
    let [_, later] = plan.report().census.clusters[..] else {
        panic!("{:?}", plan.report());
    };
    crate::restore_slips::assert_lists_and_fences(plan, later.incarnation);
}

#[test]
fn a_salvage_without_the_archive_warns_that_its_disks_were_replaced() {
    let mut cluster = with_bucket();
    supersede_and_crash(&mut cluster);
    let old = cluster.destroy_all_disks();
    let mut sources = cluster.restore_sources(&old);
    sources.buckets.clear();

    let plan = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();
    assert_lists_a_later_cluster(&plan);
}

#[test]
fn a_salvage_with_a_store_that_missed_the_restore_warns_that_its_disks_were_replaced() {
    let mut cluster = with_bucket();
    let stale = cluster.bucket(0).objects.with_objects(|it| it.clone());
    supersede_and_crash(&mut cluster);
    let old = cluster.destroy_all_disks();
    cluster.bucket(0).objects.with_objects(|it| *it = stale);
    let sources = cluster.restore_sources(&old);

    let plan = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();
    assert_lists_a_later_cluster(&plan);
}

/// Restores the cluster from its own disks alone, onto new ones.
fn salvage_without_the_archive(cluster: &mut Cluster, target: Target) -> Plan {
    let old = cluster.destroy_all_disks();
    let mut sources = cluster.restore_sources(&old);
    sources.buckets.clear();
    let settings = Settings {
        target,
        ..Settings::default()
    };
    let plan = Plan::new(&sources, &settings, &Sequential).unwrap();
    (cluster.carry_out_restore(&plan, &sources, ALL, History::All)).unwrap();
    cluster.accept_restore(&plan, replicas(ALL), &old);
    plan
}

#[test]
fn disks_that_missed_a_restore_are_not_revived_by_salvaging_them() {
    let mut cluster = with_bucket();
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
    cluster.assert_serves().crash(ALL).bucket(0).heal();
    restore_elsewhere(&mut cluster);
    salvage_without_the_archive(&mut cluster, Target::End);

    cluster.start(ALL).run_for(seconds(7));
    assert!(
        is_superseded(&cluster, A),
        "a second restored cluster runs beside the first"
    );
}

#[test]
fn a_salvaged_cluster_that_the_archive_has_stopped_can_be_made_the_ledger_with_all_its_payments() {
    let mut cluster = with_bucket();
    restore_elsewhere(cluster.crash(ALL));
    let second = salvage_without_the_archive(&mut cluster, Target::End);
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
    let paid = cluster
        .start(ALL)
        .drop_awaited_anchor()
        .open(&second)
        .commit(transfer(1, 2, 9));
    cluster.bucket(0).heal();
    cluster.run_until("it stops", |cluster| is_superseded(cluster, A));

    let old = cluster.destroy_all_disks();
    let settings = Settings {
        from: Some(second.founding.incarnation),
        ..Settings::default()
    };
    let plan = cluster.restore(&settings, &old);
    assert!(plan.salvage.unwrap().is_complete);
    cluster.start(ALL).open(&plan).run_for(seconds(7));
    cluster.assert_serves().assert_holds(paid).assert_archived();
}

#[test]
fn a_restored_cluster_stops_if_another_was_restored_from_a_store_that_it_could_not_reach() {
    let [mut cluster, other] = [Target::End, Target::Position(Position(4))].map(|target| {
        let mut cluster = with_bucket();
        cluster
            .assert_serves()
            .assert_archived()
            .destroy_all_disks();
        let settings = Settings {
            target,
            ..Settings::default()
        };
        let plan = cluster.restore(&settings, &[]);
        cluster.start(ALL).open(&plan).assert_serves();
        cluster.run_for(seconds(7));
        cluster
    });

    // The replicas hear from the other store.
    let theirs = other.bucket(0).objects.with_objects(|it| it.clone());
    cluster.bucket(0).service().is_harmed = true;
    cluster.may_be_superseded_by_any_restore();
    cluster.bucket(0).objects.with_objects(|it| {
        // Their anchor's records would stop it too, but a store need not be an anchor.
        let is_anchors = |key: &str| key.starts_with("mendlog-anchor/");
        it.retain(|key, _| is_anchors(key));
        it.extend(theirs.into_iter().filter(|it| !is_anchors(&it.0)));
    });
    cluster.run_for(seconds(7));
    assert!(is_superseded(&cluster, A), "two restored clusters run on");
}

#[test]
fn two_restores_of_one_log_from_different_stores_notice_each_other() {
    let [mut cluster, other] = [0, 1].map(|nth| {
        let setup = Setup {
            buckets: 2,
            ..Setup::of(6)
        };
        let mut cluster = Cluster::led_by(A, setup);
        cluster.assert_archived().run_for(seconds(7));
        cluster.destroy_all_disks();
        cluster.bucket(1 - nth).service().outage = Some(OutageCause::Unreachable);
        let mut sources = cluster.restore_sources([]);
        sources.buckets.remove(1 - nth);
        let plan = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();
        (cluster.carry_out_restore(&plan, &sources, ALL, History::All)).unwrap();
        cluster.accept_restore(&plan, replicas(ALL), &[]);
        cluster.start(ALL).open(&plan).assert_serves();
        cluster.run_for(seconds(7));
        cluster
    });

    let theirs = other.bucket(1).objects.with_objects(|it| it.clone());
    cluster.bucket(1).objects.with_objects(|it| *it = theirs);
    cluster.bucket(1).service().outage = None;
    cluster.bucket(1).service().is_harmed = true;
    cluster.may_be_superseded_by_any_restore();
    cluster.run_for(seconds(30));
    assert!(is_superseded(&cluster, A), "two restored clusters run on");
}

#[test]
fn a_restore_whose_number_only_seems_to_have_flags_does_not_stop_its_own_cluster() {
    let mut cluster = with_bucket();
    cluster.without_fences();
    let old = cluster.destroy_all_disks();
    let sources = cluster.restore_sources(&old);
    let mut disks_alone = sources.clone();
    disks_alone.buckets.clear();
    // An older release could publish a plan with such a number, by chance.
    let mut plan = Plan::new(&disks_alone, &Settings::default(), &Sequential).unwrap();
    plan.has_archive = true;
    (cluster.carry_out_restore(&plan, &sources, ALL, History::All)).unwrap();
    cluster.accept_restore(&plan, replicas(ALL), &old);

    cluster.start(ALL).run_for(seconds(7)).open(&plan);
    for lost in [&[][..], &[C, D, E, F], &[A, B, C, D]] {
        cluster.assert_archived().assert_converges().crash(ALL);
        cluster.wipe(lost.iter().copied()).recover(ALL);
        cluster.start(ALL).run_for(seconds(7)).assert_serves();
        assert!(ALL.iter().all(|&it| !is_superseded(&cluster, it)));
    }

    // A later restore still stops it, even after one more recovery.
    restore_elsewhere(cluster.assert_archived().crash(ALL));
    recover_without_the_archive(&mut cluster);
    assert!(is_superseded(cluster.start(ALL).run_for(seconds(7)), A));
}

#[test]
fn a_salvage_of_the_rightful_disks_is_not_stopped_by_the_restores_before_it() {
    for (restores, rewinds) in [(0, false), (1, false), (1, true), (2, true)] {
        let mut cluster = with_bucket();
        let early = cluster.commit(transfer(1, 2, 1));
        for _ in 0..restores {
            cluster.assert_archived().destroy_all_disks();
            let plan = cluster.restore(&Settings::default(), &[]);
            cluster.start(ALL).open(&plan).assert_serves();
        }
        cluster.assert_archived();
        let target = match rewinds {
            true => Target::Position(early.position),
            false => Target::End,
        };
        let plan = salvage_without_the_archive(&mut cluster, target);

        cluster
            .start(ALL)
            .confirm_losses()
            .open(&plan)
            .run_for(seconds(7));
        cluster.assert_serves().assert_holds(early);
        assert!(ALL.iter().all(|&it| !is_superseded(&cluster, it)));
    }
}

#[test]
fn disks_that_missed_a_restore_are_not_revived_by_recovering_them() {
    for recoveries in 1..=2 {
        let mut cluster = with_bucket();
        cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
        for _ in 1..recoveries {
            let plan = cluster.crash(ALL).recover(ALL);
            cluster
                .start(ALL)
                .drop_awaited_anchor()
                .open(&plan)
                .assert_serves();
        }
        cluster.crash(ALL).bucket(0).heal();
        restore_elsewhere(&mut cluster);
        let listed = cluster.bucket(0).keys("incarnations/");

        recover_without_the_archive(&mut cluster);
        cluster.bucket(0).service().latency = millis(100);
        cluster.start(ALL).assert_refuses_writes();
        assert!(is_superseded(&cluster, A));
        assert_eq!(cluster.bucket(0).keys("incarnations/"), listed);
    }
}

/// Until it has applied its `Restored` entry, such a cluster looks like one that was recovered from
/// the replaced disks.
#[test]
fn a_restored_cluster_that_is_recovered_is_not_taken_for_the_one_it_replaced() {
    let mut cluster = with_bucket();
    cluster.destroy_all_disks();
    let plan = cluster.restore(&Settings::default(), &[]);
    cluster.start(ALL).open(&plan).assert_converges().crash(ALL);
    cluster.recover(ALL);

    cluster
        .start(ALL)
        .stall(ALL, mendlog_replica::Lane::Resolve);
    cluster.run_for(seconds(7));
    cluster.unstall(ALL, mendlog_replica::Lane::Resolve);
    cluster
        .run_for(seconds(7))
        .assert_serves()
        .assert_archived();
    assert!(ALL.iter().all(|&it| !is_superseded(&cluster, it)));
}

#[test]
fn a_recovery_that_gives_up_entries_does_not_hide_that_its_disks_were_replaced() {
    for is_store_down_at_first in [false, true] {
        let mut cluster = with_bucket();
        cluster.crash(ALL).wipe([C, D, E, F]);
        let plan = recover_without_the_archive(&mut cluster);
        restore_elsewhere(&mut cluster);
        if is_store_down_at_first {
            cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
            cluster
                .start(ALL)
                .drop_awaited_anchor()
                .open(&plan)
                .assert_serves()
                .assert_converges();
            cluster.crash(ALL).bucket(0).heal();
            cluster.start(ALL).run_for(seconds(4));
        }

        cluster.bucket(0).service().latency = millis(100);
        cluster.start(ALL).assert_refuses_writes();
        assert!(is_superseded(&cluster, A));
    }
}

#[test]
fn a_recovery_that_reads_the_archive_refuses_disks_that_were_replaced() {
    let mut cluster = with_bucket();
    let plan = cluster.crash(ALL).plan_recovery(ALL).unwrap();
    restore_elsewhere(&mut cluster);

    assert!(matches!(
        cluster.apply_recovery(&plan, A),
        Err(RestoreError::Overtaken(_))
    ));
    // A plan that is made afterwards does not take these disks for the restored cluster's.
    let later = cluster
        .plan_recovery(ALL)
        .and_then(|it| it.expect_stopped(|it| it.0 == 0));
    assert!(
        matches!(later, Err(RestoreError::NotStopped(..))),
        "{later:?}"
    );
}

/// Replaces the cluster, recovers its disks several times while the store is down, and asserts that
/// they stop once it is back.
fn assert_stops_after_recoveries(mut cluster: Cluster, recoveries: u8) {
    let mut plan = recover_without_the_archive(cluster.crash(ALL).wipe([C, D, E, F]));
    restore_elsewhere(&mut cluster);
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
    for _ in 1..recoveries {
        cluster
            .start(ALL)
            .drop_awaited_anchor()
            .open(&plan)
            .assert_serves()
            .assert_converges();
        plan = cluster.crash(ALL).recover(ALL);
    }

    cluster.bucket(0).heal();
    cluster.start(ALL).run_for(seconds(7));
    assert!(is_superseded(&cluster, A), "the replaced cluster runs on");
}

#[test]
fn replaced_disks_stop_even_after_several_recoveries_without_the_archive() {
    for recoveries in 2..=3 {
        assert_stops_after_recoveries(with_bucket(), recoveries);
    }
}

#[test]
fn a_restored_cluster_is_never_stopped_by_its_own_recoveries_or_rebuilds() {
    let setup = Setup {
        buckets: 1,
        keep: seconds(0),
        ..Setup::of(6).tiny()
    };
    let mut cluster = Cluster::led_by(A, setup);
    for _ in 0..2 {
        pass_epochs(&mut cluster, 1);
        cluster.assert_archived().destroy_all_disks();
        let plan = cluster.restore(&Settings::default(), &[]);
        cluster.start(ALL).open(&plan).assert_converges();
        for lost in [&[][..], &[C, D, E, F], &[], &[A, B, C, D]] {
            cluster.crash(ALL).wipe(lost.iter().copied()).recover(ALL);
            cluster.start(ALL).assert_serves().assert_converges();
            cluster.crash([F]).wipe([F]).start([F]);
            pass_epochs(&mut cluster, 1);
            cluster.run_for(seconds(7)).assert_converges();
            assert!(ALL.iter().all(|&it| !is_superseded(&cluster, it)));
        }
    }
}

#[test]
fn a_rehearsals_disks_are_no_source_even_without_their_superblocks() {
    let mut cluster = with_bucket();
    cluster.destroy_all_disks();
    let drill = Settings {
        is_rehearsal: true,
        ..Settings::default()
    };
    let plan = cluster.restore(&drill, &[]);
    cluster.start(ALL).open(&plan).assert_converges();

    cluster.crash(ALL);
    for _ in 0..2 {
        assert!(matches!(
            cluster.plan_recovery(ALL),
            Err(RestoreError::Survey(SurveyError::Rehearsal))
        ));
        let sources = cluster.restore_sources([&cluster.disk_image(A)]);
        assert!(matches!(
            Plan::new(&sources, &Settings::default(), &Sequential),
            Err(RestoreError::Salvage(0, SurveyError::Rehearsal))
        ));
        cluster.lose_superblocks(ALL);
    }
}

#[test]
fn a_cluster_that_cannot_be_reached_and_cannot_write_is_not_taken_for_stopped() {
    let mut cluster = with_bucket();
    let sources = cluster.restore_sources([]);
    let plan = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();
    let call = RollCall::begin(&plan, &sources, 1).unwrap();
    cluster.bucket(0).service().outage = Some(OutageCause::Full);
    cluster.assert_serves().run_for(ROLL_CALL_WAIT);
    cluster.bucket(0).heal();

    assert!(!call.is_answered().unwrap() && plan.report().may_lose_entries());
    assert!(matches!(
        plan.expect_stopped(|it| it.1.0 <= C),
        Err(RestoreError::NotStopped(..))
    ));
    plan.expect_stopped(|it| it.1.0 <= D).unwrap();
}
