//! The adaptive timeout: machines and links that repeatedly stall for longer than the timeout.

use std::time::Duration;

use mendlog_replica::{Event, Lane, Role};
use mendlog_sim::{Cluster, Messages, millis, seconds, transfer};

use crate::fixtures::*;

/// In each round, holds these messages back for 300 ms, and then commits a payment.
fn stall(cluster: &mut Cluster, held: &[Messages], rounds: u32) {
    for _ in 0..rounds {
        held.iter()
            .for_each(|messages| _ = cluster.hold(messages.clone()));
        cluster.run_for(millis(300)).heal().release(Messages::all());
        cluster.run_for(millis(200)).commit(transfer(1, 2, 1));
    }
}

/// Freezes the primary, and returns how long it takes for another replica to lead.
fn time_failover(cluster: &mut Cluster) -> Duration {
    let primary = cluster.primary();
    let began = cluster.world.now();
    let others = cluster.all_but([primary]);
    cluster.pause([primary]).run_until("another leads", |it| {
        others
            .iter()
            .any(|&other| it.status(other).role == Role::Primary)
    });
    let took = cluster.world.now() - began;
    cluster
        .assert_served_by(others)
        .resume([primary])
        .assert_converges();
    took
}

#[test]
fn a_cluster_in_which_everything_stalls_stops_changing_its_primary() {
    let mut cluster = six();
    stall(&mut cluster, &[Messages::all()], 4);

    let view = cluster.status(A).view;
    stall(&mut cluster, &[Messages::all()], 100);
    assert_eq!(cluster.status(A).view, view);
}

#[test]
fn stalls_delay_a_failover_only_until_they_are_forgotten() {
    let mut cluster = six();
    let timeout = cluster.world.setup.tuning.timeout;
    stall(&mut cluster, &[Messages::all()], 4);
    assert!((timeout * 2..timeout * 10).contains(&time_failover(&mut cluster)));

    cluster.run_for(seconds(35));
    assert!(ALL.iter().all(|&replica| {
        cluster
            .replica_events(replica)
            .any(|event| *event == Event::Steady)
    }));
    assert!(time_failover(&mut cluster) < timeout * 2);
}

#[test]
fn neither_three_stalls_nor_one_unsteady_site_delays_a_failover() {
    let site = vec![Messages::all().from([E, F]), Messages::all().to([E, F])];
    for (messages, rounds) in [(vec![Messages::all()], 3), (site, 10)] {
        let mut cluster = six();
        stall(&mut cluster, &messages, rounds);
        assert!(time_failover(&mut cluster) < cluster.world.setup.tuning.timeout * 2);
    }
}

#[test]
fn a_primary_that_stalls_alone_is_replaced() {
    let mut cluster = six();
    stall(&mut cluster, &[Messages::all().to([A])], 3);
    assert_ne!(cluster.primary(), A);
}

#[test]
fn stalls_do_not_delay_replacing_a_new_primary_whose_disk_has_hung() {
    let mut cluster = six();
    stall(&mut cluster, &[Messages::all()], 4);
    let old = cluster.primary();
    let new = cluster.stop([old]).primary();

    cluster
        .start([old])
        .stall([new], Lane::Log)
        .submit(new, transfer(1, 2, 1));
    assert_ne!(cluster.run_for(seconds(3)).primary(), new);
}

#[test]
fn one_failure_after_another_does_not_delay_the_next_failover() {
    let mut cluster = six();
    for _ in 0..10 {
        let primary = cluster.primary();
        cluster.pause([primary]).run_for(millis(250));
        assert!(
            cluster
                .all_but([primary])
                .iter()
                .any(|&other| cluster.status(other).role == Role::Primary)
        );
        cluster
            .run_for(seconds(1))
            .resume([primary])
            .run_for(seconds(1));
    }
}
