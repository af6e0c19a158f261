//! Full disks: writes are refused for the right reason, while reads and repair continue.

use std::ops::Range;
use std::time::Duration;

use mendlog_archive::OutageCause;
use mendlog_base::{Level, ReplicaId};
use mendlog_ledger::{AccountId, Caller, Control, Operation};
use mendlog_offline::restore::{self, Sequential, Settings};
use mendlog_offline::restore::{LossKind, Plan, RestoreError};
use mendlog_replica::{Call, Event, Lane, Rejection, WaitKind};
use mendlog_sim::{
    Cluster, Corruption, Image, Messages, Paid, Setup, SimulatedDisk, account,
    check_write_to_full_disks, millis, seconds, transfer,
};
use mendlog_state::Query;
use mendlog_store::{BLOCK_SIZE, FileName, TableKind};

use crate::fixtures::*;
use crate::recovery::{dropped_before_any_plan, given_up};

fn make_room(cluster: &mut Cluster, whom: impl IntoIterator<Item = u8>) -> &mut Cluster {
    cluster.tamper(whom, |drive| drive.capacity = SimulatedDisk::UNLIMITED)
}

#[test]
fn a_primary_that_hears_too_few_disks_with_room_resigns_for_one_that_hears_enough() {
    let mut cluster = Cluster::of(6);
    let primary = cluster.primary();
    let others = cluster.all_but([primary]);
    cluster
        .leave_room([others[0]], 0)
        .cut(others[3..].to_vec(), [primary])
        .run_for(seconds(1));

    cluster.assert_served_by(others[1..].to_vec());
}

#[test]
fn when_every_disk_fills_writes_are_told_why_and_a_failover_is_no_slower() {
    let mut cluster = Cluster::of(6);
    let primary = cluster.primary();
    let nearly_full = cluster.world.setup.tuning.reserve_bytes - 1;
    cluster
        .leave_room(cluster.all(), nearly_full)
        .run_for(seconds(2));
    let primary = cluster.leader().unwrap_or(primary);
    let began = cluster.world.now();
    cluster.stop([primary]).primary();
    assert!(cluster.world.now() - began < cluster.world.setup.tuning.timeout * 2);

    let frontend = cluster.all_but([primary])[0];
    let token = cluster
        .lose(Messages::of("forward"))
        .lose(Messages::of("answer"))
        .submit(frontend, transfer(1, 2, 1));
    assert_eq!(cluster.response(token), Err(Rejection::DisksFull));
}

#[test]
fn a_burst_of_writes_does_not_use_up_the_reserve_between_two_looks_at_it() {
    let mut setup = Setup::of(6);
    setup.tuning.reserve_bytes = 1 << 20;
    let mut cluster = Cluster::led_by(A, setup);
    cluster.leave_room(ALL, 1 << 20);

    let refusal = std::iter::repeat_with(|| {
        let request = cluster.request_all([Operation::Transfer(transfer(1, 2, 1)); 500]);
        cluster.ask(A, Call::Write(request))
    })
    .find_map(Result::err);
    assert_eq!(refusal, Some(Rejection::DisksFull));
    assert!(
        ALL.iter()
            .all(|&replica| cluster.status(replica).free_bytes > 1 << 19)
    );
    assert!(!cluster.has_event(|event| matches!(event, Event::WriteFailed(_))));
}

#[test]
fn a_cluster_that_starts_with_full_disks_serves_reads_and_takes_writes_once_there_is_room() {
    for start in [six, six_tiny] {
        let mut cluster = start();
        let x = cluster.commit_blocks(20).commit(transfer(1, 2, 100));
        cluster
            .settle()
            .crash(ALL)
            .leave_room(ALL, 0)
            .start(ALL)
            .run_for(seconds(2));

        assert_eq!(cluster.position_of(x.transfer.id), Some(x.position));
        cluster.assert_refuses_writes();
        cluster
            .leave_room(ALL, 1 << 40)
            .assert_serves()
            .assert_repairs()
            .assert_holds(x);
    }
}

#[test]
fn a_full_disk_takes_the_little_that_it_needs_to_join_a_view_and_no_more() {
    let mut cluster = six();
    let x = cluster
        .leave_room([F], 1 << 20)
        .run_for(millis(500))
        .commit(transfer(1, 2, 100));
    assert!(cluster.run_for(millis(100)).status(F).durable < x.position);

    cluster
        .nominate(B)
        .stop([A])
        .run_until_leading(B)
        .settle()
        .commit_blocks(2)
        .run_for(millis(100));
    assert_eq!(cluster.status(F).durable, x.position);
}

#[test]
fn full_disks_refuse_writes_while_reads_and_repair_go_on_and_resume_when_there_is_room() {
    let (mut cluster, x) = six_with_history();
    let request = cluster
        .leave_room([A, B, C], 1 << 20)
        .run_for(seconds(1))
        .request(transfer(1, 2, 7));

    assert_eq!(
        cluster.ask(D, Call::Write(request.clone())),
        Err(Rejection::DisksFull)
    );
    assert!(cluster.status(D).trouble.contains("full"));
    cluster.damage([B], x.position).assert_holds(x);
    assert_eq!(cluster.status(B).counters.repaired_blocks, 1);

    make_room(&mut cluster, [C]).write(&request);
    make_room(&mut cluster, [A, B])
        .assert_repairs()
        .assert_holds(x);
}

#[test]
fn a_primary_that_is_first_to_hear_of_full_disks_stays_to_confirm_reads() {
    for (full, pause) in [[A, B, C], [D, E, F]]
        .into_iter()
        .flat_map(|full| (0..8).map(move |it| (full, it)))
    {
        // Restart the replicas one by one, so that they measure their free space at different
        // moments. The primary must not resign when it hears of the full disks, because no new view
        // would have room for the uncommitted batch.
        let mut cluster = six();
        for replica in full {
            cluster
                .reboot([replica].into_iter().filter(|&it| it != A))
                .run_for(millis(330));
        }
        let write = cluster
            .run_for(millis(25) * pause)
            .leave_room(full, 0)
            .submit(A, transfer(1, 2, 1));

        assert_eq!(cluster.response(write), Err(Rejection::DisksFull));
        assert_eq!(cluster.balance(2), 0);
    }
}

#[test]
fn one_full_replica_does_not_stop_the_other_five_even_if_it_leads() {
    for full in [A, F] {
        let (mut cluster, _) = six_with_history();
        let x = cluster
            .leave_room([full], 0)
            .commit_blocks(20)
            .run_for(seconds(1))
            .commit(transfer(1, 2, 100));
        assert!(cluster.status(full).trouble.contains("full") && cluster.primary() != full);

        make_room(&mut cluster, [full])
            .assert_repairs()
            .assert_holds(x);
    }
}

#[test]
fn a_random_run_tries_again_if_the_disks_fill_only_during_its_write() {
    let mut setup = Setup::of(6);
    setup.tuning.reserve_bytes = 1 << 20;
    let mut cluster = Cluster::led_by(A, setup);
    // The first note of the time must not be what fills them.
    cluster
        .run_for(seconds(1))
        .settle()
        .leave_room(ALL, 1 << 20);

    // The disks have room when this write is admitted, and are full when it is answered.
    let payment = Operation::Transfer(transfer(1, 2, 1));
    assert!(!check_write_to_full_disks(&mut cluster, &[payment; 4000]));
    assert!(check_write_to_full_disks(&mut cluster, &[payment]));
    cluster.assert_refuses_writes();
}

#[test]
#[should_panic(expected = "the disks are full, and a write got Ok")]
fn a_random_run_fails_if_disks_that_stayed_full_take_a_write() {
    let mut cluster = six();
    // The running replicas keep the smaller reserve, which stands for a bug that ignores it.
    cluster.world.setup.tuning.reserve_bytes *= 2;
    let reserve = cluster.world.setup.tuning.reserve_bytes;
    cluster.leave_room(ALL, reserve * 7 / 8);
    check_write_to_full_disks(&mut cluster, &[Operation::Transfer(transfer(1, 2, 1))]);
}

#[test]
fn a_restart_on_full_disks_replays_all_the_segments_since_the_checkpoint() {
    let mut setup = Setup::of(3);
    setup.geometry.segment_blocks = 32;
    // The fourth segment brings a checkpoint.
    restart_on_full_disks_after(3, Cluster::led_by(A, setup));
}

fn restart_on_full_disks_after(segments: u32, mut cluster: Cluster) {
    cluster.forbid_last_resorts();
    // So many accounts make a snapshot large, and checkpoints several segments apart.
    for first in (100..200_000).step_by(10_000) {
        cluster.commit_all((first..first + 10_000).map(|id| Operation::Account(account(id))));
    }
    let segments_since_checkpoint = |cluster: &Cluster| {
        let end = |kind| match newest(cluster, A, kind) {
            FileName::Table(name) => name.end,
            file => panic!("{file} is not a table"),
        };
        end(TableKind::SegmentIndex) - end(TableKind::Manifest)
    };
    for _ in 0..50 {
        cluster.commit_all(vec![Operation::Transfer(transfer(3, 4, 1)); 4350]);
        if segments_since_checkpoint(cluster.run_for(seconds(2))) >= segments {
            break;
        }
    }
    let x = cluster.commit(transfer(1, 2, 100));
    assert!(segments_since_checkpoint(cluster.run_for(seconds(1))) >= segments);

    let reserve = cluster.world.setup.tuning.reserve_bytes;
    let all = [A, B, C];
    cluster.stop(all).leave_room(all, reserve / 4).start(all);
    assert_eq!(cluster.run_for(seconds(10)).status(A).applied, x.position);
    assert_eq!(cluster.balance(2), 100);
}

/// Asserts that some replica answers a read.
#[track_caller]
fn assert_reads_go_on(cluster: &mut Cluster, among: &[u8]) {
    let read = Call::Read(Caller::Operator, Query::Accounts(vec![AccountId(2)]));
    let is_answered = among
        .iter()
        .any(|&it| cluster.ask(it, read.clone()).is_ok());
    assert!(is_answered, "no replica answers a read");
}

#[test]
fn reads_go_on_when_three_disks_fill_completely_and_the_primary_restarts() {
    let mut cluster = six();
    cluster.forbid_last_resorts();
    cluster.settle().leave_room([D, E, F], 0);
    let write = cluster.submit(A, transfer(1, 2, 1));
    assert_eq!(cluster.response(write), Err(Rejection::DisksFull));

    cluster.reboot([A]).run_for(seconds(10));
    assert_reads_go_on(&mut cluster, &ALL);
}

#[test]
fn reads_go_on_when_two_full_disks_have_fallen_behind_and_the_primary_dies() {
    let mut setup = Setup::of(6);
    setup.tuning.window_blocks = 64;
    let reserve = setup.tuning.reserve_bytes;
    let mut cluster = Cluster::led_by(A, setup);
    cluster.forbid_last_resorts();
    cluster.leave_room([E, F], reserve / 4).run_for(seconds(2));
    cluster.commit_blocks(100).stop([A]).run_for(seconds(10));

    assert_reads_go_on(&mut cluster, &[B, C, D, E, F]);
}

/// Leaves E and F full and far behind. A payment of 100 then reaches only B, C and D before A dies.
/// Also returns B's disk from before that payment.
fn lose_the_primary_beside_two_full_disks(mut cluster: Cluster) -> (Cluster, Image) {
    cluster.leave_room([E, F], 0).run_for(seconds(2));
    for _ in 0..100 {
        cluster.commit(transfer(3, 4, 1));
    }
    let old = cluster.settle().disk_image(B);
    cluster.stall([A], Lane::Log).submit(A, transfer(1, 2, 100));
    cluster
        .run_for(millis(20))
        .crash([A])
        .unstall([A], Lane::Log)
        .run_for(seconds(5));
    (cluster, old)
}

#[test]
fn a_restarted_replica_vouches_again_only_after_it_has_flushed_a_superblock() {
    let cluster = Cluster::led_by(A, with_a_small_window());
    let (mut cluster, _) = lose_the_primary_beside_two_full_disks(cluster);
    cluster.crash([F]);
    for _ in 0..8 {
        cluster.arm_fault(
            [F],
            mendlog_sim::Fault::FailedWrite,
            mendlog_sim::Files::Superblock,
        );
    }

    // The replica itself checks that it does not count until one of those writes has succeeded.
    cluster.start([F]).run_for(seconds(20));

    assert!(cluster.is_caught_up(F));
    assert_reads_go_on(&mut cluster, &[B, C, D]);
}

/// Bug W267. The superblock then has two commit points: its own log's, and the vouched log's.
#[test]
fn a_full_disk_that_has_vouched_restarts_with_the_part_of_the_commit_that_it_holds() {
    let mut cluster = six();
    let before = cluster.run_for(seconds(1)).status(F).commit;
    cluster.lose(Messages::of("prepare-ok"));
    cluster.submit(A, transfer(1, 2, 100));
    let held = cluster.run_for(millis(10)).status(F).durable;
    submit_a_large_batch(cluster.leave_room([F], 0));
    assert!(before < held && cluster.status(F).durable == held);

    // The next view's log is acked and recorded, but no replica learns that it has committed.
    cluster.crash([A]).heal().nominate(B);
    cluster.lose(Messages::of("commit-recorded"));
    cluster.run_until_leading(B).run_for(millis(300));
    assert_eq!(cluster.world.truth.commit_position(), before);

    cluster.crash([F]).partition([F]).start([F]);
    assert_eq!(cluster.status(F).commit, held);
    make_room(cluster.heal(), [F]).start([A]).assert_converges();
    assert_eq!(cluster.assert_guarantees_hold().balance(2), 1100);
}

fn with_a_small_window() -> Setup {
    let mut setup = Setup::of(6);
    setup.tuning.window_blocks = 64;
    setup
}

/// The balance of account 2, if the replica answers a read.
fn balance_at(cluster: &mut Cluster, replica: u8) -> Option<i64> {
    let read = Call::Read(Caller::Operator, Query::Accounts(vec![AccountId(2)]));
    cluster.ask(replica, read).ok()?;
    Some(cluster.balance(2))
}

#[test]
fn what_was_read_on_the_word_of_full_disks_survives_an_old_disk() {
    let mut cluster = Cluster::led_by(A, with_a_small_window());
    cluster.forbid_last_resorts();
    let (mut cluster, old) = lose_the_primary_beside_two_full_disks(cluster);
    assert_eq!(balance_at(&mut cluster, B), Some(100));

    // Of these four, only the overflow areas have the payment.
    cluster.crash([B, C, D, E, F]).roll_back(B, &old);
    cluster.start([A, B, E, F]).run_for(seconds(5));
    assert_eq!(balance_at(&mut cluster, A), Some(100));

    make_room(&mut cluster, ALL).start([C, D]);
    cluster.assert_serves().assert_repairs();
    cluster.assert_guarantees_hold();
}

#[test]
fn a_view_waits_for_a_log_that_was_vouched_for_if_the_overflow_areas_are_lost_too() {
    let cluster = Cluster::led_by(A, with_a_small_window());
    let (mut cluster, old) = lose_the_primary_beside_two_full_disks(cluster);
    cluster.crash([B, C, D, E, F]).roll_back(B, &old);
    cluster.tamper([E, F], |drive| drive.medium.overflow.clear());
    let plan = cluster.plan_recovery([A, B, E, F]).unwrap();
    assert_eq!(plan.report().old_disks_tolerated(), None);

    cluster.start([A, B, E, F]).run_for(seconds(5));
    assert_eq!(balance_at(&mut cluster, A), None);
    cluster.start([C]).run_for(seconds(20));
    assert_eq!(
        balance_at(&mut cluster, A),
        Some(100),
        "{}",
        cluster.describe()
    );
}

#[test]
fn a_recovery_beside_disks_that_have_vouched_survives_a_power_cut_at_any_step() {
    for calls in (0..).step_by(1) {
        let cluster = Cluster::led_by(A, with_a_small_window());
        let (mut cluster, _) = lose_the_primary_beside_two_full_disks(cluster);
        make_room(cluster.crash(ALL), ALL).wipe([A, C, D]);
        let plan = cluster.plan_recovery(ALL).unwrap();
        assert_eq!(plan.report().old_disks_tolerated(), None);
        let mut is_finished = true;
        for it in [B, E] {
            cluster.crash_after([it], calls);
            is_finished &= cluster.apply_recovery(&plan, it).is_ok();
        }

        cluster.crash(ALL).recover(ALL);
        assert_eq!(cluster.start(ALL).balance(2), 100, "{calls} calls");
        cluster.assert_serves().assert_converges();
        if is_finished {
            break;
        }
    }
}

#[test]
fn reads_go_on_beside_two_full_disks_if_the_primary_dies_as_it_acknowledges_the_raise() {
    for restarted in [&[][..], &ALL[1..]] {
        let mut cluster = before_the_raise(with_a_small_window());
        cluster.leave_room([E, F], 0).run_for(seconds(2));
        let raise = Operation::Control(Control::RaiseLevel(Level::NEWEST));
        let request = cluster.commit_blocks(100).request_all([raise]);
        cluster.ask(A, Call::Write(request)).unwrap();

        cluster.crash([A]).reboot(restarted.iter().copied());
        assert_reads_go_on(cluster.run_for(seconds(10)), &[B, C, D]);
        make_room(&mut cluster, ALL).start([A]);
        cluster.assert_serves().assert_repairs();
        cluster.assert_guarantees_hold();
    }
}

#[test]
fn a_raise_enters_an_overflow_area_only_after_the_superblock_requires_its_level() {
    let mut cluster = before_the_raise(with_a_small_window());
    cluster.leave_room([E, F], 0).run_for(seconds(2));
    let raise = Operation::Control(Control::RaiseLevel(Level::NEWEST));
    let request = cluster.commit_blocks(100).settle().request_all([raise]);
    cluster.stall([A], Lane::Log).call(A, Call::Write(request));
    cluster.run_for(millis(20)).crash([A]);

    // E joins the next view before it sees the raise, and then cannot write its superblock.
    cluster.stop([F]).lose(Messages::of("blocks").to([E]));
    cluster.lose(Messages::of("pulled").to([E]));
    cluster.run_for(millis(1500)).stall([E], Lane::Superblock);
    cluster.heal().run_for(seconds(2));
    assert!(cluster.disk_image(E).medium.overflow.is_empty());

    cluster.unstall([E], Lane::Superblock).run_for(seconds(5));
    assert!(!cluster.disk_image(E).medium.overflow.is_empty());
    assert_reads_go_on(&mut cluster, &[B, C, D]);
}

#[test]
fn reads_go_on_when_two_disks_fill_during_a_state_transfer_and_restart() {
    let mut cluster = six_tiny();
    cluster.settle().stop([E, F]).commit_blocks(40);
    cluster.lose(Messages::of("blocks").to([E, F]));
    cluster.lose(Messages::of("pulled").to([E, F]));
    for it in [E, F] {
        cluster
            .start([it])
            .run_until_event(it, "takes a checkpoint", |event| {
                matches!(event, Event::StateTransferStarted(_))
            });
    }
    cluster.run_for(millis(100)).leave_room([E, F], 0).heal();
    cluster.reboot([E, F]).run_for(seconds(1));

    cluster.stop([A]).run_for(seconds(10));
    assert_reads_go_on(&mut cluster, &[B, C, D]);
    make_room(&mut cluster, ALL).start([A]);
    cluster.assert_serves().assert_repairs();
    cluster.assert_guarantees_hold();
}

#[test]
fn a_replica_that_fills_during_a_state_transfer_refuses_reads_at_once_until_it_has_room() {
    let mut cluster = six_tiny();
    cluster.settle().stop([E]).commit_blocks(40);
    cluster.lose(Messages::of("blocks").to([E]));
    cluster.lose(Messages::of("pulled").to([E]));
    let has_begun = |event: &Event| matches!(event, Event::StateTransferStarted(_));
    (cluster.start([E])).run_until_event(E, "takes a checkpoint", has_begun);
    cluster.run_for(millis(100)).leave_room([E], 0).heal();

    let began = cluster.run_for(seconds(2)).world.now();
    assert_eq!(balance_at(&mut cluster, E), None);
    let waited = cluster.world.now() - began;
    assert!(waited < millis(100), "a read waited for {waited:?}");
    make_room(&mut cluster, [E]).run_for(seconds(5));
    assert!(balance_at(&mut cluster, E).is_some());
}

#[test]
fn reads_go_on_however_many_disks_have_no_room_for_a_write_and_whoever_restarts() {
    for full in [&ALL[1..], &ALL[2..], &ALL[..3], &ALL[..5], &ALL[..]] {
        for (restarted, stopped) in [(&ALL[..], &[][..]), (&[], &[A]), (&[C, D], &[A, B])] {
            let mut cluster = six();
            cluster.forbid_last_resorts();
            cluster.settle().leave_room(full.iter().copied(), 0);
            cluster.submit(A, transfer(1, 2, 1));
            cluster.run_for(millis(20)).crash(stopped.iter().copied());
            cluster.reboot(restarted.iter().copied());

            let up = cluster.run_for(seconds(5)).all_but(stopped.iter().copied());
            assert_reads_go_on(&mut cluster, &up);
            make_room(&mut cluster, ALL).start(stopped.iter().copied());
            cluster.assert_serves().assert_repairs();
            cluster.assert_guarantees_hold();
        }
    }
}

#[test]
fn a_restarted_replica_is_not_taken_for_a_fork_because_three_full_peers_have_shorter_logs() {
    let mut cluster = Cluster::led_by(A, with_a_small_window());
    cluster.leave_room([E, F], 0).run_for(seconds(2));
    cluster.commit_blocks(100).settle().leave_room([D], 0);
    cluster.submit(A, transfer(1, 2, 100));
    cluster.run_for(millis(20)).reboot([A]).run_for(seconds(5));

    cluster.reboot([B]).run_for(seconds(5));
    assert_eq!(cluster.status(B).stopped, None);
    assert_reads_go_on(&mut cluster, &[B]);
}

#[test]
fn reads_go_on_when_two_full_disks_are_far_behind_but_not_behind_a_checkpoint() {
    let mut setup = Setup::of(6);
    setup.tuning.window_blocks = 8;
    let mut cluster = Cluster::led_by(A, setup);
    cluster.leave_room([E, F], 0).run_for(seconds(2));
    cluster.commit_blocks(20).stop([A]).run_for(seconds(5));

    assert_eq!(cluster.status(B).checkpoint.0, 0);
    assert_reads_go_on(&mut cluster, &[B, C, D]);
}

#[test]
fn a_full_replica_that_has_fallen_behind_refuses_a_read_at_once() {
    for (blocks, restarted) in [(3, None), (3, Some(E)), (100, None), (100, Some(A))] {
        let mut cluster = Cluster::led_by(A, with_a_small_window());
        let reserve = cluster.world.setup.tuning.reserve_bytes;
        cluster.leave_room([E, F], reserve / 4).run_for(seconds(2));
        assert_eq!(balance_at(&mut cluster, E), Some(0));
        cluster.commit_blocks(blocks).settle().reboot(restarted);

        let began = cluster.run_for(seconds(5)).world.now();
        assert_eq!(balance_at(&mut cluster, E), None);
        let waited = cluster.world.now() - began;
        assert!(waited < millis(100), "a read waited for {waited:?}");

        make_room(&mut cluster, [E]).run_for(seconds(2));
        assert!(balance_at(&mut cluster, E).is_some());
    }
}

/// Submits payments of 1,000 in all, which take several blocks.
fn submit_a_large_batch(cluster: &mut Cluster) -> &mut Cluster {
    let request = cluster.request_all((0..1000).map(|_| Operation::Transfer(transfer(1, 2, 1))));
    cluster.call(A, Call::Write(request));
    cluster.run_for(millis(20))
}

/// Commits a batch on A's log and C's overflow area, cuts the power, and makes A's disk old.
fn leave_a_batch_only_in_an_overflow_area() -> Cluster {
    let mut cluster = Cluster::led_by(A, Setup::of(3));
    let old = cluster.settle().disk_image(A);
    submit_a_large_batch(cluster.stop([B]).leave_room([C], 0));
    cluster.partition([A]).run_for(seconds(2)).heal();
    assert_eq!(cluster.balance(2), 1000);
    cluster.crash([A, C]).roll_back(A, &old);
    cluster
}

#[test]
fn a_candidate_fetches_from_its_own_overflow_area() {
    let mut cluster = leave_a_batch_only_in_an_overflow_area();

    make_room(&mut cluster, [C]).nominate(C).start([A, B, C]);
    assert_eq!(cluster.run_until_leading(C).heal().balance(2), 1000);
    cluster.assert_serves().assert_repairs();
    cluster.assert_guarantees_hold();
}

#[test]
fn an_empty_replica_of_three_reports_what_is_in_its_overflow_area() {
    for candidate in [B, C] {
        let mut cluster = leave_a_batch_only_in_an_overflow_area();
        make_room(&mut cluster, [C]).lose_superblocks([C]);

        cluster.nominate(candidate).start([A, B, C]).accept_log();
        assert_eq!(cluster.run_for(seconds(5)).heal().balance(2), 1000);
    }
}

/// Flips one bit in each block of these replicas' overflow areas.
fn damage_overflow(cluster: &mut Cluster, whom: &[u8], offset: usize) {
    cluster.tamper(whom.to_vec(), |drive| {
        assert!(!drive.medium.overflow.is_empty());
        for bytes in drive.medium.overflow.values_mut() {
            let mut damaged = bytes.to_vec();
            damaged[offset] ^= 1;
            *bytes = damaged.into();
        }
    });
}

#[test]
fn payments_are_spliced_from_a_damaged_block_of_an_overflow_area() {
    for candidate in [A, B, C] {
        let mut cluster = Cluster::led_by(A, Setup::of(3));
        cluster.settle().leave_room([C], 0).commit_blocks(5);
        let payments = [60, 40].map(|it| Operation::Transfer(transfer(1, 2, it)));
        let request = cluster.request_all(payments);
        cluster.stop([B]).call(A, Call::Write(request.clone()));
        cluster.run_for(millis(20)).partition([A]);
        cluster.run_for(seconds(2)).heal().run_for(seconds(2));
        let first = cluster.write(&request).first;

        // A's log loses the first payment, and C's overflow area the second.
        cluster.crash([A, C]).damage([A], first);
        let (_, second) = cluster.world.find_entry(ReplicaId(A), first + 1).unwrap();
        damage_overflow(&mut cluster, &[C], second.end - 1);
        make_room(&mut cluster, [C]).nominate(candidate);
        cluster.start([A, B, C]).run_for(seconds(5)).heal();
        assert_eq!(cluster.balance(2), 100);
        cluster.assert_repairs().assert_guarantees_hold();
    }
}

/// Commits a payment of 100, and destroys every copy but those in the overflow areas of E and F.
fn leave_a_payment_only_in_two_overflow_areas() -> Cluster {
    let cluster = Cluster::led_by(A, with_a_small_window());
    let (mut cluster, _) = lose_the_primary_beside_two_full_disks(cluster);
    assert_eq!(balance_at(&mut cluster, B), Some(100));
    make_room(cluster.crash(ALL), ALL).wipe([B, C, D]);
    cluster
}

#[test]
fn a_recovery_keeps_what_is_only_in_an_overflow_area() {
    for has_superblock in [true, false] {
        let mut cluster = leave_a_payment_only_in_two_overflow_areas();
        cluster.wipe([F]);
        if !has_superblock {
            cluster.lose_superblocks([E]);
        }
        let committed = cluster.world.truth.commit_position();

        assert_eq!(cluster.recover(ALL).kept.position, committed);
        cluster.tamper([E], |drive| drive.medium.overflow.clear());
        assert_eq!(cluster.start(ALL).balance(2), 100);
        cluster.assert_converges().assert_repairs();
    }
}

#[test]
fn a_recovery_from_an_overflow_area_survives_a_power_cut_at_any_step() {
    for calls in 0.. {
        let mut cluster = leave_a_batch_only_in_an_overflow_area();
        make_room(&mut cluster, [C]).wipe([A, B]);
        let plan = cluster.plan_recovery([A, B, C]).unwrap();
        cluster.apply_recovery(&plan, A).unwrap();
        let applied = cluster.crash_after([C], calls).apply_recovery(&plan, C);

        cluster.crash([A, B, C]).recover([A, B, C]);
        assert_eq!(cluster.start([A, B, C]).balance(2), 1000, "{calls} calls");
        if applied.is_ok() {
            break;
        }
    }
}

#[test]
fn a_salvage_keeps_what_is_only_in_an_overflow_area() {
    let mut cluster = leave_a_payment_only_in_two_overflow_areas();
    let salvaged = [A, E].map(|replica| cluster.disk_image(replica));

    let plan = cluster.wipe(ALL).restore(&Settings::default(), &salvaged);
    assert_eq!(cluster.start(ALL).open(&plan).balance(2), 100);
}

#[test]
fn a_salvage_rebuilds_a_damaged_block_of_an_overflow_area() {
    let mut cluster = leave_a_payment_only_in_two_overflow_areas();
    damage_overflow(&mut cluster, &[E], BLOCK_SIZE - 1);
    let salvaged = [A, E].map(|replica| cluster.disk_image(replica));

    let plan = cluster.wipe(ALL).restore(&Settings::default(), &salvaged);
    assert_eq!(cluster.start(ALL).open(&plan).balance(2), 100);
}

#[test]
fn a_recovery_rebuilds_a_damaged_block_of_an_overflow_area() {
    let mut cluster = leave_a_payment_only_in_two_overflow_areas();
    damage_overflow(&mut cluster, &[E, F], BLOCK_SIZE - 1);

    cluster.recover(ALL);
    assert_eq!(cluster.start(ALL).balance(2), 100);
}

#[test]
fn the_offline_tools_splice_payments_from_two_damaged_overflow_areas() {
    for is_salvage in [false, true] {
        let mut cluster = Cluster::led_by(A, with_a_small_window());
        cluster.leave_room([E, F], 0).run_for(seconds(2));
        cluster.commit_blocks(100).settle().stall([A], Lane::Log);
        let payments = [60, 40].map(|it| Operation::Transfer(transfer(1, 2, it)));
        let request = cluster.request_all(payments);
        cluster.call(A, Call::Write(request.clone()));
        cluster.run_for(millis(20)).crash([A]);
        let first = cluster.unstall([A], Lane::Log).write(&request).first;

        // Each area loses one of the payments, and the logs that had them are wiped.
        make_room(cluster.crash(ALL), ALL);
        for (replica, position) in [(E, first), (F, first + 1)] {
            let (_, span) = cluster.world.find_entry(ReplicaId(B), position).unwrap();
            damage_overflow(&mut cluster, &[replica], span.end - 1);
        }
        cluster.wipe([B, C, D]);
        if is_salvage {
            let salvaged = [A, E, F].map(|replica| cluster.disk_image(replica));
            let plan = cluster.wipe(ALL).restore(&Settings::default(), &salvaged);
            cluster.start(ALL).open(&plan);
        } else {
            cluster.recover(ALL);
            cluster.start(ALL);
        }
        assert_eq!(cluster.balance(2), 100);
        cluster.assert_repairs();
    }
}

/// Returns a cluster, and the disks of a copy in which E has vouched for a batch.
fn vouch_in_a_copy() -> (Cluster, [Image; 6]) {
    let start = || {
        let mut setup = Setup::of(6);
        setup.tuning.window_blocks = 4;
        let mut cluster = Cluster::led_by(A, setup);
        cluster.settle().run_for(seconds(1));
        cluster
    };
    // The batch is longer than the window, so E copies none of it to its log.
    let mut copy = start();
    submit_a_large_batch(copy.stop([D, E, F])).crash(ALL);
    copy.readdress(ALL, 100).leave_room([E], 0);
    assert_eq!(copy.start([A, B, C, E]).balance(2), 1000);
    copy.crash(ALL);
    (start(), ALL.map(|replica| copy.disk_image(replica)))
}

#[test]
fn a_disk_that_vouched_in_a_copy_of_the_cluster_does_not_win_a_cold_start() {
    let (mut cluster, disks) = vouch_in_a_copy();
    cluster.crash(ALL).mount_foreign([E], &disks);
    assert_eq!(cluster.start(ALL).run_for(seconds(10)).leader(), None);
    assert_eq!(cluster.stop([E]).accept_log().balance(2), 0);
}

/// Commits a batch on A's log and C's overflow area, cuts the power, and makes A's disk old. C's
/// log has an abandoned payment where the batch begins.
fn leave_a_batch_behind_an_abandoned_payment() -> Cluster {
    let mut setup = Setup::of(3);
    setup.tuning.window_blocks = 4;
    let mut cluster = Cluster::led_by(C, setup);
    cluster.settle().run_for(seconds(1)).partition([C]);
    cluster.submit(C, transfer(1, 2, 7));
    cluster.run_for(millis(20)).nominate(A).run_until_leading(A);
    let old = cluster.run_for(seconds(1)).disk_image(A);
    submit_a_large_batch(cluster.stop([B]).leave_room([C], 0));
    cluster.run_for(seconds(2)).heal().nominate(A);
    assert_eq!(cluster.balance(2), 1000);
    assert!(!cluster.disk_image(C).medium.overflow.is_empty());
    make_room(cluster.crash([A, C]).heal(), [C]).roll_back(A, &old);
    cluster
}

/// A byte of each of these fields of a block's header: its hash, its parent, its ledger, and the
/// low and high ends of its index.
const HEADER_FIELDS: [usize; 5] = [0, 16, 32, 56, 58];

#[test]
fn a_flipped_bit_in_a_header_does_not_hide_an_overflow_area_from_a_view_change() {
    for offset in HEADER_FIELDS {
        let mut cluster = leave_a_batch_only_in_an_overflow_area();
        damage_overflow(&mut cluster, &[C], offset);
        make_room(&mut cluster, [C]).lose_superblocks([C]);

        assert_eq!(cluster.start([A, B, C]).accept_log().balance(2), 1000);
    }
}

#[test]
fn a_flipped_bit_in_a_header_does_not_hide_an_overflow_area_from_the_offline_tools() {
    for offset in HEADER_FIELDS {
        let mut cluster = leave_a_batch_behind_an_abandoned_payment();
        damage_overflow(&mut cluster, &[C], offset);
        cluster.wipe([A, B]).recover([A, B, C]);
        assert_eq!(cluster.start([A, B, C]).balance(2), 1000);

        let mut cluster = leave_a_batch_behind_an_abandoned_payment();
        damage_overflow(&mut cluster, &[C], offset);
        let salvaged = [cluster.disk_image(C)];
        let plan = (cluster.wipe([A, B, C])).restore(&Settings::default(), &salvaged);
        assert_eq!(cluster.start([A, B, C]).open(&plan).balance(2), 1000);
    }
}

/// A byte of a block's index. A flipped bit there adds 2^40.
const FAR_INDEX: usize = 61;

#[test]
fn a_recovery_copies_an_overflowed_block_with_a_huge_index_into_a_small_file() {
    // The second flipped bit is in the hash, or in the only copy of the first entry.
    for (offset, balance) in [(0, 1000), (80, 0)] {
        let mut cluster = leave_a_batch_only_in_an_overflow_area();
        damage_overflow(make_room(&mut cluster, [C]), &[C], FAR_INDEX);
        damage_overflow(&mut cluster, &[C], offset);

        let report = cluster.wipe([A, B]).recover([A, B, C]);
        let backup = FileName::Recovery(report.founding.incarnation);
        let medium = cluster.disk_image(C).medium;
        let places = medium.written(backup);
        assert!(places.iter().all(|&at| at < 100), "{places:?}");
        for block in medium.overflow.values() {
            let is_copy = |&at: &u64| medium.read(backup, at, 1).unwrap() == block;
            assert!(places.iter().any(is_copy));
        }
        assert_eq!(cluster.start([A, B, C]).balance(2), balance);
    }
}

#[test]
fn the_offline_tools_keep_a_block_that_was_misdirected_within_an_overflow_area() {
    let start = || {
        let mut cluster = leave_a_batch_behind_an_abandoned_payment();
        cluster.tamper([C], |drive| {
            let (at, block) = drive.medium.overflow.pop_last().unwrap();
            drive.medium.overflow.insert(at + 100, block);
        });
        cluster
    };
    let mut cluster = start();
    cluster.wipe([A, B]).recover([A, B, C]);
    assert_eq!(cluster.start([A, B, C]).balance(2), 1000);

    let mut cluster = start();
    let salvaged = [cluster.disk_image(C)];
    let plan = (cluster.wipe([A, B, C])).restore(&Settings::default(), &salvaged);
    assert_eq!(cluster.start([A, B, C]).open(&plan).balance(2), 1000);
}

#[test]
fn damaged_padding_and_any_flipped_byte_of_a_header_do_not_hide_an_overflow_area() {
    for offset in 0..64 {
        let mut cluster = leave_a_batch_only_in_an_overflow_area();
        cluster.tamper([C], |drive| {
            let last = drive.medium.overflow.values_mut().last().unwrap();
            let mut damaged = last.to_vec();
            damaged[offset] ^= 1;
            damaged[BLOCK_SIZE - 1] ^= 1;
            *last = damaged.into();
        });
        make_room(&mut cluster, [C]).lose_superblocks([C]);

        assert_eq!(
            cluster.start([A, B, C]).accept_log().balance(2),
            1000,
            "byte {offset}"
        );
    }
}

/// Commits one payment of 1,000 on A's log and the overflow area of C, whose log is far behind.
/// Then the power fails, A's disk is made old, and C loses its superblock.
fn leave_a_payment_far_ahead_of_a_log_without_a_superblock() -> Cluster {
    let mut setup = Setup::of(3);
    setup.tuning.window_blocks = 4;
    let mut cluster = Cluster::led_by(A, setup);
    cluster.settle().leave_room([C], 0).commit_blocks(20);
    let old = cluster.settle().disk_image(A);
    cluster.stop([B]).submit(A, transfer(1, 2, 1000));
    cluster.run_for(millis(20)).partition([A]);
    assert_eq!(cluster.run_for(seconds(2)).heal().balance(2), 1000);
    cluster.crash([A, C]).roll_back(A, &old);
    make_room(&mut cluster, [C]).lose_superblocks([C]);
    cluster
}

/// Like that, with a batch of many blocks that follows C's log.
fn leave_a_batch_in_an_overflow_area_without_a_superblock() -> Cluster {
    let mut cluster = leave_a_batch_only_in_an_overflow_area();
    make_room(&mut cluster, [C]).lose_superblocks([C]);
    cluster
}

/// Inverts a byte of the last block in C's overflow area.
fn invert_a_byte(mut cluster: Cluster, offset: usize) -> Cluster {
    cluster.tamper([C], |drive| {
        let last = drive.medium.overflow.values_mut().last().unwrap();
        let mut damaged = last.to_vec();
        damaged[offset] ^= 0xff;
        *last = damaged.into();
    });
    cluster
}

#[test]
fn a_damaged_parent_ledger_or_index_does_not_hide_the_last_block_of_an_overflow_area() {
    for make in [
        leave_a_payment_far_ahead_of_a_log_without_a_superblock,
        leave_a_batch_in_an_overflow_area_without_a_superblock,
    ] {
        for offset in [16, 32, 56, 59] {
            let start = || invert_a_byte(make(), offset);
            assert_eq!(
                start().start([A, B, C]).accept_log().balance(2),
                1000,
                "byte {offset}"
            );

            let mut cluster = start();
            cluster.lose_superblocks([A]).wipe([B]).recover([A, B, C]);
            assert_eq!(cluster.start([A, B, C]).balance(2), 1000, "byte {offset}");

            let mut cluster = start();
            let salvaged = [A, C].map(|it| cluster.disk_image(it));
            let plan = (cluster.wipe([A, B, C])).restore(&Settings::default(), &salvaged);
            let balance = cluster.start([A, B, C]).open(&plan).balance(2);
            assert_eq!(balance, 1000, "byte {offset}");
        }
    }
}

/// Like [`leave_a_payment_far_ahead_of_a_log_without_a_superblock`], but it is in C's log. It is the
/// first entry of its view if `is_first`.
fn leave_a_payment_in_a_log_without_a_superblock(is_first: bool) -> Cluster {
    let mut cluster = Cluster::led_by(if is_first { B } else { A }, Setup::of(3));
    cluster.commit_blocks(3).settle().stop([B]);
    assert_eq!(cluster.run_for(seconds(2)).balance(2), 0);
    let old = cluster.settle().disk_image(A);
    cluster.submit(A, transfer(1, 2, 1000));
    assert_eq!(cluster.run_for(seconds(1)).balance(2), 1000);
    cluster.crash([A, C]).roll_back(A, &old);
    cluster.lose_superblocks([C]);
    cluster
}

/// Each way to leave the last payments on C alone, which has no superblock.
const ONLY_ON_C: [fn() -> Cluster; 4] = [
    || leave_a_payment_in_a_log_without_a_superblock(false),
    || leave_a_payment_in_a_log_without_a_superblock(true),
    leave_a_payment_far_ahead_of_a_log_without_a_superblock,
    leave_a_batch_in_an_overflow_area_without_a_superblock,
];

/// Fills a part of the header of C's last block, in its overflow area if it has used that.
fn destroy_the_last_header(mut cluster: Cluster, span: Range<usize>, filler: u8) -> Cluster {
    let last = cluster.world.truth.commit_position();
    let logged = cluster.world.find_entry(ReplicaId(C), last);
    cluster.tamper([C], |drive| {
        let Some(last) = drive.medium.overflow.values_mut().last() else {
            let fill = |bytes: &mut [u8]| bytes[span.clone()].fill(filler);
            return drive.medium.edit(logged.clone().unwrap().0, fill);
        };
        let mut damaged = last.to_vec();
        damaged[span.clone()].fill(filler);
        *last = damaged.into();
    });
    cluster
}

/// Checks that a recovery and a salvage keep the payments, with A's old disk as a witness.
fn assert_offline_tools_keep_the_last_batch(span: Range<usize>, filler: u8) {
    for (nth, make) in ONLY_ON_C.into_iter().enumerate() {
        let start = || destroy_the_last_header(make(), span.clone(), filler);
        let mut cluster = start();
        cluster.recover([A, B, C]);
        let balance = cluster.start([A, B, C]).balance(2);
        assert_eq!(balance, 1000, "recovery {nth}");

        let mut cluster = start();
        let salvaged = [A, C].map(|it| cluster.disk_image(it));
        let plan = (cluster.wipe([A, B, C])).restore(&Settings::default(), &salvaged);
        let balance = cluster.start([A, B, C]).open(&plan).balance(2);
        assert_eq!(balance, 1000, "salvage {nth}");
    }
}

#[test]
fn the_offline_tools_keep_a_last_block_whose_header_has_only_its_hash() {
    assert_offline_tools_keep_the_last_batch(16..64, 0);
}

#[test]
fn the_offline_tools_keep_a_last_block_whose_hash_is_destroyed() {
    assert_offline_tools_keep_the_last_batch(0..16, 0x5a);
    assert_offline_tools_keep_the_last_batch(0..64, 0);
}

/// Asserts that no view has formed, and accepts whatever log the status offers.
#[track_caller]
fn accept_log_if_offered(cluster: &mut Cluster) {
    assert_eq!(cluster.leader(), None);
    if cluster.find_wait(WaitKind::Log).is_some() {
        cluster.accept_log().run_for(seconds(10));
    }
}

#[test]
fn a_cold_start_keeps_or_waits_for_a_last_block_whose_hash_is_destroyed() {
    // For each of `ONLY_ON_C`, whether C can work out what the hash was.
    for (span, filler, is_shown) in [
        (3..4, 0x5a, [true; 4]),
        (0..16, 0, [true; 4]),
        (0..16, 0x5a, [true, true, false, false]),
        (0..64, 0, [true, true, false, false]),
    ] {
        for (nth, make) in ONLY_ON_C.into_iter().enumerate() {
            let mut cluster = destroy_the_last_header(make(), span.clone(), filler);
            cluster.start([A, B, C]).run_for(seconds(10));
            accept_log_if_offered(&mut cluster);
            assert_eq!(cluster.leader().is_some(), is_shown[nth], "{span:?} {nth}");
            if !is_shown[nth] {
                cluster.crash([A, B, C]).recover([A, B, C]);
                cluster.start([A, B, C]);
            }
            assert_eq!(cluster.balance(2), 1000, "{span:?} {nth}");
        }
    }
}

#[test]
fn a_batch_is_not_dropped_from_a_disk_that_has_no_header_left() {
    // For each of `ONLY_ON_C`, whether C's blocks follow on from A's old log.
    let cases = ONLY_ON_C.into_iter().zip([true, true, false, true]);
    for ((make, is_shown), starts_first) in cases.flat_map(|it| [(it, true), (it, false)]) {
        let mut cluster = make();
        cluster.tamper([C], |drive| {
            for place in drive.medium.written_in_log() {
                drive.medium.edit(place, |bytes| bytes[..64].fill(0));
            }
            for bytes in drive.medium.overflow.values_mut() {
                *bytes = [&[0; 64], &bytes[64..]].concat().into();
            }
        });

        if starts_first {
            accept_log_if_offered(cluster.start([A, B, C]).run_for(seconds(10)));
            assert_eq!(cluster.leader().is_some(), is_shown);
            if is_shown {
                assert_eq!(cluster.balance(2), 1000);
            }
        }
        cluster.crash([A, B, C]).recover([A, B, C]);
        assert_eq!(cluster.start([A, B, C]).balance(2), 1000);
    }
}

#[test]
fn a_batch_is_kept_if_its_disk_has_nothing_left_but_the_overflow_area() {
    let start = || {
        let mut cluster = leave_a_batch_in_an_overflow_area_without_a_superblock();
        cluster.tamper([C], |drive| {
            for file in drive.medium.list() {
                drive.medium.lose_file(file);
            }
        });
        cluster
    };
    assert_eq!(
        start().start([A, B, C]).accept_log().balance(2),
        1000,
        "cold start"
    );

    let mut cluster = start();
    cluster.recover([A, B, C]);
    assert_eq!(cluster.start([A, B, C]).balance(2), 1000, "recovery");

    let mut cluster = start();
    let salvaged = [A, C].map(|it| cluster.disk_image(it));
    let plan = (cluster.wipe([A, B, C])).restore(&Settings::default(), &salvaged);
    assert_eq!(cluster.start([A, B, C]).open(&plan).balance(2), 1000);
}

#[test]
fn a_recovery_copies_a_dropped_block_of_an_overflow_area_that_has_no_header() {
    let cluster = leave_a_payment_far_ahead_of_a_log_without_a_superblock();
    let mut cluster = destroy_the_last_header(cluster, 0..64, 0);

    // Only the other two have the blocks before it.
    let report = cluster.wipe([A, B]).recover([A, B, C]);
    let backup = FileName::Recovery(report.founding.incarnation);
    let medium = cluster.disk_image(C).medium;
    let block = medium.overflow.values().last().unwrap();
    let is_copy = |&at: &u64| medium.read(backup, at, 1).unwrap() == block;
    assert!(medium.written(backup).iter().any(is_copy));
}

#[test]
fn a_destroyed_header_does_not_hold_up_replicas_that_have_the_batch_but_not_its_commit() {
    for candidate in [A, B, C] {
        let mut cluster = Cluster::led_by(B, Setup::of(3));
        cluster.commit_blocks(3).settle().stop([B]).nominate(A);
        cluster.run_until_leading(A).heal().run_for(seconds(1));
        submit_a_large_batch(cluster.lose(Messages::of("prepare-ok")));
        cluster.crash([A, C]).heal().lose_superblocks([C]);
        cluster.tamper([C], |drive| {
            for place in drive.medium.written_in_log().into_iter().skip(4) {
                drive.medium.edit(place, |bytes| bytes[..64].fill(0));
            }
        });

        cluster.nominate(candidate).start([A, B, C]).accept_log();
        assert_eq!(cluster.run_for(seconds(5)).heal().balance(2), 1000);
    }
}

#[test]
fn nothing_is_proven_beside_a_better_log_whose_last_hash_cannot_be_worked_out() {
    let mut cluster = Cluster::led_by(A, Setup::of(3));
    let old = cluster.settle().stop([B]).disk_image(A);
    let paid = [1, 2].map(|it| cluster.commit(transfer(1, 2, it)));
    let place = |it: Paid| cluster.world.find_entry(ReplicaId(C), it.position).unwrap();
    let [(first, _), (last, _)] = paid.map(place);
    cluster.crash([A, C]).roll_back(A, &old);
    cluster.lose_superblocks([C]).tamper([C], |drive| {
        drive.medium.edit(first, |bytes| bytes.fill(0));
        drive.medium.edit(last, |bytes| bytes[..64].fill(0));
    });

    let plan = cluster.plan_recovery([A, B, C]).unwrap();
    assert_eq!(plan.report().old_disks_tolerated(), None);
    assert_eq!(cluster.start([A, B, C]).run_for(seconds(10)).leader(), None);
}

#[test]
fn six_replicas_wait_for_a_payment_with_no_hash_and_a_recovery_keeps_it() {
    let mut cluster = Cluster::led_by(A, Setup::of(6));
    cluster.commit_blocks(3).settle().stop([E, F]);
    let old = cluster.run_for(seconds(2)).disk_image(A);
    let paid = cluster.commit_and_crash(A, transfer(1, 2, 1000));
    let found = cluster.world.find_entry(ReplicaId(B), paid.position);
    let (place, _) = found.unwrap();
    cluster.crash(ALL).roll_back(A, &old);
    (cluster.lose_superblocks([B, C, D])).tamper([B, C, D], |drive| {
        drive.medium.edit(place, |bytes| bytes[..16].fill(7));
    });

    assert_eq!(cluster.start(ALL).run_for(seconds(10)).leader(), None);
    cluster.crash(ALL).recover(ALL);
    assert_eq!(cluster.start(ALL).balance(2), 1000);
    cluster.assert_repairs();
}

#[test]
fn a_damaged_hash_in_an_overflow_area_does_not_hold_up_replicas_that_have_the_batch() {
    for candidate in [A, B, C] {
        let mut cluster = Cluster::led_by(A, Setup::of(3));
        submit_a_large_batch(cluster.settle().stop([B]).leave_room([C], 0));
        cluster.partition([A]).run_for(seconds(2)).heal();
        assert_eq!(cluster.balance(2), 1000);
        make_room(cluster.crash([A, C]), [C]).lose_superblocks([C]);

        let mut cluster = invert_a_byte(cluster, 0);
        cluster.nominate(candidate).start([A, B, C]).accept_log();
        assert_eq!(cluster.run_for(seconds(5)).heal().balance(2), 1000);
    }
}

#[test]
fn an_empty_replica_waits_for_an_overflow_area_that_it_cannot_read() {
    for (places, wait) in [(0..u64::MAX, 15), (0..100, 5)] {
        let mut cluster = leave_a_batch_in_an_overflow_area_without_a_superblock();
        cluster.tamper([C], |it| it.medium.unreadable_overflow = places.clone());
        cluster.start([A, B, C]).run_for(seconds(wait));
        assert!(cluster.status(C).trouble.contains("overflow"));

        cluster.tamper([C], |it| it.medium.unreadable_overflow = 0..0);
        assert_eq!(cluster.accept_log().balance(2), 1000);
    }
}

#[test]
fn the_offline_tools_do_not_take_an_unreadable_overflow_area_for_an_empty_one() {
    for places in [0..u64::MAX, 0..200] {
        let mut cluster = leave_a_payment_only_in_two_overflow_areas();
        cluster.wipe([F]);
        cluster.tamper([E], |it| it.medium.unreadable_overflow = places.clone());

        let error = cluster.plan_recovery(ALL).expect_err("a plan was made");
        assert!(error.to_string().contains("overflow"), "{error}");
        let salvaged = [A, E].map(|replica| cluster.disk_image(replica));
        let sources = cluster.restore_sources(&salvaged);
        assert!(restore::Plan::new(&sources, &Settings::default(), &Sequential).is_err());
    }
}

#[test]
fn the_offline_tools_keep_vouched_blocks_whose_headers_are_destroyed() {
    let start = || {
        let mut cluster = leave_a_batch_behind_an_abandoned_payment();
        for offset in HEADER_FIELDS {
            damage_overflow(&mut cluster, &[C], offset);
        }
        cluster
    };
    for calls in 0.. {
        let mut cluster = start();
        let plan = cluster.wipe([A, B]).plan_recovery([A, B, C]).unwrap();
        let applied = cluster.crash_after([C], calls).apply_recovery(&plan, C);

        cluster.crash([C]).recover([A, B, C]);
        assert_eq!(cluster.start([A, B, C]).balance(2), 1000, "{calls} calls");
        if applied.is_ok() {
            break;
        }
    }

    let mut cluster = start();
    let salvaged = [cluster.disk_image(C)];
    let plan = (cluster.wipe([A, B, C])).restore(&Settings::default(), &salvaged);
    assert_eq!(cluster.start([A, B, C]).open(&plan).balance(2), 1000);
}

/// Commits a batch on A's log and C's overflow area, and cuts the power. C's log has an abandoned
/// payment where the batch begins. A then loses the batch's first payment, and C its second.
fn damage_a_block_behind_an_abandoned_payment() -> Cluster {
    let mut setup = Setup::of(3);
    setup.tuning.window_blocks = 4;
    let mut cluster = Cluster::led_by(C, setup);
    cluster.settle().run_for(seconds(1)).partition([C]);
    cluster.submit(C, transfer(1, 2, 7));
    cluster.run_for(millis(20)).nominate(A).run_until_leading(A);
    let payments = (0..1000).map(|_| Operation::Transfer(transfer(1, 2, 1)));
    let request = cluster.run_for(seconds(1)).request_all(payments);
    let old = cluster.disk_image(C).medium;
    cluster.stop([B]).leave_room([C], 0);
    cluster.call(A, Call::Write(request.clone()));
    let first = cluster.run_for(seconds(2)).heal().write(&request).first;

    make_room(cluster.crash([A, C]), [C]).damage([A], first);
    let (place, second) = cluster.world.find_entry(ReplicaId(A), first + 1).unwrap();
    cluster.tamper([C], |drive| {
        // A refused write may have replaced the abandoned payment, as the power cut chose.
        (drive.medium).roll_back(&old, |file| matches!(file, FileName::LogFile(_)));
        let bytes = drive.medium.overflow.get_mut(&place.1).unwrap();
        let mut damaged = bytes.to_vec();
        damaged[second.end - 1] ^= 1;
        *bytes = damaged.into();
    });
    cluster
}

#[test]
fn an_abandoned_block_does_not_hide_a_damaged_one_of_the_overflow_area_from_a_view_change() {
    for candidate in [A, B, C] {
        let mut cluster = damage_a_block_behind_an_abandoned_payment();

        cluster.nominate(candidate).start([A, B, C]);
        assert_eq!(cluster.run_for(seconds(5)).heal().balance(2), 1000);
        cluster.assert_repairs().assert_guarantees_hold();
    }
}

#[test]
fn an_abandoned_block_does_not_hide_a_damaged_one_of_the_overflow_area_from_a_recovery() {
    let mut cluster = damage_a_block_behind_an_abandoned_payment();

    cluster.lose_superblocks([A]).wipe([B]).recover([A, B, C]);
    assert_eq!(cluster.start([A, B, C]).balance(2), 1000);
    cluster.assert_repairs();
}

#[test]
fn a_recovery_with_no_superblock_splices_an_overflowed_block_behind_an_abandoned_one() {
    let mut cluster = damage_a_block_behind_an_abandoned_payment();

    (cluster.lose_superblocks([A, C]).wipe([B])).recover([A, B, C]);
    assert_eq!(cluster.start([A, B, C]).balance(2), 1000);
}

#[test]
fn an_abandoned_block_does_not_hide_a_damaged_one_of_the_overflow_area_from_a_salvage() {
    let mut cluster = damage_a_block_behind_an_abandoned_payment();
    let salvaged = [A, C].map(|it| cluster.lose_superblocks([A]).disk_image(it));

    let plan = (cluster.wipe([A, B, C])).restore(&Settings::default(), &salvaged);
    assert_eq!(cluster.start([A, B, C]).open(&plan).balance(2), 1000);
}

#[test]
fn an_abandoned_block_does_not_hide_the_overflow_area_from_a_recovery() {
    for has_superblock in [true, false] {
        let mut cluster = leave_a_batch_behind_an_abandoned_payment();
        if !has_superblock {
            cluster.lose_superblocks([C]);
        }

        cluster.wipe([A, B]).recover([A, B, C]);
        assert_eq!(cluster.start([A, B, C]).balance(2), 1000);
    }
}

#[test]
fn an_abandoned_block_does_not_hide_the_overflow_area_from_a_view_change() {
    for (candidate, has_superblock) in [(A, true), (B, true), (C, true), (B, false), (C, false)] {
        let mut cluster = leave_a_batch_behind_an_abandoned_payment();
        if !has_superblock {
            cluster.lose_superblocks([C]);
        }

        cluster.nominate(candidate).start([A, B, C]);
        if !has_superblock {
            cluster.accept_log();
        }
        assert_eq!(cluster.run_for(seconds(5)).heal().balance(2), 1000);
        cluster.assert_converges();
    }
}

#[test]
fn an_abandoned_block_does_not_hide_the_overflow_area_from_a_salvage() {
    let mut cluster = leave_a_batch_behind_an_abandoned_payment();
    let salvaged = [cluster.disk_image(C)];

    let plan = cluster
        .wipe([A, B, C])
        .restore(&Settings::default(), &salvaged);
    assert_eq!(cluster.start([A, B, C]).open(&plan).balance(2), 1000);
}

#[test]
fn a_disk_that_vouched_in_a_copy_of_the_cluster_does_not_extend_a_recovery() {
    let (mut cluster, disks) = vouch_in_a_copy();
    make_room(cluster.crash(ALL).mount_foreign([E], &disks), [E]).wipe([A, B, C, D]);

    let plan = cluster.plan_recovery(ALL);
    assert!(matches!(plan, Err(RestoreError::TwoLogs(_))));
}

#[test]
fn a_disk_that_vouched_in_a_copy_does_not_win_with_an_old_note_or_no_superblock() {
    for has_superblock in [true, false] {
        let (mut cluster, disks) = vouch_in_a_copy();
        let old = cluster.disk_image(E).medium;
        make_room(cluster.crash(ALL).mount_foreign([E], &disks), [E]);
        if has_superblock {
            let is_note = |file| matches!(file, FileName::Note(..));
            cluster.tamper([E], |drive| drive.medium.roll_back(&old, is_note));
        } else {
            cluster.lose_superblocks([E]);
        }

        cluster.start(ALL).run_for(seconds(10));
        cluster.stop([E]);
        if has_superblock {
            cluster.accept_log();
        }
        assert_eq!(cluster.balance(2), 0);
    }
}

#[test]
fn a_recovery_reports_a_block_that_the_overflow_area_replaces() {
    let mut cluster = leave_a_batch_behind_an_abandoned_payment();

    let report = cluster.wipe([A, B]).recover([A, B, C]);
    assert!(
        given_up(&report, C).iter().any(|it| it.entries.is_some()),
        "the abandoned payment is overwritten with no report"
    );
}

#[test]
fn a_recovery_that_is_cut_short_still_reports_and_copies_what_the_overflow_area_replaced() {
    for has_superblock in [true, false] {
        let mut cluster = leave_a_batch_behind_an_abandoned_payment();
        if !has_superblock {
            cluster.lose_superblocks([C]);
        }
        let image = cluster.wipe([A, B]).disk_image(C);
        let plan = cluster.plan_recovery([A, B, C]).unwrap();
        let dropped = |plan: &Plan| dropped_before_any_plan(plan, C);
        assert_eq!(dropped(&plan).len(), 1);

        for calls in 0.. {
            cluster.roll_back(C, &image).crash_after([C], calls);
            let is_finished = cluster.apply_recovery(&plan, C).is_ok();
            let again = cluster.crash([C]).plan_recovery([A, B, C]).unwrap();
            assert_eq!(dropped(&again), dropped(&plan), "after {calls} calls");
            cluster.apply_recovery(&again, C).unwrap();
            if is_finished {
                assert_eq!(again.kept, plan.kept);
                break;
            }
        }
        cluster.recover([A, B, C]);
        assert_eq!(cluster.start([A, B, C]).balance(2), 1000);
    }
}

/// Returns a cluster that has committed a payment since a recovery, and of which only C's disk is
/// left. That recovery kept a block in whose place C's overflow area has one of a later view.
fn recover_beside_an_unused_overflow_area() -> (Cluster, Paid) {
    let mut setup = Setup::of(3);
    setup.tuning.window_blocks = 4;
    let mut cluster = Cluster::led_by(C, setup);
    cluster.settle().run_for(seconds(1)).partition([C]);
    cluster.submit(C, transfer(1, 2, 7));
    cluster.run_for(millis(20)).nominate(A).run_until_leading(A);
    cluster.run_for(seconds(1));
    submit_a_large_batch(cluster.stop([B]).leave_room([C], 0));
    cluster.run_for(seconds(2)).heal().nominate(A);
    // The power fails when C has the batch in its overflow area, and has not yet vouched for it.
    let has_overflowed = (0..100_000).any(|_| {
        cluster.run_for(Duration::from_micros(50));
        !cluster.disk_image(C).medium.overflow.is_empty()
    });
    assert!(has_overflowed);
    make_room(cluster.crash([A, C]).heal(), [C]).wipe([A, B]);
    cluster.recover([A, B, C]);
    assert_eq!(cluster.start([A, B, C]).balance(2), 7);
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.assert_converges().crash([A, B, C]).wipe([A, B]);
    (cluster, x)
}

#[test]
fn an_overflow_area_from_before_a_recovery_does_not_hide_what_that_recovery_kept() {
    for has_superblock in [true, false] {
        let (mut cluster, x) = recover_beside_an_unused_overflow_area();
        if !has_superblock {
            cluster.lose_superblocks([C]);
        }

        assert!(cluster.recover([A, B, C]).kept.position >= x.position);
        assert_eq!(cluster.start([A, B, C]).assert_holds(x).balance(2), 107);
    }
}

#[test]
fn a_damaged_block_is_reported_and_copied_if_the_overflow_areas_is_kept_in_its_place() {
    let mut cluster = Cluster::led_by(C, Setup::of(3));
    let first = cluster.write_uncommitted(C, [], transfer(1, 2, 7)).position;
    let ((file, index), _) = cluster.world.find_entry(ReplicaId(C), first).unwrap();
    let read = |cluster: &Cluster| cluster.disk_image(C).medium.read(file, index, 1).unwrap();
    let abandoned = read(&cluster);
    assert_eq!(cluster.crash([C]).heal().commit_all(pair()).first, first);
    cluster.start([C]).assert_converges();
    cluster.lose_superblocks([A, B, C]).wipe([A, B]);
    let damaged = read(cluster.damage([C], first));
    cluster.tamper([C], |drive| {
        drive.medium.overflow.insert(index, abandoned.clone());
    });

    let report = cluster.recover([A, B, C]);
    assert_eq!(report.kept.position, first);
    assert!(
        given_up(&report, C)
            .iter()
            .any(|it| it.kind == LossKind::Unreadable)
    );
    let medium = cluster.disk_image(C).medium;
    let backup = FileName::Recovery(report.founding.incarnation);
    let mut places = medium.written(backup).into_iter();
    assert!(places.any(|at| medium.read(backup, at, 1).unwrap() == damaged));
}

#[test]
fn a_stale_overflow_area_does_not_hide_a_damaged_block_that_a_recovery_can_splice() {
    let (mut cluster, _) = recover_beside_an_unused_overflow_area();
    cluster.recover([A, B, C]);
    let first = cluster.start([A, B, C]).commit_all(pair()).first;
    cluster.commit_blocks(1).assert_converges();
    cluster.lose_superblocks([A, B, C]).wipe([A]);
    cluster.damage_with([B, C], first, Corruption::Zero);
    cluster.put_back([B], first).put_back([C], first + 1);

    let kept = cluster.recover([A, B, C]).kept.position;
    assert!(kept > first, "a block that could be spliced is given up");
    cluster.start([A, B, C]).assert_serves().assert_repairs();
}

#[test]
fn an_old_disk_beside_an_empty_one_does_not_start_a_view_again() {
    let mut cluster = leave_a_batch_behind_an_abandoned_payment();

    cluster
        .lose_superblocks([C])
        .nominate(A)
        .start([A, B, C])
        .accept_log();
    assert_eq!(cluster.run_for(seconds(5)).heal().balance(2), 1000);
    // The wait has used up the next few views, so only the jump shows that none can be led twice.
    assert!(cluster.assert_converges().status(A).view.0 > 10_000);
}

#[test]
fn a_full_disk_that_knows_of_commits_beyond_its_log_counts_in_a_slow_view_change() {
    let mut cluster = with_checkpoints();
    cluster.leave_room([D], 0).commit_blocks(2).settle();
    cluster.partition([D]).commit_blocks(12).run_for(seconds(1));
    let status = cluster.status(D);
    assert!(status.durable < status.commit, "{status:?}");
    // The candidate has to fetch an entry, and gets D's gossip meanwhile.
    cluster.write_uncommitted(A, [B], transfer(1, 2, 7));
    cluster.crash([A, B, C, E, F]).heal().nominate(C);
    cluster
        .hold(Messages::of("blocks").to([C]))
        .start([A, B, C]);
    cluster.run_until_held(Messages::of("blocks"));
    cluster.run_for(millis(300)).clear_rules_for("blocks");

    cluster.release(Messages::all()).run_until_leading(C);
}

#[test]
fn a_full_disk_whose_log_ends_in_pruned_history_counts_in_a_view_change() {
    for outage in [None, Some(OutageCause::Unreachable)] {
        let setup = Setup {
            buckets: 1,
            keep: seconds(0),
            ..Setup::of(6).tiny()
        };
        let mut cluster = Cluster::led_by(A, setup);
        cluster.commit_blocks(4).run_for(seconds(1));
        cluster.leave_room([D], 0).commit_blocks(4).settle();
        cluster.run_for(millis(200)).partition([D]);
        while cluster.status(C).pruned_epochs < 4 {
            cluster.commit_blocks(4).run_for(millis(500));
        }
        let status = cluster.status(D);
        assert!(status.durable < status.commit, "{status:?}");
        cluster.crash([A, B, C, E, F]).heal().nominate(C);
        cluster.bucket(0).service().outage = outage;

        cluster.start([A, B, C]).run_until_leading(C);
    }
}

#[test]
fn a_recovery_does_not_join_a_dropped_views_block_to_a_log_that_it_never_followed() {
    let mut cluster = Cluster::led_by(A, Setup::of(5));
    cluster.commit_blocks(3).settle();
    let kept = cluster.write_uncommitted(A, [], transfer(1, 2, 1));
    let old = cluster.disk_image(B);
    // C's view gives that place to another payment, and writes one more after it.
    cluster.stop([A, E]).heal().nominate(C);
    cluster.run_until_leading(C).run_for(seconds(1));
    let rival = cluster.write_uncommitted(C, [], transfer(1, 2, 10));
    assert_eq!(rival.position, kept.position);
    let stray = cluster.write_uncommitted(C, [], transfer(1, 2, 100));
    let found = cluster.world.find_entry(ReplicaId(C), stray.position);
    let (place, _) = found.unwrap();
    // Beside an old disk, a cold start without C commits A's payment after all. C then overwrites
    // the rival.
    cluster
        .crash([B, C, D])
        .roll_back(B, &old)
        .heal()
        .nominate(A);
    cluster.start([A, B, D, E]).run_until_leading(A);
    assert_eq!(cluster.heal().balance(2), 1);
    cluster.start([C]).run_for(seconds(5)).stop([A, B, C, D, E]);

    cluster.wipe([B, D]).lose_superblocks([C]);
    cluster.tamper([C], |drive| drive.medium.edit(place, |it| it[3] ^= 0x5a));
    let report = cluster.recover([A, B, C, D, E]);
    assert_eq!(report.kept.position, kept.position);
    assert_eq!(cluster.start([A, B, C, D, E]).balance(2), 1);
}

#[test]
fn an_empty_replica_learns_from_its_peers_what_its_block_without_a_header_follows() {
    let mut cluster = Cluster::led_by(A, Setup::of(3));
    let before = cluster.commit_blocks(3).commit(transfer(3, 4, 1));
    let last = cluster.settle().write_uncommitted(A, [], transfer(1, 2, 7));
    let place = |it: Paid| cluster.world.find_entry(ReplicaId(A), it.position).unwrap();
    let [(before, _), (last, _)] = [before, last].map(place);
    cluster.crash([A, B, C]).heal().lose_superblocks([A]);
    cluster.tamper([A], |drive| {
        drive.medium.edit(before, |bytes| bytes.fill(0));
        drive.medium.edit(last, |bytes| bytes[..64].fill(0));
    });

    assert!(
        cluster
            .start([A, B, C])
            .accept_log()
            .run_for(seconds(10))
            .leader()
            .is_some()
    );
    assert_eq!(cluster.balance(2), 7);
    cluster.assert_repairs();
}

#[test]
fn a_short_log_is_replayed_on_a_full_disk_that_has_lost_the_only_checkpoint() {
    read_on_a_full_disk_with_no_checkpoint(Setup::of(1).tiny(), 800);
}

#[test]
#[should_panic(expected = "the read was not answered")]
fn known_bug_e116_reads_go_on_when_a_full_disk_has_the_only_checkpoint_and_loses_it() {
    let mut setup = Setup::of(1);
    setup.geometry.segment_blocks = 128;
    read_on_a_full_disk_with_no_checkpoint(setup, 10_000);
}

fn read_on_a_full_disk_with_no_checkpoint(setup: Setup, blocks: usize) {
    let mut cluster = Cluster::with(setup);
    cluster.commit_blocks(blocks).settle().stop([A]);
    cluster.tamper([A], |drive| {
        for file in drive.medium.list() {
            if matches!(file, FileName::Table(_)) {
                drive.medium.lose_file(file);
            }
        }
    });

    cluster.leave_room([A], 0).start([A]).run_for(seconds(20));
    let balance = balance_at(&mut cluster, A);
    assert!(make_room(&mut cluster, [A]).balance(2) >= 0);
    assert!(balance.is_some(), "the read was not answered");
}
