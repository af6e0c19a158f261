//! Flow control: admission, fairness and the replication window. `make flow-control` tries many
//! more scenarios.

use mendlog_ledger::{BankId, Caller, ClientId, Operation, Request, RequestId};
use mendlog_replica::{Call, CallToken, Lane, Overload, Rejection, Tuning, Unavailability};
use mendlog_sim::flow::{Offer, Requirement, Scenario, Traffic};
use mendlog_sim::{Cluster, Messages, Setup, Trace, micros, millis, seconds, transfer};

use crate::fixtures::*;

/// The seed of a scenario with three sites and slow disks. Slow disks keep the test quick, since
/// there are fewer transfers to simulate.
const SCENARIO: u64 = 3;

#[test]
fn half_the_peak_throughput_is_served_promptly_in_a_mix_of_sizes() {
    Scenario::draw(SCENARIO).check(Requirement::Rate);
}

#[test]
fn twice_the_peak_throughput_is_shared_fairly_and_small_banks_are_not_refused() {
    Scenario::draw(SCENARIO).check(Requirement::Overload);
}

#[test]
fn a_flood_keeps_its_rate_and_a_small_bank_is_served_beside_it() {
    Scenario::draw(SCENARIO).check(Requirement::Flood);
}

#[test]
fn the_backlog_of_an_outage_drains_at_nearly_the_peak_throughput() {
    Scenario::draw(SCENARIO).check(Requirement::Drain);
}

#[test]
fn one_bank_keeps_the_pipeline_full_between_distant_sites() {
    let recorded = Scenario::draw(18).peak();
    // What this scenario reaches if a batch leaves the window as soon as it has its acks.
    let unrecorded = 180_000.0;
    assert!(
        recorded >= 0.85 * unrecorded,
        "the pipeline is not full: {recorded} of {unrecorded}"
    );
}

#[test]
fn half_the_peak_is_served_promptly_in_small_requests_on_slow_disks() {
    for seed in [6, 48] {
        Scenario::draw(seed).check(Requirement::Rate);
    }
}

#[test]
fn a_primary_whose_disk_drifts_behind_under_overload_keeps_leading() {
    Scenario::draw(28).check(Requirement::Overload);
}

#[test]
fn small_banks_are_served_promptly_in_an_overload_with_large_requests() {
    for seed in [7, 0] {
        Scenario::draw(seed).check(Requirement::Overload);
    }
}

#[test]
fn a_small_bank_is_served_promptly_beside_a_flood_between_distant_sites() {
    Scenario::draw(39).check(Requirement::Flood);
}

#[test]
fn small_banks_are_served_promptly_in_an_overload_with_small_requests() {
    Scenario::draw(30).check(Requirement::Overload);
}

#[test]
#[should_panic(expected = "the flood kept only")]
fn known_bug_s724_a_flood_keeps_its_rate_beside_payments_on_wide_disks_with_slow_flushes() {
    Scenario::draw(44).check(Requirement::Flood);
}

/// Sends `replica` a request of `transfers` transfers from `bank`, and does not wait for the
/// answer.
fn send(cluster: &mut Cluster, replica: u8, bank: u32, transfers: usize) -> CallToken {
    let numbered = cluster.request_all(vec![Operation::Transfer(transfer(1, 2, 1)); transfers]);
    let id = RequestId {
        caller: Caller::Bank(BankId(bank)),
        client: ClientId(1),
        number: numbered.id().number,
    };
    let request = Request::new(id, &numbered.operations().collect::<Vec<_>>()).unwrap();
    cluster.call(replica, Call::Write(request))
}

#[test]
fn a_replica_with_a_backlog_of_large_writes_still_forwards_small_ones() {
    let mut cluster = with_open_windows(6);
    cluster.hold(Messages::of("forward"));
    let large = [(); 3].map(|()| send(&mut cluster, F, 1, 10_000));
    assert_eq!(
        cluster.run_for(millis(10)).status(F).flow.admission.items,
        10_000
    );

    cluster.clear_rules_for("forward");
    for bank in [1, 2] {
        let small = send(&mut cluster, F, bank, 1);
        assert!(cluster.run_for(millis(20)).is_answered(small));
    }
    cluster.release(Messages::all());
    assert!(
        large
            .into_iter()
            .all(|token| cluster.response(token).is_ok())
    );
}

#[test]
fn a_backlog_that_does_not_move_is_shed_and_only_its_own_bank_is_refused() {
    let mut cluster = six();
    let max_delay = cluster.world.setup.tuning.max_queue_delay;
    cluster.hold(Messages::of("forward"));
    let flood: Vec<_> = (0..80).map(|_| send(&mut cluster, F, 1, 200)).collect();
    let last = *flood.last().unwrap();
    cluster.run_for(millis(10)).clear_rules_for("forward");

    let other = send(&mut cluster, F, 2, 200);
    // Its answer raises the limit, which would let the backlog move.
    cluster.run_for(micros(300)).hold(Messages::of("forward"));
    assert!(cluster.run_for(millis(20)).is_answered(other));
    cluster.assert_unanswered(last, max_delay - millis(50));
    assert_eq!(
        cluster.response(last),
        Err(Rejection::Overloaded(Overload::Admission))
    );
    assert!(cluster.response(other).is_ok());

    // The requests that were in flight are forwarded again and answered, and the bank's later
    // requests are then served as usual.
    cluster.clear_rules_for("forward");
    assert!(cluster.response(flood[0]).is_ok());
    let later = send(cluster.run_for(millis(100)), F, 1, 200);
    assert!(cluster.run_for(millis(20)).response(later).is_ok());
}

#[test]
fn a_bank_without_a_backlog_enters_a_window_that_small_requests_have_filled() {
    let mut cluster = with_open_windows(6);
    cluster.stall(ALL, Lane::Apply);
    for replica in [E, F].repeat(60) {
        send(&mut cluster, replica, 1, 200);
    }
    let full = cluster.run_for(millis(50)).status(A).flow;
    assert_eq!(full.window_used, full.window_limit);

    send(&mut cluster, D, 2, 1);
    let window = cluster.run_for(millis(20)).status(A).flow.window_used;
    assert_eq!(window, full.window_used + 1);
}

#[test]
fn large_requests_queue_less_deeply_at_a_slow_disk_while_a_payment_is_in_flight() {
    let sealed_beside = |payments| {
        let mut cluster = with_open_windows(1);
        cluster.stall([A], Lane::Log);
        for _ in 0..payments {
            send(&mut cluster, A, 1, 1);
        }
        for bank in 2..12 {
            send(cluster.run_for(millis(3)), A, bank, 2_000);
        }
        cluster.run_for(millis(20)).status(A).flow.window_used
    };
    assert_eq!(sealed_beside(0), 16_000);
    assert_eq!(sealed_beside(1), 12_001);
}

#[test]
fn a_payment_between_two_large_batches_is_written_without_the_second() {
    let mut cluster = Cluster::of(1);
    let writes = |cluster: &Cluster| cluster.status(A).counters.log_appends.count();
    let before = writes(cluster.settle());
    cluster.stall([A], Lane::Log);
    let calls = [1, 7_500, 1, 7_500].map(|size| send(cluster.run_for(millis(10)), A, 1, size));
    cluster.run_for(millis(10)).unstall([A], Lane::Log);
    assert!(calls.into_iter().all(|call| cluster.response(call).is_ok()));
    assert_eq!(writes(&cluster) - before, 3);
}

#[test]
fn a_primary_whose_answers_are_overdue_seals_nothing_more_until_it_has_applied_them() {
    let mut cluster = Cluster::of(1);
    let call_timeout = cluster.world.setup.tuning.call_timeout;
    let overdue = send(cluster.stall([A], Lane::Apply), A, 1, 1_000);
    assert!(cluster.response(overdue).is_err());

    // The primary's earlier batches are overdue. It must refuse this request instead of logging it,
    // since logging it would only lengthen a backlog whose callers have already given up.
    let logged = cluster.run_for(call_timeout / 4).status(A).durable;
    let refused = send(&mut cluster, A, 2, 1);
    assert_eq!(
        cluster.response(refused),
        Err(Rejection::Overloaded(Overload::Sequencer))
    );
    assert_eq!(cluster.status(A).durable, logged);

    let later = send(cluster.unstall([A], Lane::Apply), A, 2, 1);
    assert!(cluster.response(later).is_ok());
}

#[test]
fn after_an_overdue_batch_the_window_starts_small_and_grows_back() {
    let mut cluster = Cluster::of(1);
    let usual = cluster.status(A).flow.window_limit;
    let overdue = send(cluster.stall([A], Lane::Apply), A, 1, 1_000);
    assert!(cluster.response(overdue).is_err());
    cluster.run_for(seconds(1)).unstall([A], Lane::Apply);
    assert!(cluster.run_for(millis(100)).status(A).flow.window_limit < usual / 100);

    for _ in 0..2 {
        let prompt = send(&mut cluster, A, 1, 10_000);
        assert!(cluster.response(prompt).is_ok());
    }
    assert!(cluster.status(A).flow.window_limit >= usual);
}

#[test]
fn an_overdue_batch_that_fills_the_log_starts_the_window_small_too() {
    let mut setup = Setup::of(1);
    setup.tuning.window_blocks = 4;
    let mut cluster = Cluster::with(setup);
    let usual = cluster.status(A).flow.window_limit;
    // This batch puts the log so far ahead of the state machine that no more may be sealed.
    let overdue = send(cluster.stall([A], Lane::Apply), A, 1, 1_000);
    assert!(cluster.response(overdue).is_err());
    cluster.run_for(seconds(1));

    cluster.unstall([A], Lane::Apply).run_for(millis(100));
    assert!(cluster.status(A).flow.window_limit < usual / 100);
}

#[test]
fn a_new_primary_does_not_add_to_an_overdue_backlog_that_it_inherits() {
    let mut cluster = six();
    let overdue = send(cluster.stall(ALL, Lane::Apply), B, 1, 1_000);
    assert!(cluster.response(overdue).is_err());
    let primary = cluster.run_for(seconds(1)).crash([A]).primary();

    let logged = cluster.status(primary).durable;
    let waiting = send(&mut cluster, primary, 2, 1);
    assert_eq!(cluster.run_for(seconds(1)).status(primary).durable, logged);
    assert!(
        cluster
            .unstall(B..=F, Lane::Apply)
            .response(waiting)
            .is_ok()
    );
}

#[test]
fn a_backup_whose_state_machine_was_lately_overdue_begins_its_view_with_a_small_window() {
    let mut cluster = six();
    let usual = cluster.status(A).flow.window_limit;
    let overdue = send(cluster.stall(ALL, Lane::Apply), B, 1, 1_000);
    assert!(cluster.response(overdue).is_err());
    cluster.run_for(seconds(1)).unstall(ALL, Lane::Apply);

    let primary = cluster.run_for(millis(100)).crash([A]).primary();
    let window = cluster
        .run_for(millis(100))
        .status(primary)
        .flow
        .window_limit;
    assert!(window < usual / 100, "{window} against {usual}");
}

#[test]
fn a_new_primary_starts_with_a_window_for_the_rate_that_it_has_just_seen() {
    let first_window = |lull| {
        let mut cluster = six();
        for _ in 0..60 {
            send(cluster.run_for(millis(10)), A, 1, 1_000);
        }
        let primary = cluster.run_for(lull).crash([A]).primary();
        cluster
            .run_for(millis(20))
            .status(primary)
            .flow
            .window_limit
    };
    let busy = first_window(millis(10));
    assert!((4_000..=6_000).contains(&busy), "{busy}");
    assert_eq!(first_window(seconds(2)), 1_000);
}

/// The window is full for a moment after the fail-over. Batches that were then sealed only by their timer
/// would carry little more than is offered, and the backlog would stay.
#[test]
fn the_backlog_of_a_fail_over_between_distant_sites_is_sealed_as_fast_as_the_window_allows() {
    const BANKS: u32 = 12;
    let setup = Setup {
        tuning: Tuning::default(),
        geometry: mendlog_store::Geometry::STANDARD,
        site_latency: millis(10),
        trace: Trace::Off,
        encoded: 0.0,
        ..Setup::of(6)
    };
    let mut traffic = Traffic::new(Cluster::led_by(A, setup), BANKS);
    traffic.offer((1..=BANKS).map(|bank| Offer {
        bank,
        mix: vec![(50, 0.5), (400, 0.5)],
        rate: Some(380_000.0 * f64::from(bank).powf(-1.3)),
        replicas: vec![C + (bank % 4) as u8],
    }));
    traffic.run_for(millis(700));
    traffic.cluster.pause([A, B]);
    let fail_over = traffic.run_for(millis(500));
    traffic.finish();

    let p99 = traffic.p99(&fail_over, |_| true);
    assert!(p99 < millis(330), "{p99:?}");
}

#[test]
fn time_without_a_primary_does_not_count_as_overload() {
    let mut cluster = six();
    cluster.crash([A, B, C]);
    let waiting = [(); 4].map(|()| send(&mut cluster, F, 1, 10_000));
    cluster.run_for(seconds(2)).start([A, B, C]);
    assert!(
        waiting
            .into_iter()
            .all(|token| cluster.response(token).is_ok())
    );
}

#[test]
fn a_call_that_cannot_be_answered_is_told_why() {
    let mut cluster = six();
    let lost = send(cluster.lose(Messages::of("forward")), F, 1, 1);
    assert_eq!(
        cluster.response(lost),
        Err(Rejection::Unavailable(Unavailability::Deadline))
    );

    let isolated = send(cluster.heal().partition([F]).run_for(seconds(1)), F, 1, 1);
    assert_eq!(
        cluster.response(isolated),
        Err(Rejection::Unavailable(Unavailability::CutOff))
    );

    let too_few = send(cluster.heal().crash([A, B, C]).run_for(seconds(1)), F, 1, 1);
    assert_eq!(
        cluster.response(too_few),
        Err(Rejection::Unavailable(Unavailability::NoPrimary))
    );
}

#[test]
fn a_lost_forward_is_sent_again_in_time_however_long_the_timeout_is() {
    let mut cluster = six();
    cluster.world.setup.tuning.timeout = seconds(1);
    cluster.reboot([F]).run_until_caught_up(F);
    let token = send(cluster.lose(Messages::of("forward")), F, 1, 1);
    assert!(
        cluster
            .run_for(millis(10))
            .clear_rules_for("forward")
            .response(token)
            .is_ok()
    );
}

/// A new ledger's first segments are small, and an idle replica flushes segments slowly. A sudden
/// flood fills several segments before flushing has sped up. Applying must not stop to wait for
/// those flushes.
#[test]
fn a_sudden_flood_on_a_quiet_ledger_does_not_make_payments_wait_for_maintenance() {
    let setup = Setup {
        disk_latency: micros(50),
        block_time: micros(10),
        encoded: 0.0,
        ..Setup::of(3)
    };
    let mut cluster = Cluster::led_by(A, setup);
    let pay = |cluster: &mut Cluster| {
        let began = cluster.world.now();
        let payment = send(cluster, A, 2, 1);
        cluster.response(payment).unwrap();
        cluster.world.now() - began
    };
    for _ in 0..30 {
        pay(cluster.run_for(millis(10)));
    }
    let waits = [(); 24].map(|()| {
        send(&mut cluster, A, 1, 10_000);
        pay(cluster.run_for(millis(2)))
    });
    assert!(waits.iter().all(|&wait| wait < millis(15)), "{waits:.1?}");
}
