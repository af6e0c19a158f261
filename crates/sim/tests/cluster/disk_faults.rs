//! Disk faults: misdirected, lost and failed writes, flipped bits, and missing files. These are
//! fault cases 1 to 9 of `docs/design/protocol.md`.

use mendlog_base::ReplicaId;
use mendlog_replica::{Call, Event};
use mendlog_sim::{
    Cluster, Corruption, Fault, Files, Medium, Messages, Rng, Setup, is_superblock, millis,
    transfer,
};
use mendlog_store::{BLOCK_SIZE, FileName, Flaw, TableKind};

use crate::fixtures::*;

const LOG: FileName = FileName::LogFile(0);

fn found(cluster: &Cluster, flaw: Flaw) -> bool {
    cluster.has_event(|event| matches!(event, Event::Damaged(damage) if damage.flaw == flaw))
}

#[test]
fn case_1_a_block_that_lands_in_anothers_slot_is_repaired_in_both_places() {
    let mut cluster = six();
    let [x, misdirected] = [100, 200].map(|amount| cluster.commit(transfer(1, 2, amount)));
    cluster.assert_converges().tamper([F], |drive| {
        let bytes = drive.medium.intended((LOG, 2)).unwrap().clone();
        drive
            .medium
            .edit((LOG, 1), |victim| victim.copy_from_slice(&bytes));
        drive.medium.edit((LOG, 2), |unwritten| unwritten.fill(0));
    });

    let report = cluster.scrub(F);
    assert_eq!((report.damaged, report.repaired), (2, 2));
    assert!(found(&cluster, Flaw::Misplaced) && found(&cluster, Flaw::Absent));
    cluster
        .assert_repairs()
        .assert_holds(x)
        .assert_holds(misdirected);
}

#[test]
fn case_2_a_lost_overwrite_is_not_applied_after_a_restart() {
    let mut cluster = six();
    let y = cluster.write_uncommitted(A, [], transfer(1, 2, 7));
    let x = cluster.crash([A]).heal().commit(transfer(1, 2, 100));
    cluster
        .arm_fault([A], Fault::LostWrite, Files::Log)
        .start([A])
        .assert_converges()
        .settle();

    cluster.reboot([A]).assert_converges().assert_holds(x);
    assert!(found(&cluster, Flaw::Stale));
    assert_eq!(cluster.position_of(y.transfer.id), None);
}

#[test]
fn case_2_a_lost_overwrite_is_not_served_years_later() {
    let mut cluster = six_tiny();
    let y = cluster.write_uncommitted(A, [], transfer(1, 2, 7));
    let (location, _) = cluster.world.find_entry(ReplicaId(A), y.position).unwrap();
    let abandoned = cluster
        .world
        .drive(ReplicaId(A))
        .medium
        .intended(location)
        .unwrap()
        .clone();
    let x = cluster.crash([A]).heal().commit(transfer(1, 2, 100));
    cluster
        .start([A])
        .commit_blocks(20)
        .assert_converges()
        .settle();

    cluster.tamper([A], |drive| {
        drive
            .medium
            .edit(location, |bytes| bytes.copy_from_slice(&abandoned))
    });
    cluster.assert_holds(x);
    assert!(found(&cluster, Flaw::Stale));
}

#[test]
fn case_3_a_disk_whose_newest_writes_look_unwritten_is_old_and_not_short() {
    let mut cluster = six();
    let before = cluster.disk_image(C);
    let x = cluster
        .stop([E, F])
        .commit_and_crash(A, transfer(1, 2, 100));
    cluster.crash([B, C, D]).tamper([C], |drive| {
        drive.medium.roll_back(&before.medium, |_| true)
    });

    // C's disk has been rolled back, so C reports that it never had the payment x. The cluster must
    // not trust that report while D, which has x, is down.
    cluster
        .wipe([B])
        .start([B, C, E, F])
        .assert_refuses_writes();
    cluster.start([D]).assert_repairs().assert_holds(x);
}

#[test]
fn case_4_a_flipped_bit_in_any_header_body_or_padding_does_no_harm() {
    let (mut cluster, x) = six_with_history();
    for byte in [0, 20, 40, 64, 80, BLOCK_SIZE - 1] {
        cluster.crash([F]).tamper([F], |drive| {
            for file in drive.medium.list() {
                for index in drive.medium.written(file) {
                    drive.medium.edit((file, index), |bytes| bytes[byte] ^= 1);
                }
            }
        });
        assert!(!cluster.verify(F).damage.is_empty());
        cluster.start([F]).assert_holds(x).assert_repairs();
    }
}

#[test]
fn case_5_a_read_that_fails_once_is_made_again() {
    let mut cluster = Cluster::of(1);
    let x = cluster.commit(transfer(1, 2, 100));

    cluster
        .crash([0])
        .arm_fault([0], Fault::FailedRead, Files::Log)
        .arm_fault([0], Fault::FailedRead, Files::Superblock);
    cluster.start([0]).assert_holds(x);
    assert_eq!(cluster.world.coverage.injected(Fault::FailedRead), 2);
    assert_eq!(cluster.status(0).counters.found_damaged_blocks, 0);
}

#[test]
fn case_5_a_block_that_can_never_be_read_is_rewritten() {
    let (mut cluster, x) = six_with_history();

    cluster
        .damage_with([F], x.position, Corruption::Unreadable)
        .assert_holds(x)
        .settle()
        .assert_verifies(F);
    let counters = cluster.status(F).counters;
    assert_eq!(
        (counters.repaired_blocks, counters.repair_bytes),
        (1, BLOCK_SIZE as u64)
    );
}

#[test]
fn case_6_nothing_that_a_failed_flush_covered_is_acknowledged_until_it_is_written_again() {
    for files in [Files::Log, Files::Superblock] {
        let mut cluster = six();
        cluster.stop([E, F]);
        for round in 1..=6 {
            cluster.assert_converges().run_for(millis(100)).arm_fault(
                [D],
                Fault::FailedFlush,
                files,
            );
            let x = cluster.commit(transfer(1, 2, 100));
            assert_eq!(cluster.world.coverage.injected(Fault::FailedFlush), round);

            cluster.crash([D]).assert_verifies(D).start([D]);
            assert!(cluster.status(D).durable >= x.position);
        }
    }
}

/// A cluster in which every replica has a request in its cache alone.
fn after_failed_flushes(size: u8) -> (Cluster, mendlog_ledger::Request) {
    let mut cluster = Cluster::led_by(A, Setup::of(size));
    cluster.assert_converges().run_for(millis(100));
    let request = cluster.request(transfer(1, 2, 100));
    cluster
        .tamper(0..size, |drive| drive.medium.caches_failed_writes = true)
        .arm_fault(0..size, Fault::FailedFlush, Files::Log)
        .call(A, Call::Write(request.clone()));
    cluster.run_until("every flush has failed", |it| {
        it.world.coverage.injected(Fault::FailedFlush) == u64::from(size)
    });
    (cluster, request)
}

#[test]
fn case_6_reads_that_fail_during_a_start_leave_no_adopted_block_in_the_cache_alone() {
    for after in 0.. {
        let (mut cluster, request) = after_failed_flushes(1);
        let (fault, files) = (Fault::FailedRead, Files::Log);
        let burst = [after, 0].map(|after| mendlog_sim::ArmedFault {
            fault,
            after,
            files,
        });
        cluster
            .stop([A])
            .tamper([A], |drive| drive.armed_faults.extend(burst));
        let unused = std::mem::take(&mut cluster.start([A]).world.drive(ReplicaId(A)).armed_faults);
        assert!(
            cluster
                .assert_converges()
                .ask(A, Call::Write(request))
                .is_ok()
        );
        cluster.crash([A]).assert_verifies(A);
        if !unused.is_empty() {
            break;
        }
    }
}

#[test]
fn case_6_a_recovery_writes_again_what_the_replicas_failed_to_flush() {
    let (mut cluster, _) = after_failed_flushes(3);
    let sources = cluster.stop(0..3).recovery_sources(0..3).unwrap();
    let plan = Cluster::plan_in_place(&sources, None).unwrap();
    assert!(plan.kept.position > cluster.world.truth.commit_position());
    cluster.apply_recovery_from(&plan, &sources, A).unwrap();
    cluster.crash([A]).assert_verifies(A);
}

#[test]
fn case_6_a_new_process_writes_again_what_its_predecessor_failed_to_flush() {
    for size in [1, 3, 6] {
        let (mut cluster, request) = after_failed_flushes(size);
        cluster.stop(0..size).start(0..size).assert_converges();
        assert!(cluster.ask(A, Call::Write(request)).is_ok());
        cluster.crash(0..size);
        for replica in 0..size {
            cluster.assert_verifies(replica);
        }
        cluster.start(0..size).assert_converges();
        assert_eq!(cluster.balance(2), 100);
    }
}

#[test]
fn case_6_a_new_process_writes_again_a_repair_that_its_predecessor_failed_to_flush() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster
        .assert_converges()
        .run_for(millis(100))
        .stop([D])
        .damage_with([D], x.position, Corruption::FlipBit)
        .hold(Messages::of("blocks"))
        .start([D])
        .run_for(millis(100))
        .tamper([D], |drive| drive.medium.caches_failed_writes = true)
        .arm_fault([D], Fault::FailedFlush, Files::Log)
        .release(Messages::all())
        .run_until("the repair's flush has failed", |it| {
            it.world.coverage.injected(Fault::FailedFlush) == 1
        });

    cluster.stop([D]).start([D]).assert_converges();
    cluster.crash([D]).assert_verifies(D);
}

#[test]
fn a_scrub_does_not_end_on_a_repair_that_the_disk_has_dropped() {
    for (files, block) in [
        (Files::Log, (LOG, 1)),
        (Files::Superblock, (FileName::SpareSuperblock, 0)),
    ] {
        let (mut cluster, _) = six_with_history();
        cluster
            .run_for(mendlog_sim::seconds(5))
            .damage_block([D], block, Corruption::GarbleSector);
        cluster.arm_fault([D], Fault::LostWrite, files).scrub(D);
        assert_eq!(cluster.world.coverage.injected(Fault::LostWrite), 1);
        cluster.assert_verifies(D);
    }
}

#[test]
fn case_7_any_file_may_be_missing_cut_short_or_too_long() {
    let faults: [fn(&mut Medium, FileName); 3] = [
        |medium, file| medium.lose_file(file),
        |medium, file| medium.truncate(file, medium.length(file).saturating_sub(1000)),
        |medium, file| medium.lengthen(file, &mut Rng::new(0)),
    ];
    let (mut cluster, x) = six_with_history();
    for file in cluster.files(F) {
        for fault in faults {
            cluster
                .crash([F])
                .tamper([F], |drive| fault(&mut drive.medium, file));
            cluster.start([F]).assert_converges().scrub(F);
            cluster.assert_verifies(F);
        }
    }
    cluster.assert_repairs().assert_holds(x);
}

#[test]
fn case_7_one_bad_copy_of_the_superblock_is_renewed_running_or_not() {
    let mut cluster = six();
    for file in [FileName::Superblock, FileName::SpareSuperblock] {
        let blocks = cluster.world.drive(ReplicaId(F)).medium.written(file);
        for block in blocks {
            cluster
                .run_for(millis(100))
                .damage_block([F], (file, block), Corruption::Zero);
            let report = cluster.scrub(F);
            assert_eq!((report.damaged, report.repaired), (1, 1));

            cluster.assert_verifies(F).crash([F]).damage_block(
                [F],
                (file, block),
                Corruption::Unreadable,
            );
            cluster.start([F]).assert_converges().assert_verifies(F);
            assert_eq!(cluster.status(F).counters.repaired_blocks, 1);
        }
    }
}

#[test]
fn case_7_a_replica_with_no_superblock_left_counts_as_empty_and_rebuilds() {
    let (mut cluster, x) = six_with_history();
    cluster.crash([F]).may_be_empty([F]).tamper([F], |drive| {
        [FileName::Superblock, FileName::SpareSuperblock]
            .into_iter()
            .for_each(|file| drive.medium.lose_file(file));
    });

    cluster.start([F]).assert_repairs().assert_holds(x);
    assert!(
        cluster
            .replica_events(F)
            .any(|event| *event == Event::Empty)
    );
}

#[test]
fn case_7_a_superblock_that_is_older_than_the_other_files_is_only_an_old_disk() {
    let (mut cluster, _) = six_with_history();
    let before = cluster.disk_image(D);
    let x = cluster
        .stop([E, F])
        .commit_blocks(20)
        .commit(transfer(1, 2, 100));
    cluster.crash(ALL).tamper([D], |drive| {
        drive.medium.roll_back(&before.medium, is_superblock)
    });

    cluster.start([C, D, E, F]).assert_repairs().assert_holds(x);
}

#[test]
fn case_8_a_crash_in_the_middle_of_a_repair_never_turns_damage_into_a_gap() {
    for writes in 0..24 {
        let mut cluster = Cluster::led_by(
            A,
            Setup {
                seed: writes.into(),
                ..Setup::of(6)
            },
        );
        let x = cluster
            .stop([E, F])
            .commit_and_crash(A, transfer(1, 2, 100));
        cluster
            .crash([B, C, D])
            .damage([C], x.position)
            .start([A, B, D])
            .crash_after([C], writes)
            .start([C]);
        cluster.run_for(millis(800)).crash(ALL).start([C]);

        assert_eq!(
            cluster.status(C).durable,
            x.position,
            "C no longer reports x, after {writes} writes"
        );
        cluster.start([D, E, F]).assert_repairs().assert_holds(x);
    }
}

#[test]
fn case_8_a_torn_write_never_harms_its_acknowledged_neighbours() {
    let mut cluster = Cluster::of(1);
    for round in 0..60 {
        let x = cluster.commit(transfer(1, 2, 100));
        cluster
            .crash_after([0], round % 6)
            .submit(0, transfer(1, 2, 7));

        cluster
            .settle()
            .crash([0])
            .assert_verifies(0)
            .start([0])
            .assert_holds(x);
    }
    assert!(cluster.world.coverage.injected(Fault::TornWrite) > 0);
}

#[test]
fn case_9_damage_in_the_moment_of_a_view_change_is_repaired() {
    for moment in [
        "start-view-change",
        "do-view-change",
        "confirm-view-change",
        "confirm-view-change-ok",
        "heartbeat",
    ] {
        let mut cluster = six();
        let x = cluster
            .stop([E, F])
            .commit_and_crash(A, transfer(1, 2, 100));
        cluster
            .crash([B, C, D])
            .nominate(F)
            .tap(Messages::of(moment))
            .start([B, C, D, E, F]);

        cluster
            .run_until_held(Messages::of(moment))
            .damage([B, C], x.position);
        cluster
            .heal()
            .assert_serves()
            .assert_repairs()
            .assert_holds(x);
    }
}

#[test]
fn case_9_damage_on_the_peers_in_the_middle_of_a_catch_up_is_gone_around() {
    let (mut cluster, x) = six_with_history();
    cluster.begin_rebuild(F);

    // Leave each block intact on only one peer, and choose a different peer for each.
    cluster.damage(cluster.all_but([A, F]), x.position);
    for (spared, kind) in [B, C, D, E].into_iter().cycle().zip(KINDS) {
        let file = newest(&cluster, spared, kind);
        cluster.damage_block(
            cluster.all_but([spared, F]),
            (file, 0),
            Corruption::GarbleSector,
        );
    }
    cluster
        .assert_converges()
        .assert_verifies(F)
        .assert_repairs()
        .assert_holds(x);
}

const KINDS: [TableKind; 5] = [
    TableKind::Manifest,
    TableKind::Snapshot,
    TableKind::Run,
    TableKind::Keys,
    TableKind::SegmentIndex,
];

#[test]
fn the_same_holds_if_every_commit_is_recorded() {
    mendlog_sim::with_commit_records(&[
        case_3_a_disk_whose_newest_writes_look_unwritten_is_old_and_not_short,
        case_8_a_crash_in_the_middle_of_a_repair_never_turns_damage_into_a_gap,
        case_9_damage_in_the_moment_of_a_view_change_is_repaired,
    ]);
}
