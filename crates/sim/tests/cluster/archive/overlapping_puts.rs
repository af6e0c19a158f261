//! A put that fails while later ones are in flight leaves a hole, which nothing may pass over.

use mendlog_base::Position;
use mendlog_offline::restore::{Caution, Plan, Sequential, Settings};
use mendlog_replica::Tuning;
use mendlog_sim::flow::{Offer, Traffic};
use mendlog_sim::{Cluster, Setup, Trace, millis, seconds};
use mendlog_store::Geometry;

use crate::fixtures::*;

const PART: u64 = 16;
/// The part whose puts the store refuses.
const REFUSED: u64 = 40;

/// The end of the furthest object in the store, and the end of the log that has no hole.
fn ends(cluster: &Cluster) -> (u64, u64) {
    let archive = cluster.world.archive(0).unwrap();
    let furthest = archive.last_listed(0..u64::MAX).unwrap();
    (furthest, archive.log_end(0).unwrap())
}

fn last_position(cluster: &Cluster, blocks: u64) -> Position {
    cluster.world.truth.committed()[blocks as usize - 1].last()
}

/// A cluster whose log outran its puts, and whose store has objects beyond a hole.
fn with_a_hole(replicas: u8) -> Cluster {
    let setup = Setup {
        tuning: Tuning::default(),
        geometry: Geometry {
            log_file_blocks: PART as u32,
            ..Geometry::STANDARD
        },
        buckets: 1,
        trace: Trace::Off,
        encoded: 0.0,
        ..Setup::of(replicas)
    };
    let mut cluster = Cluster::led_by(A, setup);
    let bucket = cluster.assert_archived().run_for(seconds(4)).bucket(0);
    bucket.service().latency = millis(100);
    bucket.service().refused_keys = Some(format!("/log/0000000000/{REFUSED:03}/"));
    let mut traffic = Traffic::new(cluster, 1);
    traffic.offer([Offer {
        bank: 1,
        mix: vec![(200, 1.0)],
        rate: Some(30_000.0),
        replicas: vec![A],
    }]);
    while (traffic.cluster.world.truth.committed().len() as u64) < (REFUSED + 40) * PART {
        traffic.run_for(millis(50));
        let cluster = &traffic.cluster;
        let whole = last_position(cluster, ends(cluster).1);
        for replica in 0..replicas {
            assert!(cluster.archive_status(replica).uploaded <= whole);
        }
    }
    traffic.finish();

    let (furthest, whole) = ends(&traffic.cluster);
    assert_eq!(whole, REFUSED * PART);
    assert!((whole + 2 * PART..=whole + 6 * PART).contains(&furthest));
    assert!(traffic.cluster.archive_status(A).lag > seconds(1));
    traffic.cluster
}

#[test]
fn a_hole_among_overlapping_puts_counts_as_lag_until_it_is_filled() {
    let mut cluster = with_a_hole(3);

    cluster.bucket(0).heal();

    assert_eq!(cluster.assert_archived().verify_archive(0), []);
}

#[test]
fn a_restore_stops_at_a_hole_among_overlapping_puts_and_lists_what_follows_it() {
    let mut cluster = with_a_hole(1);
    let (furthest, whole) = ends(&cluster);
    let beyond = last_position(&cluster, furthest);
    cluster.destroy_all_disks();
    cluster.bucket(0).heal();

    let sources = cluster.restore_sources([]);
    let plan = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();

    let report = plan.report();
    assert!((whole - PART..=whole).contains(&plan.kept.blocks));
    assert!(report.cautions.contains(&Caution::Hole(beyond)));
    assert!(report.given_up().any(|it| it.blocks.end == furthest));
    let plan = cluster.restore(&Settings::default(), &[]);
    cluster.start([A]).open(&plan);
    cluster.assert_serves();
}

#[test]
fn the_disks_fill_a_hole_among_overlapping_puts_after_a_power_cut() {
    let mut cluster = with_a_hole(1);

    cluster.crash([A]).bucket(0).heal();

    cluster.start([A]).assert_serves().assert_archived();
    assert_eq!(cluster.verify_archive(0), []);
}
