//! Rule 20: standbys count for nothing, and a seat has one holder at a time.

use mendlog_base::{ReplicaId, RosterError};
use mendlog_replica::{Call, Lane, MemberChange, MemberRefusal, StopReason};
use mendlog_sim::{
    Cluster, Coverage, Mark, Messages, RuleAction, Setup, Trace, millis, replacement, replicas,
    seconds, simulate_members, transfer,
};

pub(super) fn with_standbys(setup: Setup, spares: u8) -> Cluster {
    let mut cluster = Cluster::with(Setup { spares, ..setup });
    let first = cluster.world.setup.replicas;
    lead_from(cluster.add_standbys(first..first + spares), 0);
    cluster
}

pub(super) fn lead_from(cluster: &mut Cluster, member: u8) {
    while cluster.primary() != member {
        let (primary, place) = (cluster.primary(), cluster.status(member).place);
        cluster.ask(primary, Call::HandOver(Some(place))).unwrap();
        cluster.run_for(seconds(1));
    }
}

fn drop_all(cluster: &mut Cluster, messages: Messages) {
    cluster
        .world
        .network
        .rules
        .push((messages, RuleAction::Dropped));
}

fn assert_pays_nothing(cluster: &mut Cluster, among: impl IntoIterator<Item = u8>) {
    let write = Call::Write(cluster.request(transfer(3, 4, 1)));
    cluster.assert_refused(replicas(among), &write);
}

#[test]
fn a_standby_serves_reads_and_writes_without_the_primarys_batches() {
    let mut cluster = with_standbys(Setup::of(6), 6);
    for kind in ["prepare", "passed", "pulled"] {
        drop_all(&mut cluster, Messages::of(kind).from([0]).to(6..12));
    }
    drop_all(&mut cluster, Messages::of("pull"));
    for standby in 6..12 {
        cluster.assert_served_by([standby]);
    }
    let paid = cluster.commit(transfer(1, 2, 5));
    cluster.assert_converges().assert_holds(paid);
}

#[test]
fn rule_20_standbys_make_no_quorum() {
    let mut cluster = with_standbys(Setup::of(6), 6);
    cluster
        .crash([3, 4, 5])
        .assert_refuses_writes()
        .assert_refuses_reads();
    cluster.start([3]).assert_serves().assert_guarantees_hold();
}

/// Bug S820.
#[test]
fn rule_20_a_standby_cannot_show_that_a_damaged_entry_was_never_acknowledged() {
    for is_wiped in [false, true] {
        let mut cluster = with_standbys(Setup::of(6), 1);
        cluster.assert_converges().crash([6]);
        let x = cluster.write_uncommitted(0, [1], transfer(1, 2, 100));
        cluster.crash(0..6).damage([0, 1], x.position).heal();
        if is_wiped {
            // Only three voters and the standby are left that never had the entry.
            cluster.wipe([2]).start(0..7).run_for(seconds(10));
            cluster.assert_refuses_writes().put_back([0], x.position);
        } else {
            cluster.start(0..7);
        }
        cluster.assert_serves().assert_guarantees_hold();
    }
}

#[test]
fn standbys_that_hang_or_are_full_hold_nothing_up() {
    let mut cluster = with_standbys(Setup::of(6).tiny(), 6);
    let view = cluster.status(0).view;
    cluster
        .crash([4, 5])
        .pause([6, 7])
        .leave_room(8..12, 0)
        .run_for(seconds(2));
    for _ in 0..20 {
        cluster.assert_served_by([0]);
    }
    assert_eq!(cluster.status(0).view, view);
}

#[test]
fn a_standby_whose_disk_takes_no_writes_gets_no_seat() {
    let mut cluster = with_standbys(Setup::of(6), 1);
    cluster
        .assert_converges()
        .stall([6], Lane::Log)
        .commit_blocks(3)
        .run_for(seconds(15));

    let refused = cluster.propose(replacement([(1, 6)], false));
    assert_eq!(refused, Err(MemberRefusal::NotCaughtUp(ReplicaId(6))));
    assert!(
        cluster
            .unstall([6], Lane::Log)
            .run_for(seconds(3))
            .replace([(1, 6)])
            .assert_converges()
            .votes(6)
    );
}

#[test]
fn a_standby_supplies_the_last_copy_and_repairs_itself() {
    let mut cluster = with_standbys(Setup::of(6), 2);
    let paid = cluster.commit(transfer(1, 2, 5));
    cluster.commit_blocks(3).assert_converges();
    cluster
        .damage(0..7, paid.position)
        .assert_repairs()
        .assert_holds(paid);
}

#[test]
fn rule_20_a_lost_site_is_replaced_and_returns_harmlessly() {
    let mut cluster = with_standbys(Setup::of(6), 2);
    cluster
        .crash([4, 5])
        .run_for(seconds(2))
        .replace([(4, 6), (5, 7)]);
    let paid = cluster.crash([0, 1]).commit(transfer(1, 2, 5));
    cluster
        .crash([2, 3, 6, 7])
        .start([0, 1, 4, 5])
        .assert_refuses_writes()
        .assert_refuses_reads();
    cluster.start([6, 7]).assert_converges().assert_holds(paid);
    assert!(!cluster.votes(4) && !cluster.votes(5));
}

#[test]
fn rule_20_a_retired_member_never_votes_whatever_its_disk() {
    let mut cluster = with_standbys(Setup::of(6), 1);
    let old = cluster.disk_image(5);
    cluster
        .replace([(5, 6)])
        .assert_converges()
        .crash([3, 4, 6]);
    cluster
        .roll_back(5, &old)
        .start([5])
        .assert_refuses_writes();
    cluster.wipe([5]).start([5]).assert_refuses_writes();
    cluster.start([6]).assert_converges().assert_serves();
}

#[test]
fn rule_20_a_leaver_that_never_hears_of_it_is_shut_out() {
    let mut cluster = with_standbys(Setup::of(6), 2);
    cluster
        .partition([4, 5])
        .run_for(seconds(2))
        .replace([(4, 6), (5, 7)]);
    cluster.heal().partition([0, 1, 4, 5]);
    drop_all(&mut cluster, Messages::of("roster").to([4, 5]));
    assert_pays_nothing(&mut cluster, [0, 1, 4, 5]);
    cluster.assert_served_by([2, 3, 6, 7]);
}

#[test]
fn rule_20_a_seat_stays_vacant_until_four_superblocks_say_so() {
    let mut cluster = with_standbys(Setup::of(6), 1);
    drop_all(&mut cluster, Messages::of("roster").from([3, 4]));
    cluster.propose(replacement([(5, 6)], false)).unwrap();
    cluster.run_for(seconds(3)).assert_served_by([0]);
    assert_eq!(cluster.world.roster().holder(ReplicaId(5)), None);

    // Any later primary finishes the change, even after a power cut.
    cluster.world.network.rules.clear();
    cluster
        .crash(0..7)
        .start(1..7)
        .run_until("the successor counts", |it| it.votes(6));
    cluster.assert_converges().assert_guarantees_hold();
}

#[test]
fn rule_20_a_member_that_missed_the_change_takes_part_in_a_cold_start() {
    let mut cluster = with_standbys(Setup::of(6), 1);
    cluster.crash([4, 5]).run_for(seconds(2)).replace([(5, 6)]);
    let paid = cluster.reboot([0, 1, 2, 3, 6]).commit(transfer(1, 2, 5));
    cluster.assert_converges().crash(0..7);
    cluster
        .start([2, 3, 4, 5, 6])
        .assert_converges()
        .assert_holds(paid);
}

#[test]
fn rule_20_a_copys_roster_does_not_unseat_the_right_disks() {
    let [mut cluster, mut copy] = [(); 2].map(|()| with_standbys(Setup::of(6), 2));
    copy.crash(0..8)
        .start([0, 1, 2, 3, 6, 7])
        .assert_converges()
        .run_for(seconds(1));
    copy.replace([(4, 6), (5, 7)])
        .assert_converges()
        .crash(0..8);

    let paid = cluster.crash([0, 1, 6, 7]).commit(transfer(1, 2, 5));
    cluster.crash(0..8);
    for member in [2, 3] {
        cluster
            .world
            .mount_foreign(ReplicaId(member), &copy.disk_image(member));
    }
    cluster.start(0..6).run_for(seconds(8));
    cluster.crash([2, 3]).assert_converges().assert_holds(paid);
    assert!(cluster.votes(4) && cluster.votes(5));
}

#[test]
fn every_member_is_moved_with_an_archive_and_pruning() {
    let setup = Setup {
        buckets: 2,
        keep: seconds(0),
        ..Setup::of(6).tiny()
    };
    let mut cluster = with_standbys(setup, 6);
    let paid = cluster.commit(transfer(1, 2, 5));
    cluster
        .commit_blocks(60)
        .run_until("a standby prunes", |it| it.status(6).pruned_epochs > 0);
    for leaver in (0..6).rev() {
        lead_from(&mut cluster, if leaver == 0 { 11 } else { 0 });
        cluster
            .replace([(leaver, leaver + 6)])
            .commit_blocks(5)
            .assert_converges();
        cluster.change_members(MemberChange::Remove(ReplicaId(leaver)));
        cluster.run_until("it stops", |it| {
            it.status(leaver).stopped == Some(StopReason::Removed)
        });
        cluster.crash([leaver]).run_for(seconds(1));
    }
    cluster
        .reboot(6..12)
        .assert_converges()
        .wipe([7])
        .start([7]);
    cluster.assert_converges().assert_holds(paid);
    assert!((6..12).all(|member| cluster.votes(member)));
}

#[test]
fn a_removed_member_answers_each_call_of_its_feeds_once() {
    for seed in 0..32 {
        let mut cluster = with_standbys(
            Setup {
                seed,
                ..Setup::of(6)
            },
            1,
        );
        cluster.propose(MemberChange::Remove(ReplicaId(6))).unwrap();
        // With so many calls, one's result may arrive together with the news of the removal.
        let mut calls = Vec::new();
        while cluster.status(6).stopped.is_none() && calls.len() < 20_000 {
            calls.push(cluster.call(6, Call::Tail(None)));
            cluster.run_for(millis(1) / 100);
        }
        assert!(calls.into_iter().all(|call| cluster.is_answered(call)));
        assert_eq!(cluster.status(6).stopped, Some(StopReason::Removed));
    }
}

#[test]
fn a_retired_member_catches_up_despite_a_late_message_to_its_seat() {
    let mut cluster = with_standbys(Setup::of(6), 1);
    let late = Messages::of("sent").to([5]);
    cluster
        .hold(late.clone())
        .hold(Messages::of("prepare-ok").from([5]));
    cluster.commit_blocks(1).run_for(seconds(1));
    assert!(cluster.held(&late) > 0);
    cluster.replace([(5, 6)]).assert_converges().release(late);
    drop_all(&mut cluster, Messages::of("passed").to([5]));
    cluster.commit_blocks(2).assert_converges();
}

#[test]
fn a_change_that_only_the_leaver_has_recorded_is_finished_after_a_power_cut() {
    let mut cluster = with_standbys(Setup::of(6), 1);
    cluster.run_for(seconds(2));
    drop_all(&mut cluster, Messages::of("record-commit").to(1..5));
    drop_all(&mut cluster, Messages::of("record-with-ack"));
    cluster.propose(replacement([(5, 6)], false)).unwrap();
    cluster
        .settle()
        .crash(0..7)
        .start([5, 6])
        .run_for(seconds(3));
    assert!(cluster.status(5).roster.is_retired(ReplicaId(5)));
    cluster
        .start(1..5)
        .run_until("the successor counts", |it| it.votes(6));
}

#[test]
fn an_unsafe_replacement_is_refused() {
    let mut cluster = with_standbys(Setup::of(6), 2);
    cluster.crash([4, 7]).run_for(seconds(2));
    let cases = [
        (
            replacement([(0, 6)], true),
            MemberRefusal::Leading(ReplicaId(0)),
        ),
        (
            replacement([(4, 7)], true),
            MemberRefusal::NotCaughtUp(ReplicaId(7)),
        ),
        (
            replacement([(5, 6)], false),
            MemberRefusal::NoSpare(replicas(0..4)),
        ),
        (
            MemberChange::Add(ReplicaId(7)),
            MemberRefusal::NotNext(ReplicaId(8)),
        ),
        (
            MemberChange::Remove(ReplicaId(4)),
            RosterError::Seated(ReplicaId(4)).into(),
        ),
    ];
    for (change, refusal) in cases {
        assert_eq!(cluster.propose(change), Err(refusal));
    }
    cluster.crash([3]).run_for(seconds(2));
    let too_few = MemberRefusal::NoMajority(replicas(0..3));
    assert_eq!(cluster.propose(replacement([(5, 6)], true)), Err(too_few));
    cluster
        .start([3])
        .run_for(seconds(2))
        .change_members(replacement([(5, 6)], true));
    cluster.run_until("the successor counts", |it| it.votes(6));
}

#[test]
fn five_seats_can_replace_two_dead_members_if_that_is_forced() {
    let mut cluster = Cluster::with(Setup {
        spares: 2,
        ..Setup::of(5)
    });
    lead_from(cluster.add_standbys(5..7), 0);
    let paid = cluster.commit(transfer(1, 2, 5));
    cluster.crash([3, 4]).run_for(seconds(2));
    let refusal = MemberRefusal::NoColdStart(replicas(0..3));
    assert_eq!(cluster.propose(replacement([(3, 5)], false)), Err(refusal));

    cluster.change_members(replacement([(3, 5)], true));

    cluster.run_until("the successor counts", |it| it.votes(5));
    cluster.run_for(seconds(1)).replace([(4, 6)]);
    cluster.crash([0, 1]).start([3, 4]);
    cluster
        .assert_serves()
        .assert_holds(paid)
        .assert_guarantees_hold();
}

#[test]
fn a_new_standby_does_not_inherit_a_removed_members_status() {
    let mut cluster = Cluster::with(Setup {
        spares: 2,
        ..Setup::of(6)
    });
    lead_from(cluster.add_standbys([6]), 0);
    let place = cluster.status(6).place;

    cluster.change_members(MemberChange::Remove(ReplicaId(6)));
    cluster.change_members(MemberChange::Add(ReplicaId(7)));

    let status = cluster.status(0);
    assert_eq!(status.roster.holder(place), Some(ReplicaId(7)));
    assert!(status.peers.iter().all(|it| it.replica != place));
}

#[test]
fn members_change_among_random_faults() {
    let mut coverage = Coverage::default();
    for seed in 0..24 {
        coverage.add(&simulate_members(seed, 6, Trace::Off));
    }
    assert!(coverage.reached(Mark::StandbySeated) >= 12);
}
