//! A bucket is believed by hash and identity, and never by a length, a listing, a peer's word or an
//! old read-back.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mendlog_archive::OutageCause;
use mendlog_base::{Hash, Position};
use mendlog_ledger::{Control, Operation};
use mendlog_offline::restore::{
    ArchiveCheck, History, Plan, Replay, RestoreError, Sequential, Settings,
};
use mendlog_replica::{Call, Event, Lane, Rejection, ReplayRoom, Role, Unavailability, WaitKind};
use mendlog_sim::{Cluster, Corruption, Paid, Setup, millis, seconds, transfer};
use mendlog_store::{Address, BLOCK_SIZE, FileName, MemoryDisk, TableKind};

use crate::fixtures::*;

const WAITING: Rejection = Rejection::Unavailable(Unavailability::Waiting);
use crate::pruning::{archived, pass_epochs, prune};

fn one_bucket() -> Setup {
    Setup {
        buckets: 1,
        ..Setup::of(6)
    }
}

/// Starts six replicas, and returns them with a payment that they have all pruned.
fn pruned(buckets: u8) -> (Cluster, Paid) {
    let setup = Setup {
        buckets,
        ..archived(6, Duration::ZERO)
    };
    let mut cluster = Cluster::led_by(A, setup);
    // The stores' records may or may not have been logged yet. The payment must be in segment 1.
    while cluster.world.truth.commit_position() < Position(5) {
        cluster.commit_blocks(1);
    }
    let paid = cluster.commit(transfer(1, 2, 100));
    prune(&mut cluster, ALL, paid.position + 32).assert_archived();
    (cluster, paid)
}

fn pay(cluster: &mut Cluster) -> Result<(), Rejection> {
    let token = cluster.submit(B, transfer(1, 2, 7));
    cluster.response(token).map(drop)
}

fn health(cluster: &Cluster, replica: u8) -> &'static str {
    cluster.archive_status(replica).buckets[0].health.label()
}

fn objects(cluster: &Cluster, nth: usize) -> Vec<(String, Bytes)> {
    let bucket = cluster.bucket(nth);
    bucket
        .objects
        .with_objects(|all| all.clone().into_iter().collect())
}

fn add_objects(cluster: &Cluster, nth: usize, objects: Vec<(String, Bytes)>) {
    cluster
        .bucket(nth)
        .objects
        .with_objects(|all| all.extend(objects));
}

/// A cluster, and the objects that a copy of it has uploaded while making `blocks` payments of its
/// own.
fn cluster_and_copys_objects(setup: Setup, blocks: usize) -> (Cluster, Vec<(String, Bytes)>) {
    let start = || {
        let mut cluster = Cluster::led_by(A, setup.clone());
        cluster.commit_blocks(3).assert_archived();
        cluster
    };
    let mut copy = start();
    copy.commit(transfer(2, 1, 9));
    copy.commit_blocks(blocks - 1).assert_archived();
    (start(), objects(&copy, 0))
}

fn has_whole_log(cluster: &Cluster, nth: usize) -> bool {
    cluster.world.archived_blocks(nth) == cluster.world.truth.committed().len()
}

#[test]
fn replicas_that_see_an_empty_store_in_place_of_the_real_one_stop_no_payment() {
    for (strays, is_restarted) in [
        (&[C][..], false),
        (&[C], true),
        (&[A], true),
        (&[C, D, E], true),
    ] {
        let (mut cluster, paid) = pruned(1);
        cluster.forbid_last_resorts();
        for &stray in strays {
            cluster.bucket(0).divert([stray]);
            if is_restarted {
                cluster.reboot([stray]).assert_converges();
            }
        }

        for _ in 0..15 {
            cluster.look_up(strays[0], paid.transfer.id);
            assert_eq!(pay(cluster.run_for(seconds(2))), Ok(()));
        }

        assert_eq!(health(&cluster, strays[0]), "unshared");
        assert!(ALL.iter().all(|&it| cluster.status(it).trouble.is_empty()));
        assert!(!cluster.has_event(|event| matches!(event, Event::ArchivedEntriesLost(_))));
    }
}

#[test]
fn a_replica_that_claimed_a_stray_store_during_an_outage_stops_no_payment() {
    let (mut cluster, paid) = pruned(1);
    cluster.forbid_last_resorts();
    cluster.bucket(0).service().outage = Some(OutageCause::Refused);
    cluster.run_for(seconds(5)).bucket(0).divert([C]);

    for _ in 0..10 {
        cluster.look_up(C, paid.transfer.id);
        assert_eq!(pay(cluster.run_for(seconds(2))), Ok(()));
    }
}

#[test]
fn an_uploader_whose_share_is_unmounted_leaves_no_hole_in_the_real_store() {
    for uploader in [B, C, D, E, F] {
        let mut cluster = Cluster::led_by(A, one_bucket());
        cluster.forbid_last_resorts();
        cluster.assert_archived().bucket(0).divert([uploader]);

        for _ in 0..4 {
            cluster.commit_blocks(1).run_for(millis(1500));
            assert!(has_whole_log(&cluster, 0));
        }
    }
}

#[test]
fn private_directories_are_not_reported_as_one_healthy_store() {
    let mut cluster = Cluster::formatted(one_bucket());
    for replica in ALL {
        cluster.bucket(0).divert([replica]);
    }

    cluster.start(ALL).assert_serves().run_for(seconds(20));

    assert_eq!(ALL.map(|it| health(&cluster, it)), ["unshared"; 6]);
}

#[test]
fn a_longer_log_that_a_copy_uploaded_halts_the_cluster_until_a_plan_gives_it_up() {
    let (mut cluster, theirs) = cluster_and_copys_objects(one_bucket(), 20);

    add_objects(&cluster, 0, theirs);

    cluster.run_for(seconds(5));
    cluster.assert_waits(WaitKind::OldDisks);

    assert!(has_whole_log(&cluster, 0));

    cluster
        .reboot(ALL)
        .assert_waits(WaitKind::OldDisks)
        .end_wait(WaitKind::OldDisks)
        .run_for(seconds(5))
        .assert_serves();
    // The plan has given up the copy's log, and the new incarnation has only one.
    assert_eq!(ALL.map(|it| health(&cluster, it)), ["healthy"; 6]);
}

/// To the replicas, this is the same as being started on old copies of all their disks.
#[test]
fn a_cluster_that_starts_with_less_than_its_store_has_refuses_payments() {
    let (mut cluster, later) = cluster_and_copys_objects(one_bucket(), 20);
    add_objects(cluster.crash(ALL), 0, later);
    let before = objects(&cluster, 0);

    cluster.start(ALL).run_for(seconds(5));

    assert_eq!(pay(&mut cluster), Err(WAITING));
    assert!(
        cluster
            .status(B)
            .trouble
            .contains("start on the current disks")
    );
    let primary = cluster.primary();
    assert_eq!(
        pay(cluster.reboot([primary]).run_for(seconds(5))),
        Err(WAITING)
    );
    assert_eq!(objects(&cluster, 0), before);

    for replica in ALL {
        cluster.reboot([replica]).run_until_caught_up(replica);
    }
    // The way out that the status names, if it was a copy that wrote to the store.
    cluster
        .assert_waits(WaitKind::OldDisks)
        .end_wait(WaitKind::OldDisks);
    cluster.assert_serves().run_for(seconds(5));
    assert!(has_whole_log(&cluster, 0));
}

#[test]
fn the_prune_floor_of_a_copys_disk_does_not_stop_the_upload() {
    let setup = Setup {
        buckets: 1,
        ..archived(6, Duration::ZERO)
    };
    let mut copy = Cluster::led_by(A, setup.clone());
    copy.commit(transfer(2, 1, 7));
    prune(&mut copy, ALL, Position(64)).crash(ALL);
    let forked = ALL.map(|replica| copy.disk_image(replica));
    let mut cluster = Cluster::led_by(A, setup);
    for _ in 0..3 {
        cluster.reboot(ALL).assert_serves();
    }
    let own = cluster.assert_archived().stop([F]).disk_image(F);

    cluster
        .mount_foreign([F], &forked)
        .start([F])
        .run_for(seconds(5));
    cluster.crash([F]).roll_back(F, &own);
    cluster.commit_blocks(5).run_for(seconds(1));

    assert!(has_whole_log(&cluster, 0));
}

#[test]
fn a_store_that_began_as_a_copy_of_the_other_is_not_credited_with_the_others_log() {
    let mut cluster = Cluster::led_by(A, one_bucket());
    cluster.assert_archived().crash(ALL).add_bucket();
    add_objects(&cluster, 1, objects(&cluster, 0));
    cluster.start(ALL).assert_archived().run_for(seconds(5));
    cluster.bucket(1).service().outage = Some(OutageCause::Full);

    let paid = cluster.commit(transfer(1, 2, 1));

    for _ in 0..10 {
        let status = cluster.run_for(millis(200)).archive_status(A);
        assert!(status.buckets[1].uploaded < paid.position);
    }
    cluster.bucket(1).heal();
    assert!(has_whole_log(cluster.run_for(seconds(3)), 1));
}

#[test]
fn empty_objects_with_well_formed_names_stop_nothing() {
    let (mut cluster, _) = pruned(1);
    cluster.forbid_last_resorts();
    let log = cluster.bucket(0).keys("/log/").remove(0);
    let (prefix, _) = log.split_once('/').unwrap();
    let hash = Hash::ZERO;
    let strays = [
        format!("{prefix}/epochs/0000080000-{hash}"),
        format!("{prefix}/log/0000000009/000/0000000900000-0000000900001-{hash}"),
    ];
    add_objects(&cluster, 0, strays.map(|key| (key, Bytes::new())).into());

    let paid = pass_epochs(cluster.run_for(seconds(7)), 1).commit(transfer(1, 2, 1));

    prune(&mut cluster, ALL, paid.position);
    assert_eq!(ALL.map(|it| health(&cluster, it)), ["healthy"; 6]);
}

#[test]
fn a_store_that_refuses_writes_is_still_read() {
    let (mut cluster, paid) = pruned(1);
    cluster.forbid_last_resorts();
    cluster.bucket(0).service().outage = Some(OutageCause::Full);

    cluster
        .reboot(ALL)
        .lend_stores_to_the_start()
        .commit_blocks(2)
        .run_for(seconds(8));

    assert_eq!(ALL.map(|it| health(&cluster, it)), ["full"; 6]);
    cluster.assert_holds(paid);
}

#[test]
fn history_that_the_store_has_lost_since_its_read_back_is_uploaded_before_it_is_deleted() {
    assert_is_uploaded_before_it_is_deleted(true);
    // No listing shows damage alone.
    assert_is_uploaded_before_it_is_deleted(false);
}

fn assert_is_uploaded_before_it_is_deleted(loses_objects: bool) {
    let setup = Setup {
        buckets: 1,
        ..archived(6, seconds(40))
    };
    let mut cluster = Cluster::led_by(A, setup);
    let paid = cluster.commit(transfer(1, 2, 100));
    pass_epochs(&mut cluster, 4).assert_archived();

    assert!(cluster.bucket(0).corrupt("/log/0000000000/000/") > 0);
    if loses_objects {
        assert!(!cluster.bucket(0).remove("/log/0000000000/001/").is_empty());
    }

    cluster.run_for(seconds(45));
    assert!(
        ALL.iter()
            .all(|&it| !cluster.files(it).contains(&FileName::LogFile(1)))
    );
    assert!(has_whole_log(&cluster, 0));
    cluster.assert_holds(paid);
}

#[test]
fn a_store_that_is_emptied_during_a_read_back_does_not_count_as_verified() {
    for delay in (0..900).step_by(30) {
        let setup = Setup {
            buckets: 1,
            ..archived(3, Duration::MAX)
        };
        let mut cluster = Cluster::led_by(A, setup);
        let bucket = cluster.commit_blocks(18).bucket(0);
        cluster.run_until("an epoch is uploaded", |_| {
            !bucket.keys("/epochs/").is_empty()
        });

        cluster.run_for(millis(delay));
        bucket.remove("");

        for _ in 0..20 {
            cluster.run_for(millis(100));
            assert!(
                bucket.keys("read-by").is_empty() || cluster.world.archived_blocks(0) >= 16,
                "a replica vouched for a store that was emptied after {delay} ms"
            );
        }
        cluster.assert_archived();
    }
}

/// Deletes every object of the second of two stores: its identity first, and the rest once `epochs`
/// more have been archived. Checks that the replicas fill it again.
fn empty_a_store_during(epochs: usize) {
    let (mut cluster, _) = pruned(2);
    pass_epochs(&mut cluster, 4).assert_archived();
    let bucket = cluster.bucket(1);
    bucket.remove("mendlog-identity");
    let doomed = bucket.keys("");

    if epochs > 0 {
        cluster.run_for(seconds(10));
        pass_epochs(&mut cluster, epochs).assert_archived();
    }
    for key in doomed {
        bucket.objects.with_objects(|all| all.remove(&key));
    }
    cluster.run_for(seconds(60));

    let verified = cluster.archive_status(A).buckets[1].verified_epochs as usize;
    let blocks = cluster.world.archived_blocks(1);
    assert!(verified > 0);
    assert!(
        blocks >= verified * 16,
        "the store counts as verified without its history: {verified} epochs, {blocks} blocks"
    );
}

#[test]
fn a_store_that_is_emptied_at_once_is_filled_again() {
    empty_a_store_during(0);
}

#[test]
fn a_store_that_is_emptied_slowly_is_filled_again() {
    empty_a_store_during(1);
}

#[test]
fn a_store_that_is_emptied_across_a_restart_is_filled_again() {
    let (mut cluster, _) = pruned(2);
    pass_epochs(&mut cluster, 4).assert_archived();
    let bucket = cluster.bucket(1);
    bucket.remove("mendlog-identity");
    let doomed = bucket.keys("");

    cluster.run_for(seconds(10)).crash(ALL).start(ALL);
    cluster.run_for(seconds(10));
    pass_epochs(&mut cluster, 1).assert_archived();
    for key in doomed {
        bucket.objects.with_objects(|all| all.remove(&key));
    }
    cluster.run_for(seconds(60));

    let verified = cluster.archive_status(A).buckets[1].verified_epochs as usize;
    assert!(
        cluster.world.archived_blocks(1) >= verified * 16,
        "the store counts as verified without its history"
    );
}

#[test]
fn a_new_store_gets_the_log_of_an_epoch_whose_table_is_lost() {
    for table in ["/epoch-00000000-", "/segment-00000001-"] {
        let (mut cluster, _) = pruned(1);
        assert!(!cluster.bucket(0).remove(table).is_empty());

        // Otherwise the table would soon be recomputed.
        cluster.world.replay_room = None;
        let epochs = cluster.archive_status(A).archived_epochs;

        cluster.crash(ALL).add_bucket().start(ALL);
        cluster.bucket(1).service().is_harmed = true;
        let mut verified = 0;
        while verified < epochs {
            assert!(cluster.run_for(seconds(1)).world.now() < seconds(200));
            verified = cluster.archive_status(A).buckets[1].verified_epochs;
            assert!(cluster.world.archived_blocks(1) >= verified as usize * 16);
        }

        assert!(has_whole_log(&cluster, 1));
    }
}

#[test]
fn lost_manifests_are_recomputed_from_one_store_while_the_other_is_empty_or_down() {
    let faults: [fn(&Cluster); 2] = [
        |cluster| _ = cluster.bucket(0).remove(""),
        |cluster| cluster.bucket(0).service().outage = Some(OutageCause::Unreachable),
    ];
    for fault in faults {
        let (mut cluster, paid) = pruned(2);
        cluster.forbid_last_resorts();
        // Stop in the middle of an epoch, since the archive has only the manifests that end one.
        while cluster.world.truth.committed().len() % 16 != 8 {
            cluster.commit_blocks(1);
        }
        cluster.assert_converges().assert_archived().stop(ALL);
        for replica in ALL {
            for file in cluster.files(replica) {
                if matches!(file, FileName::Table(it) if it.kind == TableKind::Manifest) {
                    cluster.damage_block([replica], (file, 0), Corruption::FlipBit);
                }
            }
        }

        fault(&cluster);

        cluster
            .start(ALL)
            .run_for(seconds(15))
            .drop_awaited_anchor()
            .assert_serves()
            .assert_holds(paid);
    }
}

/// Stops the cluster in the middle of an epoch, and damages every manifest on every disk.
fn lose_manifests(cluster: &mut Cluster) -> &mut Cluster {
    while cluster.world.truth.committed().len() % 16 != 8 {
        cluster.commit_blocks(1);
    }
    cluster.assert_converges().assert_archived().stop(ALL);
    for replica in ALL {
        for file in cluster.files(replica) {
            if matches!(file, FileName::Table(it) if it.kind == TableKind::Manifest) {
                cluster.damage_block([replica], (file, 0), Corruption::FlipBit);
            }
        }
    }
    cluster
}

/// Bug W261.
#[test]
fn lost_manifests_are_recomputed_past_a_damaged_log_block_that_no_store_can_supply() {
    let (mut cluster, paid) = pruned(2);
    lose_manifests(&mut cluster);
    // The block is between the last base checkpoint and the replicas' own checkpoints.
    let log = cluster.world.truth.committed();
    let block = log[log.len() - 8].clone();
    for key in cluster.bucket(1).keys("/log/") {
        let end = key.rsplit('-').nth(1).and_then(|it| it.parse().ok());
        if end > Some(block.index()) {
            cluster.bucket(1).make_unreadable(&key);
        }
    }
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
    // The checks that follow a start would find the damage.
    cluster.start(ALL).run_for(seconds(5));

    let location = cluster.world.truth.location(&block);
    cluster.damage_block(ALL, location, Corruption::FlipBit);

    cluster.run_for(seconds(20)).lend_stores_to_the_start();
    cluster.assert_serves().assert_holds(paid);
    assert!(!cluster.has_event(|it| matches!(it, Event::Recomputing(Position(0)))));
}

#[test]
fn lost_manifests_are_recomputed_on_disks_that_cannot_hold_the_whole_log() {
    let (mut cluster, _) = pruned(1);
    pass_epochs(&mut cluster, 40);
    cluster.world.setup.tuning.reserve_bytes = 256 * BLOCK_SIZE as u64;

    // The log has over 700 blocks.
    lose_manifests(&mut cluster).leave_room(ALL, 600 * BLOCK_SIZE as u64);

    let paid = pay(cluster.start(ALL).run_for(seconds(60)));
    assert!(paid.is_ok(), "the replay needs room for the whole log");
}

#[test]
fn lost_manifests_are_recomputed_from_an_older_marker_once_a_damaged_store_is_back() {
    let (mut cluster, paid) = pruned(1);
    lose_manifests(pass_epochs(&mut cluster, 4));
    let manifests = cluster.bucket(0).keys("manifest");
    let newest = &manifests[manifests.len() - 2..];
    newest
        .iter()
        .for_each(|key| _ = cluster.bucket(0).remove(key));
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
    cluster.start(ALL).run_for(seconds(20)).bucket(0).heal();

    cluster
        .run_for(seconds(30))
        .assert_serves()
        .assert_holds(paid);

    let is_from_start = |it: &Event| matches!(it, Event::Recomputing(Position(0)));
    assert!(!cluster.has_event(is_from_start));
}

#[test]
fn a_store_that_hides_or_garbles_objects_for_a_while_does_not_cause_a_replay_of_the_whole_log() {
    for (pattern, is_garbled) in [
        ("/epochs/", false),
        ("/log/", false),
        ("/epochs/", true),
        ("/tables/", true),
    ] {
        let (mut cluster, paid) = pruned(1);
        lose_manifests(pass_epochs(&mut cluster, 8));
        let hidden = cluster.bucket(0).remove(pattern);
        if is_garbled {
            let empty = hidden.iter().map(|(key, _)| (key.clone(), Bytes::new()));
            (cluster.bucket(0).objects).with_objects(|it| it.extend(empty));
        }
        cluster.start(ALL).run_for(seconds(15));
        (cluster.bucket(0).objects).with_objects(|it| it.extend(hidden));

        cluster.run_for(seconds(30));

        let is_from_start = |it: &Event| matches!(it, Event::Recomputing(Position(0)));
        assert!(!cluster.has_event(is_from_start), "{pattern}");
        cluster.assert_serves().assert_holds(paid);
    }
}

#[test]
fn lost_manifests_are_recomputed_from_the_start_if_every_marker_is_lost_for_good() {
    let (mut cluster, paid) = pruned(1);
    lose_manifests(&mut cluster).bucket(0).remove("/epochs/");

    cluster.start(ALL).run_for(seconds(60));

    cluster.assert_serves().assert_holds(paid);
}

#[test]
fn lost_manifests_are_not_recomputed_from_a_checkpoint_of_a_copy_of_the_cluster() {
    let [mut real, mut copy] = [(); 2].map(|()| pruned(1).0);
    copy.commit(transfer(2, 1, 7));
    pass_epochs(&mut copy, 6).assert_archived();
    let paid = real.commit(transfer(1, 2, 9));
    let before = real.assert_archived().bucket(0).keys("/epochs/");
    lose_manifests(pass_epochs(&mut real, 4));
    // The newer markers in the store are all the copy's.
    let mut markers = real.bucket(0).keys("/epochs/");
    markers.retain(|key| !before.contains(key));
    markers
        .iter()
        .for_each(|key| _ = real.bucket(0).remove(key));
    let objects = copy.bucket(0).objects.with_objects(|it| it.clone());
    (real.bucket(0).objects).with_objects(|it| it.extend(objects));

    real.start(ALL)
        .run_for(seconds(30))
        .assert_waits(WaitKind::OldDisks)
        .end_wait(WaitKind::OldDisks);

    real.assert_serves().assert_holds(paid);
    let is_replay = |it: &Event| matches!(it, Event::Recomputing(from) if *from < paid.position);
    assert!(real.has_event(is_replay));
}

#[test]
#[should_panic(expected = "a payment waited for the archive")]
fn known_bug_b69_no_payment_waits_for_the_archive_when_every_checkpoint_is_lost() {
    let (mut cluster, _) = pruned(1);
    lose_manifests(&mut cluster).bucket(0).service().outage = Some(OutageCause::Unreachable);

    let during_outage = pay(cluster.start(ALL).run_for(seconds(20)));

    for trouble in ALL.map(|it| cluster.status(it).trouble) {
        assert!(
            trouble.contains("the archive is not answering") && !trouble.contains("anchor drop"),
            "{trouble}"
        );
    }
    cluster.bucket(0).heal();
    assert_eq!(pay(cluster.run_for(seconds(20))), Ok(()));
    assert!(during_outage.is_ok(), "a payment waited for the archive");
}

/// A restored cluster is in this state if a block of its newest epoch was lost in the archive.
#[test]
fn the_loss_of_an_archived_entry_that_has_not_been_pruned_can_be_accepted() {
    let setup = Setup {
        buckets: 1,
        ..archived(6, Duration::MAX)
    };
    let mut cluster = Cluster::led_by(A, setup);
    let paid = cluster.commit(transfer(1, 2, 100));
    pass_epochs(&mut cluster, 2).assert_archived();
    cluster.bucket(0).remove("/log/0000000000/000/");
    cluster.damage_with(ALL, paid.position, Corruption::Zero);
    cluster.look_up(C, paid.transfer.id);
    assert_eq!(pay(cluster.run_for(seconds(5))), Err(Rejection::DataLoss));
    assert!(cluster.status(C).trouble.contains("accept-loss --epochs 1"));

    cluster.commit_all([Operation::Control(Control::AcceptArchiveLoss { epochs: 1 })]);

    for _ in 0..10 {
        assert_eq!(pay(cluster.run_for(seconds(2))), Ok(()));
    }
    assert_eq!(pay(cluster.reboot(ALL).run_for(seconds(10))), Ok(()));
}

fn last_committed_hash(cluster: &Cluster) -> mendlog_base::Hash {
    let last = cluster.world.truth.committed().last().unwrap();
    last.block().hash()
}

#[test]
fn a_restore_from_a_store_with_two_logs_keeps_only_the_one_that_the_operator_chooses() {
    let setup = Setup {
        buckets: 1,
        ..archived(6, Duration::MAX)
    };
    // The copy's log is the longer, and has the only epoch markers.
    let (mut cluster, theirs) = cluster_and_copys_objects(setup, 40);
    let paid = cluster.commit(transfer(1, 2, 100));

    let last = cluster.assert_archived().commit(transfer(1, 2, 5));
    add_objects(cluster.assert_archived(), 0, theirs);
    let real = last_committed_hash(&cluster);
    cluster.run_for(seconds(5)).destroy_all_disks();
    let sources = cluster.restore_sources([]);
    let check = ArchiveCheck::open(&sources.buckets, None).unwrap();
    assert!(matches!(
        check.check_newest(&Sequential),
        Err(RestoreError::TwoLogs(_))
    ));
    let Err(RestoreError::TwoLogs(branches)) =
        Plan::new(&sources, &Settings::default(), &Sequential)
    else {
        panic!("the restore chose a log by itself");
    };
    assert!(branches.len() == 2 && branches.iter().any(|it| it.hash == real));

    let settings = Settings {
        branch: Some(real),
        ..Settings::default()
    };
    let plan = Plan::new(&sources, &settings, &Sequential).unwrap();
    assert_eq!(plan.kept.position, last.position);
    assert_eq!(plan.report().given_up().count(), 1);
    let sources = cluster.restore_sources([]);
    cluster
        .carry_out_restore(&plan, &sources, ALL, History::Recent)
        .unwrap();
    cluster.accept_restore(&plan, cluster.world.setup.everyone(), &[]);
    cluster
        .start(ALL)
        .open(&plan)
        .assert_holds(paid)
        .assert_holds(last);
    pass_epochs(&mut cluster, 3).assert_archived();
}

fn read_is_answered(cluster: &mut Cluster, paid: Paid) -> bool {
    let token = cluster.look_up(C, paid.transfer.id);
    cluster.response(token).is_ok()
}

/// Flips a bit at `offset` in every log block that a store has.
fn damage_log_blocks(cluster: &Cluster, nth: usize, offset: usize) {
    damage_blocks(cluster, nth, "/log/", offset);
}

/// Flips a bit at `offset` in every block of the objects whose keys contain `pattern`.
fn damage_blocks(cluster: &Cluster, nth: usize, pattern: &str, offset: usize) {
    let mut objects = cluster.bucket(nth).remove(pattern);
    assert!(!objects.is_empty());
    for (_, object) in &mut objects {
        let mut bytes = object.to_vec();
        (bytes.chunks_mut(BLOCK_SIZE)).for_each(|block| block[offset] ^= 1);
        *object = bytes.into();
    }
    add_objects(cluster, nth, objects);
}

/// Offsets in a block's header, and in its first entry.
const IN_HEADER: usize = 1;
const IN_FIRST_ENTRY: usize = 70;

#[test]
fn a_restore_splices_the_end_of_the_log_from_two_stores_that_both_have_it_damaged() {
    let (mut cluster, paid) = pruned(2);
    while cluster.world.truth.committed().len() % 16 != 8 {
        cluster.commit_blocks(1);
    }
    let last = cluster.commit(transfer(1, 2, 3));
    cluster.assert_archived().destroy_all_disks();
    damage_log_blocks(&cluster, 0, IN_HEADER);
    damage_log_blocks(&cluster, 1, IN_FIRST_ENTRY);

    let sources = cluster.restore_sources([]);
    let plan = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();
    assert_eq!(plan.report().given_up().next(), None);

    let plan = cluster.restore(&Settings::default(), &[]);
    cluster.start(ALL).open(&plan);
    cluster.assert_holds(paid).assert_holds(last);
}

#[test]
fn pruned_history_is_spliced_from_two_stores_that_both_have_it_damaged() {
    let (mut cluster, paid) = pruned(2);
    cluster.reboot(ALL).assert_archived();
    damage_log_blocks(&cluster, 0, IN_HEADER);
    damage_log_blocks(&cluster, 1, IN_FIRST_ENTRY);
    assert!((0..2).all(|nth| !cluster.verify_archive(nth).is_empty()));

    assert!(read_is_answered(&mut cluster, paid));

    cluster.scrub(C);
    assert_eq!(pay(cluster.run_for(seconds(30))), Ok(()));
    assert!(!cluster.has_event(|event| matches!(event, Event::ArchivedEntriesLost(_))));
    let first = |nth| cluster.verify_archive(nth).first().map(|it| it.first);
    assert!((0..2).all(|nth| first(nth) != Some(Address::Log(0))));
}

#[test]
fn an_entry_that_every_disk_has_lost_is_spliced_from_a_damaged_object() {
    let mut cluster = Cluster::led_by(A, one_bucket());
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster.commit_blocks(3).assert_archived().crash(ALL);
    damage_log_blocks(&cluster, 0, IN_HEADER);

    cluster.damage(ALL, paid.position).start(ALL);

    cluster.assert_serves().assert_holds(paid);
}

#[test]
fn the_operator_can_recompute_an_archived_table_that_is_lost() {
    for (table, epoch) in [("/segment-00000000-", 0), ("/epoch-00000008-", 1)] {
        let (mut cluster, paid) = pruned(2);
        cluster.forbid_last_resorts();
        cluster.world.replay_room = None;
        // Empty the caches, from which a replica could put the table back.
        cluster.reboot(ALL).assert_archived();
        assert!(cluster.bucket(0).corrupt(table) > 0);
        assert!(!cluster.bucket(1).remove(table).is_empty());

        cluster.scrub(C);
        let advice = format!("archive repair --epoch {epoch}");
        cluster.run_until("the status gives advice", |it| {
            it.status(C).warnings.concat().contains(&advice)
        });

        let check = ArchiveCheck::open(&cluster.restore_sources([]).buckets, None).unwrap();
        let scratch = Arc::new(MemoryDisk::default());
        assert!(Replay::repair_epoch(&check, epoch, scratch, 1, &Sequential).unwrap() > 0);

        assert!((0..2).all(|nth| cluster.verify_archive(nth).is_empty()));
        assert!(read_is_answered(&mut cluster, paid));
        cluster.scrub(C);
        assert!(cluster.run_for(seconds(20)).status(C).warnings.is_empty());
    }
}

#[test]
fn a_lost_archived_index_is_recomputed_without_the_operator() {
    for (buckets, table) in [(1, "/segment-00000001-"), (2, "/epoch-00000000-")] {
        let (mut cluster, paid) = pruned(buckets);
        cluster.forbid_last_resorts();
        cluster.reboot(ALL).assert_archived();
        for nth in 0..buckets.into() {
            damage_blocks(&cluster, nth, table, IN_HEADER);
        }

        assert!(!read_is_answered(&mut cluster, paid), "{table}");

        for _ in 0..15 {
            assert_eq!(pay(cluster.run_for(seconds(2))), Ok(()));
        }
        assert!(read_is_answered(&mut cluster, paid));
        assert!(ALL.iter().all(|&it| cluster.status(it).warnings.is_empty()));
        assert!((0..buckets.into()).all(|nth| cluster.verify_archive(nth).is_empty()));
    }
}

#[test]
fn a_lost_archived_index_is_recomputed_without_spare_memory() {
    let (mut cluster, paid) = pruned(1);
    cluster.forbid_last_resorts();
    cluster.world.replay_room = Some(ReplayRoom::Instead);
    cluster.reboot(ALL).assert_archived();
    assert!(!cluster.bucket(0).remove("/segment-00000000-").is_empty());

    cluster.scrub(C);

    cluster.run_for(seconds(60));
    assert!(
        read_is_answered(&mut cluster, paid),
        "the index was not recomputed"
    );
}

/// Returns a cluster without spare memory, whose only store has lost an index.
fn with_lost_index_and_no_spare_memory() -> (Cluster, Paid) {
    let (mut cluster, paid) = pruned(1);
    cluster.world.replay_room = Some(ReplayRoom::Instead);
    cluster.reboot(ALL).assert_archived();
    assert!(!cluster.bucket(0).remove("/segment-00000000-").is_empty());
    (cluster, paid)
}

/// The running replica that has closed its state machine for a replay, if one has.
fn replayer(cluster: &Cluster) -> Option<u8> {
    let is_replaying = |&it: &u8| {
        let status = cluster.world.machines[usize::from(it)].status();
        status.is_some_and(|it| it.warnings.concat().contains("answers no reads"))
    };
    ALL.into_iter().find(is_replaying)
}

/// Has every running replica look for the lost index, and holds the replay that follows.
fn hold_replay(cluster: &mut Cluster, paid: Paid) -> u8 {
    cluster.world.stalled_job = Some("replay in place of the state machine");
    for replica in ALL {
        cluster.look_up(replica, paid.transfer.id);
    }
    cluster.run_until("a backup replays", |it| replayer(it).is_some());
    replayer(cluster).unwrap()
}

fn release_replay(cluster: &mut Cluster) -> &mut Cluster {
    cluster.world.stalled_job = None;
    cluster.unstall(ALL, Lane::Archive)
}

#[test]
fn a_backup_that_replays_in_place_of_its_state_machine_still_acknowledges() {
    let (mut cluster, paid) = with_lost_index_and_no_spare_memory();
    cluster.forbid_last_resorts();
    let replaying = hold_replay(&mut cluster, paid);
    let primary = cluster.primary();
    let others = cluster.all_but([replaying, primary]);

    // The replay outlasts a failover and some epochs.
    cluster.crash([primary]).assert_serves();
    let last = cluster.commit_blocks(40).commit(transfer(1, 2, 5));
    for &other in &others {
        assert_ne!(cluster.status(other).role, Role::Recovering);
    }
    assert_eq!(cluster.settle().status(replaying).role, Role::Recovering);
    assert!(cluster.status(replaying).durable >= last.position);

    release_replay(cluster.start([primary]));
    cluster.assert_converges().assert_holds(last);
    assert!(read_is_answered(&mut cluster, paid));
    cluster.run_for(seconds(10)).assert_repairs();
    assert!(ALL.iter().all(|&it| cluster.status(it).warnings.is_empty()));
}

#[test]
fn a_replay_gives_the_memory_back_when_the_cluster_can_no_longer_spare_the_backup() {
    let (mut cluster, paid) = with_lost_index_and_no_spare_memory();
    cluster.forbid_last_resorts();
    let replaying = hold_replay(&mut cluster, paid);
    let primary = cluster.primary();
    let failed = [primary, cluster.all_but([replaying, primary])[0]];

    cluster.crash(failed).assert_serves().run_for(seconds(6));
    release_replay(&mut cluster).assert_converges();
    let warning = cluster.status(replaying).warnings.concat();
    assert!(warning.contains("cannot spare"), "{warning}");

    // No replay begins while only four replicas are up.
    for _ in 0..300 {
        assert_eq!(replayer(cluster.run_for(millis(500))), None);
    }
    assert!(!cluster.verify_archive(0).is_empty());

    cluster.start(failed).run_for(seconds(90));
    assert!(cluster.verify_archive(0).is_empty());
    cluster.assert_converges().assert_holds(paid);
}

#[test]
fn a_cluster_on_old_disks_takes_no_payment_before_its_store_answers() {
    let (mut cluster, later) = cluster_and_copys_objects(one_bucket(), 20);
    add_objects(cluster.crash(ALL), 0, later);
    cluster.bucket(0).service().latency = seconds(1);

    cluster.start(ALL).run_for(seconds(2));

    assert!(
        pay(&mut cluster).is_err(),
        "a payment was taken on the old disks"
    );
}

#[test]
fn a_power_cut_does_not_make_the_cluster_forget_a_lost_archived_entry() {
    let (mut cluster, paid) = pruned(1);
    let objects = cluster.bucket(0).remove("/log/0000000000/000/");
    cluster.scrub(C);
    assert_eq!(pay(cluster.run_for(seconds(20))), Err(Rejection::DataLoss));

    // The last replicas to stop are without a majority for a while, and the store is down at first.
    cluster
        .crash([A, B, C])
        .run_for(seconds(5))
        .crash([D, E, F]);
    cluster.bucket(0).service().outage = Some(OutageCause::Refused);
    cluster.start(ALL).lend_stores_to_the_start();

    for _ in 0..6 {
        assert_eq!(pay(cluster.run_for(seconds(3))), Err(Rejection::DataLoss));
        cluster.bucket(0).heal();
    }
    assert!(cluster.status(B).trouble.contains("accept-loss --epochs 1"));
    add_objects(cluster.crash(ALL), 0, objects);
    cluster.start(ALL).assert_serves().assert_holds(paid);
}

#[test]
fn disks_that_remember_a_lost_archived_entry_can_be_recovered() {
    let (mut cluster, paid) = pruned(1);
    let objects = cluster.bucket(0).remove("/log/0000000000/000/");
    cluster.scrub(C);
    assert_eq!(pay(cluster.run_for(seconds(20))), Err(Rejection::DataLoss));

    cluster.crash(ALL).wipe([D, E, F]).recover(ALL);
    cluster.bucket(0).service().outage = Some(OutageCause::Refused);
    cluster
        .start(ALL)
        .lend_stores_to_the_start()
        .run_for(seconds(3));
    // A payment would be told first that the ledger is closed.
    let opening = cluster.request_all([Operation::Account(mendlog_sim::account(9))]);
    let answer = cluster.ask(B, Call::Write(opening));
    assert_eq!(answer, Err(Rejection::DataLoss));
    cluster.bucket(0).heal();
    add_objects(cluster.crash(ALL), 0, objects);
    cluster.start(ALL).assert_serves().assert_holds(paid);
}

#[test]
fn a_loss_that_one_replica_remembers_stops_no_payment_during_an_outage() {
    let (mut cluster, _) = pruned(1);
    let objects = cluster.bucket(0).remove("/log/0000000000/000/");
    cluster.scrub(C);
    assert_eq!(pay(cluster.run_for(seconds(20))), Err(Rejection::DataLoss));
    add_objects(cluster.crash([F]), 0, objects);
    assert_eq!(pay(cluster.run_for(seconds(20))), Ok(()));
    cluster.bucket(0).service().outage = Some(OutageCause::Refused);

    cluster.run_for(seconds(5)).start([F]);

    for _ in 0..5 {
        assert_eq!(pay(cluster.run_for(seconds(2))), Ok(()));
    }
}

#[test]
fn a_wrong_url_on_every_replica_is_mended_by_the_right_one() {
    let (mut cluster, paid) = pruned(1);
    let real = cluster.crash(ALL).bucket(0).remove("");
    assert_eq!(pay(cluster.start(ALL).run_for(seconds(30))), Err(WAITING));
    assert!(
        cluster
            .status(B)
            .trouble
            .contains("check that it is mounted")
    );

    cluster.crash(ALL).bucket(0).remove("");
    add_objects(&cluster, 0, real);

    assert_eq!(pay(cluster.start(ALL).run_for(seconds(10))), Ok(()));
    cluster.assert_holds(paid);
}

#[test]
fn old_disks_are_noticed_however_the_starts_are_staggered() {
    for gap in [3, 40, 300, 2500] {
        let (mut cluster, later) = cluster_and_copys_objects(one_bucket(), 20);
        add_objects(cluster.crash(ALL), 0, later);

        for replica in [D, A, F, B, E, C] {
            cluster.start([replica]).run_for(millis(gap));
        }

        assert_eq!(pay(cluster.run_for(seconds(5))), Err(WAITING));
    }
}

#[test]
fn a_cluster_that_may_be_on_old_disks_answers_no_read() {
    let (mut cluster, later) = cluster_and_copys_objects(one_bucket(), 20);
    add_objects(cluster.crash(ALL), 0, later);

    cluster.start([A, B, C, D]).run_for(seconds(10));
    cluster.start([E, F]).run_for(seconds(10));

    for replica in ALL {
        let token = cluster.look_up(replica, transfer(1, 2, 1).id);
        assert!(cluster.response(token).is_err(), "{replica} answered");
    }
}

/// A hold that expires at the start has the same effect as this payment.
#[test]
fn old_disks_that_have_logged_something_still_refuse_payments_after_a_power_cut() {
    let (mut cluster, later) = cluster_and_copys_objects(one_bucket(), 20);
    // A backup of the store answers for it at the start.
    cluster.crash(ALL);
    cluster.bucket(0).service().outage = Some(OutageCause::Refused);
    assert_eq!(
        pay(cluster
            .start(ALL)
            .lend_stores_to_the_start()
            .run_for(seconds(2))),
        Ok(())
    );
    add_objects(&cluster, 0, later);
    cluster.bucket(0).heal();
    assert_eq!(pay(cluster.run_for(seconds(10))), Err(WAITING));

    cluster.bucket(0).service().outage = Some(OutageCause::Refused);
    cluster.reboot(ALL);

    for _ in 0..4 {
        assert_eq!(pay(cluster.run_for(seconds(3))), Err(WAITING));
        cluster.bucket(0).heal();
    }
    for replica in ALL {
        cluster.reboot([replica]).run_until_caught_up(replica);
    }
    cluster
        .assert_waits(WaitKind::OldDisks)
        .end_wait(WaitKind::OldDisks);
    assert_eq!(pay(cluster.run_for(seconds(5))), Ok(()));
    assert_eq!(pay(cluster.reboot(ALL).run_for(seconds(10))), Ok(()));
}

#[test]
fn old_disks_are_noticed_even_if_the_store_first_answers_after_several_checkpoints() {
    let setup = Setup {
        buckets: 1,
        ..archived(6, Duration::MAX)
    };
    let (mut cluster, later) = cluster_and_copys_objects(setup, 20);
    // A backup of the store answers for it at the start.
    cluster.crash(ALL);
    cluster.bucket(0).service().outage = Some(OutageCause::Refused);
    pass_epochs(cluster.start(ALL).lend_stores_to_the_start(), 2);

    add_objects(&cluster, 0, later);
    cluster.bucket(0).heal();

    assert_eq!(pay(cluster.run_for(seconds(10))), Err(WAITING));
}

#[test]
fn the_way_out_after_a_copys_upload_works_at_every_size() {
    for size in [1, 2, 3] {
        let setup = Setup {
            buckets: 1,
            ..Setup::of(size)
        };
        let (mut cluster, theirs) = cluster_and_copys_objects(setup, 20);
        add_objects(cluster.crash(0..size), 0, theirs);
        cluster.start(0..size).run_for(seconds(5));
        let trouble = cluster.status(A).trouble;
        assert!(trouble.contains("entries that the disks lack"));

        for replica in 0..size {
            cluster.reboot([replica]).run_for(seconds(3));
        }

        cluster
            .assert_waits(WaitKind::OldDisks)
            .end_wait(WaitKind::OldDisks);
        let token = cluster.run_for(seconds(5)).submit(A, transfer(1, 2, 7));
        assert!(cluster.response(token).is_ok(), "{size} replicas");
    }
}

/// No object of the copy's ends within the real log, so no key shows that the two differ.
#[test]
fn a_fork_inside_one_of_the_copys_objects_is_seen_by_a_restore() {
    let setup = Setup {
        buckets: 1,
        ..archived(6, Duration::MAX)
    };
    let start = || {
        let mut cluster = Cluster::led_by(A, setup.clone());
        while cluster.world.truth.committed().len() % 16 != 4 {
            cluster.commit_blocks(1);
        }
        cluster.assert_archived();
        cluster
    };
    let mut copy = start();
    copy.bucket(0).service().outage = Some(OutageCause::Refused);
    copy.commit(transfer(2, 1, 9));
    copy.commit_blocks(40).bucket(0).heal();
    let mut cluster = start();
    add_objects(&cluster, 0, objects(copy.assert_archived(), 0));

    cluster.commit(transfer(1, 2, 100));

    cluster.run_for(seconds(10)).destroy_all_disks();
    let sources = cluster.restore_sources([]);
    assert!(matches!(
        Plan::new(&sources, &Settings::default(), &Sequential),
        Err(RestoreError::TwoLogs(_))
    ));
}

/// The fork is noticed only after the end of an epoch, whose only marker is the copy's.
#[test]
fn neither_a_first_nor_a_second_restore_begins_from_a_checkpoint_of_the_copy() {
    let setup = Setup {
        buckets: 1,
        ..archived(6, Duration::MAX)
    };
    let (mut cluster, theirs) = cluster_and_copys_objects(setup, 20);
    add_objects(&cluster, 0, theirs.clone());
    let last = cluster.commit_blocks(22).commit(transfer(1, 2, 5));
    cluster.run_for(seconds(10)).destroy_all_disks();
    let real = last_committed_hash(&cluster);
    cluster.bucket(0).remove("/epochs/");
    add_objects(&cluster, 0, theirs);
    let sources = cluster.restore_sources([]);
    assert!(matches!(
        Plan::new(&sources, &Settings::default(), &Sequential),
        Err(RestoreError::TwoLogs(_))
    ));
    let named = Settings {
        branch: Some(real),
        ..Settings::default()
    };
    let first = Plan::new(&sources, &named, &Sequential).unwrap();
    assert!(first.kept.position >= last.position);
    cluster
        .carry_out_restore(&first, &sources, ALL, History::Recent)
        .unwrap();
    cluster.destroy_all_disks();

    let plan = Plan::new(&sources, &Settings::default(), &Sequential);

    let kept = plan.unwrap().kept.position;
    assert!(kept >= last.position, "only {kept} entries were kept");
}

#[test]
fn an_index_whose_entries_are_lost_too_gives_no_warning_once_that_is_accepted() {
    let (mut cluster, _) = pruned(1);
    cluster.reboot(ALL).assert_archived();
    for lost in ["/log/0000000000/000/", "/segment-00000000-"] {
        assert!(cluster.bucket(0).corrupt(lost) > 0);
    }
    let warnings = |cluster: &Cluster| ALL.map(|it| cluster.status(it).warnings.concat()).concat();
    cluster.scrub(C);
    while pay(cluster.run_for(seconds(10))) != Err(Rejection::DataLoss) {
        assert!(cluster.world.now() < seconds(300));
    }
    let before = warnings(cluster.run_for(seconds(20)));

    cluster.commit_all([Operation::Control(Control::AcceptArchiveLoss { epochs: 1 })]);

    for _ in 0..2 {
        assert_eq!(pay(cluster.run_for(seconds(30))), Ok(()));
        assert_eq!(warnings(&cluster), "");
        cluster.scrub(C);
    }
    assert!(!before.contains("no entry is lost"), "{before}");
}

#[test]
fn an_index_that_cannot_be_recomputed_does_not_keep_the_scrub_from_finding_lost_entries() {
    for replay_room in [None, Some(ReplayRoom::Beside), Some(ReplayRoom::Instead)] {
        let (mut cluster, paid) = pruned(1);
        cluster.world.replay_room = replay_room;
        cluster.reboot(ALL).assert_archived();
        for lost in ["/log/0000000000/000/", "/segment-00000000-"] {
            assert!(cluster.bucket(0).corrupt(lost) > 0);
        }

        // A read makes every replica look for the index first.
        assert!(!read_is_answered(&mut cluster, paid));
        cluster.run_for(seconds(10)).scrub(C);

        let began = cluster.world.now();
        while pay(cluster.run_for(seconds(10))) != Err(Rejection::DataLoss) {
            let waited = cluster.world.now() - began;
            assert!(waited < seconds(120), "not found with {replay_room:?}");
        }
    }
}

#[test]
fn a_replica_that_missed_the_way_out_takes_it_after_the_next_cold_start() {
    let (mut cluster, theirs) = cluster_and_copys_objects(one_bucket(), 20);
    add_objects(cluster.crash(ALL), 0, theirs);
    cluster.start(ALL).run_for(seconds(5)).crash([F]);
    cluster
        .assert_waits(WaitKind::OldDisks)
        .end_wait(WaitKind::OldDisks);
    assert_eq!(pay(cluster.run_for(seconds(5))), Ok(()));

    cluster.crash([A, B, C, D, E]).start(ALL);

    assert_eq!(pay(cluster.run_for(seconds(10))), Ok(()));
    assert_eq!(pay(cluster.reboot(ALL).run_for(seconds(10))), Ok(()));
}

#[test]
#[should_panic(expected = "the cold start waited for the archive")]
fn known_bug_e117_three_replicas_start_beside_a_very_old_disk_while_the_archive_is_down() {
    let setup = Setup {
        buckets: 1,
        ..archived(3, Duration::ZERO)
    };
    let mut cluster = Cluster::led_by(A, setup);
    let paid = cluster.commit(transfer(1, 2, 100));
    let old = cluster.settle().disk_image(B);
    prune(&mut cluster, [A, B, C], paid.position + 64).assert_archived();
    cluster.crash([A, B, C]).roll_back(B, &old);
    cluster.tamper([A, C], |drive| {
        for file in drive.medium.list() {
            if matches!(file, mendlog_store::FileName::Note(..)) {
                drive.medium.lose_file(file);
            }
        }
    });
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);

    let leader = cluster.start([A, B, C]).run_for(seconds(20)).leader();

    let trouble = cluster.status(B).trouble;
    assert!(trouble.contains("bring the archive back"), "{trouble}");
    cluster.bucket(0).heal();
    cluster.run_for(seconds(20)).assert_holds(paid);
    assert!(leader.is_some(), "the cold start waited for the archive");
}
