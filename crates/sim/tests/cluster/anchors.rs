//! A cold start needs a majority of the anchors, and a running cluster keeps their set up to date.

use mendlog_archive::{OutageCause, PLAN_BITS, Record};
use mendlog_base::{Level, ReplicaId};
use mendlog_ledger::{Control, Operation};
use mendlog_replica::{Call, Rejection, StopReason, WaitKind};
use mendlog_sim::{
    ANCHOR_KEYS, BucketLie, Cluster, Messages, Setup, SimulatedBucket, millis, replicas, seconds,
    transfer,
};

use crate::cold_start::restart_in_turn;
use crate::fixtures::*;
use crate::recovery::recover_without_the_archive;

const THREE: [&str; 3] = ["sim://0", "sim://1", "sim://9"];

/// A running cluster with this many anchors. Every call gives the same one.
fn with_anchors(count: usize, level: Level) -> Cluster {
    let mut cluster = Cluster::formatted(Setup {
        buckets: count.min(2) as u8,
        has_machine_ids: true,
        spares: 3,
        ..Setup::of(6)
    });
    if count == 3 {
        cluster.world.add_anchor();
    }
    let accounts = (1..=4).map(|id| Operation::Account(mendlog_sim::account(id)));
    cluster.install(ALL, level).start(ALL).commit_all(accounts);
    cluster.assert_archived().run_for(seconds(1));
    assert_eq!(cluster.world.anchors(), THREE[..count]);
    cluster
}

fn three() -> Cluster {
    with_anchors(3, Level::NEWEST)
}

fn anchor(cluster: &Cluster, nth: usize) -> std::sync::Arc<SimulatedBucket> {
    let mut all = cluster.world.buckets.iter().chain(&cluster.world.anchor);
    all.nth(nth).unwrap().clone()
}

fn record(cluster: &Cluster) -> Record {
    cluster.world.register().unwrap().latest().unwrap().clone()
}

fn warnings(cluster: &Cluster) -> String {
    cluster.status(B).warnings.concat()
}

/// Ways in which an anchor gives no answer.
const FAULTS: [fn(&SimulatedBucket); 6] = [
    |it| it.service().outage = Some(OutageCause::Unreachable),
    |it| it.service().outage = Some(OutageCause::Full),
    |it| it.service().hangs_for = replicas(ALL),
    |it| _ = it.remove(""),
    |it| _ = it.corrupt(&it.keys(ANCHOR_KEYS).pop().unwrap()),
    |it| _ = it.make_unreadable(&it.keys(ANCHOR_KEYS).pop().unwrap()),
];

/// Writes a later generation's record to these anchors, as a plan does.
fn fence(cluster: &Cluster, anchors: [usize; 2]) {
    let mut register = cluster.world.register().unwrap();
    (0..3)
        .filter(|it| !anchors.contains(it))
        .for_each(|it| register.exclude(THREE[it]));
    let fence = Record {
        incarnation: 1 << PLAN_BITS,
        anchors: register.anchors(),
        ..Record::default()
    };
    register.write(fence, 1).unwrap();
}

#[test]
fn with_three_anchors_a_start_with_a_site_down_needs_no_operator_if_each_stores_log_can_be_read() {
    let readable = [FAULTS[1], FAULTS[4], FAULTS[5]];
    for (nth, faults) in [(0, &readable[..]), (1, &readable), (2, &FAULTS)] {
        for fault in faults {
            let mut cluster = three();
            let paid = cluster.forbid_last_resorts().commit(transfer(1, 2, 9));
            fault(&anchor(cluster.crash(ALL), nth));

            cluster
                .start([A, B, C, D])
                .assert_serves()
                .assert_holds(paid);
        }
    }
}

#[test]
fn with_three_anchors_a_start_with_a_site_and_its_store_down_takes_one_command() {
    for nth in 0..2 {
        for fault in [FAULTS[0], FAULTS[2], FAULTS[3]] {
            let mut cluster = three();
            let paid = cluster.forbid_last_resorts().commit(transfer(1, 2, 9));
            fault(&anchor(cluster.crash(ALL), nth));

            cluster.start([A, B, C, D]).drop_awaited_anchor();

            cluster.assert_serves().assert_holds(paid);
            cluster.reboot([A, B, C, D]).assert_serves();
            anchor(&cluster, nth).heal();
            cluster.start(ALL).run_for(seconds(30));
            assert_eq!(cluster.world.anchors(), THREE);
        }
    }
}

#[test]
fn with_two_of_three_anchors_down_a_start_waits_and_dropping_both_does_not_end_that() {
    for fault in FAULTS {
        let mut cluster = three();
        cluster.crash(ALL);
        [1, 2].iter().for_each(|&nth| fault(&anchor(&cluster, nth)));
        cluster
            .start(ALL)
            .run_for(seconds(30))
            .assert_waits(WaitKind::Store);

        THREE[1..]
            .iter()
            .for_each(|url| _ = cluster.try_drop_anchor(url));

        cluster.run_for(seconds(30)).assert_waits(WaitKind::Store);
    }
}

#[test]
fn a_drop_that_would_leave_no_majority_is_refused_so_that_the_anchor_may_return() {
    let mut cluster = three();
    FAULTS[0](&cluster.crash(ALL).bucket(0));
    FAULTS[3](&anchor(&cluster, 2));
    assert!(
        !cluster
            .start(ALL)
            .assert_waits(WaitKind::Store)
            .try_drop_anchor("sim://0")
    );

    cluster.bucket(0).heal();

    cluster.assert_serves();
}

#[test]
fn a_fenced_cluster_serves_nothing_whichever_anchor_has_missed_the_fence_and_whichever_fails() {
    for (fenced, failing) in [([0, 1], 0), ([0, 2], 0), ([1, 2], 2), ([0, 2], 1)] {
        for fault in FAULTS {
            let mut cluster = three();
            fence(cluster.crash(ALL), fenced);
            fault(&anchor(&cluster, failing));
            let before = cluster.world.truth.commit_position();

            cluster.start(ALL).submit(A, transfer(1, 2, 1));

            let stopped = cluster.run_for(seconds(15)).status(A).stopped;
            assert_eq!(stopped, Some(StopReason::Superseded(1 << PLAN_BITS)));
            assert_eq!(cluster.world.truth.commit_position(), before);
        }
    }
}

#[test]
fn a_fence_that_arrives_after_the_start_has_read_the_anchors_still_stops_it() {
    let mut cluster = three();
    cluster.crash(ALL).bucket(0).service().latency = millis(100);
    // The anchors have been read by now, and the slow store is still being compared.
    cluster.start(ALL).run_for(millis(1200));
    assert!(
        cluster
            .leader()
            .is_none_or(|it| cluster.status(it).blocked.is_some())
    );
    let before = cluster.world.truth.commit_position();
    fence(&cluster, [0, 1]);
    THREE.iter().enumerate().for_each(|(nth, _)| {
        anchor(&cluster, nth).service().lies = vec![(BucketLie::StaleList, 1.0)]
    });

    for _ in 0..100 {
        if cluster.world.machines[0].is_up() {
            cluster.submit(A, transfer(1, 2, 1));
        }
        cluster.run_for(millis(100));
    }

    assert_eq!(cluster.world.truth.commit_position(), before);
}

#[test]
fn each_cold_start_is_recorded_before_it_serves_and_no_view_change_is() {
    let mut cluster = three();
    let first = record(&cluster).start;
    restart_in_turn(&mut cluster).assert_serves();
    assert_eq!(record(&cluster).start, first);

    cluster.reboot(ALL).assert_serves();

    assert!(first.is_some() && record(&cluster).start != first);
}

#[test]
fn an_emptied_anchor_does_not_help_a_fenced_cluster_that_was_still_running() {
    let mut cluster = three();
    cluster.bucket(1).service().hangs_for = replicas(ALL);
    fence(&cluster, [0, 1]);
    cluster.bucket(0).remove("");

    cluster
        .run_for(seconds(30))
        .reboot(ALL)
        .run_for(seconds(15));

    cluster.assert_waits(WaitKind::Store);
}

#[test]
fn a_running_cluster_gives_a_lost_anchor_of_three_a_new_id() {
    for nth in 0..3 {
        for fault in &FAULTS[3..] {
            let mut cluster = three();
            let before = record(&cluster).anchors;
            fault(&anchor(&cluster, nth));

            cluster.run_for(seconds(20)).assert_serves();

            assert_eq!(cluster.world.anchors(), THREE);
            assert!(!record(&cluster).anchors.contains(&before[nth]));
            FAULTS[1](&anchor(cluster.crash(ALL), (nth + 1) % 3));
            cluster.start(ALL).assert_serves();
        }
    }
}

#[test]
fn a_lost_anchor_of_one_or_two_is_replaced_at_the_operators_word_while_serving() {
    for count in [1, 2] {
        let mut cluster = with_anchors(count, Level::NEWEST);
        assert!(!cluster.try_drop_anchor("sim://0") && !cluster.try_drop_anchor("sim://7"));
        cluster.bucket(0).remove("");
        cluster.run_for(seconds(30)).assert_serves();
        assert!(
            warnings(&cluster).contains("`mendlog anchor drop 'sim://0'`"),
            "{}",
            warnings(&cluster)
        );

        assert!(cluster.try_drop_anchor("sim://0"));

        assert_eq!(warnings(cluster.run_for(seconds(10))), "");
        assert_eq!(cluster.world.anchors(), THREE[..count]);
        cluster.reboot(ALL).assert_serves();
    }
}

#[test]
fn one_of_two_anchors_can_be_dropped_during_a_start_and_rejoins_when_it_answers() {
    for fault in FAULTS {
        let mut cluster = with_anchors(2, Level::NEWEST);
        fault(&cluster.crash(ALL).bucket(1));

        cluster.start(ALL).drop_awaited_anchor().assert_serves();
        cluster.reboot(ALL).assert_serves();

        cluster.bucket(1).heal();
        cluster.run_for(seconds(30)).assert_archived();
        assert_eq!(cluster.world.anchors(), THREE[..2]);
    }
}

/// Bug S145.
#[test]
fn the_only_store_that_the_log_records_is_not_dropped_and_a_recovery_does_without_it() {
    let mut cluster = with_anchors(1, Level::NEWEST);
    let paid = cluster.commit(transfer(1, 2, 9));
    cluster.add_bucket().reboot(ALL);
    cluster.run_until("the set grows", |it| it.world.anchors().len() == 2);
    assert_eq!(cluster.status(A).archive.unwrap().recorded.len(), 1);
    FAULTS[3](&cluster.crash(ALL).bucket(0));

    cluster.start(ALL).assert_waits(WaitKind::Store);

    assert!(!cluster.try_drop_anchor("sim://0"));
    assert!(!cluster.status(A).trouble.contains("anchor drop"));
    let mut sources = cluster.crash(ALL).recovery_sources(ALL).unwrap();
    sources.gone.push("sim://0".into());
    let plan = cluster.recover_from(&sources, None);
    cluster
        .start(ALL)
        .open(&plan)
        .assert_serves()
        .assert_holds(paid);
}

/// Bug S254.
#[test]
fn a_start_is_not_taken_for_a_copy_because_its_backups_restart_while_it_waits() {
    let mut cluster = with_anchors(1, Level::NEWEST);
    FAULTS[0](&cluster.crash(ALL).bucket(0));
    cluster.start(ALL).assert_waits(WaitKind::Store);
    let primary = cluster.leader().unwrap();

    for backup in cluster.all_but([primary]).repeat(5) {
        cluster.crash([backup]).start([backup]).run_for(millis(200));
    }
    assert_eq!(cluster.leader(), Some(primary));
    cluster.bucket(0).heal();

    cluster.assert_serves();
}

/// Old disks, and two stores of which only the second has the later payment.
fn with_old_disks(count: usize) -> Cluster {
    let [mut cluster, mut later] = [(); 2].map(|()| with_anchors(count, Level::NEWEST));
    let objects = later
        .assert_serves()
        .assert_archived()
        .bucket(1)
        .remove("/log/");
    cluster
        .crash(ALL)
        .bucket(1)
        .objects
        .with_objects(|it| it.extend(objects));
    cluster
}

#[test]
fn a_store_that_fails_briefly_is_heard_although_the_other_two_anchors_are_a_majority() {
    let mut cluster = with_old_disks(3);
    cluster.bucket(1).service().outage = Some(OutageCause::Refused);
    let before = cluster.world.truth.commit_position();

    cluster.start(ALL).run_for(seconds(1));
    cluster.submit(A, transfer(1, 2, 1));
    cluster.run_for(seconds(1)).bucket(1).heal();

    cluster.assert_waits(WaitKind::OldDisks);
    assert_eq!(cluster.world.truth.commit_position(), before);
}

/// Bug K201.
#[test]
fn old_disks_never_pay_without_a_silent_store_although_the_other_two_anchors_are_a_majority() {
    for is_in_settings in [true, false] {
        let mut cluster = with_old_disks(3);
        let store = cluster.bucket(1).clone();
        if is_in_settings {
            FAULTS[0](&store);
        } else {
            cluster.world.buckets[1] = SimulatedBucket::new(5, 0).into();
        }
        let before = cluster.world.truth.commit_position();

        cluster.start(ALL).run_for(seconds(60));

        cluster.assert_waits(WaitKind::Store);
        store.heal();
        cluster.crash(ALL).world.buckets[1] = store;
        cluster.start(ALL).assert_waits(WaitKind::OldDisks);
        assert_eq!(cluster.world.truth.commit_position(), before);
    }
}

#[test]
fn a_new_store_that_has_never_answered_holds_up_no_start() {
    let mut cluster = with_anchors(1, Level::NEWEST);
    FAULTS[0](&cluster.crash(ALL).add_bucket().bucket(1));

    cluster.start(ALL).assert_serves();
}

#[test]
fn a_slow_store_is_heard_although_the_other_two_anchors_are_a_majority() {
    let mut cluster = with_old_disks(3);
    cluster.bucket(1).service().latency = millis(200);
    let before = cluster.world.truth.commit_position();

    for _ in 0..100 {
        cluster
            .start(ALL)
            .run_for(millis(100))
            .submit(A, transfer(1, 2, 1));
    }

    cluster.assert_waits(WaitKind::OldDisks);
    assert_eq!(cluster.world.truth.commit_position(), before);
}

#[test]
fn a_store_that_a_start_did_without_halts_the_cluster_if_it_returns_with_more() {
    for count in [2, 3] {
        let mut cluster = with_old_disks(count);
        FAULTS[0](&cluster.bucket(1));
        cluster.start(ALL).drop_awaited_anchor();
        cluster.commit(transfer(2, 1, 9));

        cluster.bucket(1).heal();

        cluster.assert_waits(WaitKind::OldDisks);
    }
}

#[test]
fn a_copy_of_a_store_at_another_url_answers_for_no_anchor() {
    let mut cluster = with_anchors(1, Level::NEWEST);
    let objects = cluster
        .crash(ALL)
        .bucket(0)
        .objects
        .with_objects(|it| it.clone());
    cluster.add_bucket().world.buckets.remove(0);
    cluster.bucket(0).objects.with_objects(|it| *it = objects);

    cluster
        .start(ALL)
        .run_for(seconds(30))
        .assert_waits(WaitKind::Store);
}

#[test]
fn a_rolling_restart_gives_a_store_another_url() {
    for count in [1, 2] {
        let mut cluster = with_anchors(count, Level::NEWEST);
        let mut renamed = SimulatedBucket::new(5, 0);
        renamed.objects = cluster.bucket(0).objects.clone();
        cluster.world.buckets[0] = renamed.into();

        restart_in_turn(&mut cluster).run_for(seconds(10));

        assert_eq!(record(&cluster).anchors[0].urls, ["sim://5"]);
        cluster.reboot(ALL).assert_serves().assert_archived();
    }
}

#[test]
fn a_new_store_takes_no_uploads_until_the_anchors_name_it() {
    let mut cluster = with_anchors(1, Level::NEWEST);
    FAULTS[0](&cluster.bucket(0));

    restart_in_turn(cluster.add_bucket())
        .assert_serves()
        .run_for(seconds(20));

    assert_eq!(cluster.bucket(1).keys("/log/"), [""; 0]);
    assert!(
        warnings(&cluster).contains("sim://1 takes no uploads"),
        "{}",
        warnings(&cluster)
    );
    cluster.bucket(0).heal();
    assert_eq!(cluster.assert_archived().world.anchors(), THREE[..2]);
}

#[test]
fn a_dropped_store_stops_being_an_anchor() {
    let mut cluster = with_anchors(2, Level::NEWEST);
    let name = mendlog_ledger::StoreName::of("sim://1");
    cluster.commit_all([Operation::Control(Control::DropStore {
        name,
        cancel: false,
    })]);
    assert_eq!(cluster.run_for(seconds(5)).world.anchors(), THREE[..1]);

    cluster.crash(ALL).world.buckets.pop();

    cluster.start(ALL).assert_serves();
}

#[test]
fn the_third_anchor_leaves_the_set_with_the_second_store() {
    let mut cluster = with_anchors(3, Level::NEWEST);
    let name = mendlog_ledger::StoreName::of("sim://1");
    cluster.commit_all([Operation::Control(Control::DropStore {
        name,
        cancel: false,
    })]);
    assert_eq!(cluster.run_for(seconds(10)).world.anchors(), THREE[..1]);
}

#[test]
fn a_start_finishes_a_growth_of_the_set_that_a_power_cut_has_interrupted() {
    for puts in 1..=12 {
        let mut cluster = with_anchors(1, Level::NEWEST);
        cluster.add_bucket().world.add_anchor();
        let objects = |cluster: &Cluster| {
            (0..3)
                .map(|it| anchor(cluster, it).keys(ANCHOR_KEYS))
                .collect::<Vec<_>>()
        };
        let before = objects(&cluster);
        cluster
            .reboot(ALL)
            .assert_serves()
            .run_until("the set grows", |it| it.world.anchors() == THREE);
        cluster.crash(ALL);
        // A job is one step in the simulator, so take back what it would not have written yet.
        let mut written = Vec::new();
        for (nth, before) in before.iter().enumerate() {
            let is_new =
                |it: &&(_, String, _)| it.1.starts_with(ANCHOR_KEYS) && !before.contains(&it.1);
            let mut keys = Vec::from_iter(
                anchor(&cluster, nth)
                    .service()
                    .puts
                    .iter()
                    .filter(is_new)
                    .map(|it| it.1.clone()),
            );
            keys.dedup();
            written.extend(
                keys.into_iter()
                    .rev()
                    .take(3)
                    .enumerate()
                    .map(|(age, key)| (age, nth, key)),
            );
        }
        written.sort_by_key(|it| (it.0, if puts % 2 == 0 { it.1 } else { 3 - it.1 }));
        for (_, nth, key) in written.iter().take(puts * 3 / 4) {
            anchor(&cluster, *nth).remove(key);
        }

        cluster.start(ALL).assert_serves().run_for(seconds(5));

        assert_eq!(cluster.world.anchors(), THREE, "{puts}");
    }
}

#[test]
fn late_and_unacknowledged_writes_only_delay_a_start() {
    for lie in [
        BucketLie::LatePut,
        BucketLie::UnacknowledgedPut,
        BucketLie::LostPut,
        BucketLie::StaleList,
        BucketLie::FalseNotFound,
    ] {
        let mut cluster = three();
        (0..3).for_each(|nth| anchor(&cluster, nth).service().lies = vec![(lie, 0.3)]);
        for _ in 0..3 {
            cluster.reboot(ALL).assert_serves();
        }
    }
}

#[test]
fn a_cluster_that_was_recovered_without_the_anchors_fences_them_at_its_first_start() {
    let mut cluster = three();
    let plan = recover_without_the_archive(cluster.crash(ALL));

    cluster.start(ALL).open(&plan).assert_serves();

    assert_eq!(record(&cluster).incarnation, plan.founding.incarnation);
}

/// Bug S122.
#[test]
fn a_cluster_that_has_lost_both_stores_and_kept_its_third_anchor_starts_after_a_recovery() {
    let mut cluster = three();
    let paid = cluster.commit(transfer(1, 2, 9));
    (0..2).for_each(|nth| FAULTS[3](&cluster.crash(ALL).bucket(nth)));
    let plan = recover_without_the_archive(&mut cluster);

    cluster.start(ALL).assert_waits(WaitKind::Store);
    assert!(cluster.try_drop_anchor("sim://0"));
    assert!(cluster.run_for(seconds(5)).try_drop_anchor("sim://1"));

    cluster.open(&plan).assert_serves().assert_holds(paid);
    cluster.run_for(seconds(10)).reboot(ALL).assert_serves();
}

#[test]
fn a_sole_anchor_whose_last_record_is_damaged_takes_a_recovery_that_declares_it_gone() {
    let mut cluster = with_anchors(1, Level::NEWEST);
    let paid = cluster.commit(transfer(1, 2, 9));
    FAULTS[4](&cluster.crash(ALL).bucket(0));
    let trouble = cluster
        .start(ALL)
        .assert_waits(WaitKind::Store)
        .status(A)
        .trouble;
    assert!(trouble.contains("has a damaged last record"), "{trouble}");
    let mut sources = cluster.crash(ALL).recovery_sources(ALL).unwrap();
    let mut plan = Cluster::plan_in_place(&sources, None).unwrap();
    assert!(
        cluster
            .confirm_checked(&mut plan, &sources, |_| true)
            .is_err()
    );

    sources.gone.push("sim://0".into());
    let plan = cluster.recover_from(&sources, None);

    cluster
        .start(ALL)
        .open(&plan)
        .assert_serves()
        .assert_holds(paid);
}

/// Moves every member's files to another machine, with no trace in them of where they were.
fn take_other_machines(cluster: &mut Cluster, by: i8) -> &mut Cluster {
    for member in ALL {
        let identity = &mut cluster.world.machine(ReplicaId(member)).identity;
        identity.number = identity.number.wrapping_add_signed((by * 10).into());
    }
    cluster
}

#[test]
fn of_two_sites_that_start_from_one_plan_only_the_first_serves() {
    let [mut first, mut second] = [(); 2].map(|()| three());
    take_other_machines(second.crash(ALL), 1);
    let [plan, same] = [first.crash(ALL), &mut second].map(|it| it.recover(ALL));
    assert_eq!(plan.founding, same.founding);
    let has_started = |it: &Cluster| {
        record(it).incarnation == plan.founding.incarnation && record(it).start.is_some()
    };
    first
        .start([A, B, C, D, E])
        .run_until("it has started", has_started);
    for nth in 0..3 {
        let objects = anchor(&first, nth).remove(ANCHOR_KEYS);
        anchor(&second, nth)
            .objects
            .with_objects(|it| it.extend(objects));
    }

    second.start(ALL).run_for(seconds(30));

    second.assert_waits(WaitKind::Move);
}

#[test]
fn at_level_5_a_copy_with_the_real_stores_neither_serves_nor_displaces_the_cluster() {
    let mut cluster = with_anchors(3, Level::V5);

    take_other_machines(cluster.crash(ALL), 1)
        .start(ALL)
        .assert_waits(WaitKind::Move);

    take_other_machines(cluster.crash(ALL), -1)
        .start(ALL)
        .assert_serves();
}

#[test]
fn a_cold_start_needs_three_voters_that_have_kept_their_peer_names() {
    for renamed in [3, 4] {
        let mut cluster = three();
        cluster.crash(ALL);
        (0..renamed).for_each(|it| cluster.world.machine(ReplicaId(it)).identity.name += 1);

        cluster.start(ALL);

        match renamed {
            3 => cluster.assert_serves(),
            _ => cluster.assert_waits(WaitKind::Move),
        };
    }
}

/// A running cluster with three anchors and no machine IDs.
fn known_by_addresses() -> Cluster {
    let mut cluster = Cluster::formatted(Setup {
        buckets: 2,
        ..Setup::of(6)
    });
    cluster.world.add_anchor();
    let accounts = (1..=4).map(|id| Operation::Account(mendlog_sim::account(id)));
    cluster.start(ALL).commit_all(accounts);
    cluster.assert_archived().run_for(seconds(3));
    cluster
}

/// Gives these members the addresses with this number, from their next start. They begin with 0.
fn listen_at<const N: usize>(cluster: &mut Cluster, whom: [u8; N], name: u64) -> &mut Cluster {
    whom.iter()
        .for_each(|&it| cluster.world.machine(ReplicaId(it)).identity.name = name);
    cluster
}

#[test]
fn without_machine_ids_a_copy_at_other_addresses_neither_serves_nor_displaces_the_cluster() {
    let mut cluster = known_by_addresses();

    listen_at(cluster.crash(ALL), [A, B, C, D], 1)
        .start(ALL)
        .run_for(seconds(30))
        .assert_waits(WaitKind::Move);

    listen_at(cluster.crash(ALL), ALL, 0)
        .start(ALL)
        .assert_serves();
}

#[test]
fn without_machine_ids_a_start_that_moves_a_member_leaves_too_few_behind_for_another() {
    let mut cluster = known_by_addresses();
    listen_at(cluster.crash(ALL), [D], 1).start([A, B, C, D]);
    let first = record(&cluster).start;
    cluster.run_until("it has started", |it| record(it).start != first);

    listen_at(listen_at(cluster.crash(ALL), [D], 0), [A], 1).start([A, D, E, F]);

    cluster.run_for(seconds(30)).assert_waits(WaitKind::Move);
}

#[test]
fn without_machine_ids_a_rolling_restart_changes_every_address() {
    let mut cluster = known_by_addresses();

    restart_in_turn(listen_at(&mut cluster, ALL, 1)).run_for(seconds(3));

    cluster.reboot(ALL).assert_serves();
    listen_at(cluster.crash(ALL), ALL, 0)
        .start(ALL)
        .assert_waits(WaitKind::Move);
}

#[test]
fn a_running_cluster_gives_an_anchor_that_was_put_back_its_newest_record() {
    for nth in 0..3 {
        let mut cluster = three();
        let backup = anchor(&cluster, nth).keys(ANCHOR_KEYS);
        cluster.reboot(ALL).assert_serves().run_for(seconds(10));
        let keys = anchor(&cluster, nth).keys(ANCHOR_KEYS);
        for key in keys.iter().filter(|it| !backup.contains(it)) {
            anchor(&cluster, nth).remove(key);
        }

        cluster.run_for(seconds(15));

        let register = cluster.world.register().unwrap();
        assert_eq!(Vec::from_iter(register.records()), [&record(&cluster); 3]);
    }
}

/// Bug S126.
#[test]
fn a_third_anchor_whose_puts_hang_does_not_delay_a_start() {
    let mut cluster = three();
    anchor(cluster.crash(ALL), 2).service().puts_hang = true;

    let primary = cluster.start(ALL).run_for(seconds(3)).primary();

    assert_eq!(cluster.status(primary).blocked, None);
}

/// Bug W64.
#[test]
fn a_machine_that_joined_while_the_stores_were_down_counts_in_a_cold_start() {
    let mut cluster = three();
    (0..3).for_each(|nth| FAULTS[0](&anchor(&cluster, nth)));
    let primary = cluster.add_standbys([6, 7, 8]).primary();
    let leavers = Vec::from_iter(ALL.into_iter().filter(|&it| it != primary).take(3));
    leavers
        .iter()
        .zip(6..)
        .for_each(|(&old, new)| _ = cluster.replace([(old, new)]).run_for(seconds(3)));
    cluster
        .assert_serves()
        .run_for(seconds(1))
        .crash([A, B, C, D, E, F, 6, 7, 8]);
    (0..3).for_each(|nth| anchor(&cluster, nth).heal());

    cluster
        .start([primary, 6, 7, 8])
        .assert_serves()
        .run_for(seconds(3));

    let listed = Vec::from_iter(record(&cluster).machines.iter().map(|it| it.0.0));
    assert!([6, 7, 8].iter().all(|it| listed.contains(it)), "{listed:?}");
    let roster = cluster.status(primary).roster;
    for leaver in leavers {
        // A retired member stays listed, since it may yet be given a seat again.
        assert_eq!(
            listed.contains(&leaver),
            roster.place_of(ReplicaId(leaver)).is_some()
        );
    }
}

fn raise_request(cluster: &mut Cluster) -> Call {
    Call::Write(cluster.request_all([Operation::Control(Control::RaiseLevel(Level::V6))]))
}

fn raise(cluster: &mut Cluster) -> Result<(), Rejection> {
    let request = raise_request(cluster);
    let primary = cluster.primary();
    cluster.ask(primary, request).map(drop)
}

/// A ledger at level 5 whose release wrote no anchors, after a rolling upgrade during which the stores were down.
fn upgraded_without_anchors() -> Cluster {
    let mut cluster = with_anchors(2, Level::V5);
    for nth in 0..2 {
        FAULTS[0](&cluster.bucket(nth));
        cluster.bucket(nth).remove(ANCHOR_KEYS);
    }
    restart_in_turn(cluster.install(ALL, Level::NEWEST)).run_for(seconds(5));
    cluster
}

#[test]
fn a_ledger_of_level_5_is_neither_raised_nor_started_cold_before_it_has_anchors() {
    let mut cluster = upgraded_without_anchors();
    assert_eq!(raise(&mut cluster), Err(Rejection::NotAnchored));

    cluster
        .crash(ALL)
        .world
        .buckets
        .iter()
        .for_each(|it| it.heal());

    let trouble = cluster
        .start(ALL)
        .assert_waits(WaitKind::Store)
        .status(A)
        .trouble;
    assert!(trouble.contains("on the previous release"), "{trouble}");
}

#[test]
fn a_power_cut_at_any_moment_of_the_raise_leaves_a_cluster_that_starts() {
    for micros in (0..12).map(|it| it * it * 60) {
        let mut cluster = upgraded_without_anchors();
        cluster.world.buckets.iter().for_each(|it| it.heal());
        cluster
            .run_until("it has anchors", |it| it.world.anchors().len() == 2)
            .run_for(seconds(2));
        let paid = cluster.commit(transfer(1, 2, 9));
        let primary = cluster.primary();
        let request = raise_request(&mut cluster);
        cluster.call(primary, request);

        cluster.run_for(mendlog_sim::micros(micros)).reboot(ALL);

        cluster.assert_holds(paid).run_for(seconds(3));
        assert_eq!(raise(&mut cluster), Ok(()));
        cluster.reboot(ALL).assert_serves();
    }
}

#[test]
fn a_raise_that_follows_a_sites_return_at_once_waits_until_the_anchors_list_its_machines() {
    for wait in [0, 300, 600].map(millis) {
        let mut cluster = upgraded_without_anchors();
        let primary = cluster.primary();
        let site = Vec::from_iter(cluster.all_but([primary]).into_iter().take(2));
        cluster.crash(site.clone()).run_for(seconds(5));
        cluster.world.buckets.iter().for_each(|it| it.heal());
        cluster.run_until("it has anchors", |it| it.world.anchors().len() == 2);
        assert_eq!(record(&cluster).machines.len(), 4);
        cluster.run_for(seconds(2) + wait).start(site);

        while raise(&mut cluster).is_err() {
            cluster.run_for(millis(5));
        }

        assert_eq!(record(&cluster).machines.len(), ALL.len());
    }
}

/// Bug S392. The first record would list only its writer, and at level 5 no later start could use it.
#[test]
fn the_first_record_of_a_new_ledger_waits_until_it_can_list_a_majority_of_the_machines() {
    let mut cluster = Cluster::formatted(Setup {
        buckets: 2,
        has_machine_ids: true,
        ..Setup::of(6)
    });
    set_outage(&mut cluster, Some(OutageCause::Unreachable));
    cluster.install(ALL, Level::V5).start(ALL);
    cluster.run_for(seconds(3)).lose(Messages::of("machine"));
    set_outage(cluster.run_for(seconds(2)), None).run_for(seconds(5));

    cluster.crash(ALL).heal().start(ALL).assert_serves();

    assert_eq!(record(&cluster).machines.len(), ALL.len());
}

#[test]
fn without_machine_ids_a_copy_is_stopped_from_the_moment_that_the_first_store_is_in_use() {
    let is_in_use = |it: &Cluster| {
        !it.archive_status(A).recorded.is_empty() || !it.bucket(0).keys("/log/").is_empty()
    };
    for is_rolling in [false, true] {
        let mut cluster = six();
        match is_rolling {
            true => restart_in_turn(cluster.add_bucket()).run_until("it is in use", is_in_use),
            false => (cluster.add_bucket().reboot(ALL).end_wait(WaitKind::Store))
                .run_until("it is in use", is_in_use),
        };

        listen_at(cluster.crash(ALL), ALL, 1).start(ALL);

        cluster.assert_waits(WaitKind::Move);
    }
}

#[test]
fn at_level_5_a_move_that_the_previous_release_has_recorded_voids_the_anchors() {
    let mut cluster = with_anchors(1, Level::V5);
    cluster.reboot(ALL).assert_serves().crash(ALL);
    let origin = cluster.bucket(0).keys("incarnations/").remove(0);

    cluster
        .bucket(0)
        .objects
        .with_objects(|it| it.insert(origin + "-home-0-2", Default::default()));

    cluster.start(ALL).assert_waits(WaitKind::Store);
}

#[test]
fn at_level_5_another_log_is_only_an_alarm_and_keeps_the_level_from_being_raised() {
    let [mut cluster, mut copy] = [(); 2].map(|()| with_anchors(1, Level::V5));
    let theirs = copy
        .commit_blocks(3)
        .assert_archived()
        .bucket(0)
        .remove("/log/");
    cluster.commit(transfer(2, 1, 9));
    cluster
        .bucket(0)
        .objects
        .with_objects(|it| it.extend(theirs));

    restart_in_turn(cluster.install(ALL, Level::NEWEST)).run_for(seconds(10));

    assert_eq!(raise(cluster.assert_serves()), Err(Rejection::NotAnchored));
}
