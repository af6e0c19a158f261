//! Keeping the superblock intact, and recovering the head of the log when it is not.

use mendlog_base::ReplicaId;
use mendlog_replica::{Event, Lane};
use mendlog_sim::{
    ArmedFault, Cluster, Corruption, Fault, Files, Setup, is_superblock, millis, seconds,
    start_after_disaster, transfer,
};
use mendlog_store::FileName;
use mendlog_store::superblock::{self, Change};

use crate::fixtures::*;

#[test]
fn a_failed_flush_while_a_superblock_is_rebuilt_does_not_stop_the_start() {
    let mut cluster = Cluster::of(6);
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster
        .assert_converges()
        .stop([0])
        .tamper([0], |drive| drive.medium.lose_file(FileName::Superblock));

    cluster
        .arm_fault([0], Fault::FailedFlush, Files::Log)
        .start([0])
        .assert_converges()
        .assert_holds(paid);
    assert_eq!(cluster.world.coverage.injected(Fault::FailedFlush), 1);
}

#[test]
fn a_disk_that_has_lost_its_newest_superblock_and_its_log_is_not_taken_for_one_with_a_shorter_log()
{
    let mut cluster = Cluster::led_by(0, Setup::of(6));
    let image = cluster.run_for(millis(200)).disk_image(0);
    let paid = cluster
        .crash([4, 5])
        .commit_and_crash(0, transfer(1, 2, 100));
    cluster.crash(0..4).roll_back(0, &image).may_be_empty([1]);
    let newest = superblock::read(&*cluster.world.machines[1].disk)
        .newest
        .unwrap()
        .sequence
        % 2;
    for copy in [newest, newest + 256] {
        cluster.damage_block([1], (FileName::Superblock, copy), Corruption::Zero);
    }

    cluster.tamper([1], |drive| drive.medium.lose_file(FileName::LogFile(0)));
    cluster
        .start([0, 1, 4, 5])
        .assert_refuses_writes()
        .start([2])
        .assert_holds(paid);
}

#[test]
fn a_copy_of_the_superblock_that_missed_a_write_is_rewritten() {
    let mut cluster = six();
    let copy = (FileName::SpareSuperblock, 256);
    let old = cluster
        .disk_image(F)
        .medium
        .intended(copy)
        .cloned()
        .unwrap();
    cluster.stop([A]).assert_converges().run_for(seconds(1));

    cluster
        .tamper([F], |drive| {
            drive.medium.edit(copy, |bytes| bytes.copy_from_slice(&old))
        })
        .scrub(F);
    assert!(
        cluster
            .world
            .drive(ReplicaId(F))
            .medium
            .superblock_is_whole()
    );
}

#[test]
fn a_spare_superblock_whose_copies_both_missed_a_write_is_rewritten() {
    let mut cluster = six();
    let before = cluster.disk_image(F);
    cluster
        .stop([A])
        .commit_blocks(2)
        .assert_converges()
        .run_for(seconds(1));

    cluster
        .tamper([F], |drive| {
            drive
                .medium
                .roll_back(&before.medium, |file| file == FileName::SpareSuperblock)
        })
        .scrub(F);
    assert!(
        cluster
            .world
            .drive(ReplicaId(F))
            .medium
            .superblock_is_whole()
    );
}

#[test]
fn a_head_is_recovered_past_damage_when_every_superblock_file_is_gone() {
    let mut cluster = Cluster::of(6);
    let paid: Vec<_> = (0..7)
        .map(|_| cluster.commit(transfer(1, 2, 100)))
        .collect();
    let all = cluster.assert_converges().all();
    cluster.crash(all.clone()).tamper(all.clone(), |drive| {
        drive.medium.lose_file(FileName::Superblock)
    });
    for replica in all.clone() {
        cluster.damage([replica], paid[usize::from(replica)].position);
    }

    cluster
        .may_be_empty(all.clone())
        .start(all)
        .assert_repairs()
        .assert_holds(paid[6]);
    assert!(!cluster.has_event(|event| *event == Event::Empty));
}

#[test]
fn a_replica_unsure_of_its_head_counts_only_beside_a_log_as_long_as_it_may_have_held() {
    let mut cluster = Cluster::of(6);
    let paid = cluster.stop([4, 5]).commit(transfer(1, 2, 100));
    cluster
        .crash([0, 1, 2, 3])
        .damage([1, 2, 3], paid.position)
        .may_be_empty([1, 2, 3]);
    cluster.tamper([1, 2, 3], |drive| {
        drive.medium.lose_file(FileName::Superblock)
    });

    cluster.start([1, 2, 3, 4, 5]).assert_refuses_writes();
    cluster
        .crash([1, 2, 3])
        .start([1, 2, 3])
        .assert_refuses_writes();
    cluster.start([0]).assert_repairs().assert_holds(paid);
}

#[test]
fn the_superblock_is_left_alone_while_it_is_sound_and_renewed_when_its_writes_were_lost() {
    let mut cluster = six();
    let disk = cluster.world.machine(ReplicaId(F)).disk.clone();
    let sequence = || superblock::read(&*disk).newest.map(|copy| copy.sequence);
    let before = cluster.disk_image(F);
    cluster.commit_blocks(3).run_for(millis(200));
    let at_rest = sequence();
    cluster.run_for(seconds(6));
    assert_eq!(sequence(), at_rest);

    cluster
        .tamper([F], |drive| {
            drive.medium.roll_back(&before.medium, is_superblock)
        })
        .run_for(seconds(5));
    assert!(sequence() > at_rest && disk.drive().medium.superblock_is_whole());
}

#[test]
fn a_damaged_superblock_counts_as_damage_until_it_has_been_rewritten() {
    let mut cluster = six();
    cluster
        .crash([F])
        .damage_block([F], (FileName::SpareSuperblock, 0), Corruption::Zero)
        .stall([F], Lane::Superblock);

    assert_eq!(damage_counts(cluster.start([F]).settle(), F), [1, 1, 0]);
    assert_eq!(
        damage_counts(cluster.unstall([F], Lane::Superblock).settle(), F),
        [0, 1, 1]
    );
}

/// Bug A176. The writes land at random, so this tries until they have destroyed a pair of slots.
#[test]
fn a_disk_may_start_empty_after_misdirected_writes_that_were_armed_before_its_rollback() {
    let mut cluster = six();
    let paid = cluster.commit(transfer(1, 2, 100));
    let image = cluster.assert_converges().settle().disk_image(F);
    // The first two writes are the spare pair's, and the next two are a main pair's.
    let misdirected = [2, 0].map(|after| ArmedFault {
        fault: Fault::MisdirectedSuperblockWrites,
        after,
        files: Files::Superblock,
    });
    let has_started_empty = (0..40).any(|_| {
        cluster
            .crash([F])
            .may_be_empty([F])
            .tamper([F], |drive| drive.armed_faults = misdirected.to_vec())
            .roll_back(F, &image)
            .start([F])
            .run_for(millis(20))
            .crash([F])
            .tamper([F], |drive| drive.medium.lose_file(FileName::LogFile(0)))
            .start([F])
            .run_for(millis(1));
        cluster.replica_events(F).any(|it| *it == Event::Empty)
    });
    assert!(has_started_empty);
    cluster.assert_converges().assert_holds(paid);
}

#[test]
fn a_rollback_makes_a_disk_answer_for_its_image_unless_a_fault_awaits_its_superblock() {
    let mut cluster = six();
    let image = cluster.disk_image(F);
    let may_be_empty = |cluster: &mut Cluster| {
        let cluster = cluster.roll_back(F, &image);
        cluster.world.machine(ReplicaId(F)).condition.empty
    };
    assert!(!may_be_empty(cluster.crash([F]).may_be_empty([F])));
    cluster.arm_fault([F], Fault::LostWrite, Files::Any);
    assert!(!may_be_empty(cluster.may_be_empty([F])));
    cluster.arm_fault([F], Fault::LostWrite, Files::Superblock);
    assert!(!may_be_empty(cluster.may_be_empty([F])));
    cluster.arm_fault([F], Fault::MisdirectedSuperblockWrites, Files::Superblock);
    assert!(!may_be_empty(&mut cluster));
    assert!(may_be_empty(cluster.may_be_empty([F])));
}

/// Stops F and gives its disk up to three faults, one for each bit of `faults`: a power cut that
/// lets only the next superblock's stamp land, damage to one of that superblock's slots, and the
/// loss of the log.
fn hide_a_superblock(cluster: &mut Cluster, faults: u8) {
    let [has_stamp, has_bad_slot, has_lost_log] = [1, 2, 4].map(|bit| faults & bit != 0);
    let image = cluster.assert_converges().settle().crash([F]).disk_image(F);
    let disk = cluster.world.machines[usize::from(F)].disk.clone();
    let newest = superblock::read(&*disk).newest.unwrap();
    let next = newest.sequence + 1;
    if has_stamp {
        superblock::write(&*disk, next, &newest.contents, Change::AppendOnly).unwrap();
        let medium = &mut disk.drive().medium;
        medium.roll_back(&image.medium, |file| file == FileName::Superblock);
    }
    if has_bad_slot {
        cluster.damage_block([F], (FileName::Superblock, next % 2), Corruption::Zero);
    }
    if has_lost_log {
        disk.drive().medium.lose_file(FileName::LogFile(0));
    }
}

/// Bug A177.
#[test]
fn a_newer_stamp_a_bad_slot_and_a_lost_log_make_a_disk_empty_only_together() {
    for faults in 0..8 {
        let mut cluster = six();
        let paid = cluster.commit(transfer(1, 2, 100));
        hide_a_superblock(&mut cluster, faults);
        cluster.world.count_a_hidden_superblock(ReplicaId(F));
        let may_be_empty = cluster.world.machine(ReplicaId(F)).condition.empty;
        cluster.start([F]).assert_converges().assert_holds(paid);
        let was_empty = cluster.replica_events(F).any(|it| *it == Event::Empty);
        assert_eq!([may_be_empty, was_empty], [faults == 7; 2]);
    }
}

#[test]
fn a_start_after_a_disaster_keeps_count_of_a_hidden_superblock() {
    let mut cluster = six();
    let paid = cluster.commit(transfer(1, 2, 100));
    hide_a_superblock(&mut cluster, 7);

    start_after_disaster(cluster.crash(ALL));

    cluster.assert_converges().assert_holds(paid);
    assert!(cluster.replica_events(F).any(|it| *it == Event::Empty));
}

/// Starts only four replicas, one of which has these faults, and returns any trouble that lasts.
fn start_four_with(faults: u8) -> (Cluster, String) {
    let mut cluster = six();
    cluster.commit(transfer(1, 2, 100));
    hide_a_superblock(&mut cluster, faults);
    cluster.crash([A, B, C, D, E]);
    cluster.world.count_a_hidden_superblock(ReplicaId(F));
    cluster.start([A, B, C, F]).run_for(seconds(15));
    let trouble = cluster.status(A).trouble;
    (cluster, trouble)
}

#[test]
fn four_serve_beside_any_two_of_a_newer_stamp_a_bad_slot_and_a_lost_log() {
    for faults in [3, 5, 6] {
        let (mut cluster, trouble) = start_four_with(faults);
        assert_eq!(trouble, "");
        cluster.assert_served_by([A, B, C, F]);
    }
}

#[test]
fn a_fifth_replica_ends_the_wait_for_a_disk_whose_bad_slot_may_hide_a_superblock() {
    let (mut cluster, trouble) = start_four_with(7);
    assert!(trouble.contains("{5} count as empty"), "{trouble}");
    assert!(trouble.contains("start the others"), "{trouble}");
    cluster.start([D]).assert_served_by([A, B, C, D, F]);
}

#[test]
#[should_panic(expected = "the cluster is still down")]
fn known_bug_a177_four_serve_beside_a_newer_stamp_a_bad_slot_and_a_lost_log() {
    let (_, trouble) = start_four_with(7);
    assert!(trouble.is_empty(), "the cluster is still down: {trouble}");
}

#[test]
fn the_same_holds_if_every_commit_is_recorded() {
    mendlog_sim::with_commit_records(&[
        a_disk_that_has_lost_its_newest_superblock_and_its_log_is_not_taken_for_one_with_a_shorter_log,
    ]);
}
