//! How fast a replica catches up: it takes what payments leave, and distance costs it little.

use std::time::Duration;

use mendlog_replica::{Event, Lane, Tuning};
use mendlog_sim::flow::{Offer, Traffic};
use mendlog_sim::{Cluster, Messages, Setup, Trace, micros, millis, seconds};

use crate::fixtures::*;

const BANKS: u32 = 4;
/// Transfers a second. With their attachments, the log grows as it does at half a million.
const RATE: f64 = 5_000.0;

/// Three sites with default settings. The window is so wide that no lag here is worth a state transfer.
fn sites(site_latency: Duration) -> Setup {
    Setup {
        tuning: Tuning {
            window_blocks: 16_384,
            ..Tuning::default()
        },
        site_latency,
        trace: Trace::Off,
        encoded: 0.0,
        ..Setup::of(6)
    }
}

/// Crashes the third site, and starts a load on the others.
fn without_third_site(setup: Setup) -> Traffic {
    let mut traffic = Traffic::new(Cluster::led_by(A, setup), BANKS);
    traffic.cluster.crash([E, F]);
    traffic.attachment = vec![7; 4000];
    traffic.offer((1..=BANKS).map(|bank| Offer {
        bank,
        mix: vec![(4, 1.0)],
        rate: Some(RATE / f64::from(BANKS)),
        replicas: vec![A],
    }));
    traffic
}

/// Runs the load until `condition` holds on both replicas of the third site, and returns how long that took.
fn time_until(traffic: &mut Traffic, condition: impl Fn(&Cluster, u8) -> bool) -> Duration {
    let began = traffic.now();
    while ![E, F].iter().all(|&it| condition(&traffic.cluster, it)) {
        traffic.run_for(millis(20));
        assert!(traffic.now() - began < seconds(12), "it never catches up");
    }
    traffic.now() - began
}

fn is_level(cluster: &Cluster, replica: u8) -> bool {
    let status = cluster.status(replica);
    status.is_voting && status.applied + 1_000 > cluster.status(A).applied
}

#[test]
fn a_site_that_returns_leaves_payments_their_disks_and_is_level_within_twice_its_time_away() {
    let setup = Setup {
        block_time: micros(12),
        shares_bandwidth: true,
        ..sites(millis(10))
    };
    let mut traffic = without_third_site(setup);
    traffic.run_for(seconds(1));
    let before = traffic.run_for(seconds(1));
    let began = traffic.now();
    traffic.cluster.start([E, F]);
    let took = time_until(&mut traffic, is_level);
    traffic.finish();

    let [before, meanwhile] = [before, began..began + took].map(|it| traffic.p99(&it, |_| true));
    assert!(took < seconds(4), "{took:?}");
    assert!(meanwhile < before * 3 / 2, "{before:?} {meanwhile:?}");
}

#[test]
fn a_replay_is_background_work_only_while_the_cluster_can_spare_its_replica() {
    let mut traffic = without_third_site(sites(millis(1)));
    traffic.run_for(seconds(2));
    traffic.cluster.start([E, F]);
    traffic.run_for(millis(500));
    let applied_in = |traffic: &mut Traffic, span| {
        let before = traffic.cluster.status(F).applied;
        traffic.run_for(span);
        traffic.cluster.status(F).applied - before
    };

    traffic.cluster.stall([F], Lane::Resolve);
    let speed = applied_in(&mut traffic, millis(300)) as f64 / (0.3 * RATE);
    assert!((1.5..5.0).contains(&speed), "{speed} times the log's");

    traffic.cluster.unstall([F], Lane::Resolve);
    traffic.cluster.crash([C, D]);
    let took = time_until(&mut traffic, is_level);
    assert!(took < millis(1200), "{took:?}");
    traffic.finish();
}

#[test]
fn a_very_distant_site_pulls_from_every_backup_and_several_answers_at_a_time() {
    let mut traffic = without_third_site(sites(millis(1)));
    traffic.run_for(seconds(2));
    traffic.finish();
    let (near, far) = ([A, B, C, D], [E, F]);
    traffic
        .cluster
        .delay(near, far, millis(40))
        .delay(far, near, millis(40));
    traffic
        .cluster
        .tap(Messages::of("pull").from([F]))
        .start([F]);
    let mut time_of = |megabytes: u64| {
        traffic
            .cluster
            .run_until("it has pulled that much", |cluster| {
                cluster.status(F).counters.catch_up_bytes >= megabytes << 20
            });
        traffic.now()
    };
    let began = time_of(6);
    let round_trips = (time_of(24) - began).div_duration_f64(millis(80));

    // One pull at a time would take nine.
    assert!(round_trips < 5.0, "{round_trips} round trips");
    let pulls = [B, C, D].map(|it| traffic.cluster.held(&Messages::all().to([it])));
    assert!(pulls.iter().all(|&it| it >= 2), "{pulls:?}");
}

#[test]
fn blank_disks_at_a_distant_site_are_rebuilt_in_few_round_trips() {
    let mut setup = sites(millis(10));
    setup.geometry.segment_blocks = 2048;
    setup.tuning.window_blocks = 2048;
    let mut traffic = without_third_site(setup);
    traffic.run_for(seconds(3));
    traffic.finish();
    traffic.cluster.wipe([E, F]).start([E, F]);

    let voting = time_until(&mut traffic, |cluster, it| cluster.status(it).is_voting);
    let whole = time_until(&mut traffic, |cluster, it| {
        let mut events = cluster.replica_events(it);
        events.any(|it| matches!(it, Event::HistoryFetched(_)))
    });
    let status = traffic.cluster.status(F);
    assert_eq!(status.counters.found_damaged_blocks, 0);
    assert!(status.counters.catch_up_bytes > 60 << 20);
    assert!(voting + whole < millis(800), "{voting:?} and {whole:?}");
}

/// Delays what the primary sends, as the queues on its links do while it also feeds a returning site.
fn queue_at_the_primary(traffic: &mut Traffic, span: Duration) {
    traffic.cluster.delay([A], [B, C, D, E, F], millis(45));
    traffic.run_for(span);
    traffic.cluster.heal();
}

#[test]
fn a_busy_primary_keeps_the_lead_through_its_own_queues_but_not_if_it_stays_distant() {
    let mut traffic = without_third_site(sites(millis(10)));
    traffic.cluster.start([E, F]);
    traffic.run_for(seconds(3));
    let view = traffic.cluster.status(A).view;
    for _ in 0..2 {
        queue_at_the_primary(&mut traffic, seconds(4));
        traffic.run_for(millis(500));
    }
    assert_eq!(traffic.cluster.status(A).view, view);

    queue_at_the_primary(&mut traffic, seconds(12));
    assert_ne!(traffic.cluster.leader(), Some(A));
    traffic.finish();
}
