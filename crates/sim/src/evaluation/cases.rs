//! Builds the stopped and damaged cluster that each case of an experiment starts from. A case's
//! number is also its seed.

use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_ledger::Operation;
use mendlog_store::{FileName, TableKind};

use super::Layout;
use crate::{
    Cluster, Corruption, Medium, Rng, Setup, Trace, is_superblock, millis, numbers, transfer,
};

fn cluster_for(case: u64, setup: Setup) -> Cluster {
    // Skip message encoding. Other tests cover it, and here it would take a third of the time.
    Cluster::with(Setup {
        seed: case,
        encoded: 0.0,
        trace: Trace::Off,
        ..setup
    })
}

fn pay(cluster: &mut Cluster, transfers: usize) {
    cluster.commit_all(vec![Operation::Transfer(transfer(1, 2, 1)); transfers]);
}

/// Runs for 100 ms, which is enough for every running replica to store the commit point, and then
/// cuts the power of all replicas.
fn settle_and_crash(cluster: &mut Cluster) {
    cluster.run_for(millis(100));
    cluster.crash(cluster.all());
}

/// Leaves one random replica of `among` out, and picks each of the others with probability 1/2.
fn random_proper_subset(rng: &mut Rng, among: ReplicaSet) -> Vec<u8> {
    let spared = rng.pick(among.iter());
    numbers(
        among
            .iter()
            .filter(|&replica| Some(replica) != spared && rng.one_in(2))
            .collect(),
    )
}

/// Commits `entries` entries, stops the cluster, and damages the copies that `case` selects. Bit
/// `entry * replicas + replica` of `case` says whether that replica's copy of that entry is
/// damaged.
pub(super) fn pattern(case: u64, replicas: u8, entries: u8, layout: Layout) -> Cluster {
    let mut cluster = cluster_for(case, Setup::of(replicas));
    let first = cluster.world.truth.commit_position() + 1;
    match layout {
        Layout::BlockEach => (0..entries).for_each(|_| pay(&mut cluster, 1)),
        Layout::OneBlock => pay(&mut cluster, entries.into()),
    }
    settle_and_crash(&mut cluster);
    for entry in 0..entries {
        let victims = (0..replicas).filter(|replica| case >> (entry * replicas + replica) & 1 == 1);
        cluster.damage(victims, first + u64::from(entry));
    }
    cluster
}

/// Commits batches of various sizes on three replicas, and stops them. Then damages each log block
/// on zero, one or two of the replicas, so that one copy always stays intact.
pub(super) fn bad_blocks(case: u64, corruptions: &[Corruption]) -> Cluster {
    let mut cluster = cluster_for(case, Setup::of(3));
    for _ in 0..4 {
        let transfers = 1 + cluster.world.rng.below(200);
        pay(&mut cluster, transfers);
    }
    settle_and_crash(&mut cluster);
    damage_committed(&mut cluster, corruptions);
    cluster
}

/// Stops the replicas in different views, with logs of different lengths. Some logs end in
/// uncommitted entries, which may be damaged too.
pub(super) fn crashed_and_lagging(case: u64) -> Cluster {
    let mut cluster = cluster_for(case, Setup::of(3));
    for _ in 0..=cluster.world.rng.below(4) {
        let laggard = cluster.world.rng.below(3) as u8;
        // Two of three replicas serve only if both have caught up since they started (rule 3).
        cluster.start(cluster.all()).heal();
        for replica in cluster.all_but([laggard]) {
            cluster.run_until_caught_up(replica);
        }
        cluster.crash([laggard]);
        let blocks = 1 + cluster.world.rng.below(3);
        let primary = cluster.commit_blocks(blocks).primary();
        if cluster.world.rng.one_in(2) {
            cluster.write_uncommitted(primary, [], transfer(1, 2, 7));
            cluster.crash([primary]);
        }
    }
    cluster.crash(cluster.all()).heal();
    let everyone = cluster.world.setup.everyone();
    for block in cluster.world.uncommitted(everyone) {
        let holders = cluster.world.holders(&block, everyone);
        let location = cluster.world.truth.location(&block);
        if holders.len() == 1 && cluster.world.rng.one_in(2) {
            cluster.damage_block(numbers(holders), location, Corruption::Zero);
        }
    }
    damage_committed(
        &mut cluster,
        &[
            Corruption::GarbleSector,
            Corruption::Zero,
            Corruption::Unreadable,
        ],
    );
    cluster
}

fn damage_committed(cluster: &mut Cluster, corruptions: &[Corruption]) {
    for block in cluster.world.truth.committed().to_vec() {
        let world = &mut cluster.world;
        let holders = world.intact(&block, world.setup.everyone());
        let location = world.truth.location(&block);
        let victims = random_proper_subset(&mut world.rng, holders);
        let corruption = world.rng.of(corruptions);
        cluster.damage_block(victims, location, corruption);
    }
}

/// Stops the replicas at different checkpoints, and damages each block of each snapshot and
/// manifest with probability 1/2. Some block is then often damaged on every replica.
pub(super) fn damaged_snapshots(case: u64) -> Cluster {
    let mut cluster = with_checkpoints(case);
    let laggard = cluster.world.rng.below(3) as u8;
    let lag = cluster.world.rng.below(6);
    settle_and_crash(cluster.crash([laggard]).commit_blocks(lag));
    for replica in cluster.all() {
        for file in cluster.files(replica) {
            let FileName::Table(name) = file else {
                continue;
            };
            let blocks = cluster.world.drive(ReplicaId(replica)).medium.written(file);
            for block in blocks {
                if matches!(name.kind, TableKind::Snapshot | TableKind::Manifest)
                    && cluster.world.rng.one_in(2)
                {
                    cluster.damage_block([replica], (file, block), Corruption::GarbleSector);
                }
            }
        }
    }
    cluster
}

/// Damages each file on zero, one or two of three replicas, by making the file missing, unreadable
/// or the wrong size. The superblock's files are damaged on at most one replica.
pub(super) fn file_faults(case: u64) -> Cluster {
    let mut cluster = with_checkpoints(case);
    settle_and_crash(&mut cluster);
    let mut rng = cluster.world.rng.fork();
    let everyone = cluster.world.setup.everyone();
    let unlucky = rng.below(3) as u8;
    for file in cluster.may_be_empty([unlucky]).files(unlucky) {
        let mut victims = random_proper_subset(&mut rng, everyone);
        victims.retain(|&victim| victim == unlucky || !is_superblock(file));
        for victim in victims {
            damage_file(
                &mut cluster.world.drive(ReplicaId(victim)).medium,
                file,
                &mut rng,
            );
        }
    }
    cluster
}

fn damage_file(medium: &mut Medium, file: FileName, rng: &mut Rng) {
    match rng.below(4) {
        0 => medium.lose_file(file),
        1 => medium
            .written(file)
            .into_iter()
            .for_each(|block| medium.make_unreadable((file, block))),
        2 => medium.truncate(file, rng.below(medium.length(file).max(1) as usize) as u64),
        _ => medium.lengthen(file, rng),
    }
}

fn with_checkpoints(case: u64) -> Cluster {
    let mut cluster = cluster_for(case, Setup::of(3).tiny());
    let blocks = 3 + cluster.world.rng.below(10);
    cluster.commit_blocks(blocks).settle();
    cluster
}
