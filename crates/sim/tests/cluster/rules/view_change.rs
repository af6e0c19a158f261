//! Rules 2 to 9: the view change.
//!
//! The numbered rules are in `docs/design/protocol.md`.

use std::collections::BTreeSet;

use mendlog_base::ReplicaId;
use mendlog_replica::{Event, Lane, Role};
use mendlog_sim::{Cluster, Messages, Packet, millis, seconds, transfer};

use super::commit_on_four;
use crate::fixtures::*;

#[test]
fn rule_2_two_wiped_holders_and_two_non_holders_do_not_lose_an_entry() {
    let mut cluster = six();
    let x = commit_on_four(&mut cluster);

    cluster
        .wipe([C, D])
        .start([C, D, E, F])
        .assert_refuses_writes();
    // Restart C and D. Their disks are no longer blank, so only a flag in their superblocks now
    // records that they have lost their state.
    cluster.reboot([C, D]).assert_refuses_writes();
    cluster.start([A, B]).assert_converges().assert_holds(x);
}

#[test]
fn rule_2_two_wiped_holders_that_have_joined_three_non_holders_do_not_lose_an_entry() {
    let mut cluster = six();
    let before_x = cluster.disk_image(B);
    let x = commit_on_four(&mut cluster);

    // B must be up, since the wiped replicas C and D join the cluster only when they hear three
    // existing members. Until they have joined, they cannot promise a view.
    cluster
        .wipe([C, D])
        .roll_back(B, &before_x)
        .start([B, C, D, E, F])
        .assert_refuses_writes();
    assert!(cluster.status(C).founding.is_some() && cluster.status(D).founding.is_some());
    cluster.reboot([C, D]).assert_refuses_writes();
    cluster.start([A]).assert_converges().assert_holds(x);
}

#[test]
fn rule_3_an_old_holder_two_non_holders_and_an_empty_promiser_are_not_trusted() {
    let mut cluster = six();
    let before = cluster.disk_image(D);
    let x = commit_on_four(&mut cluster);

    cluster
        .wipe([C])
        .roll_back(D, &before)
        .start([C, D, E, F])
        .assert_refuses_writes();
    cluster.start([B]).assert_converges().assert_holds(x);
}

#[test]
fn rule_3_suspects_give_a_better_witness_time_to_speak() {
    let mut cluster = six();
    let c = cluster.disk_image(C);
    let d = cluster.disk_image(D);
    let x = commit_on_four(&mut cluster);

    cluster
        .roll_back(C, &c)
        .roll_back(D, &d)
        .start([C, D, E, F])
        .run_for(millis(400));
    cluster.start([B]).assert_serves().assert_holds(x);
}

#[test]
fn rule_3_two_caught_up_replicas_are_not_enough_to_cut_the_grace_short() {
    let mut cluster = six();
    let c = cluster.disk_image(C);
    let d = cluster.disk_image(D);
    let x = cluster
        .partition([E, F])
        .commit_and_crash(A, transfer(1, 2, 100));

    cluster
        .repartition([B])
        .roll_back(C, &c)
        .roll_back(D, &d)
        .start([C, D])
        .run_for(millis(450));
    cluster.heal().assert_serves().assert_holds(x);
}

#[test]
fn rule_4_a_rolled_back_primary_cannot_reuse_its_old_promises() {
    let mut cluster = six();
    let before = cluster.disk_image(B);
    cluster
        .nominate(B)
        .tap(Messages::all().to([B]))
        .stop([A, F])
        .run_until_leading(B);
    let replies = ["pre-vote-ok", "do-view-change", "confirm-view-change-ok"]
        .map(|kind| cluster.take_held(Messages::of(kind)))
        .concat();
    let x = cluster.commit(transfer(1, 2, 100));

    // A `PreVoteOk` carries a time from the requester's monotonic clock, which starts at a random
    // value in each boot. Restart several times, so that in some boot the replies from an earlier
    // boot look recent.
    cluster.repartition([B]).allow(Messages::of("announce"));
    for _ in 0..8 {
        cluster.roll_back(B, &before).start([B]);
        for _ in 0..10 {
            cluster.deliver(replies.clone()).run_for(millis(10));
        }
    }
    assert_no_view_is_led_twice(&cluster);
    cluster.heal().assert_converges().assert_holds(x);
}

#[test]
fn rule_5_a_rolled_back_primary_is_refused_the_view_that_it_has_led() {
    let mut cluster = six();
    let b = cluster.disk_image(B);
    let e = cluster.disk_image(E);
    cluster.partition([A, F]).nominate(B).run_until_leading(B);
    let x = cluster.commit(transfer(1, 2, 100));

    // B is rolled back and forgets that it has led a view. A, E and F know nothing of that view
    // either, and answer B's pre-vote first. So B campaigns for the same view a second time.
    cluster.roll_back(B, &b).roll_back(E, &e).heal().nominate(B);
    cluster
        .lose(Messages::of("pre-vote-ok").from([C, D]))
        .start([B, E])
        .run_until_leading(B);

    cluster.heal().assert_serves().assert_holds(x);
    assert_no_view_is_led_twice(&cluster);
}

#[test]
fn rule_6_three_promises_start_no_view() {
    let mut cluster = six();
    let before = cluster.disk_image(D);
    cluster
        .partition([A, B])
        .pause([A, B])
        .nominate(F)
        .lose(Messages::of("start-view-change").to([C]));
    cluster
        .lose(Messages::of("heartbeat").to([C]))
        .run_for(millis(400));
    assert!(
        cluster.status(D).view > cluster.status(C).view,
        "D has promised"
    );

    // D is rolled back, so it forgets its promise to F, and commits in the old view with A, B and
    // C. If F had started its view with only three promises, E's log would now outrank the log with
    // that commit.
    cluster
        .roll_back(D, &before)
        .repartition([E, F])
        .start([D])
        .resume([A, B])
        .run_until_caught_up(D);
    let x = cluster.commit_and_crash(A, transfer(1, 2, 100));
    cluster.heal().assert_serves().assert_holds(x);
}

#[test]
fn rule_7_delayed_promises_from_replicas_that_have_rolled_back_elect_nobody() {
    let mut cluster = six();
    let images = [C, D].map(|replica| (replica, cluster.disk_image(replica)));
    cluster
        .partition([A, B])
        .pause([A, B])
        .nominate(F)
        .hold(Messages::of("start-view-change").to([C, D]));
    cluster
        .run_until_held(Messages::of("start-view-change"))
        .settle()
        .pause([F]);

    // C promises, is rolled back, and rejoins A's view. Then D does the same.
    cluster
        .repartition([E, F])
        .hold(Messages::of("do-view-change"))
        .lose(Messages::of("refuse"))
        .resume([A, B]);
    for (replica, image) in &images {
        cluster.release(Messages::of("start-view-change").to([*replica]));
        cluster.run_until_held(Messages::of("do-view-change").from([*replica]));
        cluster
            .roll_back(*replica, image)
            .start([*replica])
            .run_until_caught_up(*replica);
    }
    let x = cluster.commit_and_crash(A, transfer(1, 2, 100));

    cluster
        .repartition([A, B])
        .release(Messages::of("do-view-change"))
        .resume([F]);
    cluster
        .assert_served_by([C, D, E, F])
        .heal()
        .assert_holds(x);
}

#[test]
fn rule_8_one_damaged_unacknowledged_entry_does_not_stall_all_six() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    let y = cluster.write_uncommitted(A, [], transfer(1, 2, 7));

    cluster
        .crash(ALL)
        .heal()
        .damage([A], y.position)
        .start(ALL)
        .assert_serves()
        .assert_holds(x);
    assert!(cluster.has_event(|event| matches!(event, Event::SetAside(replica) if replica.0 == A)));
    assert_eq!(cluster.assert_repairs().position_of(y.transfer.id), None);
}

#[test]
fn rule_8_a_report_is_set_aside_only_while_the_rest_are_a_trusted_set() {
    let mut cluster = six();
    let x = commit_on_four(&mut cluster);

    cluster.damage([B, C, D], x.position);
    cluster.start([B, C, D, E, F]).assert_refuses_writes();
    let names_it = |replica| {
        cluster
            .status(replica)
            .trouble
            .contains(&format!("position {}", x.position))
    };
    assert!(
        [B, C, D, E, F].into_iter().any(names_it),
        "{}",
        cluster.describe()
    );
    cluster.start([A]).assert_repairs().assert_holds(x);
}

#[test]
fn rule_8_a_later_view_outranks_a_longer_log() {
    let mut cluster = six();
    for _ in 0..3 {
        cluster.write_uncommitted(A, [], transfer(1, 2, 7));
    }
    cluster
        .crash([A])
        .heal()
        .nominate(B)
        .run_until_leading(B)
        .assert_converges()
        .settle();
    let x = cluster.settle().commit_and_crash(B, transfer(1, 2, 100));

    cluster
        .crash([C])
        .nominate(A)
        .start([A])
        .assert_serves()
        .assert_holds(x);
}

#[test]
fn rule_9_a_half_copied_log_does_not_outrank_a_whole_one() {
    let mut cluster = six();
    let x = cluster
        .lose(Messages::of("prepare").to([E, F]))
        .commit_and_crash(A, transfer(1, 2, 100));

    // Only E and F hear that B's view has started, and they cannot copy its log.
    cluster
        .nominate(B)
        .lose(Messages::of("heartbeat").to([C, D]))
        .lose(Messages::of("pulled"));
    cluster.run_until_leading(B).settle().crash([B]);
    cluster.heal().assert_serves().assert_holds(x);
}

/// Rule 9 says that a replica raises its log view (VSR's last normal view) only when it has the
/// view's whole starting log. Rule 17 would also protect the entry if the replica had copied none
/// of that log. So this test has the replica copy part of the log, which leaves only rule 9 to
/// protect the entry.
#[test]
fn rule_9_a_log_that_was_copied_in_part_does_not_outrank_a_whole_one() {
    let mut cluster = six();
    cluster
        .lose(Messages::of("prepare").to([E, F]))
        .lose(Messages::of("pulled"));
    let first = cluster.commit(transfer(1, 2, 1));
    let x = cluster
        .run_for(millis(200))
        .commit_and_crash(A, transfer(1, 2, 100));

    // Only E and F hear that B's view has started. C and D serve them only the blocks that C and D
    // know to be committed, and those do not include the payment x.
    cluster
        .nominate(B)
        .lose(Messages::of("heartbeat").to([C, D]))
        .run_until_leading(B);
    cluster
        .clear_rules_for("pulled")
        .lose(Messages::of("pulled").from([B]));
    cluster.run_until("E and F have the first payment", |cluster| {
        [E, F]
            .iter()
            .all(|&replica| cluster.status(replica).durable == first.position)
    });

    cluster
        .settle()
        .crash([B])
        .heal()
        .assert_serves()
        .assert_holds(x);
}

#[test]
fn rule_9_a_log_with_the_first_of_two_missing_batches_does_not_outrank_a_whole_one() {
    let mut cluster = six();
    cluster
        .lose(Messages::of("pulled"))
        .lose(Messages::of("prepare").to([F]))
        .submit(A, transfer(3, 4, 1));
    let first = cluster.run_for(millis(100)).status(E).commit;
    assert!(cluster.status(F).durable < first);
    let x = cluster
        .lose(Messages::of("prepare").to([E, F]))
        .commit_and_crash(A, transfer(1, 2, 100));

    // Only E and F hear that B's view has started. F can copy only from E, which lacks the second
    // batch.
    cluster
        .nominate(B)
        .lose(Messages::of("heartbeat").to([C, D]))
        .run_until_leading(B)
        .settle();
    cluster
        .allow(Messages::of("pulled").from([E]))
        .run_until("F has the first", |cluster| {
            cluster.status(F).durable >= first
        });
    cluster
        .settle()
        .crash([B])
        .heal()
        .assert_serves()
        .assert_holds(x);
}

#[test]
fn rule_9_hearing_the_start_of_a_view_again_erases_nothing() {
    let mut cluster = six();
    cluster
        .tap(Messages::of("heartbeat"))
        .run_until_held(Messages::of("heartbeat"))
        .heal();
    let x = commit_on_four(&mut cluster);

    cluster
        .start([C, D])
        .settle()
        .release(Messages::of("heartbeat"))
        .settle();
    cluster.start([E, F]).assert_serves().assert_holds(x);
}

#[test]
fn rule_9_a_delayed_heartbeat_from_a_running_primary_erases_nothing_after_a_restart() {
    let mut cluster = six();
    let heartbeats = Messages::of("heartbeat");
    cluster
        .tap(heartbeats.clone())
        .run_until_held(heartbeats.clone())
        .heal();
    let x = cluster
        .stop([E, F])
        .hide_commits_from(ALL)
        .write_uncommitted(A, ALL, transfer(1, 2, 100));

    // Four have acked x, but C and D have no record of that. They restart, and after the initial
    // handshake they hear only an old heartbeat that was held back.
    cluster
        .crash([B, C, D])
        .lose(Messages::all().from([A]))
        .allow(Messages::of("announce"));
    cluster.start([C, D]).settle().release(heartbeats).settle();
    cluster
        .crash([A])
        .heal()
        .start([E, F])
        .assert_serves()
        .assert_holds(x);
}

#[test]
fn rule_9_what_lies_beyond_the_starting_log_is_dropped() {
    let mut cluster = six();
    for _ in 0..3 {
        cluster.write_uncommitted(A, [], transfer(1, 2, 7));
    }
    cluster
        .crash([A])
        .heal()
        .nominate(B)
        .run_until_leading(B)
        .start([A])
        .run_until_caught_up(A);
    assert_eq!(cluster.status(A).durable, cluster.status(B).durable);

    // A must have dropped its three uncommitted entries when it installed B's view. If it had kept
    // them, its log would be the longest of that view, and would win the next view change without
    // the payment x.
    let x = cluster
        .lose(Messages::of("prepare").to([A]))
        .commit_and_crash(B, transfer(1, 2, 100));
    cluster.crash([C]).heal().assert_serves().assert_holds(x);
}

#[test]
fn rule_9_a_log_is_truncated_at_the_first_mismatch() {
    let mut cluster = six();
    let y = cluster.write_uncommitted(A, [], transfer(1, 2, 7));
    let x = cluster.crash([A]).heal().commit(transfer(1, 2, 100));
    assert_eq!(x.position, y.position);

    // Change the view again, so that the new view's starting log includes x. A's uncommitted entry
    // y is then not beyond the starting log, so A can tell that y must be removed only by comparing
    // hashes.
    cluster
        .reboot([B, C, D, E, F])
        .assert_converges()
        .start([A])
        .assert_repairs()
        .assert_holds(x);
    assert_eq!(cluster.status(A).role, Role::Backup);
    assert_eq!(cluster.run_for(seconds(1)).position_of(y.transfer.id), None);
}

#[test]
fn rule_9_nothing_is_overwritten_while_the_superblock_still_covers_it() {
    for restarts in [false, true] {
        let mut cluster = six();
        cluster.write_uncommitted(A, [], transfer(1, 2, 7));
        let x = cluster
            .repartition([A])
            .pause([A])
            .commit(transfer(1, 2, 100));
        cluster.stall([A], Lane::Superblock).heal().resume([A]);
        if restarts {
            cluster.reboot([A]);
        }

        // A must not have overwritten its old block before its superblock recorded the truncation.
        // Otherwise a crash now would leave a superblock whose head is on no disk.
        cluster.run_for(millis(200)).assert_verifies(A);
        cluster
            .unstall([A], Lane::Superblock)
            .assert_repairs()
            .assert_holds(x);
    }
}

#[test]
fn rule_9_a_backup_is_never_given_a_later_views_entries_for_its_own() {
    for source_restarts in [false, true] {
        let mut cluster = six();
        cluster
            .hold(Messages::of("pull").from([B]))
            .write_uncommitted(A, [], transfer(1, 2, 7));
        cluster
            .run_until_held(Messages::of("pull"))
            .repartition([A, B])
            .pause([A, B]);
        let x = cluster.commit(transfer(1, 2, 100));
        cluster
            .assert_converges()
            .run_for(millis(100))
            .partition([C]);
        if source_restarts {
            cluster.reboot([C]).settle();
        }

        // B still follows the deposed primary A. If a peer in the later view sent B the entry x, B
        // would ack it, and A would take that for an ack of its own entry at the same position.
        let pulls = cluster.take_held(Messages::of("pull")).into_iter();
        cluster.allow(Messages::of("pulled").from([C])).resume([B]);
        cluster
            .deliver(pulls.map(|pull| Packet {
                to: ReplicaId(C),
                ..pull
            }))
            .settle();
        assert!(cluster.status(B).durable < x.position);
    }
}

#[test]
fn rule_9_a_mismatch_is_truncated_even_while_it_is_still_being_written() {
    let mut cluster = six();
    cluster.stall([B], Lane::Log);
    for _ in 0..3 {
        cluster.write_uncommitted(A, [B], transfer(1, 2, 7));
    }
    let x = cluster
        .crash([A])
        .repartition([B])
        .pause([B])
        .commit(transfer(1, 2, 100));

    cluster
        .heal()
        .resume([B])
        .run_for(millis(100))
        .unstall([B], Lane::Log);
    cluster
        .assert_converges()
        .assert_verifies(B)
        .assert_holds(x);
    assert_eq!(
        cluster.world.find_entry(ReplicaId(B), x.position + 2),
        None,
        "what was cut was never written"
    );
}

#[test]
fn rule_5_there_is_no_report_until_the_promise_is_flushed_and_the_log_is_at_rest() {
    for lane in [Lane::Superblock, Lane::Log] {
        let mut cluster = six();
        cluster
            .stall([C], lane)
            .write_uncommitted(A, [C], transfer(1, 2, 7));
        cluster
            .crash([A])
            .heal()
            .nominate(B)
            .tap(Messages::of("do-view-change").from([C]))
            .run_until_leading(B);

        assert_eq!(cluster.held(&Messages::all()), 0);
    }
}

#[track_caller]
fn assert_no_view_is_led_twice(cluster: &Cluster) {
    let mut led = BTreeSet::new();
    for (_, event) in &cluster.world.replica_events {
        if let Event::Leading { view, .. } = event {
            assert!(led.insert(*view), "view {view} has been started twice");
        }
    }
}

#[test]
fn the_same_holds_if_every_commit_is_recorded() {
    mendlog_sim::with_commit_records(&[
        rule_2_two_wiped_holders_and_two_non_holders_do_not_lose_an_entry,
        rule_2_two_wiped_holders_that_have_joined_three_non_holders_do_not_lose_an_entry,
        rule_3_an_old_holder_two_non_holders_and_an_empty_promiser_are_not_trusted,
        rule_3_suspects_give_a_better_witness_time_to_speak,
        rule_3_two_caught_up_replicas_are_not_enough_to_cut_the_grace_short,
        rule_6_three_promises_start_no_view,
        rule_7_delayed_promises_from_replicas_that_have_rolled_back_elect_nobody,
        rule_8_a_report_is_set_aside_only_while_the_rest_are_a_trusted_set,
        rule_8_a_later_view_outranks_a_longer_log,
        rule_9_a_half_copied_log_does_not_outrank_a_whole_one,
        rule_9_a_log_that_was_copied_in_part_does_not_outrank_a_whole_one,
        rule_9_a_log_with_the_first_of_two_missing_batches_does_not_outrank_a_whole_one,
        rule_9_hearing_the_start_of_a_view_again_erases_nothing,
        rule_9_a_delayed_heartbeat_from_a_running_primary_erases_nothing_after_a_restart,
        rule_9_what_lies_beyond_the_starting_log_is_dropped,
    ]);
}
