//! Tests of data directories in which some files have been replaced by copies from a backup, from a
//! peer, or from an earlier cluster with the same name.

use mendlog_base::ReplicaId;
use mendlog_replica::StopReason;
use mendlog_sim::{
    Cluster, Corruption, Files, Image, Medium, Outage, Rng, Setup, is_superblock, millis, seconds,
    transfer,
};
use mendlog_store::{FileName, MAX_BATCH_BLOCKS};

use crate::fixtures::*;
use crate::startup::{
    unmark, {SLOTS, contents, copy_sectors},
};

/// A number of log blocks that is greater than the most that a crash can leave beyond the head
/// recorded in the superblock.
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
    whom.map(|replica| (replica, cluster.disk_image(replica)))
}

/// On one or two replicas, replaces each file with a version from a random time, or deletes it.
/// Files other than the superblock may also come from a peer or an earlier founding. Some other
/// replicas restart too.
fn mix_files_at_random(seed: u64) {
    let mut rng = Rng::new(seed);
    let mut cluster = Cluster::with(Setup::draw(seed, 6, &mut rng));
    let earlier = cluster.earlier_founding(rng.below(30));
    let mut backups = Vec::new();
    for _ in 0..4 {
        cluster.submit(A, transfer(1, 2, 7));
        cluster.run_for(rng.span(millis(0), millis(20)));
        backups.push(ALL.map(|replica| cluster.disk_image(replica)));
        let restarted = rng.below(2);
        cluster
            .reboot(rng.several(restarted, ALL))
            .commit_blocks(rng.below(20))
            .assert_converges();
    }
    let x = cluster.commit(transfer(1, 2, 100));

    let mixed_count = 1 + rng.below(2);
    let restarted_count = rng.below(7);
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
        .assert_repairs()
        .assert_holds(x);
}

#[test]
fn a_superblock_from_a_backup_does_not_hide_a_long_log() {
    let mut cluster = six();
    let backups = back_up(cluster.stop([E, F]), [C, D]);
    let x = cluster
        .commit_blocks(LONG_LOG_BLOCKS)
        .commit(transfer(1, 2, 100));
    restore(cluster.settle().crash(ALL), backups, is_superblock);

    cluster.start([C, D, E, F]).assert_serves().assert_holds(x);
}

#[test]
fn a_superblock_from_a_backup_does_not_hide_the_log_of_later_views() {
    for loses_both_copies in [false, true] {
        let mut cluster = six();
        let backups = back_up(cluster.stop([E, F]), [C, D]);
        cluster.commit_blocks(2).reboot([A]);
        let x = cluster.commit(transfer(1, 2, 100));
        restore(cluster.settle().crash(ALL), backups, is_superblock);
        if loses_both_copies {
            cluster.tamper([C, D], |drive| drive.medium.lose_file(FileName::Superblock));
        }

        cluster.start([C, D, E, F]).assert_serves().assert_holds(x);
    }
}

#[test]
fn a_superblock_from_a_backup_with_a_checkpoint_that_is_long_gone_is_repaired() {
    let mut cluster = six_tiny();
    let backups = back_up(cluster.commit_blocks(10), [A, C, D]);
    let x = cluster.commit_blocks(60).commit(transfer(1, 2, 100));
    restore(cluster.settle().crash(ALL), backups, is_superblock);

    cluster
        .start(ALL)
        .assert_serves()
        .assert_repairs()
        .assert_holds(x);
}

/// `format` refuses a directory that has a log. So an operator who has lost the superblocks might
/// instead format another directory, and copy its superblocks in. That must not start a new ledger.
#[test]
fn newly_formatted_superblocks_beside_a_log_found_no_second_ledger() {
    for replicas in [1, 6] {
        let mut cluster = Cluster::of(replicas);
        let new = Cluster::formatted(Setup::of(replicas));
        let all = cluster.all();
        let formatted: Vec<_> = all
            .iter()
            .map(|&replica| (replica, new.disk_image(replica)))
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
    let earlier = cluster.earlier_founding(5);
    let formatted = cluster.format([E]).disk_image(E);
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

#[test]
fn the_file_superblock_from_an_earlier_founding_is_only_damage() {
    let mut cluster = six();
    let earlier = cluster.earlier_founding(5).remove(usize::from(E));
    let x = cluster.commit_blocks(3).commit(transfer(1, 2, 100));
    restore(cluster.settle().crash([E]), [(E, earlier)], |file| {
        file == FileName::Superblock
    });

    cluster.start([E]).assert_repairs().assert_holds(x);
}

#[test]
fn a_stray_sector_from_an_earlier_founding_is_not_believed_when_the_superblock_is_destroyed() {
    for is_marked in [true, false] {
        let mut cluster = six();
        let earlier = cluster.earlier_founding(5).remove(usize::from(E)).medium;
        let x = cluster.commit(transfer(1, 2, 100));
        cluster.settle().crash([E]).may_be_empty([E]);
        for slot in SLOTS {
            cluster.damage_block([E], slot, Corruption::Zero);
        }
        cluster.tamper([E], |drive| {
            if !is_marked {
                unmark(&mut drive.medium);
            }

            copy_sectors(&earlier, &mut drive.medium, SLOTS[0], 1)
        });

        cluster.start([E]).assert_repairs().assert_holds(x);
    }
}

#[test]
fn a_stray_block_from_an_earlier_founding_is_not_believed_on_a_disk_that_has_no_log() {
    for own_sectors in [0, 1, 8] {
        let mut cluster = six();
        let earlier = cluster.earlier_founding(5).remove(usize::from(E)).medium;
        let x = cluster.commit(transfer(1, 2, 100));
        let own = cluster.settle().crash([E]).disk_image(E).medium;
        cluster.may_be_empty([E]);
        for slot in SLOTS {
            cluster.damage_block([E], slot, Corruption::Zero);
        }
        cluster.tamper([E], |drive| {
            let files = drive.medium.list().into_iter();
            for file in files.filter(|&file| !is_superblock(file)) {
                drive.medium.lose_file(file);
            }
            copy_sectors(&earlier, &mut drive.medium, SLOTS[4], 8);
            copy_sectors(&own, &mut drive.medium, SLOTS[5], own_sectors);
        });

        cluster.start([E]).assert_repairs().assert_holds(x);
    }
}

#[test]
fn a_superblock_is_not_taken_for_a_stray_because_most_of_its_slots_failed_to_read_at_first() {
    let mut cluster = six();
    let earlier = cluster.earlier_founding(30).remove(usize::from(E)).medium;
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.settle().crash([E]);
    cluster.tamper([E], |drive| {
        drive
            .medium
            .roll_back(&earlier, |file| matches!(file, FileName::LogFile(_)))
    });

    let peer = cluster.disk_image(D).medium;
    cluster.damage_block([E], SLOTS[4], Corruption::Zero);
    cluster.tamper([E], |drive| {
        copy_sectors(&peer, &mut drive.medium, SLOTS[4], 1)
    });

    // Each superblock slot is read twice, so eight failed reads hide the four slots in the main
    // file. At first E sees only the two slots in the spare file. One has a peer's sector, and the
    // other is E's own.
    cluster.outage(
        [E],
        Some(Outage::Reads {
            files: Files::Superblock,
            failures: 8,
            succeeds_one_in: u64::MAX,
        }),
    );
    cluster.start([E]).assert_repairs().assert_holds(x);
}

#[test]
fn a_directory_of_files_from_many_times_and_places_is_repaired() {
    (0..10).for_each(mix_files_at_random);
}
