//! Disks that are short of bandwidth: the log goes first, and checkpoints lag only so far.

use std::time::Duration;

use mendlog_base::ReplicaId;
use mendlog_replica::Tuning;
use mendlog_sim::flow::{Offer, Traffic};
use mendlog_sim::{Cluster, Setup, Trace, micros, millis, seconds};
use mendlog_store::Geometry;

use crate::fixtures::*;

const RATE: f64 = 400_000.0;

/// What a load of [`RATE`] met with.
#[derive(Debug)]
struct Outcome {
    was_strained: bool,
    p99: Duration,
    /// The most entries that a restart would have had to replay.
    longest_replay: u64,
}

/// Loads one replica for long enough to merge runs.
fn load(disk_latency: Duration, block_time: Duration) -> Outcome {
    let setup = Setup {
        tuning: Tuning::default(),
        geometry: Geometry {
            segment_blocks: 1536,
            ..Geometry::STANDARD
        },
        disk_latency,
        block_time,
        shares_bandwidth: true,
        trace: Trace::Off,
        encoded: 0.0,
        ..Setup::of(1)
    };
    let mut traffic = Traffic::new(Cluster::led_by(A, setup), 1);
    traffic.offer([Offer {
        bank: 1,
        mix: vec![(200, 1.0)],
        rate: Some(RATE),
        replicas: vec![A],
    }]);
    let began = traffic.run_for(seconds(1)).end;
    let mut longest_replay = 0;
    for _ in 0..90 {
        traffic.run_for(millis(50));
        let status = traffic.cluster.status(A);
        longest_replay = longest_replay.max(status.applied - status.checkpoint);
    }
    let span = began..traffic.now();
    let was_strained = traffic.cluster.status(A).flow.is_disk_strained;
    traffic.finish();
    Outcome {
        was_strained,
        p99: traffic.p99(&span, |_| true),
        longest_replay,
    }
}

#[test]
fn on_a_slow_disk_compactions_yield_to_payments_and_checkpoints_lag_only_so_far() {
    let fast = load(micros(50), micros(2));
    let slow = load(micros(700), micros(45));
    assert!(slow.was_strained && !fast.was_strained, "{fast:?} {slow:?}");
    assert!(slow.p99 < millis(80), "{slow:?}");
    // Here every segment ends with a checkpoint, so on the fast disk a replay has about two segments.
    let ratio = slow.longest_replay as f64 / fast.longest_replay as f64;
    assert!((1.3..2.7).contains(&ratio), "{fast:?} {slow:?}");
}

#[test]
fn a_log_that_outruns_one_put_at_a_time_is_archived_promptly_and_not_read_back_from_the_disk() {
    let setup = Setup {
        tuning: Tuning::default(),
        // An object is 256 KiB, and the log grows by about three of those during a put.
        geometry: Geometry {
            log_file_blocks: 64,
            ..Geometry::STANDARD
        },
        buckets: 1,
        trace: Trace::Off,
        encoded: 0.0,
        ..Setup::of(1)
    };
    let mut cluster = Cluster::led_by(A, setup);
    cluster.assert_archived().bucket(0).service().latency = millis(100);
    let mut traffic = Traffic::new(cluster, 1);
    traffic.offer([Offer {
        bank: 1,
        mix: vec![(200, 1.0)],
        rate: Some(100_000.0),
        replicas: vec![A],
    }]);
    traffic.run_for(seconds(4));
    let read_before = traffic.cluster.world.drive(ReplicaId(A)).blocks_read;
    traffic.run_for(seconds(3));

    let read = traffic.cluster.world.drive(ReplicaId(A)).blocks_read - read_before;
    let lag = traffic.cluster.status(A).archive.unwrap().buckets[0].lag;
    assert!(lag < seconds(1) && read < 300, "{lag:?}, {read} blocks");
    traffic.finish();
    assert_eq!(traffic.cluster.assert_archived().verify_archive(0), []);
}
