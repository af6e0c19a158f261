//! Rule 17: a side record is as good a record of the commit point as a superblock is.

use mendlog_base::{Position, ReplicaId};
use mendlog_replica::{Call, Lane, RecordedLog};
use mendlog_sim::{Cluster, Corruption, Files, Messages, Outage, Paid, millis, seconds, transfer};
use mendlog_store::{FileName, superblock};

use crate::fixtures::*;

const SLOTS: [u64; 4] = [0, 1, 256, 257];

/// The commit point in a replica's superblock alone.
fn in_superblock(cluster: &mut Cluster, replica: u8) -> Position {
    let newest = superblock::read(&*cluster.world.machine(ReplicaId(replica)).disk).newest;
    let recorded = RecordedLog::from_contents(&newest.unwrap().contents);
    recorded.unwrap().commit.position
}

/// Lets every replica ack a payment before any is asked to record it, and cuts the power when it is
/// answered. B has then recorded it in a side record alone.
fn with_a_side_record() -> (Cluster, Paid) {
    let mut cluster = six();
    cluster.stop([E, F]).run_for(seconds(1));
    let request = cluster.request(transfer(1, 2, 100));
    cluster.hold(Messages::of("prepare-ok"));
    let token = cluster.call(A, Call::Write(request.clone()));
    cluster.run_for(millis(10));
    cluster.release(Messages::of("prepare-ok")).heal();
    assert!(cluster.response(token).is_ok());
    let x = Paid::of(&request, cluster.world.truth.commit_position());
    assert!(in_superblock(cluster.crash(ALL), B) < x.position);
    (cluster, x)
}

/// The commit point that a replica finds when it starts alone.
fn found_by(cluster: &mut Cluster, replica: u8) -> Position {
    cluster.start([replica]).settle().status(replica).commit
}

#[test]
fn rule_17_a_start_finds_a_side_record_although_any_one_slot_is_damaged() {
    for slot in SLOTS {
        for corruption in [Corruption::Zero, Corruption::Unreadable] {
            let (mut cluster, x) = with_a_side_record();
            cluster.damage_block([B], (FileName::SideRecords, slot), corruption);
            assert_eq!(found_by(&mut cluster, B), x.position);
        }
    }
}

#[test]
fn rule_17_a_side_record_outlasts_the_superblock_that_it_was_made_for() {
    let (mut cluster, x) = with_a_side_record();
    cluster.tamper([B], |drive| drive.medium.lose_file(FileName::Superblock));
    assert_eq!(found_by(&mut cluster, B), x.position);
}

/// The checkers fail this test if the first commit point is not on the disk.
#[test]
fn rule_17_a_start_does_not_count_what_was_only_acked_as_committed() {
    let mut cluster = six();
    cluster.lose(Messages::of("prepare-ok"));
    cluster.submit(A, transfer(1, 2, 100));
    let acked = cluster.run_for(millis(20)).status(B).durable;
    assert!(found_by(cluster.crash(ALL), B) < acked);
}

#[test]
fn rule_17_a_power_cut_in_one_side_record_leaves_the_one_before() {
    let mut cluster = six();
    let slots = |cluster: &Cluster| {
        let medium = cluster.disk_image(A).medium;
        SLOTS.map(|slot| medium.intended((FileName::SideRecords, slot)).cloned())
    };
    let mut written = Vec::new();
    // The slow disks make sure that A has acked each payment before it can record it.
    cluster.slow_disk([C, D, E, F], 4);
    for _ in 0..3 {
        let before = slots(cluster.settle());
        cluster.commit(transfer(1, 2, 1));
        let after = slots(cluster.settle());
        written.push([0, 1, 2, 3].map(|nth| before[nth] != after[nth]));
    }
    assert_eq!(written[1], written[0].map(|it| !it));
    assert_eq!(written[2], written[0]);
}

#[test]
fn a_recovery_counts_side_records() {
    let (mut cluster, x) = with_a_side_record();
    assert_eq!(cluster.recover(ALL).report().committed.position, x.position);
}

#[test]
fn a_side_record_is_not_added_to_an_older_disk() {
    let mut cluster = six();
    let old = cluster.run_for(seconds(1)).disk_image(B);
    let before = cluster.status(B).commit;
    cluster.commit_blocks(3).settle().crash(ALL);
    let newer = cluster.disk_image(B).medium;
    cluster.roll_back(B, &old).tamper([B], |drive| {
        (drive.medium).roll_back(&newer, |file| file == FileName::SideRecords)
    });
    assert_eq!(found_by(&mut cluster, B), before);
    cluster.start(ALL).assert_converges();
}

#[test]
fn side_records_that_are_destroyed_on_every_disk_stop_nothing() {
    let (mut cluster, x) = with_a_side_record();
    for slot in SLOTS {
        cluster.damage_block(ALL, (FileName::SideRecords, slot), Corruption::Unreadable);
    }
    cluster.start(ALL).assert_serves().assert_holds(x);
}

#[test]
fn rule_17_side_records_that_cannot_be_read_for_a_moment_do_not_lower_the_commit_point() {
    let (mut cluster, x) = with_a_side_record();
    let outage = Some(Outage::Reads {
        files: Files::SideRecords,
        failures: u32::MAX,
        succeeds_one_in: u64::MAX,
    });
    cluster.tamper([B], |drive| drive.outage = outage);
    cluster.start([B]).run_for(seconds(5));
    cluster.tamper([B], |drive| drive.outage = None);
    assert_eq!(cluster.run_for(seconds(1)).status(B).commit, x.position);
}

#[test]
fn rule_17_a_side_record_counts_beside_a_superblock_of_an_earlier_view() {
    let mut cluster = six();
    let acks = || Messages::of("prepare-ok");
    (cluster.run_for(seconds(1))).write_uncommitted(A, [B, C], transfer(1, 2, 100));
    let old = cluster.run_for(millis(20)).disk_image(C).medium;
    let position = cluster.status(C).durable;
    cluster.crash([A]).heal().lose(acks());
    // The next view has the payment recorded, but never learns that.
    for kind in ["commit-recorded", "record-with-ack"] {
        cluster.lose(Messages::of(kind));
    }
    cluster.nominate(B).run_until_leading(B);
    cluster.run_for(millis(20)).clear_rules_for("prepare-ok");
    cluster.run_for(millis(100)).crash(ALL);
    assert!(cluster.world.truth.commit_position() < position);

    cluster.tamper([C], |it| {
        it.medium.roll_back(&old, mendlog_sim::is_superblock)
    });
    assert_eq!(found_by(&mut cluster, C), position);
}

#[test]
fn a_start_waits_for_side_records_that_cannot_be_opened() {
    let (mut cluster, x) = with_a_side_record();
    let outage = Some(Outage::Open(Files::SideRecords));
    cluster.tamper([B], |drive| drive.outage = outage);
    let trouble = cluster.start([B]).run_for(seconds(20)).status(B).trouble;
    assert!(trouble.contains("commit-records"), "{trouble}");
    cluster.tamper([B], |drive| drive.outage = None);
    assert_eq!(cluster.run_for(seconds(1)).status(B).commit, x.position);
}

#[test]
fn commits_are_recorded_in_the_superblock_while_side_records_fail() {
    let mut cluster = six();
    let outage = Some(Outage::Open(Files::SideRecords));
    cluster.stop([E, F]).run_for(seconds(1));
    cluster.tamper(ALL, |drive| drive.outage = outage);
    for _ in 0..10 {
        let token = cluster.submit(A, transfer(1, 2, 1));
        assert!(cluster.run_for(millis(15)).is_answered(token));
        assert_eq!(in_superblock(&mut cluster, B), cluster.status(A).commit);
    }
}

#[test]
fn a_commit_is_recorded_while_every_log_is_being_written() {
    let mut cluster = six();
    cluster.run_for(seconds(1)).hold(Messages::of("prepare-ok"));
    let x = cluster.submit(A, transfer(1, 2, 100));
    cluster.run_for(millis(10)).stall(ALL, Lane::Log);
    let y = cluster.submit(A, transfer(1, 2, 7));
    cluster.run_for(millis(10));
    cluster.release(Messages::of("prepare-ok"));
    assert!(cluster.run_for(millis(10)).is_answered(x) && !cluster.is_answered(y));
}
