//! The network, and time.

use std::time::Duration;

use mendlog_ledger::Outcome;
use mendlog_replica::{Call, Rejection, Reply, Role};
use mendlog_sim::{Cluster, Messages, Setup, hold, micros, millis, seconds, transfer};

use super::six_with_history;
use crate::cast::*;

/// Sends payments through one replica for three seconds, and returns the longest wait.
#[track_caller]
fn longest_wait(cluster: &mut Cluster, frontend: u8) -> Duration {
    let (until, mut longest) = (cluster.world.now() + seconds(3), Duration::ZERO);
    while cluster.run_for(millis(20)).world.now() < until {
        let (request, sent) = (cluster.request(transfer(1, 2, 1)), cluster.world.now());
        assert!(cluster.ask(frontend, Call::Write(request)).is_ok());
        longest = longest.max(cluster.world.now() - sent);
    }
    longest
}

#[test]
fn case_12_a_primary_that_can_send_but_not_receive_is_replaced() {
    let mut cluster = six();
    cluster.cut([B, C, D, E, F], [A]);

    assert!(longest_wait(&mut cluster, C) < millis(300));
    assert_ne!(cluster.primary(), A);
}

#[test]
fn case_12_a_primary_whose_disk_slows_a_hundredfold_is_replaced() {
    let mut cluster = six();
    longest_wait(cluster.slow_disk([A], 100), C);

    assert_ne!(cluster.primary(), A);
    assert!(longest_wait(&mut cluster, C) < millis(10));
}

#[test]
fn case_12_a_deaf_backup_and_a_slow_one_cause_no_view_change_and_no_wait() {
    let mut cluster = six();
    let view = cluster.status(A).view;
    cluster.cut(ALL, [B]).slow_disk([D], 100);

    assert!(longest_wait(&mut cluster, C) < millis(10));
    assert_eq!(cluster.heal().assert_converges().status(A).view, view);
}

#[test]
fn case_13_a_paused_primary_that_wakes_to_a_read_gives_no_stale_answer() {
    for (clock_stood_still, cut_off) in [(false, false), (true, false), (false, true), (true, true)]
    {
        let mut cluster = six();
        // Without a partition, news of the next view is queued for A when it wakes, and may arrive
        // before the read.
        if cut_off {
            cluster.partition([A]);
        }
        let x = cluster.pause([A]).commit(transfer(1, 2, 100));
        let read = cluster.look_up(A, x.transfer.id);

        cluster
            .world
            .resume(mendlog_base::ReplicaId(A), clock_stood_still);
        if cut_off {
            cluster.assert_unanswered(read, millis(50));
            assert_eq!(
                cluster.status(A).role,
                Role::Primary,
                "it should not know that it was replaced"
            );
            cluster.heal();
        }
        // A replica that finds itself partitioned may refuse the call, so that the client tries
        // another.
        let response = cluster.response(read);
        assert!(
            response.is_ok() || cut_off && matches!(response, Err(Rejection::Unavailable(_))),
            "{response:?}"
        );
        cluster.assert_holds(x);
    }
}

#[test]
fn case_13_a_clock_that_jumps_either_way_changes_no_view_and_expires_no_hold() {
    for jump in [-86_400, 86_400] {
        let mut cluster = six();
        let (held, view) = (
            cluster.commit(hold(1, 2, 100, 3600)),
            cluster.status(A).view,
        );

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

    let x = cluster.heal().lift("gossip").commit(transfer(1, 2, 100));
    assert_eq!(
        x.position,
        held.position + 1,
        "the hold expired a day early"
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
fn case_13_two_slow_clocks_do_not_stop_the_clusters_when_two_right_ones_fall_silent() {
    let mut cluster = six();
    // Move all clocks forward, so that the log's time is behind even the slow clocks. Then only the
    // silent replicas' last samples show which clocks are right.
    cluster
        .jump_clock(ALL, 86_400)
        .jump_clock([C, D], -3600)
        .run_for(seconds(2));
    cluster.stop([E, F]).run_for(seconds(10));

    assert_a_hold_lasts(&mut cluster);
}

#[test]
fn case_13_nor_if_the_primary_has_never_heard_the_silent_ones() {
    let mut cluster = six();
    cluster.stop([E, F]).commit(transfer(1, 2, 100));
    cluster
        .jump_clock([C, D], -3600)
        .reboot([A, B, C, D])
        .run_for(seconds(10));

    assert_a_hold_lasts(&mut cluster);
}

#[test]
fn case_13_nor_after_a_long_blackout_if_the_last_two_are_only_a_little_late() {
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

#[test]
fn case_14_a_view_change_may_interrupt_a_catch_up_at_any_point() {
    for delay in (0..10).map(|step| millis(4) * step) {
        let (mut cluster, x) = six_with_history();

        cluster
            .begin_rebuild(F)
            .run_for(delay)
            .stop([A])
            .assert_serves()
            .assert_mends()
            .assert_holds(x);
    }
}

#[test]
fn case_14_an_empty_replica_that_crashes_while_rebuilding_still_cannot_vote() {
    let (mut cluster, x) = six_with_history();
    cluster
        .stop([E])
        .lose(Messages::of("blocks"))
        .begin_rebuild(F)
        .run_for(seconds(1));
    assert!(
        cluster.status(F).durable >= x.position,
        "its record speaks of a log by now"
    );

    cluster
        .crash(ALL)
        .heal()
        .start([B, C, D, F])
        .assert_refuses_writes();
    cluster.start([E]).assert_mends().assert_holds(x);
}

#[test]
fn case_15_the_power_may_fail_again_during_a_cold_start_and_a_different_four_return() {
    for step in 0..30 {
        let mut cluster = Cluster::led_by(
            A,
            Setup {
                seed: step.into(),
                ..Setup::of(6)
            },
        );
        let x = cluster.stop([E, F]).commit(transfer(1, 2, 100));
        cluster.strand(A, [B], transfer(1, 2, 7));
        cluster.crash(ALL).heal().start([C, D, E, F]);
        // Cut the power during round one in the first ten runs, and around the start of the view in
        // the rest.
        let moment = Messages::of(if step < 10 {
            "start-view-change"
        } else {
            "confirm-view-change"
        });
        cluster
            .tap(moment.clone())
            .run_until_held(moment)
            .run_for(micros(400) * (step % 20));

        cluster
            .crash(ALL)
            .heal()
            .start([A, B, E, F])
            .assert_serves()
            .assert_holds(x);
        cluster.start([C, D]).assert_mends();
    }
}

#[test]
fn case_16_asking_for_a_block_sets_off_no_more_asking() {
    let (mut cluster, x) = six_with_history();
    cluster
        .damage([B, C, D, E, F], x.position)
        .tap(Messages::of("request-blocks"));

    assert_eq!(cluster.scrub(F).repaired, 1);
    cluster.run_for(seconds(1));
    assert_eq!(
        (
            cluster.held(&Messages::all().from([F])),
            cluster.held(&Messages::all())
        ),
        (5, 5)
    );
}

#[test]
fn case_16_a_source_that_never_answers_holds_up_only_a_little_of_a_catch_up() {
    let mut setup = Setup::of(6).tiny();
    setup.geometry.segment_blocks = 40;
    let mut cluster = Cluster::led_by(A, setup);
    cluster.pass_blocks(200).assert_converges();
    let began = cluster
        .hold(Messages::of("request-blocks").to([B]))
        .tap(Messages::of("blocks"))
        .begin_rebuild(F)
        .world
        .now();

    cluster.assert_converges();
    let (unanswered, answered) = (
        cluster.held(&Messages::of("request-blocks")),
        cluster.held(&Messages::of("blocks")),
    );
    assert!(
        unanswered > 0 && unanswered * 5 < answered,
        "{unanswered} against {answered}"
    );
    assert!(
        cluster.world.now() - began < seconds(8),
        "{:?}",
        cluster.world.now() - began
    );
    assert_eq!(
        cluster.held(&Messages::of("blocks").from([A])),
        0,
        "the primary is spared"
    );
}
