//! Startup on a disk that is in trouble: it cannot be read, a power cut has destroyed the writes in
//! flight, files are missing, or the superblock has sectors from another disk. See
//! `docs/design/start-up.md#reading-the-disk`.

use mendlog_base::ReplicaId;
use mendlog_ledger::Operation;
use mendlog_replica::{Call, Config, Event, Lane, Now, OpenError, Replica, StopReason};
use mendlog_sim::{
    BlockLocation, Cluster, Corruption, Fault, Files, Medium, Messages, Outage, SECTOR_SIZE, Setup,
    is_superblock, millis, seconds, transfer,
};
use mendlog_store::{BLOCK_SIZE, FileName, superblock};

use crate::fixtures::*;
use crate::offline_tools::interrupt_repair;

/// The six blocks that hold copies of the superblock: two for even sequence numbers, two for odd
/// ones, and two in the spare file.
pub const SLOTS: [BlockLocation; 6] = [
    (FileName::Superblock, 0),
    (FileName::Superblock, 256),
    (FileName::Superblock, 1),
    (FileName::Superblock, 257),
    (FileName::SpareSuperblock, 0),
    (FileName::SpareSuperblock, 256),
];

fn failing_reads(files: Files) -> Option<Outage> {
    Some(Outage::Reads {
        files,
        failures: u32::MAX,
        succeeds_one_in: u64::MAX,
    })
}

/// The intended contents of every block that a replica has written.
pub fn contents(cluster: &Cluster, replica: u8) -> Vec<(BlockLocation, Vec<u8>)> {
    let medium = cluster.disk_image(replica).medium;
    let locations = |file| {
        medium
            .written(file)
            .into_iter()
            .map(move |index| (file, index))
    };
    let locations = medium.list().into_iter().flat_map(locations);
    locations
        .map(|location| (location, medium.intended(location).unwrap().to_vec()))
        .collect()
}

/// Removes the file that names the directory's ID, which earlier releases do not write.
pub fn unmark(medium: &mut Medium) {
    for file in medium.list() {
        if let FileName::Directory(_) = file {
            medium.lose_file(file);
        }
    }
}

/// The two slots to which a replica will write its next superblock.
pub fn next_copies(cluster: &Cluster, replica: u8) -> [BlockLocation; 2] {
    let newest = superblock::read(&*cluster.world.machines[usize::from(replica)].disk)
        .newest
        .unwrap();
    [0, 256].map(|copy| (FileName::Superblock, copy + (newest.sequence + 1) % 2))
}

#[test]
fn a_moment_of_failed_reads_at_a_cold_start_is_not_for_ever() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.assert_converges().crash(ALL);
    for _ in 0..12 {
        cluster.arm_fault([A, B, C], Fault::FailedRead, Files::Superblock);
    }

    cluster.start(ALL).run_for(seconds(5));
    assert!(ALL.iter().all(|&replica| {
        cluster
            .world
            .drive(ReplicaId(replica))
            .armed_faults
            .is_empty()
    }));
    cluster.reboot(ALL).assert_serves().assert_holds(x);
}

#[test]
fn replicas_that_cannot_get_at_their_files_change_nothing_however_long_that_lasts() {
    for outage in [
        failing_reads(Files::Any),
        Some(Outage::Open(Files::Superblock)),
        Some(Outage::List),
    ] {
        let mut cluster = six();
        let x = cluster.commit(transfer(1, 2, 100));
        let before = contents(cluster.assert_converges().crash(ALL), A);

        cluster
            .outage([A, B, C], outage)
            .start(ALL)
            .run_for(seconds(30));
        assert!(
            cluster
                .status(A)
                .trouble
                .contains("waiting to read its own disk"),
            "{outage:?}"
        );
        assert!(contents(&cluster, A) == before, "{outage:?}");

        cluster
            .outage([A, B, C], None)
            .assert_converges()
            .assert_holds(x);
    }
}

#[test]
fn a_file_that_cannot_be_opened_is_not_given_up_even_though_the_peers_could_do_without_it() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster
        .assert_converges()
        .crash([F])
        .tamper([F], |drive| drive.medium.lose_file(FileName::Superblock));

    cluster
        .outage([F], Some(Outage::Open(Files::Log)))
        .start([F])
        .run_for(seconds(30));
    assert!(
        cluster
            .status(F)
            .trouble
            .contains("cannot open log-00000000")
    );
    cluster.outage([F], None).assert_repairs().assert_holds(x);
}

#[test]
fn a_few_seconds_of_failed_reads_do_not_cost_a_replica_its_superblock_while_its_peers_serve() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));

    cluster
        .crash([F])
        .outage([F], failing_reads(Files::Superblock))
        .start([F])
        .run_for(seconds(8));
    cluster.outage([F], None).assert_converges().assert_holds(x);
}

#[test]
fn a_superblock_that_is_unreadable_for_good_is_rewritten_once_the_peers_can_do_without_it() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.assert_converges().crash(ALL);
    for slot in SLOTS {
        cluster.damage_block([F], slot, Corruption::Unreadable);
    }
    let before = contents(&cluster, F);

    // This is longer than F's timeout, which includes a turn each for A and B.
    cluster.start([C, D, E, F]).run_for(seconds(40));
    assert!(
        contents(&cluster, F) == before,
        "three suspects cannot do without it"
    );

    cluster
        .may_be_empty([F])
        .start([B])
        .assert_repairs()
        .assert_holds(x);
}

/// D restarts just after the first replica has given up its superblock.
#[test]
fn three_replicas_do_not_give_up_their_superblocks_together() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.assert_converges().crash([A, B, C]);
    cluster.may_be_empty([A, B, C]);
    let failing = failing_reads(Files::Superblock);
    cluster.outage([A, B, C], failing).start([A, B, C]);
    cluster.run_for(millis(9900)).stall([D], Lane::Superblock);
    cluster.run_for(seconds(2)).crash([D]);
    assert!(cluster.has_event(|event| *event == Event::Empty));

    cluster.unstall([D], Lane::Superblock).start([D]);
    cluster.run_for(seconds(20)).outage([A, B, C], None);
    cluster.assert_converges().assert_holds(x);
}

#[test]
fn superblocks_that_become_readable_again_do_not_outrank_a_later_promise() {
    let mut cluster = six();
    cluster.commit_blocks(10).assert_converges().crash([F]);
    let hidden = cluster.disk_image(F).medium;
    SLOTS[..4]
        .iter()
        .for_each(|&slot| _ = cluster.damage_block([F], slot, Corruption::Unreadable));
    cluster.stop([A]).start([F]).assert_converges();
    let view = cluster.status(F).view;

    // Bring back one sector of the old superblock, as if that sector had never been overwritten. F
    // must still start in the newer view.
    cluster.crash(ALL).tamper([F], |drive| {
        copy_sectors(&hidden, &mut drive.medium, SLOTS[0], 1)
    });
    assert_eq!(cluster.start([F]).status(F).view, view);
}

#[test]
fn a_power_cut_that_destroys_the_blocks_in_flight_does_not_stall_the_cluster() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster
        .assert_converges()
        .stall(ALL, Lane::Superblock)
        .submit(A, transfer(1, 2, 7));
    cluster.settle().crash(ALL).unstall(ALL, Lane::Superblock);
    for replica in [A, B, C] {
        for copy in next_copies(&cluster, replica) {
            cluster.damage_block([replica], copy, Corruption::Unreadable);
        }
        cluster.damage_with([replica], x.position + 1, Corruption::Unreadable);
    }

    cluster
        .may_be_empty([A, B, C])
        .start(ALL)
        .assert_serves()
        .assert_holds(x);
}

/// This test needs no assertion about the replicas' superblocks. The checkers fail it if any
/// replica starts without a usable one.
#[test]
fn power_cuts_that_destroy_every_write_in_flight_on_every_disk_cost_nothing() {
    let mut destroyed = 0;
    for seed in 0..24 {
        let mut cluster = Cluster::led_by(
            A,
            Setup {
                seed,
                ..Setup::of(6)
            },
        );
        let x = cluster
            .tamper(ALL, |drive| drive.medium.destroys_writes = true)
            .commit(transfer(1, 2, 100));
        for _ in 0..12 {
            cluster.submit(A, transfer(1, 2, 7));
            cluster.run_for(cluster.world.setup.disk_latency * 3);
            if seed % 2 == 0 {
                cluster.crash_after(ALL, seed as u32 / 2);
            }
        }
        cluster.crash(ALL);
        // Cut the power again during the restarts, and during the view changes that follow them.
        for calls in (0..4).map(|round| (seed as u32 * 3 + round * 7) % 30) {
            cluster
                .crash_after(ALL, calls)
                .start(ALL)
                .run_for(seconds(1))
                .crash(ALL);
        }

        cluster.start(ALL).assert_serves().assert_holds(x);
        destroyed += cluster.world.coverage.injected(Fault::DestroyedWrite);
    }
    assert!(destroyed > 100, "only {destroyed} writes were destroyed");
}

/// A destroyed superblock together with a damaged log can make a replica lose its state, so random
/// runs combine these faults on only a few disks at once. This test combines them on more disks
/// than the guarantees tolerate. The cluster may then stop serving, but it must lose nothing.
#[test]
fn a_destroyed_superblock_beside_a_damaged_log_on_most_disks_loses_nothing() {
    let mut destroyed_superblocks = 0;
    for seed in 0..48 {
        let mut cluster = Cluster::led_by(
            A,
            Setup {
                seed,
                ..Setup::of(6)
            },
        );
        // Only A to D get the payment. It will be damaged on three of them.
        cluster
            .lose(Messages::of("prepare").to([E, F]))
            .lose(Messages::of("pulled"));
        cluster.tamper(ALL, |drive| drive.medium.destroys_writes = true);
        let x = cluster.commit(transfer(1, 2, 100));
        cluster
            .crash_after(ALL, seed as u32 % 6)
            .submit(A, transfer(1, 2, 7));
        cluster
            .run_for(millis(50))
            .crash(ALL)
            .damage([A, B, C], x.position);
        let is_destroyed = |&replica: &u8| {
            !cluster
                .world
                .drive(ReplicaId(replica))
                .medium
                .superblock_is_whole()
        };
        destroyed_superblocks += [A, B, C].into_iter().filter(is_destroyed).count();

        cluster
            .may_be_empty(ALL)
            .heal()
            .start([A, B, C, E, F])
            .assert_refuses_writes();
        if cluster.start([D]).run_for(seconds(5)).leader().is_some() {
            cluster.assert_holds(x);
        }
    }
    assert!(
        destroyed_superblocks >= 10,
        "only {destroyed_superblocks} superblocks were destroyed"
    );
}

#[test]
fn the_log_is_not_written_while_the_superblock_is_in_flight() {
    let mut cluster = six();
    let x = cluster
        .stall([F], Lane::Superblock)
        .commit(transfer(1, 2, 100));
    let y = cluster.settle().commit(transfer(1, 2, 100));

    assert!(
        cluster
            .settle()
            .world
            .find_entry(ReplicaId(F), y.position)
            .is_none()
    );
    cluster
        .unstall([F], Lane::Superblock)
        .assert_converges()
        .assert_holds(x)
        .assert_holds(y);
}

#[test]
fn a_stray_sector_beside_unreadable_ones_delays_a_start_and_does_not_stop_it() {
    let mut cluster = six();
    let peers = cluster.disk_image(A).medium;
    cluster.crash([F]).tamper([F], |drive| {
        copy_sectors(&peers, &mut drive.medium, SLOTS[0], 8)
    });
    for slot in [SLOTS[2], SLOTS[4]] {
        cluster.damage_block([F], slot, Corruption::Unreadable);
    }

    cluster.start([F]).assert_repairs();
}

#[test]
fn a_replica_with_a_slow_disk_gives_up_on_bad_sectors_in_time() {
    let mut cluster = Cluster::led_by(
        A,
        Setup {
            disk_latency: millis(2),
            ..Setup::of(6)
        },
    );
    let x = cluster.commit(transfer(1, 2, 100));
    cluster
        .assert_converges()
        .crash([F])
        .may_be_empty([F])
        .damage_with([F], x.position, Corruption::Unreadable);
    SLOTS[..4]
        .iter()
        .for_each(|&slot| _ = cluster.damage_block([F], slot, Corruption::Unreadable));

    cluster.start([F]).assert_repairs().assert_holds(x);
}

/// Six replicas, of which F is down and cannot read any slot of its superblock.
fn six_with_unreadable_slots() -> Cluster {
    let mut cluster = six();
    cluster.assert_converges().crash([F]);
    for slot in SLOTS {
        cluster.damage_block([F], slot, Corruption::Unreadable);
    }
    cluster
}

#[test]
fn slow_attempts_to_read_bad_sectors_count_in_full() {
    let mut cluster = six_with_unreadable_slots();
    cluster.may_be_empty([F]).slow_disk([F], 100).start([F]);
    cluster.run_for(seconds(21));
    let has_started = cluster.replica_events(F).any(|it| *it == Event::Empty);
    assert!(has_started, "F still waits");
    cluster.slow_disk([F], 1).assert_repairs();
}

#[test]
fn one_long_pause_does_not_make_a_replica_give_up_on_its_sectors() {
    let mut cluster = six_with_unreadable_slots();
    let before = contents(&cluster, F);
    cluster.start([F]).pause([F]).run_for(seconds(20));
    cluster.resume([F]).run_for(seconds(8));
    assert!(contents(&cluster, F) == before);
}

#[test]
fn what_one_power_cut_left_beyond_the_head_does_not_make_a_replica_unsure_after_the_next() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster
        .assert_converges()
        .write_uncommitted(A, [F], transfer(1, 2, 7));
    let debris = (
        FileName::LogFile(0),
        cluster.world.truth.committed().len() as u64 + 20,
    );
    cluster.crash([F]).heal().tamper([F], |drive| {
        (0..30).for_each(|_| {
            drive
                .medium
                .lengthen(debris.0, &mut mendlog_sim::Rng::new(1))
        })
    });
    let y = cluster
        .start([F])
        .assert_converges()
        .commit(transfer(1, 2, 100));
    cluster.assert_converges().run_for(millis(200)).crash([F]);

    // Destroy the pair of slots that was written last, as a power cut during that write could.
    let newest = next_copies(&cluster, F).map(|(file, index)| (file, index ^ 1));
    for copy in newest {
        cluster.damage_block([F], copy, Corruption::Zero);
    }
    cluster
        .start([F])
        .assert_converges()
        .assert_holds(x)
        .assert_holds(y);
}

#[test]
fn a_block_that_reads_back_whole_is_not_written_over_by_its_repair() {
    for seed in 0..8 {
        let mut cluster = Cluster::with(Setup {
            seed,
            ..Setup::of(1)
        });
        let x = cluster.commit(transfer(1, 2, 100));
        cluster
            .run_for(millis(200))
            .crash([0])
            .tamper([0], |drive| drive.medium.destroys_writes = true);
        cluster
            .outage([0], failing_reads(Files::Log))
            .start([0])
            .run_for(seconds(12));

        // Cut the power at the first flush after reads work again.
        cluster
            .outage([0], None)
            .crash_after([0], 1)
            .run_for(seconds(2))
            .crash([0]);
        cluster.start([0]).assert_serves().assert_holds(x);
    }
}

#[test]
fn a_power_cut_in_the_repair_of_a_spliced_block_does_not_take_the_last_copies_of_its_entries() {
    let mut destroyed = 0;
    for calls in 0..12 {
        let mut cluster = Cluster::with(Setup {
            seed: calls.into(),
            ..Setup::of(3)
        });
        let first = cluster
            .commit_all([1, 2].map(|amount| Operation::Transfer(transfer(1, 2, amount))))
            .first;
        cluster
            .commit_blocks(2)
            .assert_converges()
            .run_for(millis(200));
        cluster.damage([A], first).damage([B, C], first + 1);

        // A has the only intact copy of the block's second entry. Cut A's power while it repairs
        // the block, before its peers can fetch the repaired block.
        cluster
            .tamper([A], |drive| drive.medium.destroys_writes = true)
            .crash_after([A], calls % 4);
        cluster
            .lose(Messages::of("blocks").from([A]))
            .call(A, Call::Scrub);
        cluster.run_for(millis(300)).crash([A, B, C]).heal();

        cluster.start([A, B, C]).assert_repairs();
        destroyed += cluster.world.coverage.injected(Fault::DestroyedWrite);
    }
    assert!(destroyed > 0);
}

/// Commits a payment on A to D, in a log of several files. All replicas are left down, and C and D
/// have lost their main superblock file.
fn with_two_superblocks_lost() -> (Cluster, mendlog_sim::Paid) {
    let mut setup = Setup::of(6);
    setup.geometry.log_file_blocks = 600;
    let mut cluster = Cluster::led_by(A, setup);
    cluster.stop([E, F]);
    // Checkpoints are taken at about 2,300 and 4,400 blocks, and each updates the spare superblock.
    // Stopping at 3,700 blocks leaves the spare superblock's head in log file 3, well before the
    // end of the log.
    while cluster.world.truth.committed().len() < 3700 {
        cluster.commit_all(vec![Operation::Transfer(transfer(3, 4, 1)); 10_000]);
    }
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.settle().crash([A, B, C, D]).may_be_empty([C, D]);
    cluster.tamper([C, D], |drive| drive.medium.lose_file(FileName::Superblock));
    (cluster, x)
}

#[test]
fn a_missing_log_file_in_the_middle_does_not_end_the_scan_for_a_lost_head() {
    let (mut cluster, x) = with_two_superblocks_lost();
    cluster.tamper([C, D], |drive| drive.medium.lose_file(FileName::LogFile(5)));

    cluster
        .start([C, D, E, F])
        .run_for(seconds(5))
        .assert_refuses_writes();
    assert_eq!(cluster.status(C).durable, x.position);
    cluster.start([A, B]).assert_converges().assert_holds(x);
}

/// Asserts that the other four replicas write nothing, and that `x` is there once A and B start.
fn assert_waits_for_a_and_b(cluster: &mut Cluster, x: mendlog_sim::Paid) {
    cluster
        .start([C, D, E, F])
        .run_for(seconds(5))
        .assert_refuses_writes();
    cluster.start([A, B]).assert_converges().assert_holds(x);
}

#[test]
fn a_lost_head_is_found_beyond_a_missing_file_that_follows_the_spare_superblocks_head() {
    let mut setup = Setup::of(6);
    setup.geometry.log_file_blocks = 4;
    let mut cluster = Cluster::led_by(A, setup);
    // So short a log has no checkpoint, which would update the spare superblock.
    let middle = cluster
        .stop([E, F])
        .commit_blocks(12)
        .commit(transfer(3, 4, 1));
    let x = cluster.commit_blocks(12).commit(transfer(1, 2, 100));
    let ((missing, _), _) = cluster
        .world
        .find_entry(ReplicaId(C), middle.position)
        .unwrap();
    cluster.settle().crash([A, B, C, D]).may_be_empty([C, D]);
    cluster.tamper([C, D], |drive| {
        drive.medium.lose_file(FileName::Superblock);
        drive.medium.lose_file(missing);
    });

    cluster
        .start([C, D, E, F])
        .run_for(seconds(5))
        .assert_refuses_writes();
    assert_eq!(cluster.status(C).durable, x.position);
    cluster.start([A, B]).assert_converges().assert_holds(x);
}

#[test]
fn a_log_that_has_lost_its_last_file_is_not_taken_for_a_shorter_one() {
    let mut setup = Setup::of(6);
    setup.geometry.log_file_blocks = 4;
    let mut cluster = Cluster::led_by(A, setup);
    let x = cluster
        .stop([E, F])
        .commit_blocks(12)
        .commit(transfer(1, 2, 100));
    let last = cluster
        .world
        .find_entry(ReplicaId(C), x.position)
        .unwrap()
        .0
        .0;
    cluster
        .settle()
        .crash([A, B, C, D])
        .may_be_empty([C, D])
        .tamper([C, D], |drive| {
            drive.medium.lose_file(FileName::Superblock);
            drive.medium.lose_file(last);
        });

    assert_waits_for_a_and_b(&mut cluster, x);
}

#[test]
fn a_log_that_is_cut_off_within_a_block_is_not_taken_for_a_shorter_one() {
    let mut cluster = six();
    let x = cluster
        .stop([E, F])
        .commit_blocks(3)
        .commit(transfer(1, 2, 100));
    let (file, index) = cluster
        .world
        .find_entry(ReplicaId(C), x.position)
        .unwrap()
        .0;
    cluster
        .settle()
        .crash([A, B, C, D])
        .may_be_empty([C, D])
        .tamper([C, D], |drive| {
            drive.medium.lose_file(FileName::Superblock);
            drive
                .medium
                .truncate(file, index * BLOCK_SIZE as u64 + 1000);
        });

    assert_waits_for_a_and_b(&mut cluster, x);
}

/// Copies the first `sectors` sectors of a block from one disk to another.
pub fn copy_sectors(from: &Medium, to: &mut Medium, location: BlockLocation, sectors: usize) {
    let stray = &from.intended(location).unwrap()[..sectors * SECTOR_SIZE];
    to.edit(location, |bytes| {
        bytes[..stray.len()].copy_from_slice(stray)
    });
}

#[test]
fn stray_sectors_from_a_peer_or_an_earlier_founding_are_only_damage() {
    let mut cluster = six();
    let earlier = cluster.earlier_founding(40).remove(usize::from(F)).medium;
    for slot in SLOTS {
        let x = cluster
            .crash([F])
            .commit_blocks(3)
            .commit(transfer(1, 2, 100));
        for source in [&cluster.disk_image(A).medium, &earlier] {
            for sectors in [1, BLOCK_SIZE / SECTOR_SIZE] {
                cluster.crash([F]).tamper([F], |drive| {
                    copy_sectors(source, &mut drive.medium, slot, sectors)
                });
                assert_eq!(cluster.verify(F).damage.len(), 1);
                cluster.start([F]).assert_converges().assert_verifies(F);
            }
        }
        cluster.assert_holds(x);
    }
}

#[test]
fn a_stray_block_does_not_stop_a_start_even_if_it_is_most_of_what_is_left_of_the_superblock() {
    for is_marked in [true, false] {
        for own_sectors in [0, 1] {
            let mut cluster = six();
            let x = cluster.commit(transfer(1, 2, 100));
            let own = cluster.assert_converges().crash([F]).disk_image(F).medium;
            let peers = cluster.disk_image(A).medium;
            for slot in SLOTS {
                cluster.damage_block([F], slot, Corruption::Zero);
            }
            cluster.may_be_empty([F]).tamper([F], |drive| {
                if !is_marked {
                    unmark(&mut drive.medium);
                }

                copy_sectors(&peers, &mut drive.medium, SLOTS[4], 8);
                copy_sectors(&own, &mut drive.medium, SLOTS[5], own_sectors);
            });

            cluster.start([F]).assert_repairs().assert_holds(x);
        }
    }
}

/// Gives F a copy of A's directory, in which one slot of F's own superblock has survived.
fn with_a_peers_directory() -> Cluster {
    let mut cluster = six();
    let own = cluster.crash([A, F]).disk_image(F).medium;
    let peers = cluster.disk_image(A).medium;
    cluster.tamper([F], |drive| {
        drive.medium = peers.clone();
        copy_sectors(&own, &mut drive.medium, SLOTS[0], BLOCK_SIZE / SECTOR_SIZE);
    });
    cluster
}

/// A start would also notice from the directory's mark, but an earlier release leaves none.
#[test]
fn the_superblock_with_the_most_sectors_is_the_one_that_is_read() {
    let cluster = with_a_peers_directory();
    let directory = |replica: u8| {
        let reading = superblock::read(&*cluster.world.machines[usize::from(replica)].disk);
        reading.newest.unwrap().directory
    };
    assert_eq!(directory(F), directory(A));
}

#[test]
fn a_peers_directory_is_refused_even_with_some_sectors_of_our_own_in_it() {
    let cluster = with_a_peers_directory();
    let setup = &cluster.world.setup;
    let before = contents(&cluster, F);
    let config = Config {
        offered: mendlog_base::Level::NEWEST,
        expected_founding: None,
        watermark: Default::default(),
        machine: None,
        environment: 0,
        cluster: setup.cluster(),
        me: ReplicaId(F),
        tuning: setup.tuning.clone(),
        archive: Default::default(),
        key_seed: mendlog_ledger::KeySeed([1; 32]),
        uptime: None,
        hash_seed: mendlog_replica::HashSeed(1),
        receipt_key: std::sync::Arc::new(mendlog_replica::FixedKey([1; 32])),
    };

    let opened = Replica::open(
        config,
        cluster.world.machines[usize::from(F)].disk.clone(),
        1,
        Now::default(),
    );
    assert!(matches!(
        opened,
        Err(OpenError::Mismatch {
            replica: ReplicaId(A),
            ..
        })
    ));
    assert!(contents(&cluster, F) == before);
}

#[test]
fn a_peers_directory_that_cannot_be_read_at_first_is_refused_once_it_can() {
    let mut cluster = with_a_peers_directory();
    let before = contents(&cluster, F);
    cluster.world.machine(ReplicaId(F)).foreign = true;

    cluster
        .outage([F], failing_reads(Files::Superblock))
        .start([F])
        .run_for(seconds(2));
    assert_eq!(cluster.status(F).stopped, None);
    cluster.outage([F], None).run_for(seconds(2));
    assert_eq!(cluster.status(F).stopped, Some(StopReason::WrongDirectory));
    assert!(contents(&cluster, F) == before);
}

#[test]
fn a_stray_sector_is_not_believed_while_the_rest_of_the_superblock_cannot_be_read() {
    for (is_marked, outage) in [(false, 20), (true, 9), (true, 20)] {
        let mut cluster = six();
        let peers = cluster.disk_image(A).medium;
        cluster.crash([F]).tamper([F], |drive| {
            copy_sectors(&peers, &mut drive.medium, SLOTS[0], 8)
        });
        SLOTS[1..]
            .iter()
            .for_each(|&slot| _ = cluster.damage_block([F], slot, Corruption::Unreadable));

        // Only the directory's mark can show that the stray is one. With it, the replica gives up on
        // its own slots after ten seconds, as it would if there were no stray.
        if !is_marked {
            cluster.tamper([F], |drive| unmark(&mut drive.medium));
        } else if outage > 10 {
            cluster.may_be_empty([F]);
        }

        cluster.start([F]).run_for(seconds(outage));
        assert!(
            cluster
                .replica_events(F)
                .any(|event| matches!(event, Event::Unreadable(_)))
        );
        cluster.tamper([F], |drive| {
            SLOTS[1..]
                .iter()
                .for_each(|&slot| drive.medium.put_back(slot, 0..0))
        });
        cluster.assert_repairs();
        assert!(
            cluster
                .files(F)
                .into_iter()
                .filter(|&file| is_superblock(file))
                .all(|file| cluster.disk_image(F).medium.is_whole(file))
        );
    }
}

#[test]
fn a_slot_from_an_earlier_founding_is_not_believed_while_it_is_the_only_one_that_can_be_read() {
    assert_readable_strays_are_not_believed(&[5]);
}

/// Three slots can include the whole next pair, and so seem to show that no superblock is lost.
#[test]
fn three_slots_from_an_earlier_founding_are_not_believed_while_no_other_can_be_read() {
    for strays in [[0, 1, 2], [0, 1, 3], [0, 2, 3], [1, 2, 3]] {
        assert_readable_strays_are_not_believed(&strays);
    }
}

/// Puts an earlier founding's sectors in these slots, and makes the others unreadable for a while.
fn assert_readable_strays_are_not_believed(strays: &[usize]) {
    for is_marked in [true, false] {
        let others = (0..SLOTS.len()).filter(|nth| !strays.contains(nth));
        let others: Vec<_> = others.map(|nth| SLOTS[nth]).collect();
        // Use small segments, so that the earlier cluster takes checkpoints. Each checkpoint updates
        // the spare superblock, which then records a log that is not empty.
        let mut setup = Setup::of(6);
        setup.geometry.segment_blocks = 16;
        let mut cluster = Cluster::led_by(A, setup);
        let earlier = cluster.earlier_founding(40).remove(usize::from(F)).medium;
        // Give F a newly formatted disk, with superblock slots from the earlier cluster. The disk has
        // no log blocks, so none can reveal that the slots belong to another ledger.
        cluster.crash([F]).format([F]).tamper([F], |drive| {
            if !is_marked {
                unmark(&mut drive.medium);
            }

            for &nth in strays {
                copy_sectors(&earlier, &mut drive.medium, SLOTS[nth], 8);
            }
        });
        for &slot in &others {
            cluster.damage_block([F], slot, Corruption::Unreadable);
        }
        let outage = Outage::Reads {
            files: Files::Log,
            failures: u32::MAX,
            succeeds_one_in: u64::MAX,
        };

        cluster
            .outage([F], Some(outage))
            .start([F])
            .run_for(millis(500));
        cluster.outage([F], None).tamper([F], |drive| {
            for &slot in &others {
                drive.medium.put_back(slot, 0..0);
            }
        });
        cluster.assert_repairs();
    }
}

#[test]
fn one_failed_flush_at_a_start_makes_no_hole_of_sound_blocks() {
    let mut cluster = Cluster::led_by(0, Setup::of(6));
    cluster.write_uncommitted(0, [5], transfer(1, 2, 7));

    cluster
        .stop([5])
        .arm_fault([5], Fault::FailedFlush, Files::Log)
        .start([5])
        .settle();
    assert_eq!(cluster.world.coverage.injected(Fault::FailedFlush), 1);
    assert_eq!(cluster.status(5).counters.found_damaged_blocks, 0);
}

#[test]
fn a_long_outage_of_the_log_after_a_power_cut_is_not_for_ever() {
    let mut cluster = six_tiny();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster
        .assert_converges()
        .crash(ALL)
        .may_be_empty([A, B, C]);
    for replica in [A, B, C] {
        for copy in next_copies(&cluster, replica) {
            cluster.damage_block([replica], copy, Corruption::Zero);
        }
    }

    let outage = Outage::Reads {
        files: Files::Log,
        failures: u32::MAX,
        succeeds_one_in: u64::MAX,
    };
    cluster
        .outage([A, B, C], Some(outage))
        .start(ALL)
        .run_for(seconds(15));
    cluster
        .outage([A, B, C], None)
        .assert_converges()
        .assert_holds(x);
}

/// The end marks can be read here, so each replica has a ceiling. No peer's log reaches it, so
/// replicas that gave up their unreadable block would be unsure for good.
#[test]
fn replicas_wait_for_an_unreadable_last_block_that_no_peer_covers() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.assert_converges().stall(ALL, Lane::Superblock);
    cluster.lose(Messages::of("prepare").to([D, E, F]));
    cluster.lose(Messages::of("pulled").to([D, E, F]));
    cluster.submit(A, transfer(1, 2, 7));
    cluster.settle().crash(ALL).unstall(ALL, Lane::Superblock);
    for replica in [A, B, C] {
        for copy in next_copies(&cluster, replica) {
            cluster.damage_block([replica], copy, Corruption::Zero);
        }
        cluster.damage_with([replica], x.position + 1, Corruption::Unreadable);
    }

    cluster.heal().may_be_empty([A, B, C]).start(ALL);
    cluster.run_for(seconds(40));
    for replica in [A, B, C] {
        let trouble = cluster.status(replica).trouble;
        assert!(
            trouble.contains("waiting to read its own disk"),
            "{trouble}"
        );
    }
    cluster.put_back([A, B, C], x.position + 1);
    cluster.assert_converges().assert_holds(x);
}

#[test]
fn outages_of_any_files_on_any_disks_cost_nothing_once_they_end() {
    let reads = |files| Outage::Reads {
        files,
        failures: u32::MAX,
        succeeds_one_in: u64::MAX,
    };
    let files = [Files::Any, Files::Log, Files::Superblock];
    let outages = files
        .into_iter()
        .flat_map(|files| [reads(files), Outage::Open(files)])
        .chain([Outage::List]);
    for (seed, outage) in (0..).zip(outages) {
        for (victims, restarts) in [(&ALL[..3], true), (&ALL[..], true), (&ALL[..], false)] {
            let mut cluster = Cluster::led_by(
                A,
                Setup {
                    seed,
                    ..Setup::of(6).tiny()
                },
            );
            cluster.tamper(ALL, |drive| drive.medium.destroys_writes = true);
            let x = cluster.commit_blocks(20).commit(transfer(1, 2, 100));
            cluster.submit(A, transfer(1, 2, 7));
            if restarts {
                cluster
                    .crash_after(ALL, 3)
                    .settle()
                    .crash(ALL)
                    .may_be_empty(victims.to_vec());
            }
            cluster
                .outage(victims.to_vec(), Some(outage))
                .start(ALL)
                .run_for(seconds(15));
            cluster
                .outage(ALL, None)
                .assert_serves()
                .assert_repairs()
                .assert_holds(x);
        }
    }
}

#[test]
fn a_cluster_whose_files_cannot_be_removed_starts_and_serves() {
    let mut cluster = six_tiny();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.run_for(millis(200)).crash(ALL);
    for replica in ALL {
        interrupt_repair(&mut cluster, replica, x);
    }

    cluster
        .outage(ALL, Some(Outage::Remove))
        .start(ALL)
        .assert_serves()
        .commit_blocks(40)
        .assert_holds(x);
    cluster
        .outage(ALL, None)
        .reboot(ALL)
        .assert_serves()
        .assert_repairs()
        .assert_holds(x);
}
