//! View changes under difficult conditions: slow links, stuck candidates, damaged logs and power
//! cuts.

use mendlog_base::ReplicaId;
use mendlog_replica::{Event, Lane, Reason};
use mendlog_sim::{Cluster, Messages, Setup, micros, millis, replicas, seconds, transfer};

use crate::fixtures::*;

#[test]
fn round_two_waits_for_a_distant_replica_as_long_as_round_one_did() {
    let mut cluster = Cluster::of(6);
    let all = cluster.all();
    cluster
        .crash(all.clone())
        .world
        .network
        .change(replicas([0]), replicas(1..6), |link| {
            link.delay = millis(400)
        });

    cluster.start(all).assert_served_by(1..6);
    assert!(cluster.world.now() < seconds(3));
}

#[test]
fn a_candidate_that_keeps_failing_backs_off_for_one_that_it_cannot_hear() {
    let mut cluster = Cluster::of(6);
    cluster
        .lose(Messages::all().from([0]).to([2]))
        .lose(Messages::all().from([2]).to([0]));
    cluster
        .crash(cluster.all())
        .lose(Messages::of("pre-vote").from([0, 1, 3, 4, 5]))
        .lose(Messages::of("confirm-view-change-ok"));
    cluster
        .start(cluster.all())
        .run_until("2 has failed twice", |cluster| {
            cluster.status(1).view.0 > 14
        });
    cluster
        .tap(Messages::of("resign").from([2]).to([1]))
        .run_until_held(Messages::all());

    let view = cluster.status(2).view;
    let timeout = cluster.world.setup.tuning.timeout;
    assert_eq!(cluster.run_for(timeout * 2).status(2).view, view);
}

#[test]
fn a_candidate_whose_own_reads_hang_soon_leaves_the_view_change_to_another() {
    let mut cluster = Cluster::led_by(0, Setup::of(6));
    cluster
        .lose(Messages::of("prepare-ok"))
        .submit(0, transfer(1, 2, 1));
    let all = cluster.settle().all();
    cluster.crash(all).heal().stall([1], Lane::Read).start(1..6);

    let began = cluster.world.now();
    assert!(cluster.primary() != 1 && cluster.world.now() - began < seconds(3));
}

#[test]
fn a_candidate_whose_disk_hangs_while_it_checks_the_voters_commit_points_soon_gives_up() {
    // To check C's commit point, the candidate B needs the hash of the block at that point in its
    // own log. If the point is before B's checkpoint, B reads the hash in the read lane. Otherwise
    // B learns it from a job in the background lane. Test both cases, by stalling each lane in
    // turn.
    for (setup, lane) in [
        (Setup::of(6).tiny(), Lane::Read),
        (Setup::of(6), Lane::Background),
    ] {
        let patience = setup.tuning.grace + setup.tuning.timeout * 6;
        let mut cluster = Cluster::led_by(A, setup);
        cluster.commit_blocks(2).run_for(seconds(1)).stop([C]);
        cluster.commit_blocks(9).run_for(seconds(1));
        let campaign = || Messages::of("start-view-change").from([B]);
        cluster.stop([A, B, D, E, F]).nominate(B).tap(campaign());
        cluster
            .stall([B], lane)
            .start(B..=E)
            .run_until_held(campaign());

        let has_given_up = |event: &Event| {
            matches!(
                event,
                Event::Withdrew {
                    reason: Reason::FetchTimeout,
                    ..
                }
            )
        };
        assert!(
            cluster.run_for(patience).has_event(has_given_up),
            "{lane:?}"
        );
    }
}

#[test]
fn a_candidate_asks_the_only_holder_of_a_block_even_if_told_that_it_has_disconnected() {
    let mut cluster = Cluster::led_by(0, Setup::of(6));
    let images = [0, 1, 2].map(|replica| cluster.disk_image(replica));
    let paid = cluster
        .crash([4, 5])
        .commit_and_crash(0, transfer(1, 2, 100));
    cluster.crash(0..4);
    (0..3)
        .zip(&images)
        .for_each(|(replica, image)| _ = cluster.roll_back(replica, image));

    cluster
        .nominate(1)
        .hold(Messages::of("request-blocks"))
        .start(0..6)
        .run_until_held(Messages::all());
    let first_asked = cluster.world.network.held[0].to;
    assert_ne!(first_asked, ReplicaId(3));
    cluster.world.hint_disconnected(ReplicaId(1), ReplicaId(3));
    cluster
        .clear_rules_for("request-blocks")
        .release(Messages::all())
        .run_until_leading(1)
        .assert_holds(paid);
}

#[test]
fn a_candidate_waits_for_a_peer_that_was_silent_before_it_sets_a_report_aside() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    let y = cluster
        .assert_converges()
        .write_uncommitted(A, [C], transfer(1, 2, 7));
    cluster
        .lose(Messages::of("blocks").from([C]))
        .damage([A, B, D, E, F], x.position)
        .look_up(B, x.transfer.id);

    // Without F's report B needs C's, which could otherwise come too late to count.
    cluster
        .run_for(millis(200))
        .lose(Messages::of("do-view-change").from([F]))
        .nominate(B)
        .stop([A])
        .clear_rules_for("blocks")
        .run_until_leading(B);
    assert!(!cluster.has_event(|event| matches!(event, Event::SetAside(_))));
    assert_eq!(cluster.heal().position_of(y.transfer.id), Some(y.position));
}

#[test]
fn a_candidate_whose_requests_are_lost_soon_leaves_the_view_change_to_another() {
    let mut cluster = six();
    cluster.write_uncommitted(A, [C], transfer(1, 2, 7));
    let timeout = cluster.world.setup.tuning.timeout;
    cluster
        .lose(Messages::of("request-blocks").from([B]))
        .stop([A]);

    let began = cluster.world.now();
    cluster.run_until("another leads", |it| it.leader().is_some());
    assert!(
        cluster.world.now() - began < timeout * 5
            && !cluster.has_event(|it| matches!(it, Event::SetAside(_)))
    );
}

#[test]
fn two_candidates_with_bad_links_do_not_hand_the_view_change_back_and_forth() {
    let mut cluster = six();
    cluster.write_uncommitted(A, [D, E], transfer(1, 2, 7));
    // B and C cannot fetch the log, so each gives up its view change. Only they hear each other's
    // `Resign` at once, which would let them campaign again before the other replicas, who must
    // wait for a timeout.
    cluster
        .lose(Messages::of("request-blocks").from([B, C]))
        .lose(Messages::of("resign").to([D, E, F]))
        .stop([A]);

    let began = cluster.world.now();
    assert!(cluster.primary() >= D && cluster.world.now() - began < seconds(2));
}

#[test]
fn two_candidates_whose_superblocks_hang_do_not_hand_the_view_change_back_and_forth() {
    let mut cluster = six();
    cluster
        .stall([B, C], Lane::Superblock)
        .lose(Messages::of("resign").to([A, D, E, F]))
        .reboot([A]);
    cluster.lose(Messages::of("pre-vote").from([A]));

    let began = cluster.world.now();
    assert!(cluster.primary() >= D && cluster.world.now() - began < seconds(2));
}

#[test]
fn a_backup_refuses_a_rolled_back_primary_that_campaigns_for_the_same_view_again() {
    let mut cluster = Cluster::of(6);
    let first = cluster.primary();
    let [owner, forgetful, outsider] = [1, 2, 5].map(|turn| (first + turn) % 6);
    let images = [owner, forgetful].map(|replica| (replica, cluster.disk_image(replica)));
    cluster.partition([first, outsider]).run_for(seconds(1));
    let paid = cluster.commit(transfer(1, 2, 100));
    assert_eq!(cluster.leader(), Some(owner));

    // The two rolled-back replicas and the two that missed the view make a majority that has no
    // record of the view. Only the two backups that stayed up can keep the same view number from
    // being used again.
    for (replica, image) in &images {
        cluster.roll_back(*replica, image);
    }
    let others = cluster.all_but([owner]);
    cluster.heal().lose(Messages::of("pre-vote").from(others));
    cluster.start([owner, forgetful]).run_for(seconds(2));

    cluster.heal().assert_converges().assert_holds(paid);
}

#[test]
fn a_primary_is_replaced_even_when_a_round_trip_takes_longer_than_the_timeout() {
    let mut cluster = Cluster::of(6);
    let everyone = cluster.world.setup.everyone();
    let delay = cluster.world.setup.tuning.timeout * 2 / 3;
    cluster
        .world
        .network
        .change(everyone, everyone, |link| link.delay = delay);
    let primary = cluster.assert_serves().primary();

    cluster.stop([primary]).assert_serves();
}

#[test]
fn reads_do_not_wait_for_a_write_to_end_a_view_that_has_too_few_caught_up_replicas() {
    let mut cluster = Cluster::of(6);
    let paid = cluster.commit(transfer(1, 2, 100));
    let all = cluster.all();
    // Replica 5 takes part in the view change after the cold start, so the primary expects it to
    // catch up and count in quorums. But it never receives the log.
    cluster
        .crash(all.clone())
        .wipe([5])
        .lose(Messages::of("pulled").to([5]));
    cluster
        .lose(Messages::of("pre-vote").from([5]))
        .start(all)
        .assert_serves();
    let primary = cluster.primary();
    let backups = cluster.all_but([primary, 5]);

    cluster
        .stop(backups[..3].to_vec())
        .start(backups[..2].to_vec());
    assert_eq!(cluster.balance(2), paid.transfer.amount as i64 + 1);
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
        cluster.write_uncommitted(A, [B], transfer(1, 2, 7));
        cluster.crash(ALL).heal().start([C, D, E, F]);
        // Cut the power during the view change's first round in the first ten runs, and around the
        // start of the view in the rest.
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
        cluster.start([C, D]).assert_repairs();
    }
}

#[test]
fn the_same_holds_if_every_commit_is_recorded() {
    mendlog_sim::with_commit_records(&[
        a_candidate_asks_the_only_holder_of_a_block_even_if_told_that_it_has_disconnected,
    ]);
}
