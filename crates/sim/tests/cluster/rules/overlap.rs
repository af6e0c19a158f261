//! Rule 13: a superblock that is written beside an append never leaves a replica unsure of its head.

use mendlog_base::ReplicaId;
use mendlog_ledger::Operation;
use mendlog_replica::{Call, Lane};
use mendlog_sim::{Cluster, Fault, Setup, micros, millis, transfer};
use mendlog_store::superblock;

use crate::fixtures::*;

/// Sends about half a block of payments in each millisecond.
fn load(cluster: &mut Cluster, milliseconds: u64) {
    for _ in 0..milliseconds {
        let request = cluster.request_all(vec![Operation::Transfer(transfer(1, 2, 1)); 72]);
        cluster.call(A, Call::Write(request));
        cluster.run_for(millis(1));
    }
}

fn with_block_time(seed: u64, microseconds: u64) -> Cluster {
    let setup = Setup {
        seed,
        block_time: micros(microseconds),
        separate_flushes: seed % 2 == 1,
        ..Setup::of(6)
    };
    Cluster::led_by(A, setup)
}

/// Whether one of a replica's last few superblocks went to the spare file too.
fn overlaps(cluster: &mut Cluster, replica: u8) -> bool {
    let reading = superblock::read(&*cluster.world.machine(ReplicaId(replica)).disk);
    reading.spare.unwrap() + 3 > reading.newest.unwrap().sequence
}

#[test]
fn superblocks_overlap_appends_only_on_a_disk_that_is_short_of_bandwidth() {
    for (block_time, slowness, expected) in [(1000, 1, true), (10, 1, false), (10, 5, false)] {
        let mut cluster = with_block_time(0, block_time);
        load(cluster.slow_disk([B], slowness), 600);
        assert_eq!(overlaps(&mut cluster, B), expected, "{block_time} µs");
    }
}

#[test]
fn between_distant_sites_only_appends_that_outlast_the_gap_between_batches_are_overlapped() {
    for (block_time, delay, expected) in [(500, 0, true), (500, 10, false), (1200, 10, true)] {
        let mut cluster = with_block_time(0, block_time);
        for site in [[A, B], [C, D], [E, F]] {
            let others = cluster.all_but(site);
            cluster.delay(site, others, millis(delay));
        }
        // A replica goes by the lowest round trip of the last second.
        load(cluster.run_for(millis(1500)), 600);
        assert_eq!(overlaps(&mut cluster, B), expected, "{block_time} {delay}");
    }
}

/// A start that finds an unmarked superblock, and no later one among the spares, takes it for the last.
#[test]
fn rule_13_while_superblocks_overlap_appends_each_goes_to_the_spare_file_first() {
    let mut cluster = with_block_time(0, 1000);
    load(&mut cluster, 600);
    let mut seen = std::collections::BTreeSet::new();
    for _ in 0..400 {
        load(&mut cluster, 1);
        let reading = superblock::read(&*cluster.world.machine(ReplicaId(B)).disk);
        let newest = reading.newest.unwrap().sequence;
        assert!(
            reading.spare >= Some(newest),
            "superblock {newest} has no spare"
        );
        seen.insert(newest);
    }
    assert!(seen.len() > 3, "{seen:?}");
}

/// The checkers fail this test if any replica starts without a usable superblock.
#[test]
fn rule_13_a_power_cut_that_destroys_a_superblock_and_the_append_beside_it_costs_nothing() {
    let mut destroyed = 0;
    for seed in 0..16 {
        let mut cluster = with_block_time(seed, 1000);
        cluster.tamper(ALL, |drive| drive.medium.destroys_writes = true);
        load(&mut cluster, 500);
        assert!(ALL.iter().any(|&it| overlaps(&mut cluster, it)));
        // Each disk is left with an append and a superblock that the power cut will interrupt.
        load(cluster.stall(ALL, Lane::Superblock), 40);
        load(cluster.stall(ALL, Lane::Log), 40);

        for lane in [Lane::Log, Lane::Superblock] {
            cluster.unstall(ALL, lane);
        }
        cluster.reboot(ALL).assert_serves().assert_guarantees_hold();
        destroyed += cluster.world.coverage.injected(Fault::DestroyedWrite);
    }
    assert!(destroyed > 16, "only {destroyed} writes were destroyed");
}
