//! A cold start serves nothing until its stores have shown that its disks are not old or replaced.
//! A cluster that is running never waits for a store.

use std::sync::Arc;
use std::time::Duration;

use mendlog_archive::{MemoryBucket, OutageCause};
use mendlog_base::{Level, Position};
use mendlog_ledger::{AccountId, Caller, Control, Operation};
use mendlog_offline::restore::{History, Plan, Sequential, Settings};
use mendlog_replica::{
    Call, Decision, Lane, Rejection, Reply, StopReason, Unavailability, WaitKind,
};
use mendlog_sim::{ANCHOR_KEYS, Cluster, Messages, Setup, millis, replicas, seconds, transfer};
use mendlog_state::Query;

use crate::fixtures::*;

const WAITING: Rejection = Rejection::Unavailable(Unavailability::Waiting);

/// A cluster with an archive, just after a power cut. Every call gives the same one.
pub fn stopped() -> Cluster {
    let setup = Setup {
        buckets: 1,
        site_latency: millis(5),
        ..Setup::of(6)
    };
    let mut cluster = Cluster::led_by(A, setup);
    cluster.commit_blocks(3).assert_archived().crash(ALL);
    cluster
}

fn replace(cluster: &mut Cluster) -> &mut Cluster {
    let sources = cluster.restore_sources([]);
    let plan = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();
    (cluster.carry_out_restore(&plan, &sources, [], History::Recent)).unwrap();
    cluster
}

fn replaced() -> Cluster {
    let mut cluster = stopped();
    replace(&mut cluster);
    cluster
}

/// A stopped cluster whose store has payments that its disks lack.
pub fn rolled_back() -> Cluster {
    let mut later = stopped();
    later.start(ALL).assert_serves().assert_archived();
    let objects = later.bucket(0).objects.with_objects(|it| it.clone());
    let cluster = stopped();
    (cluster.bucket(0).objects).with_objects(|it| it.extend(objects));
    cluster
}

/// Starts the cluster with a payment and a read waiting at each replica, and keeps sending more.
/// Returns how long it took to answer one, if it did so within `limit`.
fn time_to_serve(cluster: &mut Cluster, limit: Duration) -> Option<Duration> {
    time_until_served(cluster.start(ALL), &ALL, limit)
}

fn time_until_served(cluster: &mut Cluster, started: &[u8], limit: Duration) -> Option<Duration> {
    let began = cluster.world.now();
    let mut waiting = Vec::new();
    for step in 0..limit.as_millis() {
        for &replica in started.iter().filter(|_| step % 20 == 0) {
            let payment = Call::Write(cluster.request(transfer(1, 2, 1)));
            waiting.push(cluster.call(replica, payment));
            let read = Query::Accounts(vec![AccountId(1)]);
            waiting.push(cluster.call(replica, Call::Read(Caller::Operator, read)));
        }
        cluster.run_for(millis(1));
        let answered: Vec<_> = (waiting.extract_if(.., |it| cluster.is_answered(*it))).collect();
        if answered.into_iter().any(|it| cluster.response(it).is_ok()) {
            return Some(cluster.world.now() - began);
        }
    }
    None
}

/// Delays of a store, from far less than a start takes to far more.
const LATENCIES: [Duration; 4] = [millis(1), millis(10), millis(100), millis(600)];

fn is_superseded(cluster: &Cluster, replica: u8) -> bool {
    let stopped = cluster.status(replica).stopped;
    matches!(stopped, Some(StopReason::Superseded(_)))
}

#[test]
fn a_replaced_cluster_serves_nothing_however_slow_its_store_is() {
    for latency in LATENCIES {
        let mut cluster = replaced();
        cluster.bucket(0).service().latency = latency;

        assert_eq!(time_to_serve(&mut cluster, seconds(2) + latency * 8), None);
        assert!(ALL.iter().all(|&it| is_superseded(&cluster, it)));
    }
}

#[test]
fn a_cluster_on_old_disks_serves_nothing_however_slow_its_store_is() {
    for latency in LATENCIES {
        let mut cluster = rolled_back();
        cluster.bucket(0).service().latency = latency;

        assert_eq!(time_to_serve(&mut cluster, seconds(3) + latency * 12), None);
        let trouble = cluster.status(B).trouble;
        assert!(trouble.contains("`mendlog recover --branch"), "{trouble}");
    }
}

/// Ways in which a store gives no answer.
const SILENCES: [fn(&Cluster); 4] = [
    |it| it.bucket(0).service().outage = Some(OutageCause::Unreachable),
    |it| it.bucket(0).service().hangs_for = replicas(ALL),
    |it| it.bucket(0).divert(ALL),
    |it| _ = it.bucket(0).remove("identity"),
];

pub fn restart_in_turn(cluster: &mut Cluster) -> &mut Cluster {
    for replica in ALL {
        cluster.reboot([replica]).run_until_caught_up(replica);
    }
    cluster
}

#[test]
fn no_restart_timer_or_command_ends_the_wait_for_a_sole_store() {
    for silence in &SILENCES[..3] {
        let mut cluster = stopped();
        silence(&cluster);
        cluster.start(ALL).run_for(seconds(120));
        restart_in_turn(cluster.assert_waits(WaitKind::Store)).assert_waits(WaitKind::Store);

        assert!(!cluster.try_drop_anchor("sim://0"));
        cluster
            .assert_waits(WaitKind::Store)
            .bucket(0)
            .end_diversions();
        cluster.bucket(0).heal();
        cluster.assert_serves();

        silence(cluster.crash(ALL));
        cluster.start(ALL).assert_waits(WaitKind::Store);
    }
}

#[test]
fn old_or_replaced_disks_serve_nothing_while_their_store_gives_no_answer() {
    for make in [replaced, rolled_back] {
        for silence in SILENCES {
            let mut cluster = make();
            silence(&cluster);

            assert_eq!(time_to_serve(&mut cluster, seconds(4)), None);
        }
    }
}

#[test]
fn a_waiting_cluster_answers_no_retry_or_feed_and_logs_signs_and_uploads_nothing() {
    let mut cluster = stopped();
    let request = cluster.request(transfer(1, 2, 7));
    let receipt = cluster.start(ALL).write(&request);
    let end = cluster.commit(mendlog_sim::hold(1, 2, 5, 2)).position;
    cluster.settle().crash(ALL).bucket(0).divert(ALL);

    cluster.start(ALL).run_for(seconds(10));

    for replica in ALL {
        assert_eq!(
            cluster.ask(replica, Call::Write(request.clone())),
            Err(WAITING)
        );
        let feed = cluster.ask(replica, Call::Tail(Some(Position(0))));
        assert!(!matches!(feed, Ok(Reply::Tail(Some(_)))), "{feed:?}");
        let status = cluster.status(replica);
        assert_eq!((status.durable, status.receipts.signed), (end, Position(0)));
        assert_eq!(
            cluster.archive_status(replica).buckets[0].health.label(),
            "unknown"
        );
    }
    cluster.bucket(0).end_diversions();
    assert_eq!(cluster.write(&request), receipt);
    cluster.run_until("the hold expires", |it| it.status(A).open_holds == 0);
}

#[test]
fn a_cold_start_waits_for_every_store_and_serves_unaided_when_the_last_answers() {
    let mut cluster = Cluster::with(Setup {
        buckets: 2,
        ..Setup::of(6)
    });
    cluster.assert_archived().crash(ALL);
    cluster.bucket(1).service().outage = Some(OutageCause::Refused);
    cluster.start(ALL).assert_waits(WaitKind::Store);
    let other = Decision {
        kind: WaitKind::Store,
        subject: "sim://0".into(),
    };
    assert_eq!(
        cluster.ask(A, Call::EndWait(other)),
        Ok(Reply::WaitEnded { was_waiting: false })
    );

    // Only one replica reaches both stores, and it is not the primary.
    let primary = cluster.primary();
    let backup = cluster.all_but([primary])[3];
    cluster.bucket(1).heal();
    cluster.bucket(0).service().hangs_for = replicas(cluster.all_but([backup]));

    cluster.run_for(seconds(40)).assert_serves();
}

#[test]
fn a_recorded_store_is_awaited_even_if_the_settings_leave_it_out() {
    let mut cluster = stopped();
    let stores = std::mem::take(&mut cluster.world.buckets);

    cluster.start(ALL).assert_waits(WaitKind::Store);

    assert!(!cluster.try_drop_anchor("sim://0"));
    cluster.world.buckets = stores;
    cluster.reboot(ALL).assert_serves();
}

#[test]
fn a_new_and_empty_store_holds_up_no_cold_start() {
    stopped()
        .add_bucket()
        .start(ALL)
        .assert_serves()
        .assert_archived();
}

#[test]
fn a_running_cluster_never_waits_for_a_store_through_any_rolling_restart() {
    let mut cluster = stopped();
    cluster.start(ALL).assert_converges();
    cluster.bucket(0).service().hangs_for = replicas(ALL);
    for at_once in 1..=3 {
        for group in ALL.chunks(at_once) {
            cluster.reboot(group.to_vec());
            for &replica in group {
                cluster.run_until_caught_up(replica);
            }
        }
        cluster.assert_serves();
    }
    cluster.crash([E, F]);
    for replica in [A, B, C, D, A, B, C, D] {
        cluster.reboot([replica]).run_until_caught_up(replica);
    }
    cluster.assert_serves();
}

#[test]
fn the_halt_on_old_disks_outlasts_restarts_and_the_store_and_ends_only_by_a_plan() {
    let mut cluster = rolled_back();
    cluster.start(ALL).assert_waits(WaitKind::OldDisks);
    let end = cluster.status(A).commit;
    restart_in_turn(&mut cluster).assert_waits(WaitKind::OldDisks);
    let log = cluster.crash(ALL).bucket(0).remove("/log/");
    cluster
        .start(ALL)
        .run_for(seconds(60))
        .assert_waits(WaitKind::OldDisks);
    cluster.bucket(0).objects.with_objects(|it| it.extend(log));
    let named = cluster.find_wait(WaitKind::OldDisks).unwrap().1.decision;
    assert_eq!(
        cluster.ask(A, Call::EndWait(named)),
        Ok(Reply::WaitEnded { was_waiting: false })
    );

    let log = cluster
        .end_wait(WaitKind::OldDisks)
        .assert_serves()
        .read_log();

    let next = log.iter().find(|it| it.position == end + 1).unwrap();
    assert!(matches!(
        next.result.unwrap().0,
        Operation::Control(Control::Restored(_))
    ));
    cluster.run_for(seconds(5)).reboot(ALL).assert_serves();
}

#[test]
fn accepting_the_disks_once_does_not_hide_that_they_are_old_again() {
    let accepted = || {
        let mut cluster = rolled_back();
        // Let the time pass in which the store's later entries were written.
        cluster.run_for(seconds(5));
        cluster
            .start(ALL)
            .end_wait(WaitKind::OldDisks)
            .assert_serves();
        cluster.run_for(seconds(5)).crash(ALL);
        cluster
    };
    let mut later = accepted();
    later.start(ALL).assert_serves().run_for(seconds(5));
    let first = later.bucket(0).keys("");
    later.assert_serves().run_for(seconds(5));
    // The store has lost the block that follows the disks' last, and has only a later one.
    let mut objects = later.bucket(0).objects.with_objects(|it| it.clone());
    objects.retain(|key, _| !first.contains(key));
    let mut cluster = accepted();
    (cluster.bucket(0).objects).with_objects(|it| it.extend(objects));

    cluster.start(ALL).assert_waits(WaitKind::OldDisks);
}

#[test]
fn one_replica_that_reaches_the_store_keeps_the_others_from_serving() {
    for make in [replaced, rolled_back] {
        for reaches in ALL {
            let mut cluster = make();
            cluster.bucket(0).service().latency = millis(1);
            cluster.bucket(0).service().hangs_for = replicas(cluster.all_but([reaches]));

            assert_eq!(time_to_serve(&mut cluster, seconds(2)), None, "{reaches}");
            let others = cluster.all_but([reaches]);
            assert!(others.iter().all(|&it| !is_superseded(&cluster, it)));
        }
    }
}

#[test]
fn replaced_disks_that_were_recovered_serve_nothing_at_a_later_start() {
    let mut cluster = stopped();
    cluster.recover(ALL);
    replace(&mut cluster).bucket(0).service().outage = Some(OutageCause::Unreachable);
    cluster.start(ALL).assert_waits(WaitKind::Store);

    cluster.crash(ALL).bucket(0).heal();
    cluster.bucket(0).service().latency = millis(100);

    assert_eq!(time_to_serve(&mut cluster, seconds(2)), None);
}

#[test]
fn one_replica_with_the_wrong_store_stops_no_other_replica() {
    for make in [replaced, rolled_back] {
        let objects = make().bucket(0).objects.with_objects(|it| it.clone());
        for misled in ALL {
            let wrong = Arc::<MemoryBucket>::default();
            wrong.with_objects(|it| it.extend(objects.clone()));
            let mut cluster = stopped();
            cluster.bucket(0).service().latency = millis(50);
            cluster.bucket(0).divert_to([misled], wrong);

            if time_to_serve(&mut cluster, seconds(3)).is_none() {
                // Nothing shows which of the two stores is the wrong one.
                assert!(!is_superseded(&cluster, misled));
                cluster.assert_waits(WaitKind::OldDisks);
                cluster.bucket(0).end_diversions();
                cluster.end_wait(WaitKind::OldDisks);
                assert!(time_until_served(&mut cluster, &ALL, seconds(3)).is_some());
            }
            cluster.run_for(seconds(5));
            for replica in cluster.all_but([misled]) {
                let payment = Call::Write(cluster.request(transfer(1, 2, 1)));
                assert!(cluster.ask(replica, payment).is_ok());
                assert!(!is_superseded(&cluster, replica));
            }
        }
    }
}

#[test]
fn a_replica_that_starts_late_does_not_take_the_clusters_own_entries_for_a_later_log() {
    let mut cluster = stopped();
    cluster.bucket(0).service().hangs_for = replicas([A, B, C, D]);
    cluster.start([A, B, C, D, E]).assert_serves();
    cluster.run_for(seconds(5)).crash([E]).start([F]);

    for _ in 0..50 {
        let payment = Call::Write(cluster.request(transfer(1, 2, 1)));
        assert!(cluster.run_for(millis(10)).ask(B, payment).is_ok());
    }
}

/// A stopped cluster in which only the primary has the last block, as is usual after a power cut.
fn stopped_with_an_uncommitted_tail() -> Cluster {
    let mut cluster = stopped();
    cluster.start(ALL).assert_serves().assert_archived();
    let primary = cluster.primary();
    cluster.write_uncommitted(primary, [], transfer(1, 2, 5));
    cluster.crash(ALL).heal();
    cluster
}

/// Old copies of such disks. The real cluster started without that block, and made `payments`.
fn rolled_back_to_a_dropped_tail(payments: usize) -> Cluster {
    let mut later = stopped_with_an_uncommitted_tail();
    let holder = longest(&later);
    later.start(later.all_but([holder])).commit_blocks(payments);
    later.run_for(seconds(2));
    let objects = later.bucket(0).objects.with_objects(|it| it.clone());
    let cluster = stopped_with_an_uncommitted_tail();
    (cluster.bucket(0).objects).with_objects(|it| it.extend(objects));
    cluster
}

/// The replica that has the uncommitted block.
fn longest(cluster: &Cluster) -> u8 {
    let last = Position(cluster.world.truth.commit_position().0 + 1);
    let mut all = ALL.into_iter();
    all.find(|&it| cluster.inspect(it, last).is_some()).unwrap()
}

/// Starts just enough replicas for a view, so that it must keep the uncommitted block.
fn start_from_the_tail(cluster: &mut Cluster) -> Vec<u8> {
    let holder = longest(cluster);
    let mut started = cluster.all_but([holder])[..3].to_vec();
    started.push(holder);
    cluster.start(started.clone());
    started
}

fn pay(cluster: &mut Cluster, replica: u8) -> Result<(), Rejection> {
    let token = cluster.submit(replica, transfer(1, 2, 1));
    cluster.response(token).map(drop)
}

#[test]
fn old_disks_are_noticed_even_if_they_start_from_a_block_that_the_real_cluster_dropped() {
    for (payments, is_store_late) in [(1, false), (1, true), (20, false), (20, true)] {
        let mut cluster = rolled_back_to_a_dropped_tail(payments);
        cluster.bucket(0).service().outage = is_store_late.then_some(OutageCause::Unreachable);
        let replica = start_from_the_tail(&mut cluster)[0];
        cluster.run_for(seconds(5)).bucket(0).heal();

        cluster.run_for(seconds(10));
        assert_eq!(pay(&mut cluster, replica), Err(WAITING));
        cluster.crash(ALL).start(ALL).run_for(seconds(10));
        assert_eq!(pay(&mut cluster, replica), Err(WAITING));

        // The way out for a cluster whose store was written by a copy.
        cluster.end_wait(WaitKind::OldDisks);
        assert_eq!(pay(cluster.run_for(seconds(5)), replica), Ok(()));
        cluster.reboot(ALL).run_for(seconds(10));
        assert_eq!(pay(&mut cluster, replica), Ok(()));
    }
}

#[test]
fn old_disks_whose_heads_differ_serve_nothing() {
    let mut cluster = rolled_back_to_a_dropped_tail(20);
    cluster.bucket(0).service().latency = millis(100);
    let started = start_from_the_tail(&mut cluster);

    assert_eq!(time_until_served(&mut cluster, &started, seconds(3)), None);
}

#[test]
fn a_copys_log_that_parts_before_the_commit_point_halts_a_cold_start_until_it_is_given_up() {
    let objects = rolled_back()
        .bucket(0)
        .objects
        .with_objects(|it| it.clone());
    let mut cluster = stopped();
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
    cluster.start([A, B, C, D, E]).lend_stores_to_the_start();
    cluster.commit(transfer(2, 1, 9));
    cluster.commit_blocks(3).crash(ALL).bucket(0).heal();
    (cluster.bucket(0).objects).with_objects(|it| it.extend(objects));

    // F has been down since the copy was made.
    cluster.start(ALL).assert_waits(WaitKind::OldDisks);
    cluster.end_wait(WaitKind::OldDisks).run_for(seconds(10));

    assert_eq!(pay(&mut cluster, B), Ok(()));
}

#[test]
fn old_disks_are_noticed_even_if_a_vote_overtakes_its_senders_gossip() {
    let started = [A, B, C, D];
    for late in started {
        let mut cluster = rolled_back();
        cluster.bucket(0).service().latency = millis(1);
        cluster.lose(Messages::of("gossip").from([late]));

        let served = time_until_served(cluster.start(started), &started, seconds(1));

        cluster.heal().run_for(seconds(10));
        assert_eq!(pay(&mut cluster, B), Err(WAITING), "{late}");
        assert_eq!(served, None, "{late}");
    }
}

#[test]
fn replicas_that_join_old_disks_late_do_not_lift_the_halt() {
    let mut cluster = rolled_back();
    cluster.bucket(0).service().latency = millis(1);
    cluster.bucket(0).service().hangs_for = replicas([B, C, D]);
    cluster.start([A, B, C, D]).run_for(seconds(2));

    assert_eq!(
        time_until_served(cluster.start([E, F]), &ALL, seconds(3)),
        None
    );
}

/// A cluster that has been running on `started` since a cold start. Its store has since gone down, so
/// any view that is taken for a cold start waits.
fn running_without_its_store(started: &[u8]) -> Cluster {
    let mut cluster = stopped();
    cluster.start(started.to_vec()).commit(transfer(2, 1, 9));
    cluster.commit_blocks(3).run_for(seconds(3));
    lose_the_store(&cluster);
    cluster
}

fn lose_the_store(cluster: &Cluster) {
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
}

fn start_hearing_each_other_first(cluster: &mut Cluster, pair: [u8; 2]) -> &mut Cluster {
    let others = cluster.all_but(pair);
    cluster.lose(Messages::all().from(others.clone()).to(pair));
    cluster.start(pair).run_for(millis(200)).heal();
    cluster.lose(Messages::of("gossip").from(others).to(pair));
    cluster.run_for(millis(200)).heal()
}

fn assert_pair_joins_without_a_halt(cluster: &mut Cluster, pair: [u8; 2]) {
    let others = cluster.all_but(pair);
    assert_eq!(pay(cluster, others[0]), Ok(()));
    start_hearing_each_other_first(cluster, pair);
    for _ in 0..15 {
        let paid = pay(cluster.run_for(seconds(10)), others[0]);
        assert_eq!(paid, Ok(()), "a running cluster was halted");
    }
}

#[test]
fn two_replicas_that_restart_without_their_store_do_not_halt_a_running_cluster() {
    let mut cluster = running_without_its_store(&ALL);
    let primary = cluster.primary();
    let backups = cluster.all_but([primary]);
    let pair = [backups[3], backups[4]];

    assert_pair_joins_without_a_halt(cluster.crash(pair), pair);
}

#[test]
fn two_replicas_that_missed_the_view_do_not_halt_a_running_cluster() {
    let mut cluster = running_without_its_store(&[A, B, C, D]);

    assert_pair_joins_without_a_halt(&mut cluster, [E, F]);
}

#[test]
fn a_halt_by_replicas_that_missed_the_view_ends_when_they_restart() {
    let mut cluster = running_without_its_store(&[A, B, C, D]);
    start_hearing_each_other_first(&mut cluster, [E, F]).run_for(seconds(100));

    start_hearing_each_other_first(cluster.crash([E, F]), [E, F]).run_for(seconds(5));

    assert_eq!(pay(&mut cluster, A), Ok(()));
}

#[test]
fn a_power_cut_with_uncommitted_tails_halts_nothing_beside_the_clusters_own_store() {
    for holders in 0..3 {
        for is_kept in [false, true] {
            let mut cluster = stopped();
            cluster.start(ALL).assert_serves().assert_archived();
            let primary = cluster.primary();
            let backups = cluster.all_but([primary]);
            cluster.write_uncommitted(primary, backups[..holders].to_vec(), transfer(1, 2, 5));
            cluster.crash(ALL).heal();
            let late = if is_kept { backups[4] } else { primary };
            let first = cluster.all_but([late]);
            cluster.start(first).commit_blocks(2).run_for(seconds(2));

            cluster.crash(cluster.all_but([late])).start(ALL);

            assert_eq!(pay(cluster.run_for(seconds(10)), B), Ok(()));
            cluster.assert_archived();
        }
    }
}

#[test]
fn one_replica_whose_wrong_store_parts_from_the_tail_halts_a_cold_start_until_it_is_given_up() {
    let objects = rolled_back_to_a_dropped_tail(20).bucket(0).objects.clone();
    for nth in 0..4 {
        let wrong = Arc::<MemoryBucket>::default();
        wrong.with_objects(|it| it.extend(objects.with_objects(|it| it.clone())));
        let mut cluster = stopped_with_an_uncommitted_tail();
        let started = start_from_the_tail(&mut cluster);
        cluster.bucket(0).divert_to([started[nth]], wrong);

        cluster.assert_waits(WaitKind::OldDisks);
        cluster.bucket(0).end_diversions();
        cluster.end_wait(WaitKind::OldDisks).run_for(seconds(10));

        assert_eq!(pay(&mut cluster, started[(nth + 1) % 4]), Ok(()), "{nth}");
    }
}

#[test]
fn old_disks_stay_halted_if_two_replicas_restart_and_hear_only_each_other() {
    let mut cluster = rolled_back();
    let primary = cluster.start(ALL).run_for(seconds(5)).primary();
    let pair = cluster.all_but([primary])[..2].to_vec();
    let gossip = Messages::of("gossip").from(cluster.all_but(pair.clone()));

    cluster.crash(pair.clone()).lose(gossip.to(pair.clone()));
    cluster.start(pair).run_for(millis(300)).heal();

    assert_eq!(time_until_served(&mut cluster, &ALL, seconds(3)), None);
}

#[test]
fn two_replicas_that_vote_as_they_start_do_not_take_a_view_change_for_a_cold_start() {
    for wait in [1, 30, 60, 90] {
        let mut cluster = stopped();
        let primary = cluster.start([A, B, C, D]).run_for(seconds(5)).primary();
        let survivor = cluster.all_but([primary])[0];
        cluster.crash([primary]).run_for(seconds(2) + millis(wait));
        lose_the_store(&cluster);

        cluster.start([E, F]).run_for(seconds(100));

        assert_eq!(pay(&mut cluster, survivor), Ok(()), "{wait}");
    }
}

/// A running cluster whose store is down, and a replica that has been up throughout. `E` and `F`
/// have just started and voted in a view change, with gossip only from each other.
fn after_a_vote_without_gossip() -> (Cluster, u8) {
    let mut cluster = stopped();
    let primary = cluster.start([A, B, C, D]).run_for(seconds(5)).primary();
    let survivor = cluster.all_but([primary])[0];
    cluster.crash([primary]).run_for(seconds(2));
    lose_the_store(&cluster);
    cluster.lose(Messages::of("gossip").from([A, B, C, D]).to([E, F]));
    cluster.start([E, F]).run_for(seconds(1)).heal();
    cluster.run_for(seconds(100));
    (cluster, survivor)
}

#[test]
fn two_voters_that_miss_all_other_gossip_do_not_halt_a_running_cluster() {
    let (mut cluster, survivor) = after_a_vote_without_gossip();

    let paid = pay(&mut cluster, survivor);

    assert_eq!(paid, Ok(()), "a running cluster was halted");
}

/// E and F join a running cluster whose store is down. Also returns the crashed first primary.
fn with_two_voters_that_hear_no_clearance() -> (Cluster, u8) {
    let mut cluster = stopped();
    let primary = cluster.start([A, B, C, D]).run_for(seconds(5)).primary();
    cluster.crash([primary]).run_for(seconds(2));
    lose_the_store(&cluster);
    cluster.lose(Messages::of("gossip").from([A, B, C, D]).to([E, F]));
    cluster.lose(Messages::of("clearance"));
    cluster.start([E, F]).run_for(seconds(1)).heal();
    cluster.lose(Messages::of("clearance"));
    (cluster, primary)
}

#[test]
fn voters_that_hear_of_the_running_cluster_late_end_their_wait() {
    for reboots_primary in [false, true] {
        let (mut cluster, _) = with_two_voters_that_hear_no_clearance();
        assert!(pay(cluster.run_for(seconds(100)), E).is_err());
        if reboots_primary {
            let next = cluster.primary();
            cluster.reboot([next]).run_for(seconds(5));
        }

        cluster.heal().run_for(seconds(2));
        if reboots_primary {
            // Only two processes that have served are left.
            cluster.lend_stores_to_the_start();
        }

        assert_eq!(pay(&mut cluster, E), Ok(()));
    }
}

/// Starts like the last test, but every replica that was serving restarts before it is heard.
fn after_the_serving_voters_restart_unheard() -> Cluster {
    let (mut cluster, primary) = with_two_voters_that_hear_no_clearance();
    for replica in cluster.all_but([primary, E, F]) {
        cluster.reboot([replica]).run_until_caught_up(replica);
    }
    cluster.heal().run_for(seconds(100));
    cluster
}

#[test]
fn a_cluster_whose_serving_voters_all_restart_unheard_has_started_cold() {
    let mut cluster = after_the_serving_voters_restart_unheard();
    for replica in [E, F] {
        cluster.reboot([replica]).run_for(seconds(5));
    }

    cluster.lend_stores_to_the_start();

    assert_eq!(pay(&mut cluster, E), Ok(()));
}

#[test]
fn a_replica_that_was_serving_but_did_not_vote_does_not_lift_the_halt_of_old_disks() {
    let others = [A, B, C, D, E];
    let mut cluster = stopped();
    cluster.start(ALL).run_for(seconds(5));
    // It never learns that the store goes on.
    cluster.bucket(0).service().hangs_for = replicas([F]);
    cluster.lose(Messages::all().from([F]));
    cluster.lose(Messages::all().to([F])).crash(others);
    let objects = rolled_back().bucket(0).objects.clone();
    (cluster.bucket(0).objects).with_objects(|it| it.extend(objects.with_objects(|it| it.clone())));
    cluster.start(others).run_for(seconds(10));

    cluster.heal().run_for(seconds(10));

    assert_eq!(time_until_served(&mut cluster, &others, seconds(1)), None);
}

#[test]
fn old_disks_stay_halted_if_only_a_few_of_the_voters_reach_the_store() {
    let mut cluster = rolled_back();
    cluster.bucket(0).service().hangs_for = replicas([A, B, C, D]);
    let primary = cluster.start(ALL).run_for(seconds(10)).primary();
    assert_eq!(time_until_served(&mut cluster, &ALL, seconds(1)), None);

    cluster.reboot([primary]).run_for(seconds(10));

    assert_eq!(time_until_served(&mut cluster, &ALL, seconds(1)), None);
}

#[test]
fn a_halt_by_voters_that_missed_all_other_gossip_ends_when_they_restart() {
    let (mut cluster, survivor) = after_a_vote_without_gossip();

    for replica in [E, F] {
        cluster.reboot([replica]).run_for(seconds(5));
    }

    assert_eq!(pay(&mut cluster, survivor), Ok(()));
}

#[test]
fn old_disks_stay_halted_if_the_primary_of_the_cold_start_fails() {
    for started in [&ALL[..5], &ALL] {
        let mut cluster = rolled_back();
        let primary = cluster
            .start(started.to_vec())
            .run_for(seconds(5))
            .primary();

        cluster.reboot([primary]);

        assert_eq!(time_until_served(&mut cluster, started, seconds(3)), None);
    }
}

#[test]
fn old_disks_stay_halted_if_the_first_voters_reach_the_store_after_a_second_view() {
    let mut cluster = rolled_back();
    cluster.bucket(0).service().hangs_for = replicas([A, B, C, D]);
    let primary = cluster.start([A, B, C, D]).run_for(seconds(10)).primary();
    cluster.crash([primary]).run_for(seconds(2));
    cluster.lose(Messages::of("gossip").from([A, B, C, D]).to([E, F]));
    cluster.start([E, F]).run_for(seconds(1)).heal();

    cluster.bucket(0).heal();
    cluster.start([primary]).run_for(seconds(60));

    assert_eq!(time_until_served(&mut cluster, &ALL, seconds(1)), None);
}

/// A running cluster with an archive, on the previous release.
fn before_the_upgrade() -> Cluster {
    let mut cluster = Cluster::formatted(Setup {
        buckets: 1,
        ..Setup::of(6)
    });
    cluster
        .install(ALL, Level::OLDEST_SERVED)
        .start(ALL)
        .assert_serves()
        .assert_archived();
    cluster
}

#[test]
fn an_upgrade_and_a_roll_back_wait_for_no_store() {
    let mut cluster = before_the_upgrade();
    cluster.bucket(0).service().hangs_for = replicas(ALL);
    for level in [Level::NEWEST, Level::OLDEST_SERVED] {
        for replica in ALL {
            cluster
                .stop([replica])
                .install([replica], level)
                .assert_serves();
            cluster
                .start([replica])
                .assert_served_by([replica])
                .assert_converges();
        }
    }
}

#[test]
fn a_replica_that_missed_a_cold_start_does_not_revoke_its_clearance() {
    let wrong = rolled_back().bucket(0).objects.clone();
    let mut cluster = stopped();
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
    cluster
        .start(ALL)
        .lend_stores_to_the_start()
        .commit(transfer(2, 1, 9));
    cluster.commit_blocks(20).run_for(seconds(2));
    cluster.cut([F], [A, B, C, D, E]);
    // Only F revokes the clearance, since it alone reaches a wrong store.
    cluster.bucket(0).divert_to([F], wrong);
    cluster.run_for(seconds(20)).partition([F]).bucket(0).heal();
    cluster.reboot([A, B, C, D, E]).bucket(0).end_diversions();
    cluster.run_for(seconds(10));
    assert_eq!(pay(&mut cluster, A), Ok(()));

    cluster.heal().bucket(0).service().outage = Some(OutageCause::Unreachable);
    let wait = cluster.run_for(seconds(20)).find_wait(WaitKind::Store);
    assert_eq!(wait, None, "a running cluster waits for its store");
    assert_eq!(pay(&mut cluster, F), Ok(()));
}

/// The others may have a backup of that store, and old disks.
#[test]
#[should_panic(expected = "one wrong store halts the start")]
fn known_bug_k58_five_replicas_serve_although_the_sixth_has_a_copys_store() {
    let mut cluster = stopped();
    let later = rolled_back().bucket(0).objects.clone();
    cluster.bucket(0).divert_to([F], later);

    cluster.start(ALL).assert_waits(WaitKind::OldDisks);

    let trouble = cluster.status(A).trouble;
    assert!(trouble.contains("as only members [5] see it"), "{trouble}");
    assert_eq!(
        pay(&mut cluster, A),
        Ok(()),
        "one wrong store halts the start"
    );
}

#[test]
fn old_disks_halt_for_the_payments_of_a_cluster_that_was_recovered_without_the_store() {
    let mut later = stopped();
    let plan = crate::recovery::recover_without_the_archive(&mut later);
    later
        .start(ALL)
        .open(&plan)
        .assert_serves()
        .assert_archived();

    let mut cluster = stopped();
    take_store(&mut cluster, &later);

    assert_eq!(time_to_serve(&mut cluster, seconds(4)), None);

    cluster.end_wait(WaitKind::OldDisks).assert_serves();
    cluster.run_for(seconds(5)).reboot(ALL).assert_serves();
}

/// Gives a stopped cluster the store and the time of a `later` one, but not its anchor's records. So
/// only the comparison of the logs can stop it.
pub fn take_store(cluster: &mut Cluster, later: &Cluster) {
    let mut objects = later.bucket(0).objects.with_objects(|it| it.clone());
    objects.retain(|key, _| !key.starts_with(ANCHOR_KEYS));
    cluster.bucket(0).service().is_harmed = true;
    (cluster.bucket(0).objects).with_objects(|it| it.extend(objects));
    cluster.run_for(later.world.now() - cluster.world.now());
}

#[track_caller]
fn assert_halts_for_old_disks(cluster: &mut Cluster) {
    assert_eq!(time_to_serve(cluster, seconds(4)), None);
    cluster.end_wait(WaitKind::OldDisks).assert_serves();
    cluster.run_for(seconds(5)).reboot(ALL).assert_serves();
}

/// Disks whose store has the log of a recovered cluster, which ends with its plan, as it did below
/// level 4 if nothing was paid. That plan kept `payments` that the disks lack.
fn beside_an_idle_recovered_cluster(payments: u64) -> Cluster {
    let [mut cluster, mut later] = [(); 2].map(|()| stopped());
    later.start(ALL).assert_serves().assert_archived();
    cluster
        .start(ALL)
        .assert_serves()
        .assert_archived()
        .crash(ALL);
    later.bucket(0).service().outage = Some(OutageCause::Unreachable);
    for _ in 0..payments {
        later.assert_serves();
    }
    let plan = crate::recovery::recover_without_the_archive(later.crash(ALL));
    later.start(ALL).run_for(seconds(2));
    let log = &later.world.truth.committed()[..plan.head().blocks as usize];
    let blocks = Vec::from_iter(log.iter().map(|it| it.block().clone()));
    let (founding, geometry) = (plan.founding, cluster.world.setup.geometry);
    let objects = cluster.bucket(0).objects.clone();
    let archive =
        mendlog_archive::Archive::new(objects, founding.ledger, founding.incarnation, geometry);
    let identity = mendlog_archive::Identity::read(archive.bucket()).unwrap();
    archive
        .put_origin(mendlog_archive::Origin {
            parent: None,
            identity,
        })
        .unwrap();
    archive.put_blocks(&blocks).unwrap();
    cluster.bucket(0).service().is_harmed = true;
    cluster
}

#[test]
fn a_log_that_ends_with_its_plan_halts_only_disks_that_lack_what_it_kept() {
    for (payments, wait) in [(0, None), (3, Some(WaitKind::OldDisks))] {
        let mut cluster = beside_an_idle_recovered_cluster(payments);

        let served = time_to_serve(&mut cluster, seconds(4));

        assert_eq!(cluster.status(A).wait.map(|it| it.decision.kind), wait);
        assert_eq!(served.is_some(), wait.is_none());
    }
}

#[test]
fn old_disks_halt_for_a_recovered_cluster_whose_origin_is_lost() {
    let mut later = stopped();
    let plan = crate::recovery::recover_without_the_archive(&mut later);
    later
        .start(ALL)
        .open(&plan)
        .assert_serves()
        .assert_archived();
    let mut cluster = stopped();
    take_store(&mut cluster, &later);
    let suffix = format!("{:x}", plan.founding.incarnation);
    cluster.bucket(0).objects.with_objects(|it| {
        let is_origin = |key: &&String| key.starts_with("incarnations/") && key.ends_with(&suffix);
        let key = it.keys().find(is_origin).unwrap().clone();
        let origin = it.remove(&key).unwrap();
        // Real replicas record their addresses under such keys, and simulated ones have none.
        it.insert(format!("{key}-at-0"), origin);
    });

    assert_halts_for_old_disks(&mut cluster);
}

#[test]
fn a_replica_that_cannot_apply_the_log_holds_up_no_cold_start_beside_a_new_store() {
    for lane in [Lane::Apply, Lane::Superblock] {
        let mut cluster = stopped();
        cluster.add_bucket().start(ALL).stall([F], lane);
        cluster.assert_served_by([A, B, C, D, E]);
    }
}
