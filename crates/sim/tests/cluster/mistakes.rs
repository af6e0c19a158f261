//! Operators' mistakes and faults in pairs: files restored from different times, copies of a
//! cluster that are pointed at the real one, and an outage of the disks that follows a power cut.

use mendlog_base::ReplicaId;
use mendlog_replica::StopReason;
use mendlog_replica::recovery::RecoveryError;
use mendlog_sim::{
    Cluster, Files, Harm, Image, Medium, Messages, Outage, Rng, Setup, is_superblock, millis,
    seconds, transfer,
};
use mendlog_store::{FileName, MAX_BATCH_BLOCKS};

use crate::cast::*;
use crate::starts::{SLOTS, contents, copy_sectors, next_copies};

/// More blocks than a crash can leave beyond the superblock's head.
const LONG_LOG_BLOCKS: usize = 300 + MAX_BATCH_BLOCKS;

/// Restores the selected files from a backup of each of these stopped replicas.
fn restore<const N: usize>(
    cluster: &mut Cluster,
    backups: [(u8, Image); N],
    files: fn(FileName) -> bool,
) {
    for (replica, backup) in backups {
        cluster.tamper([replica], |drive| {
            drive.medium.roll_back(&backup.medium, files)
        });
        cluster.world.machine(ReplicaId(replica)).condition.old = true;
    }
}

fn back_up<const N: usize>(cluster: &mut Cluster, whom: [u8; N]) -> [(u8, Image); N] {
    cluster.run_for(millis(200));
    whom.map(|replica| (replica, cluster.snapshot(replica)))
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
        for twin in next_copies(&cluster, replica) {
            cluster.damage_block([replica], twin, Harm::Zero);
        }
    }

    let outage = Outage::Reads {
        files: Files::Log,
        failures: u32::MAX,
        spared: u64::MAX,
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

#[test]
fn a_superblock_from_a_backup_does_not_hide_a_long_log() {
    let mut cluster = six();
    let backups = back_up(cluster.stop([E, F]), [C, D]);
    let x = cluster
        .pass_blocks(LONG_LOG_BLOCKS)
        .commit(transfer(1, 2, 100));
    restore(cluster.settle().crash(ALL), backups, is_superblock);

    cluster.start([C, D, E, F]).assert_serves().assert_holds(x);
}

#[test]
fn a_superblock_from_a_backup_does_not_hide_the_log_of_later_views() {
    for loses_both_copies in [false, true] {
        let mut cluster = six();
        let backups = back_up(cluster.stop([E, F]), [C, D]);
        cluster.pass_blocks(2).reboot([A]);
        let x = cluster.commit(transfer(1, 2, 100));
        restore(cluster.settle().crash(ALL), backups, is_superblock);
        if loses_both_copies {
            cluster.tamper([C, D], |drive| drive.medium.lose_file(FileName::Superblock));
        }

        cluster.start([C, D, E, F]).assert_serves().assert_holds(x);
    }
}

#[test]
fn a_superblock_from_a_backup_with_a_checkpoint_that_is_long_gone_is_mended() {
    let mut cluster = six_tiny();
    let backups = back_up(cluster.pass_blocks(10), [A, C, D]);
    let x = cluster.pass_blocks(60).commit(transfer(1, 2, 100));
    restore(cluster.settle().crash(ALL), backups, is_superblock);

    cluster
        .start(ALL)
        .assert_serves()
        .assert_mends()
        .assert_holds(x);
}

/// `format` refuses a directory that has a log. So an operator who has lost the superblocks might
/// copy newly formatted ones in.
#[test]
fn newly_formatted_superblocks_beside_a_log_found_no_second_ledger() {
    for replicas in [1, 6] {
        let (mut cluster, new) = (
            Cluster::of(replicas),
            Cluster::formatted(Setup::of(replicas)),
        );
        let all = cluster.all();
        let formatted: Vec<_> = all
            .iter()
            .map(|&replica| (replica, new.snapshot(replica)))
            .collect();
        let x = cluster.commit(transfer(1, 2, 100));
        cluster
            .settle()
            .crash(all.clone())
            .may_be_empty(all.clone());
        formatted
            .into_iter()
            .for_each(|backup| restore(&mut cluster, [backup], is_superblock));
        let before = contents(&cluster, A);

        cluster.start(all.clone()).run_for(seconds(3));
        assert_eq!(cluster.status(A).founding, None);
        assert!(cluster.status(A).trouble.contains("still has its log"));
        assert!(contents(&cluster, A) == before);

        cluster.stop(all.clone()).recover(all.clone());
        assert_eq!(
            cluster.start(all).position_of(x.transfer.id),
            Some(x.position)
        );
    }
}

#[test]
fn a_newly_formatted_superblock_does_not_let_the_log_of_another_founding_be_overwritten() {
    let mut cluster = six();
    let earlier = cluster.rehearsal(5);
    let formatted = cluster.format([E]).snapshot(E);
    restore(
        cluster.mount_foreign([E], &earlier),
        [(E, formatted)],
        is_superblock,
    );
    let before = contents(&cluster, E);

    cluster.start([E]).run_for(seconds(5));
    assert!(matches!(
        cluster.status(E).stopped,
        Some(StopReason::Foreign { .. })
    ));
    assert!(contents(&cluster, E) == before);
}

/// Returns the real cluster, and a stopped staging cluster that began as a copy of it. Each has
/// since committed different blocks.
fn with_staging(
    start: fn() -> Cluster,
    real_blocks: usize,
    staging_blocks: usize,
) -> (Cluster, Cluster) {
    let (mut cluster, mut staging) = (start(), start());
    staging.commit(transfer(2, 1, 7));
    staging
        .pass_blocks(staging_blocks)
        .assert_converges()
        .run_for(millis(200))
        .crash(ALL);
    cluster
        .pass_blocks(real_blocks)
        .assert_converges()
        .run_for(millis(200));
    (cluster, staging)
}

/// The staging cluster is started with the real one's `--peers`. Its messages reach the real
/// replicas, and it receives nothing.
#[test]
fn a_forked_copy_that_is_given_the_real_clusters_addresses_does_not_stop_it() {
    let (mut cluster, mut staging) = with_staging(six, 5, 2);
    staging.hold(Messages::all()).start(ALL);

    for round in 0..400 {
        if round == 200 {
            cluster.reboot(ALL);
        }
        cluster
            .deliver(staging.run_for(millis(20)).take_held(Messages::all()))
            .run_for(millis(20));
        assert_eq!(
            ALL.map(|replica| cluster.status(replica).stopped),
            [None; 6]
        );
    }
    assert!(cluster.leader().is_some());
    cluster.assert_serves();
}

#[test]
fn a_recovery_does_not_take_a_forked_disk_for_the_most_recent_one() {
    for start in [six, six_tiny] {
        let (mut cluster, staging) = with_staging(start, 10, 30);
        let disks = ALL.map(|replica| staging.snapshot(replica));
        let x = cluster.commit(transfer(1, 2, 100));
        cluster
            .settle()
            .crash(ALL)
            .wipe([A, B, C])
            .mount_foreign([D], &disks);

        let before = contents(&cluster, D);

        let plan = cluster.plan_recovery(ALL).unwrap();
        for replica in [A, B, C, E, F] {
            cluster.apply_recovery(&plan, replica).unwrap();
        }
        let applied = cluster.apply_recovery(&plan, D);
        assert!(
            matches!(applied, Err(RecoveryError::Conflict(..))),
            "{applied:?}"
        );
        assert!(contents(&cluster, D) == before);

        cluster.wipe([D]).recover(ALL);
        cluster.start(ALL).assert_serves().assert_holds(x);
    }
}

#[test]
fn the_file_superblock_from_an_earlier_founding_is_only_damage() {
    let mut cluster = six();
    let earlier = cluster.rehearsal(5).remove(usize::from(E));
    let x = cluster.pass_blocks(3).commit(transfer(1, 2, 100));
    restore(cluster.settle().crash([E]), [(E, earlier)], |file| {
        file == FileName::Superblock
    });

    cluster.start([E]).assert_mends().assert_holds(x);
}

#[test]
fn a_stray_sector_from_an_earlier_founding_is_not_believed_when_the_superblock_is_destroyed() {
    let mut cluster = six();
    let earlier = cluster.rehearsal(5).remove(usize::from(E)).medium;
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.settle().crash([E]).may_be_empty([E]);
    SLOTS
        .into_iter()
        .for_each(|slot| _ = cluster.damage_block([E], slot, Harm::Zero));
    cluster.tamper([E], |drive| {
        copy_sectors(&earlier, &mut drive.medium, SLOTS[0], 1)
    });

    cluster.start([E]).assert_mends().assert_holds(x);
}

#[test]
fn a_superblock_is_not_taken_for_a_stray_because_most_of_its_slots_failed_to_read_at_first() {
    let mut cluster = six();
    let earlier = cluster.rehearsal(30).remove(usize::from(E)).medium;
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.settle().crash([E]);
    cluster.tamper([E], |drive| {
        drive
            .medium
            .roll_back(&earlier, |file| matches!(file, FileName::LogFile(_)))
    });

    let peer = cluster.snapshot(D).medium;
    cluster.damage_block([E], SLOTS[4], Harm::Zero);
    cluster.tamper([E], |drive| {
        copy_sectors(&peer, &mut drive.medium, SLOTS[4], 1)
    });

    // Each slot is read twice, so eight failures hide the four main slots. At first only the spares
    // are seen: one with a peer's sector, and one of E's own.
    cluster.outage(
        [E],
        Some(Outage::Reads {
            files: Files::Superblock,
            failures: 8,
            spared: u64::MAX,
        }),
    );
    cluster.start([E]).assert_mends().assert_holds(x);
}

/// On one or two replicas, replaces each file with a version from a random time, or deletes it.
/// Files other than the superblock may also come from a peer or an earlier founding. Some other
/// replicas restart too.
fn mix_files_at_random(seed: u64) {
    let mut rng = Rng::new(seed);
    let mut cluster = Cluster::with(Setup::draw(seed, 6, &mut rng));
    let earlier = cluster.rehearsal(rng.below(30));
    let mut backups = Vec::new();
    for _ in 0..4 {
        cluster.submit(A, transfer(1, 2, 7));
        cluster.run_for(rng.span(millis(0), millis(20)));
        backups.push(ALL.map(|replica| cluster.snapshot(replica)));
        let restarted = rng.below(2);
        cluster
            .reboot(rng.several(restarted, ALL))
            .pass_blocks(rng.below(20))
            .assert_converges();
    }
    let x = cluster.commit(transfer(1, 2, 100));

    let (mixed_count, restarted_count) = (1 + rng.below(2), rng.below(7));
    cluster.crash(rng.several(restarted_count, ALL));
    for replica in rng.several(mixed_count, ALL) {
        cluster.crash([replica]).may_be_empty([replica]);
        cluster.world.machine(ReplicaId(replica)).condition.old = true;
        let has_foreign_files = rng.one_in(3);
        for file in cluster.files(replica) {
            let backup = &backups[rng.below(backups.len())];
            let source = match rng.below(6) {
                0 | 1 => backup[usize::from(replica)].medium.clone(),
                2 if !is_superblock(file) => backup[rng.below(ALL.len())].medium.clone(),
                3 if !is_superblock(file) && has_foreign_files => {
                    earlier[usize::from(replica)].medium.clone()
                }
                4 if !is_superblock(file) || !has_foreign_files => Medium::default(),
                _ => continue,
            };
            cluster.tamper([replica], |drive| {
                drive.medium.roll_back(&source, |it| it == file)
            });
        }
    }
    cluster
        .start(ALL)
        .assert_serves()
        .assert_mends()
        .assert_holds(x);
}

#[test]
fn a_directory_of_files_from_many_times_and_places_is_mended() {
    (0..10).for_each(mix_files_at_random);
}

#[test]
fn outages_of_any_files_on_any_disks_cost_nothing_once_they_end() {
    let reads = |files| Outage::Reads {
        files,
        failures: u32::MAX,
        spared: u64::MAX,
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
            cluster.tamper(ALL, |drive| drive.medium.ruins_writes = true);
            let x = cluster.pass_blocks(20).commit(transfer(1, 2, 100));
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
                .assert_mends()
                .assert_holds(x);
        }
    }
}
