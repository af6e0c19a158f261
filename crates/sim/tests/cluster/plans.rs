//! Seals, a plan's fence on the anchors, and the check before a restored ledger opens.

use std::sync::Arc;

use mendlog_offline::restore::{
    Applied, Destination, History, Plan, RestoreError, SealError, Sequential, Settings, Sources,
    Survey,
};
use mendlog_replica::{Event, Founding, StopReason, WaitKind};
use mendlog_sim::{
    Cluster, Coverage, CrashKind, Mark, Setup, Trace, seconds, simulate_plans, transfer,
};
use mendlog_store::{Disk, FileName, MemoryDisk, NoteKind};

use crate::fixtures::*;

/// Stopped replicas that are known by their machines, and whose stores have the log.
fn stopped(replicas: u8, buckets: u8, has_third_anchor: bool) -> Cluster {
    let mut cluster = Cluster::formatted(Setup {
        buckets,
        has_machine_ids: true,
        ..Setup::of(replicas)
    });
    if has_third_anchor {
        cluster.world.add_anchor();
    }
    let all = cluster.all();
    cluster.open_accounts();
    cluster.run_for(seconds(10)).assert_converges().crash(all);
    cluster
}

/// The sources of a recovery from a saved survey of each disk.
fn surveyed(cluster: &Cluster) -> Sources {
    let mut sources = cluster.recovery_sources(cluster.all()).unwrap();
    for survey in &mut sources.surveys {
        *survey = Survey::decode(&survey.encode(1).unwrap()).unwrap();
    }
    sources
}

fn restore_plan(sources: &Sources) -> Plan {
    Plan::new(sources, &Settings::default(), &Sequential).unwrap()
}

#[test]
fn a_majority_of_seals_stands_for_the_operators_word() {
    let mut cluster = stopped(6, 1, false);
    let sources = surveyed(cluster.seal([A, B, C]));
    let mut plan = Cluster::plan_in_place(&sources, None).unwrap();
    let refusal = cluster.confirm_checked(&mut plan, &sources, |_| false);
    assert!(matches!(refusal, Err(RestoreError::NotStopped(0, left)) if left.len() == 3));

    let sources = surveyed(cluster.seal([D]));
    let mut plan = Cluster::plan_in_place(&sources, None).unwrap();

    (cluster.confirm_checked(&mut plan, &sources, |_| false)).unwrap();
}

/// Bug S460.
#[test]
fn a_plan_may_keep_a_shorter_log_than_a_restore_that_was_never_published() {
    let mut cluster = Cluster::with(Setup {
        buckets: 1,
        ..Setup::of(1)
    });
    let first = cluster.commit(transfer(1, 2, 1));
    cluster.assert_archived().destroy_all_disks();
    let plan = cluster.restore(&Settings::default(), &[]);
    cluster.start([A]).open(&plan).commit_blocks(4);
    cluster.assert_archived().destroy_all_disks();
    let unpublished = cluster.restore(&Settings::default(), &[]);
    let Founding {
        ledger,
        incarnation,
    } = unpublished.founding;
    let origin = format!("incarnations/{:016x}-{incarnation:016x}", ledger.0);
    let objects = cluster.bucket(0).objects.clone();
    objects.with_objects(|it| it.remove(&origin)).unwrap();

    let settings = Settings {
        from: Some(0),
        ..Settings::default()
    };
    let plan = Plan::new(&cluster.restore_sources([]), &settings, &Sequential).unwrap();

    assert!((first.position..unpublished.fork.position).contains(&plan.kept.position));
    assert!(plan.report().may_lose_entries());
}

/// Bug S142.
#[test]
fn a_later_plan_needs_no_word_for_a_cluster_that_an_earlier_one_found_sealed() {
    for is_sealed in [true, false] {
        let mut cluster = stopped(6, 1, false);
        let sources = surveyed(cluster.seal(0..if is_sealed { 4 } else { 3 }));
        let mut abandoned = restore_plan(&sources);
        (cluster.confirm_checked(&mut abandoned, &sources, |_| !is_sealed)).unwrap();

        let sources = cluster.restore_sources([]);
        let mut plan = restore_plan(&sources);
        let confirmed = cluster.confirm_checked(&mut plan, &sources, |it| it.0 != 0);

        match is_sealed {
            true => confirmed.unwrap(),
            false => assert!(matches!(confirmed, Err(RestoreError::NotStopped(0, _)))),
        }
    }
}

#[test]
fn only_as_many_sealed_disks_as_a_cold_start_needs_show_where_the_log_ended() {
    for (replicas, needed) in [(6, 4), (5, 4), (3, 3)] {
        let mut cluster = stopped(replicas, 1, false);
        cluster.seal(0..needed - 1);
        for sources in [
            surveyed(&cluster),
            cluster.recovery_sources(0..replicas).unwrap(),
        ] {
            let plan = Cluster::plan_in_place(&sources, None).unwrap();
            assert_eq!(plan.report().old_disks_tolerated(), None);
            assert!(plan.report().leaves_closed);
        }

        let plan = Cluster::plan_in_place(&surveyed(cluster.seal([needed - 1])), None).unwrap();

        assert_eq!(plan.report().witnesses.len(), usize::from(needed));
        assert!(!plan.report().may_lose_entries(), "{:?}", plan.report());
    }
}

#[test]
fn a_sealed_machine_never_runs_its_incarnation_again_on_any_disk() {
    let mut cluster = stopped(6, 1, false);
    let snapshot = cluster.disk_image(B);
    cluster.seal([A, B, C]).roll_back(B, &snapshot).wipe([C]);

    cluster.start([A, B, D, E, F]).run_for(seconds(5));

    cluster.start([C]).assert_refuses_writes();
    for replica in [A, B, C] {
        let is_sealed = |it: &Event| matches!(it, Event::Stopped(StopReason::Sealed(_)));
        assert!(cluster.replica_events(replica).any(is_sealed), "{replica}");
    }
}

#[test]
fn a_sealed_machine_runs_the_next_incarnation() {
    let mut cluster = stopped(6, 1, false);
    let paid = cluster.start(ALL).commit(transfer(1, 2, 100));

    let plan = cluster
        .crash(ALL)
        .seal(ALL)
        .wipe([F])
        .recover([A, B, C, D, E]);

    assert!(!plan.report().leaves_closed);
    cluster.start(ALL).assert_holds(paid).assert_converges();
}

#[test]
fn a_copy_cannot_be_sealed_in_the_place_of_its_member() {
    let mut cluster = stopped(6, 1, false);

    cluster
        .world
        .copy_to_other_machine(mendlog_base::ReplicaId(A));

    assert!(matches!(
        cluster.try_seal(A),
        Err(SealError::OtherMachine(_))
    ));
}

#[test]
fn without_an_archive_a_machines_second_disk_of_one_plan_counts_as_empty() {
    let mut cluster = stopped(6, 0, false);
    let snapshot = cluster.seal(ALL).disk_image(A);
    let plan = cluster.recover(ALL);
    cluster.start(ALL).commit(transfer(1, 2, 100));

    cluster
        .assert_converges()
        .crash(ALL)
        .roll_back(A, &snapshot);

    assert_eq!(cluster.apply_recovery(&plan, A).unwrap(), Applied::Late);
}

#[test]
fn a_start_after_a_plan_was_read_refuses_it() {
    let mut cluster = stopped(3, 1, false);
    let sources = cluster.restore_sources([]);
    let plan = restore_plan(&sources);

    cluster.start(0..3).assert_serves().crash(0..3);

    let refusal = cluster.fence(&plan, &sources);
    assert!(matches!(refusal, Err(RestoreError::StartedSince)));
    cluster.start(0..3).assert_serves();
}

#[test]
fn two_sites_that_each_have_one_store_cannot_both_restore_beside_a_third_anchor() {
    let mut cluster = stopped(3, 2, true);
    let [near, far] = [0, 1].map(|nth| {
        let mut sources = cluster.restore_sources([]);
        let other = sources.buckets.remove(1 - nth);
        sources.gone.push(other.name().into());
        sources
    });
    let [mut first, mut second] = [&near, &far].map(restore_plan);
    cluster
        .confirm_checked(&mut first, &near, |_| true)
        .unwrap();

    let refusal = cluster.confirm_checked(&mut second, &far, |_| true);
    assert!(
        matches!(refusal, Err(RestoreError::Overtaken(_))),
        "{refusal:?}"
    );

    let alone = Sources {
        anchor: None,
        ..far.clone()
    };
    let refusal = cluster.confirm_checked(&mut restore_plan(&alone), &alone, |_| true);
    assert!(
        matches!(refusal, Err(RestoreError::TooFewAnchors(_))),
        "{refusal:?}"
    );

    let rival = first.founding.incarnation;
    let refusal = cluster.confirm_checked(&mut restore_plan(&far), &far, |it| it.0 == 0);
    assert!(matches!(refusal, Err(RestoreError::NotStopped(it, _)) if it == rival));
}

#[test]
fn an_upload_that_lands_during_the_fence_refuses_the_plan() {
    let mut cluster = stopped(1, 1, false);
    let before = cluster
        .start([A])
        .assert_serves()
        .assert_archived()
        .bucket(0)
        .keys("");
    cluster.commit(transfer(1, 2, 100));
    let store = cluster
        .assert_archived()
        .crash([A])
        .bucket(0)
        .objects
        .clone();
    let mut late = store.with_objects(|it| it.clone());
    late.retain(|key, _| key.contains("/log/") && !before.contains(key));
    store.with_objects(|it| it.retain(|key, _| !late.contains_key(key)));
    cluster.bucket(0).service().is_harmed = true;
    let sources = cluster.restore_sources([]);
    let mut plan = restore_plan(&sources);

    // The operator's word is the last thing that is asked for.
    let lands = |_| {
        store.with_objects(|it| it.extend(late.clone()));
        true
    };
    let refusal = cluster.confirm_checked(&mut plan, &sources, lands);

    assert!(
        matches!(refusal, Err(RestoreError::AfterFence(_))),
        "{refusal:?}"
    );
}

#[test]
fn a_store_that_only_the_anchors_name_must_be_read_or_declared_gone() {
    let cluster = stopped(1, 2, false);
    let mut sources = cluster.restore_sources([]);
    let other = sources.buckets.remove(1);
    // The log's record of the stores never reached this one.
    cluster.bucket(0).remove("/log/");

    let plan = restore_plan(&sources);

    assert_eq!(plan.report().census.unread_stores, [other.name()]);
}

/// A restored cluster whose store gets the old cluster's last upload only after `meanwhile` has run.
fn with_a_late_upload(meanwhile: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = stopped(3, 1, false);
    let before = cluster
        .start(0..3)
        .assert_serves()
        .assert_archived()
        .bucket(0)
        .keys("");
    cluster.commit(transfer(1, 2, 100));
    let store = cluster.assert_archived().bucket(0).objects.clone();
    cluster.destroy_all_disks();
    let mut late = store.with_objects(|it| it.clone());
    late.retain(|key, _| key.contains("/log/") && !before.contains(key));
    store.with_objects(|it| it.retain(|key, _| !late.contains_key(key)));
    cluster.bucket(0).service().is_harmed = true;
    let sources = cluster.restore_sources([]);
    let plan = restore_plan(&sources);
    (cluster.carry_out_restore(&plan, &sources, 0..3, History::Recent)).unwrap();
    cluster.accept_restore(&plan, mendlog_sim::replicas(0..3), &[]);
    cluster.start(0..3).run_for(seconds(10));
    meanwhile(&mut cluster);
    store.with_objects(|it| it.extend(late));
    cluster
}

/// Bug K209.
#[test]
fn a_halt_after_a_replaced_clusters_late_upload_names_that_cause() {
    let mut cluster = with_a_late_upload(|cluster| {
        cluster.open_checked("").unwrap();
        cluster.assert_archived().crash(0..3);
    });

    cluster.start(0..3).assert_waits(WaitKind::OldDisks);

    let (_, wait) = cluster.find_wait(WaitKind::OldDisks).unwrap();
    assert!(wait.doubt.contains("uploaded them late"), "{}", wait.doubt);
}

#[test]
fn a_restored_ledger_stays_closed_until_a_token_gives_up_what_a_store_has_turned_up() {
    let mut cluster = with_a_late_upload(|_| {});

    let refusal = cluster.open_checked("").unwrap_err();
    assert!(cluster.open_checked(&"0".repeat(32)).is_err());
    let (_, token) = refusal.split_once("--confirm ").unwrap();
    cluster.open_checked(&token[..32]).unwrap();
    cluster.commit(transfer(1, 2, 1));
}

#[test]
fn a_recovery_asks_about_a_dropped_tail_only_beside_a_disk_that_has_forgotten_a_cold_start() {
    let mut cluster = Cluster::led_by(A, Setup::of(3));
    let before = cluster.disk_image(B);
    cluster.crash(0..3).nominate(A).start(0..3);
    cluster.run_until_leading(A).heal().assert_converges();
    cluster.write_uncommitted(A, [], transfer(1, 2, 7));
    cluster.crash([A]).heal().nominate(B).run_until_leading(B);
    cluster.settle().crash([B, C]);
    Cluster::plan_in_place(&surveyed(&cluster), None).unwrap();

    let is_lineage = |file| matches!(file, FileName::Note(NoteKind::Lineage, _));
    cluster.tamper([B], |it| it.medium.roll_back(&before.medium, is_lineage));

    let asked = Cluster::plan_in_place(&surveyed(&cluster), None);
    assert!(matches!(asked, Err(RestoreError::TwoLogs(_))), "{asked:?}");
}

/// A fenced plan for six new disks that need none of the stores, and its sources.
fn self_contained_plan() -> (Cluster, Plan, Sources) {
    let mut cluster = stopped(6, 1, false);
    let sources = cluster.wipe(ALL).restore_sources([]);
    let settings = Settings {
        is_self_contained: true,
        ..Settings::default()
    };
    let plan = Plan::new(&sources, &settings, &Sequential).unwrap();
    cluster.fence(&plan, &sources).unwrap();
    (cluster, plan, sources)
}

/// Restores one disk, on no known machine. Returns whether it counts as empty.
fn fill(
    (plan, sources): (&Plan, &Sources),
    disk: Arc<dyn Disk>,
    replica: u8,
    seed: u64,
) -> Result<bool, RestoreError> {
    let destination = [Destination {
        disk,
        replica: mendlog_base::ReplicaId(replica),
        seed,
        machine: None,
    }];
    plan.claim(sources, &destination)?;
    plan.publish(sources, &Sequential)?;
    let installed = plan.install(sources, &destination, History::All, &Sequential)?;
    Ok(!installed.late.is_empty())
}

#[test]
fn a_restore_that_can_start_on_other_stores_fills_each_seat_once() {
    let (_cluster, plan, sources) = self_contained_plan();
    let fill = |replica, seed| {
        fill(
            (&plan, &sources),
            Arc::new(MemoryDisk::default()),
            replica,
            seed,
        )
    };

    let late = [F, E, D, C, B, A].map(|it| fill(it, 1).unwrap());

    assert_eq!(late, [false, false, false, false, true, true]);
    for replica in ALL {
        assert!(matches!(fill(replica, 2), Err(RestoreError::SeatTaken(_))));
    }
}

#[test]
fn a_restore_with_all_history_is_resumed_after_a_crash_at_any_write() {
    let (mut cluster, plan, sources) = self_contained_plan();
    let id = mendlog_base::ReplicaId(A);
    for operations in 0.. {
        cluster.wipe([A]).bucket(0).remove("-seat-");
        let disk = |it: &Cluster| it.world.machines[0].disk.clone();
        cluster.world.drive(id).crash_after_ops = Some(operations);
        let is_finished = fill((&plan, &sources), disk(&cluster), A, 1).is_ok();
        cluster.world.end(id, CrashKind::PowerCut);

        assert!(!fill((&plan, &sources), disk(&cluster), A, 2).unwrap());
        if is_finished {
            break;
        }
    }
}

#[test]
fn mistaken_abandoned_and_rival_plans_leave_one_ledger_with_every_payment() {
    let mut coverage = Coverage::default();
    for seed in 0..40 {
        let replicas = [1, 3, 3, 6][seed as usize % 4];
        coverage.add(&simulate_plans(seed, replicas, Trace::OnFailure));
    }
    for mark in [
        Mark::Sealed,
        Mark::FenceResumed,
        Mark::PlanLostToRival,
        Mark::PlanRefusedForStart,
    ] {
        assert!(coverage.reached(mark) > 0, "{mark:?}");
    }
}
