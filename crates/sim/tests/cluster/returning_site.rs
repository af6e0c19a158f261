//! A site that returns while the other four replicas commit without it.

use std::time::Duration;

use mendlog_replica::{Event, Tuning};
use mendlog_sim::flow::{Offer, Traffic};
use mendlog_sim::{Cluster, Messages, Setup, Trace, millis, seconds};

use crate::fixtures::*;

const BANKS: u32 = 4;
/// Transfers a second. With their attachments, the log grows by about 20 MB a second.
const RATE: f64 = 5_000.0;

/// A loaded cluster whose third site has been cut off for `absence`, and still is.
fn after_a_cut(absence: Duration) -> Traffic {
    let setup = Setup {
        tuning: Tuning::default(),
        site_latency: millis(10),
        trace: Trace::Off,
        encoded: 0.0,
        ..Setup::of(6)
    };
    let mut traffic = Traffic::new(Cluster::led_by(A, setup), BANKS);
    traffic.cluster.run_for(millis(500)).partition([E, F]);
    traffic.attachment = vec![7; 4000];
    traffic.offer((1..=BANKS).map(|bank| Offer {
        bank,
        mix: vec![(4, 1.0)],
        rate: Some(RATE / f64::from(BANKS)),
        replicas: vec![A],
    }));
    traffic.run_for(absence);
    traffic
}

/// A large ledger's checkpoint would cost more than the log, so this keeps the site from taking one.
fn reconnect(traffic: &mut Traffic) -> &mut Cluster {
    traffic.cluster.heal().lose(Messages::of("commit-hash"))
}

fn has_skipped(cluster: &Cluster) -> bool {
    let mut events = [E, F].into_iter().flat_map(|it| cluster.replica_events(it));
    events.any(|event| matches!(event, Event::SkippedAhead(_)))
}

#[test]
fn a_site_whose_links_return_one_by_one_does_not_take_itself_for_needed() {
    for is_loaded in [true, false] {
        let mut traffic = after_a_cut(seconds(2));
        if !is_loaded {
            traffic.finish();
        }
        reconnect(&mut traffic)
            .lose(Messages::all().from([C, D]).to([E, F]))
            .lose(Messages::of("pulled"));
        traffic.run_for(seconds(1));
        traffic.finish();
        assert!(!has_skipped(&traffic.cluster), "loaded: {is_loaded}");
    }
}

#[test]
fn a_second_fault_at_the_moment_of_the_return_stops_payments_for_under_500_ms() {
    for (lost, after) in [(A, 0), (A, 500), (C, 0), (C, 500)] {
        let mut traffic = after_a_cut(seconds(2));
        reconnect(&mut traffic);
        traffic.run_for(millis(after));
        traffic.cluster.pause([lost]);
        let began = traffic.now();
        traffic.abandon_backlogs(|_| true);
        let token = traffic.cluster.submit(B, mendlog_sim::transfer(1, 2, 1));
        assert!(traffic.cluster.response(token).is_ok());
        let pause = traffic.now() - began;
        println!("{lost} after {after} ms: {pause:?}");
        assert!(pause < millis(500), "{lost} after {after} ms: {pause:?}");
    }
}
