//! A replica that is short of processor time, and a large bank that moves, delay nobody else for long.

use std::ops::Range;
use std::time::Duration;

use mendlog_replica::{Rejection, Tuning, Unavailability};
use mendlog_sim::flow::{Offer, Traffic};
use mendlog_sim::{Cluster, Setup, Trace, micros, millis, seconds, transfer};

use crate::fixtures::*;

const BANKS: u32 = 6;
/// Transfers a second. With their attachments, the log grows as it does at a quarter of a million.
const RATE: f64 = 3_000.0;
/// The period of a processor quota.
const PERIOD: Duration = millis(100);

/// Three sites, 20 ms apart, with default settings.
fn sites(banks: u32) -> Traffic {
    let setup = Setup {
        tuning: Tuning::default(),
        site_latency: millis(10),
        disk_latency: micros(500),
        trace: Trace::Off,
        encoded: 0.0,
        ..Setup::of(6)
    };
    Traffic::new(Cluster::led_by(A, setup), banks)
}

/// Crashes the third site, and runs a load through D for a while.
fn without_third_site(attachment: usize) -> Traffic {
    let mut traffic = sites(BANKS);
    traffic.cluster.crash([E, F]);
    traffic.attachment = vec![7; attachment];
    traffic.offer((1..=BANKS).map(|bank| Offer {
        bank,
        mix: vec![(4, 1.0)],
        rate: Some(RATE / f64::from(BANKS)),
        replicas: vec![D],
    }));
    traffic.run_for(seconds(2));
    traffic
}

/// Runs the load while `replica` has the time to apply half of it. Like a container with a quota, it is
/// stopped for as long as it has overdrawn that.
fn run_with_quota(traffic: &mut Traffic, replica: u8, periods: u32) -> Range<Duration> {
    let began = traffic.now();
    let mut debt = Duration::ZERO;
    for _ in 0..periods {
        let before = traffic.cluster.status(replica).applied;
        let stop = debt.min(PERIOD * 4 / 5);
        run_after_stop(traffic, &[replica], stop);
        let applied = traffic.cluster.status(replica).applied.0 - before.0;
        debt = Duration::from_secs_f64(applied as f64 / RATE).saturating_sub(PERIOD / 2);
    }
    began..traffic.now()
}

/// Runs the load for one period, with `whom` stopped for its first part.
fn run_after_stop(traffic: &mut Traffic, whom: &[u8], stop: Duration) {
    traffic.cluster.pause(whom.to_vec());
    traffic.run_for(stop);
    traffic.cluster.resume(whom.to_vec());
    traffic.run_for(PERIOD - stop);
}

fn turns_callers_away(traffic: &Traffic, replica: u8) -> bool {
    traffic.cluster.status(replica).trouble.contains("behind")
}

#[test]
fn a_backup_that_every_commit_needs_and_that_cannot_apply_the_log_slows_nobody_else() {
    for crowded in [B, C] {
        let mut traffic = without_third_site(4000);
        let view = traffic.cluster.status(A).view;
        let usual = traffic.run_for(seconds(1));
        run_with_quota(&mut traffic, crowded, 7);
        let call = traffic.cluster.submit(crowded, transfer(1, 2, 1));
        let refusal = traffic.cluster.response(call).unwrap_err();
        assert_eq!(refusal, Rejection::Unavailable(Unavailability::LeftBehind));

        let applied = traffic.cluster.status(crowded).applied;
        let beside = run_with_quota(&mut traffic, crowded, 30);
        let share = (traffic.cluster.status(crowded).applied - applied) as f64 / (3.0 * RATE);
        assert!(share > 0.3, "it applied only {share:.2} of the load");

        // It serves again once it has caught up, and does not flap.
        let mut refusing = Vec::new();
        for _ in 0..60 {
            traffic.run_for(PERIOD);
            refusing.push(turns_callers_away(&traffic, crowded));
        }
        refusing.dedup();
        assert_eq!(refusing, [true, false]);

        traffic.finish();
        let [usual, beside] = [usual, beside].map(|span| traffic.p99(&span, |_| true));
        assert!(beside < usual * 3 / 2, "from {usual:?} to {beside:?}");
        assert_eq!(traffic.cluster.status(A).view, view);
        traffic.cluster.assert_guarantees_hold();
    }
}

#[test]
fn a_crowded_primary_hands_over_within_two_seconds_under_a_heavy_load() {
    let mut traffic = without_third_site(4000);
    traffic.run_for(seconds(2));
    for _ in 0..20 {
        run_after_stop(&mut traffic, &[A], millis(30));
    }
    assert!(traffic.cluster.leader().is_some_and(|it| it != A));
}

#[test]
fn nobody_sheds_if_several_replicas_are_late_or_the_load_is_light() {
    for (whom, attachment) in [(&[A, B, C, D][..], 4000), (&[B, C], 4000), (&[B], 0)] {
        let mut traffic = without_third_site(attachment);
        let view = traffic.cluster.status(A).view;
        for _ in 0..15 {
            run_after_stop(&mut traffic, whom, millis(30));
            assert!(!whom.iter().any(|&it| turns_callers_away(&traffic, it)));
        }
        assert_eq!(traffic.cluster.status(A).view, view);
    }
}

#[test]
fn a_large_bank_that_moves_to_a_quiet_replica_at_a_fail_over_is_answered_in_one_round() {
    let mut traffic = sites(1);
    let through = |replica| Offer {
        bank: 1,
        mix: vec![(50, 1.0)],
        rate: Some(60_000.0),
        replicas: vec![replica],
    };
    traffic.offer([through(A)]);
    let began = traffic.run_for(millis(1500)).end;
    traffic.cluster.crash([A, B]);
    traffic.offer([through(E)]);
    let end = traffic.run_for(millis(600)).end;
    traffic.finish();
    let p99 = traffic.p99(&(began..end), |_| true);
    assert!(p99 < millis(270), "{p99:?}");
}
