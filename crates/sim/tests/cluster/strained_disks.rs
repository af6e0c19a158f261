//! Disks that are short of bandwidth: the log goes first, and checkpoints lag only so far.

use std::time::Duration;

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
