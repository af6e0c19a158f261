//! Rule 17: a copy of the cluster that has run at other addresses, and a cluster whose own
//! addresses change. No hash tells them apart if the copy only extends an idle cluster's log.
//!
//! The numbered rules are in `docs/design/protocol.md`.

use mendlog_base::Level;
use mendlog_offline::restore;
use mendlog_offline::restore::RestoreError;
use mendlog_replica::Lane;
use mendlog_sim::{Cluster, Corruption, Image, Messages, Paid, Setup, millis, seconds, transfer};
use mendlog_store::{FileName, NoteKind};

use super::divergence::{assert_not_overwritten, assert_stops, change_views, forget};
use crate::fixtures::*;

/// Lists of addresses. A cluster begins with the first.
const FIRST: u64 = 0;
const SECOND: u64 = 100;

/// Restarts a whole cluster with another list of addresses.
fn move_to(cluster: &mut Cluster, list: u64) -> &mut Cluster {
    let all = cluster.all();
    cluster.crash(all.clone()).readdress(all.clone(), list);
    cluster.start(all).assert_converges().run_for(millis(200))
}

fn images(cluster: &Cluster) -> Vec<Image> {
    let all = cluster.all().into_iter();
    all.map(|replica| cluster.disk_image(replica)).collect()
}

/// Runs a copy of a cluster at other addresses, where it takes a payment. Returns its disks.
fn staging(mut copy: Cluster, list: u64) -> Vec<Image> {
    change_views(move_to(&mut copy, list), 3).commit(transfer(2, 1, 7));
    copy.assert_converges().run_for(millis(200));
    images(copy.crash(copy.all()))
}

/// Asserts that no view forms, and that every running replica blames these ones.
#[track_caller]
fn assert_waits_for<'a>(cluster: &'a mut Cluster, doubted: &str) -> &'a mut Cluster {
    assert_eq!(cluster.run_for(seconds(10)).leader(), None);
    let trouble = cluster.status(A).trouble;
    let expected = format!("the disks of replicas {doubted} last ran with other addresses");
    assert!(trouble.contains(&expected), "{trouble}");
    cluster
}

#[test]
fn rule_17_a_copy_that_extends_an_idle_clusters_log_does_not_win_a_cold_start() {
    let staging = staging(six(), SECOND);
    for (candidate, started) in [(B, &ALL[..]), (E, &ALL), (E, &[A, B, C, E])] {
        let mut cluster = six();
        cluster.crash(ALL).mount_foreign([E], &staging);
        cluster.nominate(candidate).start(started.iter().copied());
        assert_waits_for(&mut cluster, "{4}").heal();

        assert_eq!(cluster.stop([E]).start([D, F]).accept_log().balance(1), 0);
        assert_stops(cluster.assert_converges().start([E]), E);
        assert_not_overwritten(&cluster, E, &staging);
    }
}

#[test]
fn rule_17_a_copy_does_not_win_a_cold_start_of_three_or_five() {
    for replicas in [3, 5] {
        let start = || Cluster::led_by(A, Setup::of(replicas));
        let mut cluster = start();
        let all = cluster.all();
        cluster.crash(all.clone());
        cluster.mount_foreign([B], &staging(start(), SECOND));
        assert_waits_for(cluster.start(all), "{1}");

        cluster
            .wipe([B])
            .start([B])
            .accept_log_of_three()
            .assert_converges();
        assert_eq!(cluster.balance(1), 0);
    }
}

#[test]
fn rule_17_a_copy_that_has_lost_its_superblock_does_not_replace_a_payment() {
    wait_for_a_copy_that_has_lost_its_superblock(Cluster::ack_and_crash);
}

fn wait_for_a_copy_that_has_lost_its_superblock(pay: PayAndCrash) {
    for (replicas, candidate) in [(3, A), (3, B), (5, A), (5, B)] {
        let start = || Cluster::led_by(A, Setup::of(replicas));
        let mut cluster = start();
        let all = cluster.all();
        let x = pay(&mut cluster, A, transfer(1, 2, 100));
        cluster.crash(all.clone());
        cluster.mount_foreign([B], &staging(start(), SECOND));
        cluster.lose_superblocks([B]).nominate(candidate);
        assert_waits_for(cluster.start(all), "{1}").heal();

        cluster
            .wipe([B])
            .start([B])
            .accept_log_of_three()
            .assert_converges();
        cluster.assert_holds(x);
    }
}

#[test]
fn rule_17_a_copy_that_has_lost_its_superblock_does_not_replace_a_recorded_payment() {
    for (replicas, candidate) in [(3, A), (3, B), (5, A), (5, B)] {
        let start = || Cluster::led_by(A, Setup::of(replicas));
        let mut cluster = start();
        let all = cluster.all();
        let x = cluster.commit(transfer(1, 2, 100));
        cluster.crash(all.clone());
        cluster.mount_foreign([B], &staging(start(), SECOND));
        cluster.lose_superblocks([B]).nominate(candidate);
        cluster.start(all).run_for(seconds(10)).heal();
        cluster
            .accept_log_of_three()
            .assert_converges()
            .assert_holds(x);
        assert_eq!(cluster.balance(2), 100);

        cluster.wipe([B]).start([B]).assert_converges();
        cluster.assert_holds(x);
    }
}

#[test]
fn rule_17_two_disks_of_a_copy_do_not_vouch_for_each_other() {
    let staging = staging(six(), SECOND);
    let mut cluster = six();

    cluster.crash(ALL).mount_foreign([E, F], &staging);
    assert_waits_for(cluster.start([A, B, E, F]), "{4, 5}");
    assert_eq!(
        cluster.stop([E, F]).start([C, D]).accept_log().balance(1),
        0
    );
}

#[test]
fn rule_17_a_voter_that_has_not_said_where_it_ran_does_not_win() {
    for candidate in [B, E] {
        let mut cluster = six();
        cluster.crash(ALL);
        cluster.mount_foreign([E], &staging(six(), SECOND));
        cluster
            .nominate(candidate)
            .lose(Messages::of("environment"));
        assert_eq!(cluster.start(ALL).run_for(seconds(5)).leader(), None);
    }
}

#[test]
fn rule_17_a_copy_at_the_clusters_former_addresses_does_not_win() {
    let moved = || {
        let mut cluster = six();
        move_to(&mut cluster, SECOND);
        cluster
    };
    let mut cluster = moved();

    cluster.crash(ALL);
    cluster.mount_foreign([E], &staging(moved(), FIRST));
    assert_waits_for(cluster.start(ALL), "{4}");
}

#[test]
fn rule_17_a_copy_does_not_win_although_the_addresses_change_and_each_note_is_damaged() {
    let mut cluster = six();
    cluster.crash(ALL).readdress(ALL, SECOND + 1);
    cluster.mount_foreign([E], &staging(six(), SECOND));

    let note = (FileName::Note(NoteKind::Environment, 0), 0);
    cluster.damage_block(ALL, note, Corruption::Zero);
    assert_waits_for(cluster.start(ALL), "{4}");
}

#[test]
fn rule_17_a_copy_with_nothing_of_its_own_does_not_hold_up_a_cold_start() {
    let mut copy = six();
    change_views(move_to(&mut copy, SECOND), 3).crash(ALL);
    let mut cluster = six();
    // The real replicas crash before their disks say that the payment is committed.
    let x = cluster.settle().commit(transfer(1, 2, 100));

    cluster.crash(ALL).roll_back(E, &copy.disk_image(E));
    cluster.start(ALL).assert_converges().assert_holds(x);
}

#[test]
fn rule_17_a_replica_notes_its_addresses_before_it_stores_an_entry() {
    let mut cluster = six();
    let before = cluster.stop([F]).commit(transfer(1, 2, 100)).position;

    cluster.readdress([F], SECOND).stall([F], Lane::Read);
    cluster.start([F]).assert_stay_suspect([F], seconds(2));
    assert!(cluster.status(F).durable < before);
    cluster.unstall([F], Lane::Read).assert_converges();
}

/// Has A, B, C and E commit a payment, cuts the power, and puts `old` disks in the first three.
fn leave_only_e_with_a_payment(cluster: &mut Cluster, old: &[Image]) -> Paid {
    let x = cluster.stop([D, F]).commit(transfer(1, 2, 100));
    // E's disk does not yet say that it is committed, which would hold up any shorter log anyway.
    cluster.crash(ALL);
    for replica in [A, B, C] {
        cluster.roll_back(replica, &old[usize::from(replica)]);
    }
    x
}

#[test]
fn rule_17_three_old_disks_are_survived_whenever_the_addresses_change() {
    for (has_own_lists, is_rolling) in [(false, false), (false, true), (true, false), (true, true)]
    {
        // The change comes before the payment, or after it, on every replica or only on E.
        for (before, after) in [(&ALL[..], &[][..]), (&[], &ALL), (&[E], &ALL), (&[], &[E])] {
            let list = |first, replica| first + u64::from(replica * u8::from(has_own_lists));
            let mut cluster = six();
            for replica in cluster.crash(ALL).all() {
                cluster.readdress([replica], list(FIRST, replica));
            }
            let old = images(cluster.start(ALL).assert_converges().run_for(seconds(1)));
            for &replica in before {
                cluster.readdress([replica], list(SECOND, replica));
                if is_rolling {
                    cluster.reboot([replica]).assert_converges();
                }
            }
            cluster.reboot(ALL).assert_converges();
            let x = leave_only_e_with_a_payment(&mut cluster, &old);

            for &replica in after {
                cluster.readdress([replica], list(SECOND, replica));
            }
            // The old disks lack the cold start before the payment. The addresses must raise no doubt.
            let trouble = cluster.start(ALL).run_for(seconds(10)).status(A).trouble;
            assert!(trouble.contains("the rest know nothing of"), "{trouble}");
            cluster.accept_log().assert_converges().assert_holds(x);
        }
    }
}

/// These disks are the same as those of a copy beside an idle cluster.
#[test]
fn rule_17_a_last_holder_from_addresses_that_no_other_disk_knows_is_waited_for() {
    let mut cluster = six();
    let old = images(&cluster);
    cluster.crash(ALL).readdress(ALL, SECOND);
    cluster.start([A, B, C, E]).assert_converges();
    let x = leave_only_e_with_a_payment(&mut cluster, &old);

    assert_waits_for(cluster.readdress(ALL, FIRST).start(ALL), "{4}");
    forget(cluster.stop([E]), [E], &[NoteKind::Environment]);
    cluster
        .start([E])
        .accept_log()
        .assert_converges()
        .assert_holds(x);
}

/// The peers must not be told of an environment that the replica's own disk may never show.
#[test]
fn rule_17_one_change_of_addresses_is_survived_if_the_last_holder_crashes_before_it_notes_it() {
    let mut cluster = six();
    let old = cluster.disk_image(A);
    let x = cluster.stop([D, F]).commit(transfer(1, 2, 100));
    cluster.crash(ALL).readdress(ALL, SECOND);

    // All follow the first view at the new addresses. D and F do not store its log, nor E its note.
    cluster.start([B, D, F]).run_for(seconds(1));
    cluster.stall([D, F], Lane::Log).stall([E], Lane::Read);
    cluster.nominate(B).start([A, C, E]).run_for(seconds(5));
    cluster.crash(ALL).heal().roll_back(A, &old);
    cluster.unstall([D, F], Lane::Log).unstall([E], Lane::Read);

    cluster.start([A, D, E, F]).assert_holds(x);
}

/// Puts back the note of environments that a replica's disk had in an `old` image.
fn roll_back_note(cluster: &mut Cluster, replica: u8, old: &Image) {
    let is_note = |file| matches!(file, FileName::Note(NoteKind::Environment, _));
    cluster.tamper([replica], |drive| {
        drive.medium.roll_back(&old.medium, is_note)
    });
}

#[test]
fn rule_17_one_change_of_addresses_is_survived_if_the_last_holders_note_is_rolled_back() {
    for is_recovered in [false, true] {
        let mut cluster = six();
        let before = cluster.disk_image(E);
        let old = images(move_to(&mut cluster, SECOND));
        let x = leave_only_e_with_a_payment(&mut cluster, &old);

        roll_back_note(&mut cluster, E, &before);
        if is_recovered {
            // Five disks lack what E calls committed, so a recovery has the operator name the log.
            let sources = cluster.recovery_sources(ALL).unwrap();
            let head = cluster
                .world
                .truth
                .committed()
                .last()
                .map(|it| it.head().hash);
            cluster.recover_from(&sources, head);
        }
        cluster.start(ALL).assert_converges().assert_holds(x);
    }
}

/// Leaves a payment only on E, whose note is from before both a move and a rebuild of its disk.
fn six_with_a_note_from_before_a_rebuild() -> (Cluster, Paid) {
    let mut cluster = six();
    let before = cluster.disk_image(E);
    move_to(&mut cluster, SECOND).crash([E]).wipe([E]);
    cluster.start([E]).assert_converges().run_for(millis(200));
    let old = images(&cluster);
    let x = leave_only_e_with_a_payment(&mut cluster, &old);

    roll_back_note(&mut cluster, E, &before);
    (cluster, x)
}

#[test]
fn rule_17_deleting_a_note_from_before_a_rebuild_ends_the_wait() {
    let (mut cluster, x) = six_with_a_note_from_before_a_rebuild();
    cluster.start(ALL).run_for(seconds(10));
    forget(cluster.crash([E]), [E], &[NoteKind::Environment]);
    cluster.start([E]).assert_converges().assert_holds(x);
}

#[test]
fn a_rebuilt_last_holder_is_trusted_although_its_note_is_rolled_back() {
    let (mut cluster, x) = six_with_a_note_from_before_a_rebuild();
    let leader = cluster.start(ALL).run_for(seconds(10)).leader();
    let trouble = cluster.status(A).trouble;
    assert!(
        leader.is_some() || !trouble.contains("replicas {4} last ran with other addresses"),
        "a note from before the rebuild holds up the start"
    );
    cluster.assert_converges().assert_holds(x);
}

#[test]
fn rule_17_a_copy_does_not_win_although_its_note_is_rolled_back() {
    let mut cluster = six();
    let before = cluster.disk_image(E);
    cluster.crash(ALL);
    cluster.mount_foreign([E], &staging(six(), SECOND));

    roll_back_note(&mut cluster, E, &before);
    assert_waits_for(cluster.start(ALL), "{4}");
}

#[test]
fn rule_17_a_note_that_replaces_a_deleted_one_is_not_taken_for_an_older_one() {
    let mut cluster = six();
    move_to(&mut cluster, SECOND);
    move_to(&mut cluster, SECOND + 1);
    forget(cluster.crash(ALL), ALL, &[NoteKind::Environment]);
    let old = images(move_to(&mut cluster, FIRST));

    let x = leave_only_e_with_a_payment(&mut cluster, &old);
    cluster.start(ALL).assert_converges().assert_holds(x);
}

#[test]
fn rule_17_a_sector_of_another_foundings_note_is_not_taken_for_the_last_holders() {
    let mut cluster = six();
    let mut other = Cluster::with(Setup {
        seed: !cluster.world.setup.seed,
        ..cluster.world.setup.clone()
    });
    // Each move gives the other founding's note a higher sequence number.
    for list in SECOND..SECOND + 4 {
        move_to(&mut other, list);
    }
    let foreign = other.disk_image(E).medium;
    let old = images(&cluster);
    let x = leave_only_e_with_a_payment(&mut cluster, &old);

    let note = FileName::Note(NoteKind::Environment, 0);
    cluster.tamper([E], |drive| {
        drive.medium.roll_back(&foreign, |it| it == note)
    });
    cluster.start(ALL).assert_holds(x);
}

#[test]
fn rule_17_a_copy_at_the_same_addresses_with_nothing_of_its_own_drops_no_payment() {
    for replicas in [3, 5, 6] {
        let start = || Cluster::led_by(A, Setup::of(replicas));
        let (mut copy, mut cluster) = (start(), start());
        let all = cluster.all();
        change_views(&mut copy, 3).crash(all.clone());
        // The real replicas crash before their disks say that the payment is committed.
        let x = cluster.settle().stop([B]).commit(transfer(1, 2, 100));

        cluster.crash(all.clone()).roll_back(B, &copy.disk_image(B));
        cluster.start(all).assert_converges().assert_holds(x);
    }
}

#[test]
fn rule_17_a_copy_made_just_before_the_power_cut_drops_no_payment() {
    let mut copy = six();
    change_views(&mut copy, 3).commit(transfer(2, 1, 7));
    let staging = images(copy.assert_converges().run_for(millis(200)).crash(ALL));
    let mut cluster = six();
    let x = cluster.settle().commit(transfer(1, 2, 100));

    cluster.crash(ALL).mount_foreign([E], &staging);
    cluster.start(ALL).run_for(seconds(10));
    cluster.crash([E]).run_for(seconds(1));
    cluster.wipe([E]).start([E]).assert_holds(x);
}

#[test]
fn rule_17_addresses_change_on_full_disks_and_beside_the_previous_release() {
    for (is_full, is_mixed) in [(true, false), (false, true), (true, true)] {
        let mut cluster = before_the_raise(Setup::of(6));
        let old = images(cluster.run_for(seconds(3)));
        cluster.crash(ALL).readdress(ALL, SECOND);
        if is_mixed {
            cluster.install([B, D, E], Level::OLDEST_SERVED);
        }
        cluster.start(ALL).assert_converges().run_for(seconds(3));
        let x = leave_only_e_with_a_payment(&mut cluster, &old);

        if is_full {
            forget(&mut cluster, [D, F], &NoteKind::ALL).leave_room([D, F], 0);
        }
        cluster.install(ALL, Level::NEWEST).start(ALL);
        // The old disks lack the last cold start.
        cluster.accept_log();
        cluster.assert_served_by([A, B, C, E]);
        cluster.stop([D, F]).assert_holds(x);
    }
}

#[test]
#[should_panic(expected = "four replicas with their own disks have no primary")]
fn known_bug_a56_four_replicas_start_although_two_missed_two_changes_of_addresses() {
    let mut cluster = six();
    cluster.crash(ALL).readdress(ALL, SECOND);
    cluster.start([A, B, C, D]).commit(transfer(1, 2, 100));

    cluster.crash(ALL).readdress(ALL, SECOND + 1);
    let leader = cluster.start([C, D, E, F]).run_for(seconds(30)).leader();
    assert!(
        leader.is_some(),
        "four replicas with their own disks have no primary"
    );
}

/// The payment is acknowledged if C and D have their own disks, and false if they have a copy's. The
/// disks and the settings are the same either way, so only the operator can say which it is.
#[test]
fn rule_17_after_two_changes_of_addresses_the_operator_can_keep_the_longer_log_or_leave_it_out() {
    for is_copy in [false, true] {
        let mut cluster = six();
        cluster.crash(ALL).readdress(ALL, SECOND);
        let x = cluster.start([A, B, C, D]).commit(transfer(1, 2, 100));
        let disks = images(cluster.crash(ALL));
        if is_copy {
            cluster = six();
            cluster.crash(ALL).mount_foreign([C, D], &disks);
        }

        cluster.readdress(ALL, SECOND + 1).start([C, D, E, F]);
        let trouble = cluster.run_for(seconds(10)).status(E).trouble;
        assert!(
            trouble.contains("{2, 3} last ran with other addresses"),
            "{trouble}"
        );
        if is_copy {
            cluster.wipe([C, D]).start([A, B, C, D]);
            assert_eq!(cluster.balance(2), 0);
        } else {
            cluster
                .accept_log()
                .assert_served_by([C, D, E, F])
                .assert_holds(x);
        }
    }
}

#[test]
fn rule_17_a_recovery_does_not_keep_the_payment_of_a_copy_that_extends_the_log() {
    let mut cluster = six();
    cluster.crash(ALL);
    cluster.mount_foreign([E], &staging(six(), SECOND));

    let plan = cluster.plan_recovery(ALL);
    assert!(matches!(plan, Err(RestoreError::TwoLogs(_))));
    cluster.wipe([E]).recover(ALL);
    assert_eq!(cluster.start(ALL).balance(1), 0);
}

#[test]
fn rule_17_a_recovery_keeps_a_payment_from_after_a_change_of_addresses() {
    let mut cluster = six();
    cluster.crash(ALL).readdress(ALL, SECOND);
    let x = cluster.start([A, B, C, E]).commit(transfer(1, 2, 100));

    cluster.crash(ALL).wipe([A]).recover(ALL);
    cluster.start(ALL).assert_converges().assert_holds(x);
}

#[test]
fn rule_17_five_replicas_start_once_a_copy_that_extends_their_log_has_been_moved_aside() {
    let mut cluster = six();
    cluster.crash(ALL);
    cluster.mount_foreign([E], &staging(six(), SECOND));

    assert_waits_for(cluster.start(ALL), "{4}");
    assert_eq!(cluster.wipe([E]).start([E]).balance(1), 0);
}

/// Leaves A, B and C with an entry that was never committed, and the others in a later view that
/// has dropped it. C has followed that view, and the image is its disk from before.
fn with_a_dropped_entry() -> (Cluster, Paid, Image) {
    let mut cluster = six();
    cluster.settle().run_for(seconds(1));
    let dropped = cluster.write_uncommitted(A, [B, C], transfer(1, 2, 7));
    let old = cluster.run_for(millis(300)).crash([A, B, C]).disk_image(C);
    cluster.heal().nominate(D).start([C]).run_until_leading(D);
    assert_eq!(cluster.heal().position_of(dropped.transfer.id), None);
    (cluster, dropped, old)
}

#[test]
fn rule_17_a_tail_that_three_replicas_hold_never_replaces_a_later_payment() {
    for (candidate, started) in [(A, &ALL[..]), (D, &ALL), (C, &[A, B, C, D])] {
        let (mut cluster, dropped, old) = with_a_dropped_entry();
        let x = cluster.commit_and_crash(D, transfer(1, 2, 100));

        cluster.crash(ALL).roll_back(C, &old).nominate(candidate);
        cluster
            .start(started.iter().copied())
            .accept_log()
            .assert_holds(x);
        assert_eq!(cluster.position_of(dropped.transfer.id), None);
    }
}

/// The same disks could be three of the cluster's own, with a payment, and three of a copy's.
#[test]
fn rule_17_a_dropped_tail_that_is_damaged_on_its_three_holders_needs_a_recovery() {
    let (mut cluster, dropped, old) = with_a_dropped_entry();
    cluster.crash(ALL).roll_back(C, &old);
    cluster.damage([A, B, C], dropped.position);
    assert_eq!(cluster.start(ALL).run_for(seconds(10)).leader(), None);

    cluster.crash(ALL).recover(ALL);
    cluster.start(ALL).assert_serves().assert_converges();
}

/// Cuts the power before any disk says that a payment is committed, and replaces B's disk with that
/// of a copy at the same addresses, which has a later view and no payment.
fn with_a_payment_that_a_copy_lacks() -> (Cluster, Paid) {
    let [mut copy, mut cluster] = [(); 2].map(|()| six());
    change_views(&mut copy, 3).crash(ALL);
    let x = cluster
        .settle()
        .stop([B])
        .commit_and_crash(A, transfer(1, 2, 100));
    cluster.crash(ALL).roll_back(B, &copy.disk_image(B));
    (cluster, x)
}

/// The same disks, as this release leaves them just before it would have recorded the commit.
fn with_an_acked_payment_that_a_copy_lacks(stopped: &[u8]) -> (Cluster, Paid) {
    let (mut copy, mut cluster) = (six(), six());
    change_views(&mut copy, 3).crash(ALL);
    cluster.settle().stop(stopped.iter().copied());
    let x = cluster.ack_and_crash(A, transfer(1, 2, 100));
    cluster.crash(ALL).roll_back(B, &copy.disk_image(B));
    (cluster, x)
}

#[test]
fn a_recovery_keeps_a_payment_that_only_a_copys_later_view_lacks() {
    let (mut cluster, x) = with_a_payment_that_a_copy_lacks();

    assert_eq!(cluster.recover(ALL).kept.position, x.position);
    cluster.start(ALL).assert_converges().assert_holds(x);
}

#[test]
fn a_salvage_keeps_a_payment_that_only_a_copys_later_view_lacks() {
    let (mut cluster, x) = with_a_payment_that_a_copy_lacks();
    let disks = cluster.destroy_all_disks();

    let sources = cluster.restore_sources(&disks);
    let plan = restore::Plan::new(&sources, &Default::default(), &restore::Sequential).unwrap();
    assert_eq!(plan.kept.position, x.position);
}

#[test]
fn a_copys_later_view_does_not_prove_that_a_damaged_payment_was_never_acknowledged() {
    let (mut cluster, x) = with_an_acked_payment_that_a_copy_lacks(&[B]);
    cluster.damage([A, C, D, E, F], x.position);

    let plan = cluster.plan_recovery(ALL).unwrap();
    assert_eq!(plan.report().old_disks_tolerated(), None);
}

#[test]
fn a_copys_later_view_does_not_drop_a_damaged_payment_whose_commit_is_recorded() {
    mendlog_sim::with_commit_records(&[|| {
        let (mut cluster, x) = with_a_payment_that_a_copy_lacks();
        cluster.damage([A, C, D, E, F], x.position);

        let plan = cluster.plan_recovery(ALL).unwrap();
        assert_eq!(plan.kept.position, x.position);
    }]);
}

#[test]
fn rule_17_four_that_include_a_copy_wait_for_a_fourth_real_disk_and_keep_a_recorded_payment() {
    let (mut copy, mut cluster) = (six(), six());
    change_views(&mut copy, 3).crash(ALL);
    let x = cluster.settle().stop([B, F]).commit(transfer(1, 2, 100));
    cluster.crash(ALL).roll_back(B, &copy.disk_image(B));

    cluster.start([A, B, C, F]).run_for(seconds(10));
    let trouble = cluster.status(A).trouble;
    assert!(trouble.contains("replica 1 has the latest"), "{trouble}");
    cluster.crash([B]).start([D]).assert_holds(x);
}

#[test]
fn a_recovery_keeps_a_payment_on_two_disks_that_a_copys_later_view_lacks() {
    let (mut cluster, x) = with_a_payment_that_a_copy_lacks();

    let plan = cluster.wipe([D, E, F]).plan_recovery(ALL).unwrap();

    assert!(
        plan.kept.position >= x.position,
        "the plan drops an intact payment"
    );
}

#[test]
fn rule_17_a_copy_with_nothing_of_its_own_drops_no_acked_payment_when_four_start() {
    let (mut cluster, x) = with_an_acked_payment_that_a_copy_lacks(&[B, F]);
    cluster.start([A, B, C, F]).assert_holds(x);
}

/// Ends the wait of three replicas beside an empty disk. No disk's addresses may be in doubt.
#[track_caller]
fn accept_empty_disk(cluster: &mut Cluster) -> &mut Cluster {
    let trouble = cluster.run_for(seconds(10)).status(A).trouble;
    assert!(trouble.contains("have lost their state"), "{trouble}");
    cluster.accept_log()
}

#[test]
fn rule_17_a_replica_rebuilt_at_new_addresses_knows_the_old_ones_as_soon_as_it_counts() {
    // The others repeat their environments once a second, so try several moments.
    for wait in [0, 250, 500, 750] {
        let mut cluster = Cluster::led_by(A, Setup::of(3));
        cluster.run_for(seconds(2) + millis(wait));
        cluster.readdress([A, B, C], SECOND).wipe([C]).start([C]);
        cluster.run_until_caught_up(C).settle().wipe([B]);
        cluster.write_uncommitted(A, [], transfer(1, 2, 7));
        cluster.crash([A]).heal();

        accept_empty_disk(cluster.start([A, B])).assert_serves();
    }
}

#[test]
fn rule_17_a_rebuilt_replica_that_was_not_yet_told_the_old_addresses_holds_up_no_start() {
    let from_all = || Messages::of("environment").to([C]);
    for lost in [from_all(), from_all().from([A])] {
        let mut cluster = Cluster::led_by(A, Setup::of(3));
        cluster.run_for(seconds(2)).lose(lost);
        cluster.readdress([A, B, C], SECOND).wipe([C]).start([C]);
        // If C counts without having been told, it is never told.
        if !cluster.run_for(seconds(2)).is_caught_up(C) {
            cluster.heal();
        }
        cluster.run_until_caught_up(C).reboot([C]);
        cluster.lose(from_all());
        cluster.run_until_caught_up(C).settle().wipe([B]);
        cluster.write_uncommitted(A, [], transfer(1, 2, 7));
        cluster.crash([A]).heal();

        let leader = accept_empty_disk(cluster.start([A, B]))
            .run_for(seconds(30))
            .leader();
        assert!(
            leader.is_some(),
            "three replicas with their own disks have no primary"
        );
    }
}

#[test]
fn the_same_holds_if_every_commit_is_recorded() {
    mendlog_sim::with_commit_records(&[
        rule_17_a_last_holder_from_addresses_that_no_other_disk_knows_is_waited_for,
        rule_17_a_tail_that_three_replicas_hold_never_replaces_a_later_payment,
        a_recovery_keeps_a_payment_that_only_a_copys_later_view_lacks,
        a_salvage_keeps_a_payment_that_only_a_copys_later_view_lacks,
        a_recovery_keeps_a_payment_on_two_disks_that_a_copys_later_view_lacks,
    ]);
}

#[test]
fn a_replica_is_rebuilt_although_a_link_to_one_backup_works_only_one_way() {
    for (replicas, from, to) in [(6, B, C), (6, C, B), (5, B, C), (5, C, B)] {
        let mut cluster = Cluster::led_by(A, Setup::of(replicas));
        cluster.run_for(seconds(2)).cut([from], [to]);
        cluster.wipe([C]).start([C]).run_for(seconds(5));
        assert!(cluster.is_caught_up(C));
    }
}
