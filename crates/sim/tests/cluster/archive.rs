//! Uploading to the archive, reading it back, scrubbing it and repairing from it.

mod consent;
mod outages;
mod overlapping_puts;
mod requests;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use mendlog_archive::{EpochMarker, OutageCause};
use mendlog_base::{Hash, Head, Position, ReplicaId};
use mendlog_ledger::{Caller, Control, Operation};
use mendlog_replica::{Call, Event, Rejection, StopReason};
use mendlog_sim::{
    BucketLie, Cluster, Corruption, Messages, Paid, Setup, millis, replicas, seconds, transfer,
};
use mendlog_state::Query;
use mendlog_store::{BLOCK_SIZE, Table, TableKind, TableName};

use crate::fixtures::*;

/// How far the archive may lag behind the committed log while the bucket is working.
const MAX_LAG: Duration = seconds(2);

/// Starts six replicas led by A, with the server's default sizes, so that no epoch ends during a
/// test.
fn with_buckets(buckets: u8) -> Cluster {
    Cluster::led_by(
        A,
        Setup {
            buckets,
            ..Setup::of(6)
        },
    )
}

/// Starts six replicas led by A, with sizes so small that an epoch ends every few payments.
fn with_epochs(buckets: u8) -> Cluster {
    Cluster::led_by(
        A,
        Setup {
            buckets,
            ..Setup::of(6).tiny()
        },
    )
}

/// Commits a payment about every 20 ms for `span`. Returns the longest time that any payment was
/// committed but not yet in the first bucket.
fn pay_for(cluster: &mut Cluster, span: Duration) -> Duration {
    let end = cluster.world.now() + span;
    let mut waiting = Vec::new();
    let mut worst = Duration::ZERO;
    while cluster.world.now() < end {
        cluster.commit(transfer(1, 2, 1));
        waiting.push((
            cluster.world.truth.committed().len() as u64,
            cluster.world.now(),
        ));
        let archive = cluster.run_for(millis(20)).world.archive(0);
        let uploaded = archive.map_or(0, |archive| archive.log_end(0).unwrap());
        worst = worst.max(cluster.world.now() - waiting[0].1);
        waiting.retain(|&(blocks, _)| blocks > uploaded);
    }
    worst
}

/// The replica that uploaded each log object to the first bucket, in order of upload.
fn uploaders(cluster: &Cluster) -> Vec<u8> {
    let bucket = cluster.bucket(0);
    let service = bucket.service();
    let puts = service
        .puts
        .iter()
        .filter(|(_, key, _)| key.contains("/log/"));
    puts.map(|(replica, ..)| replica.0).collect()
}

/// The bytes uploaded to the first bucket, divided by the size of the committed log.
fn upload_ratio(cluster: &Cluster) -> f64 {
    let bytes: usize = cluster
        .bucket(0)
        .service()
        .puts
        .iter()
        .map(|put| put.2)
        .sum();
    bytes as f64 / (cluster.world.truth.committed().len() * BLOCK_SIZE) as f64
}

/// The time that 200 payments take, one after another.
fn time_payments(cluster: &mut Cluster) -> Duration {
    let mut total = Duration::ZERO;
    for _ in 0..200 {
        let began = cluster.run_for(millis(20)).world.now();
        let token = cluster.submit(A, transfer(1, 2, 1));
        assert!(cluster.response(token).is_ok());
        total += cluster.world.now() - began;
    }
    total
}

fn run_until_health(cluster: &mut Cluster, label: &str) {
    cluster.run_until(
        &format!("every replica calls the bucket {label}"),
        |cluster| {
            ALL.iter()
                .all(|&it| cluster.archive_status(it).buckets[0].health.label() == label)
        },
    );
}

fn pay_once(cluster: &mut Cluster) -> Result<(), Rejection> {
    let token = cluster.submit(B, transfer(1, 2, 7));
    cluster.response(token).map(drop)
}

#[test]
fn one_backup_uploads_the_log_once() {
    let mut cluster = with_buckets(1);

    let lag = pay_for(&mut cluster, seconds(32));

    assert!(lag < millis(600), "{lag:?}");
    let uploaders: BTreeSet<u8> = uploaders(&cluster).into_iter().skip(2).collect();
    assert!(
        uploaders.len() == 1 && !uploaders.contains(&A),
        "{uploaders:?}"
    );
    assert!(upload_ratio(&cluster) < 1.05, "{}", upload_ratio(&cluster));
    cluster.assert_archived();
}

#[test]
fn an_uploader_that_dies_stalls_or_is_cut_off_is_covered_within_two_seconds() {
    let faults: [fn(&mut Cluster, u8); 5] = [
        |cluster, it| _ = cluster.crash([it]),
        |cluster, it| _ = cluster.pause([it]),
        |cluster, it| _ = cluster.lose(Messages::all().to([it])),
        |cluster, it| cluster.bucket(0).service().hangs_for = replicas([it]),
        // The bucket hangs for the uploader, and for the two replicas that would take over from it.
        |cluster, it| {
            cluster.bucket(0).service().hangs_for = replicas([it, it % 5 + 1, (it + 1) % 5 + 1])
        },
    ];
    for (nth, fault) in faults.into_iter().enumerate() {
        let mut cluster = with_buckets(1);
        pay_for(&mut cluster, seconds(2));
        let uploader = *uploaders(&cluster).last().unwrap();

        fault(&mut cluster, uploader);

        let lag = pay_for(&mut cluster, seconds(5));
        assert!(lag < MAX_LAG, "fault {nth}: {lag:?}");
    }
}

#[test]
fn a_bucket_that_is_slow_for_everyone_is_not_sent_the_log_by_everyone() {
    let mut cluster = with_buckets(1);
    cluster.bucket(0).service().latency = millis(400);

    pay_for(&mut cluster, seconds(20));

    assert!(upload_ratio(&cluster) < 2.0, "{}", upload_ratio(&cluster));
    cluster.assert_archived();
}

#[test]
fn a_failing_bucket_delays_no_payment_of_a_running_cluster_and_then_catches_up() {
    let usual = time_payments(&mut with_buckets(0));
    for cause in [
        OutageCause::Unreachable,
        OutageCause::Refused,
        OutageCause::Full,
    ] {
        let mut cluster = with_buckets(1);
        // After the restart, the lag is worked out from the last entry that the bucket has.
        if cause == OutageCause::Full {
            cluster.assert_archived();
        }
        match cause {
            OutageCause::Unreachable => cluster.bucket(0).service().hangs_for = replicas(ALL),
            _ => cluster.bucket(0).service().outage = Some(cause),
        }

        assert!(time_payments(&mut cluster) < usual.mul_f64(1.1));
        run_until_health(&mut cluster, cause.label());
        assert!(cluster.archive_status(C).lag > seconds(3));
        cluster.reboot(ALL).lend_stores_to_the_start();
        let restarted = cluster.world.now();
        assert!(cluster.assert_serves().world.now() < restarted + seconds(2));
        run_until_health(&mut cluster, cause.label());
        // A full bucket can still be listed, so the restarted replica can see that the archive was
        // already lagging before the restart.
        assert!(cause != OutageCause::Full || cluster.archive_status(C).lag > seconds(3));

        cluster.bucket(0).heal();
        cluster.assert_archived();
        assert!(cluster.has_event(|event| matches!(event, Event::BucketRecovered(_))));
    }
}

#[test]
fn a_bucket_is_healthy_again_even_if_nothing_is_left_to_upload() {
    let mut setup = Setup {
        buckets: 1,
        ..Setup::of(6)
    };
    // Make each block a separate object, so that several uploads fail in a row.
    setup.geometry.log_file_blocks = 1;
    let mut cluster = Cluster::led_by(A, setup);
    cluster.assert_archived().bucket(0).service().timeout = seconds(4);
    cluster.bucket(0).service().hangs_for = replicas([B, C, D, E, F]);

    // The backups' uploads hang, so the primary takes over and uploads the same blocks. The
    // backups' calls time out only after that.
    cluster
        .commit_blocks(3)
        .run_for(seconds(3))
        .bucket(0)
        .heal();

    cluster.run_for(seconds(3)).assert_archived();
}

#[test]
fn a_hung_bucket_does_not_hold_back_the_other() {
    let mut cluster = with_buckets(2);
    cluster.bucket(1).service().hangs_for = replicas(ALL);

    assert!(pay_for(&mut cluster, seconds(5)) < millis(600));
}

#[test]
fn puts_that_are_lost_or_garbled_leave_no_hole_in_the_log() {
    let mut cluster = with_buckets(1);
    cluster.bucket(0).service().lies =
        vec![(BucketLie::LostPut, 0.3), (BucketLie::GarbledPut, 0.3)];

    pay_for(&mut cluster, seconds(10));

    assert!(cluster.bucket(0).service().told.len() > 5);
    cluster.bucket(0).heal();
    let world = &cluster.run_for(seconds(3)).world;
    assert_eq!(world.archived_blocks(0), world.truth.committed().len());
}

/// A slow store gets objects of many blocks. A peer would step in, and fill a hole.
#[test]
fn a_put_that_is_garbled_before_its_last_block_leaves_no_hole_in_the_log() {
    let mut cluster = Cluster::with(Setup {
        buckets: 1,
        ..Setup::of(1)
    });
    cluster.assert_archived().bucket(0).service().latency = millis(100);
    cluster.bucket(0).service().lies = vec![(BucketLie::GarbledPut, 0.5)];

    for _ in 0..60 {
        cluster.commit_blocks(10).run_for(millis(200));
    }

    assert!(cluster.bucket(0).service().told.len() > 5);
    cluster.bucket(0).heal();
    let world = &cluster.run_for(seconds(10)).world;
    assert_eq!(world.archived_blocks(0), world.truth.committed().len());
}

#[test]
fn a_batch_that_is_not_committed_is_not_uploaded() {
    let mut cluster = with_buckets(1);
    cluster.assert_archived().bucket(0).service().hangs_for = replicas([C, D, E, F]);
    let keys = cluster.bucket(0).keys("/log/");

    cluster.write_uncommitted(A, [B], transfer(1, 2, 7));
    cluster.partition([A, B]);

    assert_eq!(cluster.run_for(seconds(5)).bucket(0).keys("/log/"), keys);
}

#[test]
fn nothing_is_written_to_another_ledgers_bucket() {
    for identity_is_lost in [false, true] {
        let mut other = Cluster::with(Setup {
            seed: 99,
            buckets: 1,
            ..Setup::of(1)
        });
        let bucket = other.assert_archived().bucket(0);
        if identity_is_lost {
            bucket.remove("identity");
        }
        bucket.service().puts.clear();
        let mut cluster = Cluster::formatted(Setup::of(6));
        cluster.world.buckets = vec![bucket.clone()];

        cluster.start(ALL).drop_awaited_anchor().assert_serves();

        run_until_health(&mut cluster, "foreign");
        cluster.run_for(seconds(5));
        assert_eq!(bucket.service().puts, []);
    }
}

#[test]
fn a_disk_of_another_ledger_does_not_claim_an_empty_bucket() {
    let mut cluster = six();
    let disks = cluster.earlier_founding(3);

    cluster
        .crash(ALL)
        .add_bucket()
        .mount_foreign([F], &disks)
        .start([F])
        .run_for(seconds(5));

    assert_eq!(cluster.bucket(0).keys(""), [""; 0]);
}

#[test]
fn epochs_are_uploaded_read_back_by_two_replicas_and_logged_as_archived() {
    let mut cluster = with_epochs(2);
    for _ in 0..4 {
        cluster.commit_blocks(16).assert_archived();
    }

    assert!(cluster.archive_status(A).archived_epochs >= 4);
    cluster
        .reboot(ALL)
        .assert_archived()
        .assert_guarantees_hold();
}

#[test]
fn a_single_replica_archives_by_itself() {
    let mut cluster = Cluster::with(Setup {
        buckets: 1,
        ..Setup::of(1).tiny()
    });

    cluster.commit_blocks(40).assert_archived();

    assert!(cluster.archive_status(A).archived_epochs > 0);
}

#[test]
fn nothing_is_archived_until_every_bucket_has_it() {
    let mut cluster = with_epochs(2);
    cluster.bucket(1).service().outage = Some(OutageCause::Full);

    let status = cluster
        .commit_blocks(40)
        .run_for(seconds(10))
        .archive_status(A);

    assert_eq!(status.buckets[0].verified_epochs, status.ended_epochs);
    assert_eq!(status.archived_epochs, 0);
    cluster.bucket(1).heal();
    cluster.assert_archived();
}

#[test]
fn the_replica_that_uploaded_an_epoch_cannot_verify_it_alone() {
    let mut cluster = with_epochs(1);
    cluster.bucket(0).service().hangs_for = replicas([A, C, D, E, F]);

    let status = cluster
        .commit_blocks(40)
        .run_for(seconds(15))
        .archive_status(B);

    assert_eq!(status.buckets[0].uploaded_epochs, status.ended_epochs);
    assert_eq!(status.archived_epochs, 0);
    // Epochs must be marked as archived even if the primary itself cannot reach the bucket.
    cluster.bucket(0).service().hangs_for = replicas([A, D, E, F]);
    cluster.run_until("it is archived", |cluster| {
        cluster.archive_status(A).archived_epochs > 0
    });
}

#[test]
fn an_epoch_marker_of_another_history_counts_for_nothing() {
    let mut cluster = with_epochs(1);
    cluster.assert_archived().bucket(0).service().outage = Some(OutageCause::Full);
    let name = TableName {
        kind: TableKind::Manifest,
        first: 0,
        end: cluster.world.setup.geometry.epoch_segments(),
    };
    let marker = EpochMarker {
        head: Head::GENESIS,
        manifest: Table {
            name,
            leaves: 1,
            root: Hash::ZERO,
        },
    };

    // Write an epoch marker and its read-back statements for a different history, as a copy of the
    // cluster would have.
    let archive = cluster.world.archive(0).unwrap();
    archive.put_epoch_marker(marker).unwrap();
    for reader in [B, C] {
        archive.put_read_back(marker, ReplicaId(reader)).unwrap();
    }

    let status = cluster
        .commit_blocks(20)
        .run_for(seconds(10))
        .archive_status(A);
    assert_eq!(
        (status.ended_epochs, status.buckets[0].verified_epochs),
        (1, 0)
    );
    cluster.bucket(0).heal();
    cluster.assert_archived();
}

#[test]
fn the_read_back_repairs_what_was_damaged_after_it_was_uploaded() {
    let mut cluster = with_epochs(1);
    let bucket = cluster.bucket(0);
    cluster.commit_blocks(18);
    cluster.run_until("an epoch is uploaded", |_| {
        !bucket.keys("/epochs/").is_empty()
    });
    assert_eq!(bucket.keys("read-by"), [""; 0]);

    assert!(bucket.corrupt("/tables/") > 0 && bucket.corrupt("/log/0000000000/000/") > 0);
    // The checker skips a bucket that is marked as harmed. Clear the mark, so that the checker
    // compares the `Archived` entry with the bucket's contents.
    bucket.service().is_harmed = false;

    cluster.assert_archived();
    assert!(cluster.has_event(|event| matches!(event, Event::BucketRepaired { .. })));
}

#[test]
fn an_archive_that_is_added_to_an_old_ledger_gets_all_its_history() {
    let mut cluster = six_tiny();
    cluster.commit_blocks(100).assert_converges().add_bucket();

    for replica in ALL {
        cluster.reboot([replica]).assert_converges();
    }

    cluster.commit_blocks(10).assert_archived();
    assert!(cluster.archive_status(A).archived_epochs > 5);
}

#[test]
fn a_bucket_that_is_emptied_is_filled_again() {
    for pattern in ["", "0000000000000000/"] {
        let mut cluster = with_epochs(2);
        cluster.commit_blocks(40).assert_archived();

        assert!(cluster.bucket(0).remove(pattern).len() > 20);

        cluster.assert_archived();
        assert!(cluster.has_event(|event| matches!(event, Event::BucketEmptied(_))));
    }
}

/// A new bucket ID must not be taken to mean that the bucket was emptied. The ID also changes if
/// two replicas claim the bucket at once and its puts are not atomic.
#[test]
fn a_bucket_that_only_gets_a_new_id_is_not_reported_as_emptied() {
    let mut cluster = with_epochs(1);
    cluster.commit_blocks(40).assert_archived();

    assert_eq!(cluster.bucket(0).remove("identity").len(), 1);

    cluster.commit_blocks(10).run_for(seconds(10));
    cluster.assert_archived();
    assert!(!cluster.has_event(|event| matches!(event, Event::BucketEmptied(_))));
}

#[test]
fn the_scrub_finds_and_repairs_damage_to_old_objects() {
    let mut setup = Setup {
        buckets: 2,
        ..Setup::of(6).tiny()
    };
    setup.tuning.scrub_period = seconds(10);
    let mut cluster = Cluster::led_by(A, setup);
    cluster.commit_blocks(40).assert_archived();

    assert!(cluster.bucket(0).corrupt("/log/0000000000/001/") > 0);
    assert!(!cluster.bucket(1).remove("/tables/epoch/").is_empty());

    cluster.assert_archived();
    assert!(cluster.has_event(|event| matches!(event, Event::BucketRepaired { .. })));
}

#[test]
fn a_pass_that_runs_alone_fills_an_emptied_bucket_with_all_the_jobs_that_passes_may_use() {
    let mut cluster = with_epochs(1);
    cluster.commit_blocks(320).assert_archived();
    let bucket = cluster.bucket(0);
    let latency = millis(20);
    bucket.service().latency = latency;
    bucket.remove("");

    cluster.run_until("a table has been uploaded", |_| {
        !bucket.keys("/tables/").is_empty()
    });
    let began = cluster.world.now();
    cluster.run_until("an epoch is complete", |_| {
        !bucket.keys("/epochs/").is_empty()
    });
    let round_trips = (cluster.world.now() - began).div_duration_f64(latency);
    // With half of the jobs, it takes 300 or more.
    assert!(round_trips < 230.0, "{round_trips} round trips");
}

#[test]
fn a_bucket_that_has_lost_its_tables_is_filled_as_fast_as_an_emptied_one() {
    let time_to_refill = |lost: &str| {
        let mut cluster = with_epochs(1);
        cluster.commit_blocks(320).assert_archived();
        let bucket = cluster.bucket(0);
        let epochs = bucket.keys("/tables/epoch/").len();
        bucket.service().latency = millis(20);
        bucket.remove(lost);
        let began = cluster.world.now();
        for replica in cluster.all_but([]) {
            cluster.call(replica, Call::Scrub);
        }

        while bucket.keys("/tables/epoch/").len() < epochs {
            assert!(cluster.world.now() - began < seconds(600), "no repair");
            cluster.run_for(millis(100));
        }
        cluster.world.now() - began
    };

    let (emptied, holed) = (time_to_refill(""), time_to_refill("/tables/"));
    assert!(
        holed < emptied * 2,
        "the repair was far slower: {holed:?} against {emptied:?}"
    );
}

#[test]
fn a_requested_scrub_covers_an_epoch_that_only_one_replica_has_read_back() {
    let mut cluster = with_epochs(1);
    let bucket = cluster.bucket(0);
    bucket.service().hangs_for = replicas(cluster.all_but([B]));
    cluster
        .commit_blocks(18)
        .run_until("B has read an epoch back", |_| {
            !bucket.keys("read-by").is_empty()
        });
    assert!(bucket.corrupt("/tables/") > 0);

    cluster.scrub(B);
    cluster.run_until_event(B, "repairs the bucket", |event| {
        matches!(event, Event::BucketRepaired { .. })
    });
}

#[test]
fn a_hole_in_the_log_since_the_last_epoch_marker_is_filled_without_waiting_for_the_epoch_to_end() {
    let mut cluster = with_buckets(1);
    pay_for(&mut cluster, seconds(2));
    let keys = cluster
        .assert_archived()
        .run_for(seconds(70))
        .bucket(0)
        .keys("/log/");

    cluster.bucket(0).remove(&keys[2]);
    cluster.assert_archived();

    // Only a scrub reads the contents of uploaded objects, so only a scrub finds this corruption.
    cluster.bucket(0).corrupt(&keys[3]);
    cluster.scrub(C);
    cluster.assert_archived();
}

#[test]
fn an_entry_that_is_destroyed_on_all_six_is_repaired_from_the_archive() {
    for mut cluster in [with_buckets(1), with_epochs(1)] {
        let x = cluster.commit(transfer(1, 2, 100));
        cluster
            .commit_blocks(20)
            .assert_converges()
            .assert_archived();

        cluster
            .crash(ALL)
            .damage_with(ALL, x.position, Corruption::Zero)
            .start(ALL);

        cluster.assert_holds(x).assert_repairs();
        assert!(
            ALL.iter()
                .any(|&it| cluster.status(it).counters.blocks_from_archive > 0)
        );
        assert!(!cluster.has_event(|event| matches!(event, Event::Lost(_))));
    }
}

#[test]
fn the_second_bucket_repairs_an_entry_while_the_first_hangs() {
    let mut cluster = with_buckets(2);
    let x = cluster.commit(transfer(1, 2, 100));
    cluster
        .commit_blocks(3)
        .assert_archived()
        .bucket(0)
        .service()
        .hangs_for = replicas(ALL);
    let began = cluster.world.now();

    cluster
        .damage_with(ALL, x.position, Corruption::Zero)
        .assert_holds(x);

    assert!(cluster.world.now() < began + seconds(3));
}

#[test]
fn a_hung_bucket_does_not_keep_an_entry_from_being_spliced() {
    let mut cluster = with_buckets(1);
    let first = cluster
        .commit_all(vec![Operation::Transfer(transfer(1, 2, 1)); 2])
        .first;
    cluster.assert_converges().bucket(0).service().hangs_for = replicas(ALL);
    let began = cluster.world.now();

    cluster
        .damage([A, B, C], first)
        .damage([D, E, F], first + 1)
        .assert_repairs();

    assert!(cluster.world.now() < began + seconds(3));
}

#[test]
fn an_outage_is_not_a_loss_but_a_bucket_that_says_no_is() {
    let outages: [fn(&Cluster); 3] = [
        |cluster| cluster.bucket(0).service().outage = Some(OutageCause::Refused),
        |cluster| cluster.bucket(0).service().hangs_for = replicas(ALL),
        // The bucket denies having any object, even its identity object, as a directory that is not
        // mounted would.
        |cluster| cluster.bucket(0).service().lies = vec![(BucketLie::FalseNotFound, 1.0)],
    ];
    for outage in outages {
        let mut cluster = with_buckets(1);
        let x = cluster.commit(transfer(1, 2, 100));
        cluster.commit_blocks(3).assert_archived();
        outage(&cluster);
        cluster
            .damage_with(ALL, x.position, Corruption::Zero)
            .scrub(C);

        let read = Call::Read(
            Caller::Operator,
            Query::Log {
                after: Position(0),
                limit: 100,
            },
        );
        assert!(matches!(
            cluster.ask(C, read),
            Err(Rejection::Unavailable(_))
        ));
        assert_eq!(pay_once(&mut cluster), Ok(()));
        assert!(
            cluster
                .status(C)
                .trouble
                .contains("the archive is not answering")
        );

        let objects = cluster.bucket(0).remove("/log/");
        cluster.bucket(0).heal();
        assert_eq!(
            pay_once(cluster.run_for(seconds(12))),
            Err(Rejection::DataLoss)
        );

        cluster
            .bucket(0)
            .objects
            .with_objects(|all| all.extend(objects));
        cluster.assert_serves().assert_holds(x);
    }
}

/// Starts a cluster with two buckets, and returns it with a payment that every replica has pruned
/// from its disk.
fn pruned() -> (Cluster, Paid) {
    let mut cluster = Cluster::led_by(
        A,
        Setup {
            buckets: 2,
            keep: Duration::ZERO,
            ..Setup::of(6).tiny()
        },
    );
    let x = cluster.commit_blocks(5).commit(transfer(1, 2, 100));
    while ALL.iter().any(|&it| cluster.status(it).pruned_epochs < 2) {
        cluster.commit_blocks(8).assert_archived();
    }
    cluster.run_for(seconds(1));
    (cluster, x)
}

/// Removes the objects with a payment's block from one bucket.
fn remove_block(cluster: &Cluster, nth: usize, paid: Paid) -> Vec<(String, Bytes)> {
    let index = cluster
        .world
        .truth
        .committed()
        .partition_point(|block| block.last() < paid.position);
    let part = index / cluster.world.setup.geometry.log_file_blocks as usize;
    cluster
        .bucket(nth)
        .remove(&format!("/log/0000000000/{part:03}/"))
}

fn read_entry(cluster: &mut Cluster, paid: Paid) -> Result<(), Rejection> {
    let token = cluster.look_up(C, paid.transfer.id);
    cluster.response(token).map(drop)
}

#[test]
fn pruned_history_is_copied_from_one_bucket_to_the_other() {
    let (mut cluster, x) = pruned();

    cluster.bucket(0).remove("");
    cluster.assert_archived();
    assert!(cluster.bucket(1).corrupt("/log/") > 0);
    cluster.scrub(C);

    cluster.assert_archived().assert_holds(x);
}

#[test]
fn a_recovered_cluster_does_not_upload_its_history_again() {
    let (mut cluster, x) = pruned();
    let first_part = cluster.bucket(0).keys("/log/0000000000/000/");

    cluster.crash(ALL).lose_superblocks([A, B, C]).recover(ALL);

    cluster
        .start(ALL)
        .commit_blocks(20)
        .assert_archived()
        .assert_holds(x);
    assert_eq!(
        mendlog_archive::incarnations(&*cluster.bucket(0).objects)
            .unwrap()
            .len(),
        2
    );
    assert_eq!(cluster.bucket(0).keys("/log/0000000000/000/"), first_part);
}

#[test]
fn a_replica_that_kept_an_epoch_puts_back_what_both_buckets_lost() {
    let mut cluster = Cluster::led_by(
        A,
        Setup {
            buckets: 2,
            ..Setup::of(6).tiny()
        },
    );
    let x = cluster.commit_blocks(5).commit(transfer(1, 2, 100));
    cluster.world.setup.keep = Duration::ZERO;
    cluster.reboot([A, B, C, D, E]);
    while cluster.status(C).pruned_epochs < 2 {
        cluster.commit_blocks(8).assert_archived();
    }
    cluster.run_for(seconds(1));

    remove_block(&cluster, 0, x);
    remove_block(&cluster, 1, x);

    cluster.assert_holds(x).assert_archived();
    assert!(!cluster.has_event(|event| matches!(event, Event::ArchivedEntriesLost(_))));
}

#[test]
fn lost_archived_entries_stop_writes_until_they_are_put_back() {
    let (mut cluster, x) = pruned();
    let objects = remove_block(&cluster, 0, x);

    // While the second bucket is unreachable, the cluster cannot know that the block is lost, so
    // writes continue.
    cluster.bucket(1).service().outage = Some(OutageCause::Refused);
    remove_block(&cluster, 1, x);
    cluster.scrub(C);
    assert_eq!(pay_once(cluster.run_for(seconds(15))), Ok(()));

    cluster.bucket(1).heal();
    assert_eq!(
        pay_once(cluster.run_for(seconds(15))),
        Err(Rejection::DataLoss)
    );
    assert!(cluster.status(C).trouble.contains("accept-loss --epochs 1"));
    // The other replicas have learned of the loss too, so writes are still refused after C
    // restarts.
    assert_eq!(
        pay_once(cluster.reboot([C]).run_for(seconds(2))),
        Err(Rejection::DataLoss)
    );

    cluster
        .bucket(0)
        .objects
        .with_objects(|all| all.extend(objects));
    cluster.assert_serves().assert_holds(x).assert_archived();
}

/// No listing shows this, so only the read can.
#[test]
fn a_read_that_finds_one_block_damaged_gets_the_rest_of_its_epoch_mended() {
    let (mut cluster, x) = pruned();
    let objects = cluster.run_for(seconds(60)).bucket(0).objects.clone();
    let intact = objects.with_objects(|all| all.clone());
    let is_early = |key: &str| {
        ["000", "001"]
            .iter()
            .any(|it| key.contains(&format!("/log/0000000000/{it}/")))
    };
    for nth in [0, 1] {
        cluster.bucket(nth).objects.with_objects(|all| {
            for (_, bytes) in all.iter_mut().filter(|it| is_early(it.0)) {
                *bytes = vec![0xff; bytes.len()].into();
            }
        });
    }
    assert!(read_entry(&mut cluster, x).is_err());
    cluster.run_for(seconds(2));

    objects.with_objects(|all| all.extend(intact));
    cluster.assert_serves().assert_archived();
    assert_eq!(cluster.verify_archive(1), []);
}

#[test]
fn a_read_that_finds_one_block_missing_gets_the_rest_of_its_epoch_mended() {
    let (mut cluster, x) = pruned();
    // Let the scrubs that follow a start finish, so that none finds the loss by chance.
    cluster.run_for(seconds(60));
    let objects = cluster.bucket(0).remove("/log/0000000000/00");
    cluster.bucket(1).remove("/log/0000000000/000/");
    cluster.bucket(1).remove("/log/0000000000/001/");
    assert!(read_entry(&mut cluster, x).is_err());
    cluster.run_for(seconds(2));

    cluster
        .bucket(0)
        .objects
        .with_objects(|all| all.extend(objects));
    cluster.assert_serves().assert_archived();
}

#[test]
fn the_operator_can_accept_the_loss_of_archived_entries() {
    let losses: [fn(&Cluster, usize, Paid); 2] = [
        |cluster, nth, x| _ = remove_block(cluster, nth, x),
        |cluster, nth, _| _ = cluster.bucket(nth).remove(""),
    ];
    for (lose, is_emptied) in losses.into_iter().zip([false, true]) {
        let (mut cluster, x) = pruned();
        lose(&cluster, 0, x);
        lose(&cluster, 1, x);
        assert!(matches!(
            read_entry(&mut cluster, x),
            Err(Rejection::Unavailable(_))
        ));
        assert_eq!(
            pay_once(cluster.run_for(seconds(20))),
            Err(Rejection::DataLoss)
        );

        let archived = cluster.archive_status(A).archived_epochs;
        cluster.commit_all([Operation::Control(Control::AcceptArchiveLoss {
            epochs: archived,
        })]);

        cluster
            .assert_serves()
            .commit_blocks(20)
            .run_until("archiving goes on", |cluster| {
                cluster.archive_status(A).archived_epochs > archived
            });
        assert_eq!(read_entry(&mut cluster, x), Err(Rejection::DataLoss));
        // A cold start waits for an emptied store until the log has its new ID.
        cluster.run_until("the stores count as whole", |cluster| {
            let buckets = cluster.archive_status(A).buckets;
            buckets.iter().all(|it| it.health.label() == "healthy")
        });
        for url in ["sim://0", "sim://1"] {
            assert_eq!(cluster.try_drop_anchor(url), is_emptied);
        }
        cluster
            .run_for(seconds(3))
            .reboot(ALL)
            .assert_serves()
            .scrub(C);
        assert_eq!(pay_once(cluster.run_for(seconds(20))), Ok(()));
    }
}

#[test]
fn a_lost_table_of_an_archived_epoch_does_not_stop_writes() {
    let (mut cluster, _) = pruned();
    for nth in 0..2 {
        assert!(!cluster.bucket(nth).remove("-00000002-00000003/").is_empty());
    }

    cluster.scrub(C);

    assert_eq!(pay_once(cluster.run_for(seconds(20))), Ok(()));
    assert!(cluster.has_event(|event| matches!(event, Event::ArchivedBlockGivenUp(_))));
}

#[test]
fn a_cluster_stops_when_the_archive_says_that_it_has_been_restored_elsewhere() {
    let mut cluster = with_buckets(2);
    cluster.assert_archived();

    cluster.world.archive(1).unwrap().supersede(7).unwrap();

    cluster.run_for(seconds(4)).assert_refuses_writes();
    for replica in ALL.map(ReplicaId) {
        assert_eq!(
            cluster.status(replica.0).stopped,
            Some(StopReason::Superseded(7))
        );
    }
}

#[test]
fn single_payments_take_a_small_part_of_a_block_in_the_archive() {
    let mut cluster = with_buckets(1);
    for _ in 0..1000 {
        cluster.commit(transfer(1, 2, 1));
    }
    cluster.run_for(MAX_LAG).assert_archived();

    let size: usize = cluster
        .bucket(0)
        .objects
        .with_objects(|it| it.values().map(Bytes::len).sum());
    assert!(size < 1000 * 250, "{size}");
}
