//! Stores that lose history or cannot read an object, and the log's set of stores.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use mendlog_archive::{MemoryBucket, OutageCause};
use mendlog_ledger::{Control, Operation, Outcome, StoreName, StoreState};
use mendlog_replica::Event;
use mendlog_sim::{Cluster, Paid, Setup, millis, seconds, transfer};

use crate::fixtures::*;
use crate::pruning::{archived, pass_epochs, prune};

const FIRST_PART: &str = "/log/0000000000/000/";

/// A cluster that has pruned several epochs, and a payment in the first.
pub fn pruned(buckets: u8) -> (Cluster, Paid) {
    let setup = Setup {
        buckets,
        ..archived(6, Duration::ZERO)
    };
    let mut cluster = Cluster::led_by(A, setup);
    let paid = cluster.commit(transfer(1, 2, 100));
    prune(&mut cluster, ALL, paid.position + 80).assert_archived();
    (cluster, paid)
}

#[track_caller]
pub fn until(cluster: &mut Cluster, is_done: impl Fn(&Cluster) -> bool) -> &mut Cluster {
    for _ in 0..600 {
        if is_done(cluster) {
            return cluster;
        }
        cluster.run_for(millis(100));
    }
    panic!("it never happened: {:#?}", cluster.archive_status(C));
}

fn health(cluster: &Cluster, replica: u8, nth: usize) -> &'static str {
    cluster.archive_status(replica).buckets[nth].health.label()
}

fn all_report_incomplete(cluster: &Cluster) -> bool {
    let warns = |it| {
        cluster
            .status(it)
            .warnings
            .concat()
            .contains("sim://0 is incomplete")
    };
    (ALL.into_iter()).all(|it| health(cluster, it, 0) == "incomplete" && warns(it))
}

pub fn state(cluster: &Cluster, name: &str) -> Option<StoreState> {
    let mut recorded = cluster.archive_status(C).recorded.into_iter();
    Some(recorded.find(|it| it.name.as_str() == name)?.state)
}

pub fn drop_store(cluster: &mut Cluster, name: &str) -> Outcome {
    let name = StoreName::of(name);
    let control = Control::DropStore {
        name,
        cancel: false,
    };
    cluster.commit_all([Operation::Control(control)]).outcomes[0]
}

fn has_named(cluster: &Cluster, key: &str) -> bool {
    cluster.has_event(|it| {
        matches!(it, Event::ObjectUnreadable { .. }) && it.to_string().contains(key)
    })
}

fn has_declared_a_loss(cluster: &Cluster) -> bool {
    cluster.has_event(|it| matches!(it, Event::ArchivedEntriesLost(_)))
}

pub fn can_read(cluster: &mut Cluster, paid: Paid) -> bool {
    let token = cluster.look_up(C, paid.transfer.id);
    cluster.response(token).is_ok()
}

/// Whether the first store has the whole log in objects that can be read.
fn is_whole(cluster: &Cluster) -> bool {
    let bucket = cluster.bucket(0);
    let unreadable = bucket.service().unreadable.clone();
    let hidden: Vec<_> = (bucket.objects).with_objects(|all| {
        all.extract_if(.., |key, _| unreadable.contains(key))
            .collect()
    });
    let blocks = cluster.world.archived_blocks(0);
    bucket.objects.with_objects(|all| all.extend(hidden));
    blocks == cluster.world.truth.committed().len()
}

#[test]
fn an_unreadable_object_is_named_and_rewritten_and_does_not_stop_pruning() {
    let mut cluster = Cluster::led_by(A, archived(6, Duration::ZERO));
    let paid = cluster.commit(transfer(1, 2, 100));
    assert!(
        cluster
            .assert_archived()
            .bucket(0)
            .make_unreadable(FIRST_PART)
            > 0
    );

    prune(&mut cluster, ALL, paid.position).assert_archived();

    assert!(is_whole(&cluster) && has_named(&cluster, FIRST_PART));
    assert!(!cluster.has_event(|it| matches!(it, Event::BucketFailing { .. })));
}

#[test]
fn a_read_goes_around_an_unreadable_object_and_has_it_rewritten() {
    let (mut cluster, paid) = pruned(2);
    for part in 0..3 {
        cluster
            .bucket(0)
            .make_unreadable(&format!("/log/0000000000/00{part}/"));
    }

    assert!(can_read(&mut cluster, paid));

    let is_repaired = |it: &Event| matches!(it, Event::BucketRepaired { .. });
    assert!(cluster.run_for(seconds(2)).has_event(is_repaired));
    cluster.scrub(C);
    until(&mut cluster, is_whole);
}

#[test]
fn an_unreadable_old_checkpoint_does_not_leave_its_store_incomplete() {
    let (mut cluster, _) = pruned(1);
    let bucket = cluster.bucket(0);
    bucket.make_unreadable(&bucket.keys("/tables/snapshot/")[0]);

    cluster.scrub(C);

    until(&mut cluster, |it| has_named(it, "/tables/snapshot/"));
    cluster.run_for(seconds(10)).assert_archived();
}

#[test]
fn an_unreadable_identity_is_rewritten() {
    let (mut cluster, _) = pruned(2);

    cluster.bucket(0).make_unreadable("mendlog-identity");

    until(&mut cluster, |it| {
        it.bucket(0).service().unreadable.is_empty()
    })
    .assert_archived();
}

#[test]
fn an_unreadable_only_copy_is_no_loss_and_holds_up_neither_pruning_nor_the_scrub() {
    let (mut cluster, _) = pruned(1);
    let later = "/log/0000000000/007/";
    let bucket = cluster.bucket(0);
    assert!(bucket.make_unreadable(FIRST_PART) > 0 && bucket.make_unreadable(later) > 0);

    cluster.scrub(C);
    until(&mut cluster, |it| {
        has_named(it, later) && all_report_incomplete(it)
    });
    let paid = cluster.run_for(seconds(30)).commit(transfer(1, 2, 1));
    prune(&mut cluster, ALL, paid.position);
    assert!(all_report_incomplete(&cluster) && !has_declared_a_loss(&cluster));

    bucket.service().unreadable.clear();
    cluster.assert_archived();
}

#[test]
fn a_store_that_loses_any_old_object_is_filled_again_without_a_scrub() {
    for pattern in [FIRST_PART, "/log/0000000000/007/", "/tables/"] {
        let (mut cluster, _) = pruned(2);
        let bucket = cluster.bucket(0);
        let key = bucket.keys(pattern).remove(0);
        let directory = &key[..=key.rfind('/').unwrap()];

        bucket.remove(directory);
        cluster.run_for(seconds(20));

        assert!(
            is_whole(&cluster) && !bucket.keys(directory).is_empty(),
            "{directory}"
        );
        cluster.assert_archived();
    }
}

#[test]
fn surveys_wait_until_a_start_is_over_and_then_find_a_lost_object() {
    let (mut cluster, _) = pruned(2);
    let delay = mendlog_replica::Tuning::default().first_survey_delay;
    cluster.world.setup.tuning.first_survey_delay = delay;
    let bucket = cluster.bucket(0);
    cluster.crash(ALL);
    bucket.remove(FIRST_PART);

    cluster.start(ALL).run_for(delay - millis(100));
    assert!(bucket.keys(FIRST_PART).is_empty());
    cluster.run_for(seconds(20));
    assert!(is_whole(&cluster) && !bucket.keys(FIRST_PART).is_empty());
}

#[test]
fn a_store_that_has_lost_history_is_incomplete_until_it_is_whole_whoever_restarts() {
    let (mut cluster, _) = pruned(2);
    cluster.bucket(1).service().outage = Some(OutageCause::Unreachable);
    cluster.bucket(0).remove("/log/0000000000/007/");
    until(&mut cluster, all_report_incomplete);

    for replica in ALL {
        until(cluster.reboot([replica]), |it| {
            health(it, replica, 0) != "unknown"
        });
        assert_eq!(health(&cluster, replica, 0), "incomplete");
        cluster.assert_serves();
    }
    assert!(all_report_incomplete(cluster.run_for(seconds(20))));
    assert!(!has_declared_a_loss(&cluster));

    cluster.bucket(1).heal();
    until(&mut cluster, |it| health(it, C, 0) == "healthy");
    assert!(!cluster.bucket(0).keys("/log/0000000000/007/").is_empty());
    cluster.assert_archived();
}

#[test]
fn an_emptied_store_is_recorded_under_its_new_id_only_when_it_is_full_again() {
    let (mut cluster, _) = pruned(2);
    let ids = |it: &Cluster| Vec::from_iter(it.archive_status(C).recorded.iter().map(|it| it.id));
    let before = ids(&cluster);
    let blocks = cluster.world.truth.committed().len();

    cluster.bucket(0).service().latency = millis(100);
    cluster.bucket(0).remove("");

    until(&mut cluster, |it| ids(it) != before);
    assert!(cluster.world.archived_blocks(0) >= blocks);
    assert_eq!(ids(cluster.assert_archived()).len(), 2);
}

#[test]
fn leaving_a_store_out_of_the_settings_does_not_drop_it() {
    let (mut cluster, _) = pruned(2);
    cluster.world.buckets.pop();
    for replica in ALL {
        cluster.reboot([replica]).run_for(seconds(2));
    }
    let paid = cluster.commit(transfer(1, 2, 1));
    pass_epochs(&mut cluster, 5);
    for replica in ALL {
        let status = cluster.status(replica);
        assert!(status.pruned < paid.position);
        assert!(
            status
                .warnings
                .concat()
                .contains("mendlog archive drop 'sim://1'")
        );
    }

    assert_eq!(drop_store(&mut cluster, "sim://1"), Outcome::Accepted);

    until(&mut cluster, |it| state(it, "sim://1").is_none());
    assert!(
        prune(&mut cluster, ALL, paid.position)
            .status(C)
            .warnings
            .is_empty()
    );
    assert_eq!(drop_store(&mut cluster, "sim://1"), Outcome::NotPermitted);
}

#[test]
fn the_last_store_is_dropped_only_if_the_disks_have_all_the_history() {
    let (mut cluster, _) = pruned(1);
    drop_store(&mut cluster, "sim://0");
    assert_eq!(
        state(cluster.run_for(seconds(2)), "sim://0"),
        Some(StoreState::InUse)
    );

    let mut cluster = Cluster::led_by(A, cluster.world.setup.clone());
    drop_store(cluster.run_for(seconds(2)), "sim://0");
    assert_eq!(
        state(pass_epochs(&mut cluster, 5), "sim://0"),
        Some(StoreState::Dropped)
    );
    assert!(ALL.iter().all(|&it| cluster.status(it).pruned_epochs == 0));
    cluster.world.omits_archive = true;
    assert!(
        cluster
            .reboot(ALL)
            .assert_serves()
            .status(C)
            .warnings
            .is_empty()
    );
}

#[test]
fn a_store_is_dropped_only_when_every_byte_of_the_other_has_been_read() {
    let (mut cluster, paid) = pruned(2);
    assert!(cluster.bucket(0).corrupt("/log/0000000000/007/") > 0 && !is_whole(&cluster));
    cluster.bucket(1).service().outage = Some(OutageCause::Unreachable);

    assert_eq!(drop_store(&mut cluster, "sim://1"), Outcome::Accepted);
    let stuck = state(cluster.run_for(seconds(15)), "sim://1").unwrap();
    assert!(stuck.proven_epochs() > Some(0), "{stuck:?}");
    assert_eq!(
        state(cluster.crash([A]).run_for(seconds(5)), "sim://1"),
        Some(stuck)
    );

    cluster.start([A]).bucket(1).heal();
    until(&mut cluster, |it| {
        state(it, "sim://1") == Some(StoreState::Dropped)
    });
    assert!(is_whole(cluster.run_for(seconds(2))));
    assert_eq!(
        state(cluster.run_for(seconds(10)), "sim://1"),
        Some(StoreState::Dropped)
    );
    cluster.world.buckets.pop();
    assert!(can_read(cluster.reboot(ALL).assert_archived(), paid));
}

#[test]
fn one_store_is_not_enough_to_prune_unless_the_operator_says_so() {
    let setup = Setup {
        buckets: 1,
        ..archived(6, Duration::ZERO)
    };
    let mut cluster = Cluster::led_by(A, setup);
    cluster.world.setup.tuning.prunes_with_one_store = false;
    let paid = cluster.reboot(ALL).commit(transfer(1, 2, 1));

    pass_epochs(&mut cluster, 5).assert_archived();
    for status in ALL.map(|it| cluster.status(it)) {
        assert_eq!(status.pruned_epochs, 0);
        assert!(status.warnings.concat().contains("--prune-with-one-store"));
    }

    prune(cluster.add_bucket().reboot(ALL), ALL, paid.position);
}

#[test]
fn one_download_before_pruning_serves_every_replica_and_still_finds_damage() {
    let mut cluster = Cluster::led_by(A, archived(6, seconds(30)));
    pass_epochs(&mut cluster, 8).assert_archived();
    assert!(cluster.bucket(0).corrupt("/log/0000000000/007/") > 0);
    let checked = |cluster: &Cluster| -> u64 {
        let counters = ALL.map(|it| cluster.archive_status(it).buckets[1].counters);
        counters.iter().map(|it| it.checked_blocks).sum()
    };
    let by_two_readers = checked(&cluster);
    let each = ALL.map(|it| {
        cluster.archive_status(it).buckets[1]
            .counters
            .checked_blocks
    });
    let by_one_reader = each.into_iter().max().unwrap();

    until(&mut cluster, |it| {
        ALL.iter()
            .all(|&replica| it.status(replica).pruned_epochs >= 6)
    });

    assert!(is_whole(&cluster));
    let before_pruning = checked(&cluster) - by_two_readers;
    assert!(
        (1..=by_one_reader).contains(&before_pruning),
        "{before_pruning} of {by_one_reader}"
    );
}

#[test]
fn two_replicas_each_download_a_log_block_once_before_it_is_archived() {
    for count in [3, 6] {
        let mut setup = archived(count, seconds(30));
        setup.tuning.scrub_period = seconds(1000 * 86_400);
        let mut cluster = Cluster::led_by(A, setup);
        pass_epochs(&mut cluster, 8).assert_archived();
        // The downloads of each log object in the first five epochs, in units of its size.
        let downloads = |cluster: &Cluster| {
            let bucket = cluster.bucket(0);
            let service = bucket.service();
            let puts = service.puts.iter().filter(|it| it.1.contains("/log/"));
            let of_object = |(_, key, size): &(_, String, usize)| {
                let gets = service.gets.iter().filter(|it| it.0.0 == *key);
                let bytes: usize = gets.clone().map(|it| it.1).sum();
                (bytes.div_ceil(*size), gets.count())
            };
            let early = puts.clone().count() * 5 / 8;
            BTreeSet::from_iter(puts.take(early).map(of_object))
        };
        assert_eq!(downloads(&cluster), [(2, 2)].into());
    }
}

#[test]
fn a_log_object_that_is_damaged_after_its_upload_is_mended_before_its_epoch_is_archived() {
    for count in [1, 6] {
        let mut cluster = Cluster::led_by(A, archived(count, seconds(3600)));
        cluster.commit_blocks(4).run_for(seconds(1));
        assert_eq!(cluster.archive_status(A).ended_epochs, 0);
        assert!(cluster.bucket(0).corrupt(FIRST_PART) > 0);

        pass_epochs(&mut cluster, 2).assert_archived();

        assert!(is_whole(&cluster), "{count} replicas");
    }
}

#[test]
fn a_download_from_a_copy_of_a_store_does_not_vouch_for_the_store() {
    for epoch_part in [FIRST_PART, "/log/0000000000/007/"] {
        for stray in ALL {
            let mut cluster = Cluster::led_by(A, archived(6, seconds(30)));
            pass_epochs(&mut cluster, 8).assert_archived();
            let objects = cluster.bucket(0).objects.with_objects(|it| it.clone());
            let copy = Arc::new(MemoryBucket::default());
            copy.with_objects(|it| *it = objects);
            cluster.bucket(0).divert_to([stray], copy);
            assert!(cluster.bucket(0).corrupt(epoch_part) > 0);

            until(&mut cluster, |it| {
                ALL.iter()
                    .all(|&replica| it.status(replica).pruned_epochs >= 6)
            });

            assert!(is_whole(&cluster), "{stray} vouched for {epoch_part}");
        }
    }
}

/// A rebuilding replica is left so if the archive gives it those tables before its floor has risen.
#[test]
fn the_tables_of_pruned_epochs_are_removed_without_downloading_those_epochs() {
    use mendlog_store::{BLOCK_SIZE, Disk, FileName};

    const EPOCHS: usize = 60;
    let mut cluster = Cluster::led_by(A, archived(3, Duration::ZERO));
    let end = pass_epochs(&mut cluster, EPOCHS).status(A).commit;
    prune(&mut cluster, [A, B, C], end).crash([C]);
    let geometry = cluster.world.setup.geometry;
    let table = |epoch| FileName::Table(mendlog_state::Epoch::table_name(epoch, geometry));
    let tables: Vec<_> = (0..EPOCHS as u32).map(table).collect();
    let disk = &cluster.world.machine(mendlog_base::ReplicaId(C)).disk;
    for &table in &tables {
        disk.write(table, 0, &[vec![0; BLOCK_SIZE].into()]).unwrap();
        disk.flush(table).unwrap();
    }
    let downloaded = |cluster: &Cluster| cluster.bucket(1).service().bytes_read[usize::from(C)];
    let before = downloaded(&cluster);

    cluster.start([C]).run_until("the tables are gone", |it| {
        !it.files(C).contains(&tables[EPOCHS - 1])
    });

    let blocks = (downloaded(&cluster) - before) as usize / BLOCK_SIZE;
    let epoch_blocks = geometry.epoch_segments() * geometry.segment_blocks;
    assert!(
        blocks < EPOCHS * epoch_blocks as usize / 2,
        "{blocks} blocks"
    );
}
