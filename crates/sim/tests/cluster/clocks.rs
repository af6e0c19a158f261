//! The cluster clock: holds must expire on time although some clocks are wrong.
//! `assert_guarantees_hold` checks each expiry against real time.

use mendlog_base::{ReplicaId, Timestamp};
use mendlog_ledger::{Operation, Outcome, Transfer, TransferId};
use mendlog_replica::{Call, Event, Rejection, Reply, Unavailability, WaitKind};
use mendlog_sim::{
    Clock, Cluster, CrashKind, Messages, RuleAction, Setup, account, hold, millis, seconds,
    transfer,
};
use mendlog_state::{Found, Query};

use crate::fixtures::*;

/// Stops all replicas for 20 s, and restarts only A to D, with the clocks of C and D wrong by
/// `error` seconds. The replicas have no way to tell whether A and B or C and D have the right
/// time.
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
    cluster.assert_guarantees_hold();
}

#[test]
fn case_13_holds_wait_while_two_pairs_of_clocks_disagree_and_payments_do_not() {
    for error in [-10, 10, 86_400] {
        let mut cluster = six();
        split(&mut cluster, error).commit(transfer(1, 2, 100));
        let request = cluster.request(hold(1, 2, 100, 4));
        assert_eq!(
            cluster.ask(B, Call::Write(request.clone())),
            Err(Rejection::Unavailable(Unavailability::ClockInDoubt))
        );
        assert!(cluster.has_event(|event| *event == Event::TimeInDoubt));

        cluster.start([E]).write(&request);
        assert_it_expires_on_time(&mut cluster);
    }
}

#[test]
fn case_13_holds_do_not_wait_if_two_pairs_of_clocks_differ_only_a_little() {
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
    let mut cluster = six();
    let gossip = Messages::of("gossip").to([B]);
    cluster
        .world
        .network
        .rules
        .push((gossip.clone(), RuleAction::Copied));
    cluster.run_for(seconds(1)).world.network.rules.clear();
    cluster
        .run_for(seconds(2))
        .lose(gossip.clone())
        .release(gossip)
        .nominate(B)
        .stop([A]);
    assert_eq!(cluster.primary(), B);

    let token = cluster.submit(B, hold(1, 2, 100, 4));
    assert!(
        cluster
            .run_for(millis(100))
            .clear_rules_for("gossip")
            .response(token)
            .is_ok()
    );
    assert_it_expires_on_time(&mut cluster);
}

#[test]
fn case_13_a_pause_that_stops_the_monotonic_clocks_expires_no_hold_early() {
    let mut cluster = six();
    cluster.run_for(seconds(1)).pause(ALL).run_for(seconds(2));
    ALL.into_iter()
        .for_each(|replica| cluster.world.resume(ReplicaId(replica), true));
    cluster.commit(hold(1, 2, 100, 4));

    assert_it_expires_on_time(&mut cluster);
}

#[test]
fn case_13_a_pause_hidden_by_setting_the_wall_clock_back_expires_no_hold_early() {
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

    // The hold may have been logged late, so the test does not know when it should expire.
    // `assert_guarantees_hold` checks the expiry against real time instead.
    cluster.run_for(seconds(6)).assert_guarantees_hold();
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
fn case_13_silent_peers_clock_samples_are_not_trusted_after_a_suspension() {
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
        .clear_rules_for("pre-vote");

    cluster.run_for(seconds(1)).commit(hold(1, 2, 100, 4));
    assert_it_expires_on_time(cluster.heal());
}

#[test]
fn case_13_silent_peers_clock_samples_are_not_trusted_after_a_suspension_even_if_they_are_the_only_ones()
 {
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
        .clear_rules_for("pre-vote");

    cluster.run_for(seconds(1)).commit(hold(1, 2, 100, 4));
    assert_it_expires_on_time(cluster.heal());
}

#[test]
fn case_13_clock_samples_from_before_a_suspension_are_not_trusted_when_their_peers_return() {
    let mut cluster = six();
    // Set C's clock back before the pause. Otherwise its gossip from during the pause would prove
    // the right time to B, and there would be no doubt.
    cluster
        .run_for(seconds(1))
        .cut([E, F], [B])
        .pause([B])
        .jump_clock([C], -10)
        .run_for(seconds(10));
    cluster
        .jump_clock([B], -10)
        .world
        .resume(ReplicaId(B), true);
    cluster
        .run_for(seconds(2))
        .nominate(B)
        .stop([A])
        .start([A])
        .run_until_leading(B)
        .clear_rules_for("pre-vote");
    // Otherwise B would hand over to a backup that hears E and F.
    cluster
        .lose(Messages::of("place"))
        .run_for(seconds(10))
        .heal()
        .lose(Messages::of("gossip").from([E, F]))
        .lose(Messages::of("clock").from([E, F]))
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
fn case_13_holds_are_refused_at_once_when_the_time_is_in_doubt_on_and_off() {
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

/// Places a hold while only four replicas are up, two of which have slow clocks. Asserts that it
/// does not expire early when the other two return.
fn assert_a_hold_lasts(cluster: &mut Cluster) {
    cluster.run_for(seconds(1)).commit(transfer(1, 2, 100));
    let held = cluster.commit(hold(1, 2, 100, 8));

    let x = cluster
        .start([E, F])
        .run_for(seconds(3))
        .commit(transfer(1, 2, 100));
    assert_eq!(x.position, held.position + 1, "the hold expired early");
}

#[test]
fn case_13_a_clock_that_jumps_either_way_changes_no_view_and_expires_no_hold() {
    for jump in [-86_400, 86_400] {
        let mut cluster = six();
        let held = cluster.commit(hold(1, 2, 100, 3600));
        let view = cluster.status(A).view;

        let x = cluster
            .jump_clock([A], jump)
            .run_for(seconds(1))
            .commit(transfer(1, 2, 100));
        assert_eq!(
            (x.position, cluster.status(A).view),
            (held.position + 1, view)
        );
        cluster.stop([A]).assert_serves().assert_holds(x);
    }
}

#[test]
fn case_13_a_primary_that_has_heard_no_other_clock_does_not_trust_its_own() {
    let mut cluster = six();
    let held = cluster.commit(hold(1, 2, 100, 3600));
    cluster
        .lose(Messages::of("gossip"))
        .reboot(ALL)
        .jump_clock([A], 86_400)
        .nominate(A)
        .run_for(seconds(2));

    let x = cluster
        .heal()
        .clear_rules_for("gossip")
        .commit(transfer(1, 2, 100));
    assert_eq!(
        x.position,
        held.position + 1,
        "the hold expired a day early"
    );
}

#[test]
fn case_13_two_slow_clocks_expire_no_hold_early_when_two_right_ones_fall_silent() {
    let mut cluster = six();
    // Move all the clocks a day forward, so that even the slow clocks of C and D are ahead of the
    // log's last timestamp. The log then cannot show that they are slow. Only the last clock
    // readings from E and F, which then stop, can show it.
    cluster
        .stop(ALL)
        .jump_clock(ALL, 86_400)
        .jump_clock([C, D], -3600)
        .start(ALL);
    cluster
        .assert_waits(WaitKind::Time)
        .end_wait(WaitKind::Time);
    cluster.run_for(seconds(2));
    cluster.stop([E, F]).run_for(seconds(10));

    assert_a_hold_lasts(&mut cluster);
}

#[test]
fn case_13_two_slow_clocks_expire_no_hold_early_if_the_primary_never_heard_the_silent_ones() {
    let mut cluster = six();
    cluster.stop([E, F]).commit(transfer(1, 2, 100));
    cluster
        .jump_clock([C, D], -3600)
        .reboot([A, B, C, D])
        .run_for(seconds(10));

    assert_a_hold_lasts(&mut cluster);
}

#[test]
fn case_13_two_slow_clocks_expire_no_hold_early_after_an_outage_if_the_last_two_start_soon() {
    let mut cluster = six();
    cluster
        .jump_clock([C, D], -5)
        .stop(ALL)
        .run_for(seconds(10))
        .start([A, B, C, D]);
    let token = cluster.submit(A, hold(1, 2, 100, 4));
    let answer = cluster.run_for(millis(700)).start([E, F]).response(token);
    let Ok(Reply::Written(held)) = answer else {
        panic!("{answer:?}")
    };
    assert_eq!(*held.outcomes, [Outcome::Accepted]);

    let x = cluster.run_for(seconds(2)).commit(transfer(1, 2, 100));
    assert_eq!(x.position, held.first + 1, "the hold expired early");
}

#[test]
fn case_13_two_fast_clocks_among_four_expire_no_hold() {
    let mut cluster = six();
    let held = cluster.commit(hold(1, 2, 100, 600));
    cluster
        .stop([E, F])
        .jump_clock([C, D], 3600)
        .reboot([A, B, C, D])
        .run_for(seconds(2));

    assert_eq!(
        cluster.commit(transfer(1, 2, 100)).position,
        held.position + 1
    );
}

const DAY: i64 = 86_400;

#[track_caller]
fn assert_nothing_to_tell(cluster: &Cluster) {
    for status in ALL.map(|it| cluster.status(it)) {
        assert_eq!([status.warnings, status.notices].concat(), [""; 0]);
    }
}

#[test]
fn a_silent_peers_clock_that_was_wrong_does_not_count_beside_one_that_is_wrong_now() {
    // The smaller error is below the size of step that a replica doubts by itself.
    for error in [50, DAY] {
        let mut cluster = six();
        cluster.commit(hold(1, 2, 100, 40));
        for replica in [E, F] {
            cluster.jump_clock([replica], error).reboot([replica]);
        }
        cluster.run_for(seconds(1)).stop([E, F]);
        cluster.jump_clock([E, F], -error).run_for(seconds(5));

        cluster.jump_clock([D], error).reboot([D]);
        cluster.run_for(seconds(3)).commit(transfer(1, 2, 1));
        assert_eq!(cluster.status(B).open_holds, 1, "the hold expired early");
    }
}

#[test]
fn a_new_primary_remembers_the_time_that_silent_peers_had_confirmed() {
    // The log is a day old, so it cannot show that C and D are slow.
    let mut cluster = six();
    cluster.stop(ALL).jump_clock(ALL, DAY);
    cluster.jump_clock([C, D], -3600).nominate(A).start(ALL);
    cluster.run_until_leading(A).assert_waits(WaitKind::Time);
    cluster.end_wait(WaitKind::Time).run_for(seconds(2));
    cluster.stop([E, F]).run_for(seconds(10));
    cluster.nominate(B).reboot([A]).run_until_leading(B).heal();

    assert_a_hold_lasts(&mut cluster);
}

#[test]
fn gossip_that_was_delayed_from_when_a_clock_was_wrong_does_not_count() {
    let mut cluster = six();
    cluster.commit(hold(1, 2, 100, 40));
    let gossip = Messages::of("gossip").from([E, F]).to([A]);
    cluster.hold(gossip.clone()).jump_clock([E, F], 50);
    cluster.run_for(seconds(1)).jump_clock([E, F], -50);
    let delayed = cluster.take_held(gossip);
    cluster.heal().run_for(seconds(5));

    cluster.jump_clock([D], 50).run_for(seconds(1));
    cluster.deliver(delayed).run_for(seconds(1));
    assert_eq!(cluster.status(B).open_holds, 1, "the hold expired early");
}

#[test]
fn clocks_that_step_forward_together_do_not_move_the_logs_time() {
    for wrong in 3..=6 {
        let mut cluster = six();
        cluster.commit(hold(1, 2, 100, 3600));
        let wrong = &ALL[..wrong];
        cluster.jump_clock(wrong.to_vec(), 40 * DAY);
        cluster.run_for(seconds(4)).commit(transfer(1, 2, 1));
        assert_eq!(cluster.status(B).open_holds, 1, "the hold expired early");
        assert!(cluster.status(A).warnings[0].contains("jumped forward by 3456000 s"));

        cluster.jump_clock(wrong.to_vec(), -40 * DAY);
        cluster.run_for(seconds(1)).commit(hold(1, 2, 100, 2));
        assert_eq!(cluster.run_for(seconds(4)).status(B).open_holds, 1);
        assert_nothing_to_tell(&cluster);
    }
}

/// Bug U34.
#[test]
fn a_clock_that_was_once_set_back_does_not_hide_a_later_step_forward() {
    let mut cluster = six();
    cluster.jump_clock([E, F], 3600).reboot([E, F]);
    cluster.run_for(seconds(1)).jump_clock([E, F], -3600);
    cluster.run_for(seconds(5)).commit(hold(1, 2, 100, 300));

    cluster.jump_clock(ALL, 600).run_for(seconds(8));

    assert_eq!(cluster.status(B).open_holds, 1, "the hold expired early");
    assert!(cluster.status(F).warnings[0].contains("jumped forward by 600 s"));
}

/// Bug K32.
#[test]
fn rebooting_in_turn_does_not_confirm_a_bad_time_source() {
    for at_once in [1, 2] {
        for steps_first in [false, true] {
            let mut cluster = six();
            cluster.commit(hold(1, 2, 100, 12 * 3600));
            cluster.run_for(seconds(6));
            if steps_first {
                cluster.jump_clock(ALL, 23 * 3600).run_for(seconds(5));
            }
            for machines in [A, B, C, D, E, F].chunks(at_once) {
                if !steps_first {
                    cluster.jump_clock(machines.to_vec(), 23 * 3600);
                }
                cluster.reboot(machines.to_vec()).run_for(seconds(8));
            }
            cluster.commit(transfer(1, 2, 1));
            assert_eq!(cluster.status(B).open_holds, 1, "the hold expired early");

            accept_time(&mut cluster);
            assert_eq!(cluster.run_for(seconds(8)).status(B).open_holds, 0);
        }
    }
}

/// To the machines, this looks just like an outage of 23 hours.
#[test]
#[should_panic(expected = "the hold expired early")]
fn known_bug_k32_clocks_that_are_all_fast_after_a_reboot_expire_no_hold() {
    let mut cluster = six();
    cluster.commit(hold(1, 2, 100, 12 * 3600));
    cluster
        .run_for(seconds(6))
        .jump_clock(ALL, 23 * 3600)
        .reboot(ALL);
    cluster.run_for(seconds(8));
    assert_eq!(cluster.status(B).open_holds, 1, "the hold expired early");
}

#[test]
fn three_clocks_that_are_wrong_from_the_start_put_the_time_in_doubt() {
    let mut cluster = six();
    cluster.commit(hold(1, 2, 100, 3600));
    for replica in [D, E, F] {
        cluster.jump_clock([replica], DAY).reboot([replica]);
        cluster.run_for(seconds(1));
    }

    cluster.commit(transfer(1, 2, 1));
    assert_eq!(cluster.status(B).open_holds, 1, "the hold expired early");
}

/// Confirms a step of the clocks, at only one replica.
fn accept_time(cluster: &mut Cluster) {
    accept_time_at(C, cluster);
}

fn accept_time_at(replica: u8, cluster: &mut Cluster) {
    let decision = mendlog_replica::Decision {
        kind: WaitKind::Time,
        subject: String::new(),
    };
    let reply = cluster.ask(replica, Call::EndWait(decision));
    assert_eq!(
        reply,
        Ok(mendlog_replica::Reply::WaitEnded { was_waiting: true })
    );
}

#[test]
fn a_step_that_corrects_a_clock_is_believed_if_others_or_the_operator_confirm_it() {
    for step in [DAY - 60, DAY + 60] {
        let mut cluster = six();
        cluster.jump_clock([E, F], -DAY).reboot([E, F]);
        cluster.run_for(seconds(1)).jump_clock([E, F], DAY);
        assert!(cluster.run_for(seconds(1)).status(F).warnings.is_empty());

        let request = cluster.jump_clock(ALL, step).request(hold(1, 2, 100, 600));
        assert_eq!(
            cluster.ask(A, Call::Write(request.clone())),
            Err(Rejection::Unavailable(Unavailability::ClockInDoubt))
        );
        accept_time(&mut cluster);
        cluster.write(&request);
        cluster.run_for(seconds(1));
        assert_nothing_to_tell(&cluster);
    }
}

#[test]
fn clocks_that_have_outrun_the_uptime_expire_no_hold_however_often_the_replicas_restart() {
    let mut cluster = six();
    cluster.commit(hold(1, 2, 100, 12 * 3600));
    cluster
        .run_for(seconds(6))
        .stop(ALL)
        .jump_clock(ALL, 23 * 3600);
    for _ in 0..2 {
        cluster
            .start(ALL)
            .run_for(seconds(8))
            .commit(transfer(1, 2, 1));
        assert_eq!(cluster.status(B).open_holds, 1, "the hold expired early");
        cluster.stop(ALL);
    }

    accept_time(cluster.start(ALL).run_for(seconds(2)));
    assert_eq!(cluster.run_for(seconds(2)).status(B).open_holds, 0);
    assert_nothing_to_tell(&cluster);
}

#[test]
fn fast_clocks_are_doubted_after_a_few_seconds_of_service() {
    let mut cluster = six();
    let before = cluster.run_for(seconds(10)).read_log().pop().unwrap().time;
    cluster.stop(ALL).jump_clock(ALL, 23 * 3600).start(ALL);
    cluster.run_for(seconds(8)).commit(transfer(1, 2, 1));
    let after = cluster.read_log().pop().unwrap().time;
    assert!(
        after - before < seconds(3600),
        "the fast clocks were believed"
    );
}

#[test]
fn a_lone_replica_whose_clock_has_outrun_the_uptime_expires_no_hold() {
    let mut cluster = Cluster::of(1);
    cluster.commit(hold(1, 2, 100, 12 * 3600));
    cluster
        .run_for(seconds(6))
        .stop([A])
        .jump_clock([A], 23 * 3600);
    for _ in 0..2 {
        cluster
            .start([A])
            .run_for(seconds(8))
            .commit(transfer(1, 2, 1));
        assert_eq!(cluster.status(A).open_holds, 1, "the hold expired early");
        cluster.stop([A]);
    }

    accept_time_at(A, cluster.start([A]).run_for(seconds(2)));
    assert_eq!(cluster.run_for(seconds(2)).status(A).open_holds, 0);
}

#[test]
fn the_status_says_that_the_logs_time_is_ahead_of_the_clocks() {
    let mut cluster = six();
    cluster.stop(ALL).jump_clock(ALL, DAY).start(ALL);
    cluster
        .assert_waits(WaitKind::Time)
        .end_wait(WaitKind::Time);
    cluster.run_for(seconds(2)).commit(transfer(1, 2, 1));

    cluster.jump_clock(ALL, -DAY).run_for(seconds(3));
    assert!(cluster.status(C).notices[0].contains("ahead of the clocks"));
    assert!(cluster.status(C).warnings.is_empty(), "restarts must wait");
}

/// One site is down, so the primary cannot be replaced while its machine is suspended. Both its
/// clocks stand still. When it wakes, a hold reaches it before its peers' messages do.
#[test]
fn a_hold_that_reaches_a_suspended_primary_as_it_wakes_lasts_its_timeout() {
    for phase in 0..10 {
        let mut cluster = Cluster::formatted(Setup::of(6));
        cluster.nominate(A).start(ALL).run_until_leading(A).heal();
        cluster.commit_all([1, 2].map(|id| Operation::Account(account(id))));
        cluster.stop([E, F]).run_for(seconds(1) + millis(7) * phase);
        cluster.cut([B, C, D], [A]).settle();
        cluster.pause([A]).run_for(seconds(20)).jump_clock([A], -20);
        let token = cluster.submit(A, hold(1, 2, 100, 15));
        cluster.run_for(millis(1)).world.resume(ReplicaId(A), true);
        cluster.run_for(millis(10)).heal().response(token).unwrap();

        let open_holds = cluster.run_for(seconds(13)).status(B).open_holds;
        assert_eq!(open_holds, 1, "the hold expired early");
        assert_eq!(cluster.run_for(seconds(3)).status(B).open_holds, 0);
    }
}

const HOUR: i64 = 3600;

/// Lets three hours pass while all six are stopped, and starts A to D. The clocks of C and D have
/// lost two of those hours.
fn restart_late_with_two_slow_clocks(cluster: &mut Cluster) {
    cluster.stop(ALL).jump_clock(ALL, 3 * HOUR);
    split(cluster, -2 * HOUR);
}

/// A payment that is dated this many hours after the simulator's own time.
fn dated(cluster: &Cluster, hours: u64) -> Transfer {
    Transfer {
        created_at: Some(Clock::TRUE.wall(cluster.world.now()) + seconds(hours * 3600)),
        ..transfer(1, 2, 1)
    }
}

#[test]
fn four_replicas_with_two_slow_clocks_serve_dated_payments() {
    let mut cluster = six();
    cluster.forbid_last_resorts();
    restart_late_with_two_slow_clocks(&mut cluster);
    let request = cluster.request_all([Operation::Transfer(dated(&cluster, 3))]);

    let answer = cluster.ask(A, Call::Write(request));
    assert!(answer.is_ok(), "a dated payment was not served: {answer:?}");
    assert_eq!(cluster.balance(2), 1);

    // Later payments do not wait, even when the first allowance would have run out.
    for minutes in 1..15 {
        let mut payment = dated(&cluster, 3);
        payment.created_at = payment.created_at.map(|it| it + seconds(60 * minutes));
        let began = cluster.run_for(millis(100)).world.now();
        cluster.commit(payment);
        assert!(cluster.world.now() - began < millis(100));
    }
    cluster.assert_guarantees_hold();
}

#[test]
fn a_date_is_allowed_only_as_far_as_the_clocks_leave_possible_and_the_logs_time_stays() {
    for (error, allowed, too_far) in [(3 * HOUR, 3, 5), (1000 * HOUR, 23, 25)] {
        let mut cluster = six();
        cluster.commit(hold(1, 2, 100, 600));
        split(&mut cluster, error);
        let payment = cluster.commit(dated(&cluster, allowed)).transfer;

        let request = cluster.request(dated(&cluster, too_far));
        let refusal = Rejection::Unavailable(Unavailability::ClockInDoubt);
        assert_eq!(cluster.ask(B, Call::Write(request)), Err(refusal));
        assert_eq!(cluster.status(B).open_holds, 1);

        let date = payment.created_at.unwrap();
        let dated_by_id = Transfer {
            id: TransferId(u128::from(date.0 / 1_000_000) << 80 | 7 << 76 | 2 << 62),
            ..transfer(1, 2, 5)
        };
        cluster.commit(dated_by_id);

        // A search from a payment's date finds it, although it was logged hours earlier.
        for id in [payment.id, dated_by_id.id] {
            let query = Query::TransfersDuring {
                sender: None,
                ids: vec![id],
                times: dated_by_id.id.date().unwrap()..=Timestamp(u64::MAX),
            };
            let found = cluster.read(query);
            assert!(matches!(found, Found::Transfers(entries, _) if entries.len() == 1));
        }
        cluster.assert_guarantees_hold();
    }
}

#[test]
fn a_restarted_primary_learns_the_time_that_its_peers_remember() {
    let mut cluster = six();
    cluster.commit(hold(1, 2, 100, 30));
    cluster.run_for(seconds(15)).stop([E, F]);
    // These clocks are now wrong, but not behind the log's last entry.
    cluster.jump_clock([C, D], -12).run_for(seconds(3));
    cluster.nominate(A).reboot([A]).run_until_leading(A).heal();

    cluster.run_for(seconds(7));
    assert_eq!(cluster.status(B).open_holds, 1, "the hold expired early");
    cluster.run_for(seconds(7));
    assert_eq!(cluster.status(B).open_holds, 0, "the hold is overdue");
    cluster.assert_guarantees_hold();
}

/// Places a hold for 90 minutes, and takes all six down for `hours`. A to D then start, with the
/// clocks of A and B three hours on, and those of C and D one hour on. They run for ten seconds.
fn after_outage(end: CrashKind, hours: i64) -> Cluster {
    let mut cluster = six();
    cluster
        .forbid_last_resorts()
        .commit(hold(1, 2, 100, 90 * 60));
    cluster.run_for(seconds(1));
    ALL.into_iter()
        .for_each(|it| cluster.world.end(ReplicaId(it), end));
    cluster.run_for(seconds((hours * HOUR) as u64));
    cluster.jump_clock([A, B], (3 - hours) * HOUR);
    cluster.jump_clock([C, D], (1 - hours) * HOUR);
    cluster.start([A, B, C, D]).run_for(seconds(10));
    cluster
}

fn is_hold_open_after_outage(end: CrashKind, hours: i64) -> bool {
    let mut cluster = after_outage(end, hours);
    let is_open = cluster.status(B).open_holds > 0;
    cluster.commit(transfer(1, 2, 1));
    cluster.assert_guarantees_hold();
    is_open
}

#[test]
fn a_hold_expires_on_time_after_four_processes_restart_with_two_slow_clocks() {
    assert!(
        !is_hold_open_after_outage(CrashKind::Kill, 3),
        "the hold is overdue"
    );
}

#[test]
fn an_expiry_that_two_slow_clocks_of_four_put_in_doubt_waits_and_the_status_says_why() {
    let remedies: [fn(&mut Cluster) -> &mut Cluster; 2] = [
        |cluster| cluster.start([E]),
        |cluster| cluster.jump_clock([C], 2 * HOUR),
    ];
    for remedy in remedies {
        let mut cluster = after_outage(CrashKind::PowerCut, 3);
        let primary = cluster.primary();
        let status = cluster.status(primary);
        assert_eq!(status.open_holds, 1);
        assert!(status.notices.concat().contains("a hold may be overdue"));

        let status = remedy(&mut cluster).run_for(seconds(3)).status(primary);
        assert_eq!(status.open_holds, 0, "the hold is overdue");
        assert!(status.notices.is_empty());
        cluster.commit(transfer(1, 2, 1));
        cluster.assert_guarantees_hold();
    }
}

/// After the power cut, nothing tells this case from the one above, so no rule can pass both.
#[test]
fn a_hold_does_not_expire_early_after_an_outage_with_two_fast_clocks_of_four() {
    assert!(is_hold_open_after_outage(CrashKind::PowerCut, 1));
    assert!(is_hold_open_after_outage(CrashKind::Kill, 1));
}

/// The difference between the two machines' uptimes agrees with the fast clocks.
#[test]
fn the_uptime_of_another_machine_expires_no_hold() {
    let mut cluster = six();
    let move_all = |cluster: &mut Cluster, uptime| {
        for replica in ALL.map(ReplicaId) {
            cluster.world.end(replica, CrashKind::Kill);
            cluster.world.move_to_machine(replica, uptime);
        }
    };
    move_all(&mut cluster, seconds(0));
    cluster.start(ALL).commit(hold(1, 2, 100, 90 * 60));
    move_all(cluster.run_for(seconds(1)), seconds(2 * 3600));
    split(&mut cluster, 2 * HOUR);

    assert_eq!(cluster.run_for(seconds(10)).status(B).open_holds, 1);
    cluster.assert_guarantees_hold();
}

/// Moves both the wall clocks and the monotonic clocks of two replicas forward.
fn advance_both_clocks(cluster: &mut Cluster, pair: [u8; 2], by: u64) -> &mut Cluster {
    for replica in pair.map(ReplicaId) {
        cluster.world.advance_monotonic_clock(replica, seconds(by));
    }
    cluster.jump_clock(pair, by as i64)
}

/// That is how it looks if their disks move to clones of their virtual machines, which have the
/// same boot IDs, or if they are suspended and wake with a wrong hardware clock.
#[test]
fn two_machines_whose_uptimes_and_clocks_gain_between_processes_expire_no_hold() {
    for pair in [[A, B], [C, D]] {
        let mut cluster = six();
        cluster.commit(hold(1, 2, 100, 90 * 60));
        cluster.run_for(seconds(1));
        for replica in ALL.map(ReplicaId) {
            cluster.world.end(replica, CrashKind::Kill);
        }
        advance_both_clocks(&mut cluster, pair, 2 * 3600).start([A, B, C, D]);

        let open_holds = cluster.run_for(seconds(10)).status(B).open_holds;
        assert_eq!(open_holds, 1, "the hold expired early");
        cluster.commit(transfer(1, 2, 1));
        cluster.assert_guarantees_hold();
    }
}

/// A time service that slews a clock moves the monotonic clock too, here by a second in every ten.
#[test]
fn two_running_machines_whose_monotonic_and_wall_clocks_gain_expire_no_hold() {
    for pair in [[A, B], [C, D]] {
        for (steps, gain) in [(1, 2 * 3600), (6, 1)] {
            let mut cluster = six();
            cluster.commit(hold(1, 2, 100, 64));
            cluster.stop([E, F]);
            for _ in 0..steps {
                advance_both_clocks(cluster.run_for(seconds(5)), pair, gain).run_for(seconds(5));
            }

            assert_eq!(cluster.status(B).open_holds, 1, "the hold expired early");
        }
    }
}

/// The primary advanced its readings of all the right clocks by its own monotonic clock.
#[test]
fn a_primary_whose_monotonic_clock_gains_expires_no_hold_early() {
    for (gain, every) in [(400, 1600), (900, 1200), (1500, 600), (20, 10)] {
        let mut cluster = six();
        cluster.commit(hold(1, 2, 100, 2));
        let almost_due = cluster.world.now() + millis(1900);
        while cluster.world.now() + millis(every) < almost_due {
            let world = &mut cluster.run_for(millis(every)).world;
            world.advance_monotonic_clock(ReplicaId(A), millis(gain));
        }

        cluster.run_for(almost_due - cluster.world.now());
        let open_holds = cluster.status(B).open_holds;
        assert_eq!(open_holds, 1, "early with a gain of {gain} ms");
        assert_eq!(cluster.run_for(seconds(1)).status(B).open_holds, 0);
        cluster.assert_guarantees_hold();
    }
}

/// The ledger is idle, so the log's last time is long before the power cut.
#[test]
fn a_power_cut_with_two_slow_clocks_of_four_delays_a_hold_by_little_more_than_its_length() {
    let mut cluster = six();
    cluster.commit(hold(1, 2, 100, 70));
    cluster.run_for(seconds(60)).crash(ALL).run_for(seconds(2));
    cluster.jump_clock([C, D], -50).start([A, B, C, D]);

    let open_holds = cluster.run_for(seconds(7)).status(B).open_holds;
    assert_eq!(open_holds, 1, "the hold expired early");
    let open_holds = cluster.run_for(seconds(11)).status(B).open_holds;
    assert_eq!(open_holds, 0, "the hold is overdue");
    cluster.assert_guarantees_hold();
}

#[test]
fn two_machines_of_four_that_reboot_with_slow_clocks_delay_a_hold_by_little_more_than_that_took() {
    let mut cluster = six();
    cluster.commit(hold(1, 2, 100, 70));
    cluster.run_for(seconds(55)).crash([C, D, E, F]);
    cluster.run_for(seconds(5)).jump_clock([C, D], -50);

    let open_holds = cluster
        .start([C, D])
        .run_for(seconds(9))
        .status(B)
        .open_holds;
    assert_eq!(open_holds, 1, "the hold expired early");
    let open_holds = cluster.run_for(seconds(12)).status(B).open_holds;
    assert_eq!(open_holds, 0, "the hold is overdue");
    cluster.assert_guarantees_hold();
}

/// Every clock is a day fast for a while, during which nothing is logged.
#[test]
fn a_noted_time_that_the_corrected_clocks_contradict_is_dropped() {
    let mut cluster = six();
    cluster.commit(hold(1, 2, 100, 48 * 3600));
    cluster.stop(ALL).jump_clock(ALL, 24 * HOUR);
    cluster.start(ALL).run_for(seconds(10));
    cluster.stop(ALL).jump_clock(ALL, -24 * HOUR).start(ALL);

    cluster.commit(hold(1, 2, 100, 4));
    assert_eq!(cluster.run_for(seconds(3)).status(B).open_holds, 2);
    assert_eq!(cluster.run_for(seconds(3)).status(B).open_holds, 1);
}

#[test]
fn a_noted_time_that_was_contradicted_does_not_come_back_beside_two_fast_clocks() {
    let mut cluster = six();
    cluster.commit(hold(1, 2, 100, 48 * 3600));
    cluster.stop(ALL).jump_clock(ALL, DAY);
    cluster.start(ALL).assert_waits(WaitKind::Time);
    cluster.end_wait(WaitKind::Time).run_for(seconds(10));
    cluster.stop(ALL).jump_clock(ALL, -DAY).start(ALL);
    cluster.commit(hold(1, 2, 100, 3600));
    cluster.run_for(seconds(7));

    split(cluster.stop(ALL).jump_clock([A, B], DAY), 0);
    assert_eq!(cluster.run_for(seconds(3)).status(B).open_holds, 2);
}

/// Here the machines' monotonic clocks show that only seconds have passed.
#[test]
fn a_hold_does_not_expire_early_after_four_restart_with_two_fast_clocks() {
    let mut cluster = six();
    cluster.commit(hold(1, 2, 100, 90 * 60));
    cluster.stop(ALL).jump_clock(ALL, HOUR);
    split(cluster.jump_clock([A, B], 2 * HOUR), 0);

    assert_eq!(cluster.run_for(seconds(10)).status(B).open_holds, 1);
}

/// With a lead, this is bug W222: the log's time is ahead, so holds are not yet refused.
#[test]
fn a_lone_replica_that_started_with_a_slow_clock_believes_its_correction_once_told_to() {
    for lead in [0, 30] {
        let mut cluster = Cluster::of(1);
        cluster.jump_clock([A], lead).commit(transfer(1, 2, 1));
        cluster.jump_clock([A], -3600 - lead).reboot([A]);
        cluster.run_for(seconds(1)).jump_clock([A], 3600);
        let warnings = cluster.run_for(seconds(3)).status(A).warnings;
        assert!(warnings.concat().contains("run `mendlog accept-time`"));

        accept_time_at(A, &mut cluster);

        cluster.run_for(seconds(40)).commit(hold(1, 2, 100, 2));
        assert_eq!(cluster.run_for(seconds(4)).status(A).open_holds, 0);
        assert!(cluster.status(A).warnings.is_empty());
    }
}

#[test]
fn three_slow_clocks_that_are_corrected_together_are_believed_once_the_operator_confirms_it() {
    let mut cluster = Cluster::of(3);
    let all = [A, B, C];
    cluster.jump_clock(all, -448).reboot(all).assert_serves();
    cluster.jump_clock(all, 448).run_for(seconds(10));
    for replica in all {
        let warnings = cluster.status(replica).warnings;
        assert!(warnings.concat().contains("run `mendlog accept-time`"));
    }

    accept_time(&mut cluster);

    cluster.commit(hold(1, 2, 100, 2));
    assert_eq!(cluster.run_for(seconds(4)).status(A).open_holds, 0);
}
