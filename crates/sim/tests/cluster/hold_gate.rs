//! What a hold or a post waits for before it is stamped, in one site and with one of three sites down.

use std::time::Duration;

use mendlog_base::ReplicaId;
use mendlog_ledger::{Outcome, Transfer};
use mendlog_replica::Call;
use mendlog_sim::{Cluster, Messages, hold, micros, millis, seconds, transfer};

use crate::fixtures::*;
use crate::late_posts::place;

/// The primary and B are in one site, and C and D in another, with a round trip of 20 ms.
pub fn two_sites() -> Cluster {
    let mut cluster = six();
    cluster.stop([E, F]);
    cluster.delay([A, B], [C, D], millis(10));
    cluster.delay([C, D], [A, B], millis(10));
    cluster.run_for(seconds(1));
    cluster
}

pub fn wait_for(cluster: &mut Cluster, frontend: u8, transfer: Transfer) -> Duration {
    let began = cluster.world.now();
    let token = cluster.submit(frontend, transfer);
    while !cluster.run_for(millis(1)).is_answered(token) {}
    let wait = cluster.world.now() - began;
    cluster.response(token).unwrap();
    cluster.run_for(millis(100));
    wait
}

#[test]
fn a_hold_or_post_from_another_site_waits_for_no_distant_clock_even_behind_one_that_does() {
    for (slow, fast) in [(None, None), (Some(B), Some(C)), (Some(C), Some(A))] {
        let mut cluster = two_sites();
        cluster.jump_clock(slow, -30).jump_clock(fast, 30);
        let post = place(cluster.run_for(seconds(3)), 600);
        let plain = wait_for(cluster.run_for(millis(100)), C, transfer(1, 2, 1));
        for timed in [hold(1, 2, 1, 600), post] {
            cluster.submit(A, hold(1, 2, 1, 600));
            cluster.submit(B, hold(1, 2, 1, 600));
            let wait = wait_for(&mut cluster, C, timed);
            assert!(wait <= plain + millis(3), "{wait:?} against {plain:?}");
        }
        cluster.assert_guarantees_hold();
    }
}

#[test]
fn a_hold_from_the_primarys_site_waits_one_round_trip_and_delays_no_payment() {
    let mut cluster = two_sites();
    for frontend in [A, B] {
        let plain = wait_for(&mut cluster, frontend, transfer(1, 2, 1));
        assert!(wait_for(&mut cluster, frontend, hold(1, 2, 1, 600)) <= plain + millis(23));
        cluster.submit(frontend, hold(1, 2, 1, 600));
        assert!(wait_for(&mut cluster, frontend, transfer(1, 2, 1)) <= plain + millis(2));
    }
}

/// The mean wait of some transfers that follow each other, while other holds keep coming.
fn wait_among_holds(cluster: &mut Cluster, transfer: impl Fn() -> Transfer) -> Duration {
    const ROUNDS: u32 = 100;
    let began = cluster.world.now();
    for _ in 0..ROUNDS {
        let token = cluster.submit(A, transfer());
        while !cluster.is_answered(token) {
            cluster.submit(A, hold(3, 4, 1, 600));
            cluster.run_for(micros(100));
        }
        cluster.response(token).unwrap();
    }
    (cluster.world.now() - began) / ROUNDS
}

#[test]
fn in_one_site_a_hold_does_not_wait_for_a_round_of_all_the_clocks() {
    let mut cluster = six();
    cluster.run_for(seconds(1));
    let plain = wait_among_holds(&mut cluster, || transfer(1, 2, 1));
    let timed = wait_among_holds(&mut cluster, || hold(1, 2, 1, 600));
    assert!(timed <= plain + micros(950), "{timed:?} against {plain:?}");
}

#[test]
fn in_one_site_a_silent_or_wrong_clock_hardly_delays_a_hold() {
    for peer in [B, C, D, E, F] {
        for is_silent in [true, false] {
            let mut cluster = six();
            cluster.run_for(seconds(1));
            let usual = wait_for(&mut cluster, A, hold(1, 2, 1, 600));
            if is_silent {
                cluster.pause([peer]);
            } else {
                cluster.jump_clock([peer], 30);
            }
            let wait = wait_for(&mut cluster, A, hold(1, 2, 1, 600));
            assert!(wait <= usual + millis(5), "{wait:?} against {usual:?}");
        }
    }
}

/// The primary is suspended for 20 s with its clocks stopped. So is one more replica, or else that
/// one's clock is as far behind. A hold and a late post arrive as they wake.
#[test]
fn a_suspended_primary_and_any_second_wrong_clock_stamp_no_hold_or_post_early() {
    for second in [B, C, D] {
        for frontend in [A, B, C, D] {
            for suspended in [vec![A], vec![A, second]] {
                let mut cluster = two_sites();
                let post = place(&mut cluster, 15);
                cluster.lose(Messages::of("gossip").to(suspended.clone()));
                cluster.run_for(millis(30)).pause(suspended.clone());
                cluster.run_for(seconds(20)).jump_clock([A, second], -20);
                let requests = [post, hold(1, 2, 100, 15)].map(|it| cluster.request(it));
                for request in requests.clone() {
                    cluster
                        .world
                        .call(ReplicaId(frontend), Call::Write(request));
                }
                for &replica in &suspended {
                    cluster.world.resume(ReplicaId(replica), true);
                }
                cluster.run_for(millis(100)).heal().start([E]);

                let case = format!("{suspended:?} and {second}, through {frontend}");
                let outcomes = requests.map(|it| cluster.write(&it).outcomes[0]);
                assert_eq!(
                    outcomes,
                    [Outcome::HoldNotOpen, Outcome::Accepted],
                    "{case}"
                );
                assert_eq!(
                    cluster.run_for(seconds(5)).status(E).open_holds,
                    1,
                    "{case}"
                );
                cluster.assert_guarantees_hold();
            }
        }
    }
}
