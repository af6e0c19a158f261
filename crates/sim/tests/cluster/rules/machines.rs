//! A member is one machine. A copy of its files never counts, and a new data disk needs no operator.

use mendlog_archive::OutageCause;
use mendlog_base::{Level, ReplicaId};
use mendlog_replica::MemberRefusal::{NoColdStart, NoMajority};
use mendlog_replica::{Event, Lane, StopReason};
use mendlog_sim::{Cluster, Messages, Setup, micros, replacement, seconds, transfer};

use crate::fixtures::*;

fn setup(replicas: u8) -> Setup {
    Setup {
        keeps_watermarks: true,
        has_machine_ids: true,
        ..Setup::of(replicas)
    }
}

/// A running cluster whose members have state directories.
fn bound(setup: Setup) -> Cluster {
    let mut cluster = Cluster::led_by(A, setup);
    cluster.assert_converges().run_for(seconds(1));
    cluster
}

/// Leaves these members stopped, with their files copied to other machines.
fn copy(cluster: &mut Cluster, whom: impl IntoIterator<Item = u8>) -> &mut Cluster {
    for member in whom {
        cluster.world.copy_to_other_machine(ReplicaId(member));
    }
    cluster
}

fn bring_back(cluster: &mut Cluster, whom: impl IntoIterator<Item = u8>) -> &mut Cluster {
    for member in whom {
        cluster.world.return_to_own_machine(ReplicaId(member));
        cluster.start([member]);
    }
    cluster
}

fn has_stopped(cluster: &Cluster, member: u8) -> bool {
    let reason = cluster.status(member).stopped;
    matches!(reason, Some(StopReason::OtherMachine { .. }))
}

fn is_bound(cluster: &Cluster, member: u8) -> bool {
    cluster.world.is_bound(ReplicaId(member))
}

#[test]
fn a_copy_of_a_whole_cluster_stops_and_the_original_serves() {
    for replicas in [1, 3, 6] {
        let mut cluster = bound(setup(replicas));
        let paid = cluster.commit(transfer(1, 2, 100));

        copy(&mut cluster, 0..replicas).start(0..replicas);

        cluster.run_for(seconds(1));
        assert!((0..replicas).all(|it| has_stopped(&cluster, it)));
        bring_back(&mut cluster, 0..replicas).assert_holds(paid);
    }
}

#[test]
fn a_copys_disk_has_no_payment_to_bring_into_a_cold_start() {
    let [mut cluster, mut staging] = [(); 2].map(|()| bound(setup(6)));
    copy(&mut staging, ALL).start(ALL).run_for(seconds(5));
    staging.submit(E, transfer(2, 1, 7));
    let disk = staging.run_for(seconds(5)).crash(ALL).disk_image(E);

    cluster.crash(ALL).roll_back(E, &disk).start(ALL);

    assert_eq!(cluster.assert_converges().balance(1), 0);
}

#[test]
fn a_copy_stops_before_it_has_read_its_log() {
    let mut cluster = bound(setup(6));

    copy(&mut cluster, [C]).start([C]);

    assert!(has_stopped(&cluster, C));
}

#[test]
fn a_new_machine_with_a_blank_disk_is_told_to_stop() {
    let mut cluster = bound(setup(6));

    copy(&mut cluster, [C]).wipe([C]).start([C]);

    cluster.run_until("it stops", |it| has_stopped(it, C));
    cluster.assert_served_by([A, B, D, E, F]);
}

#[test]
fn a_new_machine_that_is_never_told_does_not_count() {
    let mut cluster = bound(setup(6));
    cluster.lose(Messages::of("machine").to([C]));

    copy(&mut cluster, [C]).wipe([C]).start([C]);

    cluster.run_for(seconds(10));
    assert!(!cluster.is_caught_up(C));
    // It would have stopped if any peer had given it the log, which lists the machines.
    assert_eq!(cluster.status(C).stopped, None);
    assert!(cluster.has_event(|it| matches!(it, Event::OtherMachine { .. })));
    cluster.crash([E, F]).assert_refuses_writes();
}

#[test]
fn a_member_takes_a_new_data_disk_and_new_addresses_with_no_operator() {
    let mut cluster = bound(setup(6));
    let paid = cluster.commit(transfer(1, 2, 100));

    cluster.wipe([B, C]).start([B, C]).assert_converges();
    cluster.crash(ALL).readdress(ALL, 1).start([B, C, D, E]);

    cluster.assert_served_by([B, C, D, E]).assert_holds(paid);
    assert!(ALL.iter().all(|&it| is_bound(&cluster, it)));
}

#[test]
fn a_member_without_its_state_directory_stops() {
    let mut cluster = bound(setup(6));
    cluster.crash([C]).world.setup.has_machine_ids = false;
    cluster.world.machine(ReplicaId(C)).foreign = true;

    let stopped = cluster.start([C]).status(C).stopped;

    assert_eq!(stopped, Some(StopReason::NoMachine));
}

#[test]
fn a_cluster_is_bound_only_once_every_voter_in_touch_has_a_state_directory() {
    let mut cluster = six();
    cluster.world.setup.has_machine_ids = true;
    for member in [F, A, B, C, D] {
        cluster.reboot([member]).assert_converges();
    }
    cluster.run_for(seconds(2));
    assert!(cluster.status(A).machines.is_empty());

    cluster.reboot([E]).assert_converges().run_for(seconds(2));

    assert!(ALL.iter().all(|&it| is_bound(&cluster, it)));
}

#[test]
fn a_founder_that_goes_down_before_the_first_view_still_counts() {
    let mut cluster = Cluster::formatted(setup(6));
    cluster.lose(Messages::of("pre-vote")).start(ALL);
    cluster.run_for(seconds(1)).crash([F]).run_for(seconds(1));
    assert_eq!(cluster.leader(), None);

    cluster.allow(Messages::of("pre-vote")).primary();
    cluster.run_for(seconds(1)).crash(ALL).start([C, D, E, F]);

    cluster.assert_served_by([C, D, E, F]);
}

#[test]
fn the_raise_to_level_6_binds_every_member() {
    let mut cluster = Cluster::formatted(setup(6));
    cluster.install(ALL, Level::V5).start(ALL).primary();
    for member in ALL {
        cluster.install([member], Level::V6);
        cluster.reboot([member]).assert_converges();
    }
    assert!(cluster.status(A).machines.is_empty());
    let added = cluster.propose(mendlog_replica::MemberChange::Add(ReplicaId(6)));
    assert_eq!(added, Err(mendlog_replica::MemberRefusal::LevelTooLow));

    cluster.commit_all([mendlog_ledger::Operation::Control(
        mendlog_ledger::Control::RaiseLevel(Level::V6),
    )]);

    cluster.run_until("all are bound", |it| {
        ALL.iter().all(|&nth| is_bound(it, nth))
    });
}

/// A cluster that has taken a payment at level 5, and whose replicas all offer level 6.
fn ready_to_raise(replicas: u8) -> Cluster {
    let mut cluster = Cluster::formatted(setup(replicas));
    let all = cluster.all();
    cluster.install(all.clone(), Level::V5).open_accounts();
    for member in all {
        cluster.install([member], Level::V6);
        cluster.reboot([member]).assert_converges();
    }
    cluster.run_for(seconds(1));
    cluster
}

/// Bug S141.
#[test]
fn a_copy_stops_however_soon_after_the_raise_it_was_made() {
    for replicas in [1, 3, 6] {
        for delay in [0, 100, 300, 1000, 3000] {
            let mut cluster = ready_to_raise(replicas);
            let raise = mendlog_ledger::Control::RaiseLevel(Level::V6);
            let request = cluster.request_all([mendlog_ledger::Operation::Control(raise)]);
            let primary = cluster.primary();
            cluster.call(primary, mendlog_replica::Call::Write(request));
            let deadline = cluster.world.now() + seconds(5);
            while cluster.status(primary).level < Level::V6 {
                assert!(cluster.run_for(micros(20)).world.now() < deadline);
            }

            copy(cluster.run_for(micros(delay)), [primary]).start([primary]);

            assert!(has_stopped(&cluster, primary), "{replicas}, {delay}");
            bring_back(&mut cluster, [primary]).assert_serves();
        }
    }
}

#[test]
fn a_standby_is_bound_to_its_first_machine_and_stays_so_in_its_seat() {
    let mut cluster = bound(Setup {
        spares: 1,
        ..setup(6)
    });
    cluster.add_standbys([6]).crash([F]).run_for(seconds(1));
    cluster.replace([(F, 6)]);

    copy(&mut cluster, [6]).wipe([6]).start([6]);

    cluster.run_until("it stops", |it| has_stopped(it, 6));
    bring_back(&mut cluster, [6]).run_until("it votes again", |it| it.votes(6));
}

#[test]
fn a_recovery_binds_the_machines_that_it_starts_on_and_later_ones_once_they_call() {
    let mut cluster = bound(setup(6));
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster.crash(ALL);
    for member in ALL {
        cluster.world.machine(ReplicaId(member)).identity.number = 1;
    }
    cluster.recover(ALL);

    cluster
        .start([A, B, C, D])
        .run_until("four are bound", |it| is_bound(it, D));
    assert!(!is_bound(&cluster, E));
    cluster.start([E, F]).assert_converges().assert_holds(paid);

    assert!(ALL.iter().all(|&it| is_bound(&cluster, it)));
}

#[test]
fn a_dead_member_of_three_is_replaced_if_that_is_forced() {
    let mut cluster = bound(Setup {
        spares: 1,
        ..setup(3)
    });
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster.add_standbys([3]).crash([C]).run_for(seconds(1));
    let serving = cluster.propose(replacement([(B, 3)], true));
    assert!(matches!(serving, Err(NoMajority(_))), "{serving:?}");
    let unforced = cluster.propose(replacement([(C, 3)], false));
    assert!(matches!(unforced, Err(NoColdStart(_))), "{unforced:?}");

    cluster.change_members(replacement([(C, 3)], true));

    cluster.run_until("the successor counts", |it| it.votes(3));
    cluster.crash([A]).assert_served_by([B, 3]);
    cluster.crash([B, 3]).start([A, B, 3]).assert_holds(paid);
}

/// Bug S109.
#[test]
fn a_serving_member_of_three_is_replaced_if_that_is_forced() {
    let mut cluster = bound(Setup {
        spares: 1,
        ..setup(3)
    });
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster.add_standbys([3]);
    let unforced = cluster.propose(replacement([(C, 3)], false));
    assert!(matches!(unforced, Err(NoColdStart(_))), "{unforced:?}");

    cluster.change_members(replacement([(C, 3)], true));

    cluster.run_until("the successor counts", |it| it.votes(3));
    cluster.crash([A, C]).assert_served_by([B, 3]);
    cluster.crash([B, 3]).start([A, B, 3]).assert_holds(paid);
}

#[test]
fn no_sound_voter_is_replaced_while_two_others_acknowledge_nothing() {
    let mut cluster = bound(Setup {
        spares: 1,
        ..setup(6)
    });
    cluster.add_standbys([6]);
    cluster.stall([E, F], Lane::Log).commit(transfer(1, 2, 100));

    let answer = cluster.propose(replacement([(D, 6)], true));

    assert!(matches!(answer, Err(NoMajority(_))), "{answer:?}");
    cluster.replace([(E, 6)]);
}

/// Bug S397. Replicas that have caught up in a waiting start need only a bare majority for the next view.
#[test]
fn a_cold_start_of_five_holds_another_election_if_its_few_voters_include_a_renamed_one() {
    let setup = Setup {
        buckets: 2,
        has_machine_ids: true,
        ..Setup::of(5)
    };
    let mut cluster = Cluster::led_by(A, setup);
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster.assert_archived().crash(0..5);
    cluster.world.machine(ReplicaId(C)).identity.name += 1;
    set_outage(&mut cluster, Some(OutageCause::Unreachable));
    cluster.nominate(A).start(0..5).run_for(seconds(2)).heal();

    cluster.partition([A, B]).run_for(seconds(2));
    set_outage(cluster.heal(), None);

    cluster.assert_serves().assert_holds(paid);
}
