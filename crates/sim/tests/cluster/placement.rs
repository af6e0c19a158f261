//! The best placed replica leads, and callers are turned away from one that is left behind.

use std::time::Duration;

use mendlog_base::ReplicaId;
use mendlog_ledger::{AccountId, Caller};
use mendlog_replica::{Call, CallToken, Lane, Rejection, Reply, Unavailability};
use mendlog_sim::{Cluster, Messages, Setup, millis, replicas, seconds, transfer};
use mendlog_state::Query;

use crate::fixtures::*;

const LEFT_BEHIND: Rejection = Rejection::Unavailable(Unavailability::LeftBehind);

fn three_sites() -> Cluster {
    let setup = Setup {
        site_latency: millis(5),
        ..Setup::of(6)
    };
    let mut cluster = Cluster::led_by(A, setup);
    cluster.run_for(seconds(20));
    cluster
}

fn move_away(cluster: &mut Cluster, site: [u8; 2], each_way: Duration) {
    let others = cluster.all_but(site);
    cluster
        .delay(site, others.clone(), each_way)
        .delay(others, site, each_way);
}

fn pay_for(cluster: &mut Cluster, frontend: u8, span: Duration) {
    let end = cluster.world.now() + span;
    while cluster.world.now() < end {
        cluster.submit(frontend, transfer(1, 2, 1));
        cluster.run_for(millis(10));
    }
}

fn hand_over(cluster: &mut Cluster, from: u8, to: u8) -> bool {
    match cluster.ask(from, Call::HandOver(Some(ReplicaId(to)))) {
        Ok(Reply::HandedOver(successor)) => successor == Some(ReplicaId(to)),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_primary_whose_site_becomes_distant_hands_over_once_within_three_seconds() {
    let mut cluster = three_sites();
    move_away(&mut cluster, [A, B], millis(25));
    let successor = cluster.run_for(seconds(3)).leader().unwrap();
    assert!(![A, B].contains(&successor));

    let view = cluster.status(successor).view;
    assert_eq!(cluster.run_for(seconds(30)).status(successor).view, view);
}

#[test]
fn a_site_that_is_cut_off_only_from_the_primary_is_fed_by_the_third_within_three_seconds() {
    let (near, far) = ([A, B], [E, F]);
    for cuts in [
        &[(near, far)][..],
        &[(far, near)],
        &[(near, far), (far, near)],
    ] {
        let mut cluster = three_sites();
        cluster.crash([B]).world.setup.tuning.is_preferred_primary = true;
        cluster.start([B]).run_for(seconds(30));
        for &(from, to) in cuts {
            cluster
                .world
                .network
                .change(replicas(from), replicas(to), |link| link.cut = true);
        }
        let successor = cluster.run_for(seconds(3)).leader().unwrap();
        assert!([C, D].contains(&successor));

        let view = cluster.status(successor).view;
        cluster
            .assert_served_by(far)
            .run_for(seconds(30))
            .assert_converges();
        assert_eq!(cluster.status(successor).view, view);
    }
}

/// Bug V26.
#[test]
fn a_primary_hands_over_once_for_a_voter_that_refuses_its_certificate_but_not_for_one_cut_link() {
    let mut cluster = three_sites();
    let paid = cluster.crash([E]).commit(transfer(1, 2, 1));
    cluster.cut([A], [E]).cut([E], [A]).start([E]);
    let view = cluster.run_for(seconds(10)).status(A).view;
    assert_eq!(cluster.leader(), Some(A));

    let mut views = vec![view];
    for _ in 0..40 {
        (cluster.world).hint_certificate_refused(ReplicaId(A), ReplicaId(E));
        views.push(cluster.run_for(millis(300)).status(C).view);
    }

    views.dedup();
    assert_eq!(views.len(), 2);
    cluster.assert_served_by([E]).assert_holds(paid);
}

/// Lets these replicas run for only 5 ms in every 20, for three seconds.
fn crowd(cluster: &mut Cluster, whom: &[u8]) {
    for _ in 0..150 {
        cluster.submit(B, transfer(1, 2, 1));
        cluster.pause(whom.to_vec()).run_for(millis(15));
        cluster.resume(whom.to_vec()).run_for(millis(5));
    }
}

#[test]
fn a_primary_that_keeps_waiting_for_a_processor_hands_over_within_three_seconds() {
    let mut cluster = three_sites();
    crowd(&mut cluster, &[A]);
    assert_ne!(cluster.leader().unwrap(), A);
}

#[test]
fn replicas_that_all_wait_for_their_processors_keep_their_primary() {
    let mut cluster = three_sites();
    let view = cluster.status(A).view;
    crowd(&mut cluster, &[A, B, C, D, E, F]);
    assert_eq!(cluster.status(A).view, view);
}

#[test]
fn a_replica_that_hears_nobody_moves_no_lead() {
    let mut cluster = three_sites();
    let view = cluster.status(A).view;
    cluster
        .world
        .network
        .change(replicas(0..6), replicas([F]), |link| link.cut = true);
    assert_eq!(cluster.run_for(seconds(30)).status(A).view, view);
}

#[test]
fn sites_that_are_all_distant_keep_their_primary() {
    let mut cluster = three_sites();
    let view = cluster.status(A).view;
    move_away(&mut cluster, [A, B], millis(15));
    move_away(&mut cluster, [C, D], millis(15));
    assert_eq!(cluster.run_for(seconds(30)).status(A).view, view);
}

#[test]
fn if_whoever_leads_becomes_slow_the_lead_moves_ever_more_rarely() {
    let mut cluster = three_sites();
    let mut leaders = vec![A];
    for _ in 0..1200 {
        let leader = cluster.primary();
        let others = cluster.all_but([leader]);
        cluster
            .heal()
            .delay(others, [leader], millis(35))
            .run_for(millis(100));
        leaders.push(leader);
    }
    leaders.dedup();
    assert!((3..=9).contains(&leaders.len()), "{leaders:?}");
}

#[test]
fn the_operator_can_hand_over_to_any_fit_backup_and_to_no_other_replica() {
    let mut cluster = three_sites();
    cluster.crash([B]).run_for(seconds(1));
    assert!(!hand_over(&mut cluster, A, B) && !hand_over(&mut cluster, C, D));
    assert_eq!(cluster.leader(), Some(A));

    for (from, to) in [(A, F), (F, E), (E, C)] {
        assert!(hand_over(&mut cluster, from, to));
        assert_eq!(cluster.run_for(millis(100)).leader(), Some(to));
        cluster.run_for(seconds(1));
    }
}

#[test]
fn a_preferred_replica_is_given_the_lead_unless_it_is_distant() {
    let mut cluster = three_sites();
    cluster.crash([E]).world.setup.tuning.is_preferred_primary = true;
    move_away(cluster.start([E]), [E, F], millis(25));
    assert_eq!(cluster.run_for(seconds(20)).leader(), Some(A));

    assert_eq!(cluster.heal().run_for(seconds(13)).leader(), Some(E));
}

#[test]
fn a_replica_whose_batches_are_held_up_refuses_calls_within_300_ms_and_pulls_nothing() {
    let mut cluster = three_sites();
    pay_for(&mut cluster, A, seconds(1));
    for kind in ["prepare", "expect", "passed", "sent", "answer"] {
        cluster.hold(Messages::of(kind).to([E]));
    }
    cluster.hold(Messages::of("pull").from([E]));
    let call = cluster.submit(E, transfer(1, 2, 1));
    pay_for(&mut cluster, A, millis(300));
    assert!(cluster.is_answered(call));
    assert_eq!(cluster.response(call).unwrap_err(), LEFT_BEHIND);
    assert!(cluster.status(E).trouble.contains("behind"));
    assert_eq!(cluster.held(&Messages::of("pull")), 0);

    cluster.heal().release(Messages::all());
    pay_for(&mut cluster, A, seconds(1));
    let call = cluster.submit(E, transfer(1, 2, 1));
    assert!(cluster.response(call).is_ok());
}

/// Holds up what the primary sends E for the payments of the next `span`, as a lost packet does.
fn stall_line(cluster: &mut Cluster, span: Duration) -> CallToken {
    for kind in ["prepare", "expect", "passed", "sent", "answer"] {
        cluster.hold(Messages::of(kind).to([E]));
    }
    let call = cluster.submit(E, transfer(1, 2, 1));
    pay_for(cluster, A, span);
    call
}

#[test]
fn a_replica_waits_out_a_stall_if_it_is_the_primary_that_has_the_poor_links() {
    let mut cluster = three_sites();
    move_away(&mut cluster, [A, B], millis(25));
    pay_for(&mut cluster, A, millis(300));
    let call = stall_line(&mut cluster, millis(700));
    assert_eq!(cluster.leader(), Some(A));
    cluster.heal().release(Messages::all());
    cluster.response(call).unwrap();
}

#[test]
fn a_replica_that_has_the_poor_links_itself_does_not_wait_out_a_stall() {
    let mut cluster = three_sites();
    move_away(&mut cluster, [E, F], millis(25));
    pay_for(&mut cluster, A, millis(300));
    let call = stall_line(&mut cluster, millis(400));
    assert!(cluster.is_answered(call));
    assert_eq!(cluster.response(call).unwrap_err(), LEFT_BEHIND);
}

/// Reads an account through `replica`, while payments go on for 300 ms.
fn read_during_payments(cluster: &mut Cluster, replica: u8) -> CallToken {
    let query = Query::Accounts(vec![AccountId(1)]);
    let call = cluster.call(replica, Call::Read(Caller::Operator, query));
    pay_for(cluster, A, millis(300));
    call
}

#[test]
fn a_replica_that_is_behind_only_in_applying_turns_reads_away_and_serves_payments() {
    let mut cluster = three_sites();
    pay_for(cluster.stall([E], Lane::Apply), A, millis(400));
    let read = read_during_payments(&mut cluster, E);
    assert!(cluster.is_answered(read));
    assert_eq!(cluster.response(read).unwrap_err(), LEFT_BEHIND);
    assert!(cluster.status(E).trouble.contains("behind"));

    let payment = cluster.submit(E, transfer(1, 2, 1));
    assert!(cluster.response(payment).is_ok());
}

#[test]
fn a_replica_that_waits_a_second_for_one_batch_refuses_nothing() {
    let mut cluster = three_sites();
    pay_for(&mut cluster, A, seconds(1));
    cluster.hold(Messages::of("pull").from([B]));
    pay_for(cluster.lose(Messages::of("prepare").to([B])), A, millis(30));
    cluster.allow(Messages::of("prepare").to([B]));
    let read = read_during_payments(&mut cluster, B);
    let payment = cluster.submit(B, transfer(1, 2, 1));
    pay_for(&mut cluster, A, millis(700));
    assert!(cluster.status(B).commit + 50 < cluster.status(A).commit);
    assert!(cluster.is_answered(payment));
    cluster.response(payment).unwrap();

    cluster.heal().release(Messages::all());
    cluster.response(read).unwrap();
}

#[test]
fn a_replica_whose_lag_lasts_refuses_calls_before_their_deadline() {
    let mut cluster = three_sites();
    cluster.hold(Messages::of("pull").from([B]));
    pay_for(cluster.lose(Messages::of("prepare").to([B])), A, millis(30));
    cluster.allow(Messages::of("prepare").to([B]));
    let read = read_during_payments(&mut cluster, B);
    pay_for(&mut cluster, A, seconds(2));
    assert!(cluster.is_answered(read));
    assert_eq!(cluster.response(read).unwrap_err(), LEFT_BEHIND);
}

#[test]
#[should_panic(expected = "it refused a read, and had caught up before the read's deadline")]
fn known_bug_w272_a_replica_that_is_catching_up_refuses_no_read_that_it_could_answer_in_time() {
    let mut cluster = three_sites();
    pay_for(cluster.crash([E]), A, seconds(1));
    cluster.hold(Messages::of("pull").from([E]));
    pay_for(cluster.start([E]), A, seconds(1));
    let read = read_during_payments(&mut cluster, E);
    pay_for(cluster.heal().release(Messages::all()), A, seconds(1));
    let later = read_during_payments(&mut cluster, E);
    assert!(cluster.is_answered(later));
    cluster.response(later).unwrap();
    assert!(
        cluster.response(read).is_ok(),
        "it refused a read, and had caught up before the read's deadline"
    );
}

#[test]
fn a_replica_whose_applying_keeps_stalling_briefly_refuses_nothing() {
    let mut cluster = three_sites();
    for _ in 0..5 {
        pay_for(cluster.stall([E], Lane::Apply), A, millis(100));
        let read = read_during_payments(&mut cluster, E);
        pay_for(cluster.unstall([E], Lane::Apply), A, millis(50));
        cluster.response(read).unwrap();
    }
}

#[test]
fn peers_that_stall_for_a_moment_do_not_make_a_replica_refuse_calls() {
    let mut cluster = three_sites();
    let call = cluster.pause([A, B, C, D]).submit(E, transfer(1, 2, 1));
    cluster.run_for(millis(300)).resume([A, B, C, D]);
    cluster.response(call).unwrap();
}

#[test]
fn reads_wait_while_most_replicas_are_behind_in_applying() {
    let mut cluster = three_sites();
    pay_for(cluster.stall([C, D, E, F], Lane::Apply), A, millis(50));
    let read = read_during_payments(&mut cluster, E);
    assert!(!cluster.is_answered(read));
    cluster.unstall([C, D, E, F], Lane::Apply);
    assert!(cluster.response(read).is_ok());
}

#[test]
fn a_failover_under_load_turns_no_caller_away() {
    for phase in 0..10 {
        let mut cluster = three_sites();
        pay_for(&mut cluster, C, millis(1000 + 10 * phase));
        cluster.pause([A]);
        let calls = [B, C, D, E, F].map(|it| cluster.submit(it, transfer(1, 2, 1)));
        pay_for(&mut cluster, C, seconds(1));
        assert!(calls.iter().all(|&it| cluster.response(it).is_ok()));
    }
}

#[test]
fn views_that_keep_failing_lengthen_the_timeout_until_they_stop() {
    let mut cluster = three_sites();
    let survives_a_pause = |cluster: &mut Cluster| {
        let primary = cluster.primary();
        cluster
            .pause([primary])
            .run_for(millis(300))
            .resume([primary]);
        cluster.run_for(millis(300)).primary() == primary
    };
    for _ in 0..6 {
        let primary = cluster.primary();
        assert!(hand_over(&mut cluster, primary, (primary + 1) % 6));
        cluster.run_for(millis(500));
    }
    assert!(survives_a_pause(&mut cluster));
    assert!(!survives_a_pause(cluster.run_for(seconds(40))));
}
