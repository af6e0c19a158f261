//! Rules 8 and 19: a cold start with wrong disks takes the right log, or waits for the operator.
//! Each copy here has started cold, at the real cluster's addresses.
//!
//! The numbered rules are in `docs/design/protocol.md`.

use mendlog_replica::{Call, Decision, Lane, Reply, WaitKind};
use mendlog_sim::{
    Cluster, Coverage, Image, Mark, Messages, Paid, Setup, Trace, millis, seconds,
    simulate_wrong_disks, transfer,
};
use mendlog_store::{FileName, NoteKind};

use super::divergence::{change_views, forget};
use crate::fixtures::*;

/// Starts a copy of a cluster cold. It changes views, and takes a payment from account 2.
fn staging(mut copy: Cluster) -> [Image; 6] {
    change_views(copy.reboot(ALL).assert_converges(), 3).commit(transfer(2, 1, 7));
    copy.assert_converges().run_for(millis(300)).crash(ALL);
    ALL.map(|it| copy.disk_image(it))
}

#[test]
fn rule_8_two_wrong_disks_and_two_that_are_behind_do_not_outvote_the_holders() {
    let staging = staging(six());
    for (candidate, is_old) in ALL.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = six();
        let old = cluster.run_for(seconds(1)).disk_image(C);
        let x = cluster.stop([E, F]).commit(transfer(1, 2, 100));
        cluster.crash(ALL).mount_foreign([B, C], &staging);
        if is_old {
            cluster.roll_back(C, &old);
        }

        // Without the names, only the forked holders' own reports stand in the copy's way.
        forget(&mut cluster, ALL, &[NoteKind::Lineage]);
        cluster.nominate(candidate).start(ALL).run_for(seconds(5));
        assert_eq!(cluster.heal().run_for(seconds(5)).leader(), None);
        assert_eq!(cluster.find_wait(WaitKind::Log), None);
        let trouble = cluster.status(E).trouble;
        assert!(trouble.contains("stop its replica"), "{trouble}");
        cluster.stop([B, C]).end_wait(WaitKind::Log).assert_holds(x);
    }
}

#[test]
fn rule_8_the_last_holder_does_not_stop_because_three_disks_of_a_copy_differ() {
    let mut cluster = six();
    let x = cluster.stop([E, F]).commit(transfer(1, 2, 100));
    let own = cluster.crash(ALL).disk_image(B);

    cluster.mount_foreign([B, C, D], &staging(six()));
    forget(&mut cluster, ALL, &[NoteKind::Lineage]);
    assert_eq!(cluster.start(ALL).run_for(seconds(20)).leader(), None);
    assert_eq!(cluster.status(A).stopped, None);
    cluster.crash([B, C, D]).run_for(seconds(1));
    cluster.roll_back(B, &own).start([B]);
    cluster.accept_log().assert_holds(x);
}

#[test]
fn rule_19_a_copy_that_extends_an_idle_clusters_log_brings_in_no_payment() {
    let starts: [fn() -> Cluster; 2] = [six, || before_the_raise(Setup::of(6))];
    for start in starts {
        let staging = staging(start());
        for (copies, started) in [
            (&[E][..], &ALL[..]),
            (&[E], &[A, B, C, E]),
            (&[D, E, F], &ALL),
        ] {
            let mut cluster = start();
            let own = cluster.crash(ALL).disk_image(E);
            cluster.mount_foreign(copies.to_vec(), &staging);
            cluster.start(started.to_vec()).assert_waits(WaitKind::Log);
            let trouble = cluster.status(A).trouble;
            assert!(trouble.contains("the rest know nothing of"), "{trouble}");

            cluster.crash(copies.to_vec()).run_for(seconds(1));
            cluster.roll_back(E, &own).start([E]);
            if copies.len() > 1 {
                cluster.accept_log();
            }
            assert_eq!(cluster.balance(1), 0);
        }
    }
}

#[test]
fn rule_19_a_copys_harmless_disk_does_not_vouch_for_a_later_one() {
    let mut copy = six();
    let harmless = copy.reboot(ALL).assert_converges().disk_image(E);
    copy.commit(transfer(2, 1, 7));
    change_views(&mut copy, 12).crash(ALL);
    let mut cluster = six();

    cluster.crash(ALL).roll_back(E, &harmless);
    cluster.start(ALL).assert_converges().crash(ALL);
    cluster.mount_foreign([F], &ALL.map(|it| copy.disk_image(it)));
    cluster.start(ALL).assert_waits(WaitKind::Log);
    assert_eq!(
        cluster
            .stop([F])
            .run_for(seconds(1))
            .end_wait(WaitKind::Log)
            .balance(1),
        0
    );
}

/// Leaves a payment only on E. The cluster has started cold since A, B and C's disks were copied,
/// while D and F were down.
fn with_three_old_disks() -> (Cluster, Paid) {
    let mut cluster = six();
    let old = ALL.map(|it| cluster.disk_image(it));
    let x = (cluster.crash(ALL).start([A, B, C, E])).commit(transfer(1, 2, 100));
    for replica in cluster.crash(ALL).all_but([D, E, F]) {
        cluster.roll_back(replica, &old[usize::from(replica)]);
    }
    (cluster, x)
}

#[test]
fn rule_8_only_the_operator_ends_a_wait_and_only_by_naming_the_latest_log() {
    let (mut cluster, x) = with_three_old_disks();
    cluster.start(ALL).run_for(seconds(600));
    for replica in ALL {
        let trouble = cluster.status(replica).trouble;
        let command = format!("mendlog accept-log {}-", cluster.status(E).durable);
        assert!(trouble.contains(&command), "{trouble}");
    }
    for replica in [A, B, C] {
        cluster.reboot([replica]).run_for(seconds(5));
    }
    cluster.reboot(ALL).assert_waits(WaitKind::Log);

    let (replica, _) = cluster.find_wait(WaitKind::Log).unwrap();
    let another = Decision {
        kind: WaitKind::Log,
        subject: format!("{}-{:016x}", x.position, 0),
    };
    let reply = cluster.ask(replica, Call::EndWait(another));
    assert_eq!(reply, Ok(Reply::WaitEnded { was_waiting: false }));
    cluster.accept_log();
    cluster.assert_converges().assert_holds(x);
    cluster.reboot(ALL).assert_serves();
}

#[test]
fn rule_8_a_wait_does_not_end_because_the_last_holder_restarts() {
    let (mut cluster, x) = with_three_old_disks();
    cluster.start(ALL).assert_waits(WaitKind::Log);

    cluster
        .crash([E])
        .run_for(seconds(20))
        .assert_waits(WaitKind::Log);
    cluster.start([E]).run_for(seconds(10));
    cluster.end_wait(WaitKind::Log).assert_holds(x);
}

/// A cluster that waits for a log whose last holder, E, has gone down during the wait.
fn waiting_without_the_holder() -> (Cluster, Paid) {
    let (mut cluster, x) = with_three_old_disks();
    cluster.start(ALL).assert_waits(WaitKind::Log);
    cluster.crash([E]).run_for(seconds(20));
    (cluster, x)
}

#[test]
fn rule_8_a_wait_does_not_end_because_a_replica_that_has_restarted_campaigns() {
    for restarted in [A, B, C, D, F] {
        let (mut cluster, x) = waiting_without_the_holder();

        cluster.nominate(restarted).reboot([restarted]);
        assert_eq!(cluster.run_for(seconds(20)).leader(), None);
        cluster.heal().start([E]).run_for(seconds(20));
        cluster.end_wait(WaitKind::Log).assert_holds(x);
    }
}

#[test]
fn rule_8_a_wait_does_not_end_because_its_candidate_has_yet_to_hear_of_it() {
    let (mut cluster, x) = waiting_without_the_holder();

    forget(cluster.crash([A]), [A], &[NoteKind::Wait]);
    cluster.lose(Messages::of("testimony").to([A]));
    cluster.nominate(A).start([A]).run_for(seconds(10));
    cluster.clear_rules_for("testimony").run_for(seconds(30));
    cluster.assert_waits(WaitKind::Log);
    cluster.heal().start([E]).run_for(seconds(20));
    cluster.end_wait(WaitKind::Log).assert_holds(x);
}

#[test]
fn rule_8_a_wait_does_not_end_because_the_last_holder_is_slow() {
    let (mut cluster, x) = with_three_old_disks();
    cluster.start(ALL).assert_waits(WaitKind::Log);

    cluster.lose(Messages::of("blocks").from([E]));
    cluster
        .nominate(A)
        .reboot([A, B, C, D, F])
        .run_for(seconds(120));
    assert_eq!(cluster.leader(), None);
    cluster.heal().run_for(seconds(60));
    cluster.end_wait(WaitKind::Log).assert_holds(x);
}

#[test]
fn rule_8_a_wait_does_not_end_because_every_replica_restarts() {
    let (mut cluster, x) = waiting_without_the_holder();

    cluster.reboot([A, B, C, D, F]).run_for(seconds(20));
    assert_eq!(cluster.leader(), None);
    cluster.assert_waits(WaitKind::Log);
    cluster.start([E]).run_for(seconds(20));
    cluster.end_wait(WaitKind::Log).assert_holds(x);
    cluster.assert_converges().crash(ALL);
    cluster.start([A, B, C, D]).assert_serves();
}

#[test]
fn rule_19_a_replica_notes_a_cold_start_before_it_stores_an_entry() {
    let mut cluster = six();
    cluster.crash(ALL).start([A, B, C, D]);
    let x = cluster.commit(transfer(1, 2, 100));

    cluster.stall([F], Lane::Read).start([F]);
    cluster.assert_stay_suspect([F], seconds(2));
    assert!(cluster.status(F).durable < x.position);
    cluster.unstall([F], Lane::Read).assert_converges();
}

#[test]
fn rule_19_a_lost_note_denies_no_cold_start() {
    let mut cluster = six();
    cluster.crash(ALL).nominate(A).start([A, B, C, D]);
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.write_uncommitted(A, [], transfer(1, 2, 7));
    forget(cluster.crash(ALL).heal(), [B], &[NoteKind::Lineage]);

    cluster.start([A, B, E, F]).assert_serves().assert_holds(x);
}

#[test]
fn case_15_a_different_four_serve_after_the_first_four_have_taken_a_payment() {
    let mut cluster = six();
    cluster.write_uncommitted(A, [B], transfer(1, 2, 7));
    cluster.crash(ALL).heal().start([C, D, E, F]);
    let x = cluster.commit(transfer(1, 2, 100));

    cluster.run_for(seconds(2)).crash(ALL).start([A, B, E, F]);
    cluster.assert_serves().assert_holds(x);
}

#[test]
fn rule_8_as_many_wrong_disks_as_the_bounds_allow_lose_nothing_and_bring_in_nothing() {
    let mut coverage = Coverage::default();
    for seed in 0..40 {
        let replicas = [6, 6, 6, 5, 3][seed as usize % 5];
        coverage.add(&simulate_wrong_disks(seed, replicas, Trace::OnFailure));
    }
    assert!(coverage.reached(Mark::LogAccepted) > 0);
}

/// A takes the commit point from the copy's disk. The other four then rightly go on without that batch.
#[test]
#[should_panic(expected = "whose log is its own")]
fn known_bug_w230_a_right_disk_rejoins_after_it_has_led_beside_a_copys_commit() {
    let [mut cluster, mut copy] = [(); 2].map(|()| {
        let mut it = six();
        it.run_for(seconds(3));
        it.write_uncommitted(A, [B], transfer(1, 2, 7));
        it.crash(ALL).heal();
        it
    });
    copy.nominate(A).start(ALL).run_until_leading(A).heal();
    copy.assert_converges().run_for(seconds(2)).crash(ALL);
    cluster.roll_back(B, &copy.disk_image(B));
    cluster.world.truth.copys_commit = copy.world.truth.committed().last().map(|it| it.head());

    for kind in ["prepare", "pulled"] {
        cluster.lose(Messages::of(kind));
    }
    cluster.nominate(A).start([A, B, D, E]).run_until_leading(A);
    cluster.run_for(millis(100)).crash(ALL).heal();
    let paid = cluster.start([C, D, E, F]).commit(transfer(1, 2, 100));

    cluster.start([A]).run_until_caught_up(A).assert_holds(paid);
}

#[test]
fn rule_19_a_backup_whose_note_is_late_for_two_cold_starts_still_catches_up() {
    let mut setup = Setup::of(6);
    setup.tuning.window_blocks = 4;
    let mut cluster = Cluster::led_by(A, setup);
    cluster.run_for(seconds(1)).stall([F], Lane::Read);
    for _ in 0..2 {
        cluster.nominate(A).reboot([A, B, C, D, E]);
        cluster.run_until_leading(A).heal().run_for(seconds(1));
    }
    // F accepts all the batches that it has room for, and cannot write them.
    for _ in 0..30 {
        cluster.assert_served_by([A]);
    }
    cluster.nominate(B).stop([A]).run_until_leading(B);
    cluster.heal().run_for(seconds(1));

    cluster
        .unstall([F], Lane::Read)
        .start([A])
        .assert_converges();
}

/// Makes the replicas' notes unreadable for `outage` seconds after their start.
fn start_with_unreadable_notes(cluster: &mut Cluster, replicas: &[u8], outage: u64) {
    let mut notes = Vec::new();
    for &replica in replicas {
        for file in cluster.files(replica) {
            if let FileName::Note(..) = file {
                cluster.tamper([replica], |it| it.medium.make_unreadable((file, 0)));
                notes.push((replica, file));
            }
        }
    }
    cluster.start(replicas.to_vec()).run_for(seconds(outage));
    for (replica, file) in notes {
        cluster.tamper([replica], |it| it.medium.put_back((file, 0), 0..0));
    }
}

#[test]
fn rule_8_a_wait_does_not_end_because_its_notes_cannot_be_read_for_a_moment() {
    let (mut cluster, x) = waiting_without_the_holder();

    start_with_unreadable_notes(cluster.crash(ALL), &[A, B, C, D, F], 3);
    assert_eq!(cluster.run_for(seconds(20)).leader(), None);
    cluster.start([E]).run_for(seconds(20));
    cluster.end_wait(WaitKind::Log).assert_holds(x);
}

#[test]
fn rule_8_a_wait_does_not_end_because_its_notes_cannot_be_read_for_long() {
    let (mut cluster, x) = waiting_without_the_holder();

    start_with_unreadable_notes(cluster.crash(ALL), &[A, B, C, D, F], 40);
    assert_eq!(cluster.run_for(seconds(20)).leader(), None);
    cluster.start([E]).run_for(seconds(20));
    cluster.end_wait(WaitKind::Log).assert_holds(x);
}

#[test]
fn rule_8_a_replica_gives_up_its_note_of_a_wait_once_its_peers_would_know() {
    let (mut cluster, x) = waiting_without_the_holder();
    cluster.crash(ALL).tamper([A], |drive| {
        for copy in [0, 1] {
            (drive.medium).make_unreadable((FileName::Note(NoteKind::Wait, copy), 0));
        }
    });

    let trouble = cluster
        .start([A, B, C])
        .run_for(seconds(40))
        .status(A)
        .trouble;
    assert!(trouble.contains("cannot read wait-"), "{trouble}");
    let trouble = cluster.start([D, F]).run_for(seconds(20)).status(A).trouble;
    assert!(!trouble.contains("cannot read wait-"), "{trouble}");
    assert_eq!(cluster.leader(), None);
    cluster.start([E]).run_for(seconds(20));
    cluster.end_wait(WaitKind::Log).assert_holds(x);
}

#[test]
fn a_torn_first_write_of_the_wait_note_holds_up_no_start() {
    let (mut cluster, _) = waiting_without_the_holder();
    cluster.crash(ALL).tamper([A, B, C, D, F], |drive| {
        (drive.medium).make_unreadable((FileName::Note(NoteKind::Wait, 0), 0));
        drive.medium.lose_file(FileName::Note(NoteKind::Wait, 1));
    });

    let trouble = cluster.start(ALL).run_for(seconds(60)).status(A).trouble;
    assert!(!trouble.contains("cannot read"), "{trouble}");
}

#[test]
fn rule_19_a_copy_stays_out_although_the_notes_cannot_be_read_for_a_moment() {
    let mut cluster = six();
    cluster.run_for(seconds(1)).crash(ALL);
    cluster.mount_foreign([E], &staging(six()));

    start_with_unreadable_notes(&mut cluster, &ALL, 3);
    cluster.assert_waits(WaitKind::Log);
}

#[test]
fn a_cluster_starts_in_the_end_although_its_notes_have_bad_sectors() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.run_for(seconds(1)).crash(ALL).tamper(ALL, |drive| {
        for copy in [0, 1] {
            (drive.medium).make_unreadable((FileName::Note(NoteKind::Lineage, copy), 0));
        }
    });

    let trouble = cluster.start(ALL).run_for(seconds(5)).status(A).trouble;
    assert!(trouble.contains("cannot read lineage-"), "{trouble}");
    cluster.run_for(seconds(30)).assert_serves().assert_holds(x);
}

/// An old disk makes a start wait only if it is the third witness to lack the last cold start. An old
/// note does not even then, if its disk has the whole log.
#[test]
fn rule_19_one_old_disk_or_note_holds_up_a_start_only_beside_two_that_missed_the_last_one() {
    for is_only_note in [false, true] {
        for absent in [&[][..], &[F], &[E, F]] {
            for started in [&ALL[..], &[A, B, C, E, F], &[A, B, C, F], &[A, B, E, F]] {
                let mut cluster = six();
                let old = cluster.disk_image(A);
                let present = cluster.all_but(absent.iter().copied());
                let x = cluster
                    .crash(ALL)
                    .start(present)
                    .commit(transfer(1, 2, 100));
                cluster.assert_converges().run_for(seconds(2)).crash(ALL);
                if is_only_note {
                    let is_note = |file| {
                        matches!(
                            file,
                            mendlog_store::FileName::Note(mendlog_store::NoteKind::Lineage, _)
                        )
                    };
                    cluster.tamper([A], |drive| drive.medium.roll_back(&old.medium, is_note));
                } else {
                    cluster.roll_back(A, &old);
                }

                cluster.start(started.iter().copied());
                if !is_only_note && absent.iter().filter(|it| started.contains(it)).count() == 2 {
                    cluster.accept_log();
                }
                cluster
                    .assert_served_by(started.iter().copied())
                    .assert_holds(x);
            }
        }
    }
}
