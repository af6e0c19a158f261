//! Failure detection with the default timeouts: how long a fault stops writes, which faults must
//! not cause a view change, and how view changes are reported.

use std::time::Duration;

use mendlog_replica::{Event, Lane, Reason, ReasonCounts, Tuning};
use mendlog_sim::{Cluster, Messages, Setup, micros, millis, seconds, transfer};
use mendlog_store::{FileName, TableKind};

use crate::fixtures::*;

/// The labels of the reasons whose count is above zero.
fn labels(counts: ReasonCounts) -> Vec<&'static str> {
    counts
        .iter()
        .filter(|&(_, count)| count > 0)
        .map(|(reason, _)| reason.label())
        .collect()
}

#[test]
fn resignations_and_abandoned_candidacies_are_counted_by_reason() {
    assert!(
        Reason::ALL
            .iter()
            .enumerate()
            .all(|(index, &reason)| reason as usize == index)
    );

    let mut cluster = six();
    cluster
        .nominate(B)
        .lose(Messages::of("do-view-change"))
        .cut([B, C, D, E, F], [A])
        .run_for(millis(500));
    assert_eq!(
        labels(cluster.status(A).counters.resignations),
        ["quorum_lost"]
    );
    assert_eq!(
        labels(cluster.status(B).counters.abandoned_candidacies),
        ["too_few_promises"]
    );

    cluster.heal().nominate(C).run_until_leading(C).settle();
    cluster
        .lose(Messages::of("prepare"))
        .lose(Messages::of("pulled"))
        .submit(C, transfer(1, 2, 1));
    assert_eq!(
        labels(cluster.run_for(seconds(1)).status(C).counters.resignations),
        ["no_progress"]
    );
}

/// Starts six replicas in three sites, with this round trip between sites. Runs until the view is
/// old enough for backups to use the shorter suspicion timeout.
fn settled(round_trip: Duration) -> Cluster {
    let mut cluster = six();
    for site in [[A, B], [C, D], [E, F]] {
        let others = cluster.all_but(site);
        cluster.delay(site, others, round_trip / 2);
    }
    cluster.run_for(seconds(2));
    cluster
}

/// Sends a payment through this replica, and returns how long it takes to be answered.
fn time_to_pay(cluster: &mut Cluster, replica: u8) -> Duration {
    let began = cluster.world.now();
    let token = cluster.submit(replica, transfer(1, 2, 1));
    cluster.run_until("it is answered", |cluster| cluster.is_answered(token));
    assert!(cluster.response(token).is_ok());
    cluster.world.now() - began
}

/// How many views have started since the cluster was created.
fn views_started(cluster: &Cluster) -> usize {
    cluster
        .world
        .replica_events
        .iter()
        .filter(|(_, event)| matches!(event, Event::Leading { .. }))
        .count()
}

#[test]
fn writes_resume_within_100_ms_however_the_primary_fails() {
    type Fault = fn(&mut Cluster) -> &mut Cluster;
    let faults: [(&str, Fault); 5] = [
        ("power cut", |cluster| cluster.crash([A])),
        ("frozen", |cluster| cluster.pause([A])),
        ("cut off", |cluster| cluster.partition([A])),
        ("deaf", |cluster| cluster.cut([B, C, D, E, F], [A])),
        ("site lost", |cluster| cluster.crash([A, B])),
    ];
    for (name, fault) in faults {
        let mut cluster = settled(Duration::ZERO);
        time_to_pay(&mut cluster, F);
        let pause = time_to_pay(fault(&mut cluster), F);
        assert!(pause < millis(100), "{name}: {pause:?}");
    }
}

#[test]
fn a_silence_that_is_shorter_than_a_view_change_would_be_is_waited_out() {
    for round_trip in [30, 50] {
        let mut cluster = settled(millis(round_trip));
        cluster
            .pause([A])
            .run_for(millis(80))
            .resume([A])
            .run_for(seconds(5));
        assert_eq!(views_started(&cluster), 1, "at {round_trip} ms");
    }
}

#[test]
fn links_that_all_become_slow_at_once_cause_no_view_change() {
    for phase in 0..5 {
        let mut cluster = settled(Duration::ZERO);
        cluster
            .run_for(millis(5 * phase))
            .delay(ALL, ALL, millis(40))
            .run_for(seconds(1));
        assert_eq!(views_started(&cluster), 1);
    }
}

/// Freezes some replicas for 70 ms and then runs for 1.5 s, `rounds` times over. `whom` chooses the
/// replicas to freeze, given the cluster and its current primary.
fn stall_briefly(cluster: &mut Cluster, whom: fn(&Cluster, u8) -> Vec<u8>, rounds: u32) {
    for _ in 0..rounds {
        let primary = cluster.primary();
        let stalled = whom(cluster, primary);
        cluster
            .pause(stalled.clone())
            .run_for(millis(70))
            .resume(stalled)
            .run_for(millis(1500));
    }
}

#[test]
fn false_alarms_lengthen_the_wait_until_they_are_forgotten() {
    let mut cluster = settled(Duration::ZERO);
    stall_briefly(&mut cluster, |_, primary| vec![primary], 10);
    assert_eq!(views_started(&cluster), 3);

    let primary = cluster.run_for(seconds(35)).primary();
    assert!(time_to_pay(cluster.pause([primary]), F) < millis(100));
}

#[test]
fn primaries_stop_resigning_over_short_stalls_of_their_backups() {
    let mut cluster = settled(Duration::ZERO);
    stall_briefly(
        &mut cluster,
        |cluster, primary| cluster.all_but([primary]),
        10,
    );
    assert!(
        views_started(&cluster) <= 3,
        "{} views",
        views_started(&cluster)
    );
}

#[test]
fn replicas_that_were_all_frozen_together_suspect_nobody() {
    let mut cluster = settled(Duration::ZERO);
    stall_briefly(&mut cluster, |cluster, _| cluster.all(), 3);
    assert_eq!(views_started(&cluster), 1);
    assert!(time_to_pay(cluster.pause([A]), F) < millis(100));
}

#[test]
fn a_new_primary_gets_the_whole_timeout() {
    let mut cluster = settled(Duration::ZERO);
    time_to_pay(cluster.crash([A]), F);
    cluster
        .run_for(millis(200))
        .pause([B])
        .run_for(millis(70))
        .resume([B])
        .run_for(seconds(1));
    assert_eq!(cluster.primary(), B);
}

#[test]
fn a_backup_that_cannot_hear_the_primary_wins_no_pre_vote_between_two_heartbeats() {
    let mut cluster = settled(Duration::ZERO);
    cluster.cut([A], [B]).run_for(seconds(5));
    assert_eq!(views_started(&cluster), 1);
}

/// Starts a cluster whose log after the last checkpoint takes over a second to verify, and as long
/// again to replay.
fn with_long_log() -> Cluster {
    let mut setup = Setup::of(6);
    setup.tuning.window_blocks = 128;
    let mut cluster = Cluster::led_by(A, setup);
    cluster.commit_blocks(3900).run_for(seconds(1));
    cluster.world.setup.block_time = micros(800);
    cluster
}

#[test]
fn a_restarted_replica_counts_once_it_has_checked_the_end_of_its_log() {
    let mut cluster = with_long_log();
    cluster
        .stop([E, F])
        .commit_blocks(10)
        .start([E, F])
        .run_for(millis(300));
    let pause = time_to_pay(cluster.crash([A]), C);
    assert!(pause < millis(200), "{pause:?}");
    cluster
        .start([A])
        .assert_converges()
        .assert_guarantees_hold();
}

#[test]
fn damage_that_a_restarted_replica_finds_after_it_counts_is_repaired() {
    let mut cluster = six();
    cluster.world.setup.tuning.window_blocks = 4;
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster
        .commit_blocks(100)
        .run_for(millis(200))
        .stop([F])
        .damage([F], paid.position);
    cluster
        .lose(Messages::of("blocks"))
        .start([F])
        .run_until_caught_up(F)
        .run_for(millis(100));
    assert_eq!(cluster.status(F).damaged_blocks, 1);
    cluster.heal().assert_repairs().assert_holds(paid);
}

#[test]
fn a_cold_start_with_a_long_replay_takes_one_view() {
    let mut cluster = with_long_log();
    let before = views_started(&cluster);
    // B would normally be the first to campaign, so make it the last to finish replaying.
    cluster.slow_disk([B], 2).reboot(ALL).run_for(seconds(2));
    assert!(
        cluster.status(C).trouble.contains("loading"),
        "{}",
        cluster.describe()
    );

    cluster.commit(transfer(1, 2, 1));
    cluster.run_for(seconds(5)).assert_converges();
    assert_eq!(views_started(&cluster), before + 1);
    assert!(!cluster.has_event(|event| matches!(event, Event::Resigned { .. })));
}

#[test]
fn the_slowest_replica_does_not_lead_a_cold_start_while_its_log_check_advances() {
    let mut cluster = with_long_log();
    cluster.world.setup.tuning.window_blocks = Tuning::default().window_blocks;
    cluster.world.setup.block_time = micros(450);
    let before = views_started(&cluster);
    cluster.slow_disk([B], 2).reboot(ALL);

    cluster.commit(transfer(1, 2, 1));
    assert_ne!(cluster.primary(), B);
    assert_eq!(views_started(&cluster), before + 1);
}

#[test]
fn a_cold_start_across_distant_sites_takes_one_view() {
    for stagger in [0, 10, 30, 60] {
        let mut cluster = settled(millis(50));
        cluster.crash(ALL);
        for replica in [D, A, F, C, B, E] {
            cluster.start([replica]).run_for(millis(stagger));
        }
        let pause = time_to_pay(&mut cluster, F);
        assert!(pause < millis(500), "{pause:?}");
        assert_eq!(views_started(cluster.run_for(seconds(2))), 2);
    }
}

#[test]
fn a_payment_that_meets_a_damaged_index_does_not_wait_for_the_repair_to_be_written() {
    let mut setup = Setup::of(6).tiny();
    setup.tuning.cache_blocks = 1024;
    let mut cluster = Cluster::led_by(A, setup);
    let paid = cluster.commit(transfer(1, 2, 100));
    // Restart all replicas, to empty their caches.
    cluster
        .commit_blocks(9)
        .assert_converges()
        .settle()
        .nominate(A)
        .reboot(ALL)
        .assert_converges()
        .settle();
    for file in cluster.files(A) {
        if matches!(file, FileName::Table(name) if matches!(name.kind, TableKind::Run | TableKind::Keys))
        {
            cluster.tamper([A], |drive| drive.medium.lose_file(file));
        }
    }

    // The duplicate's ID must be looked up in the damaged index. Repairs are written in the read
    // lane, so stalling that lane keeps the repaired block off the disk.
    let mixed = cluster
        .request_all([paid.transfer, transfer(1, 2, 1)].map(mendlog_ledger::Operation::Transfer));
    let before = cluster.status(A).applied;
    let write = cluster
        .stall([A], Lane::Read)
        .call(A, mendlog_replica::Call::Write(mixed));
    let next = cluster.submit(A, transfer(1, 2, 1));
    assert!(cluster.run_for(millis(10)).is_answered(next));
    assert_eq!(cluster.status(A).applied, before + 3);
    // The duplicate's first outcome needs that lane too, so the answer goes without it.
    assert!(cluster.run_for(seconds(1)).is_answered(write));
    assert!(cluster.status(A).damaged_blocks > 0);
    cluster.unstall([A], Lane::Read).heal().assert_repairs();
}

#[test]
fn a_lost_forward_is_sent_again_before_its_deadline_however_long_the_timeout() {
    for timeout in [130, 667, 2_000, 10_000].map(millis) {
        let mut setup = Setup::of(6);
        setup.tuning = setup.tuning.with_timeout(timeout);
        let mut cluster = Cluster::led_by(A, setup);

        let write = cluster
            .lose(Messages::of("forward"))
            .submit(F, transfer(1, 2, 100));
        cluster.run_for(millis(100)).heal();
        assert!(
            cluster.response(write).is_ok(),
            "with a timeout of {timeout:?}"
        );
    }
}

#[test]
fn a_primary_commits_on_its_backups_acks_while_its_own_log_is_slow() {
    let mut cluster = six();
    cluster.slow_disk([A], 50);
    let mut was_ahead = false;
    for _ in 0..40 {
        cluster.submit(A, transfer(1, 2, 7));
        let status = cluster.run_for(millis(5)).status(A);
        was_ahead |= status.commit > status.durable;
    }
    assert!(was_ahead);
    cluster.slow_disk([A], 1).assert_converges();
}
