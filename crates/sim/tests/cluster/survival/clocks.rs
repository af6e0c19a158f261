//! The cluster clock: holds must expire on time although some clocks are wrong.
//! `assert_guarantees_hold` checks each expiry against real time.

use mendlog_base::ReplicaId;
use mendlog_replica::{Call, Event, Rejection, Unavailability};
use mendlog_sim::{Cluster, Fate, Messages, hold, millis, seconds, transfer};

use crate::cast::*;

/// Restarts only A to D after an outage, with the clocks of C and D wrong by `error` seconds. The
/// replicas have no way to tell which pair is right.
fn split(cluster: &mut Cluster, error: i64) -> &mut Cluster {
    cluster
        .stop(ALL)
        .jump_clock([C, D], error)
        .run_for(seconds(20))
        .start([A, B, C, D])
        .run_for(seconds(3))
}

/// Asserts that the one open hold, which has four seconds left, expires neither early nor late.
#[track_caller]
fn assert_it_expires_on_time(cluster: &mut Cluster) {
    assert_eq!(
        cluster.run_for(millis(3700)).status(B).open_holds,
        1,
        "the hold expired early"
    );
    assert_eq!(
        cluster.run_for(millis(1500)).status(B).open_holds,
        0,
        "the hold is overdue"
    );
    cluster.assert_promises_kept();
}

#[test]
fn case_13_holds_wait_while_two_clocks_stand_against_two_and_payments_do_not() {
    for error in [-10, 10, 86_400] {
        let mut cluster = six();
        split(&mut cluster, error).commit(transfer(1, 2, 100));
        let request = cluster.request(hold(1, 2, 100, 4));
        assert_eq!(
            cluster.ask(B, Call::Write(request.clone())),
            Err(Rejection::Unavailable(Unavailability::ClockInDoubt))
        );
        assert!(cluster.noted(|event| *event == Event::TimeInDoubt));

        cluster.start([E]).write(&request);
        assert_it_expires_on_time(&mut cluster);
    }
}

#[test]
fn case_13_nor_need_holds_wait_if_the_two_pairs_are_close() {
    for error in [-1, 1] {
        let mut cluster = six();
        split(&mut cluster, error).commit(hold(1, 2, 100, 4));

        assert_it_expires_on_time(cluster.start([E, F]));
    }
}

#[test]
fn case_13_two_fast_clocks_against_two_neither_hasten_an_expiry_nor_delay_it() {
    for error in [1, 86_400] {
        let mut cluster = six();
        cluster.commit(hold(1, 2, 100, 27));

        assert_it_expires_on_time(split(&mut cluster, error));
    }
}

#[test]
fn case_13_one_wrong_clock_among_four_or_one_each_way_holds_up_nothing() {
    for (slow, fast) in [(-10, 0), (0, 10), (-10, 10)] {
        let mut cluster = six();
        split(cluster.jump_clock([A], slow).jump_clock([B], fast), 0).commit(hold(1, 2, 100, 4));

        assert_it_expires_on_time(&mut cluster);
    }
}

#[test]
fn case_13_old_gossip_does_not_put_a_new_primarys_time_back() {
    let (mut cluster, gossip) = (six(), Messages::of("gossip").to([B]));
    cluster
        .world
        .network
        .rules
        .push((gossip.clone(), Fate::Copied));
    cluster.run_for(seconds(1)).world.network.rules.clear();
    cluster
        .run_for(seconds(2))
        .lose(gossip.clone())
        .release(gossip)
        .stop([A]);
    assert_eq!(cluster.primary(), B);

    let token = cluster.submit(B, hold(1, 2, 100, 4));
    assert!(
        cluster
            .run_for(millis(100))
            .lift("gossip")
            .response(token)
            .is_ok()
    );
    assert_it_expires_on_time(&mut cluster);
}

#[test]
fn case_13_nor_does_a_pause_in_which_the_monotonic_clocks_stood_still() {
    let mut cluster = six();
    cluster.run_for(seconds(1)).pause(ALL).run_for(seconds(2));
    ALL.into_iter()
        .for_each(|replica| cluster.world.resume(ReplicaId(replica), true));
    cluster.commit(hold(1, 2, 100, 4));

    assert_it_expires_on_time(&mut cluster);
}

#[test]
fn case_13_nor_if_the_primarys_wall_clock_was_set_back_in_that_pause() {
    let mut cluster = six();
    cluster
        .run_for(seconds(1))
        .lose(Messages::of("pre-vote"))
        .lose(Messages::of("gossip").to([A]));
    cluster
        .pause([A])
        .run_for(seconds(2))
        .jump_clock([A], -100)
        .world
        .resume(ReplicaId(A), true);
    cluster.submit(A, hold(1, 2, 100, 4));
    cluster.run_for(millis(20)).heal().commit(transfer(1, 2, 1));

    // The hold may have been delayed, so its expiry time is unknown. Rely on the real-time checker.
    cluster.run_for(seconds(6)).assert_promises_kept();
    assert_eq!(cluster.balance(2), 1);
    assert!(
        cluster
            .read_log()
            .iter()
            .any(|entry| entry.request.is_none()),
        "no hold expired"
    );
}

#[test]
fn case_13_silent_clocks_are_not_run_on_through_a_pause_in_which_both_of_ours_stood_still() {
    let mut cluster = six();
    cluster
        .run_for(seconds(1))
        .cut([E, F], [B])
        .pause([B])
        .run_for(seconds(1));
    cluster
        .jump_clock([B, C], -1)
        .world
        .resume(ReplicaId(B), true);
    cluster
        .run_for(seconds(2))
        .nominate(B)
        .stop([A])
        .start([A])
        .run_until_leading(B)
        .lift("pre-vote");

    cluster.run_for(seconds(1)).commit(hold(1, 2, 100, 4));
    assert_it_expires_on_time(cluster.heal());
}

#[test]
fn case_13_nor_if_we_heard_no_other_clock_before_that_pause() {
    let mut cluster = six();
    cluster
        .cut([A, C, D], [B])
        .cut([B], [A, C, D])
        .stop([B])
        .start([B])
        .run_for(seconds(1));
    cluster
        .cut([E, F], [B])
        .run_for(millis(50))
        .pause([B])
        .run_for(seconds(1));
    cluster
        .jump_clock([B, C], -1)
        .world
        .resume(ReplicaId(B), true);
    cluster.heal().cut([E, F], [B]).run_for(seconds(2));
    cluster
        .nominate(B)
        .stop([A])
        .start([A])
        .run_until_leading(B)
        .lift("pre-vote");

    cluster.run_for(seconds(1)).commit(hold(1, 2, 100, 4));
    assert_it_expires_on_time(cluster.heal());
}

#[test]
fn case_13_nor_when_the_silent_ones_come_back_and_have_yet_to_gossip() {
    let mut cluster = six();
    cluster
        .run_for(seconds(1))
        .cut([E, F], [B])
        .pause([B])
        .run_for(seconds(10));
    cluster
        .jump_clock([B, C], -10)
        .world
        .resume(ReplicaId(B), true);
    cluster
        .run_for(seconds(2))
        .nominate(B)
        .stop([A])
        .start([A])
        .run_until_leading(B)
        .lift("pre-vote");
    cluster
        .run_for(seconds(10))
        .heal()
        .lose(Messages::of("gossip").from([E, F]))
        .commit(transfer(1, 2, 1));

    let request = cluster.run_for(millis(50)).request(hold(1, 2, 100, 4));
    assert_eq!(
        cluster.ask(B, Call::Write(request.clone())),
        Err(Rejection::Unavailable(Unavailability::ClockInDoubt))
    );
    cluster.heal().write(&request);
    assert_it_expires_on_time(&mut cluster);
}

#[test]
fn case_13_a_doubt_that_comes_and_goes_does_not_leave_holds_to_fill_the_frontends() {
    let mut cluster = six();
    let primary = split(&mut cluster, 10).primary();
    cluster.start([E]).run_for(seconds(3));
    for _ in 0..3 {
        cluster
            .heal()
            .run_for(millis(200))
            .cut([E], [primary])
            .run_for(millis(800));
    }

    let token = cluster.submit(primary, hold(1, 2, 100, 4));
    assert!(cluster.run_for(millis(10)).is_answered(token));
    assert_eq!(
        cluster.response(token),
        Err(Rejection::Unavailable(Unavailability::ClockInDoubt))
    );
}
