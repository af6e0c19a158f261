//! Tests that a restore says so when the operator gives it the wrong disks or stores.

use mendlog_archive::OutageCause;
use mendlog_offline::restore::{
    ArchiveCheck, Caution, History, LossKind, Plan, RestoreError, Sequential, Settings, Sources,
    Target, Unknown,
};
use mendlog_sim::{Cluster, Image, Setup, seconds, transfer};
use mendlog_store::{Disk, FileName};

use crate::fixtures::*;
use crate::pruning::{archived, prune};

fn with_buckets(buckets: u8) -> Cluster {
    let setup = Setup {
        buckets,
        ..Setup::of(6)
    };
    let mut cluster = Cluster::led_by(A, setup);
    cluster.commit(transfer(1, 2, 1));
    cluster.run_for(seconds(10)).assert_archived();
    cluster
}

fn plan(cluster: &Cluster, settings: &Settings, disks: &[Image]) -> Result<Plan, RestoreError> {
    Plan::new(&cluster.restore_sources(disks), settings, &Sequential)
}

/// Asserts that a plan lists all six replicas of a cluster, has no witness, and needs four of them stopped.
#[track_caller]
pub fn assert_lists_and_fences(plan: &Plan, incarnation: u64) {
    let report = plan.report();
    let unread = report.losses.iter().filter(|it| it.kind == LossKind::Gone);
    let own = unread.filter(|it| {
        it.source
            .ends_with(&format!(" of incarnation {incarnation}"))
    });
    assert_eq!(own.count(), 6, "{report:?}");
    assert!(report.witnesses.is_empty() && report.may_lose_entries());
    let stopped_to = |last| plan.expect_stopped(|it| it.0 != incarnation || it.1.0 <= last);
    assert!(stopped_to(C).is_err() && stopped_to(D).is_ok());
}

/// Makes a payment that reaches only the second store, and then destroys the disks.
fn pay_beside_a_lagging_store(cluster: &mut Cluster) {
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
    cluster.commit(transfer(1, 2, 100));
    cluster.run_for(seconds(10)).destroy_all_disks();
    cluster.bucket(0).heal();
}

#[test]
fn a_published_plan_marks_no_further_store_that_holds_more_than_it_lists() {
    let mut cluster = with_buckets(2);
    pay_beside_a_lagging_store(&mut cluster);
    let both = cluster.restore_sources([]);
    let mut lagging = both.clone();
    lagging.buckets.truncate(1);
    let plan = Plan::new(&lagging, &Settings::default(), &Sequential).unwrap();
    cluster
        .carry_out_restore(&plan, &lagging, [A], History::Recent)
        .unwrap();
    let keys = cluster.bucket(1).keys("-superseded");

    let second = cluster.carry_out_restore(&plan, &both, [B], History::Recent);

    assert!(matches!(second, Err(RestoreError::StalePlan(_))));
    assert_eq!(cluster.bucket(1).keys("-superseded"), keys);
}

#[test]
fn undoing_a_restore_to_more_replicas_lists_and_fences_them_all() {
    let setup = Setup {
        buckets: 1,
        ..Setup::of(1)
    };
    let mut cluster = Cluster::with(setup);
    cluster.commit(transfer(1, 2, 1));
    let old = cluster.assert_archived().destroy_all_disks();
    let grow = Settings {
        replicas: Some(6),
        ..Settings::default()
    };
    let grown = plan(&cluster, &grow, &old).unwrap();
    let sources = cluster.restore_sources(&old);
    cluster
        .carry_out_restore(&grown, &sources, [], History::Recent)
        .unwrap();
    let undo = Settings {
        from: Some(0),
        ..Settings::default()
    };

    let undone = plan(&cluster, &undo, &old).unwrap();

    assert_lists_and_fences(&undone, grown.founding.incarnation);
}

#[test]
fn disks_from_before_a_recovery_that_uploaded_nothing_need_the_token() {
    let mut cluster = with_buckets(1);
    cluster.stop(ALL);
    let earlier = [C, D, E, F].map(|it| cluster.disk_image(it));
    let may_lose = |cluster: &Cluster| {
        let plan = plan(cluster, &Settings::default(), &earlier).unwrap();
        plan.report().may_lose_entries()
    };
    assert!(!may_lose(&cluster));

    cluster.wipe([C, D, E, F]).recover(ALL);

    assert!(may_lose(&cluster));
}

#[test]
fn a_rehearsals_log_without_its_superblock_and_plan_is_not_kept_unasked() {
    let mut cluster = with_buckets(1);
    let mut disks = cluster.destroy_all_disks();
    let drill = Settings {
        is_rehearsal: true,
        ..Settings::default()
    };
    let rehearsal = cluster.restore(&drill, &[]);
    cluster.start(ALL).open(&rehearsal);
    cluster.commit(transfer(1, 2, 100));
    cluster.settle().stop(ALL).lose_superblocks([F]);
    let marker = FileName::Recovery(rehearsal.founding.incarnation);
    let machine = &cluster.world.machines[usize::from(F)];
    machine.disk.remove(marker).unwrap();
    disks[usize::from(F)] = cluster.disk_image(F);

    let mixed = plan(&cluster, &Settings::default(), &disks);

    assert!(matches!(mixed, Err(RestoreError::TwoLogs(_))));
}

#[test]
fn a_store_that_is_ahead_of_the_disks_and_of_another_store_is_not_kept_unasked() {
    let mut cluster = with_buckets(2);
    let disks = ALL.map(|it| cluster.disk_image(it));
    pay_beside_a_lagging_store(&mut cluster);

    let Err(RestoreError::TwoLogs(branches)) = plan(&cluster, &Settings::default(), &disks) else {
        panic!("the store's log was kept, although it may be a copy's");
    };

    let given_up = |nth: usize| {
        let named = Settings {
            branch: Some(branches[nth].hash),
            ..Settings::default()
        };
        let plan = plan(&cluster, &named, &disks).unwrap();
        plan.report().given_up().count()
    };
    assert_eq!([given_up(0), given_up(1)], [0, 1]);
}

#[test]
fn a_restore_does_without_an_unreadable_table_as_it_does_without_a_damaged_one() {
    for (kind, is_newest) in [("segment", false), ("manifest", true), ("snapshot", true)] {
        let setup = Setup {
            buckets: 1,
            ..Setup::of(6).tiny()
        };
        let mut cluster = Cluster::led_by(A, setup);
        let paid = cluster.commit_blocks(40).commit(transfer(1, 2, 100));
        let balance = cluster.balance(2);
        cluster.assert_archived().destroy_all_disks();
        let bucket = cluster.bucket(0);
        let keys = bucket.keys(&format!("/tables/{kind}/"));
        bucket.make_unreadable(&keys[if is_newest { keys.len() - 1 } else { 0 }]);

        let plan = cluster.restore(&Settings::default(), &[]);

        assert!(plan.kept.position >= paid.position);
        assert_eq!(cluster.start(ALL).open(&plan).balance(2), balance);
    }
}

#[test]
fn the_disks_of_one_of_two_restored_clusters_do_not_stand_for_the_others() {
    let mut cluster = with_buckets(2);
    cluster.destroy_all_disks();
    let [ours, theirs] = [0, 1].map(|nth| {
        let mut sources = cluster.restore_sources([]);
        sources.buckets = vec![sources.buckets.remove(nth)];
        let plan = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();
        (plan, sources)
    });
    (cluster.carry_out_restore(&theirs.0, &theirs.1, [], History::Recent)).unwrap();
    (cluster.carry_out_restore(&ours.0, &ours.1, ALL, History::Recent)).unwrap();
    let keep_ours = Settings {
        from: Some(ours.0.founding.incarnation),
        ..Settings::default()
    };

    let joined = plan(&cluster, &keep_ours, &ALL.map(|it| cluster.disk_image(it))).unwrap();

    assert_lists_and_fences(&joined, theirs.0.founding.incarnation);
}

#[test]
fn disks_from_before_a_restore_do_not_rule_out_its_payments() {
    let mut cluster = with_buckets(1);
    let old = cluster.destroy_all_disks();
    cluster.restore(&Settings::default(), &old);
    let undo = Settings {
        from: Some(0),
        ..Settings::default()
    };

    let undone = plan(&cluster, &undo, &old).unwrap();

    assert_eq!(undone.report().old_disks_tolerated(), None);
}

/// The plan of a restore from pruned disks without their store, the cluster, and those disks.
fn plan_from_pruned_disks() -> (Plan, Cluster, Vec<Image>) {
    let setup = Setup {
        buckets: 1,
        ..archived(6, seconds(0))
    };
    let mut cluster = Cluster::led_by(A, setup);
    let paid = cluster.commit(transfer(1, 2, 100)).position;
    prune(&mut cluster, ALL, paid + 32).assert_archived();
    let disks = cluster.destroy_all_disks();
    let mut sources = cluster.restore_sources(&disks);
    sources.buckets.clear();
    let plan = Plan::new(&sources, &Settings::default(), &Sequential);
    (plan.unwrap(), cluster, disks)
}

#[test]
fn a_plan_that_a_hole_cuts_short_lists_the_stores_that_the_rest_of_the_log_records() {
    let (plan, ..) = plan_from_pruned_disks();

    assert_eq!(plan.report().census.unread_stores, ["sim://0"]);
}

#[test]
fn a_restore_from_pruned_disks_keeps_their_balances() {
    let (plan, mut cluster, disks) = plan_from_pruned_disks();
    assert!(plan.kept.position >= cluster.world.truth.commit_position());
    assert!(matches!(
        plan.report().cautions[..],
        [Caution::LostHistory(_)]
    ));
    let mut sources = cluster.restore_sources(&disks);
    sources.buckets.clear();
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);

    let installed = cluster.carry_out_restore(&plan, &sources, ALL, History::All);

    assert_eq!(installed.unwrap().lost_blocks, []);
    cluster.accept_restore(&plan, cluster.world.setup.everyone(), &disks);
    cluster.start(ALL).lend_stores_to_the_start().open(&plan);
    let balance = cluster.balance(2);
    cluster.commit(transfer(1, 2, 7));
    assert!(balance >= 100 && cluster.balance(2) == balance + 7);
}

#[test]
fn a_log_that_was_given_up_is_asked_about_again_once_it_loses_its_end() {
    let mut cluster = with_buckets(1);
    let kept = cluster.world.truth.commit_position();
    for _ in 0..2 {
        cluster.commit(transfer(1, 2, 100));
        cluster.run_for(seconds(3)).assert_archived();
    }
    let last = cluster.bucket(0).keys("/log/").pop().unwrap();
    let cut = Settings {
        target: Target::Position(kept),
        ..Settings::default()
    };
    cluster.destroy_all_disks();
    let first = cluster.restore(&cut, &[]);
    cluster.bucket(0).remove(&last);

    let Err(RestoreError::TwoLogs(branches)) = plan(&cluster, &Settings::default(), &[]) else {
        panic!("no hash shows that what is left was on the list");
    };

    let named = Settings {
        branch: Some(branches[0].hash),
        ..Settings::default()
    };
    assert_eq!(plan(&cluster, &named, &[]).unwrap().kept, first.head());
}

#[test]
fn a_hole_in_a_log_that_was_given_up_makes_the_next_restore_ask_about_the_piece_before_it() {
    let mut cluster = with_buckets(1);
    let kept = cluster.world.truth.commit_position();
    let objects = [(); 3].map(|()| {
        cluster.commit(transfer(1, 2, 100));
        cluster.run_for(seconds(3)).assert_archived();
        cluster.bucket(0).keys("/log/").pop().unwrap()
    });
    let cut = Settings {
        target: Target::Position(kept),
        ..Settings::default()
    };
    cluster.destroy_all_disks();
    let first = cluster.restore(&cut, &[]);
    cluster.bucket(0).remove(&objects[1]);

    let Err(RestoreError::TwoLogs(branches)) = plan(&cluster, &Settings::default(), &[]) else {
        panic!("no record names the block before the hole");
    };

    let named = Settings {
        branch: Some(branches[0].hash),
        ..Settings::default()
    };
    assert_eq!(plan(&cluster, &named, &[]).unwrap().kept, first.head());
}

#[test]
fn a_plan_from_another_ledgers_store_names_that_ledger() {
    let [mut own, mut other] = [1, 2].map(|seed| {
        Cluster::with(Setup {
            seed,
            buckets: 1,
            ..Setup::of(3)
        })
    });
    let [ours, theirs] = [&own, &other].map(|it| it.status(A).founding.unwrap().ledger);
    let objects = other
        .assert_archived()
        .bucket(0)
        .objects
        .with_objects(|it| it.clone());
    own.destroy_all_disks();
    own.bucket(0).objects.with_objects(|it| *it = objects);

    let planned = plan(&own, &Settings::default(), &[])
        .unwrap()
        .founding
        .ledger;

    assert_eq!(planned, theirs);
    assert_ne!(planned, ours);
}

/// Starts the stopped cluster while every store is down, makes two payments, and stops it. Returns
/// the first one's position.
fn pay_without_stores(cluster: &mut Cluster) -> mendlog_base::Position {
    for bucket in &cluster.world.buckets {
        bucket.service().outage = Some(OutageCause::Unreachable);
    }
    cluster.start(ALL).lend_stores_to_the_start();
    let paid = cluster.commit(transfer(1, 2, 100)).position;
    cluster.commit(transfer(1, 2, 100));
    cluster.run_for(seconds(1)).crash(ALL);
    for bucket in &cluster.world.buckets {
        bucket.heal();
    }
    paid
}

fn keeping(incarnation: u64) -> Settings {
    Settings {
        from: Some(incarnation),
        ..Settings::default()
    }
}

#[test]
fn an_undo_without_an_archive_needs_the_token() {
    let mut cluster = Cluster::led_by(A, Setup::of(6));
    cluster.commit(transfer(1, 2, 1));
    let old = cluster.settle().destroy_all_disks();
    let mistaken = cluster.restore(&Settings::default(), &old);
    assert!(!mistaken.has_archive);
    cluster.start(ALL).open(&mistaken);
    cluster.commit(transfer(1, 2, 100));

    cluster.stop(ALL);
    for settings in [keeping(0), Settings::default()] {
        let undone = plan(&cluster, &settings, &old).unwrap();

        assert!(
            undone.report().may_lose_entries(),
            "the undo needs no token"
        );
        assert!(undone.report().census.unknowns.contains(&Unknown::NoStore));
    }
}

#[test]
fn a_plan_names_the_incarnation_whose_log_it_keeps() {
    let setup = Setup {
        buckets: 1,
        ..Setup::of(6).tiny()
    };
    let mut cluster = Cluster::led_by(A, setup);
    cluster.commit_blocks(40).run_for(seconds(10));
    let recovered = cluster.assert_archived().stop(ALL).recover(ALL);
    let paid = pay_without_stores(&mut cluster);
    let cut = Settings {
        target: Target::Position(paid),
        ..Settings::default()
    };

    let restored = plan(&cluster, &cut, &ALL.map(|it| cluster.disk_image(it))).unwrap();

    assert_eq!(restored.kept.position, paid);
    assert_eq!(
        restored.kept_incarnation(),
        recovered.founding.incarnation,
        "the plan names another incarnation"
    );
}

#[test]
fn a_recovery_from_copies_made_before_another_lists_that_one() {
    let mut cluster = with_buckets(1);
    let copies = cluster.stop(ALL).recovery_sources(ALL).unwrap();
    let first = cluster.recover(ALL);
    pay_without_stores(&mut cluster);

    let second = Cluster::plan_in_place(&copies, None).unwrap();

    assert!(second.founding.generation() > first.founding.generation());
    assert_lists_and_fences(&second, first.founding.incarnation);
}

fn with_only_store(nth: usize, mut sources: Sources) -> Sources {
    sources.buckets = vec![sources.buckets.remove(nth)];
    sources
}

/// Publishes a recovery in place to the second store alone. Its cluster uploads nothing.
fn recover_at_the_other_site(cluster: &mut Cluster) -> u64 {
    let sources = with_only_store(1, cluster.stop(ALL).recovery_sources(ALL).unwrap());
    let theirs = Cluster::plan_in_place(&sources, None).unwrap();
    cluster.apply_recovery_from(&theirs, &sources, A).unwrap();
    cluster.destroy_all_disks();
    theirs.founding.incarnation
}

fn restore_from_the_first_store(cluster: &mut Cluster, whom: &[u8]) -> Plan {
    let sources = with_only_store(0, cluster.restore_sources([]));
    let plan = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();
    (cluster.carry_out_restore(&plan, &sources, whom.to_vec(), History::Recent)).unwrap();
    plan
}

#[test]
fn a_recovery_at_another_site_is_listed_although_it_uploaded_nothing() {
    let mut cluster = with_buckets(2);
    let theirs = recover_at_the_other_site(&mut cluster);
    let ours = restore_from_the_first_store(&mut cluster, &ALL);
    let disks = ALL.map(|it| cluster.disk_image(it));

    for settings in [keeping(ours.founding.incarnation), Settings::default()] {
        assert_lists_and_fences(&plan(&cluster, &settings, &disks).unwrap(), theirs);
    }
}

#[test]
fn a_published_plan_marks_no_further_store_that_names_a_cluster_which_it_does_not_list() {
    let mut cluster = with_buckets(2);
    let theirs = recover_at_the_other_site(&mut cluster);
    restore_from_the_first_store(&mut cluster, &[]);
    let ours = restore_from_the_first_store(&mut cluster, &[A]);
    let both = cluster.restore_sources([]);

    let second = cluster.carry_out_restore(&ours, &both, [B], History::Recent);

    assert!(matches!(second, Err(RestoreError::UnlistedCluster(it)) if it == theirs));
}

#[test]
fn what_the_kept_logs_own_plan_accounted_for_is_not_listed_again() {
    let mut cluster = with_buckets(2);
    cluster.destroy_all_disks();
    restore_from_the_first_store(&mut cluster, &[]);
    let last = restore_from_the_first_store(&mut cluster, &ALL);
    let disks = ALL.map(|it| cluster.disk_image(it));
    let sources = with_only_store(0, cluster.restore_sources(&disks));

    let next = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();

    assert_eq!(next.kept, last.head());
    assert_eq!(next.report().losses, []);
}

#[test]
fn a_plan_that_was_cut_short_is_not_resumed_without_the_disks_that_it_read() {
    let mut cluster = with_buckets(1);
    cluster.stop(ALL);
    let disks = ALL.map(|it| cluster.disk_image(it));
    let begun = plan(&cluster, &Settings::default(), &disks).unwrap();
    assert!(!begun.report().may_lose_entries());
    pay_without_stores(&mut cluster);

    for count in 0..=6 {
        let resumed = begun.expect_current(&cluster.restore_sources(&disks[..count]));

        assert_eq!(resumed.is_ok(), count == 6, "with {count} disks");
    }
}

#[test]
fn a_recovery_that_was_cut_short_is_not_resumed_without_the_disks_that_it_read() {
    let mut cluster = with_buckets(1);
    let all = cluster.stop(ALL).recovery_sources(ALL).unwrap();
    let begun = Cluster::plan_in_place(&all, None).unwrap();
    let resume = |cluster: &Cluster| begun.expect_current(&cluster.recovery_sources([B]).unwrap());
    assert!(resume(&cluster).is_err());

    cluster.apply_recovery_from(&begun, &all, A).unwrap();

    resume(&cluster).unwrap();
}

#[test]
fn a_restore_that_stopped_before_it_marked_the_old_cluster_accounts_for_nothing() {
    for unwritten in [&["-superseded"][..], &["-superseded", "-plan", "-report"]] {
        let mut cluster = with_buckets(2);
        cluster.without_fences();
        cluster.stop(ALL);
        let unfinished = restore_from_the_first_store(&mut cluster, &[]);
        let origin = format!("{:016x}", unfinished.founding.incarnation);
        for key in cluster.bucket(0).keys("incarnations/") {
            if key.ends_with(&origin) || unwritten.iter().any(|it| key.ends_with(it)) {
                cluster.bucket(0).remove(&key);
            }
        }
        pay_without_stores(&mut cluster);
        let sources = with_only_store(0, cluster.restore_sources([]));

        let next = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();

        assert_eq!(next.kept, unfinished.head());
        assert_lists_and_fences(&next, 0);
        let census = &next.report().census;
        let has_no_list = Unknown::Plan(unfinished.founding.incarnation);
        assert!(census.unread_stores == ["sim://1"] || census.unknowns.contains(&has_no_list));
    }
}

#[test]
fn a_replaced_cluster_is_listed_again_if_one_of_its_disks_has_gone_on() {
    let mut cluster = with_buckets(1);
    cluster.without_fences();
    let sources = cluster.stop(ALL).restore_sources([]);
    let restored = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();
    pay_without_stores(&mut cluster);
    let old = cluster.destroy_all_disks();
    (cluster.carry_out_restore(&restored, &sources, ALL, History::Recent)).unwrap();
    let mut disks = ALL.map(|it| cluster.disk_image(it));
    disks[usize::from(F)] = old[usize::from(F)].clone();
    let named = Settings {
        branch: Some(restored.head().hash),
        ..Settings::default()
    };

    let next = plan(&cluster, &named, &disks).unwrap();

    assert_eq!(next.report().old_disks_tolerated(), None);
    assert!(matches!(
        next.expect_stopped(|it| it.0 != 0),
        Err(RestoreError::NotStopped(0, _))
    ));
}

#[test]
fn a_plan_that_falls_back_on_another_clusters_log_at_a_hole_names_that_cluster() {
    let mut cluster = with_buckets(2);
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
    pay_beside_a_lagging_store(cluster.commit_blocks(5));
    let short = restore_from_the_first_store(&mut cluster, &[]);
    let both = cluster.restore_sources([]);
    let undo = Plan::new(&both, &keeping(0), &Sequential).unwrap();
    (cluster.carry_out_restore(&undo, &both, [], History::Recent)).unwrap();

    let next = Plan::new(&with_only_store(0, both), &Settings::default(), &Sequential).unwrap();

    assert_eq!(next.kept, short.kept);
    assert_eq!(next.kept_incarnation(), 0);
    assert_lists_and_fences(&next, short.founding.incarnation);
    assert_lists_and_fences(&next, undo.founding.incarnation);
}

#[test]
fn a_plan_that_stops_at_a_hole_inherits_nothing_from_the_restore_beyond_it() {
    for lost in [None, Some("-report"), Some("-plan")] {
        let mut cluster = with_buckets(2);
        cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
        pay_beside_a_lagging_store(cluster.commit_blocks(5));
        let both = cluster.restore_sources([]);
        let whole = Plan::new(&both, &Settings::default(), &Sequential).unwrap();
        (cluster.carry_out_restore(&whole, &both, [], History::Recent)).unwrap();
        for key in cluster.bucket(0).keys("incarnations/") {
            if lost.is_some_and(|it| key.ends_with(it)) {
                cluster.bucket(0).remove(&key);
            }
        }

        let next = Plan::new(&with_only_store(0, both), &Settings::default(), &Sequential).unwrap();

        assert!(next.kept.position < whole.kept.position);
        assert_eq!(next.kept_incarnation(), 0, "without {lost:?}");
        assert_lists_and_fences(&next, 0);
        assert_lists_and_fences(&next, whole.founding.incarnation);
    }
}

#[test]
fn a_mark_in_a_store_does_not_account_for_a_cluster_if_its_restore_was_cut_short() {
    let mut cluster = with_buckets(1);
    let unfinished = restore_from_the_first_store(cluster.stop(ALL), &[]);
    let origin = format!("{:016x}", unfinished.founding.incarnation);
    for key in cluster.bucket(0).keys("incarnations/") {
        if key.ends_with(&origin) {
            cluster.bucket(0).remove(&key);
        }
    }

    let next = plan(&cluster, &Settings::default(), &[]).unwrap();

    assert_eq!(next.kept, unfinished.head());
    assert_lists_and_fences(&next, 0);
}

#[test]
fn a_replaced_cluster_is_always_named_and_is_fenced_again_if_any_of_its_disks_turns_up() {
    let mut cluster = with_buckets(1);
    let old = cluster.destroy_all_disks();
    let sources = cluster.restore_sources(&old);
    let restored = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();
    (cluster.carry_out_restore(&restored, &sources, ALL, History::Recent)).unwrap();
    let mut disks = ALL.map(|it| cluster.disk_image(it));
    let next = plan(&cluster, &Settings::default(), &disks).unwrap();
    let report = next.report();
    assert!(report.census.unknowns.contains(&Unknown::Replaced(0)));
    assert_eq!(report.witnesses.len(), 6);

    // This disk holds nothing new, but the other five may have gone on without it.
    disks[usize::from(F)] = old[usize::from(F)].clone();
    let next = plan(&cluster, &Settings::default(), &disks).unwrap();

    assert_eq!(next.report().old_disks_tolerated(), None);
    assert!(matches!(
        next.expect_stopped(|it| it.0 != 0),
        Err(RestoreError::NotStopped(0, _))
    ));
}

#[test]
fn a_restore_that_ended_before_it_told_the_old_cluster_to_stop_does_not_outrank_its_log() {
    for has_stored_its_plan in [false, true] {
        let mut cluster = with_buckets(1);
        let before = cluster.stop(ALL).bucket(0).keys("");
        let abandoned = restore_from_the_first_store(&mut cluster, &[]);
        for key in cluster.bucket(0).keys("") {
            let is_plan = key.ends_with("plan") || key.ends_with("report");
            if !(before.contains(&key) || key.contains("/log/") || is_plan && has_stored_its_plan) {
                cluster.bucket(0).remove(&key);
            }
        }
        let paid = cluster.start(ALL).commit(transfer(1, 2, 5));
        cluster.run_for(seconds(10)).stop(ALL);

        let next = plan(&cluster, &Settings::default(), &[]).unwrap();

        assert!(next.kept.position >= paid.position && next.kept_incarnation() == 0);
        assert_lists_and_fences(&next, abandoned.founding.incarnation);
        let check = ArchiveCheck::open(&cluster.restore_sources([]).buckets, None).unwrap();
        assert_eq!(check.review(&Sequential).unwrap().unrecorded, []);
    }
}
