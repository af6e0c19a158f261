//! What a store charges for: requests while the ledger is idle, and downloads.

use std::num::NonZero;
use std::time::Duration;

use mendlog_replica::{Call, ROLL_CALL_WAIT};
use mendlog_sim::{Cluster, Setup, millis, replicas, seconds, transfer};

use crate::fixtures::*;
use crate::pruning::{archived, pass_epochs};
use crate::superseded::supersede_and_crash;

fn with_one_store(keep: Duration) -> Setup {
    Setup {
        buckets: 1,
        ..archived(6, keep)
    }
}

fn idle() -> Cluster {
    let mut cluster = Cluster::led_by(A, with_one_store(Duration::MAX));
    pass_epochs(&mut cluster, 2).assert_archived();
    cluster.run_for(seconds(63));
    cluster
}

fn calls_during(cluster: &mut Cluster, span: Duration) -> u64 {
    let before = cluster.bucket(0).service().calls;
    cluster.run_for(span).bucket(0).service().calls - before
}

fn bytes_read(cluster: &Cluster) -> u64 {
    cluster.bucket(0).service().bytes_read.iter().sum()
}

#[test]
fn an_idle_ledger_makes_three_requests_a_second_until_its_next_payment() {
    let mut cluster = idle();

    let calls = calls_during(&mut cluster, seconds(90));
    assert!(calls <= 3 * 90, "{calls}");

    cluster.commit(transfer(1, 2, 1));
    let calls = calls_during(&mut cluster, millis(300));
    assert!(calls >= 5 * 10, "only {calls} in all");
}

#[test]
fn an_idle_cluster_answers_a_roll_call_in_time_although_its_first_backup_hangs() {
    let mut cluster = idle();
    cluster.bucket(0).service().hangs_for = replicas([B]);
    let archive = cluster.world.archive(0).unwrap();

    archive.call_roll(7).unwrap();

    cluster.run_for(ROLL_CALL_WAIT);
    assert_eq!(archive.is_call_answered(7), Ok(true));
}

#[test]
fn every_replica_of_an_idle_cluster_stops_soon_after_it_is_replaced() {
    let mut cluster = idle();
    let began = cluster.world.now();

    supersede_and_crash(&mut cluster);

    assert!(cluster.world.now() - began < seconds(5));
}

#[test]
fn each_byte_is_downloaded_at_most_three_times_before_it_is_pruned() {
    let mut setup = with_one_store(Duration::ZERO);
    setup.geometry.segment_blocks = 16;
    setup.geometry.epoch_tiers = 1;
    let mut cluster = Cluster::led_by(A, setup);
    for _ in 0..8 {
        cluster.commit_blocks(32).run_for(seconds(2));
    }
    cluster.assert_archived().run_for(seconds(2));

    assert!(cluster.status(A).pruned_epochs >= 6);
    let bucket = cluster.bucket(0);
    let uploaded: usize = bucket.service().puts.iter().map(|it| it.2).sum();
    let ratio = bytes_read(&cluster) as f64 / uploaded as f64;
    assert!(ratio < 3.3, "{ratio}");
}

#[test]
fn the_scrub_keeps_to_the_rate_that_the_operator_has_set() {
    const RATE: u64 = 100_000;
    let mut setup = with_one_store(Duration::MAX);
    setup.tuning.archive_scrub_rate = NonZero::new(RATE);
    let mut cluster = Cluster::led_by(A, setup);
    pass_epochs(&mut cluster, 4).assert_archived();
    for replica in ALL {
        cluster.call(replica, Call::Scrub);
    }
    let before = bytes_read(cluster.run_for(seconds(1)));

    let read = bytes_read(cluster.run_for(seconds(10))) - before;

    assert!((RATE * 5..RATE * 12).contains(&read), "{read}");
}
