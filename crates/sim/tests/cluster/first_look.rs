//! A cluster that was replaced, or is on old disks, acknowledges nothing if a store answers in the
//! time that its start takes anyway. No healthy cluster waits for that answer.

use std::sync::Arc;
use std::time::Duration;

use mendlog_archive::{MemoryBucket, OutageCause};
use mendlog_ledger::{AccountId, Caller};
use mendlog_replica::restore::{History, Plan, Sequential, Settings};
use mendlog_replica::{Call, StopReason};
use mendlog_sim::{Cluster, Setup, millis, replicas, seconds, transfer};
use mendlog_state::Query;

use crate::fixtures::*;

/// A cluster with an archive, just after a power cut. Every call gives the same one.
fn stopped() -> Cluster {
    let setup = Setup {
        buckets: 1,
        site_latency: millis(5),
        ..Setup::of(6)
    };
    let mut cluster = Cluster::led_by(A, setup);
    cluster.commit_blocks(3).assert_archived().crash(ALL);
    cluster
}

fn replace(cluster: &mut Cluster) -> &mut Cluster {
    let sources = cluster.restore_sources([]);
    let plan = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();
    (cluster.carry_out_restore(&plan, &sources, [], History::Recent)).unwrap();
    cluster
}

fn replaced() -> Cluster {
    let mut cluster = stopped();
    replace(&mut cluster);
    cluster
}

/// A stopped cluster whose store has payments that its disks lack.
fn rolled_back() -> Cluster {
    let mut later = stopped();
    later.start(ALL).assert_serves().assert_archived();
    let objects = later.bucket(0).objects.with_objects(|it| it.clone());
    let cluster = stopped();
    (cluster.bucket(0).objects).with_objects(|it| it.extend(objects));
    cluster
}

/// Starts the cluster with a payment and a read waiting at each replica, and keeps sending more.
/// Returns how long it took to answer one, if it did so within `limit`.
fn time_to_serve(cluster: &mut Cluster, limit: Duration) -> Option<Duration> {
    let began = cluster.start(ALL).world.now();
    let mut waiting = Vec::new();
    for step in 0..limit.as_millis() {
        for replica in ALL.into_iter().filter(|_| step % 20 == 0) {
            let payment = Call::Write(cluster.request(transfer(1, 2, 1)));
            waiting.push(cluster.call(replica, payment));
            let read = Query::Accounts(vec![AccountId(1)]);
            waiting.push(cluster.call(replica, Call::Read(Caller::Operator, read)));
        }
        cluster.run_for(millis(1));
        let answered: Vec<_> = (waiting.extract_if(.., |it| cluster.is_answered(*it))).collect();
        if answered.into_iter().any(|it| cluster.response(it).is_ok()) {
            return Some(cluster.world.now() - began);
        }
    }
    None
}

/// How long a healthy cluster takes to start, beside a store that never answers.
fn time_to_start() -> Duration {
    let mut healthy = stopped();
    healthy.bucket(0).service().hangs_for = replicas(ALL);
    time_to_serve(&mut healthy, millis(500)).expect("no payment waits for the store")
}

fn is_superseded(cluster: &Cluster, replica: u8) -> bool {
    let stopped = cluster.status(replica).stopped;
    matches!(stopped, Some(StopReason::Superseded(_)))
}

#[test]
fn a_replaced_cluster_serves_nothing_if_one_round_trip_fits_in_its_start() {
    let mut cluster = replaced();
    cluster.bucket(0).service().latency = time_to_start() / 2;

    assert_eq!(time_to_serve(&mut cluster, seconds(2)), None);
    assert!(ALL.iter().all(|&it| is_superseded(&cluster, it)));
}

#[test]
fn a_cluster_on_old_disks_serves_nothing_if_two_round_trips_fit_in_its_start() {
    let mut cluster = rolled_back();
    cluster.bucket(0).service().latency = time_to_start() / 4;

    assert_eq!(time_to_serve(&mut cluster, seconds(3)), None);
    let trouble = cluster.status(B).trouble;
    assert!(trouble.contains("one at a time"), "{trouble}");
}

#[test]
fn one_replica_that_reaches_the_store_keeps_the_others_from_serving() {
    for make in [replaced, rolled_back] {
        for reaches in ALL {
            let mut cluster = make();
            cluster.bucket(0).service().latency = millis(1);
            cluster.bucket(0).service().hangs_for = replicas(cluster.all_but([reaches]));

            assert_eq!(time_to_serve(&mut cluster, seconds(2)), None, "{reaches}");
            let others = cluster.all_but([reaches]);
            assert!(others.iter().all(|&it| !is_superseded(&cluster, it)));
        }
    }
}

#[test]
fn replaced_disks_that_were_recovered_serve_nothing_at_a_later_start() {
    let mut cluster = stopped();
    cluster.recover(ALL);
    replace(&mut cluster).bucket(0).service().outage = Some(OutageCause::Unreachable);
    cluster.start(ALL).assert_serves().assert_converges();
    cluster.crash(ALL).bucket(0).heal();
    cluster.bucket(0).service().latency = time_to_start() / 4;

    assert_eq!(time_to_serve(&mut cluster, seconds(2)), None);
}

#[test]
fn one_replica_with_the_wrong_store_does_not_stop_a_healthy_cluster() {
    for make in [replaced, rolled_back] {
        let objects = make().bucket(0).objects.with_objects(|it| it.clone());
        for misled in ALL {
            let wrong = Arc::<MemoryBucket>::default();
            wrong.with_objects(|it| it.extend(objects.clone()));
            let mut cluster = stopped();
            cluster.bucket(0).service().latency = millis(50);
            // The checkers let a replica stop only if the real store has some key like this one.
            let excuse = ("elsewhere-superseded".to_owned(), Default::default());
            (cluster.bucket(0).objects).with_objects(|it| it.extend([excuse]));
            cluster.bucket(0).divert_to([misled], wrong);

            assert!(time_to_serve(&mut cluster, seconds(3)).is_some());
            cluster.run_for(seconds(5));
            for replica in cluster.all_but([misled]) {
                let payment = Call::Write(cluster.request(transfer(1, 2, 1)));
                assert!(cluster.ask(replica, payment).is_ok());
            }
        }
    }
}

#[test]
fn a_replica_that_starts_late_does_not_take_the_clusters_own_entries_for_a_later_log() {
    let mut cluster = stopped();
    cluster.bucket(0).service().hangs_for = replicas([A, B, C, D]);
    cluster.start([A, B, C, D, E]).assert_serves();
    cluster.run_for(seconds(5)).crash([E]).start([F]);

    for _ in 0..50 {
        let payment = Call::Write(cluster.request(transfer(1, 2, 1)));
        assert!(cluster.run_for(millis(10)).ask(B, payment).is_ok());
    }
}
