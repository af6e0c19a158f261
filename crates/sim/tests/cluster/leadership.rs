//! Fitness to lead: a primary that is slow, stuck or badly connected is replaced, and a healthy one
//! is not.

use std::time::Duration;

use mendlog_replica::{Call, Event, Lane, Rejection, Role};
use mendlog_sim::{Cluster, Messages, Setup, millis, replicas, seconds, transfer};

use crate::fixtures::*;

/// Starts six replicas, and sends 25 payments a second for `span_seconds`, while every `Prepare`
/// message from the replicas in `from` is lost. Returns the cluster.
fn paying_while_pushes_are_lost(from: impl IntoIterator<Item = u8>, span_seconds: u64) -> Cluster {
    let mut cluster = six();
    cluster.lose(Messages::of("prepare").from(from));
    for _ in 0..span_seconds * 25 {
        cluster.submit(F, transfer(1, 2, 1));
        cluster.run_for(millis(40));
    }
    cluster
}

/// Sends payments through one replica for three seconds, and returns the longest wait.
#[track_caller]
fn longest_wait(cluster: &mut Cluster, frontend: u8) -> Duration {
    let until = cluster.world.now() + seconds(3);
    let mut longest = Duration::ZERO;
    while cluster.run_for(millis(20)).world.now() < until {
        let request = cluster.request(transfer(1, 2, 1));
        let sent = cluster.world.now();
        assert!(cluster.ask(frontend, Call::Write(request)).is_ok());
        longest = longest.max(cluster.world.now() - sent);
    }
    longest
}

#[test]
fn a_new_primary_whose_disk_hangs_before_it_has_caught_up_resigns() {
    let mut cluster = Cluster::of(6);
    let all = cluster.all();
    cluster
        .crash(all.clone())
        .hold(Messages::of("confirm-view-change-ok"))
        .start(all)
        .run_until_held(Messages::all());
    let candidate = cluster.world.network.held[0].to.0;
    cluster
        .settle()
        .stall([candidate], Lane::Superblock)
        .heal()
        .release(Messages::all())
        .settle();
    let events = cluster.replica_events(candidate);
    let last = events
        .filter(|it| !matches!(it, Event::ColdStartCleared(_)))
        .last();
    assert!(matches!(last, Some(Event::Leading { .. })), "{last:?}");

    cluster.assert_served_by(cluster.all_but([candidate]));
}

#[test]
fn a_primary_whose_reads_hang_resigns_though_it_still_commits() {
    let mut cluster = six();
    let call_timeout = cluster.world.setup.tuning.call_timeout;

    cluster
        .stall([A], Lane::Read)
        .run_for(call_timeout + seconds(3));
    assert_ne!(cluster.primary(), A);
}

#[test]
fn a_primary_whose_acks_come_too_late_to_be_of_use_is_replaced() {
    // In the second case the timeout is so long that the primary's slow links stay within it. Only
    // the latency of its batches then shows that the primary is too slow.
    for (timeout, steps) in [(130, 200), (700, 500)] {
        let mut setup = Setup::of(6);
        (setup.tuning.call_timeout, setup.tuning.timeout) = (seconds(1), millis(timeout));
        let mut cluster = Cluster::led_by(A, setup);

        // Increase the delay gradually, so that the primary never seems unreachable.
        for step in 0..steps {
            cluster.delay(B..=F, [A], millis(500).min(millis(20) * step));
            cluster.run_for(millis(30)).submit(A, transfer(1, 2, 1));
        }
        assert_ne!(cluster.primary(), A);
    }
}

#[test]
fn a_new_primary_whose_state_machine_is_stuck_is_soon_replaced() {
    let mut cluster = six();
    cluster
        .stall([B], Lane::Apply)
        .lose(Messages::of("pre-vote").from([C, D, E, F]))
        .stop([A])
        .run_until_leading(B)
        .heal()
        .submit(B, transfer(1, 2, 1));

    let timeout = cluster.world.setup.tuning.timeout;
    assert_ne!(cluster.run_for(timeout * 8).primary(), B);
}

#[test]
fn a_primary_keeps_its_view_when_every_state_machine_is_as_slow_as_its_own() {
    let mut cluster = six();
    let tuning = cluster.world.setup.tuning.clone();
    let view = cluster.run_for(seconds(5)).status(A).view;
    let token = cluster.stall(ALL, Lane::Apply).submit(A, transfer(1, 2, 1));

    // Every replica is equally slow to apply the batch, but one backup happens to finish a little
    // before the others. That must not make the primary resign.
    cluster
        .run_for(tuning.timeout * 8)
        .unstall([B], Lane::Apply)
        .run_for(tuning.heartbeat * 6)
        .unstall(ALL, Lane::Apply);
    assert!(cluster.response(token).is_ok());
    assert_eq!(cluster.run_for(seconds(1)).status(A).view, view);
}

#[test]
fn a_new_primary_that_has_lost_what_the_backups_need_of_its_log_resigns() {
    let mut cluster = six();
    let first = cluster
        .lose(Messages::of("heartbeat"))
        .commit_all(pair())
        .first;
    cluster.crash(B..=F).run_for(millis(100)).crash([A]).heal();

    // Only A knows that the batch is committed. Only C has the batch's first entry intact, and C's
    // messages do not reach A.
    cluster
        .damage([A, B, D, E, F], first)
        .damage([C], first + 1)
        .cut([C], [A])
        .nominate(A)
        .start(ALL);
    cluster
        .run_until_leading(A)
        .clear_rules_for("pre-vote")
        .assert_served_by(B..=F);
}

#[test]
fn a_primary_that_is_more_than_a_timeout_away_from_the_rest_resigns() {
    let mut cluster = six();
    for step in 0..100 {
        let delay = millis(200).min(millis(20) * step);
        cluster
            .world
            .network
            .change(replicas(B..=F), replicas([A]), |link| link.delay = delay);
        cluster.run_for(millis(30)).submit(A, transfer(1, 2, 1));
    }
    assert_ne!(cluster.primary(), A);
}

#[test]
fn a_primary_whose_acks_come_in_bursts_between_long_stalls_resigns() {
    let mut setup = Setup::of(6);
    setup.tuning.call_timeout = seconds(1);
    let mut cluster = Cluster::led_by(A, setup);
    let pay_for = |cluster: &mut Cluster, tenths| {
        for _ in 0..tenths {
            cluster.run_for(millis(100)).submit(A, transfer(1, 2, 1));
        }
    };

    for _ in 0..12 {
        pay_for(
            cluster
                .lose(Messages::of("prepare"))
                .lose(Messages::of("pull")),
            6,
        );
        pay_for(cluster.heal(), 4);
    }
    assert_ne!(cluster.primary(), A);
}

#[test]
fn if_every_link_is_that_slow_each_replica_resigns_only_once() {
    let mut cluster = six();
    cluster
        .world
        .network
        .change(replicas(ALL), replicas(ALL), |link| link.delay = millis(70));

    let view = cluster.run_for(seconds(40)).status(A).view;
    assert_eq!(cluster.run_for(seconds(10)).status(A).view, view);
}

#[test]
fn a_primary_whose_batches_must_all_be_pulled_resigns() {
    let mut cluster = paying_while_pushes_are_lost([A], 8);
    assert_ne!(cluster.primary(), A);
    cluster.assert_serves();
}

#[test]
fn if_every_primarys_batches_must_be_pulled_they_resign_ever_more_slowly() {
    let cluster = paying_while_pushes_are_lost(ALL, 40);
    let views = cluster.status(F).counters.views;
    assert!((2..=12).contains(&views), "{views} views");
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
fn case_12_a_backup_that_receives_nothing_and_a_slow_one_cause_no_view_change_and_no_wait() {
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
        // Try this both with and without a partition. Without one, messages from the next view are
        // waiting for A when it resumes, and may be handled before the read.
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
