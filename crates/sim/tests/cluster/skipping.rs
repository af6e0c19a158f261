//! A majority that needs a backup which is still catching up. One that has only lagged acks new
//! batches first, and fetches the committed log afterwards. One that has restarted may not.

use std::time::Duration;

use mendlog_base::Level;
use mendlog_ledger::{Control, Operation};
use mendlog_replica::{Event, Lane};
use mendlog_sim::{Cluster, Messages, Paid, Setup, micros, millis, seconds, transfer};

use crate::fixtures::*;
use crate::pruning::{archived, cut_off_from_archive, prune};

/// Six replicas that count as far behind if they lack over 16 blocks.
fn setup() -> Setup {
    let mut setup = Setup::of(6);
    setup.tuning.window_blocks = 16;
    setup
}

fn has_skipped(cluster: &Cluster, replica: u8) -> bool {
    let mut events = cluster.replica_events(replica);
    events.any(|event| matches!(event, Event::SkippedAhead(_)))
}

fn time_to_pay(cluster: &mut Cluster) -> Duration {
    let began = cluster.world.now();
    let token = cluster.submit(C, transfer(1, 2, 1));
    assert!(cluster.response(token).is_ok());
    cluster.world.now() - began
}

/// Commits `blocks` payments through C, so that none waits for a replica that is frozen.
fn pay_through_c(cluster: &mut Cluster, blocks: usize) -> &mut Cluster {
    for _ in 0..blocks {
        time_to_pay(cluster);
    }
    cluster
}

const BATCH_KINDS: [&str; 3] = ["prepare", "passed", "pulled"];

fn withhold_batches(cluster: &mut Cluster) -> &mut Cluster {
    for kind in BATCH_KINDS {
        cluster.lose(Messages::of(kind).to([F]));
    }
    // Without these answers it takes no checkpoint either.
    cluster.lose(Messages::of("commit-hash"))
}

/// F is stuck far behind the payment that is returned.
fn with_f_behind(mut cluster: Cluster) -> (Cluster, Paid) {
    cluster.assert_converges();
    let paid = pay_through_c(withhold_batches(&mut cluster), 15).commit(transfer(1, 2, 100));
    pay_through_c(&mut cluster, 25).run_for(millis(300));
    assert!(cluster.status(F).durable < paid.position && !has_skipped(&cluster, F));
    (cluster, paid)
}

/// Stops D and E, and runs until F has skipped ahead. F gets none of the skipped blocks.
fn make_f_skip(cluster: &mut Cluster) -> &mut Cluster {
    cluster
        .lose(Messages::of("blocks").to([F]))
        .crash([D, E])
        .run_until("F skips", |it| has_skipped(it, F));
    for kind in BATCH_KINDS {
        cluster.clear_rules_for(kind);
    }
    cluster
}

#[test]
fn a_failover_that_needs_a_backup_which_is_far_behind_takes_under_500_ms() {
    for (batches, round_trip) in [(100, 0), (100, 20)] {
        for has_restarted in [false, true] {
            let mut setup = setup();
            setup.tuning.window_blocks = 512;
            let mut cluster = Cluster::led_by(A, setup);
            cluster.partition([E, F]).run_for(millis(500));
            for _ in 0..batches {
                cluster.commit_all(vec![Operation::Transfer(transfer(1, 2, 1)); 4000]);
            }
            // A large ledger's checkpoint would cost more than the log, so keep them from taking one.
            cluster.heal().lose(Messages::of("commit-hash"));
            if has_restarted {
                cluster.reboot([E, F]);
            }
            for site in [[A, B], [C, D], [E, F]] {
                let others = cluster.all_but(site);
                cluster.delay(site, others, millis(round_trip) / 2);
            }
            cluster.world.setup.block_time = micros(100);
            cluster.run_until("F pulls", |it| it.status(F).counters.catch_up_bytes > 0);

            let pause = time_to_pay(cluster.pause([A]));
            println!("{batches} batches, {round_trip} ms, restarted: {has_restarted}: {pause:?}");
            // A restarted backup first copies all that it has missed.
            assert!(pause < millis(if has_restarted { 900 } else { 500 }));
            let has_either_skipped = has_skipped(&cluster, E) || has_skipped(&cluster, F);
            assert_eq!(has_either_skipped, !has_restarted);
            cluster.resume([A]).assert_repairs();
            assert_eq!(damage_counts(&cluster, F), [0, 0, 0]);
        }
    }
}

#[test]
fn a_failover_waits_for_a_restarted_backups_checkpoint() {
    let mut cluster = with_checkpoints();
    cluster
        .crash([E, F])
        .commit_blocks(60)
        .lose(Messages::of("blocks").to([F]))
        .lose(Messages::of("pulled"))
        .start([F])
        .run_until_event(F, "takes a checkpoint", |event| {
            matches!(event, Event::StateTransferStarted(_))
        })
        .clear_rules_for("pulled")
        .assert_stay_suspect([F], seconds(1));

    cluster.crash([A]).assert_refuses_writes();
    assert!(!cluster.is_caught_up(F));
    cluster.heal().assert_serves().assert_repairs();
}

#[test]
fn a_backup_answers_no_read_until_it_has_fetched_what_it_skipped() {
    let (mut cluster, paid) = with_f_behind(Cluster::led_by(A, setup()));
    pay_through_c(make_f_skip(&mut cluster), 3);
    let status = cluster.status(F);
    assert!(status.missing_blocks > 25 && status.catch_up.is_some());
    let read = cluster.look_up(F, paid.transfer.id);
    assert!(cluster.response(read).is_err());
    assert!(cluster.assert_verifies(F).verify(F).missing_blocks > 25);

    cluster.reboot([F]).assert_stay_suspect([F], seconds(2));
    cluster.heal().assert_repairs().assert_holds(paid);
    assert_eq!(damage_counts(&cluster, F), [0, 0, 0]);
}

#[test]
fn a_payment_that_a_backup_acked_after_a_skip_survives_on_its_disk_alone() {
    let (mut cluster, _) = with_f_behind(Cluster::led_by(A, setup()));
    let paid = make_f_skip(&mut cluster).commit(transfer(1, 2, 5));
    cluster
        .crash([A, B, C, F])
        .damage([C], paid.position)
        .heal()
        .start([C, D, E, F])
        .assert_repairs()
        .assert_holds(paid);
}

#[test]
fn a_restarted_backup_skips_nothing_although_three_others_hold_it() {
    let mut cluster = Cluster::led_by(A, setup());
    cluster
        .assert_converges()
        .lose(Messages::of("recovery-response"))
        .reboot([F])
        .run_for(millis(300));
    let paid = pay_through_c(withhold_batches(&mut cluster), 40).commit(transfer(1, 2, 100));
    cluster
        .clear_rules_for("recovery-response")
        .run_for(millis(300))
        .crash([D, E])
        .run_for(seconds(2));
    assert!(!has_skipped(&cluster, F) && !cluster.is_caught_up(F));
    cluster.heal().assert_repairs().assert_holds(paid);
}

#[test]
fn an_empty_backup_skips_nothing() {
    let mut cluster = Cluster::led_by(A, setup());
    // Too few for a checkpoint, which F would take instead.
    withhold_batches(cluster.commit_blocks(40).wipe([F]))
        .start([F])
        .run_for(seconds(1));
    cluster
        .lose(Messages::of("blocks"))
        .crash([D, E])
        .assert_refuses_writes();
    assert!(!has_skipped(&cluster, F));
    cluster.heal().assert_repairs();
}

#[test]
fn a_skip_overwrites_nothing_that_the_superblock_still_covers() {
    let (mut cluster, _) = with_f_behind(Cluster::led_by(A, setup()));
    let fetched = cluster.status(F).counters.catch_up_bytes;
    make_f_skip(cluster.stall([F], Lane::Superblock))
        .heal()
        .run_for(seconds(1));
    assert_eq!(cluster.status(F).counters.catch_up_bytes, fetched);
    cluster.unstall([F], Lane::Superblock).assert_repairs();
}

#[test]
fn a_power_cut_may_interrupt_a_skip_at_any_write() {
    for calls in 0..30 {
        let (mut cluster, paid) = with_f_behind(Cluster::led_by(A, setup()));
        make_f_skip(&mut cluster).heal().crash_after([F], calls);
        while cluster.world.machines[usize::from(F)].is_up() {
            cluster.submit(A, transfer(1, 2, 1));
            cluster.run_for(millis(1));
        }
        cluster.start([F]).assert_repairs().assert_holds(paid);
        cluster.assert_guarantees_hold();
    }
}

#[test]
fn a_backup_that_has_skipped_far_takes_a_checkpoint_instead_of_replaying_it_all() {
    let (mut cluster, paid) = with_f_behind(six_tiny());
    pay_through_c(make_f_skip(&mut cluster), 3).run_for(millis(300));
    assert!(cluster.status(F).checkpoint > paid.position);
    cluster.heal().assert_repairs().assert_holds(paid);
    assert_eq!(damage_counts(&cluster, F), [0, 0, 0]);
}

#[test]
fn a_backup_needs_no_archive_if_its_peers_prune_what_it_skipped() {
    let mut setup = archived(6, Duration::ZERO);
    setup.tuning.window_blocks = 32;
    let (mut cluster, paid) = with_f_behind(Cluster::led_by(A, setup));
    make_f_skip(prune(&mut cluster, [A, B, C], paid.position));
    cut_off_from_archive(&mut cluster, [F])
        .heal()
        .run_until("F applies", |it| it.status(F).applied >= paid.position + 25);
    cut_off_from_archive(&mut cluster, []).assert_repairs();
}

#[test]
fn rule_18_a_backup_that_skips_a_raise_records_its_level() {
    let mut cluster = before_the_raise(setup());
    pay_through_c(withhold_batches(&mut cluster), 40);
    let raise = Operation::Control(Control::RaiseLevel(Level::NEWEST));
    cluster.commit_all([raise]);
    assert!(cluster.status(F).required_level < Level::NEWEST);
    make_f_skip(&mut cluster);
    assert_eq!(cluster.status(F).required_level, Level::NEWEST);
}

/// Only A, B, C and F are up. F has restarted, and its disk has filled before it had its checkpoint.
fn with_a_gap_on_a_full_disk() -> Cluster {
    let mut cluster = with_checkpoints();
    cluster
        .crash([E, F])
        .commit_blocks(60)
        .lose(Messages::of("blocks").to([F]))
        .lose(Messages::of("pulled"))
        .start([F])
        .run_until_event(F, "takes a checkpoint", |event| {
            matches!(event, Event::StateTransferStarted(_))
        })
        .clear_rules_for("pulled")
        .run_for(seconds(1))
        .leave_room([F], 1 << 20)
        .run_until_caught_up(F)
        .crash([D])
        .run_for(seconds(2));
    cluster
}

#[test]
fn a_restarted_backup_that_counted_while_it_was_full_acks_no_payment_without_its_checkpoint() {
    let mut cluster = with_a_gap_on_a_full_disk();
    cluster.leave_room([F], 1 << 40).run_for(seconds(2));
    cluster.assert_refuses_writes();
    cluster.heal().assert_serves().assert_repairs();
}

#[test]
fn reads_go_on_if_a_full_replica_with_a_gap_wins_a_cold_start() {
    let mut cluster = with_a_gap_on_a_full_disk();
    let balance = cluster.balance(2);
    cluster.nominate(F).reboot([A, B]).run_until_leading(F);
    assert_eq!(cluster.heal().balance(2), balance);
    assert_ne!(cluster.leader(), Some(F));
}
