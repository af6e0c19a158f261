//! Attempts to break rule 20 with operators' mistakes and bad luck.

use mendlog_base::{Level, ReplicaId};
use mendlog_ledger::{AccountId, Caller, Control, MemberAddress, Operation};
use mendlog_offline::restore::{Plan, RestoreError, Sequential, Settings, Sources};
use mendlog_replica::{Call, Lane, MemberChange};
use mendlog_sim::{Cluster, Setup, account, millis, replacement, replicas, seconds, transfer};
use mendlog_state::Query;
use mendlog_store::{FileName, NoteKind};

use super::members::{lead_from, with_standbys};
use super::{A, ALL, B, D, E, F};

fn mount(cluster: &mut Cluster, copy: &Cluster, whom: impl IntoIterator<Item = u8>) {
    for member in whom {
        cluster
            .world
            .mount_foreign(ReplicaId(member), &copy.disk_image(member));
    }
}

fn set_address(cluster: &mut Cluster, member: u8, address: &str) {
    let (member, address) = (ReplicaId(member), MemberAddress::new(address).unwrap());
    cluster.commit_all([Operation::Control(Control::MemberAddress {
        member,
        address,
    })]);
}

/// A cluster with two standbys, and a copy that started cold at its own addresses and seated them.
fn with_a_copy() -> [Cluster; 2] {
    let [cluster, mut copy] = [(); 2].map(|()| with_standbys(Setup::of(6), 2));
    copy.crash(0..8)
        .readdress(0..8, 1)
        .start(0..8)
        .assert_converges();
    lead_from(&mut copy, 0);
    set_address(&mut copy, 7, "staging-7:7500");
    copy.crash([4, 5])
        .run_for(seconds(2))
        .replace([(4, 6), (5, 7)]);
    copy.commit(transfer(2, 1, 7));
    copy.assert_converges().crash(0..8);
    [cluster, copy]
}

fn assert_serves_with_the_copy_on_a_standby(mut cluster: Cluster, copy: Cluster) {
    cluster.crash([3]).assert_served_by([0, 1, 2, 4, 5]);
    mount(&mut cluster, &copy, [6]);
    cluster
        .start([6])
        .run_for(seconds(10))
        .assert_served_by([0, 1, 2, 4, 5]);
}

fn serves_beside_a_copys_disk_on_a_standby(loses_a_note: bool) {
    let [mut cluster, copy] = with_a_copy();
    for member in [3, 2, 1, 0, 3, 2, 1, 0] {
        lead_from(&mut cluster, member);
    }
    cluster.crash([1]);
    if loses_a_note {
        cluster.tamper([1], |drive| {
            for file in drive.medium.list() {
                if matches!(file, FileName::Note(NoteKind::Lineage, ..)) {
                    drive.medium.lose_file(file);
                }
            }
        });
    }
    cluster.start([1]).commit_blocks(3).assert_converges();
    assert_serves_with_the_copy_on_a_standby(cluster, copy);
}

#[test]
fn a_copys_disk_on_a_standby_stops_no_running_cluster() {
    serves_beside_a_copys_disk_on_a_standby(false);
}

#[test]
fn a_copys_disk_on_a_standby_stops_no_running_cluster_that_has_lost_one_note() {
    serves_beside_a_copys_disk_on_a_standby(true);
}

/// Both are upgraded and raised one replica at a time. The copy was made before that.
fn with_a_copy_from_before_the_upgrade() -> [Cluster; 2] {
    let [mut cluster, mut copy] = [(); 2].map(|()| {
        let mut it = Cluster::formatted(Setup {
            spares: 2,
            ..Setup::of(6)
        });
        it.install(0..6, Level::OLDEST_SERVED).start(0..6);
        it.commit_all((1..=4).map(|id| Operation::Account(account(id))));
        it.assert_converges();
        it
    });
    copy.crash(0..6)
        .readdress(0..8, 1)
        .start(0..6)
        .commit(transfer(2, 1, 7));
    for it in [&mut cluster, &mut copy] {
        for member in 0..6 {
            it.stop([member])
                .install([member], Level::NEWEST)
                .start([member])
                .assert_converges();
        }
        it.commit_all([Operation::Control(Control::RaiseLevel(Level::NEWEST))]);
        lead_from(it.assert_converges().add_standbys(6..8), 0);
    }
    copy.crash([4, 5])
        .run_for(seconds(2))
        .replace([(4, 6), (5, 7)]);
    copy.assert_converges().crash(0..8);
    [cluster, copy]
}

#[test]
fn a_disk_of_a_copy_from_before_the_upgrade_stops_no_running_cluster() {
    let [cluster, copy] = with_a_copy_from_before_the_upgrade();
    assert_serves_with_the_copy_on_a_standby(cluster, copy);
}

#[test]
fn a_copys_disk_on_a_standby_holds_up_no_cold_start_of_six_right_disks() {
    let [mut cluster, copy] = with_a_copy();
    cluster.commit_blocks(30).assert_converges().crash(0..8);
    mount(&mut cluster, &copy, [6]);
    cluster
        .start([6])
        .run_for(seconds(3))
        .start(0..6)
        .assert_served_by(0..6);
}

#[test]
fn a_copys_disk_on_a_standby_holds_up_no_failover() {
    let [mut cluster, copy] = with_a_copy();
    cluster.commit_blocks(30).assert_converges();
    mount(&mut cluster, &copy, [6]);
    cluster
        .start([6])
        .run_for(seconds(3))
        .crash([0, 1])
        .run_for(seconds(3))
        .assert_served_by(2..6);
}

#[test]
fn four_standbys_that_a_rehearsal_seated_retire_no_voter_and_stop_serving() {
    let [mut cluster, mut copy] = [(); 2].map(|()| with_standbys(Setup::of(6), 4));
    copy.reboot(0..10).assert_converges();
    lead_from(&mut copy, 5);
    for leaver in 0..4 {
        copy.replace([(leaver, leaver + 6)])
            .assert_converges()
            .run_for(seconds(1));
    }
    // The copy's world goes on, since only there may its standbys serve.
    mount(copy.crash(0..6), cluster.crash(0..10), 0..6);

    copy.assert_served_by(6..10).start([0]).run_for(seconds(8));
    let trouble = copy.status(0).trouble;
    assert!(trouble.contains("members have changed"), "{trouble}");

    copy.start(1..6).run_until("the standbys to stop", |it| {
        (6..10).all(|member| it.status(member).trouble.contains("members have changed"))
    });
}

#[test]
fn an_empty_voter_takes_nothing_from_standbys_that_a_rehearsal_seated() {
    let [mut cluster, mut copy] = [(); 2].map(|()| with_standbys(Setup::of(6), 4));
    let empty = mendlog_base::ReplicaId(4);
    crate::watermarks::renew(cluster.crash([4]), [4]).start([4]);
    cluster.assert_converges().run_for(seconds(3));
    copy.reboot(0..10).assert_converges();
    lead_from(&mut copy, 5);
    for leaver in 0..4 {
        copy.replace([(leaver, leaver + 6)])
            .assert_converges()
            .run_for(seconds(1));
    }
    mount(copy.crash(0..6), cluster.crash(0..10), 0..6);
    copy.wipe([4]).world.machine(empty).watermark = cluster.world.machine(empty).watermark;

    copy.assert_served_by(6..10).start([4]).run_for(seconds(8));
    assert_eq!(copy.status(4).commit.0, 0);

    for voter in [5, 3, 2, 1, 0] {
        copy.start([voter]).run_for(seconds(4));
    }
    for member in 6..10 {
        let trouble = copy.status(member).trouble;
        assert!(trouble.contains("members have changed"), "{trouble}");
    }
}

#[test]
fn three_unwiped_machines_from_a_rehearsal_unseat_nobody() {
    let [mut cluster, mut copy] = [(); 2].map(|()| with_standbys(Setup::of(6), 4));
    copy.reboot(0..10).assert_converges();
    lead_from(&mut copy, 5);
    for leaver in 0..4 {
        copy.replace([(leaver, leaver + 6)])
            .assert_converges()
            .run_for(seconds(1));
    }
    copy.crash(0..10);
    cluster.commit_blocks(30).assert_converges();
    mount(&mut cluster, &copy, 6..9);
    cluster
        .start(6..9)
        .run_for(seconds(10))
        .assert_served_by(0..6);
    assert!((0..6).all(|member| cluster.votes(member)));
}

fn reads_beside_two_full_disks(changes: u8, restarted: &[u8]) {
    let mut cluster = Cluster::with(Setup {
        spares: 2,
        ..Setup::of(6)
    });
    lead_from(&mut cluster, 0);
    cluster
        .leave_room([4, 5], 0)
        .run_for(seconds(3))
        .commit_blocks(100);
    for member in 6..6 + changes {
        cluster
            .change_members(MemberChange::Add(ReplicaId(member)))
            .run_for(seconds(1));
    }
    cluster
        .commit_blocks(3)
        .reboot(restarted.to_vec())
        .run_for(seconds(5));
    cluster.crash([0, 1]).run_for(seconds(2)).balance(1);
}

#[test]
fn reads_go_on_beside_full_disks_that_restart() {
    reads_beside_two_full_disks(0, &[4, 5]);
}

#[test]
fn reads_go_on_beside_full_disks_that_missed_a_change() {
    reads_beside_two_full_disks(1, &[]);
}

#[test]
fn reads_go_on_beside_full_disks_that_missed_a_change_and_restart() {
    reads_beside_two_full_disks(1, &[4, 5]);
}

#[test]
fn reads_go_on_after_a_cold_start_of_full_successors() {
    let mut cluster = with_standbys(Setup::of(6), 2);
    cluster
        .crash([4, 5])
        .run_for(seconds(2))
        .replace([(4, 6), (5, 7)]);
    cluster
        .leave_room(0..8, 0)
        .run_for(seconds(3))
        .reboot(0..8)
        .balance(1);
}

#[test]
fn standbys_beside_a_deposed_primary_serve_no_stale_read() {
    for site_latency in [millis(0), millis(15)] {
        let mut cluster = with_standbys(
            Setup {
                site_latency,
                ..Setup::of(6)
            },
            6,
        );
        let side = [0, 1, 6, 7, 8, 9, 10, 11];
        cluster
            .run_for(seconds(3))
            .pause(side)
            .partition(side)
            .assert_served_by(2..6);
        let read = Call::Read(Caller::Operator, Query::Accounts([AccountId(1)].into()));
        cluster.resume(side).assert_refused(replicas(side), &read);
    }
}

#[test]
fn a_paused_primary_that_was_replaced_serves_nothing_beside_wiped_or_old_disks() {
    for old_disks in 0..2 {
        let mut cluster = with_standbys(Setup::of(6), 2);
        let old = cluster.disk_image(2);
        cluster
            .pause([0, 1])
            .partition([0, 1])
            .run_for(seconds(3))
            .replace([(0, 6), (1, 7)]);
        cluster
            .assert_served_by([4, 5, 6, 7])
            .heal()
            .partition(0..4)
            .wipe([2, 3]);
        if old_disks == 1 {
            cluster.roll_back(2, &old);
        }
        cluster.start([2, 3]).resume([0, 1]);
        let read = Call::Read(Caller::Operator, Query::Accounts([AccountId(1)].into()));
        let write = Call::Write(cluster.request(transfer(3, 4, 1)));
        cluster
            .assert_refused(replicas(0..4), &read)
            .assert_refused(replicas(0..4), &write);
        cluster
            .assert_served_by(4..8)
            .heal()
            .assert_converges()
            .assert_guarantees_hold();
    }
}

#[test]
fn a_power_cut_at_any_moment_of_a_replacement_loses_nothing_and_strands_nobody() {
    for step in 0..40 {
        let mut cluster = with_standbys(Setup::of(6), 2);
        let paid = cluster
            .crash([4, 5])
            .run_for(seconds(2))
            .commit(transfer(1, 2, 5));
        cluster
            .propose(replacement([(4, 6), (5, 7)], false))
            .unwrap();
        cluster
            .run_for(millis(1) * step / 2)
            .crash(0..8)
            .start(4..8)
            .run_for(seconds(3));
        cluster.start(0..4).run_for(seconds(5)).assert_converges();
        cluster.crash([4, 5]).assert_holds(paid);
        cluster
            .crash(0..8)
            .start(2..8)
            .assert_serves()
            .assert_guarantees_hold();
    }
}

#[test]
fn a_standby_supplies_the_last_copy_in_a_cold_start() {
    let mut cluster = with_standbys(Setup::of(6), 1);
    let paid = cluster.commit(transfer(1, 2, 5));
    cluster
        .assert_converges()
        .crash(0..7)
        .damage(0..6, paid.position);
    cluster.start(0..7).assert_serves().assert_holds(paid);
}

#[test]
fn standbys_with_wrong_clocks_and_slow_disks_change_nothing() {
    let mut cluster = with_standbys(Setup::of(6), 6);
    let time = |cluster: &mut Cluster| {
        let began = cluster.world.now();
        for _ in 0..200 {
            let write = Call::Write(cluster.request(transfer(1, 2, 1)));
            cluster.ask(0, write).unwrap();
        }
        cluster.world.now() - began
    };
    let before = time(cluster.crash([4, 5]).run_for(seconds(3)));
    cluster
        .jump_clock(6..12, 7200)
        .slow_disk(6..9, 1000)
        .stall(9..12, Lane::Superblock);
    let after = time(cluster.run_for(seconds(3)));
    assert!(after < before * 11 / 10, "{before:?} and then {after:?}");
    cluster.assert_guarantees_hold();
}

#[test]
fn a_voter_that_missed_three_replacements_is_the_fourth_of_a_cold_start() {
    let mut cluster = with_standbys(Setup::of(6), 3);
    cluster.crash([5]).run_for(seconds(2));
    for (leaver, successor) in [(1, 6), (2, 7), (3, 8)] {
        cluster.change_members(replacement([(leaver, successor)], true));
        cluster.run_for(seconds(3)).crash([leaver]);
    }
    let paid = cluster.reboot([0, 4, 6, 7, 8]).commit(transfer(1, 2, 5));
    cluster
        .crash(0..9)
        .start(5..9)
        .assert_serves()
        .assert_holds(paid);
}

#[test]
fn a_member_with_a_copys_disk_can_be_replaced() {
    let [mut cluster, copy] = with_a_copy();
    cluster.commit_blocks(30).assert_converges();
    mount(&mut cluster, &copy, [3]);
    cluster.start([3]).run_for(seconds(5)).replace([(3, 6)]);
    cluster
        .run_for(seconds(2))
        .crash([0, 1])
        .assert_served_by([2, 4, 5, 6]);
}

#[test]
fn a_copys_addresses_leave_with_its_disk() {
    let [mut cluster, copy] = with_a_copy();
    mount(cluster.crash(0..8), &copy, [6]);
    cluster
        .start([0, 6])
        .run_for(seconds(4))
        .crash([6])
        .wipe([6]);
    cluster.start(1..8).assert_converges();
    set_address(&mut cluster, 7, "real-7:7500");
    cluster.assert_converges();
    for member in 0..6 {
        let addresses = cluster.world.machines[member].addresses().unwrap();
        assert_eq!(addresses.by_member[&ReplicaId(7)], "real-7:7500");
    }
}

/// The trouble that a member shows in a cold start of four right disks and a copy's successor.
fn trouble_beside_a_copys_successor(member: u8) -> String {
    let [mut cluster, copy] = with_a_copy();
    mount(cluster.crash(0..8), &copy, [6]);
    cluster.start([0, 1, 2, 4, 6]).run_for(seconds(8));
    cluster.status(member).trouble
}

#[test]
fn voters_doubt_a_roster_whose_cold_start_three_of_them_lack() {
    let trouble = trouble_beside_a_copys_successor(0);
    assert!(trouble.contains("member 6 says that"), "{trouble}");
}

/// A voter would take the claim for hearsay in any case. A standby has only the voters' denials.
#[test]
fn a_standby_doubts_a_roster_whose_cold_start_three_voters_lack() {
    let [mut cluster, copy] = with_a_copy();
    mount(cluster.crash(0..8), &copy, [6]);
    cluster.start([0, 1, 2, 7]).run_for(seconds(1));
    let trouble = cluster.start([6]).run_for(seconds(8)).status(7).trouble;
    assert!(trouble.contains("member 6 says that"), "{trouble}");
}

#[test]
fn a_member_doubts_its_own_roster_if_three_voters_lack_its_cold_start() {
    let trouble = trouble_beside_a_copys_successor(6);
    assert!(trouble.contains("member 6 says that"), "{trouble}");
}

#[test]
fn an_empty_founder_is_the_fourth_beside_a_running_successor() {
    let mut cluster = with_standbys(Setup::of(6), 2);
    cluster
        .crash([4, 5])
        .run_for(seconds(2))
        .replace([(4, 6), (5, 7)]);
    let paid = cluster.commit(transfer(1, 2, 5));
    cluster
        .crash([1, 2, 6])
        .run_for(seconds(3))
        .wipe([1])
        .start([1]);
    cluster.assert_served_by([0, 3, 7]).assert_holds(paid);
}

#[test]
fn a_plan_takes_no_payments_from_a_copys_standby_that_three_voters_deny() {
    let [mut cluster, mut copy] = [(); 2].map(|()| with_standbys(Setup::of(6), 1));
    copy.reboot(0..7).commit(transfer(2, 1, 7));
    copy.assert_converges().crash(0..7);
    cluster.crash(0..7);
    let plan = |standby: &Cluster| {
        let mut disks = Vec::from_iter((0..3).map(|it| cluster.disk_image(it)));
        disks.push(standby.disk_image(6));
        Plan::new(
            &cluster.restore_sources(&disks),
            &Settings::default(),
            &Sequential,
        )
    };

    assert!(plan(&cluster).is_ok());
    assert!(matches!(plan(&copy), Err(RestoreError::TwoLogs(_))));
}

#[test]
fn a_recovery_seats_no_member_that_its_log_has_retired() {
    let mut cluster = with_standbys(
        Setup {
            buckets: 1,
            ..Setup::of(6)
        },
        2,
    );
    cluster.crash([5]).run_for(seconds(2));
    cluster.crash([4]).run_for(seconds(2)).replace([(4, 6)]);
    cluster
        .run_for(seconds(5))
        .crash(0..8)
        .wipe([0, 1, 2, 3, 6, 7]);

    let refused = cluster.plan_recovery([0, 1, 4, 5]);
    assert!(matches!(refused, Err(RestoreError::NoSeat(ReplicaId(4)))));
    let plan = cluster.plan_recovery([0, 1, 5, 6]).unwrap();
    assert_eq!(plan.seat_of(ReplicaId(6)), Some(ReplicaId(4)));
}

/// The disks of `members` to recover in place, and some disks of `other` to salvage.
fn salvaging(cluster: &Cluster, members: &[u8], other: &Cluster, salvaged: &[u8]) -> Sources {
    let images = Vec::from_iter(salvaged.iter().map(|&it| other.disk_image(it)));
    Sources {
        disks: cluster.restore_sources(&images).disks,
        ..cluster.recovery_sources(members.iter().copied()).unwrap()
    }
}

#[test]
fn a_recovery_takes_no_roster_from_a_disk_of_another_branch() {
    let [mut cluster, copy] = with_a_copy();
    cluster.commit(transfer(1, 2, 5));
    cluster.assert_converges().run_for(seconds(1));
    let real = cluster.status(0).durable_commit.hash;
    let sources = salvaging(cluster.crash(0..8), &[0, 1, 2, 3], &copy, &[6]);

    let plan = Cluster::plan_in_place(&sources, Some(real)).unwrap();

    assert_eq!(plan.seat_of(ReplicaId(4)), Some(ReplicaId(4)));
    assert_eq!(plan.seat_of(ReplicaId(6)), None);
}

#[test]
fn retired_disks_do_not_deny_a_cold_start_that_a_majority_have() {
    let mut cluster = with_standbys(Setup::of(6), 3);
    for leaver in 3..6 {
        cluster
            .crash([leaver])
            .run_for(seconds(2))
            .replace([(leaver, leaver + 3)]);
    }
    let members = [0, 1, 2, 6, 7, 8];
    let paid = cluster
        .run_for(seconds(2))
        .reboot(members)
        .commit(transfer(1, 2, 5));
    cluster.run_for(seconds(2)).crash(members);

    let sources = salvaging(&cluster, &members, &cluster, &[3, 4, 5]);
    let plan = Cluster::plan_in_place(&sources, None).unwrap();
    assert!(plan.kept.position >= paid.position);

    // Three against three could as well be a copy's disks beside the right ones.
    let sources = salvaging(&cluster, &[6, 7, 8], &cluster, &[3, 4, 5]);
    let refused = Cluster::plan_in_place(&sources, None);
    assert!(matches!(refused, Err(RestoreError::TwoLogs(_))));
}

/// Gives the cluster its usual time to recover, and says whether this member then takes a payment.
fn comes_to_serve(cluster: &mut Cluster, member: u8) -> bool {
    let request = cluster
        .run_for(Cluster::RECOVERY)
        .request(transfer(1, 2, 1));
    cluster.ask(member, Call::Write(request)).is_ok()
}

#[test]
fn an_empty_successor_is_the_fourth_beside_three_running_voters() {
    let mut cluster = with_standbys(Setup::of(6), 2);
    cluster
        .crash([4, 5])
        .run_for(seconds(2))
        .replace([(4, 6), (5, 7)]);
    let paid = cluster.commit(transfer(1, 2, 5));
    cluster.crash([1, 2, 6]).run_for(seconds(3));
    cluster.wipe([6]).start([6]);
    assert!(
        comes_to_serve(&mut cluster, 0),
        "the empty successor is not the fourth"
    );
    cluster.assert_holds(paid);
}

#[test]
fn a_copys_disk_on_a_standby_holds_up_no_cold_start_of_five_right_disks() {
    let [mut cluster, copy] = with_a_copy();
    cluster.commit_blocks(30).assert_converges().crash(0..8);
    mount(&mut cluster, &copy, [6]);
    cluster.start([6]).run_for(seconds(3)).start(0..5);
    assert!(
        comes_to_serve(&mut cluster, 0),
        "the standby holds up the cold start"
    );
}

#[test]
#[should_panic(expected = "the standby holds up the cold start")]
fn known_bug_k57_a_copys_disk_on_a_standby_holds_up_no_idle_cluster() {
    let [mut cluster, copy] = with_a_copy();
    mount(cluster.crash(0..8), &copy, [6]);
    cluster.start([6]).run_for(seconds(3)).start(0..5);
    let leader = cluster.run_for(Cluster::RECOVERY).leader();
    assert!(leader.is_some(), "the standby holds up the cold start");
}

#[test]
fn a_copys_disk_on_a_standby_stops_whichever_log_is_longer() {
    for (blocks, is_cold) in [(1, true), (1, false), (30, true), (30, false)] {
        let [mut cluster, copy] = with_a_copy();
        cluster
            .commit_blocks(blocks)
            .assert_converges()
            .run_for(seconds(1));
        mount(cluster.crash([6]), &copy, [6]);
        if is_cold {
            cluster.crash(0..8).start(0..4);
        }
        cluster
            .start([6])
            .run_until("the copy stops", |it| it.status(6).stopped.is_some());
        cluster.assert_served_by(0..4);
    }
}

#[test]
fn a_successor_with_a_disk_from_before_its_seat_is_the_fourth_beside_three_running_voters() {
    let mut cluster = with_standbys(Setup::of(6), 2);
    let old = cluster.disk_image(6);
    cluster
        .crash([4, 5])
        .run_for(seconds(2))
        .replace([(4, 6), (5, 7)]);
    let paid = cluster.commit(transfer(1, 2, 5));
    cluster.crash([1, 2, 6]).run_for(seconds(3));

    cluster.roll_back(6, &old).start([6]);
    cluster.assert_served_by([0, 3, 6, 7]).assert_holds(paid);
}

#[test]
fn an_empty_successor_completes_a_bare_majority_of_five_which_the_operator_accepts() {
    let mut cluster = with_standbys(Setup::of(5), 1);
    cluster.crash([4]).run_for(seconds(2));
    cluster.change_members(replacement([(4, 5)], true));
    let paid = cluster.run_for(seconds(3)).commit(transfer(1, 2, 5));

    cluster.crash(0..6).wipe([3, 5]).start([0, 1, 2, 3, 5]);
    cluster
        .accept_log()
        .assert_served_by([0, 1, 2, 3, 5])
        .assert_holds(paid);
}

#[test]
fn five_voters_with_an_empty_disk_start_after_a_power_cut_at_any_moment_of_a_replacement() {
    for step in 0..24 {
        let mut cluster = with_standbys(Setup::of(5), 1);
        let paid = cluster
            .crash([4])
            .run_for(seconds(2))
            .commit(transfer(1, 2, 5));
        cluster.propose(replacement([(4, 5)], true)).unwrap();
        cluster.run_for(millis(1) * step / 2).crash(0..6).wipe([3]);

        cluster
            .always_end_waits(mendlog_replica::WaitKind::Log)
            .start(0..6);
        cluster.assert_served_by(0..4).assert_holds(paid);
    }
}

#[test]
fn three_disks_of_a_copy_and_a_lagging_voter_do_not_outvote_the_real_successors() {
    let [mut cluster, mut copy] = [(); 2].map(|()| with_standbys(Setup::of(6), 2));
    copy.reboot(0..8).commit(transfer(2, 1, 7));
    copy.assert_converges().run_for(seconds(1)).crash(0..8);
    lead_from(&mut cluster, 5);
    cluster.crash([2]).run_for(seconds(2));
    for pair in [(0, 6), (1, 7)] {
        cluster
            .change_members(replacement([pair], true))
            .run_for(seconds(3));
    }
    cluster.commit_blocks(20).run_for(seconds(1)).crash(0..8);
    mount(&mut cluster, &copy, 3..6);

    cluster.start([2, 6, 7]).run_for(seconds(3)).start(3..6);

    assert_eq!(cluster.run_for(seconds(30)).leader(), None);
    assert!((6..8).all(|it| cluster.status(it).stopped.is_none()));
}

#[test]
fn three_old_disks_and_a_lagging_voter_wait_for_successors_that_they_cannot_call_back() {
    assert_old_disks_wait_for_unreached_successors(false);
}

#[test]
fn old_disks_also_wait_for_unreached_successors_that_they_know_as_standbys() {
    assert_old_disks_wait_for_unreached_successors(true);
}

fn assert_old_disks_wait_for_unreached_successors(are_known: bool) {
    let mut cluster = Cluster::with(Setup {
        spares: 2,
        ..Setup::of(6)
    });
    lead_from(&mut cluster, 5);
    if are_known {
        cluster.add_standbys(6..8).assert_converges();
    }
    let old = [3, 4, 5].map(|it| (it, cluster.disk_image(it)));
    cluster.crash([2]).run_for(seconds(2));
    if !are_known {
        cluster.add_standbys(6..8);
    }
    for pair in [(0, 6), (1, 7)] {
        cluster
            .change_members(replacement([pair], true))
            .run_for(seconds(3));
    }
    cluster.crash(0..8).start(3..8).commit(transfer(1, 2, 5));
    cluster.crash(0..8).cut(2..6, 6..8);
    for (member, image) in &old {
        cluster.roll_back(*member, image);
    }

    cluster.start(6..8).run_for(seconds(3)).start(2..6);

    assert_eq!(cluster.run_for(seconds(20)).leader(), None);
    let trouble = cluster.status(2).trouble;
    assert!(trouble.contains("members have changed"), "{trouble}");
}

/// Starts without a voter, adds `standbys`, rolls three other machines back whole, and starts all.
fn assert_accept_log_ends_the_wait(standbys: &[u8]) {
    let mut cluster = Cluster::with(Setup {
        spares: 2,
        ..Setup::of(6)
    });
    cluster.assert_serves().assert_converges();
    let old = [D, E, F].map(|it| (it, cluster.disk_image(it)));
    cluster.crash(ALL).start([A, B, D, E, F]);
    let paid = cluster.assert_serves().commit(transfer(1, 2, 100));
    cluster.add_standbys(standbys.iter().copied());
    cluster
        .run_for(seconds(2))
        .crash(ALL)
        .crash(standbys.iter().copied());
    for (replica, image) in &old {
        cluster.roll_back(*replica, image);
    }

    cluster.always_end_waits(mendlog_replica::WaitKind::Log);
    cluster.start(ALL).run_for(seconds(30));

    assert!(cluster.leader().is_some(), "no way on is offered");
    cluster.assert_serves().assert_holds(paid);
}

#[test]
fn accept_log_ends_the_wait_of_three_old_machines() {
    assert_accept_log_ends_the_wait(&[]);
}

#[test]
fn accept_log_ends_that_wait_although_standbys_were_added() {
    assert_accept_log_ends_the_wait(&[6]);
    assert_accept_log_ends_the_wait(&[6, 7]);
}

#[test]
fn a_copy_that_has_added_a_standby_brings_neither_it_nor_a_payment_into_a_cold_start() {
    for (copies, started) in [(0..1, 0..4), (0..1, 0..6), (0..2, 0..5), (0..2, 0..6)] {
        let [mut cluster, mut copy] = [(); 2].map(|()| {
            Cluster::with(Setup {
                spares: 1,
                ..Setup::of(6)
            })
        });
        copy.reboot(ALL).assert_converges().add_standbys([6]);
        copy.commit(transfer(2, 1, 7));
        copy.assert_converges().crash(0..7);

        mount(cluster.crash(ALL), &copy, copies.clone());
        cluster
            .start(started)
            .run_for(seconds(10))
            .crash(copies.clone());

        cluster.always_end_waits(mendlog_replica::WaitKind::Log);
        assert_eq!(cluster.start(copies.end..6).balance(1), 0);
        assert!((copies.end..6).all(|it| cluster.status(it).roster.serial == 0));
    }
}
