//! A site that returns while the other four replicas commit without it.

use std::ops::Range;
use std::time::Duration;

use mendlog_replica::{Event, Tuning};
use mendlog_replica_api::config::UPLOAD_PERIOD;
use mendlog_replica_api::message::Body;
use mendlog_sim::flow::{Offer, Traffic};
use mendlog_sim::{Cluster, Messages, Setup, Trace, millis, seconds, transfer};
use mendlog_store::BLOCK_SIZE;

use crate::fixtures::*;

const BANKS: u32 = 4;
/// Transfers a second. With their attachments, the log grows by about 20 MB a second.
const RATE: f64 = 5_000.0;

fn three_sites() -> Setup {
    Setup {
        tuning: Tuning::default(),
        site_latency: millis(10),
        trace: Trace::Off,
        encoded: 0.0,
        ..Setup::of(6)
    }
}

/// Cuts the third site off, and starts a load of `rate` transfers a second on the others.
fn without_third_site(setup: Setup, rate: f64) -> Traffic {
    let mut traffic = Traffic::new(Cluster::led_by(A, setup), BANKS);
    traffic.cluster.run_for(millis(500)).partition([E, F]);
    traffic.attachment = vec![7; 4000];
    traffic.offer((1..=BANKS).map(|bank| Offer {
        bank,
        mix: vec![(4, 1.0)],
        rate: Some(rate / f64::from(BANKS)),
        replicas: vec![A],
    }));
    traffic
}

/// A loaded cluster whose third site has been cut off for `absence`, and still is.
fn after_a_cut(absence: Duration) -> Traffic {
    let mut traffic = without_third_site(three_sites(), RATE);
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
        let token = traffic.cluster.submit(B, transfer(1, 2, 1));
        assert!(traffic.cluster.response(token).is_ok());
        let pause = traffic.now() - began;
        println!("{lost} after {after} ms: {pause:?}");
        assert!(pause < millis(500), "{lost} after {after} ms: {pause:?}");
    }
}

/// Runs the load until `replicas` have applied the log, and returns that time.
fn until_level(traffic: &mut Traffic, replicas: &[u8]) -> Range<Duration> {
    let began = traffic.now();
    let is_level =
        |cluster: &Cluster, it| cluster.status(it).applied + 1_000 > cluster.status(A).applied;
    while !replicas.iter().all(|&it| is_level(&traffic.cluster, it)) {
        traffic.run_for(millis(20));
        assert!(traffic.now() - began < seconds(8), "it never catches up");
    }
    began..traffic.now()
}

/// The blocks in the answers that have been tapped from `senders`.
fn pulled_from(cluster: &Cluster, senders: impl IntoIterator<Item = u8>) -> usize {
    let wanted = Messages::of("pulled").from(senders);
    let packets = cluster.world.network.held.iter();
    let blocks = packets.filter(|it| wanted.matches(it)).map(|it| {
        let Body::Pulled { batches, .. } = &it.message.body else {
            unreachable!()
        };
        batches.iter().map(|it| it.blocks().len()).sum::<usize>()
    });
    blocks.sum()
}

#[test]
fn the_missed_log_crosses_the_line_once_and_spares_the_primary() {
    for has_restarted in [false, true] {
        let mut traffic = after_a_cut(seconds(3));
        if has_restarted {
            traffic.cluster.reboot([E, F]);
        }
        reconnect(&mut traffic).tap(Messages::of("pulled"));
        let span = until_level(&mut traffic, &[E, F]);
        traffic.finish();

        let cluster = &traffic.cluster;
        let needed = cluster.status(E).counters.catch_up_bytes as usize / BLOCK_SIZE;
        let [primary, all] = [A..B, A..E].map(|it| pulled_from(cluster, it));
        println!("{span:?}: {all} blocks for {needed}, and {primary} from the primary");
        assert!(all < needed * 5 / 4 && primary < needed / 50);
        assert!(span.end - span.start < seconds(5));
    }
}

#[test]
fn a_return_over_nearly_full_links_raises_the_p99_by_under_half() {
    let mut traffic = after_a_cut(Duration::ZERO);
    traffic.cluster.world.setup.link_bytes_per_second = Some(80_000_000);
    traffic.run_for(seconds(1));
    let before = traffic.run_for(seconds(2));
    reconnect(&mut traffic);
    let meanwhile = until_level(&mut traffic, &[E, F]);
    traffic.finish();

    let [before, meanwhile] = [before, meanwhile].map(|it| traffic.p99(&it, |_| true));
    assert!(meanwhile < before * 3 / 2, "{before:?} {meanwhile:?}");
}

#[test]
fn a_backup_does_not_wait_for_a_neighbour_that_is_stuck() {
    let mut traffic = after_a_cut(seconds(2));
    reconnect(&mut traffic).lose(Messages::of("pulled").to([E]));
    let span = until_level(&mut traffic, &[F]);
    traffic.finish();
    assert!(span.end - span.start < seconds(5), "{span:?}");
}

#[test]
fn a_state_transfer_takes_only_the_room_that_the_links_have() {
    let mut setup = three_sites();
    setup.geometry.segment_blocks = 512;
    setup.link_bytes_per_second = Some(45_000_000);
    let mut traffic = without_third_site(setup, RATE / 2.0);
    traffic.run_for(seconds(10));
    let before = traffic.run_for(seconds(2));
    traffic.cluster.heal();
    let began = traffic.now();
    let has_history = |cluster: &Cluster, replica| {
        let mut events = cluster.replica_events(replica);
        events.any(|it| matches!(it, Event::HistoryFetched(_)))
    };
    while ![E, F].iter().all(|&it| has_history(&traffic.cluster, it)) {
        traffic.run_for(millis(20));
        assert!(traffic.now() - began < seconds(8), "it never catches up");
    }
    let meanwhile = began..traffic.now();
    traffic.finish();

    let [before, meanwhile] = [before, meanwhile].map(|it| traffic.p99(&it, |_| true));
    assert!(meanwhile < before + millis(45), "{before:?} {meanwhile:?}");
}

#[test]
fn a_backup_that_is_far_behind_leaves_its_turn_at_the_archive_to_the_next() {
    let mut setup = Setup::of(6);
    setup.buckets = 1;
    setup.tuning.window_blocks = 16;
    let mut cluster = Cluster::led_by(A, setup);
    cluster.run_for(seconds(2));
    for kind in ["prepare", "passed", "pulled", "commit-hash"] {
        cluster.lose(Messages::of(kind).to([B]));
    }
    let pay = |cluster: &mut Cluster| {
        let token = cluster.submit(A, transfer(1, 2, 1));
        assert!(cluster.response(token).is_ok());
    };
    (0..20).for_each(|_| pay(&mut cluster));
    pay(cluster.run_for(seconds(2)));

    let (began, paid) = (cluster.world.now(), cluster.status(A).applied);
    cluster.run_until("the payment is uploaded", |it| {
        it.archive_status(C).uploaded >= paid
    });
    let took = cluster.world.now() - began;
    assert!(took < UPLOAD_PERIOD + millis(200), "{took:?}");
}

#[test]
fn a_short_absence_from_a_busy_cluster_is_replayed_although_a_checkpoint_is_small() {
    let mut setup = three_sites();
    setup.geometry.segment_blocks = 512;
    let mut traffic = without_third_site(setup, RATE);
    traffic.cluster.heal();
    traffic.run_for(seconds(1));
    traffic.cluster.partition([E, F]);
    traffic.run_for(seconds(2));
    traffic.cluster.heal();
    until_level(&mut traffic, &[E, F]);
    traffic.finish();

    let is_transfer = |event: &Event| matches!(event, Event::StateTransferStarted(_));
    assert!(!traffic.cluster.has_event(is_transfer));
}
